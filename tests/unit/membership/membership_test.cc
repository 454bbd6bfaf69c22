#include <set>

#include "base/names.h"
#include "membership/cluster_state.h"
#include "membership/rack_sampling.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/membership/gossip_fleet.h"

namespace fedpool::membership {
namespace {

using simulation::has_error;

// The parameter is the seed.
struct MembershipTest : testing::TestWithParam<int>, GossipFleet {
  MembershipTest() : GossipFleet(GetParam()) {}

  void start_fleet(size_t server_count, size_t rack_count) {
    start_servers(server_count, rack_count);
    ASSERT_TRUE(wait_for_server_count(server_count));
    simulation.advance_time(2s);  // Lets the servers save their views.
  }

  bool wait_for_cluster_version(uint64_t version) {
    return wait_for_all(
        [&](const auto& server) { return server.membership->get_cluster_record().version() == version; });
  }

  std::set<std::string> sample_names(const CandidateQuery& query) {
    std::set<std::string> names;
    for (const auto& record : servers[0].membership->sample_candidates(query)) names.insert(record.server().name());
    return names;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipTest, testing::Range(1, 6));

TEST_P(MembershipTest, ConvergesOnLossyNetworkWithDeadAndSilentJoinAddresses) {
  simulation.get_network().get_conditions() = {.loss_probability = 0.05, .duplication_probability = 0.05};
  start_servers(60, 6);
  servers[0].power_off();
  servers[1].process.pause();
  EXPECT_TRUE(wait_for_server_count(58));
}

TEST_P(MembershipTest, ConvergesWithLongestNamesAndAddresses) {
  for (size_t index = 0; index < 12; ++index) {
    GossipServer& server = add_server(index % 3);
    server.options.server.mutable_name()->resize(kMaxNameLength, 'x');
    server.options.server.mutable_rack()->resize(kMaxNameLength, 'x');
    if (index > 0) server.options.server.mutable_address()->insert(0, 240, 'x');
    server.start_process();
  }
  EXPECT_TRUE(wait_for_server_count(12));
}

TEST_P(MembershipTest, ServerThatJoinsThroughItsOwnRackFindsTheOthers) {
  start_fleet(12, 4);
  GossipServer& server = add_server(0);
  server.options.join_addresses = {join_addresses[0]};
  server.start_process();
  EXPECT_TRUE(wait_for_server_count(13));
}

TEST_P(MembershipTest, PausedServerIsDownUntilItResumes) {
  start_fleet(24, 3);
  servers[9].process.pause();
  ASSERT_TRUE(
      wait_for_all([&](const auto& server) { return is_down(*server.membership->find_server(servers[9].get_id())); }));
  EXPECT_FALSE(sample_names({.count = 24}).contains("server-9"));
  servers[9].process.resume();
  EXPECT_TRUE(wait_for_server_count(24));
}

TEST_P(MembershipTest, IndirectProbesMaskOneBrokenLink) {
  start_fleet(6, 1);
  simulation.get_network().partition({&servers[4].process}, {&servers[5].process});
  EXPECT_FALSE(simulation.wait_until([&] { return servers[4].count_visible_servers() != 6; }, 60s));
}

TEST_P(MembershipTest, SilentRackIsDownAndOffersNoCandidates) {
  start_fleet(24, 6);
  for (GossipServer* server : list_rack(5)) server->process.pause();
  ASSERT_TRUE(wait_for_server_count(20));
  EXPECT_EQ(servers[0].membership->get_rack_summaries().back().down_count(), 4);
  EXPECT_EQ(sample_names({.count = 24}).size(), 20);
  for (GossipServer* server : list_rack(5)) server->process.resume();
  EXPECT_TRUE(wait_for_server_count(24));
}

TEST_P(MembershipTest, HealsAfterLongPartitionWithoutJoinAddresses) {
  start_fleet(34, 5);
  simulation::ProcessList side;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (index < join_addresses.size()) servers[index].power_off();
    if (index % 5 == 4 || simulation.get_random().draw_bool(0.3)) side.push_back(&servers[index].process);
  }
  simulation.get_network().isolate(side);
  simulation.advance_time(10min);
  EXPECT_LT(servers[4].count_visible_servers(), 30);
  simulation.get_network().heal_all();
  EXPECT_TRUE(wait_for_server_count(30));
}

TEST_P(MembershipTest, RestartedFleetNeedsNoJoinAddress) {
  start_fleet(20, 5);
  ASSERT_OK(servers[0].membership->publish_cluster_record(make_cluster_record(7, 3)));
  ASSERT_TRUE(wait_for_cluster_version(3));
  simulation.advance_time(1s);
  for (GossipServer& server : servers) server.power_off();
  for (size_t index = join_addresses.size(); index < servers.size(); ++index) servers[index].start_process();
  EXPECT_EQ(servers[10].membership->get_cluster_record().cluster_id(), 7);
  EXPECT_TRUE(wait_for_server_count(16));
  EXPECT_FALSE(is_alive(*servers[10].membership->find_server_by_name("server-1")));
}

TEST_P(MembershipTest, ServersThatChangeTheirAddressesInTurnNeedNoJoinAddress) {
  start_fleet(3, 3);
  simulation.advance_time(5s);
  servers[0].power_off();
  for (size_t index = 1; index < servers.size(); ++index) {
    const Address address = "moved-" + std::to_string(index) + ":7000";
    servers[index].power_off();
    servers[index].options.server.set_address(address);
    servers[index].start_process();
    const auto is_known = [&] {
      return servers[3 - index].membership->find_server(servers[index].get_id())->server().address() == address;
    };
    ASSERT_TRUE(simulation.wait_until(is_known, 1min, 5ms)) << address;
    simulation.advance_time(300ms);
  }
}

TEST_P(MembershipTest, ServerMovesToAnotherRackAndAddress) {
  start_fleet(12, 3);
  servers[5].power_off();
  servers[5].options.server.set_rack("rack-0");
  servers[5].options.server.set_address("moved:7000");
  servers[5].start_process();
  EXPECT_TRUE(wait_for_all([&](const auto& server) {
    return server.count_visible_servers() == 12 &&
           server.membership->find_server(servers[5].get_id())->server().address() == "moved:7000";
  }));
}

TEST_P(MembershipTest, RenamedRackLeavesNoDownServer) {
  start_fleet(20, 5);
  for (GossipServer* server : list_rack(4)) server->power_off();
  for (GossipServer* server : list_rack(4)) {
    server->options.server.set_rack("rack-8");
    server->start_process();
  }
  simulation.advance_time(60s);
  for (const GossipServer& server : servers) {
    for (const auto& summary : server.membership->get_rack_summaries())
      EXPECT_EQ(summary.down_count(), 0) << summary.rack();
  }
}

TEST_P(MembershipTest, RunningCloneCausesBoundedTraffic) {
  start_fleet(12, 3);
  GossipServer& clone = add_server(2);
  clone.options.server.set_server_id(to_number(servers[5].get_id()));
  clone.start_process();
  simulation.advance_time(100s);
  EXPECT_LT(simulation.get_network().get_sent_traffic(servers[8].process).byte_count / 100, 5000);
}

TEST_P(MembershipTest, ServersOfAnotherClusterOrSecretLearnNothing) {
  start_fleet(6, 3);
  ASSERT_OK(servers[5].membership->publish_cluster_record(make_cluster_record(7, 1)));
  ASSERT_TRUE(wait_for_cluster_version(1));
  EXPECT_THAT(servers[0].membership->publish_cluster_record(make_cluster_record(8, 2)),
              has_error(absl::StatusCode::kFailedPrecondition, "cluster_id"));
  add_server(0).start_process();
  ASSERT_OK(servers[6].membership->publish_cluster_record(make_cluster_record(8, 2)));
  add_server(0).secret = "secret of another cluster";
  servers[7].start_process();
  simulation.advance_time(30s);
  EXPECT_EQ(servers[0].count_visible_servers(), 6);
  EXPECT_EQ(servers[6].count_visible_servers(), 1);
  EXPECT_EQ(servers[7].count_visible_servers(), 1);
}

TEST_P(MembershipTest, RemovedServersFromBothSidesOfPartitionAreMerged) {
  start_fleet(12, 3);
  simulation.get_network().isolate({&servers[0].process});
  servers[0].membership->remove_server(servers[7].get_id());
  servers[1].membership->remove_server(servers[8].get_id());
  simulation.advance_time(30s);
  simulation.get_network().heal_all();
  EXPECT_TRUE(wait_for_all([&](const auto& server) {
    return server.membership->is_removed(servers[7].get_id()) && server.membership->is_removed(servers[8].get_id());
  }));
  EXPECT_TRUE(wait_for_server_count(10));
}

TEST_P(MembershipTest, JoiningServerMergesTheRemovedServersInSteps) {
  start_fleet(4, 2);
  std::vector<ServerId> removed_ids;
  for (const size_t removed_count : {10'000, 40'000}) {
    while (removed_ids.size() < removed_count) {
      servers[0].membership->remove_server(removed_ids.emplace_back(simulation.get_random().draw_id<ServerId>()));
    }
    simulation.advance_time(10s);
    GossipServer& joining = add_server(0);
    joining.start_process();
    // Counts one server in 100.
    size_t known_count = 0;
    size_t max_step_count = 0;
    const auto has_merged_all = [&] {
      const size_t previous_count = std::exchange(known_count, 0);
      for (size_t index = 0; index < removed_count; index += 100)
        known_count += joining.membership->is_removed(removed_ids[index]) ? 100 : 0;
      max_step_count = std::max(max_step_count, known_count - previous_count);
      return known_count == removed_count;
    };
    ASSERT_TRUE(simulation.wait_until(has_merged_all, 5s, 100us));
    EXPECT_LT(max_step_count, 3 * RemovedServers::kPageServerCount) << "removed_count=" << removed_count;
  }
}

// Release 0.4.1 may have changed quorums after a removal, so its removed servers must stay out of every group.
TEST_P(MembershipTest, StoredRemovalOfRelease041IsAFenceAndALaterRemovalIsNot) {
  start_fleet(6, 3);
  const uint64_t former_id = to_number(servers[4].get_id());
  // Field 1 of a RemovedBucket, packed.
  std::string bucket = "\x0a\x08";
  bucket.append(reinterpret_cast<const char*>(&former_id), sizeof(former_id));
  const std::string key = fmt::format("membership/removed/{}", former_id % RemovedServers::kBucketCount);
  ASSERT_OK(simulation.run_task(servers[0].metadata.commit_metadata({{key, bucket}})));
  servers[0].power_off();
  servers[0].start_process();
  servers[1].membership->remove_server(servers[5].get_id());
  const auto has_both_states = [&](const auto& server) {
    return server.membership->is_fenced(servers[4].get_id()) && server.membership->is_removed(servers[5].get_id()) &&
           !server.membership->is_fenced(servers[5].get_id());
  };
  ASSERT_TRUE(wait_for_all(has_both_states));
  simulation.advance_time(30s);
  simulation.get_network().isolate({&servers[2].process});
  servers[2].power_off();
  servers[2].start_process();
  EXPECT_TRUE(has_both_states(servers[2]));
}

TEST_P(MembershipTest, RemovedServerIsListedOnlyWhileItRunsAndDrains) {
  start_fleet(6, 3);
  servers[0].membership->remove_server(servers[5].get_id());
  ASSERT_TRUE(wait_for_server_count(5));
  proto::ServerOffer offer = servers[5].options.offer;
  offer.set_state(proto::ServerOffer::DRAINING);
  servers[5].membership->publish_offer(offer);
  simulation.advance_time(5min);
  for (const GossipServer& server : servers) EXPECT_TRUE(server.membership->find_server(servers[5].get_id()));
  const ServerId server_id = servers[5].get_id();
  servers[5].power_off();
  simulation.advance_time(70s);
  for (size_t index = 0; index < 5; ++index) EXPECT_FALSE(servers[index].membership->find_server(server_id));
}

TEST_P(MembershipTest, SamplingAppliesFiltersAndWeights) {
  start_fleet(6, 3);
  proto::ServerOffer offer = servers[1].options.offer;
  offer.set_granted_iops(offer.advertised_iops());
  servers[1].membership->publish_offer(offer);
  offer.set_state(proto::ServerOffer::DRAINING);
  servers[2].membership->publish_offer(offer);
  simulation.advance_time(30s);
  EXPECT_THAT(sample_names({.count = 9, .is_rack_permitted = [](const auto& rack) { return rack != "rack-0"; }}),
              testing::ElementsAre("server-1", "server-4", "server-5"));

  const auto count_draws_of_full_server = [&](CandidateQuery::Weighting weighting) {
    size_t draw_count = 0;
    for (int trial = 0; trial < 1000; ++trial) {
      draw_count += sample_names({1, weighting, [](const auto& rack) { return rack == "rack-1"; }}).count("server-1");
    }
    return draw_count;
  };
  EXPECT_NEAR(count_draws_of_full_server(CandidateQuery::Weighting::kUniform), 500, 80);
  EXPECT_EQ(count_draws_of_full_server(CandidateQuery::Weighting::kSpareResources), 0);
}

TEST_P(MembershipTest, IdleFleetOpensNoConnectionAndWritesNothing) {
  start_fleet(48, 6);
  simulation.advance_time(60s);
  const auto count_operations = [&] {
    uint64_t operation_count = 0;
    for (GossipServer& server : servers) {
      operation_count +=
          server.metadata.get_commit_count() + simulation.get_network().get_sent_traffic(server.process).segment_count;
    }
    return operation_count;
  };
  const uint64_t expected_count = count_operations();
  simulation.advance_time(120s);
  EXPECT_EQ(count_operations(), expected_count);
}

// Publishes the directory's voters in a fleet of 250 servers.
struct VoterChangeTest : testing::Test, GossipFleet {
  void SetUp() override {
    start_servers(250, 10);
    ASSERT_TRUE(wait_for_server_count(250));
    simulation.advance_time(30s);
    publish_voters({0, 1, 2, 3, 4, 5});
    simulation.advance_time(10s);
  }

