#pragma once

// The manager's decisions, as a pure function. It is level-triggered: it compares the committed state with the latest
// observations and keeps nothing between calls, so a new manager resumes whatever its predecessor left unfinished.

#include <map>
#include <vector>

#include "market/demand.h"
#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Each renewal delays the shard's I/O, so hedged writes on a standby are handed off in batches.
inline constexpr Duration kMinRenewalInterval = 2s;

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

struct Steps {
  // Must be committed before the other steps start. May be empty.
  proto::PoolCommand command;
  std::map<ServerId, LedgerSteps> ledger_steps;      // Only for servers that are reachable and not busy.
  std::vector<Demand> demands;                       // Shards with the fewest remaining replicas first.
  std::vector<uint32_t> satisfied_shards;            // No longer need a new replica, so their backoff ends.
  TimePoint grace_end_time = TimePoint::max();       // The next end of a replica's grace period.
  std::map<ServerId, proto::Resources> provisional;  // See proto::UpdateMemberRequest.
};

Steps reconcile_pool(const ReplicatedState& state, const Observations& observations);

// Returns how many shards one command may change. Further changes follow in the next command.
int get_max_shards_per_command(const ReplicatedState& state, const Observations& observations);

market::Purpose get_purpose(proto::MoveCause cause);

}  // namespace fedpool::pool
