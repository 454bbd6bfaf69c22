// What a restarted server knows about the age of its disk, and the elections that depend on it.

#include "base/disk_evidence.h"

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class DiskEvidence : public testing::Test {
 protected:
  void restart(CrashKind kind, const std::optional<DiskImage>& image = std::nullopt) {
    server.crash(kind);
    if (image) server.get_device().restore_image(*image);
    server.start();
    ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 5s));
  }

  [[nodiscard]] const proto::DiskEvidence& get_evidence() const { return server.get_instance()->get_disk_evidence(); }
  [[nodiscard]] bool is_continued() const { return continues_incarnation(get_evidence(), first_incarnation); }
  Status confirm_server() { return cluster.run_task(cluster.get_admin().confirm_servers({server.get_name()})); }

  [[nodiscard]] bool has_manager_after(Duration delay) {
    cluster.advance_time(delay);
    return cluster.find_manager(pool_id) != nullptr &&
           !server.find_group(consensus::GroupId{to_number(pool_id)})->is_recovering();
  }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id = cluster.create_pool();
  SimulatedServer& server = cluster.get_server("server-0");
  Incarnation first_incarnation = server.get_instance()->get_incarnation();
};

TEST_F(DiskEvidence, SurvivesAKillAtAnyPointOfTheStart) {
  for (Duration delay = 10us; delay < 100ms; delay += delay / 4) {
    restart_server(server);
    cluster.advance_time(delay);
  }
  restart(CrashKind::kKill);
  EXPECT_TRUE(is_continued());
  EXPECT_FALSE(get_evidence().is_rolled_back());
}

TEST_F(DiskEvidence, DetectsACopyThatLacksOneWrite) {
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(20s);
  const DiskImage image = server.get_device().get_image();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  restart(CrashKind::kKill, image);
  EXPECT_FALSE(is_continued());
  restart(CrashKind::kKill);
  EXPECT_FALSE(is_continued());
  EXPECT_TRUE(get_evidence().is_rolled_back());
  EXPECT_THAT(confirm_server(), has_error(absl::StatusCode::kFailedPrecondition, "not as the server last left it"));
}

TEST_F(DiskEvidence, OldDiskThatHasCaughtUpFailsNoConfirmationAndStaysOld) {
  const DiskImage image = server.get_device().get_image();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  restart(CrashKind::kKill, image);
  cluster.advance_time(30s);
  EXPECT_OK(cluster.run_task(cluster.get_admin().confirm_running_servers()));
  EXPECT_TRUE(get_evidence().is_rolled_back());
  EXPECT_FALSE(get_evidence().is_confirmed());
}

TEST_F(DiskEvidence, LetsARestartedVoterElectWithOneOtherOfThree) {
  cluster.get_server("server-2").crash();
  restart(CrashKind::kKill);
  EXPECT_TRUE(has_manager_after(5s));
}

TEST_F(DiskEvidence, NeedsTheOperatorAfterAReboot) {
  cluster.get_server("server-2").crash();
  restart(CrashKind::kPowerLoss);
  restart(CrashKind::kKill);
  EXPECT_FALSE(has_manager_after(30s));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().confirm_servers({"server-0", "unknown"})),
              has_error(absl::StatusCode::kNotFound, "unknown"));
  EXPECT_FALSE(is_continued());
  EXPECT_EQ(cluster.run_task(cluster.get_admin().confirm_running_servers()).value_or(0), 2);
  EXPECT_TRUE(is_continued());
  EXPECT_TRUE(has_manager_after(5s));
}

// The parameter enables the planted bug, which must lose the last write.
class RestartWithoutAManager : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { test_hooks::get_planted_bugs().at("resume_without_fence") = GetParam(); }
  void TearDown() override { test_hooks::get_planted_bugs().at("resume_without_fence") = false; }
};

INSTANTIATE_TEST_SUITE_P(PlantedBug, RestartWithoutAManager, testing::Bool());

TEST_P(RestartWithoutAManager, MembersResumeAndKeepTheirFences) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1, .gateway_count = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1), 0));
  cluster.get_network().isolate({&cluster.get_gateways()[0].get_process()});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2), 1));
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  for (const proto::ShardMember& replica : config.replicas()) cluster.get_server(replica.server().name()).start();
  cluster.get_network().heal_all();
  // The deposed gateway may close the connection, but must not write under its old epoch.
  if (!cluster.write_block(pool_id, 0, make_block(3), 0).ok())
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(3), 0));
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(GetParam() ? 2 : 3));
  EXPECT_EQ(cluster.find_manager(pool_id), nullptr);
}

}  // namespace
}  // namespace fedpool::simulation
