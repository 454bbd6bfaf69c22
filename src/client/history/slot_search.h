#pragma once

// Finds the addresses that hold the former contents of live blocks. See docs/internals/snapshots.md.

#include <absl/functional/function_ref.h>

#include <functional>
#include <span>
#include <vector>

#include "client/quorum/quorum_read.h"
#include "replication/control_block.h"

namespace fedpool::client {

using replication::EntryKind;

// Reads one object, as QuorumRead does with RequestOptions::first_skipped.
using BlockReader = std::function<Task<Result<BlockContents>>(BlockRange, QuorumRead::Mode, Version first_skipped)>;

// Where the contents of the live `blocks` are stored.
struct Location {
  BlockRange blocks;
  EntryKind kind = EntryKind::kHole;  // kHole: nowhere, so far.
  uint64_t offset = 0;                // From the live index to the address. 0 for a live or retained version.
  Version version;

  [[nodiscard]] BlockRange get_addresses() const { return {blocks.begin + offset, blocks.end + offset}; }
};

// Sorted by block index, without overlaps.
using Locations = std::vector<Location>;

// Returns the smallest range that contains every hole.
BlockRange find_hole_span(const Locations& locations);

// Both fill the holes from `extents`, which must start at find_hole_span(). If they end within that span, so do the
// locations.
void fill_from_live_blocks(Locations& locations, const ExtentList& extents, Version cut);
void fill_from_slot(Locations& locations, const ExtentList& extents, uint64_t offset);

// Fills each hole with the first entry among the slots of `cuts`. May shorten `locations` to a nonempty prefix.
Task<Status> fill_from_slots(Scheduler& scheduler, const BlockReader& read_blocks, uint64_t slot_blocks,
                             std::span<const replication::Cut> cuts, Locations& locations);

// Divides `locations` into runs of one kind and offset, without gaps. A run of data fits one transfer.
std::vector<std::span<const Location>> divide_into_runs(std::span<const Location> locations);
// Returns the location of a whole run, with its first version.
Location join_run(std::span<const Location> run);

// Whether `extents` have the version of each location at its addresses.
bool has_versions(const ExtentList& extents, std::span<const Location> locations);

// Returns the end of a prefix of `locations` that has a limited count of blocks with data, and of locations other than
// holes.
uint64_t find_batch_end(const Locations& locations, uint64_t max_data_blocks, size_t max_entry_count);

}  // namespace fedpool::client
