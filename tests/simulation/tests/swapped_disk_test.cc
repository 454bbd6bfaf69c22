// The disks of a host that swap their device paths, and thereby their names, are not taken for lost.

#include "base/server_ref.h"
#include "server/rollback_detector.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// Each rack has one host with two disks.
class SwappedDisks : public testing::Test {
 protected:
  static void configure_server(size_t server_index, server::ServerOptions& options, ServerHardware& /*hardware*/) {
    options.host = fmt::format("host-{}", server_index % 5);
    options.host_id = 1 + server_index % 5;
    options.reboot_time = 5min;
  }

  LoadedCluster cluster_{{.rack_count = 5, .servers_per_rack = 2, .configure_server = configure_server}};
  PoolId pool_id_ = cluster_.create_loaded_pool(kLaxPool);
};

TEST_F(SwappedDisks, MoveNoDataAndReplaceNoDisk) {
  const std::vector<SimulatedServer*> servers =
      cluster_.list_rack_servers(cluster_.get_plain_member(pool_id_).get_rack());
  for (const size_t first_index : {0, 0, 1, 1}) {
    SimulatedServer& first = *servers[first_index];
    SimulatedServer& second = *servers[1 - first_index];
    const proto::ServerRef former = first.get_instance()->get_ref();
    for (SimulatedServer* server : servers) server->crash(CrashKind::kPowerLoss);
    HostImage first_image = first.copy_host();
    first.restore_host(second.copy_host());
    second.restore_host(first_image);
    first.start();
    cluster_.advance_time(20s);
    EXPECT_FALSE(has_replaced_disk(first.get_instance()->get_ref(), former));
    const auto racks = first.get_instance()->get_membership().get_rack_summaries();
    EXPECT_EQ(std::ranges::find(racks, first.get_rack(), &proto::RackSummary::rack)->down_count(), 1);
    second.start();
    cluster_.advance_time(1min);
  }
  EXPECT_OK(cluster_.verify_final_state());
  EXPECT_EQ(cluster_.get_counters(pool_id_).started_move_count(), 0);
}

TEST_F(SwappedDisks, DiskOfRelease050AtAnotherAddressCountsAsRenamed) {
  for (const bool has_other_address : {false, true}) {
    SimulatedServer& server = cluster_.get_plain_member(pool_id_);
    store::Store& store = server.get_instance()->get_store();
    proto::DiskHistory history;
    ASSERT_TRUE(history.ParseFromString(store.get_metadata("server/history").value()));
    history.clear_name_checksum();
    if (has_other_address) history.set_address_checksums(0, history.address_checksums(0) + 1);
    ASSERT_OK(cluster_.run_task(store.commit_metadata({{"server/history", history.SerializeAsString()}})));
    restart_server(server);
    cluster_.advance_time(20s);
    EXPECT_EQ(server.get_instance()->get_ref().is_renamed(), has_other_address);
  }
}

TEST_F(SwappedDisks, EmptyDiskIsStillRepairedAtOnce) {
  SimulatedServer& member = cluster_.get_plain_member(pool_id_);
  member.crash(CrashKind::kPowerLoss);
  member.get_device().restore_image({});
  member.start();
  cluster_.advance_time(20s);
  EXPECT_GT(cluster_.get_counters(pool_id_).started_move_count(), 0);
}

}  // namespace
}  // namespace fedpool::simulation
