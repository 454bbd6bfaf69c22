#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "store/format/records.h"
#include "store/index/extent_map.h"

namespace fedpool::store {

// The version, address and checksum of every stored block. Performs no I/O.
//
// Applying a sequence of journal records twice gives the same blocks as applying it once. A checkpoint may therefore
// capture each part of the index at a different time, provided that the journal is replayed from the earliest.
class BlockIndex {
 public:
  struct Object {
    ExtentMap extents;
    Version watermark;
    uint64_t data_block_count = 0;
  };
  using ObjectMap = absl::btree_map<ObjectId, std::unique_ptr<Object>>;

  // Both append to `freed_runs` the blocks that the index no longer refers to, unused blocks of the record included.
  void apply_write(const WriteRecord& record, std::vector<BlockRun>& freed_runs);
  void apply_discard(const DiscardRecord& record, std::vector<BlockRun>& freed_runs);
  // Returns false if the extents do not follow those that the object has.
  [[nodiscard]] bool load_extents(const ExtentsRecord& record);

  // Returns an empty object if there is none.
  [[nodiscard]] const Object& get_object(ObjectId object_id) const;
  [[nodiscard]] const ObjectMap& get_objects() const { return objects_; }
  // An extent must refer to `address`.
  [[nodiscard]] uint32_t get_checksum(BlockAddress address) const {
    return (*checksum_pages_[address / kChecksumsPerPage])[address % kChecksumsPerPage];
  }
  void prefetch_checksum(BlockAddress address) const {
    const size_t page_index = address / kChecksumsPerPage;
    if (page_index >= checksum_pages_.size() || !checksum_pages_[page_index]) return;
    __builtin_prefetch(&(*checksum_pages_[page_index])[address % kChecksumsPerPage]);
  }

  // Loads the extents that `records` replace into the CPU cache, with overlapping cache misses.
  void prefetch_extents(std::span<const WriteRecord* const> records) const;
  // Returns by how much a write with data would increase get_data_block_count().
  [[nodiscard]] uint64_t count_new_blocks(const WriteRecord& record) const;
  [[nodiscard]] uint64_t get_data_block_count() const { return data_block_count_; }
  // Returns an upper bound of the size of the index in a checkpoint.
  [[nodiscard]] uint64_t get_encoded_bytes() const {
    return objects_.size() * kEncodedObjectBytes + extent_count_ * kEncodedExtentBytes +
           data_block_count_ * kEncodedChecksumBytes;
  }

 private:
  static constexpr size_t kChecksumsPerPage = 4096;

  Object& get_or_create_object(ObjectId object_id);
  // Returns whether a block changed.
  bool merge_extent(Object& object, const WriteRecord& record, const StoredExtent& extent,
                    std::vector<BlockRun>& freed_runs);
  void add_data_blocks(Object& object, int64_t block_count);
  void set_checksums(BlockRun run, const uint32_t* checksums);

  ObjectMap objects_;
  Object empty_object_;
  // Indexed by address; a page is allocated on first use.
  std::vector<std::unique_ptr<std::array<uint32_t, kChecksumsPerPage>>> checksum_pages_;
  uint64_t extent_count_ = 0;
  uint64_t data_block_count_ = 0;
};

}  // namespace fedpool::store
