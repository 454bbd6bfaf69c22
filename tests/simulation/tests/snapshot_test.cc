// The control plane of snapshots, with task runners that keep the control blocks in memory.

#include "pool/snapshots/snapshot_commands.h"
#include "pool/snapshots/task_poller.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"
#include "rpc/endpoint_factory.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using proto::SnapshotTask;
using proto::VolumeSnapshot;
using replication::ControlBlock;
using testing::ElementsAre;
using testing::IsEmpty;
using CreateResult = Result<proto::CreateSnapshotRequest::Response>;

// What all fake runners share.
struct FakeShards {
  struct Run {
    std::string runner_name;
    SnapshotTask task;
  };

  std::map<std::pair<uint32_t, uint32_t>, ControlBlock> blocks;  // By volume_id and shard_index.
  std::vector<Run> runs;
  uint64_t last_sequence = 0;
  // Called before each shard.
  std::function<Status(const Run&)> inject_failure = [](const Run&) { return Status(); };
  std::function<bool(const Run&)> is_paused = [](const Run&) { return false; };
};

std::vector<VolumeSnapshot> list_unexpired_snapshots(const proto::VolumeLayout& volume) {
  std::vector snapshots(volume.snapshots().begin(), volume.snapshots().end());
  std::erase_if(snapshots, [](const VolumeSnapshot& snapshot) { return snapshot.state() == VolumeSnapshot::EXPIRED; });
  return snapshots;
}

class FakeRunner final : public pool::TaskRunner {
 public:
  Task<Result<pool::RollbackGrowth>> measure_rollback(const proto::SnapshotTask& /*task*/) override {
    co_return absl::UnimplementedError("the fake shards have no contents");
  }
  Task<Result<pool::VolumeInspection>> inspect_volume(const SnapshotTask& task) override {
    pool::VolumeInspection inspection;
    for (const uint32_t shard_index : replication::list_volume_shards(task.volumes(0))) {
      std::set<uint64_t>& snapshot_ids = inspection.visible_cuts[shard_index];
      for (const replication::Cut& cut : shards_.blocks[{task.volumes(0).volume_id(), shard_index}].get_cuts())
        snapshot_ids.insert(cut.snapshot_id);
    }
    co_return inspection;
  }
  FakeRunner(Runtime& runtime, FakeShards& shards, std::string name)
      : runtime_(runtime), shards_(shards), name_(std::move(name)) {}

  Task<Status> run_task(const SnapshotTask& task) override {
    const FakeShards::Run run = shards_.runs.emplace_back(name_, task);
    const Version version{1, ++shards_.last_sequence};
    for (const proto::VolumeLayout& volume : task.volumes()) {
      for (const uint32_t shard_index : replication::list_volume_shards(volume)) {
        do {
          co_await sleep_for(runtime_, 1ms);
        } while (shards_.is_paused(run));
        FEDPOOL_CO_RETURN_IF_ERROR(shards_.inject_failure(run));
        FEDPOOL_CO_RETURN_IF_ERROR(
            apply_task(task, volume, version, shards_.blocks[{volume.volume_id(), shard_index}]));
      }
    }
    co_return absl::OkStatus();
  }

 private:
  static Status apply_task(const SnapshotTask& task, const proto::VolumeLayout& volume, Version version,
                           ControlBlock& block) {
    ControlBlock::SnapshotIds snapshot_ids;
    for (const VolumeSnapshot& snapshot : list_unexpired_snapshots(volume)) snapshot_ids.insert(snapshot.snapshot_id());
    if (task.kind() == SnapshotTask::CUT)
      return block.add_cut(task.revision(), version, volume.slot_blocks(), snapshot_ids);
    block.apply_catalog(task.revision(), snapshot_ids);
    for (const ControlBlock original = block; const replication::Cut& cut : original.get_cuts())
      block.remove_cut(cut.snapshot_id);
    return absl::OkStatus();
  }

  Runtime& runtime_;
  FakeShards& shards_;
  std::string name_;
};

// Each name is VOLUME@SNAPSHOT.
proto::CreateSnapshotRequest make_request(PoolId pool_id, const std::vector<std::string>& names, uint64_t request_id) {
  proto::CreateSnapshotRequest request;
  request.set_pool_id(to_number(pool_id));
  request.set_request_id(request_id);
  for (const std::string& name : names) {
    proto::CreateSnapshotRequest::Target& target = *request.add_targets();
    target.set_volume_name(name.substr(0, name.find('@')));
    target.set_snapshot_name(name.substr(name.find('@') + 1));
  }
  return request;
}

consensus::LeaderClient make_manager_client(SimulatedCluster& cluster, PoolId pool_id, Runtime& runtime,
                                            rpc::Endpoint& endpoint) {
  std::vector<proto::ServerRef> servers;
  for (SimulatedServer& server : cluster.get_servers())
    servers.emplace_back().set_address(server.get_options().listen_address);
  return {runtime, endpoint, consensus::GroupId{to_number(pool_id)}, std::move(servers)};
}

// A host with a gateway credential, which polls for the tasks of one volume.
struct PollingGateway {
  PollingGateway(SimulatedCluster& cluster, PoolId pool_id, FakeShards& shards, VolumeId volume_id)
      : process(cluster.get_simulation().add_process("host")),
        endpoint(rpc::create_endpoint(process, {.secret = make_credential(cluster)}).value()),
        manager(make_manager_client(cluster, pool_id, process, *endpoint)),
        runner(process, shards, "gateway"),
        poller(process, *endpoint, manager, pool_id, runner, [volume_id] { return std::vector{volume_id}; }) {
    cluster.advance_time(1s);
  }

