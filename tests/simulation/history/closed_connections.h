#pragma once

#include "simulation/history/linearizability.h"

namespace fedpool::simulation {

// The times that bound the unanswered writes of one connection. docs/clients.md makes these promises.
struct ConnectionHistory {
  int64_t open_time = 0;
  // Its writes precede every write that starts after close_time, and every request of a connection to the same gateway
  // that opens after it.
  int64_t close_time = kNoEndTime;
  // They also precede every read of a connection that opens after expiry_time.
  int64_t expiry_time = kNoEndTime;
  // They precede every request that starts after the gateway has closed its socket.
  int64_t release_time = kNoEndTime;
  // Whether they must take effect, although they have no reply.
  bool requires_completion = false;
};

// As check_linearizability(), with those bounds on each indeterminate write whose end_time is kNoEndTime.
// HistoryOperation::client names the gateway, and HistoryOperation::connection_index refers to `connections`.
Status check_connection_order(std::span<const HistoryOperation> history,
                              std::span<const ConnectionHistory> connections);

}  // namespace fedpool::simulation
