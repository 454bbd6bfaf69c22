#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/reconciler/reconciler.h"

namespace fedpool::pool {

// Runs the auctions of one manager, and commits their assignments as intents.
class AuctionRunner {
 public:
  explicit AuctionRunner(ManagerContext& context) : context_(context) {}

  // A shard has at most one demand. Withdraw it before the shard is reconciled again.
  void add_demands(std::vector<Demand> demands);
  void withdraw_demand(uint32_t shard_index);
  // Starts one auction per purpose, and one for standbys. The demands of a kind whose auction is still running wait,
  // because two plans from the same bids would choose the same servers.
  void start_auctions();

 private:
  struct Kind {
    market::Purpose purpose;
    bool is_for_standbys = false;

    auto operator<=>(const Kind&) const = default;
  };

  [[nodiscard]] Kind get_kind(const Demand& demand) const;
  Task<> run_auction(Kind kind, std::vector<Demand> demands);
  Task<> commit_intents(const std::vector<Demand>& demands, std::span<const market::Assignment> assignments);
  [[nodiscard]] market::PlacementRequest make_request(Kind kind, const std::vector<Demand>& demands) const;
  void record_outcome(const Demand& demand, const market::Placement& placement, Duration first_delay);
  [[nodiscard]] ShardProgress& get_progress(const Demand& demand) const;

  ManagerContext& context_;
  std::map<uint32_t, Demand> waiting_demands_;  // By shard index.
  std::set<Kind> running_kinds_;
  std::map<Kind, std::vector<market::Eviction>> evictions_;  // Of the latest auction.
  TaskScope auctions_;
};

// Returns the command that records `assignments` as intents for `demands`.
proto::PoolCommand make_intent_command(const ReplicatedState& state, const std::vector<Demand>& demands,
                                       std::span<const market::Assignment> assignments);

}  // namespace fedpool::pool
