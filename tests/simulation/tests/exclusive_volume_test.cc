// Which gateway may write an exclusive volume, through failures and changes of the holder.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/volume/volume_map.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

struct NbdClient final : client::RequestOrigin {
  explicit NbdClient(std::string_view name) : name(name) {}
  [[nodiscard]] bool is_disconnected() const override { return false; }
  [[nodiscard]] std::string_view get_client_name() const override { return name; }

  std::string_view name;
};

class ExclusiveVolume : public testing::Test {
 protected:
  ExclusiveVolume() { EXPECT_OK(set_exclusive(true)); }

  Status set_exclusive(bool is_exclusive) {
    proto::VolumeSettings settings;
    settings.set_is_exclusive(is_exclusive);
    return cluster_.run_task(cluster_.get_admin().set_volume("db", kDefaultVolumeName, settings));
  }
  Status release_volume(const std::string& gateway_name, bool is_cancelled = false) {
    return cluster_.run_task(cluster_.get_admin().release_volume("db", kDefaultVolumeName, gateway_name, is_cancelled));
  }
  SimulatedGateway& get_gateway(size_t index) { return cluster_.get_gateways()[index]; }
  client::Volume& get_volume(size_t gateway_index) {
    return *cluster_.run_task(get_gateway(gateway_index).get_open_volume("db", kDefaultVolumeName)).value();
  }
  Status write_byte(size_t gateway_index, uint8_t byte) {
    return cluster_.write_block(pool_id_, 0, make_block(byte), gateway_index);
  }
  // Through a new connection of that client to the first gateway.
  Status write_as(std::string_view client_name) {
    const NbdClient client(client_name);
    get_volume(0).add_writer(client_name);
    return cluster_.run_task(get_volume(0).write_zeroes(0, kBlockBytes, client));
  }
  uint8_t read_byte(size_t gateway_index) { return cluster_.read_block(pool_id_, 0, gateway_index).value().front(); }
  std::string get_holder() { return cluster_.get_pool_layout(pool_id_).volumes(0).exclusive().holder(); }
  void expect_first_gateway_holds() {
    EXPECT_THAT(write_byte(1, 8), has_error(StatusCode::kPermissionDenied, "held by gateway gateway-0"));
    EXPECT_OK(write_byte(0, 9));
    EXPECT_EQ(read_byte(1), 9);
  }

  // The holder is cut off together with one replica, which misses the release and stores a later write.
  uint8_t read_after_write_to_minority() {
    EXPECT_OK(write_byte(0, 1));
    const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
    const uint32_t shard_index = client::VolumeMap::create(layout.volumes(0))->map_stripe({0, 1}).shard_index;
    SimulatedServer& replica = cluster_.get_server(layout.shards(shard_index).replicas(0).server().name());
    EXPECT_OK(cluster_.run_task(
        cluster_.get_admin().set_maintenance({.names = {replica.get_name()}}, 10min, /*is_forced=*/true)));
    cluster_.advance_time(2s);
    EXPECT_OK(write_byte(0, 1));
    cluster_.get_network().isolate({&replica.get_process(), &get_gateway(0).get_process()});
    EXPECT_OK(release_volume("gateway-0"));
    get_gateway(0).get_tasks().spawn([this]() -> Task<> {
      EXPECT_FALSE((co_await get_gateway(0).write("db", kDefaultVolumeName, 0, Buffer::copy_from(make_block(2)))).ok());
    });
    cluster_.advance_time(100ms);
    get_gateway(0).crash(CrashKind::kPowerLoss);
    cluster_.get_network().heal_all();
    cluster_.advance_time(30s);
    return read_byte(1);
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 2, .gateway_count = 2}};
  PoolId pool_id_ = cluster_.create_pool();
};

TEST_F(ExclusiveVolume, RefusesWritesAndTrimsOfSecondGateway) {
  ASSERT_OK(write_byte(0, 1));
  expect_first_gateway_holds();
  const TenantConnection connection;
  EXPECT_THAT(cluster_.run_task(get_volume(1).write_zeroes(0, kMiB, connection)),
              has_error(StatusCode::kPermissionDenied));
  EXPECT_THAT(release_volume("gateway-1"), has_error(StatusCode::kFailedPrecondition, "held by gateway gateway-0"));
}

TEST_F(ExclusiveVolume, MembersRefuseGatewayThatHasMissedTheSetting) {
  for (const bool has_bug : {false, true}) {
    ASSERT_OK(set_exclusive(false));
    ASSERT_OK(write_byte(1, 1));
    ASSERT_OK(write_byte(0, 1));
    ASSERT_OK(set_exclusive(true));
    const auto bug = has_bug ? std::optional(enable_planted_bug("exclusive.member_admits_any_writer")) : std::nullopt;
    ASSERT_OK(write_byte(0, 2));
    EXPECT_EQ(get_holder(), has_bug ? "" : "gateway-0");
  }
}

TEST_F(ExclusiveVolume, PassesToWaitingGatewayAfterLastWriterFinishes) {
  get_volume(0).add_writer("");
  ASSERT_OK(write_byte(0, 1));
  get_volume(0).remove_writer("", /*has_finished=*/false);
  expect_first_gateway_holds();
  get_volume(0).add_writer("");
  get_volume(1).add_writer("");
  client::Volume& source = get_volume(0);
  get_gateway(0).get_tasks().spawn([&]() -> Task<> {
    co_await sleep_for(get_gateway(0).get_process(), 3s);
    source.remove_writer("", /*has_finished=*/true);
  });
  EXPECT_OK(write_byte(1, 2));
  EXPECT_THAT(write_byte(0, 3), has_error(StatusCode::kPermissionDenied, "held by gateway gateway-1"));
}

