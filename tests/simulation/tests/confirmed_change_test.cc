// Commands report success only for changes that every majority of a shard knows.

#include "admin/api_tokens.h"
#include "admin/http_api.h"
#include "pool/member.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

auto is_unconfirmed() { return has_error(StatusCode::kUnavailable, "recorded but not confirmed"); }

// The pool has one shard, whose first two replicas are a minority of the voters.
class ShardMajority : public testing::Test {
 protected:
  ShardMajority() {
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(20s);
    const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const proto::ShardMember& replica : config.replicas()) {
      replicas_.push_back(&cluster_.get_server(replica.server().name()));
    }
  }

  Status resize_volume() { return cluster_.run_task(admin_.resize_volume("db", kDefaultVolumeName, kMiB)); }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .volume_bytes = kMiB / 2});
  admin::AdminClient& admin_ = cluster_.get_admin();
  std::vector<SimulatedServer*> replicas_;
};

TEST_F(ShardMajority, BlocksDeletionsWhileItServesBehindAPartition) {
  SimulatedGateway& gateway = cluster_.get_gateways().front();
  cluster_.run_task(gateway.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  cluster_.advance_time(1s);
  cluster_.get_network().isolate({&gateway.get_process(), &replicas_[0]->get_process(), &replicas_[1]->get_process()});
  cluster_.get_network().reset_connections(gateway.get_process());
  cluster_.advance_time(2min);
  ASSERT_OK(cluster_.read_block(pool_id_, 0));
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db")), has_error(StatusCode::kFailedPrecondition, "is attached"));
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)),
              has_error(StatusCode::kFailedPrecondition, replicas_[0]->get_name()));
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName, /*is_forced=*/true)), is_unconfirmed());
  EXPECT_TRUE(cluster_.run_task(admin_.list_volumes("db")).value().empty());
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)), is_unconfirmed());
  EXPECT_THAT(cluster_.run_task(admin_.get_pool("db")).value().reasons(),
              testing::Contains("the pool is being deleted"));
}

TEST_F(ShardMajority, BlocksTheDeletionOfAVolumeWhoseAttachmentIsNotYetReported) {
  SimulatedGateway& gateway = cluster_.get_gateways().front();
  cluster_.run_task(gateway.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  cluster_.get_network().isolate({&gateway.get_process(), &replicas_[0]->get_process(), &replicas_[1]->get_process()});
  cluster_.get_network().reset_connections(gateway.get_process());
  cluster_.advance_time(2min);
  ASSERT_OK(cluster_.read_block(pool_id_, 0));
  const auto is_refused = has_error(StatusCode::kFailedPrecondition, replicas_[0]->get_name());
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)), is_refused);
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db")), is_refused);
}

class UnconfirmedPoolDeletion : public ShardMajority {
 protected:
  UnconfirmedPoolDeletion() {
    for (const int index : {0, 1}) replicas_[index]->crash();
    cluster_.advance_time(10s);
    EXPECT_THAT(delete_pool(), is_unconfirmed());
    cluster_.advance_time(3min);
  }

  Status delete_pool() { return cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)); }
  Status create_pool() { return cluster_.run_task(admin_.create_pool("db", PoolOptions().to_target())).status(); }
};

TEST_F(UnconfirmedPoolDeletion, KeepsTheNameUntilAReplicaReturns) {
  EXPECT_THAT(delete_pool(), is_unconfirmed());
  ASSERT_THAT(create_pool(), has_error(StatusCode::kFailedPrecondition, replicas_[0]->get_name()));
  replicas_[0]->start();
  cluster_.advance_time(10s);
  EXPECT_OK(create_pool());
}

TEST_F(UnconfirmedPoolDeletion, KeepsTheNameAcrossManagersAndRemovalsUntilARecovery) {
  const Result<proto::PoolStatus> pool = cluster_.run_task(admin_.get_pool("db"));
  ASSERT_OK(pool.status());
  SimulatedServer& manager = cluster_.get_server(pool->manager());
  manager.crash();
  cluster_.advance_time(3s);
  manager.start();
  cluster_.advance_time(1min);
  EXPECT_THAT(delete_pool(), is_unconfirmed());
  ASSERT_OK(cluster_.run_task(admin_.remove_servers({replicas_[0]->get_name(), replicas_[1]->get_name()})));
  cluster_.advance_time(30s);
  EXPECT_THAT(delete_pool(), is_unconfirmed());
  ASSERT_OK(cluster_.recover());
  cluster_.advance_time(10s);
  EXPECT_OK(create_pool());
}

