#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "runtime/linux/event_loop.h"
#include "runtime/thread_mailbox.h"

namespace fedpool {

// One end of a connection between the event loops of two threads. Use it only on the thread of its own loop, and
// destroy it only while the other thread is blocked or has ended.
class ThreadChannel : public std::enable_shared_from_this<ThreadChannel> {
 public:
  // Receives the end of the thread on which it runs.
  using Call = absl::AnyInvocable<void(ThreadChannel&)>;

  struct Batch {
    std::vector<Call> calls;
    std::vector<std::vector<Buffer>> returned_buffers;
  };

  using Mailbox = ThreadMailbox<Batch>;

  // The other end has the same mailboxes, exchanged.
  ThreadChannel(EventLoop& loop, Mailbox& inbox, Mailbox& outbox);

  EventLoop& get_loop() { return loop_; }
  // Runs `call` on the other thread, after the earlier calls. The calls of one loop iteration share a wake-up.
  // `call` must pass each Buffer that it captures to borrow_buffers().
  void send_call(Call call);
  // Sends the queued calls without waiting for the end of the loop iteration.
  void send_batch();
  // Calls `consume` with a buffer for this thread that shares the memory of each of `foreign_buffers`, which belong to
  // the other thread. They return to it together.
  void borrow_buffers(std::vector<Buffer>&& foreign_buffers, absl::FunctionRef<void(Buffer)> consume);

 private:
  struct BorrowedBuffers;

  void run_calls(Mailbox& inbox);

  EventLoop& loop_;
  Mailbox& outbox_;
  Batch batch_;
  BatchedFlush flush_;
  Timer return_timer_;
  DescriptorWatch inbox_watch_;
};

}  // namespace fedpool
