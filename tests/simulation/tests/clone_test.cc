// Clones, with the real data path.

#include "client/volume/volume_map.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using Bytes = std::vector<uint8_t>;

constexpr uint64_t kImageBytes = 4 * kMiB;
constexpr uint64_t kDataBytes = 3 * kMiB;

// The snapshot image@base has kDataBytes of ones, followed by unwritten blocks.
class Clones : public testing::Test {
 protected:
  explicit Clones(uint32_t copy_count = 3, ServerHardware hardware = {})
      : cluster({.rack_count = 3,
                 .servers_per_rack = 2,
                 .configure_server = [hardware](size_t /*index*/, server::ServerOptions& /*options*/,
                                                ServerHardware& configured) { configured = hardware; }}),
        pool_id(cluster.create_pool(
            {.capacity_bytes = 64 * kMiB, .iops = 100, .p99 = 200ms, .copy_count = copy_count, .volume_bytes = 0})) {
    EXPECT_OK(cluster.run_task(admin.create_volume("db", "image", kImageBytes)));
    write_bytes("image", 0, kDataBytes, 1);
    contents["image"].resize(kImageBytes);
    EXPECT_OK(create_snapshot("image"));
  }

  static ExportName get_snapshot_name(const std::string& volume_name, const std::string& name = "base") {
    return {"db", volume_name, "", name};
  }

  Status create_snapshot(const std::string& volume_name, const std::string& name = "base", bool is_expendable = false) {
    contents[volume_name + "@" + name] = contents[volume_name];
    return cluster.run_task(admin.create_snapshots({get_snapshot_name(volume_name, name)}, is_expendable)).status();
  }

  Status delete_snapshot(const std::string& volume_name, const std::string& name = "base") {
    return cluster.run_task(admin.delete_snapshot(get_snapshot_name(volume_name, name)));
  }

  Status create_clone(const std::string& name, const std::string& source_name = "image",
                      const std::string& snapshot_name = "base") {
    contents[name] = contents[source_name + "@" + snapshot_name];
    return cluster.run_task(admin.clone_volume(get_snapshot_name(source_name, snapshot_name), "db", name)).status();
  }

  Status flatten_clone(const std::string& name) {
    return cluster.run_task(admin.flatten_volume("db", name, /*waits=*/true));
  }

  client::Volume& open_volume(const std::string& name) {
    return *cluster.run_task(gateway.open_volume("db", name)).value();
  }

  std::shared_ptr<client::Snapshot> open_snapshot(const std::string& volume_name, const std::string& name) {
    return cluster.run_task(gateway.get_catalog().open_snapshot({"db", volume_name}, name)).value();
  }

  // The byte 0 is written as a trim.
  void write_bytes(const std::string& name, uint64_t offset, uint64_t length, uint8_t byte) {
    client::Volume& volume = open_volume(name);
    EXPECT_OK(cluster.run_task(byte == 0 ? volume.write_zeroes(offset, length, connection)
                                         : volume.write(offset, Buffer::copy_from(Bytes(length, byte)), connection)));
    contents[name].resize(volume.get_size_bytes());
    std::fill_n(contents[name].begin() + static_cast<ptrdiff_t>(offset), length, byte);
  }

  // Also requires that exactly the blocks of zeros are reported as such.
  void expect_contents(client::Volume& volume, const std::string& name) {
    Bytes& expected = contents[name];
    expected.resize(volume.get_size_bytes());
    const Result<Buffer> data = cluster.run_task(volume.read(0, expected.size()));
    ASSERT_OK(data) << name;
    EXPECT_TRUE(std::ranges::equal(*data, expected)) << name;
    for (uint64_t offset = 0; offset < expected.size();) {
      const auto extents = cluster.run_task(volume.get_allocation(offset, expected.size() - offset));
      ASSERT_OK(extents);
      for (const client::AllocationExtent& extent : *extents) {
        for (const uint64_t end = offset + extent.length; offset < end; offset += kBlockBytes) {
          const bool is_zero = std::ranges::max(std::span(expected).subspan(offset, kBlockBytes)) == 0;
          ASSERT_EQ(extent.is_zero, is_zero) << name << " at offset=" << offset;
        }
      }
    }
  }

