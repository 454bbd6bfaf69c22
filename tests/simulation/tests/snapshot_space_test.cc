// The space of snapshots, with the real data path.

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

constexpr uint64_t kVolumeBytes = 24 * kMiB;
constexpr uint64_t kWriteBytes = 256 * kKiB;
constexpr uint64_t kPoolBytes = 64 * kMiB;

// A pool on three servers. Snapshot N of its volume "disk" has the byte N, and "other" has no snapshot.
class SnapshotSpace : public testing::Test {
 protected:
  SnapshotSpace() {
    EXPECT_OK(cluster.run_task(admin.create_volume("db", "other", kPoolBytes - kVolumeBytes)));
    EXPECT_OK(fill_volume("disk", 0));
  }

  static ExportName get_name(int number) { return {"db", "disk", "", std::to_string(number)}; }

  Status fill_volume(const std::string& name, uint8_t byte) {
    const uint64_t size_bytes = name == "disk" ? kVolumeBytes : kPoolBytes - kVolumeBytes;
    const Buffer data = Buffer::copy_from(std::vector(kWriteBytes, byte));
    return cluster.run_task(run_until_failure(gateway.get_process(), size_bytes / kWriteBytes, 8, [&](size_t index) {
      return gateway.write("db", name, index * kWriteBytes, data);
    }));
  }

  // Takes the next snapshot, and overwrites the volume.
  Status run_round(bool is_expendable = false) {
    FEDPOOL_RETURN_IF_ERROR(
        cluster.run_task(admin.create_snapshots({get_name(snapshot_count)}, is_expendable)).status());
    return fill_volume("disk", ++snapshot_count);
  }

  Status run_rounds(int count, bool is_expendable = false) {
    for (int round = 0; round < count; ++round) FEDPOOL_RETURN_IF_ERROR(run_round(is_expendable));
    return absl::OkStatus();
  }

  bool is_snapshot_intact(int number) {
    const auto snapshot = cluster.run_task(gateway.get_catalog().open_snapshot({"db", "disk"}, std::to_string(number)));
    if (!snapshot.ok()) return false;
    const Result<Buffer> data = cluster.run_task((*snapshot)->read(0, kVolumeBytes));
    return data.ok() && std::ranges::count(*data, number) == kVolumeBytes;
  }

  // Returns the most by which the slots of a replica exceed its allowance.
  uint64_t get_max_excess_bytes() {
    uint64_t excess_bytes = 0;
    for (SimulatedServer& server : cluster.get_servers()) {
      for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
        const uint64_t slot_bytes = server.get_instance()->get_replica_host().get_status(grant_id)->slot_bytes;
        excess_bytes = std::max(excess_bytes, slot_bytes - std::min(slot_bytes, grant.snapshot_bytes()));
      }
    }
    return excess_bytes;
  }

  void add_large_servers() {
    has_large_disks = true;
    for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster.add_server(rack);
    cluster.advance_time(10s);
  }

  bool has_large_disks = false;
  LoadedCluster cluster{
      {.rack_count = 3,
       .servers_per_rack = 1,
       .configure_server = [this](size_t /*index*/, server::ServerOptions& /*options*/, ServerHardware& hardware) {
         if (has_large_disks) hardware.device_bytes = kGiB;
       }}};
  admin::AdminClient& admin = cluster.get_admin();
  SimulatedGateway& gateway = cluster.get_gateways().front();
  PoolId pool_id = create_pool();
  int snapshot_count = 0;

 private:
  PoolId create_pool() {
    const PoolId id =
        cluster.create_pool({.capacity_bytes = kPoolBytes, .iops = 100, .p99 = 10s, .volume_bytes = kVolumeBytes});
    admin::TargetChange change;
    change.set_snapshot_limit_bytes(kGiB);
    EXPECT_OK(cluster.run_task(admin.set_pool_target("db", change)));
    return id;
  }
};

