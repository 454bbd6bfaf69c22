// Clusters whose volumes, pools or seals need more than the metadata maps hold.

#include "consensus/raft.pb.h"
#include "pool/state.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

// Each metadata map has the smallest capacity.
const ClusterOptions kSmallCluster{.rack_count = 4, .servers_per_rack = 1, .hardware = {.device_bytes = 16 * kMiB}};
const PoolOptions kSmallPool{.capacity_bytes = kMiB, .iops = 10, .p99 = 500ms};

std::string make_volume_name(int index) { return fmt::format("pvc-0b1c2d3e-4f50-6172-8394-a5b6c7d8{:04}", index); }

Status create_volumes(LoadedCluster& cluster, const std::string& pool_name, int count, uint64_t size_bytes) {
  for (int index = 0; index < count; ++index) {
    FEDPOOL_RETURN_IF_ERROR(
        cluster.run_task(cluster.get_admin().create_volume(pool_name, make_volume_name(index), size_bytes)).status());
  }
  return absl::OkStatus();
}

void fill_metadata(LoadedCluster& cluster, store::Store& store, uint64_t used_bytes) {
  while (store.get_metadata_used_bytes() + 32 < used_bytes) {
    const uint64_t value_bytes = std::min(used_bytes - store.get_metadata_used_bytes() - 32, 16 * kKiB);
    const std::string key = fmt::format("filler/{:09}", store.get_metadata_used_bytes());
    ASSERT_OK(cluster.run_task(store.commit_metadata({{key, std::string(value_bytes, 'x')}})));
  }
}

// Leaves `free_bytes` for `use` on every server.
void fill_all_servers(LoadedCluster& cluster, store::MetadataUse use, uint64_t free_bytes = 0) {
  for (const SimulatedServer& server : cluster.get_servers()) {
    store::Store& store = server.get_instance()->get_store();
    // A voter then compacts its log, which frees space.
    for (int round = 0; round < 2; ++round) {
      fill_metadata(cluster, store,
                    store.get_metadata_used_bytes() + store.get_metadata_free_bytes(use) + 32 - free_bytes);
      cluster.advance_time(1s);
    }
  }
}

// Grows each volume `step_count` times by one stripe per shard, and replaces a voter.
void expect_voter_replacement(LoadedCluster& cluster, PoolId pool_id, int volume_count, int step_count) {
  const uint64_t step_bytes = cluster.get_pool_status(pool_id).shard_count() * 64 * kKiB;
  ASSERT_OK(create_volumes(cluster, "db", volume_count, step_bytes));
  for (int step = 1; step <= step_count; ++step) {
    for (int index = 0; index < volume_count; ++index) {
      ASSERT_OK(
          cluster.run_task(cluster.get_admin().resize_volume("db", make_volume_name(index), (step + 1) * step_bytes)));
    }
  }
  SimulatedServer* voter = list_voters(cluster, pool_id).back();
  voter->crash();
  EXPECT_TRUE(
      cluster.wait_until([&] { return std::ranges::count(list_voters(cluster, pool_id), voter) == 0; }, 30s, 1s));
}

TEST(MetadataSpace, RefusesVolumesThatDoNotFit) {
  LoadedCluster cluster(kSmallCluster);
  const PoolId pool_id = cluster.create_pool(kSmallPool);
  cluster.create_pool({.name = "other", .capacity_bytes = 5 * kMiB, .iops = 10, .volume_bytes = 0});
  cluster.create_pool({.name = "empty", .capacity_bytes = kMiB, .iops = 10, .volume_bytes = 0});
  EXPECT_THAT(create_volumes(cluster, "other", 1024, kBlockBytes),
              has_error(StatusCode::kResourceExhausted, "of metadata space"));
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("other")));
  cluster.advance_time(40s);
  EXPECT_OK(create_volumes(cluster, "empty", 200, kBlockBytes));
}

