#include "rpc/link_shaper.h"

#include <gmock/gmock.h>

#include "base/task_scope.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::rpc {
namespace {

constexpr double kLinkRate = 31.25e6;  // 250 Mbit/s.
constexpr size_t kTransferBytes = 32 * kKiB;

// Two processes behind one link.
struct LinkShaperTest : testing::Test {
  Task<> send_transfer(LinkShaper& shaper, TimePoint deadline, int label) {
    co_await shaper.wait_for_turn(deadline);
    shaper.record_frame(kTransferBytes);
    labels.push_back(label);
  }

  Task<> send_background_transfers(LinkShaper& shaper) {
    while (true) co_await send_transfer(shaper, LinkShaper::kBackground, 0);
  }

  // Sends twice the link's rate without waiting for a turn, as read replies do.
  Task<> overload_link() {
    for (;; co_await sleep_for(simulation, 1ms)) second.record_frame(static_cast<size_t>(kLinkRate / 500));
  }

  TimePoint get_deadline(Duration timeout) { return simulation.get_time() + timeout; }

  simulation::Simulation simulation{1};
  std::atomic<TimePoint> idle_time;
  LinkShaper first{simulation, simulation, idle_time, kLinkRate};
  LinkShaper second{simulation, simulation, idle_time, kLinkRate};
  std::vector<int> labels;
  TaskScope tasks;
};

TEST_F(LinkShaperTest, StartsTheEarliestDeadlineFirstAcrossProcesses) {
  EXPECT_TRUE(first.has_turn(LinkShaper::kBackground));
  second.record_frame(256 * kKiB);
  EXPECT_NEAR(to_seconds(first.get_backlog()), 0.0088, 0.0002);
  tasks.spawn(send_transfer(first, LinkShaper::kBackground, 5));
  tasks.spawn(send_transfer(second, get_deadline(100ms), 4));
  tasks.spawn(send_transfer(first, get_deadline(40ms), 3));
  tasks.spawn(send_transfer(second, get_deadline(25ms), 2));
  tasks.spawn(send_transfer(first, get_deadline(10ms), 1));
  simulation.advance_time(20ms);
  EXPECT_THAT(labels, testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(LinkShaperTest, LateTransfersLetOthersMeetTheirDeadlines) {
  for (int index = 0; index < 20; ++index) tasks.spawn(send_transfer(first, get_deadline(10ms), 0));
  simulation.advance_time(7ms);
  tasks.spawn(send_transfer(first, get_deadline(10ms), 1));
  tasks.spawn(send_transfer(first, get_deadline(100ms), 2));
  simulation.advance_time(3ms);
  EXPECT_THAT(labels, testing::Contains(1));
  simulation.advance_time(20ms);
  ASSERT_EQ(labels.size(), 22);
  EXPECT_EQ(labels.back(), 2);
}

TEST_F(LinkShaperTest, BackgroundTransfersFillTheLinkAndDelayNoStrictRequest) {
  for (LinkShaper* shaper : {&first, &first, &second, &second}) tasks.spawn(send_background_transfers(*shaper));
  for (int index = 0; index < 10'000; ++index) {
    simulation.advance_time(100us);
    ASSERT_LT(first.get_backlog(), 2500us);  // Both processes can start a transfer at the same moment.
    ASSERT_TRUE(first.has_turn(get_deadline(10ms)));
  }
  EXPECT_NEAR(static_cast<double>(labels.size() * kTransferBytes) / kLinkRate, 0.95, 0.02);
}

TEST_F(LinkShaperTest, TransfersProgressWhileOthersOverloadTheLink) {
  tasks.spawn(overload_link());
  simulation.advance_time(1s);
  tasks.spawn(send_transfer(first, LinkShaper::kBackground, 2));
  tasks.spawn(send_transfer(first, get_deadline(10ms), 1));
  simulation.advance_time(111ms);
  EXPECT_THAT(labels, testing::ElementsAre(1, 2));
}

TEST_F(LinkShaperTest, ProcessThatRarelyGetsAProcessorStillFillsTheLink) {
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  LinkShaper shaper(process, simulation, idle_time, kLinkRate);
  TaskScope transfers;
  for (int index = 0; index < 1000; ++index) transfers.spawn(send_transfer(shaper, process.get_time() + 5s, 0));
  for (int index = 0; index < 100; ++index) {
    process.pause();
    simulation.advance_time(10ms);
    process.resume();
    simulation.advance_time(10us);
  }
  EXPECT_GT(static_cast<double>(labels.size() * kTransferBytes) / kLinkRate, 0.8);
}

TEST_F(LinkShaperTest, CancelledTransferLeavesItsTurnToTheNext) {
  second.record_frame(256 * kKiB);
  TaskScope cancelled_tasks;
  cancelled_tasks.spawn(send_transfer(first, get_deadline(10ms), 1));
  tasks.spawn(send_transfer(first, get_deadline(25ms), 2));
  simulation.advance_time(1ms);
  cancelled_tasks.cancel_all();
  simulation.advance_time(9ms);
  EXPECT_THAT(labels, testing::ElementsAre(2));
}

TEST_F(LinkShaperTest, RecoversFromAnyValueInSharedMemory) {
  for (const TimePoint value : {TimePoint::max(), TimePoint::min()}) {
    idle_time = value;
    second.record_frame(kBlockBytes);
    simulation.advance_time(20ms);
    EXPECT_TRUE(first.has_turn(LinkShaper::kBackground));
  }
}

}  // namespace
}  // namespace fedpool::rpc
