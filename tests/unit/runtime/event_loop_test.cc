#include "runtime/linux/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <list>
#include <thread>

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

// The timeout expires during the first event, but the second event has preceded it.
TEST_F(EventLoopTest, FinishesTheWorkOfALongEventBeforeTheNextButNoTimeout) {
  sends.clear();
  Timer posted(loop, [&] { trace += "posted "; });
  Timer timeout(loop, [&] {
    trace += "timeout";
    all_sent.notify_all();
  });
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::list<DescriptorWatch> watches;
  for (const FileDescriptor& descriptor : descriptors) {
    const auto handle_input = [&, number = descriptor.get()](uint32_t) {
      eventfd_t value = 0;
      eventfd_read(number, &value);
      trace += "input ";
      posted.post();
      timeout.start_after(1ms);
      std::this_thread::sleep_for(2ms);
    };
    watches.emplace_back(loop, descriptor.get(), handle_input).set_events(EPOLLIN);
  }
  runtime->run(wait_for_sends());
  EXPECT_EQ(trace, "input posted input posted timeout");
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
