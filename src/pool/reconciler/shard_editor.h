#pragma once

#include <map>
#include <optional>

#include "pool/reconciler/reconciler.h"
#include "pool/reconciler/repair_deadline.h"
#include "replication/config_transitions.h"

namespace fedpool::pool {

// The inputs and the output of one call of reconcile_shards().
struct ReconcileContext {
  const ReplicatedState& state;
  const Observations& observations;
  std::map<ServerId, Silence> silent_servers;
  double unplaced_traffic_fraction = 0;
  uint64_t placed_bytes = 0;  // The planned capacity of the shards that have a config, at most the target's.
  // While the target is not met: the capacity that the shards hold beyond get_guaranteed_bytes(), and may release.
  uint64_t surplus_bytes = 0;
  uint64_t held_bytes = 0;  // By all shards, while there is a previous target.
  Steps steps;

  // Returns the shard's fraction of the traffic. Until the new shards of a grown pool are placed, the others carry
  // theirs.
  [[nodiscard]] double get_carried_fraction(uint32_t shard_index) const;
  // Returns the lower capacity of the target and the previous one.
  [[nodiscard]] uint64_t get_guaranteed_bytes() const;
  // Returns an unplaced shard's part of the capacity that no placed shard has or will have.
  [[nodiscard]] uint64_t get_initial_bytes(uint32_t shard_index) const;
  // Returns the amounts of a replica that are not provisional (see proto::PoolHeader). They exceed the required ones
  // until the shards or replicas that a raised target adds are placed.
  [[nodiscard]] GrantAmounts get_guaranteed_amounts(uint32_t shard_index) const;
};

// Accumulates the changes that the rules make to one shard, and keeps its grant records consistent with its config.
// The record is copied on the first change. References to grant records stay valid until erase_record(), but those that
// were taken before the first change show the committed values.
class ShardEditor {
 public:
  ShardEditor(ReconcileContext& context, const proto::ShardRecord& shard, ShardVisit& visit)
      : context_(context), committed_(shard), visit_(visit) {}

  [[nodiscard]] ReconcileContext& get_context() const { return context_; }
  [[nodiscard]] const ReplicatedState& get_state() const { return context_.state; }
  [[nodiscard]] const Observations& get_observations() const { return context_.observations; }
  [[nodiscard]] const proto::ShardRecord& get_shard() const { return changed_ ? *changed_ : committed_; }
  [[nodiscard]] const proto::ShardConfig& get_config() const { return get_shard().config(); }
  [[nodiscard]] uint32_t get_index() const { return committed_.shard_index(); }
  [[nodiscard]] const ShardProgress& get_progress() const { return context_.observations.shards[get_index()]; }
  [[nodiscard]] ShardVisit& get_visit() const { return visit_; }
  [[nodiscard]] proto::PoolCounters& get_counters() const { return *context_.steps.command.mutable_counters(); }

  // Returns MOVE_CAUSE_SILENT or MOVE_CAUSE_LOST if the member must be replaced, otherwise MOVE_CAUSE_NONE.
  [[nodiscard]] proto::MoveCause find_failure(const proto::GrantRecord& record) const;
  [[nodiscard]] bool has_failed(const proto::GrantRecord& record) const {
    return find_failure(record) != proto::MOVE_CAUSE_NONE;
  }
  // Requires a silent member.
  [[nodiscard]] TimePoint get_repair_deadline(const proto::GrantRecord& record) const;
  // Returns why a member that has not failed must leave its server, or MOVE_CAUSE_NONE.
  [[nodiscard]] proto::MoveCause find_evacuation(const proto::GrantRecord& record) const;
  // Whether the grant has left the config, but an acknowledged write may still count on it.
  [[nodiscard]] bool is_retained(const proto::GrantRecord& record) const;
  [[nodiscard]] bool is_evacuating(const proto::GrantRecord& record) const {
    return find_evacuation(record) != proto::MOVE_CAUSE_NONE;
  }
  [[nodiscard]] GrantAmounts get_required_amounts() const {
    return get_amounts(get_state().make_required_grant(get_index()));
  }
  // Returns the amounts that a replacement may acquire with the priority of a repair: what the replica had, within the
  // guaranteed amounts.
  [[nodiscard]] GrantAmounts get_repair_amounts(const proto::GrantRecord& record) const;
  // Returns the same for the replica itself, which may have given reads away.
  [[nodiscard]] GrantAmounts get_own_repair_amounts(const proto::GrantRecord& record) const;
  // Returns the capacity that a new replica needs for the volumes, and for the shard's part of the guaranteed capacity.
  // While a target is unmet, the shards may hold that in other proportions than the plan has.
  [[nodiscard]] uint64_t get_min_replica_bytes() const;
  // Returns the members, with their present addresses and incarnations.
  [[nodiscard]] replication::MemberList make_members(const RecordList& records) const;

  // Makes the records that `config` names ACTIVE, and those that it drops RELEASING.
  void set_config(proto::ShardConfig config);
  void set_move_cause(proto::MoveCause cause) { edit_shard().set_move_cause(cause); }
  void set_snapshot_bytes(uint64_t byte_count) { edit_shard().set_snapshot_bytes(byte_count); }
  void clear_accepted_loss() { edit_shard().clear_is_loss_accepted(); }
  void set_amounts(GrantId grant_id, const GrantAmounts& amounts);
  void add_read_shares(GrantId grant_id, int32_t share_count);
  void release_intent(GrantId grant_id);
  void erase_record(GrantId grant_id);
  proto::PoolEvent& record_event(std::string kind, std::string_view message);

  // Requests another visit at `time`, unless that has passed.
  void schedule_check(TimePoint time) const {
    if (time > context_.observations.now) visit_.check_time = std::min(visit_.check_time, time);
  }

  // Whether a new config of the kind that `pacing` adds may wait. It may not if more than `max_absent_count` members
  // are absent or behind, or if the shard's writes or its last copy depend on it.
  [[nodiscard]] bool can_defer_config(ConfigPacing pacing, size_t max_absent_count) const;
  // Returns whether it must wait for a turn of the ConfigPacer, and then requests one.
  [[nodiscard]] bool defer_config(ConfigPacing pacing, size_t max_absent_count) const;

  // Whether an auction for this shard is neither running nor requested.
  [[nodiscard]] bool can_demand() const { return !has_demand_ && !get_progress().is_bidding; }
  // Requests an auction. `replicas` and `standbys` are the members that stay.
  Demand& add_demand(std::vector<Vacancy> vacancies, const RecordList& replicas, const RecordList& standbys);

  void add_to_command() &&;

 private:
  proto::ShardRecord& edit_shard();
  proto::GrantRecord& edit_record(GrantId grant_id);
  [[nodiscard]] bool has_write_quorum() const;

  ReconcileContext& context_;
  const proto::ShardRecord& committed_;
  ShardVisit& visit_;
  std::optional<proto::ShardRecord> changed_;
  bool has_demand_ = false;
};

}  // namespace fedpool::pool