  static rpc::ClusterSecret make_credential(SimulatedCluster& cluster) {
    const rpc::ClusterSecret& secret = cluster.get_servers().front().get_options().secret;
    return rpc::ClusterSecret(rpc::make_gateway_credential(secret.get_primary_key(), {"host"}));
  }

  SimulatedProcess& process;
  std::unique_ptr<rpc::Endpoint> endpoint;
  consensus::LeaderClient manager;
  FakeRunner runner;
  pool::TaskPoller poller;
};

// A pool with the volumes "a" and "b".
class SnapshotCluster {
 public:
  static constexpr uint64_t kVolumeBytes = 16 * kMiB;

  explicit SnapshotCluster(ClusterOptions options = {.rack_count = 3, .servers_per_rack = 3},
                           const PoolOptions& pool = {.capacity_bytes = 256 * kMiB, .volume_bytes = 0},
                           uint64_t volume_bytes = kVolumeBytes)
      : cluster(add_runners(std::move(options))), pool_id(cluster.create_pool(pool)) {
    for (const char* name : {"a", "b"}) EXPECT_OK(cluster.run_task(admin.create_volume("db", name, volume_bytes)));
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_manager(Request request) {
    auto manager = make_manager_client(cluster, pool_id, cluster.get_admin_process(), cluster.get_admin_endpoint());
    co_return co_await manager.call_leader(std::move(request), 1min);
  }

  CreateResult create_snapshots(const std::vector<std::string>& names) {
    return cluster.run_task(call_manager(make_request(pool_id, names, ++request_count)));
  }

  // Returns once a runner has started the cut.
  void start_creation(const std::vector<std::string>& names) {
    const size_t run_count = shards.runs.size();
    background_result.reset();
    tasks.spawn([this, request = make_request(pool_id, names, ++request_count)]() -> Task<> {
      background_result = co_await call_manager(request);
    });
    ASSERT_TRUE(cluster.wait_until([&] { return shards.runs.size() > run_count; }, 10s, 1ms));
  }

  CreateResult finish_creation() {
    EXPECT_TRUE(cluster.wait_until([&] { return background_result.has_value(); }, 2min));
    return background_result.value();
  }

  [[nodiscard]] proto::DeleteSnapshotRequest make_deletion(const std::string& volume_name,
                                                           const std::string& name) const {
    proto::DeleteSnapshotRequest request;
    request.set_pool_id(to_number(pool_id));
    request.set_volume_name(volume_name);
    request.set_snapshot_name(name);
    return request;
  }

  Status delete_snapshot(const std::string& volume_name, const std::string& name) {
    return cluster.run_task(call_manager(make_deletion(volume_name, name))).status();
  }

  proto::VolumeLayout get_volume(const std::string& name) {
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    const auto volume = std::ranges::find(layout.volumes(), name, &proto::VolumeLayout::name);
    return volume != layout.volumes().end() ? *volume : proto::VolumeLayout();
  }

  // A name that is not READY has a trailing "?".
  std::vector<std::string> list_snapshots(const std::string& volume_name) {
    std::vector<std::string> names;
    for (const proto::VolumeLayout volume = get_volume(volume_name); const auto& snapshot : volume.snapshots())
      names.push_back(snapshot.name() + (snapshot.state() == VolumeSnapshot::READY ? "" : "?"));
    return names;
  }

  // Whether every shard that had the volume from the start has exactly the cuts of the READY records, each with the
  // same version in all of them, and nothing remains to be cleaned.
  bool are_shards_consistent() {
    std::map<uint64_t, Version> versions;
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    for (const proto::VolumeLayout& volume : layout.volumes()) {
      if (volume.cleaned_revision() < volume.removal_revision()) return false;
      for (const uint32_t shard_index : replication::list_shard_indices(volume.segments(0))) {
        const auto is_match = [&](const replication::Cut& cut, const VolumeSnapshot& snapshot) {
          return cut.snapshot_id == snapshot.snapshot_id() && cut.state == replication::CutState::kVisible &&
                 snapshot.state() == VolumeSnapshot::READY &&
                 versions.try_emplace(cut.snapshot_id, cut.version).first->second == cut.version;
        };
        if (!std::ranges::equal(shards.blocks[{volume.volume_id(), shard_index}].get_cuts(),
                                list_unexpired_snapshots(volume), is_match))
          return false;
      }
    }
    return !layout.volumes().empty();
  }

  bool wait_for_cleanup() {
    return cluster.wait_until([&] { return are_shards_consistent(); }, 3min, 100ms);
  }

  // Runs every earlier task again, as a runner that was paused for all that time would.
  void replay_tasks() {
    FakeRunner runner(cluster.get_admin_process(), shards, "duplicate");
    for (const FakeShards::Run& run : std::vector(shards.runs))
      cluster.run_task(runner.run_task(run.task)).IgnoreError();
  }

  [[nodiscard]] std::vector<FakeShards::Run> list_cuts() const {
    std::vector<FakeShards::Run> runs = shards.runs;
    std::erase_if(runs, [](const auto& run) { return run.task.kind() != SnapshotTask::CUT; });
    return runs;
  }

  [[nodiscard]] std::vector<std::string> list_cut_runners() const {
    std::vector<std::string> names;
    std::ranges::transform(list_cuts(), std::back_inserter(names), &FakeShards::Run::runner_name);
    return names;
  }

  void pause_runners(bool is_paused = true) {
    shards.is_paused = [is_paused](const auto& /*run*/) { return is_paused; };
  }

  PollingGateway make_gateway() { return {cluster, pool_id, shards, VolumeId{get_volume("a").volume_id()}}; }

  FakeShards shards;
  LoadedCluster cluster;
  admin::AdminClient& admin = cluster.get_admin();
  PoolId pool_id;
  uint64_t request_count = 0;
  std::optional<CreateResult> background_result;
  TaskScope tasks;

 private:
  ClusterOptions add_runners(ClusterOptions options) {
    options.configure_server = [this](size_t /*index*/, server::ServerOptions& server, ServerHardware& /*hardware*/) {
      server.factories.make_task_runner = [this](Runtime& runtime, const server::ServerOptions& /*options*/) {
        return std::make_unique<FakeRunner>(runtime, shards, "server");
      };
    };
    return options;
  }
};

class Snapshots : public testing::Test, public SnapshotCluster {};

TEST(SnapshotsWithoutARunner, AreUnimplementedAndChangeNothing) {
  SimulatedCluster cluster({.configure_server = [](size_t /*index*/, server::ServerOptions& server,
                                                   ServerHardware& /*hardware*/) { server.factories = {}; }});
  const PoolId pool_id = cluster.create_pool();
  const std::string volume = cluster.get_pool_layout(pool_id).volumes(0).SerializeAsString();
  auto manager = make_manager_client(cluster, pool_id, cluster.get_admin_process(), cluster.get_admin_endpoint());
  EXPECT_THAT(cluster.run_task(manager.call_leader(make_request(pool_id, {"disk@first"}, 1), 10s)),
              has_error(StatusCode::kUnimplemented, "snapshots are not implemented"));
  EXPECT_EQ(cluster.get_pool_layout(pool_id).volumes(0).SerializeAsString(), volume);
}

TEST_F(Snapshots, AreCreatedTogetherAndDeletedInAnyOrder) {
  ASSERT_GT(replication::list_volume_shards(get_volume("a")).size(), 1);
  for (const std::string name : {"1", "2", "3", "4"}) ASSERT_OK(create_snapshots({"a@" + name, "b@" + name}));
  EXPECT_EQ(shards.runs.size(), 4);
  EXPECT_TRUE(are_shards_consistent());
  for (const char* name : {"2", "4", "1"}) ASSERT_OK(delete_snapshot("a", name));
  EXPECT_THAT(delete_snapshot("a", "1"), has_error(StatusCode::kNotFound, "snapshot db/a@1 does not exist"));
  EXPECT_THAT(create_snapshots({"a@5", "b@1"}), has_error(StatusCode::kAlreadyExists, "db/b@1"));
  EXPECT_THAT(list_snapshots("a"), ElementsAre("3"));
  EXPECT_THAT(list_snapshots("b"), ElementsAre("1", "2", "3", "4"));
  ASSERT_TRUE(wait_for_cleanup());
  replay_tasks();
  EXPECT_TRUE(are_shards_consistent());

  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "b", /*is_forced=*/true)));
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "b", kVolumeBytes)));
  EXPECT_THAT(list_snapshots("b"), IsEmpty());
}

