#include "runtime/linux/background_sender.h"

#include <liburing.h>

#include "runtime/linux/event_loop.h"

namespace fedpool {
namespace {

// Also bounds the number of worker threads.
constexpr unsigned kMaxSendsInFlight = 8;

class RingSender final : public BackgroundSender {
 public:
  RingSender(EventLoop& loop, const io_uring& ring)
      : ring_(ring),
        watch_(loop, ring.ring_fd, [this](uint32_t) { reap_completions(); }),
        retry_(loop, BatchedFlush::Phase::kNetwork, [this] { submit_sends(); }) {
    watch_.set_events(EPOLLIN);
  }

  ~RingSender() override {
    while (in_flight_count_ > 0) {
      io_uring_submit_and_wait(&ring_, 1);
      reap_completions();
    }
    watch_.set_events(0);
    io_uring_queue_exit(&ring_);
  }

  BackgroundSend* start_send(int socket, const ByteQueue& output, std::function<void(ssize_t)> callback) override {
    if (in_flight_count_ >= EXPERIMENT("X_WORKERS", 8)) return nullptr;
    auto* send = new BackgroundSend{OutputMessage(output), std::move(callback)};
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    // A call that waited for space would keep the connection open after its stream or its process has ended.
    io_uring_prep_sendmsg(entry, socket, &send->message.header, MSG_NOSIGNAL | MSG_DONTWAIT);
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    io_uring_sqe_set_data(entry, send);
    ++in_flight_count_;
    submit_sends();
    return send;
  }

 private:
  void submit_sends() {
    io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) > 0) retry_.schedule();
  }

  void reap_completions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; io_uring_cqe_seen(&ring_, entry)) {
      --in_flight_count_;
      const std::unique_ptr<BackgroundSend> send(static_cast<BackgroundSend*>(io_uring_cqe_get_data(entry)));
      if (send->callback) send->callback(entry->res);
    }
  }

  io_uring ring_;
  unsigned in_flight_count_ = 0;
  DescriptorWatch watch_;
  BatchedFlush retry_;
};

}  // namespace

OutputMessage::OutputMessage(const ByteQueue& output) {
  for (const Buffer& buffer : output.get_buffers()) {
    vectors[header.msg_iovlen++] = {const_cast<uint8_t*>(buffer.data()), buffer.size()};
    if (header.msg_iovlen == vectors.size()) break;
  }
}

std::unique_ptr<BackgroundSender> BackgroundSender::create(EventLoop& loop) {
  io_uring ring{};
  if (io_uring_queue_init(kMaxSendsInFlight, &ring, IORING_SETUP_COOP_TASKRUN) < 0) return nullptr;
  return std::make_unique<RingSender>(loop, ring);
}

}  // namespace fedpool
