#include "directory/cluster_init.h"
#include "directory/cluster_record.h"
#include "directory/directory.pb.h"
#include "directory/directory_client.h"
#include "directory/directory_service.h"
#include "runtime/parallel.h"
#include "unit/consensus/host_fleet.h"

namespace fedpool::directory {
namespace {

using absl::StatusCode;
using consensus::TestServer;
using simulation::has_error;
using LayoutRequest = proto::GetPoolLayoutRequest;

class DirectoryTest : public consensus::HostFleetTest {
 protected:
  void SetUp() override { add_servers(12, 6); }

  std::shared_ptr<void> start_service(TestServer& server) override {
    const auto get_layout = [this, &server](LayoutRequest request) -> Task<Result<LayoutRequest::Response>> {
      const LayoutRequest::Response& answer = answers_by_server[server.reference.name()];
      if (request.requires_majority() && answer.lacks_majority()) co_return absl::UnavailableError("no majority");
      if (answer.has_layout() && (request.pool_id() == 0 || request.pool_id() == answer.layout().pool_id()))
        co_return answer;
      co_return absl::NotFoundError("unknown pool");
    };
    return std::make_shared<std::pair<rpc::Registration, std::unique_ptr<DirectoryService>>>(
        server.endpoint->serve<LayoutRequest>(get_layout),
        start_directory_service(server.process, *server.endpoint, *server.membership, *server.host, server.metadata,
                                join_addresses));
  }

  Task<Result<InitResult>> start_init(std::vector<Address> addresses) {
    return initialize_cluster(client_process, *client_endpoint, std::move(addresses));
  }

  proto::ClusterRecord run_init() {
    const proto::ClusterRecord cluster = simulation.run_task(start_init(join_addresses)).value().cluster;
    simulation.advance_time(5s);
    return cluster;
  }

  Task<Status> register_pool(uint64_t pool_id, const std::string& name, const std::vector<size_t>& voter_indices = {},
                             uint64_t revision = 1) {
    proto::PoolRef pool;
    pool.set_pool_id(pool_id);
    pool.set_name(name);
    for (const size_t index : voter_indices) *pool.add_voters() = servers[index].reference;
    return client.register_pool(pool, revision);
  }

  void store_layout(const TestServer& server, uint64_t pool_id, uint64_t revision, bool is_manager = false) {
    LayoutRequest::Response& answer = answers_by_server[server.reference.name()];
    answer.mutable_layout()->set_pool_id(pool_id);
    answer.mutable_layout()->set_revision(revision);
    answer.set_is_from_manager(is_manager);
  }