  void expect_contents(const std::string& name) { expect_contents(open_volume(name), name); }

  uint64_t get_used_bytes(const std::string& name) {
    return cluster.run_task(admin.get_volume_details("db", name)).value().used_bytes.value_or(UINT64_MAX);
  }

  LoadedCluster cluster;
  admin::AdminClient& admin = cluster.get_admin();
  SimulatedGateway& gateway = cluster.get_gateways().front();
  PoolId pool_id;
  TenantConnection connection;
  std::map<std::string, Bytes> contents;  // Expected, by volume name or VOLUME@SNAPSHOT.
};

TEST_F(Clones, CopyNoDataAndEqualTheirSourcePlusTheirWrites) {
  ASSERT_OK(create_clone("a"));
  ASSERT_OK(create_clone("b"));
  expect_contents("a");
  write_bytes("image", 0, kImageBytes, 9);
  cluster.advance_time(30s);
  expect_contents("a");
  EXPECT_EQ(get_used_bytes("a"), 0);
  write_bytes("a", 100, 10, 2);
  write_bytes("a", 3 * kBlockBytes - 1, 5 * kBlockBytes, 3);
  write_bytes("a", kMiB - 7, kMiB, 0);
  write_bytes("a", kMiB + kBlockBytes + 5, 1, 4);
  write_bytes("a", kDataBytes - 5, 10, 5);
  for (const char* name : {"a", "b", "image"}) expect_contents(name);
}

TEST_F(Clones, HaveZerosBeyondTheirSource) {
  write_bytes("image", kDataBytes, kImageBytes - kDataBytes, 2);
  ASSERT_OK(create_snapshot("image", "full"));
  ASSERT_OK(create_clone("a", "image", "full"));
  for (const char* name : {"image", "a"}) ASSERT_OK(cluster.run_task(admin.resize_volume("db", name, 2 * kImageBytes)));
  write_bytes("image", kImageBytes, kImageBytes, 3);
  write_bytes("a", kImageBytes - 1, 2, 4);
  expect_contents("a");
  EXPECT_THAT(cluster.run_task(admin.clone_volume(get_snapshot_name("image"), "db", "b", kMiB)),
              has_error(StatusCode::kInvalidArgument, "at least the 4 MiB"));
}

TEST_F(Clones, TakeAPartialWriteAcrossTheEndOfADeletedSource) {
  constexpr uint64_t kSourceBytes = 3 * kBlockBytes;
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "small", kSourceBytes)));
  write_bytes("small", 0, kSourceBytes, 2);
  ASSERT_OK(create_snapshot("small"));
  ASSERT_OK(cluster.run_task(admin.clone_volume(get_snapshot_name("small"), "db", "a", kImageBytes)));
  contents["a"] = contents["small"];
  ASSERT_OK(flatten_clone("a"));
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "small", /*is_forced=*/true)));
  cluster.advance_time(1min);
  write_bytes("a", kSourceBytes - 512, kBlockBytes, 3);
  expect_contents("a");
}

TEST_F(Clones, HaveSnapshotsWithChangedBlocks) {
  ASSERT_OK(create_clone("a"));
  ASSERT_OK(create_snapshot("a", "old"));
  write_bytes("a", kBlockBytes, kBlockBytes, 2);
  write_bytes("a", 2 * kBlockBytes, kBlockBytes, 0);
  ASSERT_OK(create_snapshot("a", "new"));
  write_bytes("a", 0, kImageBytes, 0);
  const auto older = open_snapshot("a", "old");
  const auto newer = open_snapshot("a", "new");
  expect_contents(*older, "a@old");
  expect_contents(*newer, "a@new");
  const auto changes = cluster.run_task(newer->get_changes(older->get_snapshot_id(), 0, kImageBytes));
  ASSERT_OK(changes);
  ASSERT_EQ(changes->size(), 3);
  EXPECT_EQ(changes->at(0).length, kBlockBytes);
  EXPECT_EQ(changes->at(1).length, 2 * kBlockBytes);
  EXPECT_TRUE(changes->at(1).is_changed);
}

