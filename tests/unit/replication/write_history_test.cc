#include "replication/write_history.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "replication/config_invariants.h"
#include "unit/replication/test_configs.h"

namespace fedpool::replication {
namespace {

using proto::ShardMember;
using GrantSet = std::set<uint64_t>;

MemberSet select_grants(const ShardQuorum& quorum, const GrantSet& grant_ids) {
  return quorum.select_members([&](const ShardMember& member) { return grant_ids.contains(member.grant_id()); });
}

bool is_recovery_quorum(const proto::ShardConfig& config, const GrantSet& merged) {
  const ShardQuorum quorum(config);
  return WriteHistory(quorum).is_recovery_quorum(select_grants(quorum, merged), {});
}

proto::ShardConfig reboot_servers(proto::ShardConfig config, const GrantSet& grant_ids) {
  const ShardQuorum quorum(config);
  for (const size_t index : MemberIndices(select_grants(quorum, grant_ids))) {
    const ShardMember& member = *quorum.get_members()[index];
    config = rejoin_server(std::move(config), member.server(), Incarnation{member.incarnation() + 1});
  }
  return config;
}

proto::ShardConfig remove_servers(proto::ShardConfig config, const GrantSet& grant_ids) {
  for (const uint64_t grant_id : grant_ids) {
    config = record_disk_state(std::move(config), GrantId{grant_id}, ShardMember::REMOVED);
  }
  return config;
}

// Adds a standby in place of the others, or begins, changes or cancels a move.
proto::ShardConfig apply_random_change(const proto::ShardConfig& config, size_t new_index, Random& random) {
  MemberList members = make_members(new_index, 1);
  members[0].mutable_server()->set_rack(std::to_string(random.draw_below(7)));
  if (random.draw_bool(0.4)) return set_standbys(config, members);
  if (!config.next_replicas().empty() && random.draw_bool(0.5)) return cancel_move(config);
  for (const ShardMember& replica : config.replicas()) {
    if (members.size() < kMaxCopies && random.draw_bool(0.7)) members.push_back(replica);
  }
  return begin_move(config, members);
}

void add_write_quorums(const ShardQuorum& quorum, std::set<GrantSet>& write_quorums) {
  for (uint64_t bits = 0; bits <= quorum.get_all().to_ullong(); ++bits) {
    if (!quorum.is_write_quorum(bits)) continue;
    GrantSet grant_ids;
    for (const size_t index : MemberIndices(bits)) grant_ids.insert(quorum.get_members()[index]->grant_id());
    write_quorums.insert(grant_ids);
  }
}

TEST(WriteHistory, KnowsEveryWriteQuorumSinceTheConvergence) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Random random(seed);
    proto::ShardConfig config = make_config(1 + (seed % kMaxCopies), seed < 300 ? 1 : 0);
    std::set<GrantSet> write_quorums;
    add_write_quorums(ShardQuorum(config), write_quorums);
    for (size_t new_index = 10; new_index < 14; ++new_index) {
      const proto::ShardConfig previous = std::exchange(config, apply_random_change(config, new_index, random));
      check_transition(previous, config, 1);
      add_write_quorums(ShardQuorum(config), write_quorums);
    }
    const ShardQuorum quorum(config);
    const WriteHistory history(quorum);
    for (const GrantSet& grant_ids : write_quorums) {
      ASSERT_TRUE(history.may_be_only_holders(select_grants(quorum, grant_ids))) << "seed=" << seed;
    }
  }
}

TEST(WriteHistory, ReplicaAndStandbyInOneAbsentRackAreOneCopy) {
  MemberList standbys = make_members(3, 1);
  standbys[0].mutable_server()->set_rack("0");
  const proto::ShardConfig config = make_initial_config(PoolId{1}, 0, make_members(0, 3), standbys);
  EXPECT_TRUE(is_recovery_quorum(reboot_servers(config, {2, 3}), {2, 3}));
  EXPECT_FALSE(is_recovery_quorum(reboot_servers(make_config(3, 1), {2}), {2, 3}));
}

TEST(WriteHistory, MemberCountsInItsPreviousRackToo) {
  proto::ServerRef server = make_members(3, 1)[0].server();
  server.set_rack("0");
  const auto config = rejoin_server(make_config(3, 1), server, Incarnation{2}, [](const ShardMember&) { return true; });
  EXPECT_FALSE(is_recovery_quorum(reboot_servers(config, {2}), {2, 3}));
}

