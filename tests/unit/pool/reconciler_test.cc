#include "pool/reconciler/reconciler.h"

#include <fmt/core.h>

#include "pool/manager/auction_runner.h"
#include "pool/reconciler/repair_deadline.h"
#include "pool/state/shard_plan.h"
#include "replication/config_transitions.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::pool {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// One shard with replicas on servers 1 to 3 and a standby on server 4. Server i is in rack i and holds grant i.
class Reconciler : public testing::Test {
 protected:
  void SetUp() override { create_shard({1, 2, 3}); }

  void plan_shard(size_t copy_count) {
    proto::PoolCommand command;
    command.mutable_header()->set_phase(proto::PoolHeader::ACTIVE);
    command.mutable_header()->mutable_target()->set_copies(copy_count);
    *command.mutable_plan() = plan_shards(kTiB, 1, {});
    apply_command(command);
    observations_.shards.resize(1);
    observations_.rack_count = 6;
  }

  void create_shard(const std::vector<uint64_t>& replica_numbers) {
    plan_shard(replica_numbers.size());
    commit_intents(run_pass().demands, replica_numbers, {4});
    run_until_stable();
    ASSERT_EQ(get_config().standbys_size(), 1);
  }

  void apply_command(proto::PoolCommand command) {
    command.set_base_revision(state_.get_snapshot().revision());
    ASSERT_OK(state_.apply_command(command));
  }

  Steps run_pass() {
    observations_.shard_index.update_shard(state_.get_shards()[0]);
    observations_.update_used_bytes(state_.get_shards()[0]);
    Steps steps = reconcile_shards(state_, observations_, std::array{0U});
    apply_command(steps.command);
    return steps;
  }

  // Lets every ledger step succeed. No replica synchronizes.
  Steps run_until_stable() {
    while (true) {
      Steps steps = run_pass();
      if (steps.command.shards().empty() && steps.ledger_steps.empty()) return steps;
      for (auto& [server_id, ledger_steps] : steps.ledger_steps) {
        auto& reports = observations_.members.at(server_id).grants;
        for (const proto::Grant& grant : ledger_steps.releases) reports.erase(GrantId{grant.grant_id()});
        for (const auto& awards : {ledger_steps.repair_awards, ledger_steps.growth_awards}) {
          for (const proto::Grant& grant : awards) {
            *reports[GrantId{grant.grant_id()}].mutable_grant() = grant;
            reports[GrantId{grant.grant_id()}].set_is_current(get_config().number() == 0);
          }
        }
      }
    }
  }

  void commit_intents(const std::vector<Demand>& demands, std::vector<uint64_t> replica_numbers,
                      const std::vector<uint64_t>& standby_numbers = {}) {
    std::vector<market::Assignment> assignments;
    replica_numbers.insert(replica_numbers.end(), standby_numbers.begin(), standby_numbers.end());
    for (const uint64_t number : replica_numbers) {
      MemberView& member = get_member(number);
      member.peer.server.set_server_id(number);
      member.peer.server.set_rack(fmt::format("rack-{}", number));
      member.peer.incarnation = Incarnation{1};
      member.has_report = true;
      proto::Grant grant = demands.at(0).shard.grant;
      grant.set_grant_id(number);
      grant.set_is_standby(std::ranges::count(standby_numbers, number) > 0);
      assignments.push_back({member.peer.server, grant});
    }
    apply_command(make_intent_command(state_, demands, assignments));
  }

  void set_silent(uint64_t number, Duration duration) {
    get_member(number).peer.is_responsive = false;
    get_member(number).peer.silent_since = observations_.now - duration;
  }

  void report_sync(const std::vector<uint64_t>& numbers) {
    for (const uint64_t number : numbers) get_report(number).set_synced_number(get_config().number());
  }

  // Restarts every server. The replicas then report equal digests, and the standby is empty.
  void start_comparison() {
    for (auto& [server_id, member] : observations_.members)
      member.peer.incarnation = Incarnation{to_number(member.peer.incarnation) + 1};
    run_until_stable();
    ASSERT_TRUE(replication::is_comparing(get_config()));
    for (const uint64_t number : {1, 2, 3, 4}) {
      get_report(number).set_config_number(get_config().number());
      get_report(number).set_block_digest(number == 4 ? 0 : 7);
      get_report(number).set_seal_digest(1);
    }
  }

  MemberView& get_member(uint64_t number) { return observations_.members[ServerId{number}]; }
  proto::GrantReport& get_report(uint64_t number) { return get_member(number).grants.at(GrantId{number}); }
  [[nodiscard]] const proto::ShardConfig& get_config() const { return state_.get_shards()[0].config(); }