TEST_F(Snapshots, ThatAreHeldBlockEveryDeletion) {
  proto::SetSnapshotHoldRequest hold;
  hold.set_pool_id(to_number(pool_id));
  hold.set_volume_name("a");
  hold.set_is_held(true);
  EXPECT_THAT(cluster.run_task(call_manager(hold)), has_error(StatusCode::kNotFound, "db/a has no snapshot_id=0"));
  hold.set_snapshot_id(create_snapshots({"a@1"}).value().snapshot_id());
  ASSERT_OK(cluster.run_task(call_manager(hold)));
  const auto is_refused = has_error(StatusCode::kFailedPrecondition, "snapshot db/a@1 is held");
  EXPECT_THAT(delete_snapshot("a", "1"), is_refused);
  EXPECT_THAT(cluster.run_task(admin.delete_volume("db", "a", /*is_forced=*/true)), is_refused);
  EXPECT_THAT(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)), is_refused);
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1"));
  hold.set_is_held(false);
  ASSERT_OK(cluster.run_task(call_manager(hold)));
  EXPECT_OK(delete_snapshot("a", "1"));
}

TEST_F(Snapshots, StayHeldAfterALateCopyOfAnEarlierRelease) {
  proto::SetSnapshotHoldRequest release;
  release.set_pool_id(to_number(pool_id));
  release.set_volume_name("a");
  release.set_snapshot_id(create_snapshots({"a@1"}).value().snapshot_id());
  release.set_request_id(77);
  ASSERT_OK(cluster.run_task(call_manager(release)));
  ASSERT_OK(cluster.run_task(admin.set_snapshot_hold({"db", "a", "", "1"}, true)));
  ASSERT_OK(cluster.run_task(call_manager(release)));
  EXPECT_TRUE(get_volume("a").snapshots(0).is_held());
}

