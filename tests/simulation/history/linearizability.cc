#include "simulation/history/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "simulation/history/block_search.h"

namespace fedpool::simulation {
namespace {

using BlockHistory = std::vector<BlockAccess>;

std::map<uint64_t, BlockHistory> split_by_block(std::span<const HistoryOperation> history) {
  std::map<uint64_t, BlockHistory> histories;
  for (const HistoryOperation& operation : history) {
    for (size_t position = 0; position < operation.values.size();) {
      const uint64_t sector = operation.first_sector + position;
      const size_t begin = sector % kSectorsPerBlock;
      const size_t count = std::min(kSectorsPerBlock - begin, operation.values.size() - position);
      BlockAccess access{.operation = &operation, .begin = begin, .end = begin + count};
      std::copy_n(&operation.values[position], count, &access.values[begin]);
      histories[sector / kSectorsPerBlock].push_back(access);
      position += count;
    }
  }
  return histories;
}

// Returns the earliest time such that the reads that have ended by then contradict the writes.
int64_t find_violation_time(const BlockHistory& accesses) {
  std::vector<int64_t> end_times;
  for (const BlockAccess& access : accesses) {
    if (access.is_read()) end_times.push_back(access.operation->end_time);
  }
  std::ranges::sort(end_times);
  return *std::partition_point(end_times.begin(), end_times.end() - 1, [&](int64_t time) {
    BlockHistory prefix = accesses;
    std::erase_if(prefix, [&](const auto& access) { return access.is_read() && access.operation->end_time > time; });
    return find_linearization(prefix).value_or(true);
  });
}

std::string format_access(const BlockAccess& access) {
  const HistoryOperation& operation = *access.operation;
  return fmt::format("\n  [{}, {}] {}{} {} sectors [{}, {}): {}", operation.start_time,
                     operation.end_time == kNoEndTime ? "unbounded" : std::to_string(operation.end_time),
                     operation.client,
                     operation.connection_index == 0 ? "" : fmt::format(" connection {}", operation.connection_index),
                     operation.get_kind_name(), access.begin, access.end,
                     fmt::join(access.values.begin() + access.begin, access.values.begin() + access.end, " "));
}

bool has_common_data(const BlockAccess& left, const BlockAccess& right) {
  return !std::ranges::equal(left.values, right.values,
                             [](uint64_t value, uint64_t other) { return value == 0 || value != other; });
}

// Lists the last accesses up to the impossible read, and the writes whose data it returned.
std::string describe_violation(BlockHistory accesses) {
  constexpr size_t kRecentAccessCount = 16;
  const int64_t time = find_violation_time(accesses);
  std::erase_if(accesses, [&](const BlockAccess& access) { return access.operation->start_time > time; });
  std::ranges::sort(accesses, {}, [](const BlockAccess& access) { return access.operation->start_time; });
  const BlockAccess& read = *std::ranges::find_if(
      accesses, [&](const BlockAccess& access) { return access.is_read() && access.operation->end_time == time; });
  std::string text = fmt::format("the read that ends at time {} is not linearizable", time);
  for (size_t index = 0; index < accesses.size(); ++index) {
    const BlockAccess& access = accesses[index];
    if (index + kRecentAccessCount >= accesses.size() || &access == &read ||
        (!access.is_read() && has_common_data(access, read))) {
      text += format_access(access);
    }
  }
  return text;
}

}  // namespace

std::vector<HistoryOperation> split_at_blocks(std::span<const HistoryOperation> history) {
  std::vector<HistoryOperation> parts;
  for (const auto& [block_index, accesses] : split_by_block(history)) {
    for (const BlockAccess& access : accesses) {
      const HistoryOperation& whole = *access.operation;
      parts.push_back({whole.kind,
                       block_index * kSectorsPerBlock + access.begin,
                       {access.values.begin() + access.begin, access.values.begin() + access.end},
                       whole.start_time,
                       whole.end_time,
                       whole.client,
                       whole.connection_index});
    }
  }
  return parts;
}

Status check_linearizability(std::span<const HistoryOperation> history) {
  for (const auto& [block_index, accesses] : split_by_block(history)) {
    const Result<bool> has_linearization = find_linearization(accesses);
    const std::string prefix = fmt::format("block {}: ", block_index);
    if (!has_linearization.ok()) return absl::ResourceExhaustedError(prefix + get_message(has_linearization.status()));
    if (!*has_linearization) return absl::DataLossError(prefix + describe_violation(accesses));
  }
  return absl::OkStatus();
}

bool is_linearizable(std::span<const HistoryOperation> history) {
  return std::ranges::all_of(split_by_block(history),
                             [](const auto& entry) { return find_linearization(entry.second).value_or(false); });
}

}  // namespace fedpool::simulation