TEST(IndexSpace, HoldsEveryAcceptedVolumeAndIsReturnedByADeletion) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1, .hardware = {.device_bytes = 32 * kMiB}});
  const PoolId pool_id =
      cluster.create_pool({.capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 500ms, .copy_count = 1, .volume_bytes = 0});
  const Buffer data = Buffer::copy_from(make_block(1));
  int volume_count = 0;
  Status status;
  for (;; ++volume_count) {
    const std::string name = fmt::format("v{}", volume_count);
    status = cluster.run_task(cluster.get_admin().create_volume("db", name, kBlockBytes)).status();
    if (!status.ok()) break;
    ASSERT_OK(cluster.run_task(cluster.get_gateways().front().write("db", name, 0, data))) << name;
  }
  EXPECT_THAT(status, has_error(StatusCode::kResourceExhausted, "more capacity to index its volumes"));
  EXPECT_GT(volume_count * 64 * kKiB, 29 * kMiB);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 5s));
  for (int index = 0; index < volume_count; ++index) {
    ASSERT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", fmt::format("v{}", index), /*is_forced=*/true)));
  }
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).granted_bytes(), 16 * kMiB);
}

TEST(MetadataSpace, RepairsEveryAcceptedPool) {
  ClusterOptions options = kSmallCluster;
  options.servers_per_rack = 2;
  // On the smallest disks, the directory would refuse first.
  options.hardware.device_bytes = 32 * kMiB;
  LoadedCluster cluster(options);
  std::vector<PoolId> pool_ids;
  Status status;
  while (status.ok()) {
    proto::PoolTarget target = kSmallPool.to_target();
    target.set_capacity_bytes(64 * kKiB);
    const std::string name = fmt::format("pool-{}", pool_ids.size());
    status = cluster.run_task(cluster.get_admin().create_pool(name, target)).status();
    if (status.ok()) pool_ids.push_back(PoolId{cluster.run_task(cluster.get_admin().get_pool(name)).value().pool_id()});
  }
  EXPECT_THAT(status, has_error(StatusCode::kResourceExhausted, "short of metadata space; add servers"));
  const auto is_converged = [&] {
    return std::ranges::all_of(pool_ids, std::bind_front(&LoadedCluster::is_pool_converged, &cluster));
  };
  // Each repair adds to the events of the pools.
  for (SimulatedServer& server : cluster.get_servers()) {
    server.crash();
    cluster.advance_time(10s);
    ASSERT_TRUE(cluster.wait_until(is_converged, 5min, 1s)) << server.get_name();
    server.start();
    cluster.advance_time(40s);
  }
}

// While a member is absent, the next request then adds a seal.
void restart_gateway(LoadedCluster& cluster) {
  cluster.get_gateways().front().crash();
  cluster.get_gateways().front().start();
  cluster.advance_time(1s);
}

constexpr int kSealedVolumeCount = 100;

void verify_sealed_volumes(LoadedCluster& cluster) {
  SimulatedGateway& gateway = cluster.get_gateways().front();
  for (int index = 0; index < kSealedVolumeCount; ++index) {
    VerifiedTenant tenant(gateway, "db", make_volume_name(index), kMiB);
    ASSERT_OK(cluster.run_task(tenant.verify_all_blocks(gateway))) << index;
  }
}

TEST(MetadataSpace, SealsOfAllVolumesFitAFullMap) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = {.device_bytes = 128 * kMiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 100 * kMiB, .volume_bytes = 0});
  ASSERT_OK(create_volumes(cluster, "db", kSealedVolumeCount, kMiB));
  fill_all_servers(cluster, store::MetadataUse::kOverflow);
  SimulatedServer& stopped = cluster.get_plain_member(pool_id);
  stopped.crash();
  cluster.advance_time(5s);
  verify_sealed_volumes(cluster);
  stopped.start();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
  verify_sealed_volumes(cluster);
}

