#include "runtime/linux/thread_channel.h"

namespace fedpool {
namespace {

// Returned buffers wait this long for a call whose wake-up they can share.
constexpr Duration kMaxReturnDelay = 5ms;

// A vector that grew by copying would change the reference counts of the other thread.
static_assert(std::is_nothrow_move_constructible_v<Buffer>);

}  // namespace

ThreadChannel::ThreadChannel(EventLoop& loop, Mailbox& inbox, Mailbox& outbox)
    : loop_(loop),
      outbox_(outbox),
      flush_(loop, BatchedFlush::Phase::kNetwork, [this] { send_batch(); }),
      return_timer_(loop, [this] { flush_.schedule(); }) {
  tasks_.spawn(run_calls(inbox));
}

void ThreadChannel::send_call(Call call) {
  batch_.calls.push_back(std::move(call));
  flush_.schedule();
}

void ThreadChannel::send_batch() {
  return_timer_.cancel();
  outbox_.send_message(std::exchange(batch_, {}));
}

Buffer ThreadChannel::borrow_buffer(Buffer&& foreign) {
  const std::span bytes(foreign.data(), foreign.size());
  return Buffer::wrap_memory(bytes, [weak_self = weak_from_this(), foreign = std::move(foreign)]() mutable {
    if (const auto self = weak_self.lock()) self->return_buffer(std::move(foreign));
  });
}

void ThreadChannel::return_buffer(Buffer&& foreign) {
  batch_.returned_buffers.push_back(std::move(foreign));
  if (!return_timer_.is_pending()) return_timer_.start_after(kMaxReturnDelay);
}

Task<> ThreadChannel::run_calls(Mailbox& inbox) {
  while (true) {
    for (Batch& batch : co_await inbox.receive_messages(loop_)) {
      batch.returned_buffers.clear();
      for (Call& call : batch.calls) call(*this);
    }
  }
}

}  // namespace fedpool