  ReplicatedState state_;
  Observations observations_;
};

TEST_F(Reconciler, SettledPoolNeedsNoStep) {
  const Steps steps = run_pass();
  EXPECT_EQ(steps.command.ByteSizeLong(), 0);
  EXPECT_THAT(steps.demands, IsEmpty());
}

TEST_F(Reconciler, EqualDigestsCompleteTheSyncOnceAllMembersHaveTheConfig) {
  start_comparison();
  get_report(4).set_config_number(0);
  EXPECT_THAT(run_pass().command.shards(), IsEmpty());
  get_report(4).set_config_number(get_config().number());
  run_pass();
  EXPECT_FALSE(replication::is_sync_pending(get_config()));
}

TEST_F(Reconciler, AnyDifferenceOrSilenceEndsTheComparisonWithASync) {
  const std::map<std::string, std::function<void()>> changes = {
      {"other blocks", [&] { get_report(3).set_block_digest(8); }},
      {"blocks on the standby", [&] { get_report(4).set_block_digest(7); }},
      {"other seals", [&] { get_report(4).set_seal_digest(2); }},
      {"no digests",
       [&] {
         for (const uint64_t number : {1, 2, 3, 4}) get_report(number).clear_seal_digest();
       }},
      {"silent member", [&] { set_silent(2, 1s); }}};
  for (const auto& [name, apply_change] : changes) {
    start_comparison();
    apply_change();
    run_pass();
    EXPECT_FALSE(replication::is_comparing(get_config())) << name;
    EXPECT_TRUE(replication::is_sync_pending(get_config())) << name;
  }
}

TEST_F(Reconciler, ReplicaWhoseAllowanceIsRefusedMovesWithTheWholeAllowance) {
  get_member(1).rejections[GrantId{1}] = {.failure_count = 2, .retry_time = TimePoint::max()};
  for (const uint64_t number : {1, 2, 3}) get_report(number).set_slot_bytes(kMiB);
  run_pass();
  // Without a snapshot, an allowance has no headroom.
  proto::PoolCommand command;
  (*command.add_shards() = state_.get_shards()[0]).set_snapshot_bytes(2 * kMiB);
  apply_command(command);
  const std::vector<Demand> demands = run_pass().demands;
  ASSERT_THAT(demands, SizeIs(1));
  EXPECT_EQ(demands[0].vacancies.at(0).cause, proto::MOVE_CAUSE_RESIZE);
  EXPECT_EQ(demands[0].shard.grant.snapshot_bytes(), 2 * kMiB);
}

TEST_F(Reconciler, RepairCoversTheSlotsThatGrewDuringTheAbsence) {
  set_silent(1, 1s);
  get_report(2).set_slot_bytes(kMiB);
  run_until_stable();
  set_silent(1, 1h);
  const std::vector<Demand> demands = run_pass().demands;
  ASSERT_THAT(demands, SizeIs(1));
  EXPECT_EQ(demands[0].shard.grant.snapshot_bytes(), kMiB);
  EXPECT_EQ(demands[0].shard.grant.capacity_bytes(), kTiB + kMiB);
}

TEST_F(Reconciler, GracePeriodGrowsWithTheData) {
  set_silent(1, 4s);
  EXPECT_THAT(run_pass().demands, IsEmpty());
  set_silent(1, 6s);
  EXPECT_THAT(run_pass().demands, SizeIs(1));
  get_report(2).set_used_bytes(kTiB);
  set_silent(1, 2min);
  EXPECT_THAT(run_pass().demands, IsEmpty());
  set_silent(1, 3min);
  EXPECT_THAT(run_pass().demands, SizeIs(1));
}

TEST_F(Reconciler, DestinationThatHasRestartedInTheRackOfAReplicaIsNotUsed) {
  set_silent(1, 1min);
  commit_intents(run_pass().demands, {5});
  get_member(5).peer.server.set_rack("rack-2");
  run_until_stable();
  EXPECT_THAT(get_config().next_replicas(), IsEmpty());
}

TEST_F(Reconciler, FullerPoolBidsFirst) {
  proto::PoolCommand command;
  (*command.mutable_header() = state_.get_header()).mutable_target()->set_capacity_bytes(kGiB);
  apply_command(command);
  set_silent(1, 1s);
  const TimePoint empty_end_time = run_pass().visits.at(0).check_time;
  get_report(2).set_used_bytes(kGiB);
  EXPECT_LT(run_pass().visits.at(0).check_time, empty_end_time);
}