TEST(WriteHistory, FormerStandbyIsASource) {
  const proto::ShardConfig config = reboot_servers(set_standbys(make_config(3, 1), make_members(4, 1)), {2, 3, 4, 5});
  EXPECT_FALSE(is_recovery_quorum(config, {2, 3, 5}));
  EXPECT_TRUE(is_recovery_quorum(config, {2, 3, 4, 5}));
}

TEST(WriteHistory, FormerVoterOfTwoReplicasIsRequired) {
  const proto::ShardConfig config = reboot_servers(set_standbys(make_config(2, 1), {}), {1});
  EXPECT_FALSE(is_recovery_quorum(config, {1, 2}));
  EXPECT_TRUE(is_recovery_quorum(config, {1, 2, 3}));
}

TEST(WriteHistory, FirstStandbySinceTheConvergenceHasNeverVoted) {
  for (const size_t initial_standby_count : {0, 1}) {
    proto::ShardConfig config = set_standbys(make_config(4, initial_standby_count), {});
    config = set_standbys(begin_move(config, make_members(0, 2)), make_members(4, 1));
    config = remove_servers(reboot_servers(config, {2, 3, 4}), {1, 5});
    EXPECT_EQ(is_recovery_quorum(config, {2, 3, 4}), initial_standby_count == 0);
  }
}

TEST(WriteHistory, DiskThatIsKnownToBeOldIsNoPartOfAMajority) {
  const proto::ShardConfig config = reboot_servers(make_config(3, 1), {2});
  EXPECT_TRUE(is_recovery_quorum(config, {2, 3, 4}));
  EXPECT_FALSE(is_recovery_quorum(record_disk_state(config, GrantId{2}, ShardMember::OLD), {2, 3, 4}));
}

TEST(WriteHistory, RemovedHoldersBlockTheRecoveryUntilTheLossIsAccepted) {
  const proto::ShardConfig config = drop_removed_replicas(remove_servers(make_config(3, 1), {1, 2}));
  EXPECT_TRUE(is_recovery_quorum(config, {3, 4}));
  EXPECT_FALSE(is_recovery_quorum(config, {3}));
  EXPECT_FALSE(is_recovery_quorum(reboot_servers(config, {3}), {3, 4}));
  const proto::ShardConfig lost = remove_servers(config, {4});
  EXPECT_FALSE(is_recovery_quorum(lost, {3}));
  const proto::ShardConfig accepted = accept_loss(lost).value_or(lost);
  EXPECT_TRUE(is_recovery_quorum(accepted, {3}));
  EXPECT_EQ(get_required_copies(accepted), 3);
}

TEST(WriteHistory, LongHistoryFallsBackToMajorities) {
  proto::ShardConfig config = make_config(3, 1);
  for (size_t new_index = 10; new_index < 50; ++new_index) config = set_standbys(config, make_members(new_index, 1));
  const ShardQuorum quorum(config);
  EXPECT_TRUE(WriteHistory(quorum).may_be_only_holders(select_grants(quorum, {1, 2})));
}

// Such a manager changes only the fields that it knows.
TEST(WriteHistory, DiskStateExpiresWithTheIncarnationAndFormerRoleWithAConvergence) {
  proto::ShardConfig config = set_standbys(make_config(3, 1), make_members(4, 1));
  ASSERT_EQ(get_disk_state(config, config.standbys(0)), ShardMember::INTACT);
  config.mutable_standbys(0)->set_incarnation(2);
  EXPECT_EQ(get_disk_state(config, config.standbys(0)), ShardMember::UNVERIFIED);
  ASSERT_TRUE(is_former_member(config, config.standbys(1)));
  config.set_converged_number(config.number());
  EXPECT_FALSE(is_former_member(config, config.standbys(1)));
}

TEST(WriteHistory, SuccessiveDisksOfAServerAreOneCopyBesideAnOldDisk) {
  for (const bool has_same_address : {false, true}) {
    proto::ShardConfig config = reboot_servers(make_config(3, 1), {2, 3});
    config.mutable_replicas(0)->mutable_server()->set_address("first:7000");
    config.mutable_standbys(0)->mutable_server()->set_address(has_same_address ? "first:7000" : "second:7000");
    EXPECT_EQ(is_recovery_quorum(config, {2, 3}), has_same_address);
    EXPECT_FALSE(is_recovery_quorum(config, {2}));
  }
}

}  // namespace
}  // namespace fedpool::replication
