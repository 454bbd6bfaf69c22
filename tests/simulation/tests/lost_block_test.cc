#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class LostBlock : public testing::Test {
 protected:
  static constexpr uint64_t kBlockIndex = 9001;

  // Writes the value 2 to kBlockIndex and the value 1 to its neighbours.
  void create_pool(uint32_t copy_count) {
    pool_id = cluster.create_pool({.iops = 100, .p99 = 60s, .copy_count = copy_count});
    ASSERT_GT(cluster.get_pool_layout(pool_id).shards_size(), 1);
    ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(2)));
    for (const uint64_t index : {kBlockIndex - 1, kBlockIndex + 1}) {
      ASSERT_OK(cluster.write_block(pool_id, index, make_block(1)));
    }
    cluster.advance_time(5s);
  }

  // Returns each server that stores kBlockIndex, with the block's offset on the device.
  std::vector<std::pair<SimulatedServer*, uint64_t>> find_copies() {
    std::vector<std::pair<SimulatedServer*, uint64_t>> copies;
    Block block(kBlockBytes);
    for (SimulatedServer& server : cluster.get_servers()) {
      const DiskImage image = server.get_device().get_image();
      for (const uint64_t index : image.list_nonzero_blocks()) {
        image.read_bytes(index * kBlockBytes, block);
        if (block == make_block(2)) copies.emplace_back(&server, index * kBlockBytes);
      }
    }
    return copies;
  }

  bool wait_until_drained(SimulatedServer& server) {
    const auto is_drained = [&] {
      const auto status = cluster.run_task(
          cluster.get_admin_endpoint().call(server.get_options().listen_address, proto::GetDrainStatusRequest()));
      return status.ok() && status->is_drained();
    };
    return cluster.wait_until(is_drained, 2min, 1s);
  }

  void expect_lost_block() {
    EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE,
                               fmt::format("volume disk offset {} length 4096", kBlockIndex * kBlockBytes), 30s));
    EXPECT_THAT(cluster.read_block(pool_id, kBlockIndex), has_error(absl::StatusCode::kDataLoss));
    EXPECT_EQ(cluster.read_block(pool_id, kBlockIndex + 1).value_or(Block()), make_block(1));
  }

  LoadedCluster cluster{{.rack_count = 6, .servers_per_rack = 1}};
  PoolId pool_id{};
};

TEST_F(LostBlock, DrainEndsAndTheStatusNamesTheVolumeAndTheOffset) {
  create_pool(1);
  const auto [server, offset] = find_copies().at(0);
  server->get_device().corrupt_bytes(offset, 1);
  ASSERT_OK(set_drain(cluster, *server));
  ASSERT_TRUE(wait_until_drained(*server));
  expect_lost_block();

  ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(3)));
  EXPECT_EQ(cluster.read_block(pool_id, kBlockIndex).value_or(Block()), make_block(3));
  const market::Ledger& ledger = server->get_instance()->get_ledger();
  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.is_pool_converged(pool_id) && ledger.get_grants().empty(); }, 1min));
}

// After the overwrite, only the snapshot needs the block, and no reason in the pool's status names the server.
TEST_F(LostBlock, AutomaticRemovalKeepsASalvageSource) {
  create_pool(2);
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_snapshots({{"db", "disk", "", "old"}}, false)));
  const auto copies = find_copies();
  copies.at(0).first->get_device().corrupt_bytes(copies.at(0).second, 1);
  const proto::ServerRef source = copies.at(1).first->get_instance()->get_ref();
  copies.at(1).first->crash();
  const auto has_salvage_source = [&] {
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    return std::ranges::any_of(layout.shards(), &proto::ShardConfig::salvage_sources_size);
  };
  ASSERT_TRUE(cluster.wait_until(has_salvage_source, 5min, 1s));
  ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(3)));
  cluster.add_server(source.rack());  // Replaces `source` as a voter.
  cluster.advance_time(10min);
  ASSERT_TRUE(has_salvage_source());
  EXPECT_THAT(cluster.run_task(cluster.get_admin().remove_unused_servers({source})).value(), testing::IsEmpty());
}