TEST(RepairDeadline, WidePoolStartsAboutAHundredShardsASecondUnlessWritesAreBlocked) {
  for (const bool is_standby : {false, true}) {
    std::map<int64_t, int> counts_by_second;
    for (uint32_t shard_index = 0; shard_index < 1400; ++shard_index) {
      SilentRole role{.is_standby = is_standby, .shard_index = shard_index};
      ++counts_by_second[compute_repair_deadline({}, role).time_since_epoch() / 1s];
      role.blocks_writes = true;
      ASSERT_EQ(compute_repair_deadline({}, role), TimePoint());
    }
    for (const auto [second, count] : counts_by_second) EXPECT_LE(count, is_standby ? 256 : 128);
    EXPECT_LT(counts_by_second.rbegin()->first, 20);
  }
}

TEST(RepairDeadline, QueueingAllowanceKeepsTheStartsApartUnlessWritesAreBlocked) {
  const Silence silence{.queueing_allowance = 20s, .bidding_delay = 7s};
  for (const bool is_standby : {false, true}) {
    const TimePoint first_time = compute_repair_deadline(silence, {.is_standby = is_standby});
    EXPECT_EQ(first_time, TimePoint(27s));
    SilentRole role{.is_standby = is_standby, .shard_index = 1000};
    EXPECT_GT(compute_repair_deadline(silence, role), first_time + 9s);
    role.blocks_writes = true;
    EXPECT_EQ(compute_repair_deadline(silence, role), TimePoint(20s));
  }
}

TEST_F(Reconciler, ShardWithoutAWriteQuorumGetsNoGracePeriod) {
  set_silent(1, 0s);
  set_silent(4, 0s);
  EXPECT_EQ(run_pass().demands.at(0).shard.replica_count, 1);
}

TEST_F(Reconciler, GatewayReportSkipsTheGracePeriodOnlyForASilentServer) {
  observations_.blocking_grants[GrantId{1}] = TimePoint::max();
  EXPECT_THAT(run_pass().demands, IsEmpty());
  set_silent(1, 0s);
  EXPECT_THAT(run_pass().demands, SizeIs(1));
}

TEST_F(Reconciler, AuctionIsDelayedOnlyOnContendedHostsAndWhileWritesContinue) {
  observations_.auction_delay = 10s;
  observations_.config_pacing = ConfigPacing::kSynchronizations;
  set_silent(1, 10s);
  EXPECT_THAT(run_pass().demands, SizeIs(1));
  observations_.config_pacing = ConfigPacing::kAll;
  const Steps steps = run_pass();
  EXPECT_THAT(steps.demands, IsEmpty());
  EXPECT_LE(steps.visits.at(0).check_time, observations_.now + 7s);
  set_silent(1, 17s);
  EXPECT_THAT(run_pass().demands, SizeIs(1));
  set_silent(1, 10s);
  observations_.blocking_grants[GrantId{1}] = TimePoint::max();
  EXPECT_THAT(run_pass().demands, SizeIs(1));
}

// Server 5 holds the grant that replaces the silent server 1.
struct PacedReconciler : Reconciler {
  void SetUp() override {
    Reconciler::SetUp();
    observations_.config_pacing = ConfigPacing::kAll;
    set_silent(1, 1min);
    commit_intents(run_pass().demands, {5});
    ASSERT_TRUE(run_until_stable().visits.at(0).needs_config_turn);
    ASSERT_THAT(get_member(5).grants, SizeIs(1));
    ASSERT_THAT(get_config().next_replicas(), IsEmpty());
  }

  bool starts_move() {
    run_pass();
    return !get_config().next_replicas().empty();
  }
};

TEST_F(PacedReconciler, RepairStartsInItsTurn) {
  observations_.shards[0].has_config_turn = true;
  EXPECT_TRUE(starts_move());
}

TEST_F(PacedReconciler, RepairOnIdleHostsNeedsNoTurn) {
  observations_.config_pacing = ConfigPacing::kSynchronizations;
  EXPECT_TRUE(starts_move());
}

TEST_F(PacedReconciler, RepairOfBlockedWritesNeedsNoTurn) {
  observations_.blocking_grants[GrantId{1}] = TimePoint::max();
  EXPECT_TRUE(starts_move());
}

TEST_F(PacedReconciler, RepairNeedsNoTurnAfterASecondFailure) {
  set_silent(2, 0s);
  EXPECT_TRUE(starts_move());
}

TEST_F(PacedReconciler, GrantIsReleasedIfTheServerReturnsBeforeTheTurn) {
  get_member(1).peer.is_responsive = true;
  run_until_stable();
  EXPECT_THAT(get_member(5).grants, IsEmpty());
  EXPECT_THAT(get_config().next_replicas(), IsEmpty());
}

