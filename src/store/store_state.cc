#include "store/store_state.h"

#include <absl/container/btree_set.h>

#include "store/memory_budget.h"

namespace fedpool::store {

int64_t MetadataMap::compute_growth(const MetadataChange& change) const {
  const auto present = entries_.find(change.key);
  const int64_t old_bytes = present == entries_.end() ? 0 : get_metadata_entry_bytes(change.key, present->second);
  const int64_t new_bytes = change.value ? get_metadata_entry_bytes(change.key, *change.value) : 0;
  return new_bytes - old_bytes;
}

int64_t MetadataMap::compute_growth(const MetadataRecord& record) const {
  int64_t growth = 0;
  absl::btree_set<std::string_view> later_keys;
  std::for_each(record.changes.rbegin(), record.changes.rend(), [&](const MetadataChange& change) {
    if (later_keys.insert(change.key).second) growth += compute_growth(change);
  });
  return growth;
}

void MetadataMap::apply_changes(MetadataRecord record) {
  for (MetadataChange& change : record.changes) {
    encoded_bytes_ += compute_growth(change);
    if (change.value) {
      entries_.insert_or_assign(std::move(change.key), std::move(*change.value));
    } else {
      entries_.erase(change.key);
    }
  }
}

void MetadataMap::set_reservation(const std::string& owner, uint64_t byte_count) {
  if (const auto node = reservations_.extract(owner)) reserved_bytes_ -= node.mapped();
  if (byte_count > 0) reserved_bytes_ += reservations_[owner] = byte_count;
}

StoreState::StoreState(const Geometry& geometry, uint64_t memory_limit_bytes)
    // A log device may be added after the recovery.
    : index(geometry.data.get_end() + kLogLabelCount + kMaxLogBlocks,
            compute_memory_budget(geometry, memory_limit_bytes).index_bytes) {}

bool StoreState::apply_record(JournalRecord& record, std::vector<BlockRun>& freed_runs) {
  const auto apply_alternative = [&]<typename Record>(Record& alternative) {
    if constexpr (std::is_same_v<Record, MetadataRecord>) {
      metadata.apply_changes(std::move(alternative));
      return true;
    } else {
      return index.apply_record(alternative, freed_runs);
    }
  };
  return std::visit(apply_alternative, record);
}

}  // namespace fedpool::store