TEST_F(Clones, FormChainsOfUpToFour) {
  std::string source_name = "image";
  for (uint8_t depth = 1; depth <= 4; ++depth) {
    const std::string name = std::to_string(depth);
    ASSERT_OK(create_clone(name, std::exchange(source_name, name)));
    write_bytes(name, depth * kBlockBytes + 1, kBlockBytes, depth + 1);
    write_bytes(name, kMiB + depth * kBlockBytes, kBlockBytes, 0);
    ASSERT_OK(create_snapshot(name));
  }
  expect_contents("4");
  EXPECT_THAT(create_clone("5", "4"), has_error(StatusCode::kFailedPrecondition, "chain of 4 clones"));
  ASSERT_OK(flatten_clone("4"));
  EXPECT_THAT(create_clone("5", "4"), has_error(StatusCode::kFailedPrecondition, "chain of 4 clones"));
  ASSERT_OK(create_snapshot("4", "flat"));
  ASSERT_OK(create_clone("5", "4", "flat"));
  expect_contents("5");
}

TEST_F(Clones, KeepTheirSourceUntilTheyAndTheirSnapshotsAreIndependent) {
  const auto is_refused = has_error(StatusCode::kFailedPrecondition, "db/image@base is the source of a");
  ASSERT_OK(create_clone("a"));
  ASSERT_OK(create_clone("b"));
  ASSERT_OK(create_snapshot("a", "before"));
  EXPECT_THAT(delete_snapshot("image"), is_refused);
  EXPECT_THAT(cluster.run_task(admin.delete_volume("db", "image", /*is_forced=*/true)), is_refused);
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "b")));
  write_bytes("a", kMiB, kMiB, 0);
  ASSERT_OK(flatten_clone("a"));
  // Each shard also has a control block.
  const size_t shard_count = cluster.run_task(admin.get_volume_details("db", "a")).value().shard_count;
  EXPECT_EQ(get_used_bytes("a"), kDataBytes - kMiB + shard_count * kBlockBytes);
  ASSERT_OK(create_snapshot("a", "after"));
  EXPECT_THAT(delete_snapshot("image"), is_refused);
  expect_contents(*open_snapshot("a", "before"), "a@before");
  ASSERT_OK(delete_snapshot("a", "before"));
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "image", /*is_forced=*/true)));
  cluster.advance_time(10s);
  expect_contents("a");
  write_bytes("a", 1, kImageBytes - 2, 7);
  expect_contents(*open_snapshot("a", "after"), "a@after");
}

TEST_F(Clones, AreFlattenedAcrossAChangeOfManagerWhileAnotherHostHoldsThem) {
  ASSERT_OK(create_clone("a"));
  proto::VolumeSettings settings;
  settings.set_is_exclusive(true);
  ASSERT_OK(cluster.run_task(admin.set_volume("db", "a", settings)));
  open_volume("a").add_writer("");
  write_bytes("a", 5, kMiB, 2);
  const auto get_holder = [&] { return cluster.run_task(admin.get_volume("db", "a"))->exclusive.value().holder(); };
  const std::string holder = get_holder();
  ASSERT_NE(holder, "");
  ASSERT_OK(cluster.run_task(admin.flatten_volume("db", "a")));
  restart_server(*cluster.find_manager(pool_id));
  EXPECT_TRUE(cluster.wait_until([&] { return delete_snapshot("image").ok(); }, 60s, 1s));
  EXPECT_EQ(get_holder(), holder);
  cluster.advance_time(10s);
  expect_contents("a");
}

