#pragma once

// The manager's decisions, as a pure function. It is level-triggered: it compares the committed state with the latest
// observations and keeps nothing between calls, so a new manager resumes whatever its predecessor left unfinished.

#include <map>
#include <span>
#include <vector>

#include "market/demand.h"
#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Each renewal delays the shard's I/O, so hedged writes on a standby are handed off in batches.
inline constexpr Duration kMinRenewalInterval = 2s;
// The period of the visits that no change causes.
inline constexpr Duration kIdlePassInterval = 5s;

// One replica that a shard needs.
struct Vacancy {
  proto::MoveCause cause = proto::MOVE_CAUSE_NONE;
  GrantId replaced_grant_id{};  // Zero for an additional replica.
  std::string replaced_rack;
};

struct Demand {
  market::ShardDemand shard;
  std::vector<Vacancy> vacancies;  // Empty if only standbys are needed.
  // See market::PlacementRequest.
  std::optional<proto::ServerRef> destination;
  bool may_borrow_capacity = false;
};

// Calls to the ledger of one server.
struct LedgerSteps {
  std::vector<proto::Grant> repair_awards;
  std::vector<proto::Grant> growth_awards;
  std::vector<proto::Grant> releases;
  bool is_abandoned = false;  // A release is due to a silence of the server.
};

// The part of one replica's grant that serves a raised target which is not met yet.
struct ProvisionalAmounts {
  ServerId server_id{};
  uint64_t capacity_bytes = 0;
  double iops = 0;
};

// What the manager must remember about a visited shard.
struct ShardVisit {
  uint32_t shard_index = 0;
  TimePoint check_time = TimePoint::max();  // When the shard needs another visit even if nothing changes.
  bool is_reconfigured = false;
  bool has_converged = false;
  bool is_postponed = false;  // Waits for Steps::voluntary_move_budget.
  bool needs_config_turn = false;
  bool is_satisfied = false;  // No longer needs a new replica, so its backoff ends.
  // Both only while the header has a previous target.
  bool is_short_of_new_target = false;
  std::vector<ProvisionalAmounts> provisional;
};

struct Steps {
  // Must be committed before the other steps start. May be empty.
  proto::PoolCommand command;
  std::map<ServerId, LedgerSteps> ledger_steps;  // Only for servers that are reachable and not busy.
  std::vector<Demand> demands;
  std::vector<ShardVisit> visits;
  int voluntary_move_budget = 0;  // How many more moves other than repairs may start.
};

// Takes time in proportion to the number of `shard_indices`. Visit a shard after each change of its record, of the
// observations of its servers, or of the pool's target or plan.
Steps reconcile_shards(const ReplicatedState& state, const Observations& observations,
                       std::span<const uint32_t> shard_indices);

// Returns how many shards one command may change. Further changes follow in the next command.
int get_max_shards_per_command(const Observations& observations);

market::Purpose get_purpose(proto::MoveCause cause);

}  // namespace fedpool::pool
