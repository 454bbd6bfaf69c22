#include "pool/reconciler/shard_editor.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/reconciler/salvage_rules.h"
#include "replication/config_invariants.h"

namespace fedpool::pool {
namespace {

// The first rejection may precede the release of the grants that an old ledger wrongly holds.
constexpr uint32_t kRejectionsUntilLost = 3;

auto find_record(proto::ShardRecord& shard, GrantId grant_id) {
  return std::find_if(shard.mutable_grants()->begin(), shard.mutable_grants()->end(),
                      [&](const proto::GrantRecord& record) { return get_grant_id(record) == grant_id; });
}

void set_state(proto::GrantRecord& record, proto::GrantRecord::State state) {
  record.set_state(state);
  record.clear_cause();
  record.clear_replaced_grant_id();
  record.clear_bids();
  record.clear_required_converged_number();
}

// Rounds up to whole blocks.
uint64_t scale_bytes(uint64_t bytes, uint64_t numerator, uint64_t denominator) {
  const double factor = static_cast<double>(numerator) / static_cast<double>(denominator);
  return round_up(static_cast<uint64_t>(static_cast<double>(bytes) * factor), kBlockBytes);
}

}  // namespace

uint64_t ReconcileContext::get_guaranteed_bytes() const {
  const proto::PoolHeader& header = state.get_header();
  const uint64_t capacity_bytes = header.target().capacity_bytes();
  return header.has_previous_target() ? std::min(capacity_bytes, header.previous_target().capacity_bytes())
                                      : capacity_bytes;
}

uint64_t ReconcileContext::get_initial_bytes(uint32_t shard_index) const {
  const uint64_t planned_bytes = state.get_plan().capacity_bytes(static_cast<int>(shard_index));
  if (!state.get_header().has_previous_target() || placed_bytes >= get_guaranteed_bytes()) return planned_bytes;
  const uint64_t capacity_bytes = state.get_target().capacity_bytes();
  return std::max(kBlockBytes,
                  scale_bytes(planned_bytes, capacity_bytes - get_guaranteed_bytes(), capacity_bytes - placed_bytes));
}

GrantAmounts ReconcileContext::get_guaranteed_amounts(uint32_t shard_index) const {
  GrantAmounts amounts = get_amounts(state.make_required_grant(shard_index));
  if (!state.get_header().has_previous_target()) return amounts;
  const proto::PoolTarget& target = state.get_header().previous_target();
  const uint64_t capacity_bytes =
      scale_bytes(amounts.capacity_bytes, get_guaranteed_bytes(), std::max(kBlockBytes, placed_bytes));
  const auto get_target_amounts = [&](const proto::PoolTarget& source) {
    return get_amounts(market::make_replica_grant(state.get_pool_id(), shard_index, source, capacity_bytes,
                                                  get_carried_fraction(shard_index)));
  };
  // Further copies take their part of the reads only once they exist.
  proto::PoolTarget next_target = state.get_target();
  next_target.set_copies(std::min(next_target.copies(), target.copies()));
  amounts = get_lower_amounts(get_target_amounts(next_target), get_target_amounts(target));
  amounts.snapshot_bytes = state.get_shards()[static_cast<int>(shard_index)].snapshot_bytes();
  amounts.capacity_bytes = std::max({capacity_bytes, kBlockBytes, state.get_min_grant_bytes(shard_index)});
  return amounts;
}

double ReconcileContext::get_carried_fraction(uint32_t shard_index) const {
  const double fraction = state.get_plan().traffic_fractions(static_cast<int>(shard_index));
  return fraction / std::max(fraction, 1 - unplaced_traffic_fraction);
}

proto::MoveCause ShardEditor::find_failure(const proto::GrantRecord& record) const {
  const Observations& observations = context_.observations;
  const MemberView& member = observations.get_member(record);
  const GrantId grant_id = get_grant_id(record);
  if (member.is_gone()) return proto::MOVE_CAUSE_LOST;
  if (!member.is_silent()) {
    const Backoff* rejection = observations.find_rejection(record);
    const bool is_lost =
        rejection != nullptr && !member.grants.contains(grant_id) && rejection->failure_count >= kRejectionsUntilLost;
    return is_lost ? proto::MOVE_CAUSE_LOST : proto::MOVE_CAUSE_NONE;
  }
  const TimePoint deadline = get_repair_deadline(record);
  if (observations.now >= deadline) return proto::MOVE_CAUSE_SILENT;
  schedule_check(deadline);
  return proto::MOVE_CAUSE_NONE;
}

TimePoint ShardEditor::get_repair_deadline(const proto::GrantRecord& record) const {
  const bool is_standby = record.grant().is_standby();
  return compute_repair_deadline(context_.silent_servers.at(get_server_id(record.server())),
                                 {.is_standby = is_standby,
                                  .is_deciding_voter = is_standby && get_config().replicas_size() == 2,
                                  .blocks_writes = !has_write_quorum(),
                                  .is_reported = get_observations().blocking_grants.contains(get_grant_id(record)),
                                  .blocks_repair = is_repair(get_shard().move_cause()),
                                  .shard_index = get_index()});
}

bool ShardEditor::is_retained(const proto::GrantRecord& record) const {
  if (is_salvage_source(get_shard(), context_.observations, record)) return true;
  const bool awaits_convergence = record.required_converged_number() == kSalvageConvergedNumber
                                      ? get_config().has_dropped_member()
                                      : get_config().converged_number() < record.required_converged_number();
  const health::PeerState& peer = context_.observations.get_member(record).peer;
  // The server may have restarted in a further rack just before its release, so that its copy counts.
  const bool has_further_copy = peer.server.rack() != record.server().rack() &&
                                std::cmp_less(get_config().replicas_size(), get_config().copies()) &&
                                !has_rack(list_replicas(get_shard()), peer.server);
  return (awaits_convergence || has_further_copy) && !peer.is_fenced;
}

bool ShardEditor::has_write_quorum() const {
  const replication::ShardQuorum quorum(get_config());
  return quorum.is_write_quorum(quorum.select_members(
      [&](const auto& member) { return !context_.silent_servers.contains(get_server_id(member.server())); }));
}

bool ShardEditor::can_defer_config(ConfigPacing pacing, size_t max_absent_count) const {
  const Observations& observations = context_.observations;
  if (observations.config_pacing < pacing || get_config().number() != committed_.config().number() ||
      get_config().replicas_size() < 3)
    return false;
  const replication::ShardQuorum quorum(get_config());
  const replication::MemberSet present =
      observations.select_usable(quorum) & (observations.select_current(quorum) | ~quorum.get_replicas());
  const bool is_reported = std::ranges::any_of(quorum.get_members(), [&](const proto::ShardMember* member) {
    return observations.blocking_grants.contains(GrantId{member->grant_id()});
  });
  return !is_reported && (quorum.get_all() & ~present).count() <= max_absent_count && quorum.is_write_quorum(present);
}

bool ShardEditor::defer_config(ConfigPacing pacing, size_t max_absent_count) const {
  if (get_progress().has_config_turn || !can_defer_config(pacing, max_absent_count)) return false;
  FEDPOOL_COVER("pool.defer_config");
  visit_.needs_config_turn = true;
  return true;
}

proto::MoveCause ShardEditor::find_evacuation(const proto::GrantRecord& record) const {
  const MemberView& member = context_.observations.get_member(record);
  if (member.is_draining) return proto::MOVE_CAUSE_DRAIN;
  if (is_rack_duplicate(get_shard(), record)) return proto::MOVE_CAUSE_SHARED_RACK;
  const proto::GrantReport* report = get_observations().find_report(record);
  if (get_observations().evicted_servers.contains(get_server_id(record.server())) ||
      (report != nullptr && report->lacks_seal_space())) {
    return proto::MOVE_CAUSE_METADATA;
  }
  if (member.is_slow) return proto::MOVE_CAUSE_SLOW;
  const Observations& observations = get_observations();
  const Duration delay = observations.blocking_grants.contains(get_grant_id(record))
                             ? LateServerTracker::kMinLateTime
                             : get_evacuation_delay(member.peer.host_server_count);
  const bool is_late = observations.late_servers.is_late(get_server_id(record.server()), observations.now, delay);
  return is_late ? proto::MOVE_CAUSE_LATE : proto::MOVE_CAUSE_NONE;
}

uint64_t ShardEditor::get_min_replica_bytes() const {
  const uint64_t min_bytes = context_.state.get_min_grant_bytes(get_index());
  if (!context_.state.get_header().has_previous_target()) return min_bytes;
  const uint64_t guaranteed_bytes = context_.get_guaranteed_bytes();
  return std::max(min_bytes, scale_bytes(get_held_bytes(context_.state.get_shards()[get_index()]), guaranteed_bytes,
                                         guaranteed_bytes + context_.surplus_bytes));
}

GrantAmounts ShardEditor::get_repair_amounts(const proto::GrantRecord& record) const {
  GrantAmounts amounts = get_amounts(record.grant());
  if (record.has_unreduced_grant()) amounts = get_higher_amounts(amounts, get_amounts(record.unreduced_grant()));
  amounts = get_lower_amounts(amounts, context_.get_guaranteed_amounts(get_index()));
  amounts.capacity_bytes = std::max(amounts.capacity_bytes, get_min_replica_bytes());
  return amounts;
}

GrantAmounts ShardEditor::get_own_repair_amounts(const proto::GrantRecord& record) const {
  return pool::add_read_shares(get_repair_amounts(record), std::min(0, record.grant().read_share_count()));
}

replication::MemberList ShardEditor::make_members(const RecordList& records) const {
  replication::MemberList members;
  for (const proto::GrantRecord* record : records) {
    const health::PeerState& peer = context_.observations.get_member(*record).peer;
    proto::ShardMember& member = members.emplace_back();
    member.set_grant_id(record->grant().grant_id());
    *member.mutable_server() = peer.server;
    member.set_incarnation(to_number(peer.incarnation));
  }
  return members;
}

void ShardEditor::set_config(proto::ShardConfig config) {
  if (get_shard().has_config()) replication::check_transition(get_config(), config, get_state().get_target().copies());
  const replication::ShardQuorum quorum(config);
  proto::ShardRecord& shard = edit_shard();
  *shard.mutable_config() = std::move(config);
  if (!is_moving(shard)) shard.clear_move_cause();
  update_salvage_sources(shard, context_.observations, quorum);
  for (proto::GrantRecord& record : *shard.mutable_grants()) {
    if (const std::optional<size_t> index = quorum.find_member(get_grant_id(record))) {
      set_state(record, proto::GrantRecord::ACTIVE);
      *record.mutable_server() = quorum.get_members()[*index]->server();
    } else if (record.state() == proto::GrantRecord::ACTIVE) {
      set_state(record, proto::GrantRecord::RELEASING);
      record.set_is_abandoned(!record.grant().is_standby() && context_.observations.get_member(record).is_silent());
      if (shard.config().has_dropped_member()) record.set_required_converged_number(shard.config().number());
      if (is_salvage_source(shard, context_.observations, record))
        record.set_required_converged_number(kSalvageConvergedNumber);
    }
  }
}

void ShardEditor::set_amounts(GrantId grant_id, const GrantAmounts& amounts) {
  proto::GrantRecord& record = edit_record(grant_id);
  // What a ledger has lost or reduced is restored with the priority of a repair.
  if (!record.grant().is_standby() && amounts.iops < get_own_repair_amounts(record).iops) {
    *record.mutable_unreduced_grant() = replace_amounts({}, get_repair_amounts(record));
  }
  *record.mutable_grant() = replace_amounts(record.grant(), amounts);
}

void ShardEditor::add_read_shares(GrantId grant_id, int32_t share_count) {
  proto::GrantRecord& record = edit_record(grant_id);
  if (share_count < 0) *record.mutable_unreduced_grant() = replace_amounts({}, get_repair_amounts(record));
  record.mutable_grant()->set_read_share_count(record.grant().read_share_count() + share_count);
}

void ShardEditor::release_intent(GrantId grant_id) {
  proto::GrantRecord& record = edit_record(grant_id);
  set_state(record, proto::GrantRecord::RELEASING);
  if (!record.grant().is_standby()) get_counters().set_unused_grant_count(get_counters().unused_grant_count() + 1);
}

void ShardEditor::erase_record(GrantId grant_id) {
  proto::ShardRecord& shard = edit_shard();
  shard.mutable_grants()->erase(find_record(shard, grant_id));
}

proto::PoolEvent& ShardEditor::record_event(std::string kind, std::string_view message) {
  return add_event(context_.steps.command, std::move(kind), fmt::format("shard {}: {}", get_index(), message));
}

Demand& ShardEditor::add_demand(std::vector<Vacancy> vacancies, const RecordList& replicas,
                                const RecordList& standbys) {
  has_demand_ = true;
  Demand& demand = context_.steps.demands.emplace_back();
  demand.shard.grant = context_.state.make_required_grant(get_index());
  demand.shard.grant.set_object_count(context_.state.get_object_counts()[get_index()]);
  demand.shard.grant.set_catalog_bytes(context_.state.get_catalog_bytes());
  demand.shard.replica_count = vacancies.size();
  demand.shard.allows_standby_per_rack = true;
  demand.vacancies = std::move(vacancies);
  for (const proto::GrantRecord* replica : replicas) demand.shard.replicas.push_back(replica->server());
  for (const proto::GrantRecord* standby : standbys) demand.shard.standbys.push_back(standby->server());
  return demand;
}

void ShardEditor::add_to_command() && {
  visit_.is_reconfigured = get_config().number() != committed_.config().number();
  visit_.has_converged = get_config().converged_number() != committed_.config().converged_number();
  if (changed_) *context_.steps.command.add_shards() = *std::move(changed_);
}

proto::ShardRecord& ShardEditor::edit_shard() {
  if (!changed_) changed_ = committed_;
  return *changed_;
}

proto::GrantRecord& ShardEditor::edit_record(GrantId grant_id) { return *find_record(edit_shard(), grant_id); }

}  // namespace fedpool::pool
