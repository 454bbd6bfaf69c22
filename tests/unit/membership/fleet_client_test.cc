#include <map>

#include "simulation/runtime/status_matchers.h"
#include "unit/membership/gossip_fleet.h"

namespace fedpool::membership {
namespace {

using simulation::has_error;
using StateCounts = std::map<std::string_view, int>;

struct FleetClientTest : testing::Test, GossipFleet {
  void start_fleet(size_t server_count, size_t rack_count) {
    start_servers(server_count, rack_count);
    ASSERT_TRUE(wait_for_server_count(server_count));
  }

  // Also checks the documented response time, in simulated time.
  std::map<std::string, proto::ServerRecord> list_servers() {
    std::map<std::string, proto::ServerRecord> record_by_name;
    const auto records = simulation.run_task(client.list_servers(), 2s);
    for (const auto& record : records.value())
      EXPECT_TRUE(record_by_name.emplace(record.server().name(), record).second);
    return record_by_name;
  }

  StateCounts count_states() {
    StateCounts counts;
    for (const auto& [name, record] : list_servers()) ++counts[get_state_name(record)];
    return counts;
  }
};

TEST_F(FleetClientTest, ListsCurrentOffers) {
  start_fleet(90, 3);
  for (GossipServer& server : servers) {
    server.options.offer.set_granted_iops(123);
    server.membership->publish_offer(server.options.offer);
  }
  const auto records = list_servers();
  EXPECT_EQ(records.size(), 90);
  for (const auto& [name, record] : records) EXPECT_EQ(record.offer().granted_iops(), 123) << name;
}

TEST_F(FleetClientTest, ListsServersAndRackThatJustWentSilent) {
  start_fleet(48, 6);
  for (GossipServer* server : list_rack(0)) server->process.pause();
  servers[1].process.pause();
  servers[2].power_off();
  EXPECT_EQ(count_states(), (StateCounts{{"up", 38}, {"unknown", 10}}));
  EXPECT_EQ(list_servers()["server-6"].offer().granted_iops(), servers[6].options.offer.granted_iops());
  const auto racks = simulation.run_task(client.list_racks(), 2s).value();
  ASSERT_EQ(racks.size(), 6);
  EXPECT_EQ(racks[0].down_count(), 8);
  EXPECT_EQ(racks[1].advertised_iops(), 7 * servers[1].options.offer.advertised_iops());
}

TEST_F(FleetClientTest, SilentServersAreUnknownUntilTheGossipDeclaresThemDown) {
  start_fleet(48, 6);
  for (GossipServer* server : list_rack(0)) server->process.pause();
  servers[1].process.pause();
  auto racks = simulation.run_task(client.list_racks(), 2s).value();
  EXPECT_EQ(racks[0].unknown_count(), 8);
  EXPECT_EQ(racks[1].unknown_count(), 1);

  simulation.advance_time(10s);
  EXPECT_EQ(count_states(), (StateCounts{{"up", 39}, {"down", 9}}));
  racks = simulation.run_task(client.list_racks(), 2s).value();
  EXPECT_EQ(std::pair(racks[0].down_count(), racks[0].unknown_count()), std::pair(8U, 0U));
  EXPECT_EQ(std::pair(racks[1].down_count(), racks[1].unknown_count()), std::pair(1U, 0U));
}

TEST_F(FleetClientTest, RackThatOnlyTheCallerCannotReachIsUnknownExceptForItsDeadServer) {
  start_fleet(48, 6);
  list_rack(0).back()->power_off();
  simulation.advance_time(1min);
  for (GossipServer* server : list_rack(0)) simulation.get_network().partition({&client_process}, {&server->process});
  simulation.advance_time(1min);
  EXPECT_EQ(count_states(), (StateCounts{{"up", 40}, {"unknown", 7}, {"down", 1}}));
  EXPECT_EQ(simulation.run_task(client.list_racks(), 2s).value()[0].unknown_count(), 7);
}

TEST_F(FleetClientTest, NewestIdentityOfNameWins) {
  start_fleet(9, 3);
  simulation.advance_time(1min);
  servers[5].membership->publish_offer({});
  simulation.advance_time(10s);
  servers[5].power_off();
  servers[5].format_disk();
  servers[5].start_process();
  simulation.advance_time(1s);
  EXPECT_EQ(get_server_id(list_servers()["server-5"]), servers[5].get_id());
  EXPECT_EQ(count_states(), (StateCounts{{"up", 9}}));
  const auto identities = simulation.run_task(client.find_servers_by_name("server-5")).value();
  ASSERT_EQ(identities.size(), 2);
  EXPECT_EQ(get_server_id(identities[0]), servers[5].get_id());
}

TEST_F(FleetClientTest, FindsAServerThatOnlyALaterJoinAddressKnows) {
  start_fleet(6, 6);
  simulation.get_network().partition(
      {&servers[0].process}, {&servers[1].process, &servers[2].process, &servers[3].process, &servers[4].process,
                              &servers[5].process, &add_server(6).process});
  servers[6].start_process();
  simulation.advance_time(1min);
  for (size_t index = 1; index < 6; ++index) servers[index].power_off();
  const proto::ServerRef unknown = servers[6].membership->find_server(servers[6].get_id()).value().server();
  FleetClient fleet(client_process, *client_endpoint, {servers[0].options.server.address(), unknown.address()});
  EXPECT_OK(simulation.run_task(fleet.find_servers_by_name(unknown.name())));
  EXPECT_FALSE(simulation.run_task(fleet.find_live_records(unknown)).value().empty());
}

TEST_F(FleetClientTest, RemovedServerStaysUnlistedAfterItRestarts) {
  start_fleet(9, 3);
  servers[5].power_off();
  ASSERT_OK(simulation.run_task(client.remove_servers({servers[5].get_id()})));
  simulation.advance_time(2s);
  servers[5].start_process();
  simulation.advance_time(2s);
  EXPECT_EQ(count_states(), (StateCounts{{"up", 8}}));
  EXPECT_THAT(simulation.run_task(client.find_servers_by_name("server-5")), has_error(absl::StatusCode::kNotFound));
}

TEST_F(FleetClientTest, ConfirmedRemovalsSurviveOnAnyOneRack) {
  start_fleet(6, 3);
  std::vector<ServerId> server_ids(10'000);
  for (ServerId& server_id : server_ids) server_id = simulation.get_random().draw_id<ServerId>();
  ASSERT_OK(simulation.run_task(client.remove_servers(server_ids)));
  for (auto& server : servers) server.power_off();
  servers[5].start_process();
  for (const ServerId server_id : server_ids) ASSERT_TRUE(servers[5].membership->is_removed(server_id));
}

TEST_F(FleetClientTest, RackLargerThanItsSampleIsLocatedListedAndRemoved) {
  // 45 racks give a sample size of 16, and rack-9 has 90 servers.
  start_servers(90, 45);
  for (int index = 0; index < 88; ++index) add_server(9).start_process();
  ASSERT_TRUE(wait_for_server_count(178));
  const proto::ServerRef previous = servers[100].options.server;
  servers[100].power_off();
  servers[100].options.server.set_address("moved:7000");
  servers[100].start_process();
  simulation.advance_time(12s);
  for (size_t index = 0; index < 18; ++index) {
    EXPECT_EQ(simulation.run_task(servers[index].membership->locate_server(previous)).value().server().address(),
              "moved:7000");
  }

  std::vector<ServerId> server_ids;
  for (GossipServer* server : list_rack(9)) {
    server->power_off();
    server_ids.push_back(server->get_id());
  }
  EXPECT_EQ(count_states(), (StateCounts{{"up", 88}, {"unknown", 90}}));
  simulation.advance_time(20s);
  EXPECT_EQ(count_states(), (StateCounts{{"up", 88}, {"down", 90}}));
  ASSERT_OK(simulation.run_task(client.remove_servers(server_ids)));
  simulation.advance_time(2s);
  EXPECT_EQ(count_states(), (StateCounts{{"up", 88}}));
}

TEST_F(FleetClientTest, PrefersJoinAddressThatKnowsTheCluster) {
  start_fleet(4, 2);
  EXPECT_EQ(simulation.run_task(client.get_cluster_record()).value().cluster().cluster_id(), 0);
  simulation.get_network().partition({&servers[0].process},
                                     {&servers[1].process, &servers[2].process, &servers[3].process});
  ASSERT_OK(servers[3].membership->publish_cluster_record(make_cluster_record(7, 1)));
  EXPECT_EQ(simulation.run_task(client.get_cluster_record()).value().cluster().cluster_id(), 7);
}

TEST_F(FleetClientTest, ErrorNamesTheAddressesAndTheCause) {
  EXPECT_THAT(get_message(simulation.run_task(client.list_servers()).status()), testing::HasSubstr("server-3:7000"));
  add_server(0).secret = "secret of another cluster";
  servers[0].start_process();
  EXPECT_THAT(simulation.run_task(client.list_servers()), has_error(absl::StatusCode::kUnauthenticated, "secret"));
}

}  // namespace
}  // namespace fedpool::membership
