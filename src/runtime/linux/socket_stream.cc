#include "runtime/linux/socket_stream.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/check.h"

namespace fedpool {
namespace {

// Unlike that of a TCP socket, this buffer does not grow by itself.
constexpr int kUnixSendBufferBytes = 2 * kMiB;
// Behind a peer that does not read, a smaller slice is copied, because it may keep a whole arena block alive.
constexpr size_t kMinRetainedSliceBytes = 32 * kKiB;
constexpr size_t kMaxBuffersPerSend = 512;
// TCP_CLOSE of <netinet/tcp.h>, whose tcp_info lacks tcpi_bytes_acked.
constexpr uint8_t kTcpStateClosed = 7;
constexpr Duration kSilenceTimeout = 1min;

std::optional<tcp_info> get_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

void configure_tcp_socket(int socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Frees the connection one minute after its peer's host has failed, with or without unacknowledged data.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceTimeout / 1ms);
}

}  // namespace

SocketStream::SocketStream(EventLoop& loop, FileDescriptor socket, const SocketAddress& peer_address)
    : arena_(loop.get_receive_arena()),
      socket_(std::move(socket)),
      peer_address_(peer_address),
      watch_(loop, socket_.get(), [this](uint32_t events) { handle_events(events); }),
      flush_(loop, BatchedFlush::Phase::kNetwork, [this] { send_output(); }) {
  if (peer_address.get_family() == AF_UNIX) {
    set_socket_option(socket_.get(), SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
  } else {
    configure_tcp_socket(socket_.get());
  }
}

void SocketStream::set_handler(StreamHandler& handler) {
  handler_ = &handler;
  update_watch();
}

void SocketStream::set_reading(bool is_enabled) {
  is_reading_ = is_enabled;
  update_watch();
}

void SocketStream::write(Buffer data) {
  if (is_send_blocked_ && data.size() < kMinRetainedSliceBytes) return write_copy(data);
  output_.push(std::move(data));
  if (!is_send_blocked_) flush_.schedule();
}

void SocketStream::write_copy(ByteSpan data) {
  output_.push_copy(data);
  if (!is_send_blocked_) flush_.schedule();
}

bool is_socket_peer_closed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return TEMP_FAILURE_RETRY(poll(&request, 1, 0)) > 0;
}

// POLLHUP and POLLERR need no request.
bool is_socket_peer_gone(int socket) {
  pollfd request{.fd = socket};
  return TEMP_FAILURE_RETRY(poll(&request, 1, 0)) > 0;
}

// Repeats until no acknowledgment has arrived between the two queries.
std::optional<DeliveryProgress> get_socket_delivery_progress(int socket) {
  std::optional<uint64_t> previous_acknowledged_bytes;
  int unacknowledged_bytes = 0;
  while (const std::optional<tcp_info> info = get_tcp_info(socket)) {
    if (std::exchange(previous_acknowledged_bytes, info->tcpi_bytes_acked) == info->tcpi_bytes_acked) {
      return DeliveryProgress{.sent_bytes = info->tcpi_bytes_acked + unacknowledged_bytes,
                              .acknowledged_bytes = info->tcpi_bytes_acked,
                              .is_reset = info->tcpi_state == kTcpStateClosed,
                              .is_host_silent = (info->tcpi_retransmits > 0 || info->tcpi_probes > 1) &&
                                                info->tcpi_last_ack_recv >= kSilenceTimeout / 1ms};
    }
    FEDPOOL_CHECK(ioctl(socket, SIOCOUTQ, &unacknowledged_bytes) == 0, "SIOCOUTQ failed: errno={}", errno);
  }
  return std::nullopt;
}

bool SocketStream::try_call_before_send(std::function<void()> produce_output) {
  if (is_send_blocked_) return false;
  produce_output_ = std::move(produce_output);
  flush_.schedule();
  return true;
}

void SocketStream::send_final_output() {
  handler_ = nullptr;
  produce_output_ = nullptr;
  send_output();
}

void SocketStream::disable_send_timeout() {
  if (peer_address_.get_family() != AF_UNIX) set_socket_option(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
}

bool SocketStream::is_local() const {
  return peer_address_.is_loopback() ||
         peer_address_.get_host() == SocketAddress::get_local_address(socket_.get()).get_host();
}

std::string SocketStream::get_channel_binding() const {
  const auto [first, second] =
      std::minmax({get_peer_address(), SocketAddress::get_local_address(socket_.get()).to_string()});
  return first + " " + second;
}

DetachedStream SocketStream::detach_connection() {
  watch_.set_events(0);
  return [socket = std::make_shared<FileDescriptor>(std::move(socket_)), peer = peer_address_](Runtime& runtime) {
    return std::make_unique<SocketStream>(dynamic_cast<EventLoop&>(runtime), std::move(*socket), peer);
  };
}

void SocketStream::update_watch() {
  watch_.set_events((handler_ != nullptr && is_reading_ ? EPOLLIN : 0U) | (is_send_blocked_ ? EPOLLOUT : 0U));
}

void SocketStream::handle_events(uint32_t events) {
  if (is_send_blocked_ && (events & ~EPOLLIN) != 0) flush_.schedule();
  if (handler_ != nullptr && is_reading_ && (events & ~EPOLLOUT) != 0) receive_input();
}

void SocketStream::receive_input() {
  const std::span<uint8_t> space = arena_.reserve_space();
  const ssize_t byte_count = recv(socket_.get(), space.data(), space.size(), 0);
  if (byte_count > 0) return handler_->handle_data(arena_.commit_bytes(byte_count));
  if (byte_count == 0) return report_close(send_error_);
  if (errno != EAGAIN) report_close(errno);
}

void SocketStream::send_output() {
  if (produce_output_) {
    std::exchange(produce_output_, nullptr)();
    flush_.unlink();  // Its writes have scheduled another send.
  }
  is_send_blocked_ = false;
  while (!output_.empty() && !is_send_blocked_ && send_error_ == 0) {
    std::array<iovec, kMaxBuffersPerSend> vectors;
    msghdr message{.msg_iov = vectors.data()};
    for (const Buffer& buffer : output_.get_buffers()) {
      vectors[message.msg_iovlen++] = {const_cast<uint8_t*>(buffer.data()), buffer.size()};
      if (message.msg_iovlen == vectors.size()) break;
    }
    if (const ssize_t byte_count = sendmsg(socket_.get(), &message, MSG_NOSIGNAL); byte_count >= 0) {
      output_.drop_bytes(byte_count);
    } else if (errno == EAGAIN || errno == ENOBUFS || errno == ENOMEM || errno == EINTR) {
      is_send_blocked_ = true;
    } else {
      send_error_ = errno;
      // Another error may leave the connection open, and both ends would wait for ever.
      if (send_error_ != EPIPE && send_error_ != ECONNRESET) shutdown(socket_.get(), SHUT_RDWR);
    }
  }
  update_watch();
  // The handler learns of the error after it has received what the peer sent before it closed.
  if (send_error_ != 0) output_.clear();
  if (output_.empty() && handler_ != nullptr) handler_->handle_drain();
}

void SocketStream::report_close(int error_number) {
  StreamHandler* handler = std::exchange(handler_, nullptr);
  update_watch();
  handler->handle_close(error_number == 0 ? absl::OkStatus() : absl::UnavailableError(std::strerror(error_number)));
}

}  // namespace fedpool
