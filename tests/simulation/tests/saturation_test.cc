// An overload delays requests. It must not fail them while every server is up.

#include <gtest/gtest-spi.h>

#include "runtime/parallel.h"
#include "simulation/runtime/shared_resources.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

enum class Bottleneck { kReplicaLink, kGatewayLink, kReplicaDisk, kAllDisks, kProcessors };
enum class Event { kNone, kRestart, kSecondGateway };

struct SaturationCase {
  Bottleneck bottleneck;
  int limit;  // In kB/s for a link, and IOPS for a disk. For processors, the milliseconds between two time slices.
  size_t rack_count = 3;
  size_t queue_depth = 128;
  double read_fraction = 0;
  Event event = Event::kNone;
};

class Saturation : public testing::TestWithParam<SaturationCase> {
 protected:
  static constexpr uint64_t kRequestBytes = 16 * kKiB;
  static constexpr uint64_t kVolumeBytes = 16 * kMiB;
  static constexpr Duration kOverloadDuration = 60s;

  Task<> send_requests(size_t gateway_index) {
    SimulatedGateway& gateway = cluster.get_gateways()[gateway_index];
    ++running_client_count;
    const TimePoint end_time = gateway.get_process().get_time() + kOverloadDuration;
    Random& random = gateway.get_process().get_random();
    while (gateway.get_process().get_time() < end_time) {
      const TimePoint start_time = gateway.get_process().get_time();
      // A takeover may abort a write if both gateways write its block.
      const uint64_t offset = (2 * random.draw_below(kVolumeBytes / kRequestBytes / 2) + gateway_index) * kRequestBytes;
      Status result;
      if (random.draw_fraction() < GetParam().read_fraction) {
        result = (co_await gateway.read("db", kDefaultVolumeName, offset, kRequestBytes)).status();
      } else {
        result = co_await gateway.write("db", kDefaultVolumeName, offset, Buffer::allocate_zeroed(kRequestBytes));
      }
      status.Update(result);
      co_await sleep_until(gateway.get_process(), start_time + GetParam().queue_depth * 2ms);
    }
    --running_client_count;
  }

  void start_load() {
    cluster.get_network().get_conditions().window_bytes = 64 * kKiB;
    cluster.create_pool({.iops = 4000, .p99 = 50ms, .volume_bytes = kVolumeBytes});
    if (GetParam().event == Event::kSecondGateway) cluster.add_gateway();
    for (SimulatedGateway& gateway : cluster.get_gateways()) {
      ASSERT_OK(cluster.run_task(gateway.write("db", kDefaultVolumeName, 0, Buffer::allocate_zeroed(kVolumeBytes))));
    }
    cluster.advance_time(2s);
    for (size_t index = 0; index < GetParam().queue_depth; ++index) {
      const size_t gateway_index = index % cluster.get_gateways().size();
      cluster.get_gateways()[gateway_index].get_tasks().spawn(send_requests(gateway_index));
    }
  }

  void starve_processors() {
    for (SimulatedServer& server : cluster.get_servers()) server.pause();
    for (Duration time = 0s; time < kOverloadDuration; time += GetParam().limit * 1ms) {
      for (SimulatedServer& server : cluster.get_servers()) {
        server.resume();
        cluster.advance_time(1ms);
        server.pause();
        cluster.advance_time(GetParam().limit * 1ms / cluster.get_servers().size());
      }
    }
    for (SimulatedServer& server : cluster.get_servers()) server.resume();
  }

  void run_overload() {
    const Bottleneck bottleneck = GetParam().bottleneck;
    if (bottleneck == Bottleneck::kProcessors) return starve_processors();
    if (bottleneck == Bottleneck::kGatewayLink) cluster.get_gateways().front().get_process().set_link(&link);
    if (bottleneck == Bottleneck::kReplicaLink) cluster.get_servers().front().get_process().set_link(&link);
    DeviceProfile profile = ServerHardware().profile;
    profile.iops = GetParam().limit;
    for (SimulatedServer& server : cluster.get_servers()) {
      const bool is_first = &server == &cluster.get_servers().front();
      if (bottleneck == Bottleneck::kAllDisks || (bottleneck == Bottleneck::kReplicaDisk && is_first)) {
        server.get_emulated_device().set_profile(profile);
      }
    }
    cluster.advance_time(kOverloadDuration);
  }

  SharedLink link{GetParam().limit * 1e3};
  SimulatedCluster cluster{
      {.rack_count = GetParam().rack_count, .servers_per_rack = 1, .hardware = {.emulates_device = true}}};
  Status status;
  size_t running_client_count = 0;
};

TEST_P(Saturation, FailsNoRequest) {
  start_load();
  Timer restart_timer(cluster.get_simulation(), [&] {
    cluster.get_servers()[1].crash();
    cluster.get_servers()[1].start();
  });
  if (GetParam().event == Event::kRestart) restart_timer.start_after(10s);
  run_overload();
  EXPECT_TRUE(cluster.wait_until([&] { return running_client_count == 0; }, 2min));
  EXPECT_OK(status);
}

const std::array kSaturationCases = {
    SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 1250},
    SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 1250, .queue_depth = 1024},
    SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 1250, .event = Event::kRestart},
    SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 1250, .event = Event::kSecondGateway},
    SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 250, .read_fraction = 0.5},
    SaturationCase{.bottleneck = Bottleneck::kGatewayLink, .limit = 600, .rack_count = 5},
    SaturationCase{.bottleneck = Bottleneck::kGatewayLink, .limit = 600, .event = Event::kRestart},
    SaturationCase{.bottleneck = Bottleneck::kReplicaDisk, .limit = 30, .read_fraction = 0.5},
    SaturationCase{.bottleneck = Bottleneck::kAllDisks, .limit = 30, .rack_count = 5},
    SaturationCase{.bottleneck = Bottleneck::kAllDisks, .limit = 60, .event = Event::kSecondGateway},
    SaturationCase{.bottleneck = Bottleneck::kProcessors, .limit = 1000, .queue_depth = 1024},
    SaturationCase{.bottleneck = Bottleneck::kProcessors, .limit = 3000, .rack_count = 5, .read_fraction = 0.5},
};
INSTANTIATE_TEST_SUITE_P(Bottlenecks, Saturation, testing::ValuesIn(kSaturationCases));

