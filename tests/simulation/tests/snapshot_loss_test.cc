// What disk faults and recoveries take from snapshots, clones and rollbacks, with the real data path.

#include "client/volume/volume_map.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using proto::VolumeRollback;
using proto::VolumeSnapshot;
using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kVolumeBytes = 4 * kMiB;
constexpr uint64_t kWriteBytes = 256 * kKiB;

// The snapshot db/disk@base is filled with ones.
class SnapshotLoss : public testing::Test {
 protected:
  explicit SnapshotLoss(uint32_t copy_count = 1, ServerHardware hardware = {})
      : cluster({.rack_count = 6, .servers_per_rack = 1, .hardware = hardware}),
        pool_id(cluster.create_pool({.capacity_bytes = 64 * kMiB,
                                     .iops = 100,
                                     .p99 = 10s,
                                     .copy_count = copy_count,
                                     .volume_bytes = kVolumeBytes})) {
    fill_volume("disk", 1);
    EXPECT_OK(create_snapshot("base"));
    cluster.advance_time(5s);
  }

  admin::AdminClient& get_admin() { return cluster.get_admin(); }
  static ExportName get_name(const std::string& name) { return {"db", "disk", "", name}; }

  void fill_volume(const std::string& name, uint8_t byte) {
    const Buffer data = Buffer::copy_from(std::vector(kWriteBytes, byte));
    for (uint64_t offset = 0; offset < kVolumeBytes; offset += kWriteBytes)
      ASSERT_OK(cluster.run_task(gateway.write("db", name, offset, data)));
  }

  Status create_snapshot(const std::string& name) {
    return cluster.run_task(get_admin().create_snapshots({get_name(name)}, /*is_expendable=*/false)).status();
  }

  Status delete_snapshot(const std::string& name) {
    return cluster.run_task(get_admin().delete_snapshot(get_name(name)));
  }

  Status create_clone(const std::string& pool_name = "db") {
    return cluster.run_task(get_admin().clone_volume(get_name("base"), pool_name, "clone")).status();
  }

  VolumeSnapshot get_record(const std::string& name) {
    return cluster.run_task(get_admin().get_snapshot(get_name(name))).value().record;
  }

  std::shared_ptr<client::Snapshot> open_snapshot(const std::string& name) {
    return cluster.run_task(gateway.get_catalog().open_snapshot({"db", "disk"}, name)).value();
  }

  static bool has_only_ones(const Result<Buffer>& data) {
    return data.ok() && std::ranges::count(*data, 1) == kVolumeBytes;
  }

  // Returns the server of the first replica of the shard with the first block of the volume.
  SimulatedServer& get_first_holder(PoolId id, int volume_index = 0) {
    const proto::PoolLayout layout = cluster.get_pool_layout(id);
    const uint32_t index = client::VolumeMap::create(layout.volumes(volume_index))->map_stripe({0, 1}).shard_index;
    return cluster.get_server(layout.shards(static_cast<int>(index)).replicas(0).server().name());
  }

  void lose_server(SimulatedServer& server) {
    cluster.retire_server(server);
    cluster.advance_time(10s);
    ASSERT_OK(remove_and_recover(cluster, {server.get_name()}));
  }

  Status write_past_tail_limit() {
    for (int count = 0; count < 2000; ++count) FEDPOOL_RETURN_IF_ERROR(cluster.write_block(pool_id, 0, make_block(2)));
    return absl::OkStatus();
  }

  LoadedCluster cluster;
  SimulatedGateway& gateway = cluster.get_gateways().front();
  PoolId pool_id;
};

// Every copy of the control blocks on one server is corrupt, and the next owner must read them.
class LostControlBlock : public SnapshotLoss {
 protected:
  void corrupt_control_blocks() {
    const DiskImage image = server.get_device().get_image();
    Block block(kBlockBytes);
    for (const uint64_t index : image.list_nonzero_blocks()) {
      image.read_bytes(index * kBlockBytes, block);
      const auto control = replication::ControlBlock::decode(block);
      if (!control.ok() || control->get_revision() == 0) continue;
      intact_blocks[index * kBlockBytes] = block;
      server.get_device().corrupt_bytes(index * kBlockBytes, 1);
    }
    ASSERT_FALSE(intact_blocks.empty());
    gateway.crash();
    gateway.start();
  }