TEST_F(Clones, KeepTheirSourceWhileTheyAreRetained) {
  const auto retain_volume = [&](const std::string& name) {
    return cluster.run_task(admin.delete_volume("db", name, /*is_forced=*/true, nullptr, 1h));
  };
  ASSERT_OK(create_clone("a"));
  ASSERT_OK(create_snapshot("a"));
  EXPECT_THAT(retain_volume("image"), has_error(StatusCode::kFailedPrecondition, "is the source of a"));
  ASSERT_OK(retain_volume("a"));
  EXPECT_THAT(delete_snapshot("image"), has_error(StatusCode::kFailedPrecondition, "is the source of a"));
  EXPECT_THAT(create_clone("b", "a"), has_error(StatusCode::kFailedPrecondition, "retained"));
  EXPECT_THAT(flatten_clone("a"), has_error(StatusCode::kFailedPrecondition, "retained"));
  ASSERT_OK(cluster.run_task(admin.restore_volume("db", "a")));
  expect_contents("a");
}

TEST_F(Clones, AreCreatedAgainOnlyWithTheSameSource) {
  ASSERT_OK(create_clone("a"));
  EXPECT_EQ(cluster.run_task(admin.clone_volume(get_snapshot_name("image"), "db", "a")).value().first,
            admin::CreateOutcome::kAlreadyExists);
  ASSERT_OK(create_snapshot("image", "other"));
  const auto is_refused = has_error(StatusCode::kAlreadyExists, "is a clone of db/image@base");
  EXPECT_THAT(create_clone("a", "image", "other"), is_refused);
  EXPECT_THAT(cluster.run_task(admin.create_volume("db", "a", kImageBytes)), is_refused);
  EXPECT_THAT(create_clone("image"), has_error(StatusCode::kAlreadyExists, "is no clone"));
}

TEST_F(Clones, KeepAnExpendableSourceFromExpiring) {
  ASSERT_OK(delete_snapshot("image"));
  ASSERT_OK(create_snapshot("image", "base", /*is_expendable=*/true));
  ASSERT_OK(create_clone("a"));
  write_bytes("image", 0, kImageBytes, 2);
  admin::TargetChange change;
  change.set_snapshot_limit_bytes(kMiB);
  ASSERT_OK(cluster.run_task(admin.set_pool_target("db", change)));
  cluster.advance_time(60s);
  expect_contents("a");
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "a", /*is_forced=*/true)));
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.run_task(admin.get_snapshot(get_snapshot_name("image")))->record.state(),
            proto::VolumeSnapshot::EXPIRED);
}

// The pool "vms" gets clones of db/image@base.
class ClonesInAnotherPool : public Clones {
 protected:
  ClonesInAnotherPool() : Clones(3, kSlowHardware) {}

  Status create_foreign_clone(const std::string& name, const std::string& source_name = "image") {
    return cluster.run_task(admin.clone_volume(get_snapshot_name(source_name), "vms", name)).status();
  }

  // The snapshot keeps it dependent after its flattening.
  void create_dependent_clone(const std::string& name) {
    ASSERT_OK(create_foreign_clone(name));
    ASSERT_OK(cluster.run_task(admin.create_snapshots({{"vms", name, "", "early"}}, /*is_expendable=*/false)));
    ASSERT_EQ(cluster.run_task(admin.get_volume("vms", name))->source.value().state(), proto::VolumeSource::FLATTENING);
  }

  int count_foreign_clones() {
    return cluster.run_task(admin.get_snapshot(get_snapshot_name("image")))->record.foreign_clones_size();
  }

  PoolId clone_pool_id =
      cluster.create_pool({.name = "vms", .capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 200ms, .volume_bytes = 0});
};

