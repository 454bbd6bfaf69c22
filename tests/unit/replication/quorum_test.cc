#include "replication/quorum.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "replication/write_history.h"
#include "unit/replication/test_configs.h"

namespace fedpool::replication {
namespace {

// Returns each subset that satisfies `predicate` as a set of grant numbers, so that configs can be compared.
std::vector<MemberSet> list_quorums(const proto::ShardConfig& config, bool (ShardQuorum::*predicate)(MemberSet) const) {
  const ShardQuorum quorum(config);
  std::vector<MemberSet> quorums;
  for (uint64_t bits = 0; bits <= quorum.get_all().to_ullong(); ++bits) {
    if (!(quorum.*predicate)(bits)) continue;
    MemberSet& grants = quorums.emplace_back();
    for (const size_t index : MemberIndices(bits)) grants.set(quorum.get_members()[index]->grant_id());
  }
  EXPECT_FALSE(quorums.empty());
  return quorums;
}

void expect_majorities_intersect(const proto::ShardConfig& earlier, const proto::ShardConfig& later) {
  EXPECT_GT(later.number(), earlier.number());
  const std::vector<MemberSet> later_quorums = list_quorums(later, &ShardQuorum::is_majority);
  for (const MemberSet first : list_quorums(earlier, &ShardQuorum::is_majority)) {
    for (const MemberSet second : later_quorums) ASSERT_TRUE((first & second).any()) << first << " " << second;
  }
}

class QuorumByCopies : public testing::TestWithParam<std::tuple<size_t, size_t>> {
 protected:
  const size_t copies = std::get<0>(GetParam());
  const proto::ShardConfig config = make_config(copies, std::get<1>(GetParam()));