TEST_F(Snapshots, HaveAnAllowanceFromBeforeTheCutUntilTheirDeletion) {
  const auto sum_allowances = [&] {
    uint64_t byte_count = 0;
    for (SimulatedServer& server : cluster.get_servers()) {
      for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants())
        byte_count += grant.is_standby() ? 0 : grant.snapshot_bytes();
    }
    return byte_count;
  };
  const uint64_t granted_bytes = cluster.get_pool_status(pool_id).granted_bytes();
  start_creation({"a@1"});
  EXPECT_EQ(sum_allowances(), 3 * kVolumeBytes);
  ASSERT_OK(finish_creation());
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).snapshot_granted_bytes(), kVolumeBytes);
  EXPECT_EQ(cluster.get_pool_status(pool_id).granted_bytes(), granted_bytes + 3 * kVolumeBytes);
  // The allowance takes nothing from the volumes, and survives a change of the target and of the manager.
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "rest", 256 * kMiB - 2 * kVolumeBytes)));
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 256 * kMiB, .iops = 2000}));
  reboot_server(*cluster.find_manager(pool_id));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
  EXPECT_EQ(sum_allowances(), 3 * kVolumeBytes);
  ASSERT_OK(delete_snapshot("a", "1"));
  EXPECT_TRUE(cluster.wait_until([&] { return sum_allowances() == 0; }, 5s));
}

TEST(SnapshotsOnSoldOutServers, AreRefusedAndChangeNothing) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 1}, {.capacity_bytes = 180 * kMiB, .volume_bytes = 0},
                       90 * kMiB);
  EXPECT_THAT(test.create_snapshots({"a@1", "b@1"}),
              has_error(StatusCode::kResourceExhausted, "no snapshot was taken"));
  EXPECT_THAT(test.list_snapshots("a"), IsEmpty());
  EXPECT_THAT(test.list_cuts(), IsEmpty());
  ASSERT_TRUE(wait_for_state(test.cluster, test.pool_id, proto::POOL_STATE_HEALTHY, "", 5s));
  test.cluster.advance_time(5s);
  EXPECT_EQ(test.cluster.get_pool_status(test.pool_id).granted_bytes(), 3 * 180 * kMiB);

  for (const char* rack : {"rack-0", "rack-1", "rack-2"}) test.cluster.add_server(rack);
  test.cluster.advance_time(10s);
  EXPECT_OK(test.create_snapshots({"a@1", "b@1"}));
}

TEST(SnapshotsInAShardThatLosesWrites, Expire) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2}, {.copy_count = 1, .volume_bytes = 0});
  ASSERT_OK(test.create_snapshots({"a@1"}));
  const proto::PoolLayout layout = test.cluster.get_pool_layout(test.pool_id);
  const uint32_t shard_index = replication::list_volume_shards(test.get_volume("a")).front();
  SimulatedServer& server =
      test.cluster.get_server(layout.shards(static_cast<int>(shard_index)).replicas(0).server().name());
  test.cluster.retire_server(server);
  test.cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(test.cluster, {server.get_name()}));
  EXPECT_EQ(test.get_volume("a").snapshots(0).state(), VolumeSnapshot::EXPIRED);
  EXPECT_OK(test.create_snapshots({"a@2"}));
}

// A gateway may be of 0.5.0.
TEST(SnapshotsInAShardThatLosesWrites, AreCleanedByTheServer) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2}, {.copy_count = 1, .volume_bytes = 0});
  ASSERT_OK(test.create_snapshots({"a@1"}));
  const PollingGateway gateway = test.make_gateway();
  const proto::PoolLayout layout = test.cluster.get_pool_layout(test.pool_id);
  const uint32_t shard_index = replication::list_volume_shards(test.get_volume("a")).front();
  SimulatedServer& server =
      test.cluster.get_server(layout.shards(static_cast<int>(shard_index)).replicas(0).server().name());
  test.cluster.retire_server(server);
  test.cluster.advance_time(20s);
  ASSERT_OK(remove_and_recover(test.cluster, {server.get_name()}));
  ASSERT_TRUE(test.wait_for_cleanup());
  EXPECT_EQ(test.shards.runs.at(1).task.kind(), SnapshotTask::CLEANUP);
  EXPECT_EQ(test.shards.runs.at(1).runner_name, "server");
}

TEST_F(Snapshots, DoNotDisturbATenant) {
  const PoolId loaded_id = cluster.create_loaded_pool({.name = "other"});
  pool_id = loaded_id;
  for (const std::string name : {"1", "2", "3"}) ASSERT_OK(create_snapshots({"disk@" + name}));
  ASSERT_OK(delete_snapshot("disk", "2"));
  ASSERT_TRUE(wait_for_cleanup());
  ASSERT_OK(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)));
  EXPECT_OK(cluster.verify_final_state());
}

TEST_F(Snapshots, AreCreatedOnceForCopiesOfARequest) {
  pause_runners();
  start_creation({"a@1"});
  std::optional<CreateResult> copy_result;
  const proto::CreateSnapshotRequest copy = make_request(pool_id, {"a@1"}, request_count);
  tasks.spawn([&]() -> Task<> { copy_result = co_await call_manager(copy); });
  EXPECT_THAT(delete_snapshot("a", "1"), has_error(StatusCode::kFailedPrecondition, "is being created"));
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1?"));
  pause_runners(false);
  const uint64_t snapshot_id = finish_creation().value().snapshot_id();
  ASSERT_TRUE(cluster.wait_until([&] { return copy_result.has_value(); }, 1s));
  EXPECT_EQ(copy_result.value().value().snapshot_id(), snapshot_id);
  EXPECT_EQ(shards.runs.size(), 1);
}

