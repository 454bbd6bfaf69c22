// Clients that arrive while the servers start, directly after a power loss that followed a change of the catalog.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::StartsWith;

class ColdStart : public testing::TestWithParam<uint64_t> {
 protected:
  ColdStart() {
    cluster.create_pool({.volume_bytes = kMiB});
    cluster.advance_time(5s);
  }

  // The first server runs on return, unless `delays_every_server`. The others start within the next 3 s.
  void restart_cluster(bool delays_every_server = false) {
    gateway.crash(CrashKind::kPowerLoss);
    for (SimulatedServer& server : cluster.get_servers()) server.crash(CrashKind::kPowerLoss);
    gateway.start();
    SimulatedProcess& process = cluster.get_admin_process();
    for (SimulatedServer& server : cluster.get_servers()) {
      if (!delays_every_server && &server == &cluster.get_servers().front()) {
        server.start();
        ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 10s));
        continue;
      }
      starts.spawn([&]() -> Task<> {
        co_await sleep_for(process, process.get_random().draw_below(3000) * 1ms);
        server.start();
      });
    }
  }

  SimulatedCluster cluster{{.seed = GetParam()}};
  admin::AdminClient& admin = cluster.get_admin();
  SimulatedGateway& gateway = cluster.get_gateways().front();
  TaskScope starts;
};

TEST_P(ColdStart, GatewayOpensNewVolume) {
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "new", kMiB)));
  restart_cluster(/*delays_every_server=*/true);
  EXPECT_OK(cluster.run_task(gateway.read("db", "new", 0, kBlockBytes)));
}

TEST_P(ColdStart, GatewayReportsNewSize) {
  ASSERT_OK(cluster.run_task(admin.resize_volume("db", kDefaultVolumeName, 2 * kMiB)));
  restart_cluster();
  const auto volume = cluster.run_task(gateway.open_volume("db", kDefaultVolumeName));
  ASSERT_OK(volume);
  EXPECT_EQ((*volume)->get_size_bytes(), 2 * kMiB);
}

TEST_P(ColdStart, GatewayRefusesDeletedVolume) {
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", kDefaultVolumeName)));
  restart_cluster();
  EXPECT_THAT(cluster.run_task(gateway.open_volume("db", kDefaultVolumeName)), has_error(StatusCode::kNotFound));
}

TEST_P(ColdStart, GatewayAcceptsNewCredentialAndRefusesRevokedCredential) {
  ASSERT_OK(cluster.run_task(admin.issue_credential("db", "host")));
  restart_cluster();
  EXPECT_OK(cluster.run_task(gateway.get_catalog().get_credential_key("db", "db+host")));
  cluster.advance_time(5s);

  ASSERT_OK(cluster.run_task(admin.revoke_credential("db", "host")));
  restart_cluster();
  EXPECT_THAT(cluster.run_task(gateway.get_catalog().get_credential_key("db", "db+host")),
              has_error(StatusCode::kNotFound));
}

TEST_P(ColdStart, MinorityOfVotersRefusesCredentialThatWasRevokedJustBefore) {
  ASSERT_OK(cluster.run_task(admin.issue_credential("db", "host")));
  const PoolId pool_id = cluster.run_task(gateway.get_catalog().get_credential_key("db", "db+host"))->pool_id;
  cluster.advance_time(5s);
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  ASSERT_OK(cluster.run_task(admin.revoke_credential("db", "host")));
  for (SimulatedServer& server : cluster.get_servers()) server.crash(CrashKind::kPowerLoss);
  for (const int index : {0, 1}) cluster.get_server(layout.shards(0).replicas(index).server().name()).start();
  cluster.advance_time(20s);
  EXPECT_FALSE(cluster.run_task(gateway.get_catalog().get_credential_key("db", "db+host")).ok());
}

TEST_P(ColdStart, ListingHasNewPoolAndVolume) {
  ASSERT_OK(cluster.run_task(admin.create_pool("logs", PoolOptions().to_target())));
  ASSERT_OK(cluster.run_task(admin.create_volume("logs", "new", kMiB)));
  restart_cluster();
  const auto listing = cluster.run_task(admin.list_all_volumes());
  ASSERT_OK(listing);
  EXPECT_OK(listing->status);
  EXPECT_THAT(listing->volumes,
              ElementsAre(FieldsAre("db", "disk", kMiB, StartsWith("db/disk/"), 0, 0, testing::IsEmpty(),
                                    testing::IsFalse(), testing::IsFalse(), testing::IsFalse(), testing::IsFalse()),
                          FieldsAre("logs", "new", kMiB, StartsWith("logs/new/"), 0, 0, testing::IsEmpty(),
                                    testing::IsFalse(), testing::IsFalse(), testing::IsFalse(), testing::IsFalse())));
}

TEST_P(ColdStart, ListingHasNewPool) {
  ASSERT_OK(cluster.run_task(admin.create_pool("logs", PoolOptions().to_target())));
  restart_cluster();
  const auto pools = cluster.run_task(admin.list_pools());
  ASSERT_OK(pools);
  EXPECT_EQ(pools->size(), 2);
}

TEST_P(ColdStart, ChangeWaitsForTheManager) {
  restart_cluster();
  EXPECT_OK(cluster.run_task(admin.resize_volume("db", kDefaultVolumeName, 2 * kMiB)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ColdStart, testing::Range<uint64_t>(1, 7));

TEST(VolumeListing, OmitsOnlyTheUnreachablePool) {
  SimulatedCluster cluster({.rack_count = 8, .servers_per_rack = 6});
  const PoolId pool_id = cluster.create_pool({.name = "lost", .capacity_bytes = kMiB, .iops = 10, .copy_count = 1});
  cluster.create_pool({.capacity_bytes = kMiB});
  cluster.advance_time(10s);
  const proto::PoolStatus status = cluster.get_pool_status(pool_id);
  std::set<std::string> server_names(status.members().begin(), status.members().end());
  for (const proto::ServerRef& voter : status.voters()) server_names.insert(voter.name());
  for (const std::string& name : server_names) cluster.get_server(name).crash();

  const auto listing = cluster.run_task(cluster.get_admin().list_all_volumes());
  ASSERT_OK(listing);
  EXPECT_THAT(listing->status, has_error(StatusCode::kUnavailable, "omits 1 of 2 pools"));
  EXPECT_THAT(listing->volumes,
              ElementsAre(FieldsAre("db", "disk", kMiB, StartsWith("db/disk/"), 0, 0, testing::IsEmpty(),
                                    testing::IsFalse(), testing::IsFalse(), testing::IsFalse(), testing::IsFalse())));
}

TEST(PoolListing, KeepsTheMembersOfALargePoolWithSilentVoters) {
  SimulatedCluster cluster({.rack_count = 8, .servers_per_rack = 6});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 8 * ServerHardware().device_bytes, .iops = 100});
  cluster.advance_time(20s);
  const proto::PoolStatus expected = cluster.get_pool_status(pool_id);
  ASSERT_GT(expected.members_size(), 16);
  for (const proto::ServerRef& voter : expected.voters()) cluster.get_server(voter.name()).crash();

  const auto pools = cluster.run_task(cluster.get_admin().list_pools());
  ASSERT_OK(pools);
  EXPECT_FALSE(pools->front().has_counters());
  EXPECT_THAT(pools->front().members(), testing::ElementsAreArray(expected.members()));
}

}  // namespace
}  // namespace fedpool::simulation
