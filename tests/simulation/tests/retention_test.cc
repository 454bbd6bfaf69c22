// Deleted volumes that can be restored.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

class Retention : public testing::Test {
 protected:
  Retention() { EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1))); }

  Status delete_volume(std::optional<Duration> retention) {
    return cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName, /*is_forced=*/true, nullptr, retention));
  }
  Status restore_volume() { return cluster_.run_task(admin_.restore_volume("db", kDefaultVolumeName)); }
  Status open_volume(size_t gateway_index) {
    return cluster_.run_task(cluster_.get_gateways()[gateway_index].open_volume("db", kDefaultVolumeName)).status();
  }
  bool has_volume() { return !cluster_.get_pool_layout(pool_id_).volumes().empty(); }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1, .gateway_count = 2}};
  PoolId pool_id_ = cluster_.create_pool();
  admin::AdminClient& admin_ = cluster_.get_admin();
};

TEST_F(Retention, AttachedClientIsRefusedUntilRestoration) {
  ASSERT_OK(delete_volume(1h));
  EXPECT_THAT(cluster_.read_block(pool_id_, 0).status(), has_error(StatusCode::kNotFound, "retained"));
  EXPECT_THAT(cluster_.write_block(pool_id_, 0, make_block(2)), has_error(StatusCode::kNotFound, "retained"));
  EXPECT_THAT(open_volume(1), has_error(StatusCode::kFailedPrecondition, "volume restore"));
  ASSERT_OK(restore_volume());
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value(), make_block(1));
  EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(3)));
  EXPECT_EQ(cluster_.read_block(pool_id_, 0).value(), make_block(3));
}

TEST_F(Retention, MembersRefuseGatewayThatMissedTheDeletion) {
  cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
  ASSERT_OK(delete_volume(1h));
  for (SimulatedServer& server : cluster_.get_servers()) restart_server(server);
  cluster_.get_network().heal_all();
  EXPECT_THAT(cluster_.write_block(pool_id_, 0, make_block(2)), has_error(StatusCode::kNotFound, "retained"));
  ASSERT_OK(restore_volume());
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value(), make_block(1));
}

TEST_F(Retention, ReopeningFindsRestoredVolume) {
  const std::string export_name = cluster_.run_task(admin_.get_volume("db", kDefaultVolumeName))->export_name;
  client::VolumeCatalog& catalog = cluster_.get_gateways()[0].get_catalog();
  ASSERT_OK(delete_volume(1h));
  ASSERT_FALSE(open_volume(0).ok());
  EXPECT_FALSE(cluster_.run_task(catalog.reopen_volume(*ExportName::parse(export_name), kMiB)).ok());
  ASSERT_OK(restore_volume());
  const auto volume = cluster_.run_task(catalog.reopen_volume(*ExportName::parse(export_name), kMiB));
  EXPECT_OK(cluster_.run_task(volume.value()->read(0, kBlockBytes)).status());
}

TEST_F(Retention, NoClockJumpEndsItEarly) {
  ASSERT_OK(delete_volume(5min));
  for (SimulatedServer& server : cluster_.get_servers()) server.get_process().jump_wall_clock(24h * 400);
  cluster_.advance_time(1min);
  for (SimulatedServer& server : cluster_.get_servers()) server.get_process().jump_clock(24h);
  cluster_.advance_time(4min - 5s);
  EXPECT_TRUE(has_volume());
  for (SimulatedServer& server : cluster_.get_servers()) server.get_process().jump_wall_clock(-24h * 800);
  EXPECT_TRUE(cluster_.wait_until([&] { return !has_volume(); }, 2min, 1s));
}

TEST_F(Retention, NextManagerContinuesFromLastStep) {
  ASSERT_OK(delete_volume(12min));
  cluster_.advance_time(11min);
  restart_server(*cluster_.find_manager(pool_id_));
  cluster_.advance_time(1min);
  EXPECT_TRUE(has_volume());
  EXPECT_TRUE(cluster_.wait_until([&] { return !has_volume(); }, 90s, 1s));
}

TEST_F(Retention, EarlierPeriodEndsNeitherRestoredVolumeNorLaterPeriod) {
  ASSERT_OK(delete_volume(10s));
  ASSERT_OK(restore_volume());
  cluster_.advance_time(20s);
  ASSERT_OK(delete_volume(10s));
  ASSERT_OK(delete_volume(1h));
  cluster_.advance_time(20s);
  ASSERT_OK(restore_volume());
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value(), make_block(1));
}

}  // namespace
}  // namespace fedpool::simulation
