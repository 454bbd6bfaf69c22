// An unanswered write must precede some later requests, its successors, but is concurrent with others. An interval
// cannot express that, so two histories are checked. Each is linearizable if the promises hold:
// 1. The write ends at release_time.
// 2. It ends just before its first successor starts. The other requests that may precede it then start at that time.

#include "simulation/history/closed_connections.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

namespace fedpool::simulation {
namespace {

using Kind = HistoryOperation::Kind;
using History = std::vector<HistoryOperation>;

bool is_successor(const HistoryOperation& other, const HistoryOperation& write,
                  std::span<const ConnectionHistory> connections) {
  const ConnectionHistory& closed = connections[write.connection_index];
  const int64_t open_time = connections[other.connection_index].open_time;
  if (other.kind == Kind::kIndeterminateWrite) return false;
  return (other.client == write.client && open_time > closed.close_time) ||
         (other.kind == Kind::kWrite ? other.start_time : open_time) > closed.expiry_time;
}

// `history` has the operations of one block. Returns the second history for them.
History order_successors(const History& history, std::span<const ConnectionHistory> connections) {
  History ordered = history;
  for (size_t write_index = 0; write_index < history.size(); ++write_index) {
    const HistoryOperation& write = history[write_index];
    if (write.end_time != kNoEndTime) continue;
    int64_t first_start_time = kNoEndTime;
    int64_t first_end_time = connections[write.connection_index].release_time;
    for (const HistoryOperation& other : history) {
      if (!is_successor(other, write, connections)) continue;
      first_start_time = std::min(first_start_time, other.start_time);
      first_end_time = std::min(first_end_time, other.end_time);
    }
    if (first_start_time > first_end_time || first_start_time == kNoEndTime) continue;
    const auto shows_late_effect = [&](const HistoryOperation& other) {
      return other.kind == Kind::kRead && other.end_time >= first_start_time && has_observed(other, write);
    };
    if (std::ranges::none_of(history, shows_late_effect) && !connections[write.connection_index].requires_completion) continue;
    ordered[write_index].end_time = first_start_time - 1;
    for (size_t index = 0; index < history.size(); ++index) {
      if (history[index].start_time <= first_end_time && !is_successor(history[index], write, connections)) {
        ordered[index].start_time = std::min(ordered[index].start_time, first_start_time - 1);
      }
    }
  }
  return ordered;
}

Status check_with_release_times(History history, std::span<const ConnectionHistory> connections) {
  for (HistoryOperation& operation : history) {
    const ConnectionHistory& connection = connections[operation.connection_index];
    if (operation.kind != Kind::kIndeterminateWrite) continue;
    if (connection.requires_completion) operation.kind = Kind::kWrite;
    // A write that starts after release_time never reaches the gateway.
    operation.end_time = std::min(operation.end_time, std::max(operation.start_time, connection.release_time));
  }
  return check_linearizability(history);
}

}  // namespace

Status check_connection_order(std::span<const HistoryOperation> history,
                              std::span<const ConnectionHistory> connections) {
  FEDPOOL_RETURN_IF_ERROR(check_with_release_times({history.begin(), history.end()}, connections));
  if (std::ranges::count(history, kNoEndTime, &HistoryOperation::end_time) == 0) return absl::OkStatus();
  std::map<uint64_t, History> history_by_block;
  for (HistoryOperation& part : split_at_blocks(history)) {
    history_by_block[part.first_sector / kSectorsPerBlock].push_back(std::move(part));
  }
  for (const auto& [block_index, block_history] : history_by_block) {
    const Status status = check_with_release_times(order_successors(block_history, connections), connections);
    if (status.ok()) continue;
    return Status(status.code(), absl::StrCat("late write of a closed connection: ", status.message()));
  }
  return absl::OkStatus();
}

}  // namespace fedpool::simulation