TEST_F(ClonesInAnotherPool, AreUsableAtOnceAndOutliveThePoolOfTheirSource) {
  ASSERT_OK(create_foreign_clone("a"));
  EXPECT_THAT(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)),
              has_error(StatusCode::kFailedPrecondition, "is the source of vms/a"));
  contents["a"] = contents["image@base"];
  contents["a"][kDataBytes - 1] = 2;
  ASSERT_OK(cluster.run_task(gateway.write("vms", "a", kDataBytes - 1, Buffer::copy_from(Bytes{2}))));
  client::Volume& clone = *cluster.run_task(gateway.open_volume("vms", "a")).value();
  expect_contents(clone, "a");
  ASSERT_OK(cluster.run_task(admin.flatten_volume("vms", "a", /*waits=*/true)));
  ASSERT_OK(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)));
  cluster.advance_time(10s);
  expect_contents(clone, "a");
}

TEST_F(ClonesInAnotherPool, ReleaseTheirSourceHoweverTheyEnd) {
  for (const char* name : {"a", "b", "c"}) create_dependent_clone(name);
  ASSERT_OK(create_foreign_clone("a"));
  restart_server(*cluster.find_manager(pool_id));
  cluster.advance_time(60s);
  EXPECT_EQ(count_foreign_clones(), 3);
  ASSERT_OK(cluster.run_task(admin.delete_snapshot({"vms", "a", "", "early"})));
  ASSERT_OK(cluster.run_task(admin.delete_volume("vms", "b")));
  cluster.advance_time(30s);
  EXPECT_EQ(count_foreign_clones(), 1);
  EXPECT_THAT(delete_snapshot("image"), has_error(StatusCode::kFailedPrecondition, "is the source of vms/c"));
  ASSERT_OK(cluster.run_task(admin.delete_pool("vms", /*is_forced=*/true)));
  EXPECT_OK(delete_snapshot("image"));
}

TEST_F(ClonesInAnotherPool, HoldTheirSourceIfTheCommandIsInterrupted) {
  TaskScope command;
  command.spawn([&]() -> Task<> { std::ignore = co_await admin.clone_volume(get_snapshot_name("image"), "vms", "a"); });
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_pool_layout(clone_pool_id).volumes().empty(); }, 5s, 0s));
  command.cancel_all();
  cluster.find_manager(clone_pool_id)->pause();
  EXPECT_EQ(cluster.get_pool_layout(pool_id).volumes(0).snapshots(0).foreign_clones_size(), 1);
}

TEST_F(ClonesInAnotherPool, ReleaseTheirSourceIfTheyAreNeverCreated) {
  TaskScope command;
  command.spawn([&]() -> Task<> { std::ignore = co_await admin.clone_volume(get_snapshot_name("image"), "vms", "a"); });
  const auto is_held = [&] {
    return !cluster.get_pool_layout(pool_id).volumes(0).snapshots(0).foreign_clones().empty();
  };
  ASSERT_TRUE(cluster.wait_until(is_held, 5s, 0s));
  command.cancel_all();
  restart_server(*cluster.find_manager(clone_pool_id));
  cluster.advance_time(1min);
  ASSERT_THAT(cluster.get_pool_layout(clone_pool_id).volumes(), testing::IsEmpty());
  EXPECT_OK(delete_snapshot("image"));
}