TEST_F(LostBlock, DamageToTheLastWriteBeforeAPowerLossIsNoRollback) {
  create_pool(1);
  ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(3)));
  cluster.advance_time(5s);
  ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(2)));
  const auto copies = find_copies();
  for (const auto& [server, offset] : copies) server->get_device().corrupt_bytes(offset, 1);
  reboot_server(*copies.at(0).first);
  EXPECT_THAT(cluster.read_block(pool_id, kBlockIndex), has_error(absl::StatusCode::kDataLoss));
}

TEST_F(LostBlock, DrainedServerRepairsTheBlockWhenItsSectorRecovers) {
  create_pool(1);
  const auto [server, offset] = find_copies().at(0);
  server->get_device().corrupt_bytes(offset, 1);
  ASSERT_OK(set_drain(cluster, *server));
  ASSERT_TRUE(wait_until_drained(*server));
  expect_lost_block();

  // A server that has only the marker is released.
  ASSERT_EQ(server->get_instance()->get_ledger().get_grants().size(), 1);
  const uint32_t shard_index = server->get_instance()->get_ledger().get_grants().begin()->second.shard_index();
  SimulatedServer& successor = cluster.get_server(
      cluster.get_pool_layout(pool_id).shards(static_cast<int>(shard_index)).replicas(0).server().name());
  ASSERT_OK(set_drain(cluster, successor));
  EXPECT_TRUE(cluster.wait_until([&] { return successor.get_instance()->get_ledger().get_grants().empty(); }, 2min));

  DiskImage image = server->get_device().get_image();
  image.write_bytes(offset, make_block(2));
  server->get_device().restore_image(image);
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.read_block(pool_id, kBlockIndex).value_or(Block()), make_block(2));
  EXPECT_TRUE(server->get_instance()->get_ledger().get_grants().empty());
}

// The snapshot disk@old needs kBlockIndex, whose only intact copy is on a crashed server that a repair has replaced.
class OverwrittenAbsentBlock : public LostBlock {
 protected:
  SimulatedServer& overwrite_block(bool awaits_repair = true) {
    create_pool(2);
    EXPECT_OK(cluster.run_task(cluster.get_admin().create_snapshots({{"db", "disk", "", "old"}}, false)));
    const auto copies = find_copies();
    EXPECT_EQ(copies.size(), 2);
    copies.at(0).first->get_device().corrupt_bytes(copies.at(0).second, 1);
    copies.at(1).first->crash();
    EXPECT_TRUE(!awaits_repair || cluster.wait_until([&] { return has_salvage_source(); }, 5min, 1s));
    EXPECT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(3)));
    cluster.advance_time(1min);
    return *copies.at(1).first;
  }

  bool has_salvage_source() {
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    return std::ranges::any_of(layout.shards(), [](const auto& config) { return !config.salvage_sources().empty(); });
  }
};

TEST_F(OverwrittenAbsentBlock, IsSalvagedWithoutAGateway) {
  SimulatedServer& absent_server = overwrite_block();
  cluster.get_gateways().front().crash();
  restart_server(absent_server);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
  const auto snapshot = cluster.run_task(cluster.add_gateway().get_catalog().open_snapshot({"db", "disk"}, "old"));
  ASSERT_OK(snapshot);
  const Result<Buffer> data = cluster.run_task((*snapshot)->read(kBlockIndex * kBlockBytes, kBlockBytes));
  ASSERT_OK(data);
  EXPECT_TRUE(std::ranges::equal(*data, make_block(2)));
}

TEST_F(OverwrittenAbsentBlock, IsSalvagedFromAServerThatWasRemovedByMistake) {
  SimulatedServer& absent_server = overwrite_block();
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({absent_server.get_name()})));
  cluster.advance_time(5min);
  restart_server(absent_server);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 2min));
  const auto snapshot = cluster.run_task(cluster.add_gateway().get_catalog().open_snapshot({"db", "disk"}, "old"));
  ASSERT_OK(snapshot);
  const Result<Buffer> data = cluster.run_task((*snapshot)->read(kBlockIndex * kBlockBytes, kBlockBytes));
  ASSERT_OK(data);
  EXPECT_TRUE(std::ranges::equal(*data, make_block(2)));
}

