#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"

namespace fedpool {

// Callbacks run from the event loop, never inside a Stream method. Each may destroy the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  virtual void handle_data(Buffer data) = 0;
  // Stream::get_pending_write_bytes() has dropped to zero.
  virtual void handle_drain() {}
  // The last callback. It follows all received data, so it waits while reading is paused, also after a failed send.
  // `status` is OK after an orderly end of stream.
  virtual void handle_close(Status status) = 0;
};

class Runtime;
class Stream;

// Continues a connection on the event loop of the given runtime, on any thread. Call it at most once.
using DetachedStream = std::function<std::unique_ptr<Stream>(Runtime&)>;

// The output of a TCP connection since it was established.
struct DeliveryProgress {
  uint64_t sent_bytes = 0;  // Passed to the kernel.
  uint64_t acknowledged_bytes = 0;
  bool is_reset = false;        // No further byte will be acknowledged.
  bool is_host_silent = false;  // The peer's host has answered no retransmission or window probe for a minute.
};

// A connected byte stream. Destruction closes it and discards pending writes.
class Stream {
 public:
  virtual ~Stream() = default;

  // Starts reading, or replaces the handler. `handler` must outlive the stream.
  virtual void set_handler(StreamHandler& handler) = 0;
  // Pauses or resumes handle_data() calls, for backpressure.
  virtual void set_reading(bool is_enabled) = 0;
  // Both queue bytes without a bound. The writes of one event-loop iteration are sent together.
  virtual void write(Buffer data) = 0;
  virtual void write_copy(ByteSpan data) = 0;
  [[nodiscard]] virtual size_t get_pending_write_bytes() const = 0;
  // Whether the peer is known to have closed its end, even if reading is paused or unread data remains. Over TCP, that
  // can take any time. May cost a system call.
  [[nodiscard]] virtual bool is_peer_closed() const = 0;
  // As is_peer_closed(), but false if the peer has only stopped sending. Requires that get_delivery_progress() is
  // nullopt.
  [[nodiscard]] virtual bool is_peer_gone() const { return is_peer_closed(); }
  // Returns nullopt if is_peer_closed() has no delay. Costs system calls.
  [[nodiscard]] virtual std::optional<DeliveryProgress> get_delivery_progress() const { return std::nullopt; }
  // Sends a fragment of `next_bytes` ahead of the next write, which must extend them, so that TCP has something to
  // acknowledge. Sends nothing once all fragments are used. Requires that no write is pending. Returns false if the
  // call must be repeated later.
  virtual bool send_probe(ByteSpan /*next_bytes*/) { return true; }
  // Keeps the connection while the peer reads nothing. The caller must then watch DeliveryProgress::is_host_silent.
  virtual void disable_send_timeout() {}
  // Whether the connection stays on this host.
  [[nodiscard]] virtual bool is_local() const = 0;
  [[nodiscard]] virtual Address get_peer_address() const = 0;
  // Returns a value that is equal at both ends of a direct connection, and differs if a proxy lies between them.
  [[nodiscard]] virtual std::string get_channel_binding() const { return {}; }
  // Takes the connection out of this stream, which must have no pending writes and must be destroyed next.
  // Returns null if that is not possible.
  virtual DetachedStream detach_connection() { return nullptr; }
  // Returns the socket, or -1 if there is none.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }
  // Reports the payload size of a received message, for Runtime::allow_offload().
  virtual void record_received_payload(size_t /*byte_count*/) {}
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;

  // Returns the bound address, with the assigned port if port 0 was requested.
  [[nodiscard]] virtual Address get_address() const = 0;
};

// Datagrams may be lost, duplicated or reordered.
class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;

  virtual void send_to(const Address& destination, ByteSpan datagram) = 0;
};

enum class SegmentSize {
  kPathMtu,
  kSmall,  // At most kSmallSegmentBytes in both directions, which fits the minimum MTU of IPv6 and any tunnel.
};
inline constexpr int kSmallSegmentBytes = 1024;

// No method blocks the event loop, name resolution of remote addresses included.
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;
  using DatagramHandler = std::function<void(const Address& source, ByteSpan datagram)>;

  virtual ~Network() = default;

  // The socket "unix:PATH" gets mode 0600. Both ends of "abstract:NAME" refuse a process of another user.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) = 0;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout,
                                                SegmentSize segment_size = SegmentSize::kPathMtu) {
    return open_connection(std::move(address), timeout, segment_size);
  }
  virtual Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(const Address& address,
                                                                       DatagramHandler handler) = 0;
  // Returns the numeric addresses that `address` stands for, or `address` itself if those are unknown.
  virtual Task<std::vector<Address>> list_numeric_addresses(Address address) { co_return std::vector{address}; }

 private:
  virtual Task<Result<std::unique_ptr<Stream>>> open_connection(Address address, Duration timeout,
                                                                SegmentSize segment_size) = 0;
};

}  // namespace fedpool
