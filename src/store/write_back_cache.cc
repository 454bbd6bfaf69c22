#include "store/write_back_cache.h"

namespace fedpool::store {
namespace {

// Bounds the time of one call. It frees enough blocks for the largest commit.
constexpr size_t kMaxDroppedEntries = 4 * kMaxTransferBlocks;

// Returns what `block_index` held before `write`.
StoredExtent find_previous_block(const WriteRecord& write, uint64_t block_index) {
  const BlockRange block{block_index, block_index + 1};
  const auto* extent =
      std::ranges::find_if(write.previous, [&](const StoredExtent& other) { return other.blocks.overlaps(block); });
  return extent == write.previous.end() ? StoredExtent{block} : extent->clip_to(block);
}

}  // namespace

void WriteBackCache::set_state(Entry& entry, State state) {
  if (entry.is_linked()) --counts_[entry.state];
  entry.unlink();
  entry.state = state;
  if (state == kClean) entry.pages = {};
  queues_[state].push_back(entry);
  ++counts_[state];
}

void WriteBackCache::move_entries(State source, State destination) {
  while (counts_[source] > 0) set_state(queues_[source].front(), destination);
}

void WriteBackCache::release_home(Entry& entry, std::vector<BlockRun>& freed_runs) {
  if (entry.owns_home()) freed_runs.push_back({entry.home, 1});
  if (entry.state == kAwaitingHome) entries_by_awaited_home_.erase(entry.home);
  entry.home = kNoAddress;
}

void WriteBackCache::erase_entry(Entry& entry) {
  --counts_[entry.state];
  entries_.erase(Key(entry.key));
}

void WriteBackCache::report_orphan(Key key) { handle_orphan({key.first, {key.second, key.second + 1}}); }

void WriteBackCache::drop_entry(Entry& entry, std::vector<BlockRun>& freed_runs) {
  report_orphan(entry.key);
  release_home(entry, freed_runs);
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
  return neighbor.state == entry.state && neighbor.home == entry.home + step && is_current(neighbor) ? &neighbor
                                                                                                     : nullptr;
}

void WriteBackCache::assign_home(Entry& entry, BlockAddress vacant_home, const StoredExtent& previous,
                                 std::vector<BlockRun>& freed_runs) {
  const bool has_home = entry.has_home() && entry.version == previous.version && vacant_home == kNoAddress;
  if (entry.has_write_in_flight()) {
    if (vacant_home != kNoAddress) freed_runs.push_back({vacant_home, 1});
    return set_state(entry, kWritingBackOldData);
  }
  if (has_home) return set_state(entry, entry.state == kAwaitingHome ? kAwaitingHome : kIdle);
  release_home(entry, freed_runs);
  if (vacant_home != kNoAddress) {
    entry.home = vacant_home;
    entry.reserving_commit_number = 0;
    set_state(entry, kIdle);
  } else if (previous.has_data() && !log_device_region_.contains(previous.get_run()) &&
             entries_by_awaited_home_.emplace(previous.address, &entry).second) {
    entry.home = previous.address;
    set_state(entry, kAwaitingHome);
  } else {
    set_state(entry, kHomeless);
  }
}

void WriteBackCache::add_write(const Change& change, bool caches_all, std::vector<BlockRun>& freed_runs) {
  if (change.logged_blocks.empty() && !caches_all && entries_.empty()) return;
  const auto& write = std::get<WriteRecord>(change.record);
  std::span<const LoggedBlock> logged_blocks = change.logged_blocks;
  for (uint64_t offset = 0; offset < write.blocks.size(); ++offset) {
    const Key key{write.object_id, write.blocks.begin + offset};
    const bool is_logged = !logged_blocks.empty() && logged_blocks.front().block_index == key.second;
    const BlockAddress vacant_home =
        is_logged ? std::exchange(logged_blocks, logged_blocks.subspan(1)).front().home : kNoAddress;
    if (!is_logged && !caches_all && !entries_.contains(key)) continue;
    const StoredExtent previous = find_previous_block(write, key.second);
    if (!write.replaces(previous.version)) {
      if (vacant_home != kNoAddress) freed_runs.push_back({vacant_home, 1});
      continue;
    }
    Entry& entry = entries_[key];
    entry.key = key;
    // A stray still returns to the home that it has, but a whole cell has moved.
    if (is_logged || entry.has_write_in_flight() || (entry.has_home() && !change.has_new_cells)) {
      assign_home(entry, vacant_home, previous, freed_runs);
    } else {
      release_home(entry, freed_runs);
      set_state(entry, kClean);
    }
    entry.version = write.version;
    entry.checksum = write.checksums[offset];
    std::copy_n(change.data.data() + to_byte_count(offset), kBlockBytes, entry.data.begin());
  }
}

void WriteBackCache::abandon_awaited_home(Entry& entry) {
  entries_by_awaited_home_.erase(std::exchange(entry.home, kNoAddress));
  set_state(entry, kHomeless);
}

void WriteBackCache::abandon_awaited_homes(BlockRun run) {
  for (BlockAddress address = run.address; address < run.get_end(); ++address) {
    const auto position = entries_by_awaited_home_.find(address);
    if (position != entries_by_awaited_home_.end()) abandon_awaited_home(*position->second);
  }
}

void WriteBackCache::abandon_awaited_homes(size_t max_count) {
  // Adjacent blocks get their homes together.
  for (Key next_key; counts_[kAwaitingHome] > 0; ++next_key.second) {
    Entry& entry = queues_[kAwaitingHome].front();
    if (counts_[kAwaitingHome] <= max_count && (entry.key != next_key || entry.key.second % kCellBlocks == 0)) break;
    next_key = entry.key;
    abandon_awaited_home(entry);
  }
}

size_t WriteBackCache::assign_other_homes(absl::FunctionRef<std::optional<BlockRun>(uint64_t)> allocate_run) {
  absl::InlinedVector<Entry*, kCellBlocks> group;
  const auto [object_id, begin] = queues_[kHomeless].front().key;
  for (Entry& entry : queues_[kHomeless]) {
    if (group.size() == kCellBlocks || entry.key != Key{object_id, begin + group.size()}) break;
    group.push_back(&entry);
  }
  const std::optional<BlockRun> run = allocate_run(group.size());
  if (run) group.resize(run->block_count);
  for (uint64_t offset = 0; Entry * entry : group) {
    entry->home = run ? run->address + offset++ : kNoAddress;
    entry->reserving_commit_number = 0;
    set_state(*entry, run ? kIdle : kClean);
    if (!run) report_orphan(entry->key);
  }
  return group.size();
}

void WriteBackCache::reserve_homes(uint64_t commit_number, std::vector<BlockRun>& freed_runs) {
  if (entries_by_awaited_home_.empty()) return;
  for (size_t index = 0; index < freed_runs.size(); ++index) {
    const auto position = entries_by_awaited_home_.lower_bound(freed_runs[index].address);
    if (position == entries_by_awaited_home_.end() || position->first >= freed_runs[index].get_end()) continue;
    Entry& entry = *entries_by_awaited_home_.extract(position).mapped();
    entry.reserving_commit_number = commit_number;
    set_state(entry, kIdle);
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
    return report_orphan(key);
  }
  if (present != entries_.end()) drop_entry(present->second, freed_runs);
  Entry& entry = entries_[key];
  entry.key = key;
  entry.home = home;
  entry.version = block.version;
  entry.checksum = block.checksum;
  entry.pages = index_.pin_pages({block.object_id, {block.block_index, block.block_index + 1}});
  std::ranges::copy(block.data, entry.data.begin());
  set_state(entry, kMoving);
}

std::optional<BlockAddress> WriteBackCache::find_home(ObjectId object_id, uint64_t block_index, Version version) const {
  const auto position = entries_.find({object_id, block_index});
  if (position == entries_.end() || position->second.home == kNoAddress || position->second.version != version)
    return std::nullopt;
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
  return get_idle_block_count() > eviction.max_blocks ? &queues_[kIdle].front() : nullptr;
}

bool WriteBackCache::prepare_write_back(Eviction eviction, uint64_t reusable_number,
                                        std::vector<BlockRun>& freed_runs) {
  while (Entry* entry = find_victim(eviction)) {
    if (is_current(*entry)) return entry->reserving_commit_number <= reusable_number;
    drop_entry(*entry, freed_runs);
  }
  return false;
}

WriteBackCache::WriteBack WriteBackCache::start_write_back(Eviction eviction, uint64_t reusable_number,
                                                           size_t max_blocks) {
  const auto is_ready = [&](const Entry* entry) {
    return entry != nullptr && entry->reserving_commit_number <= reusable_number;
  };
  Entry* entry = find_victim(eviction);
  absl::InlinedVector<Entry*, kCellBlocks> group{entry};
  while (group.size() < max_blocks && is_ready(entry = find_neighbor(*group.back(), 1))) group.push_back(entry);
  while (group.size() < max_blocks && is_ready(entry = find_neighbor(*group.front(), -1))) {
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

void WriteBackCache::finish_write_back(const WriteBack& write_back, Device::Durability durability) {
  const State state = durability == Device::Durability::kOnCompletion ? kAtHome : kUnsynced;
  for (uint64_t block_index = write_back.blocks.begin; block_index < write_back.blocks.end; ++block_index) {
    Entry& entry = entries_.at({write_back.object_id, block_index});
    set_state(entry, entry.state == kWritingBack ? state : kIdle);
  }
}

void WriteBackCache::take_relocations(absl::FunctionRef<bool(WriteRecord&)> commit_record) {
  while (get_relocation_count() > 0) {
    Entry& first = queues_[kAtHome].front();
    const auto [object_id, begin] = first.key;
    WriteRecord record{.object_id = object_id, .version = first.version, .is_repair = true};
    absl::InlinedVector<Entry*, kCellBlocks> group;
    for (Entry* entry = &first; entry != nullptr && entry->version == first.version && group.size() < kCellBlocks;
         entry = find_neighbor(*entry, 1)) {
      group.push_back(entry);
      record.checksums.push_back(entry->checksum);
    }
    record.blocks = {begin, begin + group.size()};
    record.runs = {{first.home, static_cast<uint32_t>(group.size())}};
    const bool is_committed = is_current(first) && commit_record(record);
    for (Entry* entry : group) set_state(*entry, is_committed ? kClean : kIdle);
  }
}

void WriteBackCache::drop_entries(std::vector<BlockRun>& freed_runs) {
  for (size_t entry_count = 0; const State state : {kIdle, kMoving, kUnsynced, kSyncing, kAtHome}) {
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
