#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace fedpool::simulation {

inline constexpr uint64_t kSectorsPerBlock = 8;
inline constexpr int64_t kNoEndTime = INT64_MAX;

// One request as its client saw it. Omit failed reads.
struct HistoryOperation {
  enum class Kind {
    kRead,
    kWrite,
    kIndeterminateWrite,  // Not acknowledged: in each block it takes effect by end_time, or never.
  };

  static constexpr std::array<std::string_view, 3> kKindNames{"read", "write", "indeterminate_write"};

  Kind kind = Kind::kRead;
  uint64_t first_sector = 0;
  // Identifies the contents of each sector. 0 stands for zeros, the initial contents.
  std::vector<uint64_t> values;
  // Operations whose closed intervals intersect are concurrent.
  int64_t start_time = 0;
  int64_t end_time = kNoEndTime;
  std::string client;
  size_t connection_index = 0;  // For check_connection_order().

  [[nodiscard]] std::string_view get_kind_name() const { return kKindNames.at(static_cast<size_t>(kind)); }
};

// Returns the part of each operation in each of its blocks.
std::vector<HistoryOperation> split_at_blocks(std::span<const HistoryOperation> history);

// Checks that every block of one volume behaves as a linearizable register whose sectors are read and written together
// atomically. Values may repeat, but the search is fastest if each write has its own.
// Fails with kDataLoss and an excerpt that ends at the first impossible read, or with kResourceExhausted if one block
// has too many concurrent writes to decide.
Status check_linearizability(std::span<const HistoryOperation> history);
// Equals check_linearizability(history).ok(), and saves the searches for the excerpt.
bool is_linearizable(std::span<const HistoryOperation> history);

}  // namespace fedpool::simulation