TEST_F(SnapshotSpace, CoversTheIndexOfEntriesOfZerosWithoutCountingThemAsUsed) {
  constexpr uint64_t kBlockCount = kVolumeBytes / kBlockBytes;
  constexpr uint64_t kRoundCount = 4;
  client::Volume* volume = cluster.run_task(gateway.get_open_volume("db", "disk")).value();
  const Buffer data = Buffer::copy_from(make_block(1));
  const TenantConnection connection;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    ASSERT_OK(cluster.run_task(volume->write_zeroes(0, kVolumeBytes, connection)));
    ASSERT_OK(cluster.run_task(admin.create_snapshots({get_name(snapshot_count++)}, /*is_expendable=*/false)));
    ASSERT_OK(cluster.run_task(run_until_failure(gateway.get_process(), kBlockCount, 8, [&](size_t index) {
      return gateway.write("db", "disk", index * 1009 % kBlockCount * kBlockBytes, data);
    })));
  }
  cluster.advance_time(10s);
  const proto::PoolStatus status = cluster.get_pool_status(pool_id);
  EXPECT_EQ(status.snapshot_used_bytes(), 0);
  EXPECT_GE(status.used_bytes(), kVolumeBytes);
  // The margin alone is 16 MiB.
  EXPECT_GT(status.snapshot_granted_bytes(), kRoundCount * kBlockCount * kKiB);
  EXPECT_EQ(get_max_excess_bytes(), 0);
}

TEST_F(SnapshotSpace, FollowsUseAndIsReturned) {
  ASSERT_OK(run_rounds(3));
  cluster.advance_time(10s);
  proto::PoolStatus status = cluster.get_pool_status(pool_id);
  EXPECT_EQ(status.state(), proto::POOL_STATE_HEALTHY);
  EXPECT_EQ(status.snapshot_used_bytes(), 3 * kVolumeBytes);
  EXPECT_THAT(status.snapshot_granted_bytes(),
              testing::AllOf(testing::Gt(3 * kVolumeBytes), testing::Le(4 * kVolumeBytes)));
  EXPECT_EQ(status.granted_bytes(), 3 * (kPoolBytes + status.snapshot_granted_bytes()));

  const uint64_t granted_bytes = status.snapshot_granted_bytes();
  for (SimulatedServer& server : cluster.get_servers()) reboot_server(server);
  const auto has_other_allowance = [&] {
    status = cluster.get_pool_status(pool_id);
    return !status.manager().empty() && status.snapshot_granted_bytes() != granted_bytes;
  };
  EXPECT_FALSE(cluster.wait_until(has_other_allowance, 30s));
  EXPECT_EQ(status.snapshot_used_bytes(), 3 * kVolumeBytes);

  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "disk", /*is_forced=*/true)));
  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.get_pool_status(pool_id).granted_bytes() == 3 * kPoolBytes; }, 5s));
}

TEST_F(SnapshotSpace, IsReturnedWholeAfterTheLastCleanup) {
  ASSERT_OK(run_rounds(2));
  for (const int number : {1, 0}) ASSERT_OK(cluster.run_task(admin.delete_snapshot(get_name(number))));
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).snapshot_granted_bytes(), 0);
  EXPECT_OK(run_rounds(1));
  EXPECT_EQ(get_max_excess_bytes(), 0);
}

TEST_F(SnapshotSpace, RunsOutOnlyForWritesToVolumesWithSnapshots) {
  EXPECT_THAT(run_rounds(12), has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "get no more snapshot space", 1s));
  EXPECT_LE(get_max_excess_bytes(), 8 * kWriteBytes + kMiB);
  EXPECT_THAT(run_round(), has_error(StatusCode::kResourceExhausted, "no snapshot was taken"));
  EXPECT_OK(fill_volume("other", 1));
  EXPECT_OK(fill_volume("other", 2));
  EXPECT_OK(cluster.run_task(gateway.read("db", "disk", 0, kVolumeBytes)));
  for (int number = 0; number < snapshot_count; ++number) EXPECT_TRUE(is_snapshot_intact(number)) << number;

  for (const int number : {1, 2}) ASSERT_OK(cluster.run_task(admin.delete_snapshot(get_name(number))));
  EXPECT_OK(fill_volume("disk", snapshot_count));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
  for (const int number : {0, 3, snapshot_count - 1}) EXPECT_TRUE(is_snapshot_intact(number)) << number;
}