  std::map<std::string, LayoutRequest::Response> answers_by_server;
  DirectoryClient client{client_process, *client_endpoint, join_addresses};
};

TEST_F(DirectoryTest, ServersDoNotInitializeThemselves) {
  simulation.advance_time(60s);
  EXPECT_THAT(simulation.run_task(client.list_pools()), has_error(StatusCode::kFailedPrecondition, "cluster init"));
}

TEST_F(DirectoryTest, InitSkipsDeadAddressesAndIsIdempotent) {
  servers[0].crash_process(simulation::CrashKind::kKill);
  servers[1].process.pause();
  const InitResult first = simulation.run_task(start_init(join_addresses)).value();
  const InitResult second = simulation.run_task(start_init({"server-9:1"})).value();
  EXPECT_TRUE(first.is_new);
  EXPECT_FALSE(second.is_new);
  EXPECT_EQ(first.cluster.cluster_id(), second.cluster.cluster_id());
  EXPECT_EQ(first.cluster.directory_voters_size(), 6);
  EXPECT_THAT(simulation.run_task(start_init({"server-0:1"})), has_error(StatusCode::kUnavailable, "server-0:1"));
}

TEST_F(DirectoryTest, InitCreatesNoSecondClusterOnAnIsolatedNewServer) {
  run_init();
  for (TestServer& server : servers) server.process.pause();
  add_servers(1, 1);
  EXPECT_THAT(simulation.run_task(start_init({servers.back().reference.address()})),
              has_error(StatusCode::kAborted, "initialized separately"));
}

TEST_F(DirectoryTest, InitNeedsAMajorityOfTheKnownServers) {
  for (size_t index = 6; index < servers.size(); ++index) servers[index].process.pause();
  EXPECT_THAT(simulation.run_task(start_init(join_addresses)), has_error(StatusCode::kAborted, "server-6:1"));
}

class PartitionedInit : public DirectoryTest {
  void SetUp() override {}
};

// Every server joins through servers 0, 1 and 2. Servers 0 and 1 gossip before the partition; 2 and 3 start after it.
TEST_F(PartitionedInit, CreatesAtMostOneCluster) {
  add_servers(2, 4);
  for (const size_t index : {2, 3})
    servers.emplace_back(simulation.add_process(fmt::format("server-{}", index)), index);
  auto& network = simulation.get_network();
  network.partition({&servers[0].process, &servers[3].process}, {&servers[1].process, &servers[2].process});
  for (const size_t index : {2, 3}) start_server(servers[index]);
  simulation.advance_time(10s);
  const auto partition_id = network.partition({&client_process}, {&servers[1].process, &servers[2].process});
  const Result<InitResult> first = simulation.run_task(start_init(join_addresses));
  network.heal(partition_id);
  network.partition({&client_process}, {&servers[0].process, &servers[3].process});
  simulation.advance_time(10s);
  const Result<InitResult> second = simulation.run_task(start_init(join_addresses));
  if (first.ok() && second.ok()) EXPECT_EQ(first->cluster.cluster_id(), second->cluster.cluster_id());
}

TEST_F(DirectoryTest, InitWaitsForTheFounderOfAnInterruptedOne) {
  proto::ReserveInitRequest request;
  request.set_attempt_id(1);
  *request.mutable_founder() = servers[5].reference;
  for (const TestServer& server : servers) {
    ASSERT_OK(simulation.run_task(client_endpoint->call(server.reference.address(), request)));
  }
  servers[5].process.pause();
  EXPECT_THAT(simulation.run_task(start_init(join_addresses)), has_error(StatusCode::kAborted, "server-5:1"));
  for (TestServer& server : servers) {
    if (&server != &servers[5]) server.crash_process();
  }
  for (TestServer& server : servers) {
    if (&server != &servers[5]) start_server(server);
  }
  simulation.get_network().reset_connections(client_process);
  simulation.advance_time(5s);
  EXPECT_THAT(simulation.run_task(start_init(join_addresses)), has_error(StatusCode::kAborted, "server-5:1"));
  servers[5].process.resume();
  EXPECT_OK(simulation.run_task(start_init(join_addresses)));
}

TEST_F(DirectoryTest, ConcurrentInitsThroughDifferentServersCreateOneCluster) {
  std::vector<InitResult> results;
  simulation.run_task(run_in_parallel(client_process, servers.size(), servers.size(), [&](size_t index) -> Task<> {
    std::vector<Address> addresses = {servers[index].reference.address()};
    results.push_back((co_await start_init(addresses)).value());
  }));
  EXPECT_EQ(std::ranges::count_if(results, &InitResult::is_new), 1);
  simulation.advance_time(10s);
  for (size_t index = 0; index < servers.size(); ++index) {
    EXPECT_EQ(results[index].cluster.cluster_id(), results[0].cluster.cluster_id());
    EXPECT_EQ(servers[index].membership->get_cluster_record().cluster_id(), results[0].cluster.cluster_id());
  }
}

TEST_F(DirectoryTest, NameBelongsToOnePoolAndLateRegistrationIsRefused) {
  run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {3}, 5)));
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {3}, 5)));
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {4}, 4)));
  EXPECT_EQ(simulation.run_task(client.find_pool("db")).value().voters(0).name(), "server-3");
  EXPECT_THAT(simulation.run_task(register_pool(2, "db")), has_error(StatusCode::kAlreadyExists, "'db'"));
  EXPECT_THAT(simulation.run_task(client.find_pool_by_id(PoolId{2})), has_error(StatusCode::kFailedPrecondition));

  ASSERT_OK(simulation.run_task(client.unregister_pool(PoolId{1})));
  EXPECT_THAT(simulation.run_task(register_pool(1, "db")), has_error(StatusCode::kNotFound));
  EXPECT_THAT(simulation.run_task(client.find_pool_by_id(PoolId{1})), has_error(StatusCode::kNotFound));
  EXPECT_THAT(simulation.run_task(client.fetch_layout("db")), has_error(StatusCode::kNotFound, "'db'"));
  EXPECT_OK(simulation.run_task(register_pool(2, "db")));
}

TEST_F(DirectoryTest, KeepsPoolsWhileEveryOriginalVoterFailsInTurn) {
  const proto::ClusterRecord cluster = run_init();
  constexpr size_t kPoolCount = 5000;
  simulation.run_task(run_in_parallel(client_process, kPoolCount, 64, [&](size_t index) -> Task<> {
    const Status status = co_await register_pool(index + 1, fmt::format("pool-{}", index));
    EXPECT_OK(status);
  }));
  for (const proto::ServerRef& voter : cluster.directory_voters()) {
    get_server(voter).process.pause();
    ASSERT_OK(simulation.run_task(register_pool(voter.server_id(), voter.name())));
    simulation.advance_time(10s);
  }
  const std::vector<std::string> names = simulation.run_task(client.list_pool_names()).value();
  EXPECT_EQ(names.size(), kPoolCount + 6);
  EXPECT_TRUE(std::ranges::is_sorted(names));
}

