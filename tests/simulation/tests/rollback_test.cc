// Rollbacks, with the real data path. The seeds of the focus `snapshots` cover the races.

#include <gtest/gtest-spi.h>

#include "client/cluster_catalog.h"
#include "pool/snapshots/snapshots.pb.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using proto::VolumeRollback;
using Bytes = std::vector<uint8_t>;

constexpr uint64_t kVolumeBytes = 24 * kMiB;
constexpr uint64_t kWriteBytes = 256 * kKiB;

// The snapshot disk@first has ones in its first half, and is unwritten otherwise.
class Rollbacks : public testing::Test {
 protected:
  Rollbacks() {
    write_bytes(0, kVolumeBytes / 2, 1);
    EXPECT_OK(create_snapshot("first"));
  }

  [[nodiscard]] ExportName get_name(const std::string& name) const { return {"db", volume_name, "", name}; }

  Status create_snapshot(const std::string& name) {
    images[name] = live;
    return cluster.run_task(admin.create_snapshots({get_name(name)}, /*is_expendable=*/false)).status();
  }

  client::Volume& open_volume() { return *cluster.run_task(gateway.open_volume("db", volume_name)).value(); }

  // The byte 0 is written as a trim.
  void write_bytes(uint64_t offset, uint64_t length, uint8_t byte) {
    client::Volume& volume = open_volume();
    for (uint64_t end = offset + length, position = offset; position < end; position += kWriteBytes) {
      const uint64_t size = std::min(kWriteBytes, end - position);
      ASSERT_OK(cluster.run_task(byte == 0 ? volume.write_zeroes(position, size, connection)
                                           : volume.write(position, Buffer::copy_from(Bytes(size, byte)), connection)));
    }
    live.resize(volume.get_size_bytes());
    std::fill_n(live.begin() + static_cast<ptrdiff_t>(offset), length, byte);
  }

  Status roll_back(const std::string& name, admin::RollbackOptions options = {}) {
    const Status status = cluster.run_task(admin.roll_back_volume(get_name(name), options)).status();
    if (status.ok() && !options.aborts) live = images.at(name);
    return status;
  }

  // Returns while the runner is copying, with a manager that the test may stop.
  void start_rollback() {
    write_bytes(0, kVolumeBytes, 2);
    commands.spawn([this]() -> Task<> { result = (co_await admin.roll_back_volume(get_name("first"))).status(); }());
    ASSERT_TRUE(cluster.wait_until([&] { return get_state() == VolumeRollback::COPYING; }, 1min, 1ms));
    cluster.advance_time(20ms);
    ASSERT_EQ(get_state(), VolumeRollback::COPYING);
    live = images.at("first");
  }

  void wait_for_result() {
    ASSERT_TRUE(cluster.wait_until([&] { return result.has_value(); }, 5min));
    EXPECT_OK(*result);
  }

  VolumeRollback::State get_state() {
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    return layout.volumes().empty() ? VolumeRollback::NONE : layout.volumes(0).rollback().state();
  }

  // Also requires that exactly the blocks of zeros are reported as such.
  void expect_contents(client::Volume& volume, Bytes expected) {
    expected.resize(volume.get_size_bytes());
    const Result<Buffer> data = cluster.run_task(volume.read(0, expected.size()));
    ASSERT_OK(data);
    EXPECT_TRUE(std::ranges::equal(*data, expected));
    for (uint64_t offset = 0; offset < expected.size();) {
      const auto extents = cluster.run_task(volume.get_allocation(offset, expected.size() - offset));
      ASSERT_OK(extents);
      for (const client::AllocationExtent& extent : *extents) {
        for (const uint64_t end = offset + extent.length; offset < end; offset += kBlockBytes)
          ASSERT_EQ(extent.is_zero, expected[offset] == 0) << "offset=" << offset;
      }
    }
  }

  void expect_live_contents() { expect_contents(open_volume(), live); }
  void expect_snapshot(const std::string& name) {
    expect_contents(*cluster.run_task(gateway.get_catalog().open_snapshot({"db", volume_name}, name)).value(),
                    images[name]);
  }
  size_t count_snapshots() { return cluster.run_task(admin.list_snapshots("db", volume_name)).value().size(); }