  SimulatedServer& server = get_first_holder(pool_id);
  std::map<uint64_t, Block> intact_blocks;  // By offset.
};

TEST_F(LostControlBlock, CostsNoSnapshotIfItsFaultEnds) {
  corrupt_control_blocks();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  cluster.advance_time(5min);
  DiskImage image = server.get_device().get_image();
  for (const auto& [offset, block] : intact_blocks) image.write_bytes(offset, block);
  server.get_device().restore_image(image);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1min));
  EXPECT_OK(write_past_tail_limit());
  EXPECT_TRUE(has_only_ones(cluster.run_task(open_snapshot("base")->read(0, kVolumeBytes))));
}

TEST_F(LostControlBlock, StopsWritesUntilEverySnapshotIsDeleted) {
  corrupt_control_blocks();
  EXPECT_THAT(write_past_tail_limit(), has_error(StatusCode::kDeadlineExceeded, "list of snapshots"));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "last and with --force: disk", 30s));
  ASSERT_OK(delete_snapshot("base"));
  EXPECT_OK(write_past_tail_limit());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_pool_status(pool_id).snapshot_used_bytes() == 0; }, 2min));
  EXPECT_OK(create_snapshot("next"));
}

TEST_F(LostControlBlock, OfASourceIsGivenUpOnlyByAForcedDeletion) {
  ASSERT_OK(create_clone());
  ASSERT_OK(create_snapshot("later"));
  const auto force_deletion = [&] {
    return cluster.run_task(get_admin().delete_snapshot(get_name("base"), nullptr, true));
  };
  EXPECT_THAT(force_deletion(), has_error(StatusCode::kFailedPrecondition, "is the source of clone"));
  cluster.advance_time(15s);
  corrupt_control_blocks();
  EXPECT_THAT(force_deletion(), has_error(StatusCode::kFailedPrecondition, "disk@later would lose blocks too"));
  ASSERT_OK(delete_snapshot("later"));
  EXPECT_THAT(delete_snapshot("base"), has_error(StatusCode::kFailedPrecondition, "is the source of clone"));
  ASSERT_FALSE(write_past_tail_limit().ok());
  ASSERT_OK(force_deletion());
  EXPECT_OK(write_past_tail_limit());
  EXPECT_TRUE(get_record("base").is_damaged());
  EXPECT_THAT(cluster.run_task(get_admin().flatten_volume("db", "clone", /*waits=*/true)),
              has_error(StatusCode::kDataLoss, "fail reads until they are overwritten"));
  cluster.advance_time(1min);
  EXPECT_EQ(get_record("base").state(), VolumeSnapshot::EXPIRED);
  size_t one_count = 0;
  for (uint64_t offset = 0; offset < kVolumeBytes; offset += kBlockBytes) {
    const Result<Buffer> data = cluster.run_task(gateway.read("db", "clone", offset, kBlockBytes));
    ASSERT_TRUE(!data.ok() || *data->data() == 1);
    one_count += data.ok() ? 1 : 0;
  }
  EXPECT_GT(one_count, 0);
}

TEST_F(LostControlBlock, DelaysNoExpiryInAnotherVolume) {
  ASSERT_OK(create_snapshot("later"));
  cluster.advance_time(15s);
  corrupt_control_blocks();
  ASSERT_OK(delete_snapshot("later"));
  ASSERT_OK(cluster.run_task(get_admin().create_volume("db", "other", kVolumeBytes)));
  fill_volume("other", 1);
  const ExportName name{"db", "other", "", "old"};
  ASSERT_OK(cluster.run_task(get_admin().create_snapshots({name}, /*is_expendable=*/true)));
  fill_volume("other", 2);
  admin::TargetChange change;
  change.set_snapshot_limit_bytes(kMiB);
  ASSERT_OK(cluster.run_task(get_admin().set_pool_target("db", change)));
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.run_task(get_admin().get_snapshot(name))->record.state(), VolumeSnapshot::EXPIRED);
}