TEST_F(Snapshots, OfOneVolumeAreTakenInTurn) {
  ASSERT_OK(cluster.run_task(run_until_failure(cluster.get_admin_process(), 20, 20, [&](size_t index) -> Task<Status> {
    const std::vector names{fmt::format("a@{}", index), fmt::format("b@{}", index)};
    co_return (co_await call_manager(make_request(pool_id, {names.begin() + index % 2, names.end()}, 0))).status();
  })));
  EXPECT_EQ(shards.runs.size(), 20);
  EXPECT_TRUE(are_shards_consistent());
}

TEST_F(Snapshots, GetANewIdAfterAPartialCut) {
  int call_count = 0;
  shards.inject_failure = [&](const auto&) { return ++call_count == 2 ? absl::UnavailableError("silent") : Status(); };
  const CreateResult result = create_snapshots({"a@1", "b@1"});
  ASSERT_OK(result);
  ASSERT_EQ(list_cuts().size(), 2);
  EXPECT_GT(result->snapshot_id(), list_cuts().front().task.revision());
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, OutlastTheChangesOfTheOwnerDuringAMove) {
  const TimePoint end_time = cluster.get_simulation().get_time() + 3s;
  shards.inject_failure = [&](const auto&) {
    return cluster.get_simulation().get_time() < end_time ? absl::AbortedError("the owner changed") : Status();
  };
  EXPECT_OK(create_snapshots({"a@1", "b@1"}));
  EXPECT_LT(list_cuts().size(), 12);
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, LeaveNothingIfEveryAttemptFails) {
  int call_count = 0;
  shards.inject_failure = [&](const auto&) {
    return ++call_count % 2 == 0 ? absl::UnavailableError("silent") : Status();
  };
  EXPECT_THAT(create_snapshots({"a@1", "b@1"}), has_error(StatusCode::kAborted, "in 3 attempts: silent"));
  EXPECT_THAT(list_snapshots("a"), IsEmpty());
  cluster.advance_time(10s);
  EXPECT_FALSE(are_shards_consistent());
  shards.inject_failure = [](const auto&) { return Status(); };
  ASSERT_TRUE(wait_for_cleanup());
  replay_tasks();
  EXPECT_TRUE(are_shards_consistent());
}

TEST_F(Snapshots, AreRetakenAfterAResize) {
  pause_runners();
  start_creation({"a@1"});
  ASSERT_OK(cluster.run_task(admin.resize_volume("db", "a", 2 * kVolumeBytes)));
  pause_runners(false);
  ASSERT_OK(finish_creation());
  EXPECT_EQ(list_cuts().size(), 2);
  EXPECT_EQ(get_volume("a").snapshots(0).size_bytes(), 2 * kVolumeBytes);
}

TEST_F(Snapshots, FailTogetherIfAVolumeIsReplaced) {
  pause_runners();
  start_creation({"a@1", "b@1"});
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "b", /*is_forced=*/true)));
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "b", kVolumeBytes)));
  pause_runners(false);
  EXPECT_THAT(finish_creation(), has_error(StatusCode::kNotFound, "volume db/b does not exist"));
  EXPECT_THAT(list_snapshots("a"), IsEmpty());
  EXPECT_THAT(list_snapshots("b"), IsEmpty());
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, AreTakenByTheGatewayOfTheVolume) {
  const PollingGateway gateway = make_gateway();
  for (const char* name : {"a@1", "b@1"}) {
    const TimePoint start_time = gateway.process.get_time();
    ASSERT_OK(create_snapshots({name}));
    fmt::print("{} took {} us\n", name, (gateway.process.get_time() - start_time) / 1us);
    EXPECT_LT(gateway.process.get_time() - start_time, 100ms);
  }
  EXPECT_THAT(list_cut_runners(), ElementsAre("gateway", "server"));

  // A long task stays on a gateway that keeps polling.
  pause_runners();
  ASSERT_OK(delete_snapshot("a", "1"));
  cluster.advance_time(1min);
  pause_runners(false);
  ASSERT_TRUE(wait_for_cleanup());
  EXPECT_EQ(shards.runs.size(), 3);
  EXPECT_EQ(shards.runs.back().runner_name, "gateway");
}

TEST_F(Snapshots, CostAnIdleGatewayFewMessagesAndFollowTheManager) {
  const PollingGateway gateway = make_gateway();
  const auto count_segments = [&] { return cluster.get_network().get_sent_traffic(gateway.process).segment_count; };
  const uint64_t start_count = count_segments();
  cluster.advance_time(1min);
  fmt::print("segment_count={}\n", count_segments() - start_count);
  EXPECT_LE(count_segments() - start_count, 120);
  cluster.find_manager(pool_id)->pause();
  cluster.advance_time(15s);
  ASSERT_OK(create_snapshots({"a@1"}));
  EXPECT_THAT(list_cut_runners(), ElementsAre("gateway"));
}