  Status set_snapshot_limit(uint64_t limit_bytes) {
    admin::TargetChange change;
    change.set_snapshot_limit_bytes(limit_bytes);
    return cluster.run_task(admin.set_pool_target("db", change)).status();
  }

  LoadedCluster cluster{{.rack_count = 4, .servers_per_rack = 1}};
  admin::AdminClient& admin = cluster.get_admin();
  SimulatedGateway& gateway = cluster.get_gateways().front();
  PoolId pool_id =
      cluster.create_pool({.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 10s, .volume_bytes = kVolumeBytes});
  TenantConnection connection;
  std::string volume_name = "disk";
  Bytes live;
  std::map<std::string, Bytes> images;
  std::optional<Status> result;
  TaskScope commands;
};

TEST_F(Rollbacks, GoBackAndForthAndClearWhatAResizeHasAdded) {
  write_bytes(kMiB, 3 * kBlockBytes, 2);
  write_bytes(2 * kMiB, kMiB, 0);
  write_bytes(kVolumeBytes - kMiB, kMiB, 3);
  ASSERT_OK(cluster.run_task(admin.resize_volume("db", "disk", kVolumeBytes + 4 * kMiB)));
  write_bytes(kVolumeBytes + kMiB, kMiB, 4);
  ASSERT_OK(create_snapshot("second"));
  write_bytes(0, 2 * kMiB, 5);
  for (const char* name : {"first", "second", "first"}) {
    ASSERT_OK(roll_back(name));
    expect_live_contents();
    write_bytes(5 * kMiB, kBlockBytes, 6);
    for (const char* other : {"first", "second"}) expect_snapshot(other);
  }
  const auto events = cluster.run_task(admin.list_pool_events("db")).value();
  for (const char* kind : {"rollback_started", "rollback_finished"})
    EXPECT_EQ(std::ranges::count(events, kind, &proto::PoolEvent::kind), 3) << kind;
}

TEST_F(Rollbacks, RestoreWhatACloneHadInherited) {
  ASSERT_OK(cluster.run_task(admin.clone_volume(get_name("first"), "db", "clone")));
  volume_name = "clone";
  write_bytes(0, kMiB, 2);
  ASSERT_OK(create_snapshot("own"));
  for (const bool is_flattened : {false, true}) {
    write_bytes(kMiB / 2, kMiB, 3);
    write_bytes(3 * kMiB, kMiB, 0);
    write_bytes(kVolumeBytes - kMiB, kMiB, 4);
    if (is_flattened) ASSERT_OK(cluster.run_task(admin.flatten_volume("db", "clone", /*waits=*/true)));
    ASSERT_OK(roll_back("own"));
    expect_live_contents();
  }
}

TEST_F(Rollbacks, WriteAnExclusiveVolumeOfAnotherHolder) {
  proto::VolumeSettings settings;
  settings.set_is_exclusive(true);
  ASSERT_OK(cluster.run_task(admin.set_volume("db", "disk", settings)));
  write_bytes(0, kMiB, 2);
  ASSERT_OK(roll_back("first"));
  expect_live_contents();
}

TEST_F(Rollbacks, ChangeNothingIfTheyAreRefused) {
  write_bytes(0, kVolumeBytes, 2);
  ASSERT_OK(create_snapshot("second"));
  EXPECT_THAT(roll_back("third"), has_error(StatusCode::kNotFound, "db/disk@third does not exist"));
  EXPECT_THAT(roll_back("first", {.aborts = true}), has_error(StatusCode::kFailedPrecondition, "no rollback"));

  client::Volume& volume = open_volume();
  volume.add_connection();
  cluster.advance_time(1s);
  EXPECT_THAT(roll_back("first", {.discards_newer = true}), has_error(StatusCode::kFailedPrecondition, "is attached"));
  volume.remove_connection();

  ASSERT_OK(cluster.run_task(admin.set_snapshot_hold(get_name("second"), true)));
  EXPECT_THAT(roll_back("first", {.discards_newer = true}), has_error(StatusCode::kFailedPrecondition, "is held"));
  ASSERT_OK(cluster.run_task(admin.set_snapshot_hold(get_name("second"), false)));

  ASSERT_OK(set_snapshot_limit(30 * kMiB));
  EXPECT_THAT(roll_back("first"), has_error(StatusCode::kResourceExhausted, "need 24 MiB"));
  EXPECT_EQ(get_state(), VolumeRollback::NONE);
  EXPECT_EQ(count_snapshots(), 2);
  expect_live_contents();

  ASSERT_OK(roll_back("first", {.discards_newer = true}));
  EXPECT_EQ(count_snapshots(), 1);
  expect_live_contents();
}

