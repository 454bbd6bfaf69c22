#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/replication.pb.h"
#include "store/extent.h"

namespace fedpool::replication {

// What one fence has shown about the writes of earlier epochs. A version within `versions` is aborted in each block for
// which `reported` has no version that is at least as high: no majority had it, so it was never acknowledged or
// read there.
struct AbortedWrites {
  VersionRange versions;
  ExtentList reported;
  bool has_deferred_blocks = false;  // Some of `reported` was not stored again.
  Version last_rewrite;              // Of the settlement after that fence; zero if it stored nothing.

  // Returns a value that aborts nothing if `message` is malformed.
  static AbortedWrites from_message(const proto::AbortedWrites& message);
  [[nodiscard]] proto::AbortedWrites to_message() const;

  [[nodiscard]] bool aborts_any_block(VersionedRange write) const;
};

// The compact form of a sorted list of extents. See proto::AbortedWrites.
void append_extent_values(const ExtentList& extents, uint64_t base_epoch,
                          google::protobuf::RepeatedField<uint64_t>& values);
// Returns nullopt if `values` is malformed.
std::optional<ExtentList> parse_extent_values(std::span<const uint64_t> values, uint64_t base_epoch);

// Sorts `list`, and joins the elements that one can describe.
void merge_aborted_writes(std::vector<AbortedWrites>& list);

}  // namespace fedpool::replication