  void publish_voters(const std::vector<size_t>& indices) {
    proto::ClusterRecord record;
    record.set_cluster_id(1);
    record.set_version(++version);
    for (const size_t index : indices) *record.add_directory_voters() = servers[index].options.server;
    ASSERT_OK(servers[0].membership->publish_cluster_record(record));
  }

  bool wait_for_record(Duration timeout) {
    return wait_for_all(
        [&](const auto& server) { return server.membership->get_cluster_record().version() == version; }, timeout);
  }

  int64_t count_datagrams(Duration duration) {
    int64_t datagram_count = 0;
    for (const int sign : {-1, 1}) {
      if (sign > 0) simulation.advance_time(duration);
      for (GossipServer& server : servers)
        datagram_count += sign * simulation.get_network().get_sent_traffic(server.process).datagram_count;
    }
    return datagram_count;
  }

  uint64_t version = 0;
};

TEST_F(VoterChangeTest, ReplacementOfOneVoterCausesNoBurstInALargeFleet) {
  const int64_t idle_count = count_datagrams(4s);
  publish_voters({0, 1, 2, 3, 4, 6});
  EXPECT_LT(count_datagrams(4s), idle_count * 11 / 10);
  EXPECT_TRUE(wait_for_record(10s));
}

TEST_F(VoterChangeTest, ReplacementOfHalfOfTheVotersSpreadsAtOnce) {
  publish_voters({0, 1, 2, 6, 7, 8});
  EXPECT_TRUE(wait_for_record(1500ms));
}

TEST(RackSamplingTest, FetchesMoreCandidatesThanTheViewHolds) {
  GossipFleet fleet;
  fleet.start_servers(30, 30);
  for (int index = 0; index < 39; ++index) fleet.add_server(1).start_process();
  ASSERT_TRUE(fleet.wait_for_server_count(69));
  GossipServer& server = fleet.servers[0];
  const auto count_candidates = [&](size_t count) {
    return fleet.simulation
        .run_task(fetch_candidates(server.process, *server.endpoint, *server.membership, {"rack-1"}, count))
        .size();
  };
  EXPECT_EQ(count_candidates(35), 35);
  EXPECT_EQ(count_candidates(100), 40);
  for (GossipServer* peer : fleet.list_rack(1)) peer->power_off();
  EXPECT_THAT(count_candidates(35), testing::AllOf(testing::Gt(0), testing::Lt(35)));
}

TEST(RemovedServersTest, KeepsEveryServerAndTransfersOnlyADifferingBucket) {
  constexpr uint64_t kCount = 100 * RemovedServers::kBucketCount;
  RemovedServers complete;
  RemovedServers lagging;
  for (uint64_t number = 1; number <= kCount; ++number) {
    complete.raise_state(ServerId{number}, RemovalState::kRemoved);
    if (number > 1) lagging.raise_state(ServerId{number}, RemovalState::kRemoved);
  }
  proto::GossipState request;
  proto::GossipState response;
  lagging.write_request(request);
  complete.write_response(request, response);
  EXPECT_EQ(response.removed_servers_size(), 100);
  for (const auto& entry : response.removed_servers())
    lagging.raise_state(ServerId{entry.server_id()}, RemovalState::kRemoved);
  EXPECT_EQ(lagging.get_state(ServerId{1}), RemovalState::kRemoved);
  EXPECT_EQ(lagging.get_checksum(), complete.get_checksum());
}

}  // namespace
}  // namespace fedpool::membership
