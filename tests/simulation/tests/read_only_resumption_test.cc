// A replica that reboots while half of its shard and half of its pool's voters are absent.

#include <gtest/gtest-spi.h>

#include "replication/epoch.h"
#include "replication/quorum.h"
#include "replication/replication.pb.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

// One shard on three racks, with a standby beside each replica. Each rack has two voters, and the second replica is
// none. Gateway 0 has written the value 1 to block 0.
class ReadOnlyResumption : public testing::Test {
 protected:
  explicit ReadOnlyResumption(uint64_t capacity_bytes = kMiB) : capacity_bytes_(capacity_bytes) {}

  void SetUp() override {
    ASSERT_EQ(cluster_.get_pool_layout(pool_id_).shards_size(), 1);
    ASSERT_EQ(read_value(0, 1), 0);
    ASSERT_OK(write_value(0, 1));
    cluster_.advance_time(20s);
    config_ = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const auto& replica : config_.replicas()) {
      replicas_.push_back(&cluster_.get_server(replica.server().name()));
      for (const auto& standby : config_.standbys()) {
        if (standby.server().rack() == replica.server().rack())
          standbys_.push_back(&cluster_.get_server(standby.server().name()));
      }
    }
    ASSERT_EQ(standbys_.size(), 3);
    replicas_[1]->crash();
    const auto is_replaced = [&] {
      return cluster_.find_manager(pool_id_) != nullptr &&
             std::ranges::count(list_voters(cluster_, pool_id_), replicas_[1]) == 0;
    };
    ASSERT_TRUE(cluster_.wait_until(is_replaced, 10s));
    replicas_[1]->start();
    cluster_.advance_time(5s);
    ASSERT_TRUE(cluster_.is_pool_converged(pool_id_) && is_replaced());
    ASSERT_THAT(cluster_.get_pool_status(pool_id_).members(), testing::Contains(replicas_[1]->get_name()));
    first_half_ = {replicas_[0], standbys_[0], standbys_[1]};
    second_half_ = list_voters(cluster_, pool_id_);
    std::erase_if(second_half_, [&](auto* voter) { return std::ranges::count(first_half_, voter) > 0; });
    ASSERT_EQ(second_half_.size(), 3);
    image_ = replicas_[1]->copy_host();
    config_ = cluster_.get_pool_layout(pool_id_).shards(0);
  }

  static void stop_servers(const ServerList& servers) {
    for (SimulatedServer* server : servers) server->crash();
  }

  static void start_servers(const ServerList& servers) {
    for (SimulatedServer* server : servers) server->start();
  }

  void reboot_with_old_disk() {
    replicas_[1]->crash(CrashKind::kPowerLoss);
    replicas_[1]->restore_host(image_);
    replicas_[1]->start();
  }

  void disconnect_first_gateway(const ServerList& servers) {
    for (SimulatedServer* server : servers)
      cluster_.get_network().partition({&cluster_.get_gateways()[0].get_process()}, {&server->get_process()});
  }

  bool wait_until_converged() {
    return cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 3min);
  }

  Status write_value(uint64_t block_index, uint8_t value, size_t gateway_index = 0) {
    return cluster_.write_block(pool_id_, block_index, make_block(value), gateway_index);
  }

  std::optional<int> read_value(uint64_t block_index, size_t gateway_index = 0) {
    const Result<Block> block = cluster_.read_block(pool_id_, block_index, gateway_index);
    return block.ok() ? std::optional<int>(block->front()) : std::nullopt;
  }

  // Gateway 0 has a read-only route, and a new gateway has none. Returns the last generation of the third replica.
  uint64_t alternate_gateways_after_confirmation() {
    stop_servers(first_half_);
    reboot_server(*replicas_[1]);
    EXPECT_EQ(read_value(0), 1);
    cluster_.refresh_join_addresses();
    EXPECT_OK(cluster_.run_task(cluster_.get_admin().confirm_running_servers()).status());
    cluster_.advance_time(20s);
    cluster_.add_gateway();
    for (size_t index = 0; index < 600; ++index) EXPECT_EQ(read_value(0, index % 2 * 2), 1);
    const auto records = replicas_[2]->get_instance()->get_store().list_metadata("replication/epoch/");
    return static_cast<uint32_t>(std::stoull(records.at(0).second, nullptr, 16)) / replication::kEpochsPerGeneration;
  }

  Version get_stored_version(int replica_index, uint64_t block_index) {
    const store::ObjectId object_id{GrantId{config_.replicas(replica_index).grant_id()}, VolumeId{1}};
    store::Store& store = replicas_[replica_index]->get_instance()->get_store();
    const ExtentList extents =
        cluster_.run_task(store.read_extents(object_id, {block_index, block_index + 1}, {}, 1)).value();
    return extents.empty() ? Version{} : extents.front().version;
  }

  // Returns the highest epoch in the responses.
  uint64_t send_ordinary_fences(uint64_t epoch) {
    proto::FenceRequest request;
    *request.mutable_config() = config_;
    request.set_volume_id(1);
    request.set_epoch(epoch);
    request.set_owner_id(1);
    request.set_is_forced(true);
    uint64_t highest_epoch = 0;
    const replication::ShardQuorum quorum(config_);
    for (const proto::ShardMember* member : quorum.get_members()) {
      request.set_grant_id(member->grant_id());
      const auto response =
          cluster_.run_task(cluster_.get_admin_endpoint().call(member->server().address(), request, 100ms));
      if (response.ok()) highest_epoch = std::max(highest_epoch, response->epoch());
    }
    return highest_epoch;
  }

  // The first half seals the failed write of block 1 under higher epochs than the second half then uses.
  void expect_failed_write_stays_void(const std::function<Status()>& write, int previous_value) {
    ASSERT_OK(write_value(0, 1));
    disconnect_first_gateway({replicas_[0], replicas_[1], standbys_[0], standbys_[1]});
    stop_servers(first_half_);
    ASSERT_FALSE(write().ok());
    cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
    stop_servers(second_half_);
    start_servers(first_half_);
    reboot_server(*replicas_[1]);
    ASSERT_EQ(read_value(1, 1), previous_value);
    cluster_.get_network().isolate({&cluster_.get_gateways()[1].get_process()});

    stop_servers(first_half_);
    start_servers(second_half_);
    reboot_with_old_disk();
    cluster_.advance_time(20s);
    cluster_.refresh_join_addresses();
    cluster_.add_gateway();
    EXPECT_EQ(read_value(0, 2), 1);
    EXPECT_EQ(read_value(1, 2), std::nullopt);

    start_servers(first_half_);
    ASSERT_OK(write_value(2, 3, 2));
    EXPECT_TRUE(wait_until_converged());
    cluster_.get_network().heal_all();
    EXPECT_EQ(read_value(0, 1), 1);
    EXPECT_EQ(read_value(1, 1), previous_value);
    EXPECT_EQ(read_value(2, 1), 3);
  }

  uint64_t capacity_bytes_;
  proto::ShardConfig config_;
  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 3, .gateway_count = 2}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = capacity_bytes_, .iops = 100});
  ServerList replicas_;
  ServerList standbys_;
  ServerList first_half_;
  ServerList second_half_;
  HostImage image_;
};

