#pragma once

#include "base/task_scope.h"
#include "pool/agent/pool_member.h"

namespace fedpool::pool {

// Attracts replicas from the most loaded servers to this one, after it has become available. The destination paces the
// moves and nothing else starts them, so a stable fleet moves no data and a new server is not overrun.
class Rebalancer {
 public:
  explicit Rebalancer(const AgentContext& context) : context_(context) {}

  // For a server with an empty disk, or whose drain was cancelled. Does nothing if the fleet has no grants yet.
  void handle_arrival();
  // For a server that lost replicas while it was silent. It must first stay up for minutes, longer after each outage.
  void handle_abandonment();
  // Call after each change of the ledger. Moves grants out for as long as a repair has borrowed capacity here.
  void check_reserve();

 private:
  [[nodiscard]] uint64_t get_lent_bytes() const;
  Task<> reclaim_reserve();
  Task<> run_arrival();
  [[nodiscard]] Task<bool> are_grants_known_to_peers() const;
  Task<> offer_capacity(Duration delay);
  // Returns the servers that a move to this one would relieve, the most loaded first.
  [[nodiscard]] std::vector<proto::ServerRecord> find_loaded_servers() const;
  [[nodiscard]] size_t count_incomplete_replicas() const;

  const AgentContext& context_;
  uint32_t outage_count_ = 0;
  TimePoint abandonment_time_ = TimePoint::min();
  TaskScope task_;
  TaskScope reclaim_task_;
};

}  // namespace fedpool::pool
