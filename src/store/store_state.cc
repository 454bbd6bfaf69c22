#include "store/store_state.h"

#include <absl/container/btree_set.h>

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

void StoreState::apply_record(JournalRecord& record, std::vector<BlockRun>& freed_runs) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) {
    index.apply_write(*write, freed_runs);
  } else if (const auto* discard = std::get_if<DiscardRecord>(&record)) {
    index.apply_discard(*discard, freed_runs);
  } else {
    metadata.apply_changes(std::get<MetadataRecord>(std::move(record)));
  }
}

}  // namespace fedpool::store