TEST_F(SnapshotSpace, RunsOutWithTheSameErrorDuringATakeover) {
  ASSERT_THAT(run_rounds(12), has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
  SimulatedGateway& other = cluster.add_gateway();
  uint64_t offset = 0;
  const auto write_block = [&] { return gateway.write("db", "disk", offset, Buffer::allocate_zeroed(kBlockBytes)); };
  TimePoint start_time;
  for (;; offset += kWriteBytes) {
    ASSERT_LT(offset, kVolumeBytes);
    start_time = cluster.get_simulation().get_time();
    if (absl::IsResourceExhausted(cluster.run_task(write_block()))) break;
  }
  const Duration timeout = cluster.get_simulation().get_time() - start_time;
  other.get_tasks().spawn([&]() -> Task<> {
    co_await sleep_for(other.get_process(), timeout - 300ms);
    EXPECT_OK(co_await other.read("db", "disk", offset, kBlockBytes));
    other.get_process().pause();
  });
  EXPECT_THAT(cluster.run_task(write_block()), has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
}

TEST_F(SnapshotSpace, IsFreedByTheOldestExpendableSnapshots) {
  ASSERT_OK(run_rounds(12, /*is_expendable=*/true));
  cluster.advance_time(10s);
  const auto snapshots = cluster.run_task(admin.list_snapshots("db")).value();
  const auto is_expired = [](const admin::SnapshotInfo& info) {
    return info.record.state() == proto::VolumeSnapshot::EXPIRED;
  };
  EXPECT_TRUE(std::ranges::is_partitioned(snapshots, is_expired));
  const auto expired_count = static_cast<int>(std::ranges::count_if(snapshots, is_expired));
  EXPECT_THAT(expired_count, testing::AllOf(testing::Ge(5), testing::Le(8)));
  for (int number = 0; number < snapshot_count; ++number)
    EXPECT_EQ(is_snapshot_intact(number), number >= expired_count) << number;
}

TEST_F(SnapshotSpace, IsNotFreedByAHeldSnapshot) {
  ASSERT_OK(run_rounds(2, /*is_expendable=*/true));
  ASSERT_OK(cluster.run_task(admin.set_snapshot_hold(get_name(0), true)));
  EXPECT_THAT(run_rounds(12), has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
  EXPECT_TRUE(is_snapshot_intact(0));
  EXPECT_TRUE(is_snapshot_intact(1));
  ASSERT_OK(cluster.run_task(admin.set_snapshot_hold(get_name(0), false)));
  EXPECT_OK(fill_volume("disk", snapshot_count));
  EXPECT_FALSE(is_snapshot_intact(0));
  EXPECT_TRUE(is_snapshot_intact(2));
}

TEST_F(SnapshotSpace, IsFreedByTheTargetOfAnEarlierRollback) {
  ASSERT_OK(run_round(/*is_expendable=*/true));
  proto::VolumeSettings settings;
  settings.set_max_iops(50);
  ASSERT_OK(cluster.run_task(admin.set_volume("db", "disk", settings)));
  cluster.advance_time(10s);
  const TimePoint start_time = gateway.get_process().get_time();
  ASSERT_OK(cluster.run_task(admin.roll_back_volume(get_name(0))));
  ASSERT_GT(gateway.get_process().get_time() - start_time, 2s);
  admin::TargetChange change;
  change.set_snapshot_limit_bytes(kMiB);
  ASSERT_OK(cluster.run_task(admin.set_pool_target("db", change)));
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.run_task(admin.get_snapshot(get_name(0)))->record.state(), proto::VolumeSnapshot::EXPIRED);
}

// On sold-out servers, half of the allowance is used before snapshot 1 is taken.
class SoldOutSnapshotSpace : public SnapshotSpace {
 protected:
  SoldOutSnapshotSpace() {
    EXPECT_OK(cluster.run_task(admin.create_snapshots({get_name(0)}, /*is_expendable=*/false)));
    for (uint64_t capacity_bytes = 128 * kMiB, count = 0; capacity_bytes >= 256 * kKiB;) {
      const PoolOptions filler{.capacity_bytes = capacity_bytes, .iops = 1, .p99 = 10s};
      if (!cluster.run_task(admin.create_pool(fmt::format("filler-{}", ++count), filler.to_target())).ok())
        capacity_bytes /= 2;
    }
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kVolumeBytes / 2, 1));
    EXPECT_OK(cluster.run_task(volume.write(0, data, connection)));
    EXPECT_OK(cluster.run_task(admin.create_snapshots({get_name(1)}, /*is_expendable=*/false)));
  }

  void trim_volume() {
    ASSERT_OK(cluster.run_task(volume.write_zeroes(0, kVolumeBytes, connection)));
    cluster.advance_time(5s);
    ASSERT_GT(get_max_excess_bytes(), 0);
  }

  Status start_rollback(int number) {
    return cluster.run_task(admin.roll_back_volume(get_name(number), {.waits = false})).status();
  }

  proto::VolumeRollback::State get_state() { return cluster.get_pool_layout(pool_id).volumes(0).rollback().state(); }
  int64_t count_ones() { return std::ranges::count(cluster.run_task(volume.read(0, kVolumeBytes)).value(), 1); }

  TenantConnection connection;
  client::Volume& volume = *cluster.run_task(gateway.open_volume("db", "disk")).value();
};