TEST_F(UnconfirmedPoolDeletion, LeavesNoVolumesToList) {
  const Result<admin::VolumeListing> listing = cluster_.run_task(admin_.list_all_volumes());
  ASSERT_OK(listing.status());
  EXPECT_OK(listing->status);
  EXPECT_TRUE(listing->volumes.empty());
  EXPECT_THAT(cluster_.run_task(admin_.list_volumes("db")).status(), has_error(StatusCode::kNotFound, "deletion"));
}

TEST(PoolDeletion, SucceedsIfTheGroupEndsBeforeItsAnswerArrives) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  SimulatedServer* manager = cluster.find_manager(pool_id);
  const SimulatedServer& replica = cluster.get_server(cluster.get_pool_status(pool_id).members(0));
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> { status = co_await cluster.get_admin().delete_pool("db", /*is_forced=*/true); });
  const auto is_released = [&] { return replica.get_instance()->get_ledger().get_grants().empty(); };
  ASSERT_TRUE(cluster.wait_until(is_released, 10s, 0s));
  cluster.get_network().partition({&cluster.get_admin_process()}, {&manager->get_process()});
  cluster.advance_time(10s);
  cluster.get_network().heal_all();
  ASSERT_TRUE(cluster.wait_until([&] { return status.has_value(); }, 2min, 0s));
  EXPECT_EQ(status, absl::OkStatus());
}

TEST(VoterlessPool, KeepsItsNameUntilItsSilentMembersAreRemoved) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 64 * kMiB, .iops = 20'000});
  cluster.advance_time(20s);
  const proto::PoolStatus pool = cluster.get_pool_status(pool_id);
  std::vector<std::string> voter_names;
  std::ranges::transform(pool.voters(), std::back_inserter(voter_names), &proto::ServerRef::name);
  const auto member = std::ranges::find_if(
      pool.members(), [&](const std::string& name) { return std::ranges::count(voter_names, name) == 0; });
  ASSERT_NE(member, pool.members().end());
  cluster.get_server(*member).crash();
  for (const std::string& name : voter_names) cluster.get_server(name).crash();
  cluster.advance_time(1min);
  cluster.refresh_join_addresses();
  admin::AdminClient& admin = cluster.get_admin();
  ASSERT_OK(cluster.run_task(admin.remove_servers(voter_names)));
  EXPECT_THAT(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)),
              has_error(StatusCode::kUnavailable, "fedpool cluster recover"));
  EXPECT_THAT(cluster.recover(), has_error(StatusCode::kFailedPrecondition, "restart or remove " + *member));
  ASSERT_OK(remove_and_recover(cluster, {*member}));
  cluster.advance_time(2min);
  EXPECT_OK(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)));
}

class ChangeOfManager : public ShardMajority {
 protected:
  // The gateway's attachment stays unreported until expect_refused_deletion().
  PartitionId attach_behind_partition(ProcessList processes) {
    processes.push_back(&gateway_.get_process());
    const PartitionId partition_id = cluster_.get_network().isolate(processes);
    cluster_.advance_time(1min);
    cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
    gateway_.get_process().pause();
    cluster_.advance_time(1min);
    return partition_id;
  }

  void expect_refused_deletion() {
    cluster_.advance_time(10s);
    Timer resumption(cluster_.get_simulation(), [&] { gateway_.get_process().resume(); });
    resumption.start_after(10s);
    EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)),
                has_error(StatusCode::kFailedPrecondition, "is attached"));
  }

  // Returns three of the six voters.
  std::vector<SimulatedServer*> list_voters_without_replica() {
    std::vector<SimulatedServer*> servers;
    const proto::PoolStatus pool = cluster_.get_pool_status(pool_id_);
    for (const proto::ServerRef& voter : pool.voters()) {
      SimulatedServer* server = &cluster_.get_server(voter.name());
      if (std::ranges::count(replicas_, server) == 0) servers.push_back(server);
    }
    return servers;
  }

  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
};