TEST_F(ReadOnlyResumption, ServesAlternatingGatewaysAndWritesOnceAThirdRackReturns) {
  stop_servers(first_half_);
  reboot_server(*replicas_[1]);
  for (size_t index = 1; index <= 1000; ++index) ASSERT_EQ(read_value(0, index % 2), 1);
  EXPECT_FALSE(write_value(0, 2).ok());
  EXPECT_EQ(read_value(0), 1);
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
  standbys_[0]->start();
  ASSERT_OK(write_value(0, 3));
  EXPECT_EQ(read_value(0, 1), 3);
}

TEST_F(ReadOnlyResumption, ServesWithARebootedStandby) {
  stop_servers(first_half_);
  reboot_server(*replicas_[1]);
  reboot_server(*standbys_[2]);
  EXPECT_EQ(read_value(0, 1), 1);
}

TEST_F(ReadOnlyResumption, StatusIsDegradedOnlyWhileReadsAreServed) {
  const auto get_status = [&] { return cluster_.run_task(cluster_.get_admin().get_pool("db")).value(); };
  stop_servers(first_half_);
  for (SimulatedServer* server : {replicas_[1], standbys_[2]}) {
    reboot_server(*server);
    ASSERT_EQ(read_value(0, 1), 1);
    cluster_.refresh_join_addresses();
    const proto::PoolStatus status = get_status();
    EXPECT_EQ(status.state(), proto::POOL_STATE_DEGRADED);
    EXPECT_THAT(status.reasons(),
                testing::Contains(testing::ContainsRegex("serve reads but no writes.*server confirm")));
  }
  standbys_[2]->crash();
  ASSERT_EQ(read_value(0, 1), std::nullopt);
  EXPECT_EQ(get_status().state(), proto::POOL_STATE_UNAVAILABLE);
}

TEST_F(ReadOnlyResumption, GatewayLeavesItsReadOnlyRouteAfterAConfirmation) {
  EXPECT_LT(alternate_gateways_after_confirmation(), 10);
}

