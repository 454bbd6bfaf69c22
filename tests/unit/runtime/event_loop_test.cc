#include "runtime/linux/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <list>

#include "runtime/condition.h"

namespace fedpool {
namespace {

// Each send appends its digit to `trace`.
struct EventLoopTest : testing::Test {
  EventLoopTest() {
    for (char digit = '1'; digit <= '9'; ++digit) {
      const auto send = [this, digit] {
        trace += digit;
        if (digit == '9') all_sent.notify_all();
      };
      sends.emplace_back(loop, BatchedFlush::Phase::kNetwork, send).schedule();
    }
  }

  Task<> wait_for_sends() { co_await all_sent.wait(); }

  std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
  EventLoop& loop = dynamic_cast<EventLoop&>(*runtime);
  std::string trace;
  Condition all_sent{loop};
  std::list<BatchedFlush> sends;
};

TEST_F(EventLoopTest, HandlesInputBetweenSends) {
  const FileDescriptor readable(eventfd(1, 0));
  DescriptorWatch watch(loop, readable.get(), [&](uint32_t) { trace += ' '; });
  watch.set_events(EPOLLIN);
  runtime->run(wait_for_sends());
  EXPECT_EQ(trace, "123 45 67 89 ");
}

TEST_F(EventLoopTest, SendsEverythingBeforeItSleeps) {
  runtime->run(wait_for_sends());
  EXPECT_EQ(trace, "123456789");
}

TEST_F(EventLoopTest, SendsEverythingBeforeItReturns) {
  runtime->run([]() -> Task<> { co_return; }());
  EXPECT_EQ(trace, "123456789");
}

}  // namespace
}  // namespace fedpool
