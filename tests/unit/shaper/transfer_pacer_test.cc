#include "shaper/transfer_pacer.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace fedpool::shaper {
namespace {

constexpr double kLinkRate = 60 * kMiB;

// One queue that all transfers pass.
struct Bottleneck final : rpc::Link {
  explicit Bottleneck(Scheduler& scheduler) : scheduler(scheduler) {}

  void send_frame(ByteSpan /*header*/, Buffer /*payload*/) override {}
  void defer_frame(ByteSpan /*header*/, Duration /*max_delay*/) override {}
  [[nodiscard]] bool is_closed() const override { return false; }
  [[nodiscard]] size_t get_pending_write_bytes() const override { return 0; }
  [[nodiscard]] const Address& get_peer_address() const override { return address; }
  [[nodiscard]] const rpc::PeerIdentity& get_peer_identity() const override { return identity; }
  [[nodiscard]] const rpc::LinkVersion& get_version() const override { return version; }
  Task<Duration> measure_queueing_delay(Duration limit) override {
    ++probe_count;
    const Duration jitter = random.draw_bool(jitter_probability) ? from_seconds(0.02 * random.draw_fraction()) : 0s;
    const TimePoint start_time = scheduler.get_time();
    // On a busy host, the ping waits for a processor once at each end.
    co_await sleep_for(scheduler, std::clamp<Duration>(transmit_bytes(0) + extra_delay + jitter, 1us, limit));
    co_await sleep_for(scheduler, 1us);
    co_return std::min(limit, scheduler.get_time() - start_time);
  }

  Duration transmit_bytes(size_t byte_count) {
    return queue.transmit_bytes(byte_count, scheduler.get_time()) - scheduler.get_time();
  }

  Scheduler& scheduler;
  Address address;
  rpc::PeerIdentity identity;
  rpc::LinkVersion version;
  simulation::LinkQueue queue{kLinkRate};
  Duration extra_delay{};
  double jitter_probability = 0;
  size_t probe_count = 0;
  Random random{1};
};

struct TransferPacerTest : testing::Test {
  Task<> run_transfers(TransferPacer& pacer) {
    while (true) {
      const uint64_t byte_count = pacer.get_max_transfer_bytes();
      co_await pacer.wait_for_turn({link, byte_count});
      delays.push_back(link->transmit_bytes(byte_count));
    }
  }

  double measure_utilization(Duration duration) {
    delays.clear();
    const uint64_t initial_count = link->queue.get_byte_count();
    simulation.advance_time(duration);
    return static_cast<double>(link->queue.get_byte_count() - initial_count) / to_seconds(duration) / kLinkRate;
  }

  simulation::Simulation simulation;
  std::shared_ptr<Bottleneck> link = std::make_shared<Bottleneck>(simulation);
  std::deque<TransferPacer> pacers;
  std::vector<Duration> delays;
  TaskScope tasks;
};

TEST_F(TransferPacerTest, SmallCopyHasFewerProbesThanTransfers) {
  tasks.spawn(run_transfers(pacers.emplace_back(simulation)));
  ASSERT_TRUE(simulation.wait_until([&] { return delays.size() >= 12; }, 1s));
  EXPECT_LE(3 * link->probe_count, delays.size());
}

TEST_F(TransferPacerTest, UsesMostOfASharedLinkWithAShortQueue) {
  for (const size_t pacer_count : {1, 6, 20}) {
    while (pacers.size() < pacer_count) tasks.spawn(run_transfers(pacers.emplace_back(simulation)));
    simulation.advance_time(10min);
    EXPECT_GT(measure_utilization(20s), 0.67) << "pacer_count=" << pacer_count;
    std::ranges::sort(delays);
    EXPECT_LT(to_seconds(delays[delays.size() * 99 / 100]), 0.005) << "pacer_count=" << pacer_count;
  }
}

TEST_F(TransferPacerTest, RecoversFromADelayThatItDoesNotCause) {
  link->extra_delay = 8ms;
  tasks.spawn(run_transfers(pacers.emplace_back(simulation)));
  EXPECT_LT(measure_utilization(1s), 0.01);
  EXPECT_GT(measure_utilization(5min), 0.5);
}

TEST_F(TransferPacerTest, DoesNotTakeJitterForAQueue) {
  link->jitter_probability = 0.05;
  tasks.spawn(run_transfers(pacers.emplace_back(simulation)));
  simulation.advance_time(2s);
  EXPECT_GT(measure_utilization(20s), 0.67);
}

TEST_F(TransferPacerTest, DoesNotTakeTheWaitForAProcessorForAQueue) {
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::SharedProcessors processors(1);
  process.set_processors(&processors);
  link = std::make_shared<Bottleneck>(process);
  TransferPacer pacer(process);
  TaskScope transfers;
  transfers.spawn([&]() -> Task<> {
    while (true) {
      const Duration time_slice = simulation.draw_duration(0s, 4ms);
      co_await sleep_until(simulation, processors.reserve_core(time_slice, simulation.get_time()));
    }
  });
  for (int index = 0; index < 8; ++index) transfers.spawn(run_transfers(pacer));
  simulation.advance_time(2s);
  EXPECT_GT(measure_utilization(5s), 0.3);
}

TEST_F(TransferPacerTest, StartsUrgentAndOverdueTransfersBeforeABacklog) {
  TransferPacer& pacer = pacers.emplace_back(simulation);
  for (int index = 0; index < 1000; ++index) tasks.spawn(pacer.wait_for_turn({link, 32 * kKiB}));
  const TimePoint deadline = simulation.get_time() + 50ms;
  simulation.run_task(pacer.wait_for_turn({link, 32 * kKiB, true}));
  EXPECT_LT(simulation.get_time(), deadline);
  simulation.run_task(pacer.wait_for_turn({link, 32 * kKiB, false, deadline}));
  EXPECT_EQ(simulation.get_time(), deadline);
}

}  // namespace
}  // namespace fedpool::shaper