TEST_F(Snapshots, AreTakenByTheServerIfTheGatewayIsPaused) {
  const PollingGateway gateway = make_gateway();
  gateway.process.pause();
  ASSERT_OK(create_snapshots({"a@1"}));
  ASSERT_OK(delete_snapshot("a", "1"));
  ASSERT_TRUE(wait_for_cleanup());
  gateway.process.resume();
  cluster.advance_time(10s);
  EXPECT_THAT(list_cut_runners(), ElementsAre("server", "gateway"));
  EXPECT_TRUE(are_shards_consistent());
}

TEST_F(Snapshots, GetANewIdIfTwoRunnersShareACut) {
  const PollingGateway gateway = make_gateway();
  start_creation({"a@1"});
  ASSERT_TRUE(cluster.wait_until([&] { return !shards.blocks.empty(); }, 1s, 100us));
  gateway.process.pause();
  const CreateResult result = finish_creation();
  gateway.process.resume();
  EXPECT_THAT(list_cut_runners(), ElementsAre("gateway", "server", "server"));
  EXPECT_GT(result.value().snapshot_id(), list_cuts()[1].task.revision());
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, AreTakenByTheServerIfTheGatewayNeverFinishes) {
  const PollingGateway gateway = make_gateway();
  shards.is_paused = [](const FakeShards::Run& run) { return run.runner_name == "gateway"; };
  ASSERT_OK(create_snapshots({"a@1"}));
  EXPECT_THAT(list_cut_runners(), ElementsAre("gateway", "gateway", "server"));
  pause_runners(false);
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, NeedTheClusterSecret) {
  ASSERT_OK(create_snapshots({"a@1"}));
  PollingGateway gateway = make_gateway();
  EXPECT_THAT(cluster.run_task(gateway.manager.call_leader(make_request(pool_id, {"a@2"}, 0), 10s)),
              has_error(StatusCode::kPermissionDenied));
  EXPECT_THAT(cluster.run_task(gateway.manager.call_leader(make_deletion("a", "1"), 10s)),
              has_error(StatusCode::kPermissionDenied));
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1"));
}

TEST_F(Snapshots, ThatArePendingOrDeletedAreCleanedByANewManager) {
  ASSERT_OK(create_snapshots({"a@1", "b@1"}));
  pause_runners();
  start_creation({"a@2"});
  ASSERT_OK(delete_snapshot("b", "1"));
  tasks.cancel_all();
  cluster.find_manager(pool_id)->crash();
  EXPECT_TRUE(cluster.wait_until([&] { return list_snapshots("a") == std::vector<std::string>{"1"}; }, 10s));
  pause_runners(false);
  ASSERT_TRUE(wait_for_cleanup());
  replay_tasks();
  EXPECT_TRUE(are_shards_consistent());
}

TEST_F(Snapshots, AreNotCompletedByADeposedManager) {
  pause_runners();
  start_creation({"a@1"});
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  manager.pause();
  pause_runners(false);
  const uint64_t snapshot_id = finish_creation().value().snapshot_id();
  manager.resume();
  cluster.advance_time(10s);
  EXPECT_GT(snapshot_id, list_cuts().front().task.revision());
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1"));
  EXPECT_TRUE(wait_for_cleanup());
}

TEST_F(Snapshots, AreNeitherConfirmedNorCutNorCleanedWhileAMajorityOfAShardIsSilent) {
  ASSERT_OK(create_snapshots({"b@1"}));
  pause_runners();
  start_creation({"a@1"});
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (std::ranges::count(voters, &server) == 0) server.pause();
  }
  pause_runners(false);
  EXPECT_THAT(finish_creation(), has_error(StatusCode::kUnknown, "recorded but not confirmed"));
  EXPECT_THAT(create_snapshots({"a@1"}), has_error(StatusCode::kUnknown, "recorded but not confirmed"));
  EXPECT_THAT(create_snapshots({"a@2"}), has_error(StatusCode::kFailedPrecondition, "no snapshot was taken"));
  EXPECT_THAT(delete_snapshot("b", "1"), has_error(StatusCode::kUnknown, "recorded but not confirmed"));
  cluster.advance_time(10s);
  EXPECT_EQ(shards.runs.size(), 2);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (std::ranges::count(voters, &server) == 0) server.resume();
  }
  ASSERT_TRUE(wait_for_cleanup());
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1"));
}

TEST_F(Snapshots, SurviveAPowerLossOfEveryServer) {
  for (SimulatedServer& server : cluster.get_servers()) {
    server.get_options().trusts_host_record = true;
    restart_server(server);
    cluster.advance_time(5s);
  }
  ASSERT_OK(create_snapshots({"a@1", "b@1"}));
  ASSERT_OK(create_snapshots({"a@2"}));
  pause_runners();
  start_creation({"b@2"});
  tasks.cancel_all();
  ASSERT_OK(delete_snapshot("a", "1"));
  for (SimulatedServer& server : cluster.get_servers()) reboot_server(server);
  pause_runners(false);
  ASSERT_TRUE(wait_for_cleanup());
  EXPECT_THAT(list_snapshots("a"), ElementsAre("2"));
  EXPECT_THAT(list_snapshots("b"), ElementsAre("1"));
}