TEST_F(SoldOutSnapshotSpace, StopsAWriteThatWaitsForItsFence) {
  SimulatedGateway& reader = cluster.add_gateway();
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kWriteBytes, 2));
  Status status;
  for (uint64_t offset = 0; offset < kVolumeBytes && status.ok(); offset += kWriteBytes) {
    ASSERT_OK(cluster.run_task(reader.read("db", "disk", offset, kWriteBytes)));
    status = cluster.run_task(volume.write(offset, data, connection));
  }
  EXPECT_THAT(status, has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
  EXPECT_LE(get_max_excess_bytes(), 2 * kWriteBytes);
  EXPECT_OK(fill_volume("other", 1));
}

TEST_F(SoldOutSnapshotSpace, FailsAllWritesOfTwoGatewaysWithTheSameError) {
  trim_volume();
  const std::array gateways{&gateway, &cluster.add_gateway()};
  size_t pending_count = 0;
  for (size_t index = 0; index < 32; ++index, cluster.advance_time(index % 8 * 1ms)) {
    SimulatedGateway* writer = gateways[index % 2];
    ++pending_count;
    writer->get_tasks().spawn([&, writer, offset = index / 16 * kBlockBytes]() -> Task<> {
      EXPECT_THAT(co_await writer->write("db", "disk", offset, Buffer::copy_from(make_block(2))),
                  has_error(StatusCode::kResourceExhausted, "snapshots of shard"));
      --pending_count;
    });
  }
  EXPECT_TRUE(cluster.wait_until([&] { return pending_count == 0; }, 30s));
}

TEST_F(SoldOutSnapshotSpace, IsNotNeededForARollbackToTheNewestSnapshot) {
  trim_volume();
  ASSERT_OK(start_rollback(1));
  ASSERT_TRUE(cluster.wait_until([&] { return get_state() == proto::VolumeRollback::FINISHED; }, 2min));
  EXPECT_EQ(count_ones(), kVolumeBytes / 2);
}

TEST_F(SoldOutSnapshotSpace, RefusesARollbackIfATrimHasTakenTheSpaceOfTheVolume) {
  ASSERT_OK(fill_volume("other", 1));
  trim_volume();
  EXPECT_THAT(start_rollback(1), has_error(StatusCode::kResourceExhausted, "were trimmed"));
  EXPECT_EQ(get_state(), proto::VolumeRollback::NONE);
}

TEST_F(SoldOutSnapshotSpace, RefusesARollbackThatANewerSnapshotNeedsSpaceFor) {
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kVolumeBytes / 4, 1));
  ASSERT_OK(cluster.run_task(volume.write(kVolumeBytes / 2, data, connection)));
  ASSERT_OK(cluster.run_task(admin.create_snapshots({get_name(2)}, /*is_expendable=*/false)));
  cluster.advance_time(1s);
  EXPECT_THAT(start_rollback(0), has_error(StatusCode::kResourceExhausted, "cannot grant"));
  EXPECT_EQ(get_state(), proto::VolumeRollback::NONE);
  EXPECT_EQ(count_ones(), kVolumeBytes / 4 * 3);
}