TEST_F(LostControlBlock, FailsNoWriteOfAVolumeWithoutSnapshots) {
  ASSERT_OK(delete_snapshot("base"));
  cluster.advance_time(30s);
  corrupt_control_blocks();
  EXPECT_OK(write_past_tail_limit());
}

TEST_F(SnapshotLoss, DamagedSourceIsReportedAndExpiresWithItsLastClone) {
  ASSERT_OK(create_clone());
  lose_server(get_first_holder(pool_id));
  EXPECT_EQ(get_record("base").state(), VolumeSnapshot::READY);
  EXPECT_TRUE(get_record("base").is_damaged());
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), Contains(HasSubstr("disk@base")));
  EXPECT_THAT(cluster.run_task(get_admin().set_snapshot_hold(get_name("base"), true)),
              has_error(StatusCode::kFailedPrecondition, "a recovery has given up"));
  ASSERT_OK(cluster.run_task(get_admin().delete_volume("db", "clone", /*is_forced=*/true)));
  cluster.advance_time(5s);
  EXPECT_EQ(get_record("base").state(), VolumeSnapshot::EXPIRED);
}

TEST_F(SnapshotLoss, SparesASnapshotFromBeforeItsVolumeGrewIntoTheShard) {
  const auto list_shards = [&] { return replication::list_volume_shards(cluster.get_pool_layout(pool_id).volumes(0)); };
  const std::vector<uint32_t> old_indices = list_shards();
  for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster.add_server(rack);
  cluster.advance_time(10s);
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 256 * kMiB, .iops = 100, .p99 = 10s, .copy_count = 1}));
  cluster.advance_time(1min);
  ASSERT_OK(cluster.run_task(get_admin().resize_volume("db", "disk", 256 * kMiB)));
  ASSERT_OK(create_snapshot("grown"));
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  std::set<std::string> names;
  for (const uint32_t index : list_shards()) names.insert(layout.shards(index).replicas(0).server().name());
  for (const uint32_t index : old_indices) names.erase(layout.shards(index).replicas(0).server().name());
  ASSERT_FALSE(names.empty());
  lose_server(cluster.get_server(*names.begin()));
  cluster.advance_time(1min);
  EXPECT_EQ(get_record("grown").state(), VolumeSnapshot::EXPIRED);
  ASSERT_EQ(get_record("base").state(), VolumeSnapshot::READY);
  EXPECT_TRUE(has_only_ones(cluster.run_task(open_snapshot("base")->read(0, kVolumeBytes))));
}

TEST_F(SnapshotLoss, KeepsARollbackFromSucceeding) {
  ASSERT_OK(create_clone());
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  // The task runs on the manager's server, and continues.
  const auto get_holder = [&](uint32_t index) {
    return &cluster.get_server(layout.shards(index).replicas(0).server().name());
  };
  const std::vector<uint32_t> indices = replication::list_volume_shards(layout.volumes(0));
  SimulatedServer& server = *get_holder(*std::ranges::find_if(
      indices, [&](uint32_t index) { return get_holder(index) != cluster.find_manager(pool_id); }));
  const client::VolumeMap map = *client::VolumeMap::create(layout.volumes(0));
  // The rollback then needs nothing from the lost shards.
  for (uint64_t block = 0; block < kVolumeBytes / kBlockBytes; block += 4) {
    if (get_holder(map.map_stripe({block, block + 1}).shard_index) != &server)
      ASSERT_OK(cluster.write_block(pool_id, block, make_block(2)));
  }
  proto::VolumeSettings settings;
  settings.set_max_iops(2);
  ASSERT_OK(cluster.run_task(get_admin().set_volume("db", "disk", settings)));
  ASSERT_OK(cluster.run_task(get_admin().roll_back_volume(get_name("base"), {.waits = false})));
  const auto get_state = [&] { return cluster.get_pool_layout(pool_id).volumes(0).rollback().state(); };
  lose_server(server);
  ASSERT_EQ(get_state(), VolumeRollback::COPYING);
  cluster.advance_time(10min);
  EXPECT_EQ(get_state(), VolumeRollback::COPYING);
  ASSERT_OK(cluster.run_task(get_admin().roll_back_volume(get_name("base"), {.aborts = true})));
  EXPECT_EQ(get_state(), VolumeRollback::ABORTED);
}