TEST_F(Snapshots, AreRebuiltFromTheMembersAfterTheLossOfEveryVoter) {
  ASSERT_OK(create_snapshots({"a@1", "b@1"}));
  pause_runners();
  start_creation({"b@2"});
  tasks.cancel_all();
  pause_runners(false);
  shards.is_paused = [](const FakeShards::Run& run) { return run.task.volumes(0).name() == "b"; };
  ASSERT_OK(create_snapshots({"a@2"}));
  VolumeSnapshot expected = get_volume("a").snapshots(1);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  std::vector<std::string> lost_names;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (std::ranges::count(voters, &server) > 0) {
      cluster.retire_server(server);
      lost_names.push_back(server.get_name());
    } else {
      restart_server(server);
    }
  }
  pause_runners(false);
  cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  ASSERT_TRUE(wait_for_cleanup());
  // The voters also had every copy of a shard.
  expected.set_state(VolumeSnapshot::EXPIRED);
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1?", "2?"));
  EXPECT_THAT(list_snapshots("b"), ElementsAre("1?"));
  EXPECT_EQ(get_volume("a").snapshots(1).SerializeAsString(), expected.SerializeAsString());
}

TEST(SnapshotsThatARebuildLoses, AreCleanedAndTheirIdsAreNotReused) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2}, {.volume_bytes = 0});
  LoadedCluster& cluster = test.cluster;
  ASSERT_OK(test.create_snapshots({"a@1"}));
  cluster.advance_time(5s);
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->crash();
  cluster.advance_time(5s);
  ASSERT_THAT(test.create_snapshots({"a@2"}), has_error(StatusCode::kUnknown, "only 2 of 3 racks"));
  ASSERT_THAT(test.list_snapshots("a"), ElementsAre("1", "2"));
  const uint64_t lost_id = test.list_cuts().back().task.revision();
  std::vector<std::string> lost_names;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (server.get_rack() == "rack-0") continue;
    server.crash();
    lost_names.push_back(server.get_name());
  }
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->start();
  cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  EXPECT_THAT(test.list_snapshots("a"), ElementsAre("1"));
  cluster.refresh_join_addresses();
  for (const char* rack : {"rack-1", "rack-2"}) cluster.add_server(rack);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(test.pool_id); }, 2min));
  ASSERT_TRUE(test.wait_for_cleanup());
  EXPECT_THAT(test.list_snapshots("a"), ElementsAre("1"));
  EXPECT_GT(test.create_snapshots({"a@2"}).value().snapshot_id(), lost_id);
}

// The members that remain may have missed a move, which no config shows.
TEST(SnapshotsWhoseCutARebuildLoses, ExpireAlone) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2}, {.volume_bytes = 0});
  LoadedCluster& cluster = test.cluster;
  ASSERT_OK(test.create_snapshots({"a@1"}));
  const auto [key, outdated_block] = *test.shards.blocks.begin();
  ASSERT_OK(test.create_snapshots({"a@2", "b@2"}));
  test.shards.blocks[key] = outdated_block;
  cluster.advance_time(5s);
  std::vector<std::string> lost_names;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (server.get_rack() == "rack-0") continue;
    cluster.retire_server(server);
    lost_names.push_back(server.get_name());
  }
  cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  cluster.advance_time(10s);
  EXPECT_THAT(test.list_snapshots("a"), ElementsAre("1", "2?"));
  EXPECT_THAT(test.list_snapshots("b"), ElementsAre("2"));
}

// A recovery from the absent rack would bring the record back.
TEST(DeletedSnapshots, AreFreedOnlyOnceEnoughRacksHaveStoredTheDeletion) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2}, {.volume_bytes = 0});
  LoadedCluster& cluster = test.cluster;
  ASSERT_OK(test.create_snapshots({"a@1"}));
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->crash();
  cluster.advance_time(15s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_snapshot({"db", "a", "", "1"})));
  cluster.advance_time(1min);
  EXPECT_EQ(test.shards.runs.back().task.kind(), SnapshotTask::CUT);
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->start();
  EXPECT_TRUE(test.wait_for_cleanup());
}

TEST_F(Snapshots, AreRefusedButCanBeDeletedWithoutMetadataSpace) {
  ASSERT_OK(create_snapshots({"a@1"}));
  for (int round = 0; round < 2; ++round) {
    for (SimulatedServer& server : cluster.get_servers()) {
      store::Store& store = server.get_instance()->get_store();
      store.reserve_metadata(fmt::format("filler/{}", round),
                             store.get_metadata_free_bytes(store::MetadataUse::kGrowth));
    }
    cluster.advance_time(1min);
  }
  EXPECT_THAT(create_snapshots({"a@2"}), has_error(StatusCode::kResourceExhausted, "of metadata space"));
  EXPECT_THAT(list_snapshots("a"), ElementsAre("1"));
  ASSERT_OK(delete_snapshot("a", "1"));
  EXPECT_TRUE(wait_for_cleanup());
}

