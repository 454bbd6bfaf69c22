#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/shard_rules.h"

namespace fedpool::pool {
namespace {

constexpr uint32_t kRejectionsUntilMove = 2;
constexpr Duration kRebalanceCooldown = 10min;

// The replica set that a shard should move to.
struct MovePlan {
  RecordList replicas;
  RecordList intents;  // Those of `replicas` that the config does not name yet.
  RecordList resumed;  // Those that were the destination of a cancelled move.
  proto::MoveCause resumed_cause = proto::MOVE_CAUSE_NONE;
};

void erase_grant(RecordList& records, GrantId grant_id) {
  records = filter_records(records, [&](const auto& record) { return get_grant_id(record) != grant_id; });
}

// Removes replicas down to the target's copy count, the least valuable first.
void drop_surplus_replicas(const ShardEditor& editor, RecordList& replicas) {
  const size_t copies = editor.get_state().get_target().copies();
  if (replicas.size() <= copies) return;
  const RecordList complete_replicas = list_replicas(editor.get_shard());
  std::ranges::sort(replicas, {}, [&](const proto::GrantRecord* replica) {
    // Grant identifiers are random, so the last key spreads the releases over the servers.
    return std::tuple(editor.has_failed(*replica), !editor.get_observations().is_usable(*replica),
                      editor.get_observations().get_member(*replica).is_in_maintenance, editor.is_evacuating(*replica),
                      !has_record(complete_replicas, get_grant_id(*replica)), get_grant_id(*replica));
  });
  replicas.resize(copies);
}

bool meets_target(const ShardEditor& editor, const proto::GrantRecord& replica) {
  return holds_amounts(replica, editor.get_required_amounts());
}

// Only the grants of replicas limit the growth of volumes.
bool covers_volumes(const ShardEditor& editor, const proto::GrantRecord& record) {
  return get_amounts(record.grant()).capacity_bytes >= editor.get_state().get_min_grant_bytes(editor.get_index());
}

// The state may have changed since the auction that chose the intent.
bool is_intent_needed(const ShardEditor& editor, const proto::GrantRecord& intent, RecordList replicas) {
  if (!covers_volumes(editor, intent)) return false;
  const GrantId replaced_id{intent.replaced_grant_id()};
  if (replaced_id != GrantId{}) {
    if (!has_record(replicas, replaced_id)) return false;
    const proto::GrantRecord& replaced = get_record(editor.get_shard(), replaced_id);
    if (is_repair(intent.cause()) && editor.get_observations().is_usable(replaced)) return false;
    if (is_undersized(intent.cause()) && meets_target(editor, replaced)) return false;
    erase_grant(replicas, replaced_id);
  }
  // The server may have restarted in another rack.
  const proto::ServerRef& server = editor.get_observations().get_member(intent).peer.server;
  return replicas.size() < editor.get_state().get_target().copies() && !has_rack(replicas, server) &&
         !has_server(replicas, server);
}

// A server that already has a replica, which the move in progress would drop, keeps that one instead of a second.
const proto::GrantRecord* find_replica_on_server(const ShardEditor& editor, const proto::ServerRef& server) {
  for (const proto::GrantRecord* replica : list_replicas(editor.get_shard())) {
    if (replica->server().server_id() == server.server_id()) return replica;
  }
  return nullptr;
}

Vacancy make_vacancy(proto::MoveCause cause, const proto::GrantRecord& replaced) {
  return {cause, get_grant_id(replaced), replaced.server().rack()};
}

std::vector<Vacancy> find_repair_vacancies(const ShardEditor& editor, const RecordList& replicas) {
  std::vector<Vacancy> vacancies;
  for (const proto::GrantRecord* replica : replicas) {
    const proto::MoveCause cause = editor.find_failure(*replica);
    if (cause != proto::MOVE_CAUSE_NONE) vacancies.push_back(make_vacancy(cause, *replica));
  }
  const size_t copies = std::min(editor.get_config().copies(), editor.get_state().get_target().copies());
  for (size_t count = replicas.size(); count < copies; ++count) vacancies.push_back({proto::MOVE_CAUSE_LOST});
  return vacancies;
}

// Returns the cause of the first of `vacancies` that `record` can fill, after it has done so in `replicas`.
std::optional<proto::MoveCause> fill_vacancy(const std::vector<Vacancy>& vacancies, const proto::GrantRecord* record,
                                             RecordList& replicas) {
  for (const Vacancy& vacancy : vacancies) {
    RecordList others = replicas;
    erase_grant(others, vacancy.replaced_grant_id);
    if (has_rack(others, record->server()) || has_server(others, record->server())) continue;
    others.push_back(record);
    replicas = std::move(others);
    return vacancy.cause;
  }
  return std::nullopt;
}

// A former destination keeps its data and its capacity until the shard converges, so a repair prefers it to an auction.
void resume_cancelled_moves(const ShardEditor& editor, MovePlan& plan) {
  for (const proto::GrantRecord* former : list_former_members(editor.get_shard())) {
    if (former->grant().is_standby() || !editor.get_observations().is_usable(*former) ||
        editor.is_evacuating(*former) || !covers_volumes(editor, *former)) {
      continue;
    }
    if (const auto cause = fill_vacancy(find_repair_vacancies(editor, plan.replicas), former, plan.replicas)) {
      plan.resumed.push_back(former);
      plan.resumed_cause = *cause;
    }
  }
}

// A move cannot end with a failed replica, or with two in one rack. If no other server has room, a leaving one stays.
void retain_leaving_replicas(const ShardEditor& editor, MovePlan& plan) {
  if (editor.get_progress().replica_auctions.failure_count == 0 || !list_replica_intents(editor.get_shard()).empty())
    return;
  for (const proto::GrantRecord* leaving : list_leaving_replicas(editor.get_shard())) {
    if (!editor.get_observations().is_usable(*leaving) || editor.has_failed(*leaving)) continue;
    std::vector<Vacancy> vacancies = find_repair_vacancies(editor, plan.replicas);
    for (const proto::GrantRecord* replica : plan.replicas) {
      if (is_rack_duplicate(editor.get_shard(), *replica))
        vacancies.push_back(make_vacancy(proto::MOVE_CAUSE_SHARED_RACK, *replica));
    }
    fill_vacancy(vacancies, leaving, plan.replicas);
  }
}

MovePlan plan_move(ShardEditor& editor) {
  MovePlan plan{.replicas = list_final_replicas(editor.get_shard())};
  drop_surplus_replicas(editor, plan.replicas);
  resume_cancelled_moves(editor, plan);
  retain_leaving_replicas(editor, plan);
  for (const proto::GrantRecord* intent : list_replica_intents(editor.get_shard())) {
    if (!is_intent_needed(editor, *intent, plan.replicas)) {
      editor.release_intent(get_grant_id(*intent));
    } else if (const proto::GrantRecord* replica = find_replica_on_server(editor, intent->server())) {
      erase_grant(plan.replicas, GrantId{intent->replaced_grant_id()});
      plan.replicas.push_back(replica);
      editor.release_intent(get_grant_id(*intent));
    } else if (editor.get_observations().is_usable(*intent)) {
      erase_grant(plan.replicas, GrantId{intent->replaced_grant_id()});
      plan.replicas.push_back(intent);
      plan.intents.push_back(intent);
    }
  }
  return plan;
}

bool is_same_set(const RecordList& left, const RecordList& right) {
  return left.size() == right.size() &&
         std::ranges::all_of(left, [&](const auto* record) { return has_record(right, get_grant_id(*record)); });
}

proto::MoveCause choose_move_cause(const ShardEditor& editor, const MovePlan& plan) {
  // MOVE_CAUSE_SILENT makes the move cancellable, which is right only if no other cause is involved.
  const proto::MoveCause present_cause = editor.get_shard().move_cause();
  if (present_cause != proto::MOVE_CAUSE_NONE && present_cause != proto::MOVE_CAUSE_SILENT) return present_cause;
  if (!plan.intents.empty()) return plan.intents.front()->cause();
  if (!plan.resumed.empty()) return plan.resumed_cause;
  return present_cause == proto::MOVE_CAUSE_NONE ? proto::MOVE_CAUSE_COPY_COUNT : present_cause;
}

void record_repair_grant_time(ShardEditor& editor) {
  const std::optional<TimePoint> repair_time = editor.get_progress().repair_time;
  if (!repair_time) return;
  proto::PoolCounters& counters = editor.get_counters();
  const uint64_t elapsed_ms = (editor.get_observations().now - *repair_time) / 1ms;
  counters.set_max_repair_grant_ms(std::max(counters.max_repair_grant_ms(), elapsed_ms));
}

void record_move_start(ShardEditor& editor, const MovePlan& plan) {
  proto::PoolCounters& counters = editor.get_counters();
  if (!is_moving(editor.get_shard())) counters.set_started_move_count(counters.started_move_count() + 1);
  if (!plan.resumed.empty()) {
    editor.record_event("move_started", fmt::format("resuming the move to {} because {}", format_servers(plan.resumed),
                                                    describe_cause(plan.resumed_cause)));
  } else if (plan.intents.empty()) {
    editor.record_event("move_started", fmt::format("keeping only the replicas on {}", format_servers(plan.replicas)));
  }
  for (const proto::GrantRecord* intent : plan.intents) {
    const GrantId replaced_id{intent->replaced_grant_id()};
    const std::string action =
        replaced_id == GrantId{}
            ? "adding a replica on"
            : fmt::format("moving the replica from {} to", get_record(editor.get_shard(), replaced_id).server().name());
    const std::string message =
        fmt::format("{} {} because {}", action, intent->server().name(), describe_cause(intent->cause()));
    *editor.record_event("move_started", message).mutable_bids() = intent->bids();
    if (is_repair(intent->cause())) record_repair_grant_time(editor);
  }
}

void start_move(ShardEditor& editor) {
  // A standby must join in the same config as the replica that displaces its predecessor. Otherwise one silent replica
  // would block writes until the next config, and for a whole election if it is the manager.
  if (!editor.get_observations().are_usable(list_standby_intents(editor.get_shard()))) return;
  const MovePlan plan = plan_move(editor);
  const proto::ShardRecord& shard = editor.get_shard();
  // After the loss of a majority, a shard can have fewer replicas than copies. Only the target lowers the copies.
  const size_t min_copies = FEDPOOL_PLANTED_BUG("pool.removal_lowers_copies")
                                ? 0
                                : std::min(shard.config().copies(), editor.get_state().get_target().copies());
  if (is_same_set(plan.replicas, list_final_replicas(shard)) &&
      replication::get_required_copies(shard.config()) == std::max(plan.replicas.size(), min_copies)) {
    return;
  }

  record_move_start(editor, plan);
  const proto::MoveCause cause = choose_move_cause(editor, plan);
  if (is_moving(shard)) FEDPOOL_COVER("pool.change_move");
  const uint64_t copied_bytes = editor.get_observations().count_copied_bytes(shard);
  editor.set_config(replication::begin_move(shard.config(), editor.make_members(plan.replicas), min_copies));
  if (!list_new_replicas(editor.get_shard()).empty() && !FEDPOOL_PLANTED_BUG("pool.destination_votes_at_once")) {
    editor.set_config(replication::make_learners(editor.get_config()));
  }
  editor.set_move_cause(cause);
  // The end of the move counts only the destinations that remain.
  const uint64_t remaining_bytes = editor.get_observations().count_copied_bytes(editor.get_shard());
  if (remaining_bytes < copied_bytes)
    editor.get_counters().set_moved_bytes(editor.get_counters().moved_bytes() + copied_bytes - remaining_bytes);
}

proto::MoveCause find_voluntary_cause(const ShardEditor& editor, const proto::GrantRecord& replica) {
  if (editor.is_evacuating(replica)) return editor.find_evacuation(replica);
  const Observations& observations = editor.get_observations();
  const Backoff* rejection = observations.find_rejection(replica);
  if (rejection != nullptr && rejection->failure_count >= kRejectionsUntilMove && !meets_target(editor, replica)) {
    return covers_amounts(get_amounts(replica.grant()), editor.get_own_repair_amounts(replica))
               ? proto::MOVE_CAUSE_RESIZE
               : proto::MOVE_CAUSE_REDUCED_REPAIR;
  }
  const auto request = observations.move_requests.find(get_grant_id(replica));
  if (request == observations.move_requests.end()) return proto::MOVE_CAUSE_NONE;
  const replication::ShardQuorum quorum(editor.get_config());
  if ((quorum.get_replicas() & ~observations.select_current(quorum)).any()) return proto::MOVE_CAUSE_NONE;
  const proto::MoveCause cause = request->second.cause;
  const bool is_in_cooldown = observations.now < editor.get_progress().move_time + kRebalanceCooldown;
  const bool is_awaited = cause == proto::MOVE_CAUSE_EVICTION || cause == proto::MOVE_CAUSE_REPACKING;
  return is_in_cooldown && !is_awaited ? proto::MOVE_CAUSE_NONE : cause;
}

// Completing a move to a draining server would copy the data twice. A repair accepts that, to restore the copy sooner.
std::vector<Vacancy> find_vacancies_in_move(const ShardEditor& editor) {
  std::vector<Vacancy> vacancies;
  if (!is_moving(editor.get_shard())) return vacancies;
  for (const proto::GrantRecord* replica : list_final_replicas(editor.get_shard())) {
    // The move cannot complete with it.
    if (is_rack_duplicate(editor.get_shard(), *replica)) return {make_vacancy(proto::MOVE_CAUSE_SHARED_RACK, *replica)};
  }
  if (is_repair(editor.get_shard().move_cause())) return vacancies;
  for (const proto::GrantRecord* replica : list_new_replicas(editor.get_shard())) {
    const proto::MoveCause cause = editor.find_evacuation(*replica);
    if (cause == proto::MOVE_CAUSE_DRAIN || cause == proto::MOVE_CAUSE_METADATA)
      vacancies.push_back(make_vacancy(cause, *replica));
  }
  return vacancies;
}

// Returns the additional copies, or one replica that should leave.
std::vector<Vacancy> find_voluntary_vacancies(const ShardEditor& editor, const RecordList& replicas) {
  std::vector<std::vector<Vacancy>> choices;
  for (const proto::GrantRecord* replica : replicas) {
    const proto::MoveCause cause = find_voluntary_cause(editor, *replica);
    if (cause != proto::MOVE_CAUSE_NONE) choices.push_back({make_vacancy(cause, *replica)});
  }
  if (const size_t copies = editor.get_state().get_target().copies(); replicas.size() < copies) {
    choices.emplace_back(copies - replicas.size(), Vacancy{proto::MOVE_CAUSE_COPY_COUNT});
  }
  if (choices.empty()) return {};
  // Rotates, so that a choice that fits nowhere does not block the others.
  return choices[editor.get_progress().replica_auctions.failure_count % choices.size()];
}

void demand_replicas(ShardEditor& editor, const std::vector<Vacancy>& vacancies) {
  const proto::ShardRecord& shard = editor.get_shard();
  const Observations& observations = editor.get_observations();
  RecordList retained = list_final_replicas(shard);
  for (const Vacancy& vacancy : vacancies) erase_grant(retained, vacancy.replaced_grant_id);
  const RecordList standbys =
      filter_records(list_standbys(shard), [&](const auto& standby) { return observations.is_usable(standby); });
  Demand& demand = editor.add_demand(vacancies, retained, standbys);
  GrantAmounts amounts = get_higher_amounts(editor.get_required_amounts(),
                                            editor.get_context().get_guaranteed_amounts(editor.get_index()));
  amounts.capacity_bytes = std::max(amounts.capacity_bytes, editor.get_min_replica_bytes());
  demand.shard.grant = replace_amounts(std::move(demand.shard.grant), amounts);
  demand.shard.grant.set_backfill_bytes(observations.estimate_used_bytes(shard));

  const Vacancy& first = vacancies.front();
  if (first.replaced_grant_id == GrantId{}) return;
  const proto::GrantRecord& replaced = get_record(shard, first.replaced_grant_id);
  const proto::ServerRef& server = observations.get_member(replaced).peer.server;
  if (is_undersized(first.cause)) {
    demand.shard.undersized_replica = {server, replaced.grant()};
  } else {
    demand.shard.leaving_server = server;
  }
  demand.shard.avoids_overload = first.cause == proto::MOVE_CAUSE_OVERLOAD || first.cause == proto::MOVE_CAUSE_LATE;
  if (first.cause == proto::MOVE_CAUSE_RESIZE) return;
  if (const auto request = observations.move_requests.find(first.replaced_grant_id);
      request != observations.move_requests.end() && request->second.cause == first.cause) {
    demand.destination = request->second.destination;
    demand.may_borrow_capacity = request->second.may_borrow_capacity;
  }
  // A raised target that does not fit must neither block a repair nor gain the priority of one.
  amounts = editor.get_repair_amounts(replaced);
  // The slots may have grown during the replica's absence.
  if (is_repair(first.cause))
    amounts.snapshot_bytes =
        std::max(amounts.snapshot_bytes, std::min(shard.snapshot_bytes(), observations.estimate_slot_bytes(shard)));
  demand.shard.grant = replace_amounts(std::move(demand.shard.grant), amounts);
}

bool is_auction_due(const ShardEditor& editor) {
  return editor.can_demand() && editor.get_observations().now >= editor.get_progress().replica_auctions.retry_time;
}

}  // namespace

bool defer_replacement(ShardEditor& editor) {
  const proto::ShardRecord& shard = editor.get_shard();
  const Observations& observations = editor.get_observations();
  if (is_moving(shard) || !editor.can_defer_config(ConfigPacing::kAll, /*max_absent_count=*/1)) return false;
  RecordList members = list_replicas(shard);
  std::ranges::copy(list_standbys(shard), std::back_inserter(members));
  const auto failed = std::ranges::find(members, proto::MOVE_CAUSE_SILENT,
                                        [&](const proto::GrantRecord* member) { return editor.find_failure(*member); });
  if (failed == members.end()) return false;
  RecordList intents = list_replica_intents(shard);
  std::ranges::copy(list_standby_intents(shard), std::back_inserter(intents));
  if (intents.empty()) {
    const TimePoint auction_time = editor.get_repair_deadline(**failed) + observations.auction_delay;
    editor.schedule_check(auction_time);
    return observations.now < auction_time;
  }
  if (!observations.are_usable(intents) || !editor.defer_config(ConfigPacing::kAll, /*max_absent_count=*/1))
    return false;
  record_repair_grant_time(editor);
  editor.get_visit().is_satisfied = true;
  return true;
}

void place_shard(ShardEditor& editor) {
  const ReplicatedState& state = editor.get_state();
  const size_t copies = state.get_plan().capacity_bytes(editor.get_index()) == 0 ? 0 : state.get_target().copies();
  RecordList replicas = list_replica_intents(editor.get_shard());
  RecordList standbys = list_standby_intents(editor.get_shard());
  for (; replicas.size() > copies; replicas.pop_back()) editor.release_intent(get_grant_id(*replicas.back()));
  for (; standbys.size() > copies; standbys.pop_back()) editor.release_intent(get_grant_id(*standbys.back()));
  if (copies == 0) return;

  if (replicas.size() < copies) {
    if (!is_auction_due(editor)) return;
    Demand& demand = editor.add_demand(std::vector<Vacancy>(copies - replicas.size()), replicas, standbys);
    // The fleet may lack room for the capacity that the other shards release only after this one is placed.
    if (!editor.get_progress().replica_auctions.reason.empty()) {
      demand.shard.grant.set_capacity_bytes(editor.get_context().get_initial_bytes(editor.get_index()));
    }
    demand.shard.standby_count = copies > 1 && standbys.empty() ? 1 : 0;
  } else if (editor.get_observations().are_usable(replicas) && editor.get_observations().are_usable(standbys)) {
    // A later auction may have placed a replica on the server of a standby. update_standbys() releases the others.
    standbys = select_standbys(standbys, replicas);
    editor.set_config(replication::make_initial_config(state.get_pool_id(), editor.get_index(),
                                                       editor.make_members(replicas), editor.make_members(standbys)));
  }
}

void update_replicas(ShardEditor& editor) {
  start_move(editor);
  const proto::ShardRecord& shard = editor.get_shard();
  const Observations& observations = editor.get_observations();
  const bool has_source = observations.count_usable(list_replicas(shard)) > 0 || shard.is_loss_accepted();
  if (!editor.can_demand() || !has_source || !list_replica_intents(shard).empty()) return;

  const RecordList replicas = list_final_replicas(shard);
  if (const std::vector<Vacancy> vacancies = find_repair_vacancies(editor, replicas); !vacancies.empty()) {
    // A new repair does not wait for the backoff of an earlier, voluntary move.
    if (!editor.get_progress().repair_time || is_auction_due(editor)) demand_replicas(editor, vacancies);
    return;
  }
  const std::vector<Vacancy> vacancies = find_voluntary_vacancies(editor, replicas);
  const ShardProgress& progress = editor.get_progress();
  editor.get_visit().is_satisfied =
      progress.repair_time || (vacancies.empty() && progress.replica_auctions.failure_count > 0);
  if (vacancies.empty() || !is_auction_due(editor) || !observations.are_usable(replicas)) return;
  int& budget = editor.get_context().steps.voluntary_move_budget;
  if (const std::vector<Vacancy> destinations = find_vacancies_in_move(editor); !destinations.empty()) {
    demand_replicas(editor, destinations);
  } else if (budget > 0 && !is_moving(shard)) {
    --budget;
    demand_replicas(editor, vacancies);
  } else {
    editor.get_visit().is_postponed = !is_moving(shard);
  }
}

}  // namespace fedpool::pool
