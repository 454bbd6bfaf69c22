#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <memory>

#include "base/byte_queue.h"
#include "base/file_descriptor.h"

namespace fedpool {

class EventLoop;

// The argument of a sendmsg call for the first bytes of a queue. It holds no reference to them.
struct OutputMessage {
  explicit OutputMessage(const ByteQueue& output);
  OutputMessage(const OutputMessage&) = delete;
  OutputMessage& operator=(const OutputMessage&) = delete;

  std::array<iovec, 512> vectors;
  msghdr header{.msg_iov = vectors.data()};
};

// One non-blocking sendmsg call on another thread.
struct BackgroundSend {
  OutputMessage message;
  // Receives the byte count or a negated errno, from the event loop. May be reset.
  std::function<void(ssize_t result)> callback;
  // An owner that ends before the callback moves its socket and its queue here, because the kernel still uses them.
  FileDescriptor retained_socket{-1};
  std::unique_ptr<ByteQueue> retained_output;
};

// Runs sendmsg calls on io_uring's worker threads, so that the kernel copies bulk data while the event loop continues.
class BackgroundSender {
 public:
  // Returns null if the kernel does not permit io_uring.
  static std::unique_ptr<BackgroundSender> create(EventLoop& loop);
  virtual ~BackgroundSender() = default;

  // The result is valid until its callback starts. Until then `socket` must stay open, and `output` may only grow.
  // Returns null if too many calls are in flight.
  virtual BackgroundSend* start_send(int socket, const ByteQueue& output, std::function<void(ssize_t)> callback) = 0;
};

}  // namespace fedpool