TEST(SnapshotCost, DoesNotGrowWithTheVolumesOfThePool) {
  SnapshotCluster test({.rack_count = 3, .servers_per_rack = 2, .hardware = {.device_bytes = 2 * kTiB}},
                       {.capacity_bytes = 100 * kGiB, .volume_bytes = 0});
  LoadedCluster& cluster = test.cluster;
  const auto count_sent_bytes = [&] {
    uint64_t byte_count = 0;
    for (SimulatedServer& server : cluster.get_servers())
      byte_count += cluster.get_network().get_sent_traffic(server.get_process()).byte_count;
    return byte_count;
  };
  // Returns the median, because some cycles include periodic traffic.
  const auto measure_cycle_bytes = [&] {
    std::vector<uint64_t> byte_counts;
    for (int index = 0; index < 9; ++index) {
      const uint64_t start_bytes = count_sent_bytes();
      EXPECT_OK(test.create_snapshots({"a@1"}));
      EXPECT_OK(test.delete_snapshot("a", "1"));
      cluster.advance_time(50ms);
      byte_counts.push_back(count_sent_bytes() - start_bytes);
    }
    std::ranges::sort(byte_counts);
    return byte_counts[byte_counts.size() / 2];
  };
  const uint64_t first_bytes = measure_cycle_bytes();
  ASSERT_OK(
      cluster.run_task(run_until_failure(cluster.get_admin_process(), 2000, 32, [&](size_t index) -> Task<Status> {
        co_return (co_await test.admin.create_volume("db", fmt::format("volume-{}", index), 16 * kMiB)).status();
      })));
  const uint64_t last_bytes = measure_cycle_bytes();
  for (int index = 1; index < pool::kMaxSnapshotCount; ++index)
    ASSERT_OK(test.create_snapshots({fmt::format("a@daily-{}", index)}));
  fmt::print("sent_bytes={},{},{}\n", first_bytes, last_bytes, measure_cycle_bytes());
  EXPECT_LE(last_bytes, 1.25 * first_bytes);
  ASSERT_OK(test.create_snapshots({"a@1"}));
  EXPECT_THAT(test.create_snapshots({"a@2"}), has_error(StatusCode::kResourceExhausted, "maximum of 256 snapshots"));
}

class SnapshotsUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(SnapshotsUnderFaults, KeepEveryAcknowledgedChange) {
  SnapshotCluster test({.seed = GetParam(), .rack_count = 3, .servers_per_rack = 3});
  LoadedCluster& cluster = test.cluster;
  const PollingGateway gateway = test.make_gateway();
  Random random(GetParam());
  test.shards.inject_failure = [&](const auto&) { return random.draw_bool(0.02) ? absl::UnknownError("") : Status(); };
  test.shards.is_paused = [&](const auto&) { return random.draw_bool(0.95); };
  // By volume name. A request with an unknown outcome leaves its snapshot in neither.
  std::map<std::string, std::map<std::string, uint64_t>> created_ids;
  std::map<std::string, std::set<std::string>> absent_names;
  bool is_stopped = false;
  const auto run_client = [&](const std::vector<std::string> volume_names) -> Task<> {
    while (!is_stopped) {
      const uint64_t request_id = ++test.request_count;
      const std::string name = std::to_string(request_id);
      std::vector<std::string> targets;
      targets.reserve(volume_names.size());
      for (const std::string& volume_name : volume_names) targets.push_back(fmt::format("{}@{}", volume_name, name));
      const CreateResult result = co_await test.call_manager(make_request(test.pool_id, targets, request_id));
      for (const std::string& volume_name : volume_names) {
        auto& ids = created_ids[volume_name];
        if (absl::IsAborted(result.status())) absent_names[volume_name].insert(name);
        if (result.ok()) ids[name] = result->snapshot_id();
        if (ids.size() < 5) continue;
        const auto entry = ids.extract(std::next(ids.begin(), static_cast<int>(random.draw_below(ids.size()))));
        proto::DeleteSnapshotRequest deletion = test.make_deletion(volume_name, "");
        deletion.set_snapshot_id(entry.mapped());
        if ((co_await test.call_manager(deletion)).ok()) absent_names[volume_name].insert(entry.key());
      }
      co_await sleep_for(cluster.get_admin_process(), random.add_jitter(500ms));
    }
  };
  test.tasks.spawn(run_client({"a"}));
  test.tasks.spawn(run_client({"a", "b"}));
  for (int fault_index = 0; fault_index < 10; ++fault_index) {
    cluster.advance_time(random.add_jitter(3s));
    SimulatedServer* manager = cluster.find_manager(test.pool_id);
    if (manager == nullptr) continue;
    const uint64_t kind = random.draw_below(5);
    SimulatedProcess& process = kind % 2 == 0 ? manager->get_process() : gateway.process;
    if (kind < 2) {
      process.pause();
    } else if (kind < 4) {
      cluster.get_network().isolate({&process});
    } else {
      reboot_server(*manager);
    }
    cluster.advance_time(random.add_jitter(3s));
    if (kind < 2) process.resume();
    cluster.get_network().heal_all();
  }
  is_stopped = true;
  ASSERT_TRUE(cluster.wait_until([&] { return test.tasks.is_empty(); }, 3min));
  ASSERT_TRUE(test.wait_for_cleanup());
  test.replay_tasks();
  EXPECT_TRUE(test.are_shards_consistent());
  for (const auto& [volume_name, ids] : created_ids) {
    std::map<std::string, uint64_t> stored_ids;
    for (const proto::VolumeLayout volume = test.get_volume(volume_name); const auto& snapshot : volume.snapshots()) {
      stored_ids[snapshot.name()] = snapshot.snapshot_id();
      EXPECT_FALSE(absent_names[volume_name].contains(snapshot.name())) << snapshot.name();
    }
    EXPECT_THAT(stored_ids, testing::IsSupersetOf(ids));
    EXPECT_GE(absent_names[volume_name].size(), 5);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotsUnderFaults, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace fedpool::simulation