TEST_F(OverwrittenAbsentBlock, StopsWritesUntilARecoveryGivesItsServerUp) {
  const std::string name = overwrite_block().get_name();
  Status status;
  for (int count = 0; count < 2000 && status.ok(); ++count)
    status = cluster.write_block(pool_id, kBlockIndex, make_block(4));
  EXPECT_THAT(status, has_error(absl::StatusCode::kDeadlineExceeded, "restart " + name));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "restart " + name + " or, if", 30s));
  ASSERT_OK(remove_and_recover(cluster, {name}));
  for (int count = 0; count < 2000; ++count) ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(4)));
}

TEST_F(OverwrittenAbsentBlock, StopsNoWriteIfItsServerIsRemovedDuringTheRepair) {
  ASSERT_OK(
      cluster.run_task(cluster.get_admin().remove_servers({overwrite_block(/*awaits_repair=*/false).get_name()})));
  cluster.recover().IgnoreError();
  for (int count = 0; count < 2000; ++count) ASSERT_OK(cluster.write_block(pool_id, kBlockIndex, make_block(4)));
}

TEST(LostBlocks, OneThatStaysLostDoesNotStopTheSalvageAfterARestart) {
  constexpr uint64_t kBlockCount = 20000;
  constexpr uint64_t kFirstIndex = kBlockCount - 400;
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1, .hardware = {.device_bytes = 16 * kGiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 80 * kMiB, .iops = 100, .p99 = 60s, .copy_count = 1});
  const auto get_replica = [&]() -> SimulatedServer& {
    return cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  };
  // These blocks delay the scrub.
  ASSERT_OK(cluster.run_task(cluster.get_gateways().front().write(
      "db", "disk", 0, Buffer::copy_from(Block(kFirstIndex * kBlockBytes, Block::value_type{7})))));
  for (uint64_t index = kFirstIndex; index < kBlockCount; ++index)
    ASSERT_OK(cluster.write_block(pool_id, index, make_block(index == kFirstIndex ? 1 : 2)));
  cluster.advance_time(5s);
  SimulatedServer& source = get_replica();
  const DiskImage image = source.get_device().get_image();
  std::vector<uint64_t> offsets;
  Block block(kBlockBytes);
  for (const uint64_t index : image.list_nonzero_blocks()) {
    image.read_bytes(index * kBlockBytes, block);
    if (block == make_block(2)) offsets.push_back(index * kBlockBytes);
    if (block == make_block(1) || block == make_block(2)) source.get_device().corrupt_bytes(index * kBlockBytes, 1);
  }
  ASSERT_OK(set_drain(cluster, source));
  ASSERT_TRUE(cluster.wait_until([&] { return &get_replica() != &source; }, 5min, 1s));
  restart_server(get_replica());
  DiskImage recovered = source.get_device().get_image();
  for (const uint64_t offset : offsets) recovered.write_bytes(offset, make_block(2));
  source.get_device().restore_image(recovered);
  cluster.advance_time(20s);
  source.crash();
  EXPECT_EQ(cluster.read_block(pool_id, kBlockCount - 1).value_or(Block()), make_block(2));
}

TEST_F(LostBlock, RepairEndsWithMoreLostBlocksThanAMemberPersists) {
  constexpr uint64_t kBlockCount = 4096;
  create_pool(2);
  for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_OK(cluster.write_block(pool_id, index, make_block(2)));
  for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_OK(cluster.read_block(pool_id, index));
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  ASSERT_GT(kBlockCount / layout.shards_size(), 300);
  SimulatedServer& corrupt_server = cluster.get_server(layout.shards(0).replicas(0).server().name());
  SimulatedServer& silent_server = cluster.get_server(layout.shards(0).replicas(1).server().name());
  silent_server.crash();
  for (const auto& [server, offset] : find_copies()) {
    if (server == &corrupt_server) server->get_device().corrupt_bytes(offset, 1);
  }
  cluster.advance_time(20min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).move_count(), 0);

  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &silent_server) restart_server(server);
  }
  cluster.advance_time(1min);
  silent_server.start();
  cluster.advance_time(3min);
  EXPECT_EQ(cluster.get_pool_layout(pool_id).shards(0).next_replicas_size(), 0);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_EQ(cluster.read_block(pool_id, index).value_or(Block()), make_block(2)) << "index=" << index;
  }
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
}

