#include "store/allocator/free_space_map.h"

#include <bit>

#include "base/check.h"

namespace fedpool::store {
namespace {

uint64_t select_cells(uint64_t free_bits) {
  constexpr uint64_t kCellMask = (uint64_t{1} << kCellBlocks) - 1;
  uint64_t starts = free_bits;
  for (uint64_t shift = 1; shift < kCellBlocks; shift *= 2) starts &= starts >> shift;
  return (starts & (UINT64_MAX / kCellMask)) * kCellMask;
}

uint64_t select_holes(uint64_t free_bits) { return free_bits & ~select_cells(free_bits); }

// Returns `words` as one number, shifted toward bit 0.
template <size_t kWordCount>
[[gnu::always_inline]] std::array<uint64_t, kWordCount> shift_right(const std::array<uint64_t, kWordCount>& words,
                                                                    size_t bit_count) {
  std::array<uint64_t, kWordCount> result{};
  for (size_t index = 0; index < kWordCount; ++index) {
    const size_t source = index + bit_count / 64;
    if (source >= kWordCount) continue;
    result[index] = words[source] >> bit_count % 64;
    if (source + 1 < kWordCount && bit_count % 64 != 0) result[index] |= words[source + 1] << (64 - bit_count % 64);
  }
  return result;
}

}  // namespace

// Takes one step per class instead of one per run.
uint32_t FreeSpaceMap::Bits::compute_class_mask() const {
  const Bits& free_bits = *this;
  uint32_t mask = 0;
  // The offsets at which kClassLengths[class_index] free blocks start.
  std::array<uint64_t, kGroupBlocks / 64> starts = free_bits;
#pragma unroll  // Makes the shifts constant.
  for (size_t class_index = 0; class_index + 1 < kClassLengths.size(); ++class_index) {
    const auto shifted = shift_right(starts, kClassLengths[class_index + 1] - kClassLengths[class_index]);
    uint64_t ended_runs = 0;
    uint64_t longer_runs = 0;
    for (size_t index = 0; index < starts.size(); ++index) {
      const uint64_t follows_free_block = free_bits[index] << 1 | (index > 0 ? free_bits[index - 1] >> 63 : 0);
      ended_runs |= starts[index] & ~shifted[index] & ~follows_free_block;
      starts[index] &= shifted[index];
      longer_runs |= starts[index];
    }
    if (ended_runs != 0) mask |= 1U << class_index;
    if (longer_runs == 0) return mask;
  }
  return mask | 1U << (kClassLengths.size() - 1);
}

uint64_t FreeSpaceMap::Bits::find_next_bit(uint64_t offset, bool is_set) const {
  for (; offset < kGroupBlocks; offset += 64 - offset % 64) {
    const uint64_t word = (is_set ? (*this)[offset / 64] : ~(*this)[offset / 64]) >> (offset % 64);
    if (word != 0) return offset + std::countr_zero(word);
  }
  return kGroupBlocks;
}

BlockRun FreeSpaceMap::Bits::find_next_run(uint64_t offset) const {
  const uint64_t begin = find_next_bit(offset, true);
  return {begin, find_next_bit(begin, false) - begin};
}

FreeSpaceMap::Bits FreeSpaceMap::Group::get_bits(SpaceKind kind) const {
  Bits bits = free_bits;
  for (uint64_t& word : bits) word = kind == SpaceKind::kCells ? select_cells(word) : select_holes(word);
  return bits;
}

size_t FreeSpaceMap::get_class(uint64_t block_count) {
  static constexpr auto kClassByLength = [] {
    std::array<uint8_t, kGroupBlocks + 1> classes{};
    for (size_t length = 1; length <= kGroupBlocks; ++length) {
      classes[length] = std::ranges::upper_bound(kClassLengths, length) - kClassLengths.begin() - 1;
    }
    return classes;
  }();
  return kClassByLength[block_count];
}

FreeSpaceMap::FreeSpaceMap(BlockRun region, const BlockBitmap& used_blocks) : FreeSpaceMap(region) {
  const uint64_t end = std::min(region.get_end(), used_blocks.get_end_address());
  for (uint64_t address = region.address; address < end; address += 64) {
    const uint64_t mask = used_blocks.get_word(address) & (UINT64_MAX >> (64 - std::min<uint64_t>(64, end - address)));
    if (mask == 0) continue;
    add_groups(address + 1);
    flip_bits(address - region.address, mask);
    free_block_count_ -= std::popcount(mask);
  }
}

// `mask` applies to the word that holds `offset`.
void FreeSpaceMap::flip_bits(uint64_t offset, uint64_t mask) {
  const uint64_t group_index = offset / kGroupBlocks;
  uint64_t& word = groups_[group_index].free_bits[offset % kGroupBlocks / 64];
  const int64_t change = std::popcount(select_holes(word ^ mask)) - std::popcount(select_holes(word));
  hole_count_ += change;
  section_hole_counts_[group_index / kSectionGroups] += change;
  if (is_withheld(group_index)) withheld_hole_count_ += change;
  word ^= mask;
  mark_dirty(group_index);
}

bool FreeSpaceMap::set_blocks(BlockRun run, bool is_free) {
  const uint64_t end = run.get_end() - region_.address;
  for (uint64_t offset = run.address - region_.address; offset < end;) {
    const uint64_t bit_count = std::min(end - offset, 64 - offset % 64);
    const uint64_t mask = UINT64_MAX >> (64 - bit_count) << (offset % 64);
    const uint64_t word = groups_[offset / kGroupBlocks].free_bits[offset % kGroupBlocks / 64];
    if ((word & mask) != (is_free ? 0 : mask)) return false;
    flip_bits(offset, mask);
    offset += bit_count;
  }
  return true;
}

void FreeSpaceMap::mark_dirty(uint64_t group_index) {
  if (groups_[group_index].is_dirty) return;
  if (dirty_groups_.size() == kMaxDirtyGroups) classify_dirty_groups();
  groups_[group_index].is_dirty = true;
  dirty_groups_.push_back(group_index);
}

bool FreeSpaceMap::is_withheld(uint64_t group_index) const {
  return withheld_zone_.contains({region_.address + group_index * kGroupBlocks, 1});
}

std::pair<uint64_t, uint64_t> FreeSpaceMap::find_groups(BlockRun zone) const {
  if (zone.block_count == 0) return {};
  const auto to_index = [&](uint64_t address) -> uint64_t {
    return std::min<uint64_t>(groups_.size(), divide_rounding_up(address - region_.address, kGroupBlocks));
  };
  return {to_index(zone.address), to_index(zone.get_end())};
}

uint64_t FreeSpaceMap::count_holes(BlockRun zone) const {
  uint64_t hole_count = 0;
  for (auto [group_index, end] = find_groups(zone); group_index < end;) {
    if (group_index % kSectionGroups == 0 && group_index + kSectionGroups <= end) {
      hole_count += section_hole_counts_[group_index / kSectionGroups];
      group_index += kSectionGroups;
      continue;
    }
    for (const uint64_t word : groups_[group_index++].free_bits) hole_count += std::popcount(select_holes(word));
  }
  return hole_count;
}

bool FreeSpaceMap::is_hole(BlockAddress address) const {
  const uint64_t offset = address - region_.address;
  const uint64_t word = groups_[offset / kGroupBlocks].free_bits[offset % kGroupBlocks / 64];
  return (select_holes(word) >> offset % 64 & 1) != 0 && !is_withheld(offset / kGroupBlocks);
}

void FreeSpaceMap::withhold_zone(BlockRun zone) {
  // Groups that do not exist yet are wholly free, so they need no evacuation.
  const auto [first_index, end_index] = find_groups(zone);
  withheld_zone_ = {zone.address, std::min(zone.block_count, (end_index - first_index) * kGroupBlocks)};
  withheld_hole_count_ = count_holes(zone);
}

BlockRun FreeSpaceMap::take_next_zone() {
  const uint64_t max_blocks = round_up(hole_count_ / 2 + 1, kGroupBlocks);
  const BlockRun zone{region_.address + next_zone_offset_,
                      std::min(max_blocks, region_.block_count - next_zone_offset_)};
  next_zone_offset_ = (next_zone_offset_ + zone.block_count) % region_.block_count;
  return zone;
}

bool FreeSpaceMap::is_fragmented(BlockRun zone) const {
  return static_cast<double>(count_holes(zone)) * region_.block_count >=
         static_cast<double>(hole_count_) * zone.block_count;
}

bool FreeSpaceMap::add_group() {
  const uint64_t offset = groups_.size() * kGroupBlocks;
  if (offset >= region_.block_count) return false;
  if (groups_.size() % kSectionGroups == 0) section_hole_counts_.emplace_back();
  groups_.emplace_back();
  const uint64_t block_count = std::min<uint64_t>(kGroupBlocks, region_.block_count - offset);
  return set_blocks({region_.address + offset, block_count}, true);
}

bool FreeSpaceMap::add_groups(uint64_t end_address) {
  while (region_.address + groups_.size() * kGroupBlocks < end_address) {
    if (!add_group()) return false;
  }
  return true;
}

bool FreeSpaceMap::mark_used(BlockRun run) {
  if (!add_groups(run.get_end())) return false;
  free_block_count_ -= run.block_count;
  return set_blocks(run, false);
}

void FreeSpaceMap::mark_free(BlockRun run) {
  FEDPOOL_CHECK(set_blocks(run, true), "double free of address={} block_count={}", run.address, run.block_count);
  free_block_count_ += run.block_count;
}

void FreeSpaceMap::classify_dirty_groups() {
  for (const uint64_t group_index : dirty_groups_) {
    Group& group = groups_[group_index];
    uint32_t list_mask = 0;
    for (const SpaceKind kind : {SpaceKind::kHoles, SpaceKind::kCells}) {
      list_mask |= group.get_bits(kind).compute_class_mask() << get_list_index(kind, 0);
    }
    for (uint32_t changes = list_mask ^ group.list_mask; changes != 0; changes &= changes - 1) {
      const int list_index = std::countr_zero(changes);
      if ((list_mask >> list_index & 1) != 0) {
        group_lists_[list_index].insert(group_index);
      } else {
        group_lists_[list_index].erase(group_index);
      }
    }
    group.list_mask = list_mask;
    group.is_dirty = false;
  }
  dirty_groups_.clear();
}

// Searches only the first group of the class that is not withheld.
std::optional<BlockRun> FreeSpaceMap::find_run_in_class(SpaceKind kind, size_t class_index, uint64_t min_blocks) const {
  const IndexSet& group_indices = group_lists_[get_list_index(kind, class_index)];
  std::optional<uint64_t> first = group_indices.find_next(0);
  if (first && kind == SpaceKind::kHoles && is_withheld(*first)) {
    first = group_indices.find_next(find_groups(withheld_zone_).second);
  }
  if (!first) return std::nullopt;
  const Bits bits = groups_[*first].get_bits(kind);
  for (BlockRun run = bits.find_next_run(0); run.block_count > 0; run = bits.find_next_run(run.get_end())) {
    if (run.block_count >= min_blocks && get_class(run.block_count) == class_index) {
      return BlockRun{region_.address + *first * kGroupBlocks + run.address, run.block_count};
    }
  }
  return std::nullopt;
}

std::optional<BlockRun> FreeSpaceMap::find_shortest_run(SpaceKind kind, uint64_t min_blocks) {
  if (min_blocks > kGroupBlocks) return std::nullopt;
  do {
    classify_dirty_groups();
    for (size_t class_index = get_class(min_blocks); class_index < kClassLengths.size(); ++class_index) {
      if (const std::optional<BlockRun> run = find_run_in_class(kind, class_index, min_blocks)) return run;
    }
  } while (kind == SpaceKind::kCells && add_group());
  return std::nullopt;
}

std::optional<BlockRun> FreeSpaceMap::find_longest_run(SpaceKind kind) {
  std::optional<BlockRun> run = find_shortest_run(kind, kGroupBlocks);
  for (size_t index = kClassLengths.size(); !run && index-- > 0;) run = find_run_in_class(kind, index, 1);
  return run;
}

BlockRun FreeSpaceMap::take_prefix(BlockRun run, uint64_t max_blocks) {
  run.block_count = std::min(run.block_count, max_blocks);
  FEDPOOL_CHECK(mark_used(run), "address={} block_count={} is in use", run.address, run.block_count);
  return run;
}

void FreeSpaceMap::take_fewest_runs(uint64_t block_count, RunList& runs, SpaceKind preferred_kind,
                                    bool is_kind_required) {
  const SpaceKind other_kind = preferred_kind == SpaceKind::kHoles ? SpaceKind::kCells : SpaceKind::kHoles;
  for (; block_count > 0; block_count -= runs.back().block_count) {
    std::optional<BlockRun> run = find_shortest_run(preferred_kind, block_count);
    if (!run && is_kind_required) run = find_longest_run(preferred_kind);
    if (!run) run = find_shortest_run(other_kind, block_count);
    if (!run) run = find_longest_run(SpaceKind::kCells);
    if (!run) run = find_longest_run(SpaceKind::kHoles);
    FEDPOOL_CHECK(run, "no run was found with free_block_count={}", free_block_count_);
    runs.push_back(take_prefix(*run, block_count));
  }
}

}  // namespace fedpool::store