TEST_F(ReadOnlyResumption, OutdatedRouteStopsAtTheLimitOfReadOnlyEpochs) {
  const auto planted_bug = enable_planted_bug("keep_read_only_route");
  EXPECT_EQ(alternate_gateways_after_confirmation(), 128);
}

TEST_F(ReadOnlyResumption, KnownIssueLastWriteThatTheRebootedReplicaLacksWaits) {
  disconnect_first_gateway({replicas_[1]});
  ASSERT_OK(write_value(1, 2));
  cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
  stop_servers(first_half_);
  reboot_server(*replicas_[1]);
  ASSERT_EQ(read_value(0, 1), 1);
  const std::optional<int> value = read_value(1, 1);
  EXPECT_EQ(value.value_or(2), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(value.has_value()), "has_value");
}

TEST_F(ReadOnlyResumption, InterruptedRewriteLeavesItsBlockReadable) {
  ASSERT_OK(write_value(1, 2));
  cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
  stop_servers(first_half_);
  reboot_server(*replicas_[1]);
  cluster_.advance_time(20s);
  const Version version = get_stored_version(1, 1);
  ASSERT_EQ(get_stored_version(2, 1), version);
  // The second replica receives the fence, but no data.
  cluster_.get_network().set_mtu(replicas_[1]->get_process(), 1400);
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    (co_await cluster_.get_gateways()[1].read("db", kDefaultVolumeName, 0, kBlockBytes)).IgnoreError();
  });
  cluster_.advance_time(4s);
  cluster_.get_network().isolate({&cluster_.get_gateways()[1].get_process()});
  cluster_.get_network().set_mtu(replicas_[1]->get_process(), SIZE_MAX);
  ASSERT_EQ(get_stored_version(1, 1), version);
  cluster_.refresh_join_addresses();
  cluster_.add_gateway();
  EXPECT_EQ(read_value(1, 2), 2);
}

TEST_F(ReadOnlyResumption, FutileOrdinaryFencesDoNotExhaustTheReadOnlyEpochs) {
  stop_servers(first_half_);
  reboot_server(*replicas_[1]);
  uint64_t epoch = replication::get_base_epoch(config_.number());
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(read_value(0), 1) << round;
    for (int count = 0; count < 5; ++count) {
      epoch = std::max(epoch, send_ordinary_fences(epoch + 1));
      cluster_.advance_time(10ms);
    }
  }
  ASSERT_TRUE(replication::is_read_only_epoch(epoch));
  // A further replica ends the refusal by itself.
  for (SimulatedServer* server : second_half_)
    cluster_.get_network().partition({&replicas_[0]->get_process()},
                                     {&server->get_process(), &replicas_[1]->get_process()});
  replicas_[0]->start();
  cluster_.advance_time(1s);
  EXPECT_FALSE(replication::is_read_only_epoch(std::max(epoch, send_ordinary_fences(epoch + 1))));
}

TEST_F(ReadOnlyResumption, OldDiskHidesNoAcknowledgedWrite) {
  disconnect_first_gateway({replicas_[2]});
  ASSERT_OK(write_value(0, 2));
  ASSERT_OK(write_value(1, 2));
  cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
  stop_servers(first_half_);
  reboot_with_old_disk();
  EXPECT_EQ(read_value(0, 1), 2);
  // No watermark covers the last write, and so it may have failed.
  EXPECT_EQ(read_value(1, 1), std::nullopt);
  standbys_[2]->crash();
  EXPECT_EQ(read_value(0, 1), std::nullopt);
  standbys_[2]->start();
  start_servers(first_half_);
  EXPECT_EQ(read_value(1, 1), 2);
  EXPECT_TRUE(wait_until_converged());
  EXPECT_EQ(read_value(0, 1), 2);
}

TEST_F(ReadOnlyResumption, OldDiskThatHidesAResumptionRevivesNoFailedWrite) {
  expect_failed_write_stays_void([&] { return write_value(1, 2); }, 0);
}

class ReadOnlyResumptionWithLongTrim : public ReadOnlyResumption {
 protected:
  ReadOnlyResumptionWithLongTrim() : ReadOnlyResumption(2 * kMiB) {}
};

TEST_F(ReadOnlyResumptionWithLongTrim, OldDiskThatHidesAResumptionRevivesNoFailedTrim) {
  ASSERT_OK(write_value(1, 7));
  const TenantConnection connection;
  client::Volume& volume =
      *cluster_.run_task(cluster_.get_gateways()[0].get_open_volume("db", kDefaultVolumeName)).value();
  expect_failed_write_stays_void(
      [&] { return cluster_.run_task(volume.write_zeroes(kBlockBytes, capacity_bytes_ - kBlockBytes, connection)); },
      7);
}

}  // namespace
}  // namespace fedpool::simulation