TEST_F(ChangeOfManager, DelaysADeletionAfterThePredecessorSawASilentMajority) {
  const PartitionId partition_id =
      attach_behind_partition({&replicas_[0]->get_process(), &replicas_[1]->get_process()});
  SimulatedServer& manager = cluster_.get_server(cluster_.run_task(admin_.get_pool("db")).value().manager());
  manager.crash();
  cluster_.get_network().heal(partition_id);
  for (const int index : {0, 1}) {
    replicas_[index]->crash();
    replicas_[index]->start();
  }
  manager.start();
  expect_refused_deletion();
}

TEST_F(ChangeOfManager, DelaysADeletionAfterTheVotersHadNoQuorum) {
  const std::vector<SimulatedServer*> voters = list_voters_without_replica();
  for (SimulatedServer* voter : voters) voter->crash();
  cluster_.advance_time(1min);
  cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  gateway_.get_process().pause();
  cluster_.advance_time(1s);
  for (SimulatedServer* voter : voters) voter->start();
  expect_refused_deletion();
}

TEST_F(ChangeOfManager, DelaysADeletionAfterAllVotersHaveRestartedAtOnce) {
  for (SimulatedServer* voter : list_voters_without_replica()) voter->crash();
  cluster_.advance_time(1min);
  cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  gateway_.get_process().pause();
  for (SimulatedServer& server : cluster_.get_servers()) restart_server(server);
  expect_refused_deletion();
}

TEST_F(ChangeOfManager, DoesNotDelayADeletionAfterTheCrashOfOneServer) {
  cluster_.get_server(cluster_.get_pool_status(pool_id_).manager()).crash();
  const TimePoint start_time = cluster_.get_simulation().get_time();
  EXPECT_OK(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)));
  EXPECT_LT(cluster_.get_simulation().get_time() - start_time, 15s);
}

TEST_F(ShardMajority, BlocksAPoolDeletionForAClientThatAttachesBehindAPartition) {
  SimulatedGateway& gateway = cluster_.get_gateways().front();
  cluster_.get_network().isolate({&gateway.get_process(), &replicas_[0]->get_process(), &replicas_[1]->get_process()});
  cluster_.advance_time(1min);
  cluster_.run_task(gateway.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  ASSERT_OK(cluster_.read_block(pool_id_, 0));
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db")),
              has_error(StatusCode::kFailedPrecondition, replicas_[0]->get_name()));
}

TEST_F(ShardMajority, DelaysADeletionUntilItsClientsCanHaveReported) {
  SimulatedGateway& gateway = cluster_.get_gateways().front();
  const PartitionId partition_id = cluster_.get_network().isolate(
      {&gateway.get_process(), &replicas_[0]->get_process(), &replicas_[1]->get_process()});
  cluster_.advance_time(1min);
  cluster_.run_task(gateway.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  cluster_.advance_time(1min);
  EXPECT_FALSE(cluster_.run_task(admin_.get_volume_details("db", kDefaultVolumeName))->attachments.has_value());
  gateway.get_process().pause();
  cluster_.advance_time(1min);
  cluster_.get_network().heal(partition_id);
  cluster_.advance_time(10s);
  Timer resumption(cluster_.get_simulation(), [&] { gateway.get_process().resume(); });
  resumption.start_after(10s);
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)),
              has_error(StatusCode::kFailedPrecondition, "is attached"));
}