TEST_F(ExclusiveVolume, PassesOnFromGatewayThatCannotReachTheManager) {
  get_volume(0).add_connection();
  get_volume(0).add_writer("");
  ASSERT_OK(write_byte(0, 1));
  cluster_.get_network().partition({&get_gateway(0).get_process()}, {&cluster_.find_manager(pool_id_)->get_process()});
  cluster_.advance_time(20s);
  get_volume(0).remove_writer("", /*has_finished=*/true);
  EXPECT_OK(write_byte(1, 2));
}

TEST_F(ExclusiveVolume, KeepsTheNbdClientThatHasFollowedAnotherThroughARestart) {
  ASSERT_OK(write_as("first"));
  get_volume(0).remove_writer("first", /*has_finished=*/false);
  ASSERT_OK(write_as("second"));
  cluster_.advance_time(1s);
  get_gateway(0).crash();
  get_gateway(0).start();
  get_volume(0).add_nbd_connection("second");
  EXPECT_THAT(write_as("first"), has_error(StatusCode::kPermissionDenied, "another client"));
  EXPECT_OK(write_as("second"));
  get_gateway(0).crash();
  get_gateway(0).start();
  EXPECT_OK(write_as("third"));
}

TEST_F(ExclusiveVolume, RefusedNbdClientWritesOnceTheHolderHasFinished) {
  ASSERT_OK(write_as("first"));
  EXPECT_THAT(write_as("second"), has_error(StatusCode::kPermissionDenied, "another client"));
  get_volume(0).remove_writer("first", /*has_finished=*/true);
  EXPECT_OK(write_as("second"));
}

TEST_F(ExclusiveVolume, KeepsHolderThroughRestartsAndMoves) {
  ASSERT_OK(write_byte(0, 1));
  get_gateway(0).crash();
  get_gateway(0).start();
  reboot_server(*cluster_.find_manager(pool_id_));
  expect_first_gateway_holds();
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  for (const proto::ShardMember& replica : layout.shards(0).replicas())
    ASSERT_OK(set_drain(cluster_, cluster_.get_server(replica.server().name())));
  cluster_.advance_time(60s);
  ASSERT_TRUE(cluster_.is_pool_converged(pool_id_));
  expect_first_gateway_holds();
}

TEST_F(ExclusiveVolume, KeepsHolderWithoutManagerAndThroughRecovery) {
  get_volume(0).add_writer("");
  ASSERT_OK(write_byte(0, 1));
  cluster_.advance_time(2s);
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  const uint32_t shard_index = client::VolumeMap::create(layout.volumes(0))->map_stripe({0, 1}).shard_index;
  std::vector<std::string> lost_names;
  for (SimulatedServer* voter : list_voters(cluster_, pool_id_)) {
    const auto is_voter = [&](const proto::ShardMember& member) { return member.server().name() == voter->get_name(); };
    if (std::ranges::any_of(layout.shards(shard_index).replicas(), is_voter)) continue;
    lost_names.push_back(voter->get_name());
    voter->crash();
  }
  cluster_.advance_time(10s);
  ASSERT_EQ(cluster_.find_manager(pool_id_), nullptr);
  get_volume(0).remove_writer("", /*has_finished=*/true);
  cluster_.advance_time(10s);
  get_volume(0).add_writer("");
  EXPECT_OK(write_byte(0, 2));
  get_gateway(0).crash();
  get_gateway(0).start();
  EXPECT_OK(write_byte(0, 3));
  EXPECT_THAT(write_byte(1, 4), has_error(StatusCode::kDeadlineExceeded, "gateway-0"));
  ASSERT_OK(remove_and_recover(cluster_, lost_names));
  cluster_.advance_time(60s);
  expect_first_gateway_holds();
}

TEST_F(ExclusiveVolume, ReleasedGatewayStaysRefusedUntilCancellationAndNewClient) {
  get_volume(0).add_writer("");
  ASSERT_OK(write_byte(0, 1));
  get_gateway(0).get_process().pause();
  ASSERT_OK(release_volume("gateway-0"));
  get_gateway(0).get_process().resume();
  EXPECT_THAT(write_byte(0, 2), has_error(StatusCode::kPermissionDenied));
  ASSERT_OK(release_volume("gateway-0", /*is_cancelled=*/true));
  EXPECT_THAT(write_byte(0, 2), has_error(StatusCode::kPermissionDenied, "lost"));
  ASSERT_OK(release_volume("gateway-0"));
  get_gateway(0).crash();
  get_gateway(0).start();
  EXPECT_THAT(write_byte(0, 2), has_error(StatusCode::kPermissionDenied, "--cancel"));
  EXPECT_EQ(read_byte(1), 1);
  ASSERT_OK(release_volume("gateway-0", /*is_cancelled=*/true));
  EXPECT_OK(write_byte(0, 3));
}

TEST_F(ExclusiveVolume, LateWriteOnMinorityNeverTakesEffect) { EXPECT_EQ(read_after_write_to_minority(), 1); }

TEST_F(ExclusiveVolume, LateWriteOnMinorityTakesEffectWithoutFence) {
  const auto bug = enable_planted_bug("exclusive.release_without_fence");
  EXPECT_EQ(read_after_write_to_minority(), 2);
}

}  // namespace
}  // namespace fedpool::simulation
