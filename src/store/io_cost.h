#pragma once

#include <algorithm>

#include "base/units.h"

// The device I/O units that a request costs a store on average, at any fill and age, with incompressible data and with
// any addresses that do not aim at cell boundaries. docs/internals/formats.md has the conditions.

namespace fedpool::store {

// A store keeps each aligned group of this many blocks of an object contiguous on the device.
inline constexpr uint64_t kCellBlocks = 16;

// The partial cells of a write go to the log, and later to their homes. Includes the journal, the index and
// checkpoints. Holds for a busy device, on which writes share commits; see kUnbatchedWriteUnits.
constexpr double bound_write_units(uint64_t byte_count) {
  const double block_count = static_cast<double>(divide_rounding_up(std::max(byte_count, kBlockBytes), kBlockBytes));
  const double data_units = block_count * kBlockBytes / kIoUnitBytes;
  const double write_back_units = std::clamp(data_units, 1.0, 4.0) * std::min(1 + (block_count - 1) / 20, 1.2);
  return data_units + write_back_units + 0.25;
}

// With a log device, the data device pays only the write-backs, the index and checkpoints: so many units per unit.
inline constexpr double kLogDeviceWriteCost = 1.15;

// A write that has a commit to itself may cost this much more. That happens only while the device has idle time.
inline constexpr double kUnbatchedWriteUnits = 0.6;

// A read that crosses a cell boundary needs a second request.
constexpr double bound_read_units(uint64_t byte_count) {
  const double block_count = static_cast<double>(divide_rounding_up(std::max(byte_count, kBlockBytes), kBlockBytes));
  return std::max(1.0, block_count * kBlockBytes / kIoUnitBytes) + std::min(0.5, (block_count - 1) / (kCellBlocks - 1));
}

}  // namespace fedpool::store