TEST(MetadataSpace, SealsThatOutgrowTheirReservationStopWritesButNotReads) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .hardware = {.device_bytes = 16 * kMiB}});
  const PoolId pool_id = cluster.create_pool(kSmallPool);
  PoolOptions other_options = kSmallPool;
  other_options.name = "other";
  const PoolId other_id = cluster.create_pool(other_options);
  fill_all_servers(cluster, store::MetadataUse::kOverflow);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedGateway& gateway = cluster.get_gateways().front();
  SimulatedServer& absent = cluster.get_server(config.replicas(0).server().name());
  // Only the gateway misses the replica, so no repair ends the seals.
  const PartitionId partition = cluster.get_network().partition({&gateway.get_process()}, {&absent.get_process()});
  uint8_t value = 1;
  for (; cluster.write_block(pool_id, 0, make_block(value)).ok(); ++value) {
    ASSERT_LT(value, 200);
    restart_gateway(cluster);
    ASSERT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(value));
  }
  EXPECT_GT(value, 10);
  EXPECT_OK(cluster.write_block(other_id, 0, make_block(1)));
  const Result<Block> block = cluster.read_block(pool_id, 0);
  ASSERT_OK(block);
  EXPECT_THAT(*block, testing::AnyOf(make_block(value - 1), make_block(value)));
  for (int count = 0; count < 100; ++count) {
    restart_gateway(cluster);
    ASSERT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), *block) << count;
  }
  cluster.get_network().heal(partition);
  cluster.advance_time(5s);
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(0)));
}

TEST(MetadataSpace, SealsLeaveRoomForOtherPoolsAndRepairs) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1, .hardware = {.device_bytes = 128 * kMiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 100 * kMiB, .volume_bytes = 0});
  ASSERT_OK(create_volumes(cluster, "db", 100, kMiB));
  const PoolId other_id = cluster.create_pool({.name = "other", .capacity_bytes = kMiB, .iops = 10, .p99 = 500ms});
  for (const SimulatedServer& server : cluster.get_servers()) {
    store::Store& store = server.get_instance()->get_store();
    fill_metadata(cluster, store, store.get_metadata_space_bytes() * 2 / 3);
  }
  SimulatedServer& stopped = cluster.get_plain_member(other_id);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = stopped.get_rack()}, 5min)));
  stopped.crash();
  cluster.advance_time(5s);
  verify_sealed_volumes(cluster);
  EXPECT_OK(cluster.write_block(other_id, 0, make_block(1)));
  const auto is_repaired = [&] { return cluster.is_pool_converged(pool_id) && cluster.is_pool_converged(other_id); };
  EXPECT_TRUE(cluster.wait_until(is_repaired, 7min, 1s));
  verify_sealed_volumes(cluster);
}

TEST(MetadataSpace, PoolLeavesAFullServerForANewVolume) {
  for (const std::string rack : {"rack-0", "further-rack"}) {
    LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .hardware = {.device_bytes = 128 * kMiB}});
    SimulatedServer* full_server = &cluster.add_server(rack);
    cluster.advance_time(5s);
    const PoolId pool_id = cluster.create_pool({.capacity_bytes = 8 * kMiB, .iops = 10, .volume_bytes = kMiB});
    cluster.advance_time(40s);
    if (rack == "rack-0") full_server = list_voters(cluster, pool_id).front();
    store::Store& store = full_server->get_instance()->get_store();
    fill_metadata(cluster, store, store.get_metadata_space_bytes() * 4 / 5);
    cluster.advance_time(50s);
    EXPECT_OK(create_volumes(cluster, "db", 3, kMiB)) << rack;
    EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 30s)) << rack;
  }
}

// Five voters in three racks do not recover from a power loss without one rack.
TEST(MetadataSpace, PoolRegainsItsSixthVoterSoonAfterItHasLeftAFullServer) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .hardware = {.device_bytes = 128 * kMiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 8 * kMiB, .iops = 10, .volume_bytes = kMiB});
  store::Store& store = list_voters(cluster, pool_id).back()->get_instance()->get_store();
  fill_metadata(cluster, store, store.get_metadata_space_bytes() * 3 / 5);
  cluster.advance_time(50s);
  for (const std::string name : {"first", "second"}) {
    ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", name, kMiB)));
    ASSERT_EQ(list_voters(cluster, pool_id).size(), 5);
    ASSERT_TRUE(cluster.wait_until([&] { return list_voters(cluster, pool_id).size() == 6; }, 2min, 1s));
    cluster.advance_time(50s);
  }
}

