#pragma once

#include <array>

#include "simulation/history/linearizability.h"

namespace fedpool::simulation {

using BlockValues = std::array<uint64_t, kSectorsPerBlock>;

// The part of an operation that lies in one block: its sectors [begin, end).
struct BlockAccess {
  const HistoryOperation* operation;
  size_t begin;
  size_t end;
  BlockValues values;

  [[nodiscard]] bool is_read() const { return operation->kind == HistoryOperation::Kind::kRead; }
};

// Returns whether the accesses of one block have a linearization. Fails if the search exceeds its memory bound.
Result<bool> find_linearization(std::span<const BlockAccess> accesses);

}  // namespace fedpool::simulation
