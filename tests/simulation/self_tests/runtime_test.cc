#include <set>

#include "simulation/runtime/device.h"
#include "simulation/runtime/memory_metadata_store.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::simulation {
namespace {

struct RecordingHandler : StreamHandler {
  void handle_data(Buffer data) override { text += to_text(data); }
  void handle_close(Status status) override { close_status = status; }

  std::string text;
  std::optional<Status> close_status;
};

struct SimulatedStreamTest : testing::Test {
  SimulatedStreamTest() {
    listener = *server.get_network().listen("server:1", [this](std::unique_ptr<Stream> stream) {
      server_stream = std::move(stream);
      server_stream->set_handler(server_handler);
    });
    client_stream = *connect_to_server();
    client_stream->set_handler(client_handler);
  }

  Result<std::unique_ptr<Stream>> connect_to_server() {
    return simulation.run_task(client.get_network().connect("server:1", 5s));
  }

  // The links outlive the streams, whose destructors send a segment.
  SharedLink client_link{100 * kMiB};
  SharedLink server_link{10 * kMiB};
  Simulation simulation;
  SimulatedProcess& client = simulation.add_process("client");
  SimulatedProcess& server = simulation.add_process("server");
  RecordingHandler client_handler;
  RecordingHandler server_handler;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> client_stream;
  std::unique_ptr<Stream> server_stream;
};

TEST_F(SimulatedStreamTest, SlowerOfTwoLinksLimitsTheRate) {
  client.set_link(&client_link);
  server.set_link(&server_link);
  const TimePoint start_time = simulation.get_time();
  client_stream->write(Buffer::allocate_zeroed(10 * kMiB));
  ASSERT_TRUE(simulation.wait_until([&] { return server_handler.text.size() == 10 * kMiB; }, 5s));
  EXPECT_NEAR(to_seconds(simulation.get_time() - start_time), 1.03, 0.02);
}

TEST(SimulatedProcess, WaitsForASharedCore) {
  Simulation simulation;
  SharedProcessors processors(1);
  std::vector<Duration> run_times;
  std::deque<Timer> timers;
  for (const char* name : {"first", "second"}) {
    SimulatedProcess& process = simulation.add_process(name);
    process.set_processors(&processors);
    timers.emplace_back(process, [&] { run_times.push_back(simulation.get_time().time_since_epoch()); }).post();
  }
  simulation.advance_time(1s);
  EXPECT_THAT(run_times, testing::ElementsAre(SharedProcessors::kWakeupCost, 2 * SharedProcessors::kWakeupCost));
}

TEST(SimulatedProcess, StallsForTheGivenFractionOfTheTime) {
  Simulation simulation;
  SimulatedProcess& process = simulation.add_process("process");
  process.set_stalls(0.3, 5ms);
  int late_count = 0;
  simulation.run_task([&]() -> Task<> {
    for (int index = 0; index < 2000; ++index) {
      const TimePoint deadline = process.get_time() + 100ms;
      co_await sleep_until(process, deadline);
      late_count += process.get_time() > deadline;
    }
  });
  EXPECT_NEAR(late_count, 600, 80);
}

TEST_F(SimulatedStreamTest, DeliversBytesInOrderUnderLossAndFragmentation) {
  simulation.get_network().get_conditions() = {
      .delay_probability = 0.3, .loss_probability = 0.2, .fragmentation_probability = 0.5};
  std::string expected_text;
  for (int index = 0; index < 200; ++index) {
    expected_text += std::to_string(index);
    client_stream->write_copy(to_bytes(std::to_string(index)));
    simulation.advance_time(1ms);
  }
  client_stream.reset();
  ASSERT_TRUE(simulation.wait_until([&] { return server_handler.close_status.has_value(); }, 60s));
  EXPECT_OK(*server_handler.close_status);
  EXPECT_EQ(server_handler.text, expected_text);
}

TEST_F(SimulatedStreamTest, PausedReaderAppliesBackpressure) {
  simulation.get_network().get_conditions().window_bytes = 100;
  server.pause();
  client_stream->write(Buffer::allocate_zeroed(250));
  simulation.advance_time(1s);
  EXPECT_EQ(client_stream->get_pending_write_bytes(), 150);
  EXPECT_EQ(server_handler.text, "");
  server.resume();
  simulation.advance_time(1s);
  EXPECT_EQ(server_handler.text.size(), 250);
}

TEST_F(SimulatedStreamTest, OneWayPartitionStallsOneDirectionUntilHealed) {
  const PartitionId partition_id = simulation.get_network().isolate({&client}, Direction::kOutgoing);
  client_stream->write_copy(to_bytes("request"));
  server_stream->write_copy(to_bytes("notification"));
  simulation.advance_time(10s);
  EXPECT_EQ(server_handler.text, "");
  EXPECT_EQ(client_handler.text, "notification");
  simulation.get_network().heal(partition_id);
  simulation.advance_time(2s);
  EXPECT_EQ(server_handler.text, "request");
}

TEST_F(SimulatedStreamTest, KillResetsAndRefusesConnections) {
  server.crash(CrashKind::kKill);
  simulation.advance_time(1ms);
  EXPECT_THAT(client_handler.close_status.value(), has_error(absl::StatusCode::kUnavailable, "reset"));
  EXPECT_THAT(connect_to_server(), has_error(absl::StatusCode::kUnavailable, "refused"));
}

TEST_F(SimulatedStreamTest, PowerLossIsSilentUntilRestart) {
  server.crash(CrashKind::kPowerLoss);
  server_stream.reset();
  client_stream->write_copy(to_bytes("request"));
  EXPECT_THAT(connect_to_server(), has_error(absl::StatusCode::kDeadlineExceeded));
  EXPECT_FALSE(client_stream->is_peer_closed());
  server.restart();
  EXPECT_TRUE(simulation.wait_until([&] { return client_stream->is_peer_closed(); }, 2s));
}

TEST(SimulatedDatagrams, AreLostDuplicatedAndReordered) {
  Simulation simulation;
  simulation.get_network().get_conditions() = {.loss_probability = 0.2, .duplication_probability = 0.2};
  std::vector<uint8_t> received;
  const auto receiver = *simulation.add_process("a").get_network().bind_datagram_socket(
      "a:1", [&](const Address& /*source*/, ByteSpan datagram) { received.push_back(datagram[0]); });
  const auto sender = *simulation.add_process("b").get_network().bind_datagram_socket("b:1", {});
  for (uint8_t value = 0; value < 100; ++value) sender->send_to("a:1", {&value, 1});
  simulation.advance_time(1s);
  const size_t distinct_count = std::set(received.begin(), received.end()).size();
  EXPECT_LT(distinct_count, 100);
  EXPECT_GT(received.size(), distinct_count);
  EXPECT_FALSE(std::ranges::is_sorted(received));
}

TEST(SimulatedClock, TimersFollowRateAndJumps) {
  Simulation simulation;
  SimulatedProcess& process = simulation.add_process("a");
  Timer timer(process, [] {});
  timer.start_after(10s);
  process.set_clock_rate(2);
  process.jump_clock(4s);
  ASSERT_TRUE(simulation.wait_until([&] { return !timer.is_pending(); }, 10s));
  EXPECT_EQ(simulation.get_time(), TimePoint(3s));
}

struct SimulatedDeviceTest : testing::Test {
  Status fill_block(uint8_t value, Device::Durability durability) {
    Buffer data = Buffer::allocate(kBlockBytes);
    std::fill_n(data.data(), data.size(), value);
    return simulation.run_task(device.write(0, data, durability));
  }