TEST_F(ClonesInAnotherPool, AreEachHeldIfTheyAreCreatedAmongOtherVolumes) {
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "small", kBlockBytes)));
  ASSERT_OK(create_snapshot("small"));
  TaskScope commands;
  for (int index = 0; index < 20; ++index) {
    commands.spawn([this, name = std::to_string(index)]() -> Task<> {
      EXPECT_OK(co_await admin.clone_volume(get_snapshot_name("small"), "vms", "clone-" + name));
    });
    commands.spawn([this, name = std::to_string(index)]() -> Task<> {
      EXPECT_OK(co_await admin.create_volume("vms", "plain-" + name, kBlockBytes));
    });
  }
  const auto is_finished = [&] {
    const auto holds = cluster.get_pool_layout(pool_id).volumes(1).snapshots(0).foreign_clones();
    const proto::PoolLayout layout = cluster.get_pool_layout(clone_pool_id);
    for (const proto::VolumeLayout& volume : layout.volumes()) {
      if (volume.source().state() == proto::VolumeSource::FLATTENING)
        EXPECT_EQ(std::ranges::count(holds, volume.volume_id(), &proto::ForeignClone::volume_id), 1);
    }
    return commands.is_empty();
  };
  EXPECT_TRUE(cluster.wait_until(is_finished, 1min, 1ms));
}

TEST_F(ClonesInAnotherPool, AreRemovedIfTheSourceRefusesThem) {
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "image", /*is_forced=*/true, nullptr, 1h)));
  EXPECT_THAT(create_foreign_clone("a"), has_error(StatusCode::kFailedPrecondition, "retained"));
  EXPECT_THAT(cluster.run_task(admin.list_volumes("vms")).value(), testing::IsEmpty());
}

TEST_F(ClonesInAnotherPool, EndAChainUntilTheyAreFlattened) {
  create_dependent_clone("a");
  EXPECT_THAT(cluster.run_task(admin.clone_volume({"vms", "a", "", "early"}, "vms", "b")),
              has_error(StatusCode::kFailedPrecondition, "needs a source in another pool"));
}

TEST(ClonesOfAPoolWithoutAManager, DelayNoOtherVolume) {
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 2});
  admin::AdminClient& admin = cluster.get_admin();
  const PoolId source_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 10s, .copy_count = 1});
  const ExportName name{"db", "disk", "", "base"};
  ASSERT_OK(cluster.run_task(admin.create_snapshots({name}, /*is_expendable=*/false)));
  const PoolId pool_id =
      cluster.create_pool({.name = "vms", .capacity_bytes = 16 * kMiB, .iops = 10, .p99 = 10s, .volume_bytes = 0});
  const std::vector<SimulatedServer*> kept_servers = list_voters(cluster, pool_id);
  const std::string holder_name = cluster.get_pool_status(source_id).members(0);
  int stopped_count = 0;
  for (SimulatedServer* server : list_voters(cluster, source_id)) {
    if (server->get_name() != holder_name && std::ranges::count(kept_servers, server) == 0 && ++stopped_count <= 3)
      server->crash();
  }
  cluster.advance_time(30s);
  ASSERT_EQ(cluster.find_manager(source_id), nullptr);
  TaskScope commands;
  for (int index = 0; index < 8; ++index) {
    commands.spawn([&, index]() -> Task<> {
      EXPECT_THAT(co_await admin.clone_volume(name, "vms", std::to_string(index)),
                  has_error(StatusCode::kFailedPrecondition, "no clone was created"));
    });
  }
  for (int index = 0; !commands.is_empty(); ++index, cluster.advance_time(1s)) {
    const TimePoint start_time = cluster.get_simulation().get_time();
    ASSERT_OK(cluster.run_task(admin.create_volume("vms", fmt::format("plain-{}", index), kBlockBytes)));
    ASSERT_LT(cluster.get_simulation().get_time() - start_time, 5s);
  }
}

