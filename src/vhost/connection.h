#pragma once

#include "runtime/linux/event_loop.h"
#include "vhost/attachment.h"
#include "vhost/block_device.h"
#include "vhost/mapped_file.h"
#include "vhost/message.h"

namespace fedpool::vhost {

// One front end: turns its messages and file descriptors into calls of a BlockDevice. An invalid message closes it.
class Connection final : private DeviceTransport {
 public:
  // `destroy` is called from the event loop when the connection has ended, with the cause or OK, and must destroy it.
  // The runtime of `context` must be an EventLoop.
  Connection(const DeviceContext& context, SocketEvent event, std::function<void(Status)> destroy);
  ~Connection() override;

  [[nodiscard]] bool is_disconnected() const override;
  // Call before the destruction if the gateway stops.
  void keep_attachment();

 private:
  struct QueueSettings {
    uint16_t size = 0;
    uint16_t base_index = 0;
    std::optional<RingAddresses> addresses;
    bool is_enabled = false;
    PoolQuota::Charge event_charge;  // For the next three, from the first of them on.
    FileDescriptor kick_event;
    FileDescriptor call_event;
    FileDescriptor error_event;
    std::optional<DescriptorWatch> kick_watch;  // Set from kSetRingKick until kGetRingBase.
  };

  void send_interrupt(uint32_t queue_index) override;
  void report_queue_error(uint32_t queue_index) override;
  [[nodiscard]] bool has_pending_queue() const override;
  void handle_size_check() override;
  void handle_migration() override { must_force_config_interrupt_ = true; }
  void close_connection(const Status& cause) override;

  Task<> serve_messages();
  Task<Status> handle_message(Message& message);
  // For the messages without a reply of their own.
  Status apply_setting(Message& message);
  Status send_reply(const Message& request, ByteSpan payload);
  Status send_config(const Message& request);
  Status adopt_socket(Message& message);
  void watch_socket();
  void set_socket_held(bool is_held);
  Status set_inflight_region(const Message& message);
  Task<Status> stop_queue(const Message& request);
  Status set_features(const Message& message);
  Status set_memory_table(const Message& message);
  Status set_dirty_log(const Message& message);
  Status set_ring_state(const Message& message);
  Status set_ring_addresses(const Message& message);
  Status set_ring_event(Message& message);
  // Both replace `charge` with a new one to the volume's pool. After a failure, the connection must close.
  Status charge_descriptors(PoolQuota::Charge& charge, size_t count) const;
  Status charge_mapping(PoolQuota::Charge& charge, uint64_t size_bytes) const;
  // Starts, remaps, enables or disables each queue as its settings require.
  Status update_queues();

  EventLoop& loop_;
  const nbd::ServerOptions& options_;
  std::string pool_name_;
  PoolQuota::Charge socket_charge_;
  PoolQuota::Charge region_charge_;
  PoolQuota::Charge log_charge_;
  FileDescriptor socket_;  // It closes after the device has stopped.
  std::string path_;
  std::shared_ptr<SocketKeeper> keeper_;
  bool is_socket_held_ = false;
  FileDescriptor backend_channel_;
  MessageReader reader_;
  uint64_t features_ = 0;
  std::optional<uint64_t> protocol_features_;
  uint64_t reported_volume_bytes_ = 0;  // In the latest reply to kGetConfig.
  bool must_force_config_interrupt_ = false;
  GuestMemory memory_;
  std::vector<std::unique_ptr<MappedFile>> region_files_;
  std::unique_ptr<MappedFile> log_file_;
  std::unique_ptr<MappedFile> inflight_file_;
  std::map<uint32_t, QueueSettings> queues_;  // By index.
  std::optional<Status> close_cause_;
  Timer destroy_timer_;
  Condition readable_{loop_};
  std::optional<DescriptorWatch> socket_watch_;
  BlockDevice device_;
  TaskScope tasks_;
};

}  // namespace fedpool::vhost