TEST_F(Reconciler, OldGrantIsReleasedOnlyAfterEveryNextReplicaHasSynchronized) {
  get_member(1).is_draining = true;
  commit_intents(run_pass().demands, {5});
  run_until_stable();
  report_sync({1, 2, 5});
  run_until_stable();
  EXPECT_THAT(get_member(1).grants, SizeIs(1));
  report_sync({3});
  run_until_stable();
  EXPECT_FALSE(replication::has_learners(get_config()));
  report_sync({1, 2, 5});
  run_until_stable();
  EXPECT_THAT(get_member(1).grants, SizeIs(1));
  report_sync({3});
  run_until_stable();
  EXPECT_THAT(get_member(1).grants, IsEmpty());
  EXPECT_THAT(state_.get_shards()[0].grants(), SizeIs(4));
}

TEST_F(Reconciler, PartialRepairKeepsTheCopyOfAMemberThatHasRestartedInAFurtherRack) {
  // The convergence has left two of three replicas, and has released server 4.
  proto::PoolCommand command;
  proto::ShardRecord& shard = *command.add_shards() = state_.get_shards()[0];
  shard.mutable_config()->mutable_replicas()->RemoveLast();
  shard.mutable_config()->clear_standbys();
  shard.mutable_config()->set_is_standby_voter(false);
  for (proto::GrantRecord& record : *shard.mutable_grants()) {
    if (record.grant().grant_id() >= 3) record.set_state(proto::GrantRecord::RELEASING);
  }
  apply_command(command);
  get_member(4).peer.server.set_rack("further-rack");
  EXPECT_THAT(run_pass().ledger_steps[ServerId{4}].releases, IsEmpty());
  get_member(4).peer.server.set_rack("rack-1");
  EXPECT_THAT(run_pass().ledger_steps[ServerId{4}].releases, SizeIs(1));
}

TEST_F(Reconciler, MoveIsRedirectedIfItsDestinationStartsToDrain) {
  get_member(1).is_draining = true;
  commit_intents(run_pass().demands, {5});
  run_until_stable();
  get_member(5).is_draining = true;
  const std::vector<Demand> demands = run_pass().demands;
  ASSERT_THAT(demands, SizeIs(1));
  commit_intents(demands, {6});
  run_until_stable();
  EXPECT_TRUE(has_record(list_former_members(state_.get_shards()[0]), GrantId{5}));
  for (int sync_count = 0; sync_count < 2; ++sync_count) {
    report_sync({2, 3, 6});
    run_until_stable();
  }
  EXPECT_THAT(get_member(1).grants, IsEmpty());
  EXPECT_THAT(get_member(5).grants, IsEmpty());
  EXPECT_EQ(state_.get_snapshot().counters().completed_move_count(), 1);
}

TEST_F(Reconciler, MoveIsCancelledAtOnceIfItsSilentDestinationBlocksReads) {
  get_member(1).is_draining = true;
  commit_intents(run_pass().demands, {5});
  run_until_stable();
  report_sync({2, 3, 5});
  run_until_stable();
  ASSERT_FALSE(replication::has_learners(get_config()));
  for (const uint64_t number : {5, 2}) {
    ASSERT_THAT(get_config().next_replicas(), SizeIs(3));
    set_silent(number, 2s);
    get_member(number).peer.unobserved_time = 1900ms;
    run_until_stable();
  }
  EXPECT_THAT(get_config().next_replicas(), IsEmpty());
}

TEST_F(Reconciler, RepairContinuesIfItsDestinationStartsToDrain) {
  set_silent(1, 1min);
  commit_intents(run_pass().demands, {5});
  run_until_stable();
  get_member(5).is_draining = true;
  EXPECT_THAT(run_pass().demands, IsEmpty());
}

TEST_F(Reconciler, IntentIsReleasedIfTheReplicaReturnsBeforeTheMoveStarts) {
  set_silent(1, 1min);
  commit_intents(run_pass().demands, {5});
  get_member(1).peer.is_responsive = true;
  run_until_stable();
  EXPECT_THAT(get_config().next_replicas(), IsEmpty());
  EXPECT_THAT(state_.get_shards()[0].grants(), SizeIs(4));
}