// The servers see the same refused connections if the replicas run behind a firewall that rejects packets.
TEST_F(ShardMajority, BlocksAPoolDeletionAlthoughEveryReplicaRefusesConnections) {
  for (const int index : {0, 1}) replicas_[index]->crash();
  cluster_.advance_time(10s);  // The group replaces these voters.
  replicas_[2]->crash();
  cluster_.advance_time(10s);
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db")), has_error(StatusCode::kFailedPrecondition, "--force"));
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)), is_unconfirmed());
  const auto create_pool = [&] { return cluster_.run_task(admin_.create_pool("db", PoolOptions().to_target())); };
  EXPECT_THAT(create_pool(), has_error(StatusCode::kFailedPrecondition, "still holds the name"));
  for (const int index : {0, 1}) replicas_[index]->start();
  cluster_.advance_time(10s);
  ASSERT_OK(create_pool());
  ASSERT_OK(cluster_.run_task(admin_.create_volume("db", kDefaultVolumeName, kMiB)));

  // Only the former replicas run, including the one that has missed the deletion.
  for (SimulatedServer& server : cluster_.get_servers()) server.crash();
  for (SimulatedServer* replica : replicas_) replica->start();
  cluster_.advance_time(20s);
  cluster_.refresh_join_addresses();
  cluster_.add_gateway();
  EXPECT_NE(cluster_.read_block(pool_id_, 0, 1).value_or(Block()), make_block(1));
}

TEST_F(ShardMajority, BlocksDeletionsAlthoughItsServersRunWithEmptyDisks) {
  for (const int index : {0, 1}) {
    replicas_[index]->crash();
    replicas_[index]->get_device().restore_image({});
    replicas_[index]->start();
  }
  cluster_.advance_time(30s);
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName)),
              has_error(StatusCode::kFailedPrecondition, "--force"));
  EXPECT_THAT(cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName, /*is_forced=*/true)), is_unconfirmed());
  EXPECT_THAT(cluster_.run_task(admin_.create_volume("db", kDefaultVolumeName, kBlockBytes)), is_unconfirmed());
  EXPECT_THAT(cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)), is_unconfirmed());
}

TEST_F(ShardMajority, MustStoreAChangeBeforeItIsConfirmed) {
  ASSERT_OK(cluster_.run_task(admin_.issue_credential("db", "old")));
  for (const int index : {0, 1}) replicas_[index]->crash();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(cluster_.run_task(admin_.create_volume("db", "new", kBlockBytes)), is_unconfirmed());
    EXPECT_THAT(cluster_.run_task(admin_.resize_volume("db", kDefaultVolumeName, 768 * kKiB)), is_unconfirmed());
    EXPECT_THAT(cluster_.run_task(admin_.issue_credential("db", "new")), is_unconfirmed());
    EXPECT_THAT(cluster_.run_task(admin_.revoke_credential("db", "old")), is_unconfirmed());
    EXPECT_THAT(set_target(cluster_, {.capacity_bytes = kMiB, .iops = 50}), is_unconfirmed());
  }
  replicas_[0]->start();
  cluster_.advance_time(3s);
  EXPECT_OK(cluster_.run_task(admin_.create_volume("db", "new", kBlockBytes)));
}

TEST_F(ShardMajority, IsNeededForAnAttachmentWithoutAManager) {
  replicas_[0]->crash();
  ASSERT_OK(resize_volume());
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (&server != replicas_[0]) server.crash();
  }
  replicas_[0]->start();
  cluster_.advance_time(20s);
  cluster_.refresh_join_addresses();
  EXPECT_THAT(cluster_.run_task(cluster_.add_gateway().open_volume("db", kDefaultVolumeName)),
              has_error(StatusCode::kUnavailable, "has no manager"));
}

TEST_F(ShardMajority, ServesANewGatewayAlthoughNoServerReachesAnother) {
  ProcessList separated;
  for (SimulatedServer& server : cluster_.get_servers()) {
    cluster_.get_network().partition({&server.get_process()}, separated);
    separated.push_back(&server.get_process());
  }
  cluster_.advance_time(20s);
  cluster_.add_gateway();
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value_or(Block()), make_block(1));
}

class ChangeInThreeRacks : public testing::Test {
 protected:
  ChangeInThreeRacks() {
    EXPECT_OK(cluster_.run_task(admin_.issue_credential("db", "old")));
    cluster_.advance_time(20s);
    manager_ = &cluster_.get_server(cluster_.run_task(admin_.get_pool("db")).value().manager());
    follower_ = &cluster_.get_servers()[manager_ == &cluster_.get_servers()[0] ? 1 : 0];
  }