TEST_F(DirectoryTest, ListsPoolsWithoutALeaderWhileOneVoterHasCaughtUp) {
  const proto::ClusterRecord cluster = run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db")));
  simulation.advance_time(5s);
  for (const int index : {3, 4}) get_server(cluster.directory_voters(index)).process.pause();
  for (const int index : {0, 1}) {
    TestServer& server = get_server(cluster.directory_voters(index));
    server.crash_process();
    start_server(server);
  }
  simulation.advance_time(5s);
  const Result<std::vector<std::string>> names = simulation.run_task(client.list_pool_names());
  ASSERT_OK(names);
  EXPECT_EQ(*names, std::vector<std::string>{"db"});
}

TEST_F(DirectoryTest, FullDirectoryRefusesNewPoolsUntilOthersAreDeleted) {
  const proto::ClusterRecord cluster = run_init();
  for (TestServer& server : servers) {
    if (&server != &get_server(cluster.directory_voters(0))) server.metadata.set_capacity_bytes(256 * kKiB);
  }
  const auto add_pool = [&](uint64_t pool_id) {
    return simulation.run_task(register_pool(pool_id, fmt::format("pool-{}", pool_id), {0, 1, 2, 3, 4}));
  };
  uint64_t pool_id = 1;
  while (add_pool(pool_id).ok()) ++pool_id;
  EXPECT_THAT(add_pool(pool_id), has_error(StatusCode::kResourceExhausted, "directory is full"));
  for (uint64_t deleted_id = 1; deleted_id < pool_id; ++deleted_id) {
    ASSERT_OK(simulation.run_task(client.unregister_pool(PoolId{deleted_id})));
  }
  EXPECT_OK(add_pool(pool_id));
}

TEST_F(DirectoryTest, InitRecreatesOnlyTheDirectoryThatItNamesAsLost) {
  const proto::ClusterRecord cluster = run_init();
  for (const proto::ServerRef& voter : cluster.directory_voters()) get_server(voter).crash_process();
  TestServer& survivor = *std::ranges::find_if(servers, [](auto& server) { return server.process.is_running(); });
  DirectoryClient survivor_client(client_process, *client_endpoint, {survivor.reference.address()});
  EXPECT_THAT(simulation.run_task(survivor_client.list_pools()), has_error(StatusCode::kUnavailable));
  EXPECT_FALSE(simulation.run_task(start_init({survivor.reference.address()})).value().is_new);

  for (const auto& voter : cluster.directory_voters()) survivor.membership->remove_server(ServerId{voter.server_id()});
  simulation.advance_time(10s);
  EXPECT_FALSE(simulation.run_task(start_init({survivor.reference.address()})).value().is_new);
  const InitResult result =
      simulation
          .run_task(initialize_cluster(client_process, *client_endpoint, {survivor.reference.address()},
                                       get_directory_group_id(cluster)))
          .value();
  EXPECT_TRUE(result.is_new);
  EXPECT_EQ(result.cluster.cluster_id(), cluster.cluster_id());
  EXPECT_OK(simulation.run_task(survivor_client.unregister_pool(PoolId{1})));
}

TEST_F(DirectoryTest, FetchesNewestLayoutWhileManagerIsSilent) {
  run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {9, 10, 11})));
  store_layout(servers[9], 1, 8, true);
  store_layout(servers[10], 1, 6);
  store_layout(servers[11], 1, 7);
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().revision(), 8);
  servers[9].process.pause();
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().revision(), 7);
}

TEST_F(DirectoryTest, SearchesBeyondALayoutThatNoMajorityConfirms) {
  run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {9})));
  store_layout(servers[9], 1, 3);
  answers_by_server[servers[9].reference.name()].set_lacks_majority(true);
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().revision(), 3);
  simulation.advance_time(10s);
  store_layout(servers[10], 1, 8);
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().revision(), 8);
}

TEST_F(DirectoryTest, TakesTheNewerConfigFromAnAnswerWithALowerRevision) {
  run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {9, 10})));
  for (const auto [server_index, revision, config_number] : {std::array{9, 8, 2}, std::array{10, 3, 5}}) {
    store_layout(servers[server_index], 1, revision);
    answers_by_server[servers[server_index].reference.name()].mutable_layout()->add_shards()->set_number(config_number);
  }
  const proto::PoolLayout layout = simulation.run_task(client.fetch_layout("db")).value();
  EXPECT_EQ(layout.revision(), 8);
  EXPECT_EQ(layout.shards(0).number(), 5);
}