TEST_F(SnapshotLoss, RefusesTheRollbackOfACloneWhoseSourceIsDamaged) {
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 256 * kMiB, .iops = 100, .p99 = 10s, .copy_count = 1}));
  cluster.advance_time(1min);
  ASSERT_OK(create_clone());
  const ExportName name{"db", "clone", "", "own"};
  SimulatedServer& server = get_first_holder(pool_id);
  lose_server(server);
  cluster.advance_time(1min);
  ASSERT_OK(cluster.run_task(get_admin().create_snapshots({name}, /*is_expendable=*/false)));
  fill_volume("clone", 2);
  EXPECT_THAT(cluster.run_task(get_admin().roll_back_volume(name, {.waits = false})),
              has_error(StatusCode::kFailedPrecondition, "its source has lost"));
  // This one inherits nothing.
  const ExportName restored{"db", "clone", "", "restored"};
  ASSERT_OK(cluster.run_task(get_admin().create_snapshots({restored}, /*is_expendable=*/false)));
  fill_volume("clone", 3);
  EXPECT_OK(cluster.run_task(get_admin().roll_back_volume(restored)));
}

// A snapshot of a clone precedes the end of its flattening.
class SnapshotLossOnSlowDisks : public SnapshotLoss {
 protected:
  SnapshotLossOnSlowDisks() : SnapshotLoss(1, kSlowHardware) {}
};

TEST_F(SnapshotLossOnSlowDisks, IsReportedToACloneInAnotherPoolAndRefusesItsRollback) {
  const PoolId clone_pool_id =
      cluster.create_pool({.name = "vms", .capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 10s, .volume_bytes = 0});
  ASSERT_OK(create_clone("vms"));
  const ExportName name{"vms", "clone", "", "early"};
  ASSERT_OK(cluster.run_task(get_admin().create_snapshots({name}, /*is_expendable=*/false)));
  ASSERT_OK(cluster.run_task(get_admin().flatten_volume("vms", "clone", /*waits=*/true)));
  ASSERT_THAT(delete_snapshot("base"), has_error(StatusCode::kFailedPrecondition, "is the source of"));
  lose_server(get_first_holder(pool_id));
  cluster.advance_time(1min);
  EXPECT_THAT(cluster.get_pool_status(clone_pool_id).warnings(), Contains(HasSubstr("may fail reads: clone")));
  EXPECT_THAT(cluster.run_task(get_admin().roll_back_volume(name, {.waits = false})),
              has_error(StatusCode::kFailedPrecondition, "its source has lost"));
}

TEST_F(SnapshotLoss, LetsAFlatteningCopyTheOtherBlocksAndEnd) {
  ASSERT_OK(create_clone());
  lose_server(get_first_holder(pool_id));
  const auto list_readable_blocks = [&] {
    std::vector<uint64_t> blocks;
    for (uint64_t block = 0; block < kVolumeBytes / kBlockBytes; ++block) {
      const Result<Buffer> data = cluster.run_task(gateway.read("db", "clone", block * kBlockBytes, kBlockBytes));
      EXPECT_TRUE(data.ok() ? *data->data() == 1 : absl::IsDataLoss(data.status())) << block;
      if (data.ok()) blocks.push_back(block);
    }
    return blocks;
  };
  const std::vector<uint64_t> readable_blocks = list_readable_blocks();
  ASSERT_FALSE(readable_blocks.empty());
  const auto flatten_clone = [&] {
    return cluster.run_task(get_admin().flatten_volume("db", "clone", /*waits=*/true));
  };
  EXPECT_THAT(flatten_clone(), has_error(StatusCode::kDataLoss, "a recovery has given up"));
  ASSERT_OK(cluster.run_task(get_admin().delete_volume("db", "disk", /*is_forced=*/true)));
  cluster.advance_time(1min);
  EXPECT_EQ(list_readable_blocks(), readable_blocks);
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), Contains(HasSubstr("fail to read: clone")));
  fill_volume("clone", 2);
  EXPECT_OK(flatten_clone());
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), testing::Not(Contains(HasSubstr("fail to read"))));
}

