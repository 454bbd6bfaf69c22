#include "runtime/linux/thread_channel.h"

namespace fedpool {
namespace {

// Returned buffers wait this long for a call whose wake-up they can share.
constexpr Duration kMaxReturnDelay = 5ms;

// A vector that grew by copying would change the reference counts of the other thread.
static_assert(std::is_nothrow_move_constructible_v<Buffer>);

}  // namespace

struct ThreadChannel::BorrowedBuffers {
  ~BorrowedBuffers() {
    const std::shared_ptr<ThreadChannel> self = channel.lock();
    if (!self) return;
    self->batch_.returned_buffers.push_back(std::move(buffers));
    if (!self->return_timer_.is_pending()) self->return_timer_.start_after(kMaxReturnDelay);
  }

  std::weak_ptr<ThreadChannel> channel;
  std::vector<Buffer> buffers;
};

ThreadChannel::ThreadChannel(EventLoop& loop, Mailbox& inbox, Mailbox& outbox)
    : loop_(loop),
      outbox_(outbox),
      // The other thread then works while this one sends on its sockets.
      flush_(loop, BatchedFlush::Phase::kDevice, [this] { send_batch(); }),
      return_timer_(loop, [this] { flush_.schedule(); }),
      inbox_watch_(loop, inbox.get_descriptor(), [this, &inbox](uint32_t) { run_calls(inbox); }) {
  inbox_watch_.set_events(EPOLLIN);
}

void ThreadChannel::send_call(Call call) {
  batch_.calls.push_back(std::move(call));
  flush_.schedule();
}

void ThreadChannel::send_batch() {
  return_timer_.cancel();
  outbox_.send_message(std::exchange(batch_, {}));
}

void ThreadChannel::borrow_buffers(std::vector<Buffer>&& foreign_buffers, absl::FunctionRef<void(Buffer)> consume) {
  const auto borrowed = std::make_shared<BorrowedBuffers>(weak_from_this(), std::move(foreign_buffers));
  for (Buffer& foreign : borrowed->buffers)
    consume(Buffer::wrap_memory({foreign.data(), foreign.size()}, [borrowed] {}));
}

void ThreadChannel::run_calls(Mailbox& inbox) {
  for (Batch& batch : inbox.take_messages()) {
    batch.returned_buffers.clear();
    for (Call& call : batch.calls) call(*this);
  }
}

}  // namespace fedpool