TEST_F(DirectoryTest, RecreatedPoolHidesLayoutOfDeletedPool) {
  run_init();
  ASSERT_OK(simulation.run_task(register_pool(1, "db", {9})));
  store_layout(servers[9], 1, 8);
  ASSERT_OK(simulation.run_task(client.fetch_layout("db")));
  ASSERT_OK(simulation.run_task(client.unregister_pool(PoolId{1})));
  ASSERT_OK(simulation.run_task(register_pool(2, "db", {10})));
  store_layout(servers[10], 2, 1);
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().pool_id(), 2);
}

// The pool "db" is deleted and created again while two voters are cut off, one of which stores the first pool.
class LaggingVoters : public DirectoryTest {
 protected:
  void SetUp() override {
    DirectoryTest::SetUp();
    const proto::ClusterRecord cluster = run_init();
    for (const proto::ServerRef& voter : cluster.directory_voters()) voters.push_back(&get_server(voter));
    ASSERT_OK(simulation.run_task(register_pool(1, "db", {get_index(4)})));
    simulation.advance_time(6s);
    for (const size_t index : {4, 5}) isolate_voter(index);
    ASSERT_OK(simulation.run_task(client.unregister_pool(PoolId{1})));
    ASSERT_OK(simulation.run_task(register_pool(2, "db", {get_index(3)})));
    store_layout(*voters[4], 1, 8);
    store_layout(*voters[3], 2, 1);
    simulation.advance_time(1s);
  }

  [[nodiscard]] size_t get_index(size_t voter_index) const {
    const auto is_voter = [&](const TestServer& server) { return &server == voters[voter_index]; };
    return std::ranges::find_if(servers, is_voter) - servers.begin();
  }

  // The client still reaches the voter.
  void isolate_voter(size_t voter_index) {
    for (const TestServer& server : servers) {
      if (&server != voters[voter_index]) {
        simulation.get_network().partition({&voters[voter_index]->process}, {&server.process});
      }
    }
  }

  std::vector<TestServer*> voters;  // The leader is first.
};

TEST_F(LaggingVoters, DoNotAnswerDuringAnElection) {
  for (const size_t index : {0, 1}) voters[index]->process.pause();
  for (const size_t index : {2, 3}) isolate_voter(index);
  for (const TestServer* voter : {voters[4], voters[5]}) {
    DirectoryClient new_client(client_process, *client_endpoint, {voter->reference.address()});
    EXPECT_EQ(simulation.run_task(new_client.find_pool("db")).value().pool_id(), 2);
    EXPECT_EQ(simulation.run_task(new_client.list_pools()).value().at(0).pool_id(), 2);
  }
}

TEST_F(LaggingVoters, DoNotReplaceThePresentPool) {
  ASSERT_EQ(simulation.run_task(client.fetch_layout("db")).value().pool_id(), 2);
  for (const size_t index : {0, 1, 2, 3}) voters[index]->process.pause();
  EXPECT_THAT(simulation.run_task(client.fetch_layout("db")), has_error(StatusCode::kUnavailable));
  voters[3]->process.resume();
  EXPECT_EQ(simulation.run_task(client.fetch_layout("db")).value().pool_id(), 2);
}

TEST_F(LaggingVoters, YieldToOneVoterThatKnowsTheDeletion) {
  for (const size_t index : {0, 1, 2, 3}) voters[index]->process.pause();
  DirectoryClient new_client(client_process, *client_endpoint, {voters[4]->reference.address()});
  ASSERT_EQ(simulation.run_task(new_client.fetch_layout("db")).value().pool_id(), 1);
  voters[3]->process.resume();
  EXPECT_EQ(simulation.run_task(new_client.fetch_layout("db")).value().pool_id(), 2);
}

TEST_F(DirectoryTest, NewClientFindsLayoutOnMemberWithoutDirectory) {
  const proto::ClusterRecord cluster = run_init();
  for (const proto::ServerRef& voter : cluster.directory_voters()) get_server(voter).process.pause();
  std::vector<const TestServer*> running_servers;
  for (const TestServer& server : servers) {
    if (server.process.is_running()) running_servers.push_back(&server);
  }
  DirectoryClient new_client(client_process, *client_endpoint, {running_servers.front()->reference.address()});
  EXPECT_THAT(simulation.run_task(new_client.fetch_layout("db")), has_error(StatusCode::kUnavailable, "directory"));
  store_layout(*running_servers.back(), 1, 3);
  EXPECT_EQ(simulation.run_task(new_client.fetch_layout("db")).value().revision(), 3);
}

}  // namespace
}  // namespace fedpool::directory