// Block 0 of the snapshot disk@later is corrupt on its only server, which has noticed that.
class UnreadableBlock : public SnapshotLoss {
 protected:
  UnreadableBlock() {
    EXPECT_OK(cluster.write_block(pool_id, 0, make_block(7)));
    EXPECT_OK(create_snapshot("later"));
    cluster.advance_time(15s);
    const DiskImage image = server.get_device().get_image();
    Block block(kBlockBytes);
    for (const uint64_t index : image.list_nonzero_blocks()) {
      image.read_bytes(index * kBlockBytes, block);
      if (block == make_block(7)) server.get_device().corrupt_bytes(offsets.emplace_back(index * kBlockBytes), 1);
    }
    EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  }

  void move_shard() {
    ASSERT_OK(set_drain(cluster, server));
    ASSERT_TRUE(cluster.wait_until([&] { return &get_first_holder(pool_id) != &server; }, 2min, 1s));
    cluster.advance_time(15s);
  }

  void expect_block_after_fault() {
    DiskImage image = server.get_device().get_image();
    for (const uint64_t offset : offsets) image.write_bytes(offset, make_block(7));
    server.get_device().restore_image(image);
    EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
    const Result<Buffer> data = cluster.run_task(open_snapshot("later")->read(0, kBlockBytes));
    ASSERT_OK(data);
    EXPECT_TRUE(std::ranges::equal(*data, make_block(7)));
  }

  SimulatedServer& server = get_first_holder(pool_id);
  std::vector<uint64_t> offsets;
};

TEST_F(UnreadableBlock, StaysInItsSnapshotIfItIsOverwritten) {
  ASSERT_OK(write_past_tail_limit());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "snapshots fail reads", 30s));
  expect_block_after_fault();
}

TEST_F(UnreadableBlock, StaysInItsSnapshotIfItIsOverwrittenAfterAMove) {
  move_shard();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  cluster.advance_time(5min);
  EXPECT_THAT(cluster.get_pool_status(pool_id).reasons(), Contains(HasSubstr("corrupt block on " + server.get_name())));
  expect_block_after_fault();
}

TEST_F(UnreadableBlock, StopsWritesAfterAMoveUntilEverySnapshotIsDeleted) {
  move_shard();
  ASSERT_FALSE(write_past_tail_limit().ok());
  for (const char* name : {"base", "later"}) ASSERT_OK(delete_snapshot(name));
  cluster.advance_time(2min);
  EXPECT_OK(write_past_tail_limit());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
}

// The clone vms/clone has one copy, and its source has three.
class FlattenedCloneLoss : public SnapshotLoss {
 protected:
  FlattenedCloneLoss() : SnapshotLoss(3) {
    EXPECT_OK(create_clone("vms"));
    EXPECT_OK(flatten_clone());
    cluster.advance_time(30s);
  }

  Status flatten_clone() { return cluster.run_task(get_admin().flatten_volume("vms", "clone", /*waits=*/true)); }

  PoolId clone_pool_id = cluster.create_pool(
      {.name = "vms", .capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 10s, .copy_count = 1, .volume_bytes = 0});
};

TEST_F(FlattenedCloneLoss, IsCopiedFromTheSourceAgain) {
  lose_server(get_first_holder(clone_pool_id));
  ASSERT_OK(flatten_clone());
  ASSERT_OK(delete_snapshot("base"));
  cluster.advance_time(30s);
  EXPECT_TRUE(has_only_ones(cluster.run_task(cluster.add_gateway().read("vms", "clone", 0, kVolumeBytes))));
}

TEST_F(FlattenedCloneLoss, IsReportedIfTheSourceIsGone) {
  ASSERT_OK(delete_snapshot("base"));
  cluster.advance_time(30s);
  lose_server(get_first_holder(clone_pool_id));
  EXPECT_THAT(flatten_clone(), has_error(StatusCode::kDataLoss));
  EXPECT_THAT(cluster.get_pool_status(clone_pool_id).warnings(), Contains(HasSubstr("fail to read: clone")));
}