  // Returns the warning.
  Result<std::string> create_volume(const std::string& name) {
    proto::CreateVolumeRequest request;
    request.set_pool_id(to_number(pool_id_));
    request.set_name(name);
    request.set_size_bytes(kBlockBytes);
    const auto response =
        cluster_.run_task(cluster_.get_admin_endpoint().call(manager_->get_options().listen_address, request, 20s));
    FEDPOOL_RETURN_IF_ERROR(response.status());
    return response->warning();
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .volume_bytes = kMiB / 2});
  admin::AdminClient& admin_ = cluster_.get_admin();
  SimulatedServer* manager_ = nullptr;
  SimulatedServer* follower_ = nullptr;
};

TEST_F(ChangeInThreeRacks, NeedsEveryRackForARevocationAndWarnsOtherwise) {
  EXPECT_EQ(create_volume("first").value(), "");
  follower_->crash();
  EXPECT_THAT(create_volume("second").value(), testing::HasSubstr("only 2 of 3 racks"));
  EXPECT_THAT(cluster_.run_task(admin_.revoke_credential("db", "old")), is_unconfirmed());
  EXPECT_TRUE(cluster_.run_task(admin_.list_credentials("db")).value().empty());
  follower_->start();
  cluster_.advance_time(5s);
  EXPECT_THAT(cluster_.run_task(admin_.revoke_credential("db", "old")), has_error(StatusCode::kNotFound, "old"));
}

TEST_F(ChangeInThreeRacks, WarnsHttpClients) {
  const rpc::ClusterSecret secret("secret");
  admin::StatusCache cache(cluster_.get_admin_process(), admin_);
  const auto get_warning = [&](const std::string& method, const std::string& path, const std::string& body = "") {
    const std::string token = admin::derive_token(secret.get_primary_key(), admin::Role::kAdministrator);
    admin::HttpResponse response = cluster_.run_task(admin::handle_http_request(
        admin_, cache, secret, {method, "/api/v1/pools/db" + path, "Bearer " + token, body}));
    EXPECT_LT(response.status_code, 300) << response.body;
    return response.headers.try_emplace("Fedpool-Warning", "absent").first->second;
  };
  EXPECT_EQ(get_warning("PUT", "/volumes/first", R"({"size_bytes": 4096})"), "absent");
  follower_->crash();
  const auto is_warning = testing::HasSubstr("only 2 of 3 racks");
  EXPECT_THAT(get_warning("PUT", "/volumes/second", R"({"size_bytes": 4096})"), is_warning);
  EXPECT_THAT(get_warning("PUT", "/volumes/second", R"({"size_bytes": 4096})"), is_warning) << "a repetition";
  EXPECT_THAT(get_warning("PATCH", "/volumes/second", R"({"size_bytes": 8192})"), is_warning);
  EXPECT_THAT(get_warning("DELETE", "/volumes/second"), is_warning);
  EXPECT_THAT(get_warning("PUT", "/credentials/new"), is_warning);
  EXPECT_THAT(get_warning("PATCH", "", R"({"iops": 50})"), is_warning);
  EXPECT_THAT(get_warning("DELETE", ""), is_warning);
}

TEST(PoolCreation, WaitsForASecondVoterBeyondSeveralFailureDetections) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  SimulatedServer& founder = cluster.get_servers()[0];
  const std::array others = {&cluster.get_servers()[1], &cluster.get_servers()[2]};
  proto::StartPoolRequest start;
  start.mutable_request()->set_request_id(1);
  start.mutable_request()->set_name("db");
  *start.mutable_request()->mutable_target() = PoolOptions().to_target();
  std::optional<Status> status;
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    status = (co_await cluster.get_admin_endpoint().call(founder.get_options().listen_address, start, 30s)).status();
  });
  const auto has_pool_group = [&] { return founder.get_instance()->get_group_host().get_group_count() > 1; };
  ASSERT_TRUE(cluster.wait_until(has_pool_group, 5s, 0s));
  for (SimulatedServer* server : others) server->pause();
  cluster.advance_time(7s);
  for (SimulatedServer* server : others) server->resume();
  EXPECT_TRUE(cluster.wait_until([&] { return status.has_value(); }, 1min));
  EXPECT_OK(status.value_or(absl::DeadlineExceededError("the creation has not ended")));
}

}  // namespace
}  // namespace fedpool::simulation