  [[nodiscard]] proto::ShardConfig replace_first_replica() const {
    MemberList next = make_members(1, copies - 1);
    next.push_back(make_members(10, 1).front());
    return begin_move(config, next);
  }
};

TEST(Quorum, ReplicaAndStandbyOnOneServerAreNoMajority) {
  MemberList next = make_members(1, 2);
  next.back().set_grant_id(10);
  const ShardQuorum quorum(complete_sync(begin_move(make_config(2, 1), next)));
  const MemberSet members = quorum.select_members([](const auto& member) { return member.server().server_id() == 3; });
  ASSERT_EQ(members.count(), 2);
  EXPECT_FALSE(quorum.is_majority(members));
}

TEST(Quorum, ManyCancelledMovesDoNotMakeAMajorityAWriteQuorum) {
  MemberList next = make_members(1, 3);
  next.back().mutable_server()->set_rack("0");
  proto::ShardConfig config = make_config(3, 0);
  for (int move_index = 0; move_index < 40; ++move_index) {
    next.back().set_grant_id(move_index == 0 ? 4 : 5);
    config = cancel_move(begin_move(config, next));
  }
  EXPECT_EQ(config.cancelled_moves_size(), 16);
  const ShardQuorum quorum(config);
  EXPECT_FALSE(WriteHistory(quorum).may_be_only_holders(0b11011));
  EXPECT_TRUE(WriteHistory(quorum).may_be_only_holders(0b01110));
}

TEST(KnownIssue, ManyFormerStandbysMakeAMajorityAWriteQuorum) {
  proto::ShardConfig config = make_config(3, 1);
  for (size_t index = 10; index < 50; ++index) config = set_standbys(config, make_members(index, 1));
  const ShardQuorum quorum(config);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(WriteHistory(quorum).may_be_only_holders(0b011)), "may_be_only_holders");
}

TEST_P(QuorumByCopies, MajoritiesOfConsecutiveConfigsIntersect) {
  const proto::ShardConfig moving = replace_first_replica();
  const proto::ShardConfig new_standby = set_standbys(config, make_members(11, 1));
  const proto::ShardConfig two_copies = begin_move(config, make_members(12, 2));
  for (const proto::ShardConfig& pending : {moving, new_standby, two_copies}) {
    expect_majorities_intersect(config, pending);
    expect_majorities_intersect(pending, complete_sync(pending));
  }
  expect_majorities_intersect(moving, cancel_move(moving));
  const proto::ShardConfig learning = make_learners(moving);
  expect_majorities_intersect(config, learning);
  expect_majorities_intersect(learning, promote_learners(learning));
  expect_majorities_intersect(learning, cancel_move(learning));
}

TEST_P(QuorumByCopies, WriteDuringMoveKeepsAllCopiesAfterIt) {
  for (MemberSet grants : list_quorums(replace_first_replica(), &ShardQuorum::is_write_quorum)) {
    EXPECT_GE(grants.reset(1).count(), copies);
  }
}

TEST_P(QuorumByCopies, RecoverySourcesIntersectEveryWriteQuorum) {
  for (const proto::ShardConfig& tested : {config, replace_first_replica()}) {
    const size_t restarted = copies - 1;
    const ShardQuorum quorum(rejoin_server(tested, make_members(restarted, 1)[0].server(), Incarnation{2}));
    const WriteHistory history(quorum);
    EXPECT_TRUE(history.is_recovery_quorum(quorum.get_all(), {}));
    for (uint64_t sources = 0; copies > 1 && sources <= quorum.get_all().to_ullong(); ++sources) {
      if (MemberSet(sources)[restarted] || !history.is_recovery_quorum(MemberSet(sources).set(restarted), {})) continue;
      for (uint64_t holders = 0; holders <= quorum.get_all().to_ullong(); ++holders) {
        ASSERT_TRUE(!quorum.is_write_quorum(holders) || (holders & sources) != 0) << holders << " " << sources;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, QuorumByCopies,
                         testing::Combine(testing::Range<size_t>(1, 6), testing::Range<size_t>(0, 2)));

TEST(Quorum, StandbyInTheRackOfAReplicaIsNoFurtherCopy) {
  MemberList standbys = make_members(3, 1);
  standbys[0].mutable_server()->set_rack("0");
  const ShardQuorum quorum(make_initial_config(PoolId{1}, 0, make_members(0, 3), standbys));
  EXPECT_TRUE(quorum.is_write_quorum(0b1110));
  EXPECT_FALSE(quorum.is_write_quorum(0b1011));
}

TEST(Quorum, TwoReplicasTolerateOneFailureDuringAHandOver) {
  const proto::ShardConfig config = make_config(2, 2);
  const proto::ShardConfig joint = hand_over_vote(config);
  const ShardQuorum quorum(joint);
  for (const size_t failed_index : MemberIndices(quorum.get_all())) {
    const MemberSet survivors = quorum.get_all().reset(failed_index);
    EXPECT_TRUE(quorum.is_read_quorum(survivors, 0b0111) && quorum.is_write_quorum(survivors)) << failed_index;
  }
  expect_majorities_intersect(config, joint);
  for (const auto& later : {complete_sync(joint), set_standbys(joint, {}), set_standbys(joint, make_members(2, 1))}) {
    expect_majorities_intersect(joint, later);
    EXPECT_FALSE(later.is_standby_leaving());
  }
  EXPECT_TRUE(complete_sync(joint).is_standby_voter());
  EXPECT_EQ(complete_sync(joint).standbys(0).grant_id(), config.standbys(1).grant_id());
}

TEST(Quorum, RestartedReplicaDoesNotCountForReads) {
  const ShardQuorum quorum(make_config(3, 1));
  EXPECT_TRUE(quorum.is_read_quorum(0b0011, 0b1111));
  EXPECT_FALSE(quorum.is_read_quorum(0b1011, 0b1110));
}

TEST(ConfigTransitions, MoveCompletesOnlyAfterEveryNextReplicaHasSynchronized) {
  const proto::ShardConfig moving = begin_move(make_config(3, 0), make_members(1, 3));
  const auto make_lookup = [&](GrantId lagging) {
    return [&, lagging](GrantId grant_id) { return moving.number() - (grant_id == lagging); };
  };
  EXPECT_TRUE(can_complete_sync(moving, make_lookup(GrantId{1})));
  EXPECT_FALSE(can_complete_sync(moving, make_lookup(GrantId{2})));
  EXPECT_FALSE(can_complete_sync(moving, make_lookup(GrantId{4})));
  EXPECT_FALSE(is_sync_pending(complete_sync(moving)));
}

// The leaving replica may have restarted in a third rack, which the config does not show yet.
TEST(ConfigTransitions, MoveReleasesNoReplicaWhileNextReplicasShareARack) {
  proto::ShardConfig moving = begin_move(make_config(3, 0), make_members(1, 3));
  for (const proto::ShardMember& member : {moving.replicas(0), moving.next_replicas(2)}) {
    proto::ServerRef server = member.server();
    server.set_rack(moving.replicas(1).server().rack());
    moving = rejoin_server(moving, server, Incarnation{member.incarnation()});
  }
  const auto get_synced_number = [&](GrantId) { return moving.number(); };
  EXPECT_FALSE(can_complete_sync(moving, get_synced_number));
  moving = record_disk_state(moving, GrantId{1}, proto::ShardMember::REMOVED);
  EXPECT_TRUE(can_complete_sync(moving, get_synced_number));
}

// So may a standby, a former standby, or the destination of a cancelled move.
TEST(ConfigTransitions, ConvergenceFreesNoCopyWhileReplicasShareARack) {
  proto::ShardConfig config = make_config(3, 0);
  const std::string rack = config.replicas(0).server().rack();
  config.mutable_replicas(1)->mutable_server()->set_rack(rack);
  EXPECT_TRUE(keeps_copies_after_sync(config));
  MemberList added = make_members(10, 1);
  added.front().mutable_server()->set_rack(rack);
  const GrantId added_id{added.front().grant_id()};
  const proto::ShardConfig with_standby = set_standbys(config, added);
  for (const proto::ShardConfig& changed :
       {with_standby, set_standbys(with_standby, {}), cancel_move(begin_move(config, added))}) {
    EXPECT_FALSE(keeps_copies_after_sync(changed)) << changed.DebugString();
    EXPECT_TRUE(keeps_copies_after_sync(record_disk_state(changed, added_id, proto::ShardMember::REMOVED)));
  }
}

TEST(ConfigTransitions, ConvergenceFreesNoCopyOnAnotherServerWhileReplicasAreTooFew) {
  const proto::ShardConfig config = complete_sync(begin_move(make_config(3, 0), make_members(1, 2), 3));
  MemberList added = make_members(10, 1);
  added.front().mutable_server()->set_rack(config.replicas(0).server().rack());
  const proto::ShardConfig with_standby = set_standbys(config, added);
  EXPECT_FALSE(keeps_copies_after_sync(with_standby));
  EXPECT_TRUE(keeps_copies_after_sync(
      record_disk_state(with_standby, GrantId{added.front().grant_id()}, proto::ShardMember::REMOVED)));
  *added.front().mutable_server() = config.replicas(0).server();
  EXPECT_TRUE(keeps_copies_after_sync(set_standbys(config, added)));
}

TEST(ConfigTransitions, PartialRepairFreesOnlyCopiesInTheRacksOfItsReplicas) {
  const proto::ShardConfig single = complete_sync(begin_move(make_config(3, 0), make_members(1, 1), 3));
  const proto::ShardConfig moving = begin_move(single, make_members(1, 2), 3);
  MemberList standbys = make_members(10, 1);
  EXPECT_FALSE(keeps_copies_after_sync(set_standbys(moving, standbys)));
  standbys.front().mutable_server()->set_rack(moving.next_replicas(1).server().rack());
  EXPECT_TRUE(keeps_copies_after_sync(set_standbys(moving, standbys)));
}

TEST(ConfigTransitions, LossOfEveryReplicaIsAcceptedOnlyWithANewReplica) {
  proto::ShardConfig config = make_config(2, 1);
  for (const GrantId grant_id : {GrantId{1}, GrantId{2}}) {
    config = record_disk_state(config, grant_id, proto::ShardMember::REMOVED);
  }
  EXPECT_FALSE(accept_loss(config));
  EXPECT_EQ(accept_loss(begin_move(config, make_members(10, 2))).value_or(config).replicas(0).grant_id(), 11);
}

TEST(ConfigTransitions, PartialRepairKeepsTheWriteQuorum) {
  const proto::ShardConfig moving = begin_move(make_config(3, 0), make_members(1, 2), 3);
  for (const proto::ShardConfig& config : {moving, complete_sync(moving)}) {
    const ShardQuorum quorum(config);
    EXPECT_FALSE(quorum.is_write_quorum(quorum.get_all()));
  }
}

}  // namespace
}  // namespace fedpool::replication