  std::set<uint8_t> read_distinct_bytes() {
    const Buffer data = *simulation.run_task(device.read(0, kBlockBytes));
    return {data.begin(), data.end()};
  }

  void restart_process(CrashKind kind) {
    process.crash(kind);
    process.restart();
  }

  Simulation simulation;
  SimulatedProcess& process = simulation.add_process("a");
  SimulatedDevice device{process};
};

TEST_F(SimulatedDeviceTest, PowerLossKeepsDropsOrTearsUnsyncedWrite) {
  std::set<std::set<uint8_t>> outcomes;
  for (int round = 0; round < 100; ++round) {
    ASSERT_OK(fill_block(1, Device::Durability::kAfterSync));
    ASSERT_OK(simulation.run_task(device.sync()));
    ASSERT_OK(fill_block(2, Device::Durability::kAfterSync));
    restart_process(CrashKind::kKill);
    ASSERT_THAT(read_distinct_bytes(), testing::ElementsAre(2));
    restart_process(CrashKind::kPowerLoss);
    outcomes.insert(read_distinct_bytes());
  }
  EXPECT_EQ(outcomes, (std::set<std::set<uint8_t>>{{1}, {2}, {1, 2}}));
}

TEST_F(SimulatedDeviceTest, SnapshotIsUnaffectedByLaterCorruption) {
  ASSERT_OK(fill_block(1, Device::Durability::kOnCompletion));
  const DiskImage snapshot = device.get_image();
  device.corrupt_bytes(0, kBlockBytes);
  EXPECT_EQ(read_distinct_bytes().size(), 2);
  device.restore_image(snapshot);
  EXPECT_THAT(read_distinct_bytes(), testing::ElementsAre(1));
}

TEST(MemoryMetadataStore, RefusesWholeCommitAboveCapacity) {
  Simulation simulation;
  MemoryMetadataStore store(simulation.add_process("a"));
  store.set_capacity_bytes(10);
  ASSERT_OK(simulation.run_task(store.commit_metadata({{"a/1", "x"}, {"b/1", "y"}})));
  EXPECT_THAT(simulation.run_task(store.commit_metadata({{"a/1", std::nullopt}, {"a/2", "too long"}})),
              has_error(absl::StatusCode::kResourceExhausted));
  EXPECT_THAT(store.list_metadata("a/"), testing::ElementsAre(testing::Pair("a/1", "x")));
}

}  // namespace
}  // namespace fedpool::simulation