TEST_F(Rollbacks, ContinueUnderTheNextManager) {
  start_rollback();
  cluster.find_manager(pool_id)->crash(CrashKind::kPowerLoss);
  wait_for_result();
  expect_live_contents();
}

// A new manager waits for the attachments to become known.
TEST_F(Rollbacks, DoNotStartAfterTheirCommandIsInterrupted) {
  write_bytes(0, kMiB, 2);
  restart_server(*cluster.find_manager(pool_id));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  commands.spawn([this]() -> Task<> { result = (co_await admin.roll_back_volume(get_name("first"))).status(); });
  cluster.advance_time(2s);
  ASSERT_EQ(get_state(), VolumeRollback::NONE);
  commands.cancel_all();
  cluster.advance_time(2min);
  EXPECT_EQ(get_state(), VolumeRollback::NONE);
  expect_live_contents();
}

TEST_F(Rollbacks, CanBeRepeatedAtOnceAfterAnInterruption) {
  write_bytes(0, kMiB, 2);
  restart_server(*cluster.find_manager(pool_id));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  commands.spawn([this]() -> Task<> { result = (co_await admin.roll_back_volume(get_name("first"))).status(); });
  cluster.advance_time(2s);
  commands.cancel_all();
  ASSERT_OK(roll_back("first"));
  expect_live_contents();
}

TEST_F(Rollbacks, DiscardNoSnapshotThatIsNewerThanTheirCommand) {
  write_bytes(0, kMiB, 2);
  restart_server(*cluster.find_manager(pool_id));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  commands.spawn([this]() -> Task<> {
    result = (co_await admin.roll_back_volume(get_name("first"), {.discards_newer = true})).status();
  });
  cluster.advance_time(1s);
  ASSERT_OK(create_snapshot("safety"));
  ASSERT_TRUE(cluster.wait_until([&] { return result.has_value(); }, 2min));
  EXPECT_THAT(*result, has_error(StatusCode::kFailedPrecondition, "was created after the command began"));
  expect_snapshot("safety");
}

TEST_F(Rollbacks, CanBeAbortedIfASnapshotBlockIsLost) {
  write_bytes(0, kVolumeBytes, 2);
  cluster.advance_time(15s);
  for (SimulatedServer& server : cluster.get_servers()) {
    SimulatedDevice& device = server.get_device();
    for (const uint64_t address : device.get_image().list_nonzero_blocks()) {
      Bytes block(kBlockBytes);
      device.get_image().read_bytes(address * kBlockBytes, block);
      if (std::ranges::count(block, 1) > std::ssize(block) / 2)
        device.corrupt_bytes(address * kBlockBytes, kBlockBytes);
    }
  }
  client::Volume& volume = open_volume();
  ASSERT_OK(roll_back("first", {.waits = false}));
  ASSERT_EQ(get_state(), VolumeRollback::COPYING);
  // A known issue: only the copy finds the corrupt blocks, after the volume is closed.
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(cluster.run_task(volume.read(0, kBlockBytes))), "is being rolled back");
  const auto is_refused = has_error(StatusCode::kFailedPrecondition, "is being rolled back");
  EXPECT_THAT(cluster.run_task(gateway.open_volume("db", "disk")), is_refused);
  EXPECT_THAT(cluster.run_task(volume.read(0, kBlockBytes)), is_refused);
  EXPECT_THAT(cluster.run_task(volume.get_allocation(0, kBlockBytes)), is_refused);
  EXPECT_THAT(cluster.run_task(volume.write(0, Buffer::allocate_zeroed(kBlockBytes), connection)), is_refused);
  EXPECT_THAT(cluster.run_task(volume.write_zeroes(0, kVolumeBytes, connection)), is_refused);
  EXPECT_THAT(create_snapshot("second"), is_refused);
  EXPECT_THAT(cluster.run_task(admin.delete_snapshot(get_name("first"))), is_refused);
  EXPECT_THAT(cluster.run_task(admin.resize_volume("db", "disk", 2 * kVolumeBytes)), is_refused);
  ASSERT_OK(roll_back("first", {.aborts = true}));
  EXPECT_EQ(get_state(), VolumeRollback::ABORTED);
  EXPECT_OK(cluster.run_task(volume.read(0, kVolumeBytes)));
}

