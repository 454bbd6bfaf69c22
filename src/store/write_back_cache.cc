#include "store/write_back_cache.h"

namespace fedpool::store {
namespace {

// Blocks that were written only once are evicted first while they exceed this fraction of the cache.
constexpr size_t kWrittenOnceDivisor = 8;
// Five adjacent blocks cost 1.25 I/O units in one request, and 2 in two.
constexpr size_t kMaxWriteBackBlocks = 7;
// Bounds the time of one call. It frees enough blocks for the largest commit.
constexpr size_t kMaxDroppedEntries = 4 * kMaxTransferBlocks;

// Returns the addresses of the data that `write` has replaced.
auto list_replaced_addresses(const WriteRecord& write) {
  absl::InlinedVector<BlockAddress, WriteBackCache::kMaxWriteBlocks> addresses;
  for (const StoredExtent& extent : write.previous) {
    if (!write.replaces(extent.version)) continue;
    for (uint64_t address = extent.address; address < extent.get_run().get_end(); ++address)
      addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

void WriteBackCache::set_state(Entry& entry, State state) {
  if (entry.is_linked()) --counts_[entry.state];
  entry.unlink();
  entry.state = state;
  queues_[state].push_back(entry);
  ++counts_[state];
}

void WriteBackCache::erase_entry(Entry& entry) {
  --counts_[entry.state];
  entries_by_future_home_.erase(entry.future_home);
  entries_.erase(Key(entry.key));
}

void WriteBackCache::drop_entry(Entry& entry, std::vector<BlockRun>& freed_runs) {
  if (entry.home != kNoAddress) freed_runs.push_back({entry.home, 1});
  erase_entry(entry);
}

bool WriteBackCache::is_current(Key key, Version version, uint32_t checksum) const {
  const auto [object_id, block_index] = key;
  const ObjectRange range{object_id, {block_index, block_index + 1}};
  if (!index_.is_loaded(range)) return false;
  bool is_equal = false;
  index_.visit_extents(range, [&](const StoredExtent& extent) {
    is_equal = extent.version == version && extent.has_data() && extent.get_checksum(block_index) == checksum;
    return false;
  });
  return is_equal;
}

WriteBackCache::Entry* WriteBackCache::find_neighbor(const Entry& entry, int step) {
  const auto position = entries_.find({entry.key.first, entry.key.second + step});
  if (position == entries_.end()) return nullptr;
  Entry& neighbor = position->second;
  const bool is_compatible = neighbor.state == entry.state || (neighbor.is_idle() && entry.is_idle());
  return is_compatible && neighbor.home == entry.home + step && is_current(neighbor) ? &neighbor : nullptr;
}

void WriteBackCache::add_write(const WriteRecord& write, const Buffer& data, bool reserves_home) {
  const auto replaced = list_replaced_addresses(write);
  if (replaced.size() != write.blocks.size()) return;
  for (size_t offset = 0; offset < replaced.size(); ++offset) {
    const auto [position, is_new] = entries_.try_emplace({write.object_id, write.blocks.begin + offset});
    Entry& entry = position->second;
    entry.key = position->first;
    entry.is_rewritten = !is_new;
    if (reserves_home && entry.home == kNoAddress && entry.future_home == kNoAddress &&
        entries_by_future_home_.emplace(replaced[offset], &entry).second) {
      entry.future_home = replaced[offset];
    }
    if (entry.home == kNoAddress) {
      set_state(entry, kClean);
    } else if (entry.has_write_in_flight()) {
      set_state(entry, kWritingBackOldData);
    } else {
      set_state(entry, kRewritten);
    }
    entry.version = write.version;
    entry.checksum = write.checksums[offset];
    std::copy_n(data.data() + to_byte_count(offset), kBlockBytes, entry.data.begin());
  }
}

void WriteBackCache::reserve_homes(uint64_t commit_number, std::vector<BlockRun>& freed_runs) {
  if (entries_by_future_home_.empty()) return;
  for (size_t index = 0; index < freed_runs.size(); ++index) {
    const auto position = entries_by_future_home_.lower_bound(freed_runs[index].address);
    if (position == entries_by_future_home_.end() || position->first >= freed_runs[index].get_end()) continue;
    Entry& entry = *entries_by_future_home_.extract(position).mapped();
    entry.home = std::exchange(entry.future_home, kNoAddress);
    entry.reserving_commit_number = commit_number;
    set_state(entry, entry.is_rewritten ? kRewritten : kWrittenOnce);
    BlockRun suffix = freed_runs[index];
    freed_runs[index] = suffix.remove_prefix(entry.home - suffix.address);
    suffix.remove_prefix(1);
    freed_runs.push_back(suffix);
  }
  std::erase_if(freed_runs, [](BlockRun run) { return run.block_count == 0; });
}

void WriteBackCache::move_block(const Block& block, BlockAddress home, std::vector<BlockRun>& freed_runs) {
  const Key key{block.object_id, block.block_index};
  const auto present = entries_.find(key);
  if (!is_current(key, block.version, block.checksum) ||
      (present != entries_.end() && present->second.has_write_in_flight())) {
    freed_runs.push_back({home, 1});
    return;
  }
  if (present != entries_.end()) drop_entry(present->second, freed_runs);
  Entry& entry = entries_[key];
  entry.key = key;
  entry.home = home;
  entry.version = block.version;
  entry.checksum = block.checksum;
  std::ranges::copy(block.data, entry.data.begin());
  set_state(entry, kMoving);
}

std::optional<BlockAddress> WriteBackCache::find_home(ObjectId object_id, uint64_t block_index) const {
  const auto position = entries_.find({object_id, block_index});
  if (position == entries_.end() || position->second.home == kNoAddress) return std::nullopt;
  return position->second.home;
}

bool WriteBackCache::drop_clean_entries(size_t max_blocks) {
  for (size_t entry_count = 0; counts_[kClean] > 0 && entries_.size() > max_blocks; ++entry_count) {
    if (entry_count == kMaxDroppedEntries) return false;
    erase_entry(queues_[kClean].front());
  }
  return true;
}

WriteBackCache::Entry* WriteBackCache::find_victim(Eviction eviction) {
  if (eviction.includes_moves && counts_[kMoving] > 0) return &queues_[kMoving].front();
  if (get_idle_block_count() <= eviction.max_blocks) return nullptr;
  if (counts_[kWrittenOnce] > eviction.max_blocks / kWrittenOnceDivisor) return &queues_[kWrittenOnce].front();
  return &queues_[kRewritten].front();
}

bool WriteBackCache::prepare_write_back(Eviction eviction, uint64_t reusable_number,
                                        std::vector<BlockRun>& freed_runs) {
  while (Entry* entry = find_victim(eviction)) {
    if (entry->home != kNoAddress && is_current(*entry)) return entry->reserving_commit_number <= reusable_number;
    drop_entry(*entry, freed_runs);
  }
  return false;
}

WriteBackCache::WriteBack WriteBackCache::start_write_back(Eviction eviction, uint64_t reusable_number) {
  const auto is_ready = [&](const Entry* entry) {
    return entry != nullptr && entry->reserving_commit_number <= reusable_number;
  };
  Entry* entry = find_victim(eviction);
  absl::InlinedVector<Entry*, kMaxWriteBackBlocks> group{entry};
  while (group.size() < kMaxWriteBackBlocks && is_ready(entry = find_neighbor(*group.back(), 1)))
    group.push_back(entry);
  while (group.size() < kMaxWriteBackBlocks && is_ready(entry = find_neighbor(*group.front(), -1))) {
    group.insert(group.begin(), entry);
  }
  const auto [object_id, begin] = group.front()->key;
  WriteBack write_back{
      object_id, {begin, begin + group.size()}, {group.front()->home, Buffer::allocate(to_byte_count(group.size()))}};
  uint8_t* output = write_back.write.data.data();
  for (Entry* member : group) {
    output = std::ranges::copy(member->data, output).out;
    set_state(*member, kWritingBack);
  }
  return write_back;
}

void WriteBackCache::finish_write_back(const WriteBack& write_back) {
  for (uint64_t block_index = write_back.blocks.begin; block_index < write_back.blocks.end; ++block_index) {
    Entry& entry = entries_.at({write_back.object_id, block_index});
    set_state(entry, entry.state == kWritingBack ? kAtHome : kRewritten);
  }
}

void WriteBackCache::take_relocations(absl::FunctionRef<bool(WriteRecord&)> commit_record) {
  while (get_relocation_count() > 0) {
    Entry& first = queues_[kAtHome].front();
    const auto [object_id, begin] = first.key;
    WriteRecord record{.object_id = object_id, .version = first.version, .is_repair = true};
    absl::InlinedVector<Entry*, kMaxWriteBlocks> group;
    for (Entry* entry = &first; entry != nullptr && entry->version == first.version && group.size() < kMaxWriteBlocks;
         entry = find_neighbor(*entry, 1)) {
      group.push_back(entry);
      record.checksums.push_back(entry->checksum);
    }
    record.blocks = {begin, begin + group.size()};
    record.runs = {{first.home, static_cast<uint32_t>(group.size())}};
    const bool is_committed = is_current(first) && commit_record(record);
    for (Entry* entry : group) {
      if (is_committed) entry->home = kNoAddress;
      set_state(*entry, is_committed ? kClean : kWrittenOnce);
    }
  }
}

void WriteBackCache::drop_entries(std::vector<BlockRun>& freed_runs) {
  for (size_t entry_count = 0; const State state : {kWrittenOnce, kRewritten, kMoving, kAtHome}) {
    while (counts_[state] > 0 && entry_count++ < kMaxDroppedEntries) drop_entry(queues_[state].front(), freed_runs);
  }
}

void WriteBackCache::visit_blocks(ObjectId object_id, BlockRange blocks,
                                  absl::FunctionRef<void(uint64_t, ByteSpan)> visitor) const {
  if (entries_.empty()) return;
  for (uint64_t block_index = blocks.begin; block_index < blocks.end; ++block_index) {
    const auto position = entries_.find({object_id, block_index});
    if (position != entries_.end() && is_current(position->second)) visitor(block_index, position->second.data);
  }
}

}  // namespace fedpool::store
