#pragma once

#include <optional>

#include "base/byte_queue.h"
#include "runtime/linux/thread_channel.h"

namespace fedpool {

// A stream whose system calls and encryption can move to another thread and back. Its user stays on the loop that
// created it, and sees only a delay: of a write, of destruction, and of a decrease of get_pending_write_bytes().
class MovableStream : public Stream, private StreamHandler {
 public:
  // `stream` must have a descriptor.
  MovableStream(Scheduler& scheduler, std::unique_ptr<Stream> stream);
  ~MovableStream() override;

  // Does nothing while output is pending or after the peer has closed. Requires that get_channel() is null.
  // `channel` must outlive this object.
  void move_to_thread(ThreadChannel& channel);
  // Takes effect once the other thread has sent its output.
  void move_back();
  // Returns the channel to the thread that serves the connection, or null for this thread.
  [[nodiscard]] ThreadChannel* get_channel() const { return channel_; }

  void set_handler(StreamHandler& handler) final;
  void set_reading(bool is_enabled) final;
  void write(Buffer data) override;
  void write_copy(ByteSpan data) final;
  [[nodiscard]] size_t get_pending_write_bytes() const final;
  [[nodiscard]] bool is_peer_closed() const final;
  [[nodiscard]] bool is_peer_gone() const final;
  [[nodiscard]] std::optional<DeliveryProgress> get_delivery_progress() const final;
  bool send_probe(ByteSpan next_bytes) final;
  [[nodiscard]] bool is_local() const final { return is_local_; }
  [[nodiscard]] Address get_peer_address() const final { return peer_address_; }

 private:
  class Relay;
  struct SharedState;

  // Allocated on the first move, because most streams never move.
  struct Queues {
    ByteQueue input;         // From the relay, for the handler.
    ByteQueue output;        // Not yet passed to the relay.
    size_t relay_bytes = 0;  // All that were passed to the relay.
    size_t unreported_input_bytes = 0;
    std::optional<Status> close_status;  // Follows `input`.
  };

  template <typename Function>
  void call_relay(Function function);
  void send_output();
  void deliver_input();
  void update_reading();
  void maybe_report_drain();
  void finish_move_back(const DetachedStream& connection);
  void destroy_relay();

  void handle_data(Buffer data) final { handler_->handle_data(std::move(data)); }
  void handle_drain() final { handler_->handle_drain(); }
  void handle_close(Status status) final { std::exchange(handler_, nullptr)->handle_close(std::move(status)); }

  std::unique_ptr<Stream> stream_;  // Null if channel_ is set.
  StreamHandler* handler_ = nullptr;
  ThreadChannel* channel_ = nullptr;
  std::shared_ptr<SharedState> shared_;
  std::unique_ptr<Queues> queues_;
  bool is_reading_ = true;
  bool is_moving_back_ = false;
  bool is_local_;
  int descriptor_;
  Address peer_address_;
  Timer input_timer_;
  Timer output_timer_;
};

}  // namespace fedpool
