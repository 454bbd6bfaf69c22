// An unanswered write must precede some later requests, its successors, but is concurrent with others. An interval
// cannot express that. The write precedes its successors if there is a time by which it can end, and after which they
// can all start. Only the start times of other requests need to be tried.

#include "simulation/history/closed_connections.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>
#include <set>

namespace fedpool::simulation {
namespace {

using Kind = HistoryOperation::Kind;
using History = std::vector<HistoryOperation>;
using Connections = std::span<const ConnectionHistory>;

History apply_release_times(History history, Connections connections) {
  for (HistoryOperation& operation : history) {
    const ConnectionHistory& connection = connections[operation.connection_index];
    if (operation.kind != Kind::kIndeterminateWrite) continue;
    if (connection.requires_completion) operation.kind = Kind::kWrite;
    // A write that starts after release_time never reaches the gateway.
    operation.end_time = std::min(operation.end_time, std::max(operation.start_time, connection.release_time));
  }
  return history;
}

bool is_successor(const HistoryOperation& other, const HistoryOperation& write, Connections connections) {
  const ConnectionHistory& closed = connections[write.connection_index];
  const int64_t open_time = connections[other.connection_index].open_time;
  if (other.kind == Kind::kIndeterminateWrite) return false;
  return (other.client == write.client && open_time > closed.close_time) ||
         (other.kind == Kind::kWrite ? other.start_time > closed.close_time : open_time > closed.expiry_time);
}

// Returns the times that may separate `write` from its successors, or none if it has no successor to precede.
std::set<int64_t> list_separation_times(const History& history, const HistoryOperation& write,
                                        Connections connections) {
  if (write.end_time != kNoEndTime) return {};
  int64_t first_start_time = kNoEndTime;
  int64_t first_end_time = kNoEndTime;
  for (const HistoryOperation& other : history) {
    if (!is_successor(other, write, connections)) continue;
    first_start_time = std::min(first_start_time, other.start_time);
    first_end_time = std::min(first_end_time, other.end_time);
  }
  if (first_start_time == kNoEndTime) return {};
  std::set<int64_t> times{first_start_time - 1};
  for (const HistoryOperation& other : history) {
    if (other.start_time >= first_start_time && other.start_time < first_end_time) times.insert(other.start_time);
  }
  return times;
}

History separate_successors(History history, size_t write_index, int64_t time, Connections connections) {
  for (HistoryOperation& other : history) {
    if (is_successor(other, history[write_index], connections)) other.start_time = std::max(other.start_time, time + 1);
  }
  history[write_index].end_time = time;
  return apply_release_times(std::move(history), connections);
}

Status check_successors(const History& history, size_t write_index, Connections connections) {
  const std::set<int64_t> times = list_separation_times(history, history[write_index], connections);
  const auto separate = [&](int64_t time) { return separate_successors(history, write_index, time, connections); };
  if (times.empty() || is_linearizable(separate(*times.begin()))) return absl::OkStatus();
  const auto is_too_early = [&](int64_t time) {
    History bounded = history;
    bounded[write_index].end_time = time;
    return !is_linearizable(apply_release_times(std::move(bounded), connections));
  };
  const auto first_time = std::ranges::partition_point(times, is_too_early);
  if (std::ranges::any_of(first_time, times.end(), is_linearizable, separate)) return absl::OkStatus();
  return check_linearizability(separate(*times.begin()));
}

// `history` has the operations of one block.
Status check_block(const History& history, Connections connections) {
  // Usually, the earliest time suits every write.
  History earliest = history;
  for (HistoryOperation& write : earliest) {
    const std::set<int64_t> times = list_separation_times(history, write, connections);
    if (!times.empty()) write.end_time = *times.begin();
  }
  if (is_linearizable(apply_release_times(std::move(earliest), connections))) return absl::OkStatus();
  for (size_t index = 0; index < history.size(); ++index) {
    FEDPOOL_RETURN_IF_ERROR(check_successors(history, index, connections));
  }
  return absl::OkStatus();
}

}  // namespace

Status check_connection_order(std::span<const HistoryOperation> history, Connections connections) {
  FEDPOOL_RETURN_IF_ERROR(check_linearizability(apply_release_times({history.begin(), history.end()}, connections)));
  if (std::ranges::count(history, kNoEndTime, &HistoryOperation::end_time) == 0) return absl::OkStatus();
  std::map<uint64_t, History> history_by_block;
  for (HistoryOperation& part : split_at_blocks(history)) {
    history_by_block[part.first_sector / kSectorsPerBlock].push_back(std::move(part));
  }
  for (const auto& [block_index, block_history] : history_by_block) {
    const Status status = check_block(block_history, connections);
    if (!status.ok()) return {status.code(), absl::StrCat("late write of a closed connection: ", status.message())};
  }
  return absl::OkStatus();
}

}  // namespace fedpool::simulation