using SaturationWithoutQuorum = Saturation;
INSTANTIATE_TEST_SUITE_P(ReplicaLink, SaturationWithoutQuorum, testing::Values(kSaturationCases.front()));

TEST_P(SaturationWithoutQuorum, DoesNotHideAStalledDisk) {
  start_load();
  run_overload();
  cluster.get_servers()[1].get_device().set_stalled(true);
  EXPECT_TRUE(cluster.wait_until([&] { return running_client_count == 0; }, 27s));
  EXPECT_FALSE(status.ok());
}

TEST_P(SaturationWithoutQuorum, FailsWritesAfterTheTimeout) {
  start_load();
  run_overload();
  cluster.get_servers().front().crash();
  EXPECT_TRUE(cluster.wait_until([&] { return running_client_count == 0; }, 27s));
  EXPECT_FALSE(status.ok());
}

class SaturationWithStandby : public Saturation {
 protected:
  // Standbys have completed the writes that the slow link still queues. Then a disk stalls, so a majority needs that
  // link. Returns the highest latency of a read in seconds.
  double read_beside_stalled_disk() {
    start_load();
    cluster.get_servers().front().get_process().set_link(&link);
    cluster.advance_time(5s);
    cluster.get_servers()[1].get_device().set_stalled(true);
    SimulatedGateway& gateway = cluster.get_gateways().front();
    Duration max_latency{};
    for (uint64_t index = 0; index < 100; ++index) {
      const TimePoint start_time = gateway.get_process().get_time();
      const uint64_t offset = index * 67 * kBlockBytes % kVolumeBytes;
      EXPECT_OK(cluster.run_task(gateway.read("db", kDefaultVolumeName, offset, kBlockBytes)));
      max_latency = std::max(max_latency, gateway.get_process().get_time() - start_time);
      cluster.advance_time(200ms);
    }
    return to_seconds(max_latency);
  }
};
INSTANTIATE_TEST_SUITE_P(
    ReplicaLink, SaturationWithStandby,
    testing::Values(

        SaturationCase{.bottleneck = Bottleneck::kReplicaLink, .limit = 250, .rack_count = 4, .queue_depth = 16}));

TEST_P(SaturationWithStandby, ReadsDoNotWaitForAbandonedWrites) { EXPECT_LT(read_beside_stalled_disk(), 25); }

using SaturationWithLongQueue = SaturationWithStandby;
INSTANTIATE_TEST_SUITE_P(ReplicaLink, SaturationWithLongQueue,
                         testing::Values(SaturationCase{
                             .bottleneck = Bottleneck::kReplicaLink, .limit = 250, .rack_count = 4}));

TEST_P(SaturationWithLongQueue, FailsNoReadBesideAStalledDisk) { read_beside_stalled_disk(); }

using SaturationByReads = Saturation;
INSTANTIATE_TEST_SUITE_P(
    GatewayLink, SaturationByReads,
    testing::Values(SaturationCase{
        .bottleneck = Bottleneck::kGatewayLink, .limit = 1250, .rack_count = 5, .queue_depth = 64}));

TEST_P(SaturationByReads, SlowDownlinkFailsNoRead) {
  constexpr uint64_t kReadBytes = 256 * kKiB;
  constexpr size_t kReadCount = 384;
  cluster.get_network().get_conditions().window_bytes = 64 * kKiB;
  cluster.create_pool({.iops = 6000, .p99 = 10ms, .volume_bytes = kVolumeBytes});
  SimulatedGateway& gateway = cluster.get_gateways().front();
  ASSERT_OK(cluster.run_task(
      gateway.write("db", kDefaultVolumeName, 0, Buffer::copy_from(std::vector<uint8_t>(kVolumeBytes, 1)))));
  gateway.get_process().set_link(&link);
  const auto read_part = [&](size_t index) -> Task<Status> {
    co_return (co_await gateway.read("db", kDefaultVolumeName, index * kReadBytes % kVolumeBytes, kReadBytes)).status();
  };
  status = cluster.run_task(run_until_failure(gateway.get_process(), kReadCount, GetParam().queue_depth, read_part));
  EXPECT_OK(status);
}

using SaturationOfProcessors = Saturation;
INSTANTIATE_TEST_SUITE_P(ExtremeOverload, SaturationOfProcessors,
                         testing::Values(SaturationCase{.bottleneck = Bottleneck::kProcessors, .limit = 20000}));

TEST_P(SaturationOfProcessors, FailsNoRequest) {
  start_load();
  run_overload();
  cluster.advance_time(1min);
  EXPECT_OK(status);
}

using KnownIssueOfSaturation = Saturation;
INSTANTIATE_TEST_SUITE_P(ExtremeOverload, KnownIssueOfSaturation,
                         testing::Values(SaturationCase{.bottleneck = Bottleneck::kProcessors, .limit = 30000}));

TEST_P(KnownIssueOfSaturation, FailsRequests) {
  start_load();
  run_overload();
  cluster.advance_time(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "DEADLINE_EXCEEDED");
}

}  // namespace
}  // namespace fedpool::simulation