TEST_F(Reconciler, DrainingStandbyStaysUntilTheReplicasHaveItsWrites) {
  get_member(4).is_draining = true;
  set_silent(1, 0s);
  commit_intents(run_pass().demands, {}, {5});
  run_until_stable();
  EXPECT_THAT(list_standbys(state_.get_shards()[0]), SizeIs(2));
  get_member(1).peer.is_responsive = true;
  run_until_stable();
  EXPECT_THAT(list_standbys(state_.get_shards()[0]), SizeIs(2));
  report_sync({1, 2, 3});
  run_until_stable();
  EXPECT_THAT(list_standbys(state_.get_shards()[0]), SizeIs(1));
  // A write under the last config that named the standby may count on it.
  EXPECT_THAT(get_member(4).grants, SizeIs(1));
  report_sync({1, 2, 3});
  run_until_stable();
  EXPECT_THAT(get_member(4).grants, IsEmpty());
}

class TwoCopyReconciler : public Reconciler {
 protected:
  void SetUp() override { create_shard({1, 2}); }
};

// A gateway may still reach the standby, and make it the second copy of a write.
TEST_F(TwoCopyReconciler, SilentStandbyStaysUntilBothReplicasHaveSynchronized) {
  set_silent(4, 1min);
  commit_intents(run_until_stable().demands, {}, {5});
  run_until_stable();
  const auto has_old_standby = [&] {
    return replication::ShardQuorum(get_config()).find_member(GrantId{4}).has_value();
  };
  EXPECT_TRUE(has_old_standby());
  report_sync({1, 2});
  run_until_stable();
  EXPECT_FALSE(has_old_standby());
}

struct UnplacedReconciler : Reconciler {
  void SetUp() override { plan_shard(2); }
};

// The loss of that one disk would look like the loss of a majority.
TEST_F(UnplacedReconciler, FirstConfigHasNoStandbyOnTheServerOfAReplica) {
  commit_intents(run_pass().demands, {1}, {4});
  const std::vector<Demand> demands = run_pass().demands;
  proto::Grant grant = demands.at(0).shard.grant;
  grant.set_grant_id(5);
  apply_command(make_intent_command(state_, demands, std::array{market::Assignment{get_member(4).peer.server, grant}}));
  run_until_stable();
  ASSERT_EQ(get_config().replicas_size(), 2);
  EXPECT_THAT(get_config().standbys(), IsEmpty());
  EXPECT_EQ(get_config().no_standby_number(), get_config().converged_number());
  EXPECT_FALSE(get_member(4).grants.contains(GrantId{4}));
}

TEST_F(Reconciler, CommandFromAnEarlierRevisionIsRefused) {
  proto::PoolCommand command;
  command.mutable_header()->set_phase(proto::PoolHeader::DELETING);
  EXPECT_THAT(state_.apply_command(command), simulation::has_error(absl::StatusCode::kAborted));
  EXPECT_EQ(state_.get_phase(), proto::PoolHeader::ACTIVE);
}

TEST_F(Reconciler, MovedBytesIncludeThoseOfAReplacedDestination) {
  get_member(1).is_draining = true;
  commit_intents(run_pass().demands, {5});
  run_until_stable();
  get_report(5).set_copied_bytes(100);
  get_member(5).is_draining = true;
  commit_intents(run_pass().demands, {6});
  run_until_stable();
  get_report(6).set_copied_bytes(1000);
  for (int sync_count = 0; sync_count < 2; ++sync_count) {
    report_sync({2, 3, 6});
    run_until_stable();
  }
  EXPECT_EQ(state_.get_snapshot().counters().moved_bytes(), 1100);
}

TEST_F(Reconciler, RetainedWriteIopsDoNotShrinkAReadShare) {
  proto::PoolCommand command;
  proto::PoolHeader& header = *command.mutable_header() = state_.get_header();
  header.mutable_target()->set_capacity_bytes(kTiB);
  header.mutable_target()->set_iops(600);
  header.mutable_target()->set_write_percent(50);
  *header.mutable_previous_target() = header.target();
  header.mutable_previous_target()->set_iops(300);
  header.mutable_previous_target()->set_write_percent(100);
  (*command.mutable_plan() = state_.get_plan()).set_traffic_fractions(0, 0.9);
  apply_command(command);

  command.Clear();
  const GrantAmounts required = get_amounts(state_.make_required_grant(0));
  for (proto::GrantRecord& record : *(*command.add_shards() = state_.get_shards()[0]).mutable_grants()) {
    proto::Grant& grant = *record.mutable_grant();
    if (grant.is_standby()) continue;
    grant.set_read_share_count(static_cast<int32_t>(grant.grant_id()) - 2);
    grant = replace_amounts(grant, add_read_shares(required, grant.read_share_count()));
    *get_report(grant.grant_id()).mutable_grant() = grant;
  }
  apply_command(command);
  EXPECT_FALSE(run_pass().ledger_steps.contains(ServerId{3}));
}

}  // namespace
}  // namespace fedpool::pool
