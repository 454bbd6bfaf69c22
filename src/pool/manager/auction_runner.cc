#include "pool/manager/auction_runner.h"

#include <algorithm>
#include <map>

#include "base/stop_point.h"

namespace fedpool::pool {
namespace {

using market::Escalation;

constexpr Duration kFirstBackoff = 100ms;
// Before Escalation::kReduce, and from then on.
constexpr Duration kFrequentAttemptBackoff = 1s;
constexpr Duration kMaxReplicaBackoff = 5s;
constexpr Duration kMaxStandbyBackoff = 30s;
// A server that has had an outage gets no new grant this soon after it, unless nothing else fits.
constexpr Duration kOutageExclusionTime = 5min;

// A replica that is only too small stops making room at last, so that a lasting shortage does not keep moving data.
market::Purpose choose_purpose(proto::MoveCause cause, const ShardProgress& progress) {
  if (is_undersized(cause) && market::get_escalation(progress.replica_auctions.failure_count) == Escalation::kExhausted)
    return market::Purpose::kGrowth;
  return get_purpose(cause);
}

// A replica that stays until a later auction must not share a rack with the new one, so racks are matched first.
Vacancy take_vacancy(std::vector<Vacancy>& vacancies, const proto::ServerRef& server) {
  auto vacancy = std::ranges::find(vacancies, server.rack(), &Vacancy::replaced_rack);
  if (vacancy == vacancies.end()) vacancy = vacancies.begin();
  Vacancy taken = std::move(*vacancy);
  vacancies.erase(vacancy);
  return taken;
}

}  // namespace

proto::PoolCommand make_intent_command(const ReplicatedState& state, const std::vector<Demand>& demands,
                                       std::span<const market::Assignment> assignments) {
  std::map<uint32_t, std::vector<Vacancy>> vacancies;
  std::map<uint32_t, GrantAmounts> demanded_amounts;
  for (const Demand& demand : demands) {
    vacancies[demand.shard.grant.shard_index()] = demand.vacancies;
    demanded_amounts[demand.shard.grant.shard_index()] = get_amounts(demand.shard.grant);
  }
  proto::PoolCommand command;
  std::map<uint32_t, proto::ShardRecord*> shards;
  for (const market::Assignment& assignment : assignments) {
    const uint32_t shard_index = assignment.grant.shard_index();
    proto::ShardRecord*& shard = shards[shard_index];
    if (shard == nullptr) shard = &(*command.add_shards() = state.get_shards()[shard_index]);
    proto::GrantRecord& intent = *shard->add_grants();
    *intent.mutable_server() = assignment.server;
    *intent.mutable_grant() = assignment.grant;
    if (assignment.grant.is_standby()) continue;
    const Vacancy vacancy = take_vacancy(vacancies[shard_index], assignment.server);
    if (vacancy.cause == proto::MOVE_CAUSE_NONE) continue;
    intent.set_cause(vacancy.cause);
    if (assignment.grant.iops() < demanded_amounts[shard_index].iops) {
      *intent.mutable_unreduced_grant() = replace_amounts({}, demanded_amounts[shard_index]);
    }
    intent.set_replaced_grant_id(to_number(vacancy.replaced_grant_id));
    for (const auto& ranked_bid : assignment.bids) {
      proto::EventBid& bid = *intent.add_bids();
      bid.set_server_name(ranked_bid.server_name);
      bid.set_price(ranked_bid.price);
      bid.set_is_winner(intent.bids_size() == 1);
    }
  }
  return command;
}

AuctionRunner::Kind AuctionRunner::get_kind(const Demand& demand) const {
  if (demand.vacancies.empty()) return {market::Purpose::kRepair, true};
  return {choose_purpose(demand.vacancies.front().cause, get_progress(demand))};
}

void AuctionRunner::add_demands(std::vector<Demand> demands) {
  for (Demand& demand : demands) {
    ShardProgress& progress = get_progress(demand);
    if (get_kind(demand) == Kind{market::Purpose::kRepair} && !progress.repair_time) {
      progress.repair_time = context_.get_time();
      progress.replica_auctions = {};
    }
    const uint32_t shard_index = demand.shard.grant.shard_index();
    if (waiting_demands_.emplace(shard_index, std::move(demand)).second) ++context_.observations.demand_count;
  }
}

void AuctionRunner::withdraw_demand(uint32_t shard_index) {
  context_.observations.demand_count -= waiting_demands_.erase(shard_index);
}

void AuctionRunner::start_auctions() {
  std::map<Kind, std::vector<Demand>> demands_by_kind;
  for (auto& [shard_index, demand] : waiting_demands_) {
    const Kind kind = get_kind(demand);
    if (running_kinds_.contains(kind) || (demand.destination && demands_by_kind.contains(kind))) continue;
    get_progress(demand).is_bidding = true;
    for (const Vacancy& vacancy : demand.vacancies)
      context_.observations.move_requests.erase(vacancy.replaced_grant_id);
    demands_by_kind[kind].push_back(std::move(demand));
  }
  std::erase_if(waiting_demands_,
                [&](const auto& entry) { return context_.observations.shards[entry.first].is_bidding; });
  for (auto& [kind, demands] : demands_by_kind) {
    std::ranges::sort(demands, {}, [](const Demand& demand) { return demand.shard.replicas.size(); });
    running_kinds_.insert(kind);
    auctions_.spawn(run_auction(kind, std::move(demands)));
  }
}

Task<> AuctionRunner::run_auction(Kind kind, std::vector<Demand> demands) {
  market::Placement placement = co_await context_.server.auction.plan_placement(make_request(kind, demands));
  if (!placement.shortfall.empty()) {
    // A target that does not fit must not take all that the fleet has left.
    std::erase_if(placement.assignments, [&](const market::Assignment& assignment) {
      return !context_.state.get_shards()[assignment.grant.shard_index()].has_config();
    });
  }
  if (!kind.is_for_standbys) check_stop_point("bids_collected");
  co_await commit_intents(demands, placement.assignments);
  if (!kind.is_for_standbys) check_stop_point("intents_committed");
  const Duration first_delay = context_.server.runtime.get_random().add_jitter(kFirstBackoff);
  for (const Demand& demand : demands) record_outcome(demand, placement, first_delay);
  for (const market::Assignment& replica : placement.resizable_replicas) {
    const auto member = context_.observations.members.find(get_server_id(replica.server));
    if (member == context_.observations.members.end()) continue;
    const auto rejection = member->second.rejections.find(GrantId{replica.grant.grant_id()});
    if (rejection != member->second.rejections.end()) rejection->second.retry_time = TimePoint::min();
  }
  evictions_[kind] = std::move(placement.evictions);
  running_kinds_.erase(kind);
}

// The assignments of a shard are adjacent. After a failed commit, the shards have no intents and so count as short.
Task<> AuctionRunner::commit_intents(const std::vector<Demand>& demands,
                                     std::span<const market::Assignment> assignments) {
  while (!assignments.empty()) {
    std::set<uint32_t> shard_indices;
    const auto end = std::ranges::find_if(assignments, [&](const market::Assignment& assignment) {
      shard_indices.insert(assignment.grant.shard_index());
      return std::ssize(shard_indices) > get_max_shards_per_command(context_.observations);
    });
    const auto make_command = [&] { return make_intent_command(context_.state, demands, {assignments.begin(), end}); };
    if (!(co_await context_.log.commit_command(make_command)).ok()) co_return;
    assignments = {end, assignments.end()};
  }
}

market::PlacementRequest AuctionRunner::make_request(Kind kind, const std::vector<Demand>& demands) const {
  market::PlacementRequest request{.purpose = kind.purpose};
  request.destination = demands.front().destination;
  if (const auto entry = evictions_.find(kind); entry != evictions_.end()) request.evictions = entry->second;
  for (const Demand& demand : demands) {
    request.shards.push_back(demand.shard);
    request.may_borrow_capacity |= demand.may_borrow_capacity;
    const ShardProgress& progress = get_progress(demand);
    const Backoff& backoff = kind.is_for_standbys ? progress.standby_auctions : progress.replica_auctions;
    // In a storm, a rejected award needs fresh bids quickly. A wider sample with lists of grants would be stale again.
    const bool is_only_rejected = kind == Kind{market::Purpose::kRepair} && backoff.reason.empty();
    const Escalation escalation = market::get_escalation(backoff.failure_count);
    if (is_only_rejected && escalation < Escalation::kEvict) continue;
    request.escalation = std::max(request.escalation, escalation);
  }
  // Only a repair that has found nothing else accepts a late server.
  if (kind.purpose != market::Purpose::kRepair || kind.is_for_standbys || request.escalation == Escalation::kNone) {
    request.excluded_servers = context_.observations.late_servers.list_excluded_servers(
        context_.get_time(), kind.is_for_standbys && request.escalation > Escalation::kNone);
    const std::set<ServerId>& evicted_ids = context_.observations.evicted_servers;
    request.excluded_servers.insert(evicted_ids.begin(), evicted_ids.end());
  }
  for (const auto& [server_id, member] : context_.observations.members) {
    const bool is_unstable = member.outage_count > 0 && context_.get_time() < member.return_time + kOutageExclusionTime;
    if (member.is_silent()) request.suspected_racks.insert(member.peer.server.rack());
    if (member.is_silent() || (is_unstable && request.escalation == Escalation::kNone)) {
      request.excluded_servers.insert(server_id);
    } else if (!request.excluded_servers.contains(server_id)) {
      request.members.push_back(member.peer.server);
    }
  }
  return request;
}

void AuctionRunner::record_outcome(const Demand& demand, const market::Placement& placement, Duration first_delay) {
  ShardProgress& progress = get_progress(demand);
  progress.is_bidding = false;
  --context_.observations.demand_count;
  context_.notify_shard_change(demand.shard.grant.shard_index());
  if (demand.vacancies.empty()) {
    return progress.standby_auctions.record_failure(context_.get_time(), first_delay, kMaxStandbyBackoff);
  }
  Backoff& backoff = progress.replica_auctions;
  const proto::ShardRecord& shard = context_.state.get_shards()[demand.shard.grant.shard_index()];
  const size_t earlier_intent_count = shard.has_config() ? 0 : demand.shard.replicas.size();
  if (list_replica_intents(shard).size() >= earlier_intent_count + demand.vacancies.size()) {
    return backoff.reason.clear();
  }
  backoff.reason = placement.shortfall;
  const bool is_lasting = market::get_escalation(backoff.failure_count) >= Escalation::kReduce;
  // An eviction may copy data for minutes, and waiting for it uses up no attempts.
  if (is_lasting &&
      std::ranges::count(placement.evictions, market::Eviction::State::kMoving, &market::Eviction::state) > 0) {
    --backoff.failure_count;
  }
  backoff.record_failure(context_.get_time(), first_delay, is_lasting ? kMaxReplicaBackoff : kFrequentAttemptBackoff);
}

ShardProgress& AuctionRunner::get_progress(const Demand& demand) const {
  return context_.observations.shards[demand.shard.grant.shard_index()];
}

}  // namespace fedpool::pool
