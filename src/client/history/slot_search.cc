#include "client/history/slot_search.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

// Most entries are in the first slots. Each further round probes this many times as many.
constexpr size_t kSlotBatchFactor = 4;

bool is_hole(const Location& location) { return location.kind == EntryKind::kHole; }

void fill_holes(Locations& locations, const ExtentList& extents, uint64_t offset,
                absl::FunctionRef<EntryKind(const Extent&)> get_kind) {
  const uint64_t covered_end = extents.back().blocks.end - offset;
  Locations filled;
  for (const Location& location : locations) {
    BlockRange rest = location.blocks;
    if (!is_hole(location)) filled.push_back(location);
    for (; is_hole(location) && !rest.empty() && rest.begin < covered_end; rest.begin = filled.back().blocks.end) {
      const Extent extent = replication::find_extent(extents, rest.begin + offset);
      const BlockRange blocks{rest.begin, std::min(rest.end, extent.blocks.end - offset)};
      if (const EntryKind kind = get_kind(extent); kind != EntryKind::kHole) {
        filled.push_back({blocks, kind, offset, extent.version});
      } else if (!filled.empty() && is_hole(filled.back()) && filled.back().blocks.end == blocks.begin) {
        filled.back().blocks.end = blocks.end;
      } else {
        filled.push_back({blocks});
      }
    }
    if (is_hole(location) && !rest.empty()) break;
  }
  locations = std::move(filled);
}

}  // namespace

BlockRange find_hole_span(const Locations& locations) {
  const auto first = std::ranges::find_if(locations, is_hole);
  if (first == locations.end()) return {};
  return {first->blocks.begin, std::find_if(locations.rbegin(), locations.rend(), is_hole)->blocks.end};
}

void fill_from_live_blocks(Locations& locations, const ExtentList& extents, Version cut) {
  fill_holes(locations, extents, 0, [&](const Extent& extent) {
    if (extent.version >= cut) return EntryKind::kHole;
    if (!extent.is_zero) return EntryKind::kData;
    const bool is_inherited =
        replication::get_entry_kind(extent) == EntryKind::kHole && !FEDPOOL_PLANTED_BUG("clone.preserve_hole_as_zeros");
    return is_inherited ? EntryKind::kInherited : EntryKind::kZeros;
  });
}

void fill_from_slot(Locations& locations, const ExtentList& extents, uint64_t offset) {
  fill_holes(locations, extents, offset, replication::get_entry_kind);
}

Task<Status> fill_from_slots(Scheduler& scheduler, const BlockReader& read_blocks, uint64_t slot_blocks,
                             std::span<const replication::Cut> cuts, Locations& locations) {
  for (size_t count = kSlotBatchFactor; !cuts.empty(); count *= kSlotBatchFactor) {
    const BlockRange holes = find_hole_span(locations);
    if (holes.empty()) break;
    std::vector<ExtentList> slots(std::min(count, cuts.size()));
    const auto probe_slot = [&](size_t index) -> Task<Status> {
      Result<BlockContents> contents =
          co_await read_blocks(replication::get_slot_blocks(slot_blocks, cuts[index].slot, holes),
                               QuorumRead::Mode::kVersionsOnly, kMaxVersion);
      if (contents.ok()) slots[index] = std::move(contents->extents);
      co_return contents.status();
    };
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(scheduler, slots.size(), slots.size(), probe_slot));
    for (size_t index = 0; index < slots.size(); ++index) {
      fill_from_slot(locations, slots[index], cuts[index].slot * slot_blocks);
    }
    cuts = cuts.subspan(slots.size());
  }
  co_return absl::OkStatus();
}

std::vector<std::span<const Location>> divide_into_runs(std::span<const Location> locations) {
  const auto continues_run = [](const Location& run, const Location& next) {
    return next.kind == run.kind && next.offset == run.offset && next.blocks.begin == run.blocks.end &&
           (run.kind != EntryKind::kData || next.blocks.end - run.blocks.begin <= store::kMaxTransferBlocks);
  };
  std::vector<std::span<const Location>> runs;
  for (const Location& location : locations) {
    if (!runs.empty() && continues_run(join_run(runs.back()), location)) {
      runs.back() = {runs.back().data(), runs.back().size() + 1};
    } else {
      runs.emplace_back(&location, 1);
    }
  }
  return runs;
}

Location join_run(std::span<const Location> run) {
  Location whole = run.front();
  whole.blocks.end = run.back().blocks.end;
  return whole;
}

bool has_versions(const ExtentList& extents, std::span<const Location> locations) {
  for (const Location& location : locations) {
    for (BlockRange rest = location.get_addresses(); !rest.empty();) {
      const Extent extent = replication::find_extent(extents, rest.begin);
      if (extent.version != location.version) return false;
      rest.begin = extent.blocks.end;
    }
  }
  return true;
}

uint64_t find_batch_end(const Locations& locations, uint64_t max_data_blocks, size_t max_entry_count) {
  if (FEDPOOL_TEST_SWITCH("small_history_batches")) max_data_blocks = max_entry_count = 3;
  for (const Location& location : locations) {
    if (is_hole(location)) continue;
    if (location.kind == EntryKind::kData) {
      if (location.blocks.size() >= max_data_blocks) return location.blocks.begin + max_data_blocks;
      max_data_blocks -= location.blocks.size();
    }
    if (--max_entry_count == 0) return location.blocks.end;
  }
  return locations.back().blocks.end;
}

}  // namespace fedpool::client
