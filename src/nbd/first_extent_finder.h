#pragma once

#include <vector>

#include "client/volume.h"

namespace fedpool::nbd {

// Answers one connection's block status requests that ask for a single extent. QEMU walks a volume by asking for the
// first extent of the next 2 GiB, again and again, so examining each request's whole range would take quadratic time.
// The boundaries that one answer has revealed therefore limit the following queries. They are only hints: every answer
// comes from a new query.
class FirstExtentFinder {
 public:
  // `volume` must outlive this object.
  explicit FirstExtentFinder(client::Volume& volume) : volume_(volume) {}

  // Describes a nonempty prefix of the range. An extent that is not zero may include small holes.
  Task<Result<client::AllocationExtent>> find_first_extent(uint64_t offset, uint64_t length);

 private:
  client::Volume& volume_;
  std::vector<uint64_t> boundary_offsets_;  // Sorted.
};

}  // namespace fedpool::nbd
