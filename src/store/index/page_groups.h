#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "store/block_store.h"
#include "store/format/page_blocks.h"

namespace fedpool::store {

// A group is the blocks that one or more index pages occupy together. It is sparse if the pages that are still in use
// fill less than half of it. This class tracks the groups that are shared or sparse.
class PageGroups {
 public:
  struct Member {
    ObjectId object_id;
    uint32_t begin;  // Of the leaf, which may have become garbage.
    uint16_t shared_offset;
  };

  struct Group {
    absl::InlinedVector<Member, 1> members;
    uint32_t block_count = 0;
    uint32_t used_bytes = 0;
  };

  static bool is_sparse(uint64_t used_bytes, uint32_t block_count) {
    return 2 * used_bytes < to_byte_count(block_count);
  }

  void add_page(const PageLocation& location, ObjectId object_id, uint32_t begin);
  // Returns whether no page remains in the blocks.
  [[nodiscard]] bool remove_page(const PageLocation& location);

  // Visits the sparse groups with their first addresses, the emptiest first, until `visitor` returns false.
  void visit_sparse_groups(absl::FunctionRef<bool(BlockAddress, const Group&)> visitor) const;
  // Returns the total size of the pages in the sparse groups.
  [[nodiscard]] uint64_t get_sparse_bytes() const { return sparse_bytes_; }
  [[nodiscard]] BlockAddress get_highest_address() const {
    return groups_.empty() ? kNoAddress : groups_.rbegin()->first;
  }

 private:
  void set_used_bytes(BlockAddress address, Group& group, uint32_t used_bytes);

  absl::btree_map<BlockAddress, Group> groups_;
  // The used bytes per block, and the address.
  absl::btree_set<std::pair<uint32_t, BlockAddress>> sparse_groups_;
  uint64_t sparse_bytes_ = 0;
};

}  // namespace fedpool::store
