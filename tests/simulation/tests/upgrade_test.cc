// Fleets whose servers support different ranges of protocol versions.

#include "membership/server_record.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::ElementsAre;

class Upgrade : public testing::Test {
 protected:
  // Returns the version of a later release whose range is that of this program, raised by these amounts.
  static rpc::SoftwareVersion make_later_version(uint16_t min_increment, uint16_t max_increment) {
    rpc::SoftwareVersion version = rpc::get_program_version();
    version.release = {99, max_increment, 0};
    version.min_protocol_version = version.max_protocol_version + min_increment;
    version.max_protocol_version += max_increment;
    return version;
  }

  void restart_rack(const std::string& rack, const rpc::SoftwareVersion& version) {
    for (SimulatedServer* server : cluster_.list_rack_servers(rack)) {
      cluster_.run_task(server->get_instance()->prepare_shutdown());
      server->get_options().version = version;
      restart_server(*server);
    }
    cluster_.advance_time(5s);
  }

  // By highest protocol version.
  std::map<uint32_t, size_t> count_live_servers() {
    std::map<uint32_t, size_t> counts;
    const auto records = cluster_.run_task(cluster_.get_admin().list_servers()).value();
    for (const proto::ServerRecord& record : records) {
      if (membership::is_alive(record)) ++counts[record.offer().max_protocol_version()];
    }
    return counts;
  }

  // As the running servers know it.
  std::set<uint32_t> list_cluster_versions() {
    std::set<uint32_t> versions;
    for (const SimulatedServer& server : cluster_.get_servers()) {
      if (server.is_serving()) versions.insert(server.get_instance()->get_endpoint().get_cluster_protocol_version());
    }
    return versions;
  }

  static constexpr size_t kRackCount = 4;
  static constexpr size_t kServersPerRack = 2;

  const uint32_t present_version_ = rpc::get_program_version().max_protocol_version;
  LoadedCluster cluster_{{.rack_count = kRackCount, .servers_per_rack = kServersPerRack}};
  PoolId pool_id_ = cluster_.create_loaded_pool();
};

// Gossip still lists the server as alive, so other servers choose it to create pools.
TEST_F(Upgrade, IncompatibleServerFailsNoPoolCreation) {
  for (SimulatedServer* server : cluster_.list_rack_servers(cluster_.get_servers().back().get_rack())) {
    server->get_options().version = make_later_version(1, 1);
    restart_server(*server);
  }
  cluster_.advance_time(100ms);
  const proto::PoolTarget target = PoolOptions{.capacity_bytes = kMiB, .iops = 10}.to_target();
  constexpr size_t kPoolCount = 16;
  cluster_.run_task(run_in_parallel(cluster_.get_admin_process(), kPoolCount, kPoolCount, [&](size_t index) -> Task<> {
    const auto outcome = co_await cluster_.get_admin().create_pool(fmt::format("pool-{}", index), target);
    EXPECT_OK(outcome);
  }));
}

TEST_F(Upgrade, RackByRackCausesNoErrorAndNoMoveIfTheRangesOverlap) {
  std::set<std::string> racks;
  for (const SimulatedServer& server : cluster_.get_servers()) racks.insert(server.get_rack());
  size_t upgraded_count = 0;
  for (const std::string& rack : racks) {
    restart_rack(rack, make_later_version(0, 1));
    ASSERT_OK(cluster_.wait_until_settled()) << rack;
    upgraded_count += kServersPerRack;
    std::map<uint32_t, size_t> counts = count_live_servers();
    EXPECT_EQ(counts[present_version_ + 1], upgraded_count);
    EXPECT_EQ(counts[present_version_], kRackCount * kServersPerRack - upgraded_count);
  }
  EXPECT_OK(cluster_.verify_final_state());
  EXPECT_EQ(cluster_.get_counters(pool_id_).started_move_count(), 0);
}

TEST_F(Upgrade, NewClusterHasTheGateOpen) { EXPECT_THAT(list_cluster_versions(), ElementsAre(present_version_)); }

TEST_F(Upgrade, GateWaitsForAServerThatIsDownUntilItIsRemovedAndThenRefusesIt) {
  SimulatedServer& absent = cluster_.get_servers().back();
  absent.crash();
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (&server == &absent) continue;
    server.get_options().version = make_later_version(0, 1);
    restart_server(server);
    cluster_.advance_time(10s);
  }
  cluster_.advance_time(1min);
  EXPECT_THAT(list_cluster_versions(), ElementsAre(present_version_));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_server(absent.get_name())));
  cluster_.advance_time(20s);
  EXPECT_THAT(list_cluster_versions(), ElementsAre(present_version_ + 1));

  SimulatedServer& outdated = cluster_.add_server("rack-0");
  SimulatedServer& caller = cluster_.get_servers().front();
  reboot_server(caller);
  cluster_.advance_time(10s);
  EXPECT_THAT(cluster_.run_task(caller.get_instance()->get_endpoint().call(outdated.get_options().listen_address,
                                                                           proto::GetClusterRecordRequest())),
              has_error(absl::StatusCode::kUnavailable, "upgrade that server"));
  EXPECT_EQ(count_live_servers()[present_version_], 0);
  outdated.crash();
  EXPECT_OK(cluster_.verify_final_state());
}

TEST_F(Upgrade, RackWithADisjointRangeIsRepairedLikeAFailedOne) {
  const std::string rack = cluster_.find_manager(pool_id_)->get_rack();
  restart_rack(rack, make_later_version(1, 2));
  cluster_.advance_time(2min);
  const proto::PoolStatus status = cluster_.get_pool_status(pool_id_);
  EXPECT_EQ(status.state(), proto::POOL_STATE_HEALTHY);
  for (const std::string& name : status.members()) EXPECT_NE(cluster_.get_server(name).get_rack(), rack);
  EXPECT_EQ(count_live_servers()[present_version_ + 2], 0);
  restart_rack(rack, make_later_version(0, 2));
  EXPECT_OK(cluster_.verify_final_state());
}

}  // namespace
}  // namespace fedpool::simulation