// The verification is part of the cleanup, which fails with a growing backoff while racks are missing.
TEST(FlatteningAfterARecovery, WaitsForNoBackoffOfTheCleanup) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 8 * kMiB, .iops = 100, .volume_bytes = kMiB});
  admin::AdminClient& admin = cluster.get_admin();
  const ExportName base{"db", "disk", "", "base"};
  ASSERT_OK(cluster.run_task(admin.create_snapshots({base}, /*is_expendable=*/false)));
  ASSERT_OK(cluster.run_task(admin.clone_volume(base, "db", "clone")));
  ASSERT_OK(cluster.run_task(admin.create_snapshots({{"db", "clone", "", "first"}}, /*is_expendable=*/false)));
  ASSERT_OK(cluster.run_task(admin.flatten_volume("db", "clone", /*waits=*/true)));
  for (const char* name : {"server-1", "server-2"}) cluster.retire_server(cluster.get_server(name));
  cluster.advance_time(30s);
  ASSERT_OK(remove_and_recover(cluster, {"server-1", "server-2"}));
  cluster.advance_time(5min);
  for (const char* rack : {"rack-1", "rack-2"}) cluster.add_server(rack);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
  const TimePoint start_time = cluster.get_simulation().get_time();
  EXPECT_OK(cluster.run_task(admin.flatten_volume("db", "clone", /*waits=*/true)));
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 2s);
}

// A recovery continues from a replica that has missed the latest changes.
class OutdatedSurvivor : public SnapshotLoss {
 protected:
  OutdatedSurvivor() : SnapshotLoss(2) {}

  // Runs `change` while the survivor is stopped.
  void lose_change(absl::FunctionRef<void()> change) {
    SimulatedServer& survivor = get_first_holder(pool_id);
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    const proto::ShardConfig& config =
        layout.shards(client::VolumeMap::create(layout.volumes(0))->map_stripe({0, 1}).shard_index);
    const std::vector names{config.replicas(1).server().name(), config.standbys(0).server().name()};
    ASSERT_OK(cluster.run_task(get_admin().set_maintenance({.names = {survivor.get_name()}}, 1h)));
    survivor.crash();
    change();
    for (const std::string& name : names) cluster.retire_server(cluster.get_server(name));
    survivor.start();
    cluster.advance_time(10s);
    ASSERT_OK(remove_and_recover(cluster, names));
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 5min, 1s));
  }
};

TEST_F(OutdatedSurvivor, PreservesNothingForADeletedSnapshot) {
  fill_volume("disk", 2);
  cluster.advance_time(5s);
  lose_change([&] {
    ASSERT_OK(delete_snapshot("base"));
    cluster.advance_time(10s);
    const proto::VolumeLayout volume = cluster.get_pool_layout(pool_id).volumes(0);
    ASSERT_GE(volume.cleaned_revision(), volume.removal_revision());
  });
  fill_volume("disk", 3);
  cluster.advance_time(1min);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (!server.is_serving()) continue;
    for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
      const auto status = server.get_instance()->get_replica_host().get_status(grant_id);
      EXPECT_EQ(status->slot_bytes - status->slot_index_bytes, 0) << server.get_name();
    }
  }
}

TEST_F(OutdatedSurvivor, ListsNoChangesSinceADamagedSource) {
  ASSERT_OK(create_clone());
  lose_change([&] { fill_volume("disk", 2); });
  ASSERT_OK(create_snapshot("later"));
  EXPECT_THAT(open_snapshot("later")->list_earlier_snapshots(), testing::IsEmpty());
  EXPECT_THAT(cluster.run_task(open_snapshot("later")->get_changes(get_record("base").snapshot_id(), 0, kVolumeBytes)),
              has_error(StatusCode::kNotFound, "a recovery"));
}

TEST(SnapshotSpaceOfAMinority, IsReported) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 10s});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_snapshots({{"db", "disk", "", "old"}}, false)));
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  cluster.advance_time(1min);
  const proto::PoolStatus status = cluster.get_pool_status(pool_id);
  int stopped_count = 0;
  for (const std::string& name : status.members()) {
    if (name != status.manager() && ++stopped_count <= 2) cluster.get_server(name).crash();
  }
  cluster.advance_time(8s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).snapshot_used_bytes(), kBlockBytes);
}

}  // namespace
}  // namespace fedpool::simulation