TEST(SnapshotSpaceBesideARaiseThatDoesNotFit, ExpiresNoSnapshot) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1, .hardware = {.device_bytes = 2 * kGiB}});
  constexpr uint64_t kLargeBytes = 128 * kMiB;
  PoolOptions options{.capacity_bytes = 2 * kLargeBytes, .iops = 20, .p99 = 10s, .volume_bytes = kLargeBytes};
  const PoolId pool_id = cluster.create_pool(options);
  const auto fill_volume = [&](uint8_t byte, Duration interval) {
    for (uint64_t offset = 0; offset < kLargeBytes; offset += kMiB, cluster.advance_time(interval)) {
      ASSERT_OK(cluster.run_task(
          cluster.get_gateways().front().write("db", "disk", offset, Buffer::copy_from(std::vector(kMiB, byte)))));
    }
  };
  fill_volume(1, 0s);
  const ExportName name{"db", "disk", "", "kept"};
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_snapshots({name}, /*is_expendable=*/true)));
  // Other pools buy the remaining IOPS.
  for (uint64_t iops = 1 << 20, count = 0; iops > 2;) {
    const PoolOptions filler{.capacity_bytes = kMiB, .iops = iops, .p99 = 10s};
    const std::string filler_name = fmt::format("filler-{}", ++count);
    if (!cluster.run_task(cluster.get_admin().create_pool(filler_name, filler.to_target())).ok()) iops /= 2;
  }
  options.iops = 80;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(15s);
  ASSERT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_DEGRADED);
  fill_volume(2, 200ms);
  EXPECT_EQ(cluster.run_task(cluster.get_admin().get_snapshot(name))->record.state(), proto::VolumeSnapshot::READY);
}

TEST(SnapshotSpaceOfAReturningReplica, ExpiresNoSnapshot) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1, .hardware = kSlowHardware});
  admin::AdminClient& admin = cluster.get_admin();
  const PoolId pool_id =
      cluster.create_pool({.capacity_bytes = kPoolBytes, .iops = 10, .p99 = 10s, .volume_bytes = kVolumeBytes});
  const auto fill_volume = [&](uint8_t byte) {
    const Buffer data = Buffer::copy_from(std::vector(kWriteBytes, byte));
    for (uint64_t offset = 0; offset < kVolumeBytes; offset += kWriteBytes)
      ASSERT_OK(cluster.run_task(cluster.get_gateways().front().write("db", "disk", offset, data)));
  };
  const ExportName deleted{"db", "disk", "", "deleted"};
  const ExportName kept{"db", "disk", "", "kept"};
  fill_volume(1);
  ASSERT_OK(cluster.run_task(admin.create_snapshots({deleted}, /*is_expendable=*/false)));
  fill_volume(2);
  cluster.advance_time(5s);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  ASSERT_OK(cluster.run_task(admin.set_maintenance({.names = {server.get_name()}}, 1h)));
  server.crash();
  ASSERT_OK(cluster.run_task(admin.delete_snapshot(deleted)));
  fill_volume(3);
  admin::TargetChange change;
  change.set_snapshot_limit_bytes(kMiB);
  ASSERT_OK(cluster.run_task(admin.set_pool_target("db", change)));
  ASSERT_OK(cluster.run_task(admin.create_snapshots({kept}, /*is_expendable=*/true)));
  server.start();
  const auto is_counted = [&] { return cluster.get_pool_status(pool_id).snapshot_used_bytes() > 0; };
  EXPECT_FALSE(cluster.wait_until(is_counted, 1min, 100ms));
  EXPECT_EQ(cluster.run_task(admin.get_snapshot(kept))->record.state(), proto::VolumeSnapshot::READY);
}

TEST_F(SnapshotSpace, MovesReplicasThatCannotGrow) {
  ASSERT_OK(run_round(/*is_expendable=*/true));
  add_large_servers();
  ASSERT_OK(run_rounds(11));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 2min));
  EXPECT_EQ(get_max_excess_bytes(), 0);
  for (int number = 0; number < snapshot_count; ++number) EXPECT_TRUE(is_snapshot_intact(number)) << number;
}

TEST_F(SnapshotSpace, IsPartOfARepair) {
  ASSERT_OK(run_round());
  add_large_servers();
  cluster.retire_server(cluster.get_plain_member(pool_id));
  ASSERT_OK(run_rounds(3));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 5min));
  cluster.advance_time(10s);
  const proto::PoolStatus status = cluster.get_pool_status(pool_id);
  EXPECT_GT(status.snapshot_granted_bytes(), 4 * kVolumeBytes);
  EXPECT_EQ(status.granted_bytes(), 3 * (kPoolBytes + status.snapshot_granted_bytes()));
  for (int number = 0; number < snapshot_count; ++number) EXPECT_TRUE(is_snapshot_intact(number)) << number;
}

}  // namespace
}  // namespace fedpool::simulation