TEST(MetadataSpace, ReplicaWithoutSpaceForItsSealsMoves) {
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1, .hardware = {.device_bytes = 128 * kMiB}});
  const PoolId pool_id = cluster.create_pool(kSmallPool);
  SimulatedServer& server = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  store::Store& store = server.get_instance()->get_store();
  fill_metadata(cluster, store, store.get_metadata_space_bytes() * 9 / 10);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = server.get_rack()}, 5min)));
  server.crash();
  cluster.advance_time(5s);
  // The peers store more seals than the grant reserves.
  for (int count = 0; count < 100; ++count) {
    restart_gateway(cluster);
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  }
  // A fence that reaches every member would drop the seal.
  SimulatedProcess& gateway = cluster.get_gateways().front().get_process();
  gateway.pause();
  server.start();
  cluster.advance_time(5s);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
  EXPECT_GT(cluster.get_pool_status(pool_id).counters().completed_move_count(), 0);
  gateway.resume();
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(1));
}

TEST(MetadataSpace, StandbyKeepsNoEmptyObject) {
  LoadedCluster cluster(kSmallCluster);
  const PoolId pool_id = cluster.create_pool(kSmallPool);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& server = cluster.get_server(config.replicas(0).server().name());
  const store::Store& store = cluster.get_server(config.standbys(0).server().name()).get_instance()->get_store();
  const auto is_empty = [&] { return store.list_volumes(GrantId{config.standbys(0).grant_id()}).empty(); };
  server.crash();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  ASSERT_FALSE(is_empty());
  server.start();
  EXPECT_TRUE(cluster.wait_until(is_empty, 1min));
}

TEST(MetadataSpace, RecoversFromMapsThatVersion040HasFilled) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  for (const SimulatedServer& server : cluster.get_servers()) {
    store::Store& store = server.get_instance()->get_store();
    fill_metadata(cluster, store, store.get_metadata_capacity_bytes());
  }
  std::ranges::for_each(cluster.get_servers(), reboot_server);
  cluster.advance_time(20s);
  EXPECT_TRUE(cluster.is_pool_converged(pool_id));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(1));
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  EXPECT_OK(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)));
}

TEST(MetadataSpace, NewVoterStoresACompactSnapshot) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool({.volume_bytes = 0});
  expect_voter_replacement(cluster, pool_id, 20, 2);
  const std::string key =
      fmt::format("consensus/{}/log/{:016x}/", to_number(consensus::GroupKind::kPool), to_number(pool_id));
  for (const SimulatedServer* voter : list_voters(cluster, pool_id)) {
    proto::RaftSnapshot stored;
    proto::PoolSnapshot snapshot;
    ASSERT_TRUE(stored.ParseFromString(voter->get_instance()->get_store().get_metadata(key).value_or("")));
    ASSERT_TRUE(snapshot.ParseFromString(stored.state()) && !snapshot.volumes().empty());
    EXPECT_EQ(snapshot.volumes(0).segments(0).shard_indices_size(), 0) << voter->get_name();
  }
}

// The pool has the 4,000 shards of one with 40 TB. Lists of their indices would exceed the limit of a message.
// It takes minutes; run it with --gtest_also_run_disabled_tests.
TEST(MetadataSpace, DISABLED_WidestPoolReplacesAVoter) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 55, .hardware = {.device_bytes = 72 * kGiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 5700 * kGiB, .volume_bytes = 0});
  ASSERT_GE(cluster.get_pool_status(pool_id).shard_count(), 4000);
  expect_voter_replacement(cluster, pool_id, 1024, 4);
}

TEST(MetadataSpace, RepairTakesTheSpaceOfTheStandby) {
  LoadedCluster cluster(kSmallCluster);
  const PoolId pool_id = cluster.create_pool(kSmallPool);
  for (SimulatedServer& server : cluster.get_servers()) {
    store::Store& store = server.get_instance()->get_store();
    fill_metadata(
        cluster, store,
        store.get_metadata_used_bytes() + store.get_metadata_free_bytes(store::MetadataUse::kRepair) + 4 * kKiB);
  }
  cluster.get_plain_member(pool_id).crash();
  cluster.advance_time(2min);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1s));
}

}  // namespace
}  // namespace fedpool::simulation