TEST_F(Rollbacks, FailTheClientsOfAGatewayThatWasSilent) {
  client::Volume& volume = open_volume();
  volume.add_connection();
  write_bytes(0, kMiB, 2);
  const PartitionId partition_id = cluster.get_network().isolate({&gateway.get_process()});
  cluster.get_network().reset_connections(gateway.get_process());
  cluster.advance_time(2min);
  ASSERT_OK(roll_back("first"));
  cluster.get_network().heal(partition_id);
  EXPECT_THAT(cluster.run_task(volume.write(0, Buffer::allocate_zeroed(kBlockBytes), connection)),
              has_error(StatusCode::kPermissionDenied, "rolled back while it was attached"));
  volume.remove_connection();
  volume.add_connection();
  EXPECT_THAT(cluster.run_task(volume.read(0, kBlockBytes)), has_error(StatusCode::kPermissionDenied, "--cancel"));
  ASSERT_OK(
      cluster.run_task(admin.release_volume("db", "disk", gateway.get_process().get_name(), /*is_cancelled=*/true)));
  ASSERT_OK(cluster.run_task(gateway.open_volume("db", "disk")));
  expect_contents(volume, live);
}

TEST(RollbackWithoutOneOfThreeRacks, RefusesAnAbortThatCouldNotEnd) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  admin::AdminClient& admin = cluster.get_admin();
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  const ExportName name{"db", "disk", "", "first"};
  ASSERT_OK(cluster.run_task(admin.create_snapshots({name}, /*is_expendable=*/false)));
  for (uint64_t block = 0; block < 200; block += 2) ASSERT_OK(cluster.write_block(pool_id, block, make_block(1)));
  proto::VolumeSettings settings;
  settings.set_max_iops(1);
  ASSERT_OK(cluster.run_task(admin.set_volume("db", "disk", settings)));
  const auto get_state = [&] { return cluster.get_pool_layout(pool_id).volumes(0).rollback().state(); };
  TaskScope command;
  command.spawn([&]() -> Task<> { std::ignore = co_await admin.roll_back_volume(name); });
  ASSERT_TRUE(cluster.wait_until([&] { return get_state() == VolumeRollback::COPYING; }, 1min, 0s));
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  EXPECT_THAT(cluster.run_task(admin.roll_back_volume(name, {.aborts = true, .waits = false})),
              has_error(StatusCode::kFailedPrecondition, "nothing was aborted"));
  // A known issue: the volume stays closed, although a majority could serve reads.
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(cluster.read_block(pool_id, 0)), "is being rolled back");
  server.start();
  EXPECT_TRUE(cluster.wait_until([&] { return get_state() == VolumeRollback::FINISHED; }, 5min));
}

// The parameter enables the planted bug.
class LateRunner : public Rollbacks, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasBug, LateRunner, testing::Bool());

TEST_P(LateRunner, WritesNothingAfterTheEnd) {
  std::optional<decltype(enable_planted_bug(""))> bug;
  if (GetParam()) bug.emplace(enable_planted_bug("rollback.runner_without_check"));
  start_rollback();
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  proto::SnapshotTask task;
  task.set_pool_id(layout.pool_id());
  task.set_pool_name("db");
  task.set_kind(proto::SnapshotTask::ROLLBACK);
  task.set_revision(layout.revision());
  *task.add_volumes() = layout.volumes(0);
  wait_for_result();
  write_bytes(0, kMiB, 3);

  directory::DirectoryClient directory(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                                       {cluster.get_servers().front().get_options().listen_address});
  const auto runner = client::make_task_runner(cluster.get_admin_process(), cluster.get_admin_endpoint(), directory);
  EXPECT_EQ(cluster.run_task(runner->run_task(task)).ok(), GetParam());
  expect_contents(open_volume(), GetParam() ? images.at("first") : live);
}

TEST_F(Rollbacks, IgnoreARunnerThatWasPaused) {
  start_rollback();
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  manager.pause();
  wait_for_result();
  write_bytes(0, kVolumeBytes, 3);
  manager.resume();
  cluster.advance_time(1min);
  expect_live_contents();
}

}  // namespace
}  // namespace fedpool::simulation