TEST_F(LostBlock, RepairEndsWithoutASilentReplicaAndTakesItsCopyWhenItReturns) {
  create_pool(2);
  const auto copies = find_copies();
  ASSERT_EQ(copies.size(), 2);
  copies[0].first->get_device().corrupt_bytes(copies[0].second, 1);
  SimulatedServer& silent_server = *copies[1].first;
  silent_server.crash();
  cluster.advance_time(20min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).move_count(), 0);
  EXPECT_EQ(cluster.get_pool_status(pool_id).min_copy_count(), 2);
  expect_lost_block();

  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &silent_server) restart_server(server);
  }
  cluster.advance_time(1min);
  silent_server.start();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
  EXPECT_EQ(cluster.read_block(pool_id, kBlockIndex).value_or(Block()), make_block(2));
  EXPECT_TRUE(
      cluster.wait_until([&] { return silent_server.get_instance()->get_store().get_used_bytes() == 0; }, 1min));
}

TEST_F(LostBlock, StateStaysUnavailableWhileLargeReadsFail) {
  create_pool(2);
  const auto copies = find_copies();
  copies.at(0).first->get_device().corrupt_bytes(copies[0].second, 1);
  copies.at(1).first->pause();
  cluster.advance_time(20min);
  expect_lost_block();
  cluster.advance_time(20s);
  SimulatedGateway& gateway = cluster.get_gateways().front();
  for (int round = 0; round < 20; ++round) {
    EXPECT_FALSE(cluster.run_task(gateway.read("db", "disk", (kBlockIndex - 1) * kBlockBytes, 3 * kBlockBytes)).ok());
    const auto is_available = [&] { return cluster.get_pool_status(pool_id).state() != proto::POOL_STATE_UNAVAILABLE; };
    ASSERT_FALSE(cluster.wait_until(is_available, 1s, 100ms));
  }
}

TEST_F(LostBlock, StatusWithoutAManagerNamesTheBlock) {
  pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .p99 = 60s, .copy_count = 2});
  ASSERT_OK(cluster.write_block(pool_id, 1, make_block(2)));
  cluster.advance_time(20s);
  const auto copies = find_copies();
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  copies[0].first->get_device().corrupt_bytes(copies[0].second, 1);
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != copies[0].first && server.get_name() != config.standbys(0).server().name()) server.crash();
  }
  cluster.refresh_join_addresses();
  EXPECT_FALSE(cluster.read_block(pool_id, 1).ok());
  EXPECT_OK(cluster.read_block(pool_id, 0));
  ASSERT_EQ(cluster.find_manager(pool_id), nullptr);
  const proto::PoolStatus status = cluster.run_task(cluster.get_admin().get_pool("db")).value();
  EXPECT_EQ(status.state(), proto::POOL_STATE_UNAVAILABLE);
  EXPECT_THAT(status.reasons(), testing::Contains(testing::HasSubstr("volume disk offset 4096 length 4096")));
}

TEST_F(LostBlock, StatusNamesASilentReplicaWhoseNameAnotherServerHas) {
  create_pool(2);
  const auto copies = find_copies();
  ASSERT_EQ(copies.size(), 2);
  SimulatedServer& silent_server = *copies[1].first;
  // In the rack of the silent server, the namesake looks like its successor.
  SimulatedServer& namesake = cluster.add_server(silent_server.get_rack());
  cluster.create_pool({.name = "other", .iops = 100, .p99 = 60s, .copy_count = 2});
  cluster.advance_time(10s);
  silent_server.get_options().name = namesake.get_name();
  restart_server(silent_server);
  cluster.advance_time(10s);
  copies[0].first->get_device().corrupt_bytes(copies[0].second, 1);
  silent_server.crash();
  cluster.advance_time(5min);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "restart " + namesake.get_name(), 1s));

  silent_server.start();
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.read_block(pool_id, kBlockIndex).value_or(Block()), make_block(2));
}

}  // namespace
}  // namespace fedpool::simulation
