#pragma once

#include "base/byte_queue.h"
#include "runtime/batching_stream.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/socket_address.h"

namespace fedpool {

// As Stream::is_peer_closed(), Stream::is_peer_gone() and Stream::get_delivery_progress(). May be called on any thread.
bool is_socket_peer_closed(int socket);
bool is_socket_peer_gone(int socket);
std::optional<DeliveryProgress> get_socket_delivery_progress(int socket);

// A connected, non-blocking TCP or Unix socket.
class SocketStream final : public BatchingStream {
 public:
  SocketStream(EventLoop& loop, FileDescriptor socket, const SocketAddress& peer_address);

  void set_handler(StreamHandler& handler) override;
  void set_reading(bool is_enabled) override;
  void write(Buffer data) override;
  void write_copy(ByteSpan data) override;
  bool try_call_before_send(std::function<void()> produce_output) override;
  void send_final_output() override;
  [[nodiscard]] size_t get_pending_write_bytes() const override { return output_.size(); }
  [[nodiscard]] bool is_peer_closed() const override { return is_socket_peer_closed(socket_.get()); }
  [[nodiscard]] bool is_peer_gone() const override { return is_socket_peer_gone(socket_.get()); }
  [[nodiscard]] std::optional<DeliveryProgress> get_delivery_progress() const override {
    return get_socket_delivery_progress(socket_.get());
  }
  void disable_send_timeout() override;
  [[nodiscard]] bool is_local() const override;
  [[nodiscard]] Address get_peer_address() const override { return peer_address_.to_string(); }
  [[nodiscard]] std::string get_channel_binding() const override;
  DetachedStream detach_connection() override;
  [[nodiscard]] int get_descriptor() const override { return socket_.get(); }

 private:
  void update_watch();
  void handle_events(uint32_t events);
  void receive_input();
  void send_output();
  void report_close(int error_number);

  ReceiveArena& arena_;
  FileDescriptor socket_;
  SocketAddress peer_address_;
  StreamHandler* handler_ = nullptr;  // Null before set_handler() and after handle_close().
  ByteQueue output_;
  std::function<void()> produce_output_;
  bool is_reading_ = true;
  bool is_send_blocked_ = false;
  int send_error_ = 0;
  DescriptorWatch watch_;
  BatchedFlush flush_;
};

}  // namespace fedpool