TEST(ClonesWithoutTheDirectory, AreCreatedInAnotherPool) {
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 2});
  admin::AdminClient& admin = cluster.get_admin();
  const PoolId source_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 10s, .copy_count = 1});
  const ExportName name{"db", "disk", "", "base"};
  ASSERT_OK(cluster.run_task(admin.create_snapshots({name}, /*is_expendable=*/false)));
  const PoolId pool_id = cluster.create_pool(
      {.name = "vms", .capacity_bytes = kMiB, .iops = 10, .p99 = 10s, .copy_count = 1, .volume_bytes = 0});
  int stopped_count = 0;
  for (SimulatedServer* server : list_voters(cluster, cluster.get_directory_group_id())) {
    if (server->get_instance()->get_ledger().get_grants().empty() && ++stopped_count <= 3) server->crash();
  }
  cluster.advance_time(30s);
  ASSERT_EQ(cluster.find_leader(cluster.get_directory_group_id()), nullptr);
  for (const PoolId id : {source_id, pool_id}) ASSERT_NE(cluster.find_manager(id), nullptr);
  EXPECT_OK(cluster.run_task(admin.clone_volume(name, "vms", "a")));
}

class ClonesWithOneCopy : public Clones {
 protected:
  ClonesWithOneCopy() : Clones(1) {}
};

TEST_F(ClonesWithOneCopy, LoseOnlyTheSourceBlocksOfTheShardThatARecoveryGivesUp) {
  ASSERT_OK(create_clone("a"));
  // The readers now have the control blocks, without which they read the unchanged blocks.
  const auto snapshot = open_snapshot("image", "base");
  expect_contents(*snapshot, "image@base");
  expect_contents("a");
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  const uint32_t shard_index = client::VolumeMap::create(layout.volumes(0))->map_stripe({0, 1}).shard_index;
  SimulatedServer& server =
      cluster.get_server(layout.shards(static_cast<int>(shard_index)).replicas(0).server().name());
  cluster.retire_server(server);
  cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(cluster, {server.get_name()}));
  cluster.advance_time(30s);

  client::Volume& clone = open_volume("a");
  const auto is_lost = has_error(StatusCode::kDataLoss, "inherited from snapshot image@base");
  EXPECT_THAT(cluster.run_task(snapshot->read(0, kBlockBytes)), has_error(StatusCode::kNotFound, "expired"));
  EXPECT_THAT(cluster.run_task(clone.read(0, kBlockBytes)), is_lost);
  EXPECT_THAT(cluster.run_task(clone.write(0, Buffer::copy_from(Bytes(1, 2)), connection)), is_lost);
  EXPECT_FALSE(cluster.run_task(clone.get_allocation(0, kBlockBytes)).value().front().is_zero);
  EXPECT_THAT(create_clone("b"), has_error(StatusCode::kFailedPrecondition, "a recovery has given up"));
  EXPECT_THAT(cluster.get_pool_status(pool_id).warnings(), testing::Contains(testing::HasSubstr("fail to read: a")));
  EXPECT_THAT(cluster.run_task(cluster.add_gateway().read("db", "a", 0, kBlockBytes)), is_lost);
  EXPECT_THAT(flatten_clone("a"), testing::Not(absl::OkStatus()));

  // Once the lost blocks are overwritten, the clone has all others, and can become independent.
  const client::VolumeMap map = *client::VolumeMap::create(layout.volumes(0));
  size_t intact_data_count = 0;
  for (uint64_t block = 0; block < kImageBytes / kBlockBytes; block += map.get_stripe_blocks()) {
    const int index = static_cast<int>(map.map_stripe({block, block + 1}).shard_index);
    if (layout.shards(index).replicas(0).server().name() == server.get_name()) {
      write_bytes("a", block * kBlockBytes, map.get_stripe_blocks() * kBlockBytes, 3);
    } else {
      intact_data_count += block * kBlockBytes < kDataBytes;
    }
  }
  ASSERT_GT(intact_data_count, 0);
  const Result<Buffer> data = cluster.run_task(clone.read(0, kImageBytes));
  ASSERT_OK(data);
  EXPECT_TRUE(std::ranges::equal(*data, contents["a"]));
  ASSERT_OK(flatten_clone("a"));
  ASSERT_OK(cluster.run_task(admin.delete_volume("db", "image", /*is_forced=*/true)));
  expect_contents("a");
}

}  // namespace
}  // namespace fedpool::simulation
