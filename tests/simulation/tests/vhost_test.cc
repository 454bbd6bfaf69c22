// A guest on vhost-user gets no error and a linearizable history, whatever happens to its gateway and the cluster.

#include <cstring>

#include "simulation/history/linearizability.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class VhostGuestTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kWorkerCount = 8;

  VhostGuestTest() {
    cluster_.create_pool();
    gateway_.start_front_ends({});
    const VhostClientOptions options{gateway_.get_address(FrontEnd::kVhostUser), {"db", kDefaultVolumeName}, true};
    guest_ = cluster_.run_task(connect_vhost(process_, gateway_.get_vhost_guests(), options)).value();
    for (size_t index = 0; index < kWorkerCount; ++index) workers_.spawn(run_worker(index));
  }

  // Like a file system, it has at most one write per block in flight. It reads the blocks of all workers.
  Task<> run_worker(size_t index) {
    Random& random = simulation_.get_random();
    while (!is_stopping_) {
      const bool is_write = random.draw_bool(0.5);
      const uint64_t offset = (is_write ? index : random.draw_below(kWorkerCount)) * 7 * kMiB;
      HistoryOperation operation{.kind = is_write ? HistoryOperation::Kind::kWrite : HistoryOperation::Kind::kRead,
                                 .first_sector = offset / kBlockBytes * kSectorsPerBlock,
                                 .start_time = simulation_.get_time().time_since_epoch().count()};
      uint64_t value = ++last_value_;
      Result<Buffer> data =
          is_write ? Buffer::allocate_zeroed(kBlockBytes) : co_await guest_->read(offset, kBlockBytes);
      EXPECT_OK(data);
      if (!data.ok()) co_return;
      if (is_write) {
        std::memcpy(data->data(), &value, sizeof(value));
        const Status status = co_await guest_->write(offset, *data);
        EXPECT_OK(status);
      }
      std::memcpy(&value, data->data(), sizeof(value));
      operation.values.assign(kSectorsPerBlock, value);
      operation.end_time = simulation_.get_time().time_since_epoch().count();
      history_.push_back(std::move(operation));
      co_await sleep_for(process_, simulation_.draw_duration(1us, 5ms));
    }
  }

  // Some writes of each dead gateway are still in the network when the next one resubmits and overwrites them.
  void crash_gateway_repeatedly() {
    Random& random = simulation_.get_random();
    for (int round = 0; round < 12; ++round) {
      cluster_.advance_time(simulation_.draw_duration(50ms, 400ms));
      SimulatedServer& server = cluster_.get_servers()[random.draw_below(cluster_.get_servers().size())];
      server.get_process().pause();
      cluster_.advance_time(simulation_.draw_duration(1ms, 10ms));
      gateway_.crash();
      gateway_.start();
      cluster_.advance_time(simulation_.draw_duration(1ms, 500ms));
      server.get_process().resume();
    }
  }

  void check_history() {
    const size_t operation_count = history_.size();
    ASSERT_TRUE(cluster_.wait_until([&] { return history_.size() > operation_count + 200; }, 60s));
    is_stopping_ = true;
    ASSERT_TRUE(cluster_.wait_until([&] { return workers_.is_empty(); }, 60s));
    EXPECT_OK(check_linearizability(history_));
  }

  SimulatedCluster cluster_{{.seed = GetParam()}};
  Simulation& simulation_ = cluster_.get_simulation();
  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
  SimulatedProcess& process_ = simulation_.add_process("guest");
  std::unique_ptr<FrontEndConnection> guest_;
  std::vector<HistoryOperation> history_;
  uint64_t last_value_ = 0;
  bool is_stopping_ = false;
  TaskScope workers_;
};

TEST_P(VhostGuestTest, SurvivesGatewayCrashes) {
  crash_gateway_repeatedly();
  check_history();
}

TEST_P(VhostGuestTest, WaitsThroughAnOutageAndARestartDuringIt) {
  cluster_.advance_time(200ms);
  for (SimulatedServer& server : cluster_.get_servers()) server.get_process().pause();
  cluster_.advance_time(60s);
  if (GetParam() % 2 == 0) {
    gateway_.crash();
    gateway_.start();
  }
  cluster_.advance_time(60s);
  for (SimulatedServer& server : cluster_.get_servers()) server.get_process().resume();
  check_history();
}

INSTANTIATE_TEST_SUITE_P(Seeds, VhostGuestTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace fedpool::simulation
