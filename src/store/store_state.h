#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "store/index/block_index.h"

namespace fedpool::store {

// The contents of the metadata store. Performs no I/O.
class MetadataMap {
 public:
  using EntryMap = absl::btree_map<std::string, std::string, std::less<>>;

  void apply_changes(MetadataRecord record);
  // Returns by how much `record` would change get_encoded_bytes().
  [[nodiscard]] int64_t compute_growth(const MetadataRecord& record) const;
  // See MetadataStore::reserve_metadata().
  void set_reservation(const std::string& owner, uint64_t byte_count);

  [[nodiscard]] uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  [[nodiscard]] const EntryMap& get_entries() const { return entries_; }
  // Returns an upper bound of the size of the map in a checkpoint.
  [[nodiscard]] uint64_t get_encoded_bytes() const { return encoded_bytes_; }

 private:
  [[nodiscard]] int64_t compute_growth(const MetadataChange& change) const;

  EntryMap entries_;
  uint64_t encoded_bytes_ = 0;
  absl::btree_map<std::string, uint64_t> reservations_;
  uint64_t reserved_bytes_ = 0;
};

// The result of applying the durable journal records in order.
struct StoreState {
  // See StoreOptions for `memory_limit_bytes`.
  StoreState(const Geometry& geometry, uint64_t memory_limit_bytes);

  BlockIndex index;
  MetadataMap metadata;
  uint64_t recovered_position = 0;  // See Store::get_recovered_position.

  // Appends the blocks that become unused to `freed_runs`. Moves the changes out of a MetadataRecord.
  // Returns false if the record does not fit the state.
  [[nodiscard]] bool apply_record(JournalRecord& record, std::vector<BlockRun>& freed_runs);
};

}  // namespace fedpool::store
