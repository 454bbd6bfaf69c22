#pragma once

#include <deque>
#include <map>

#include "base/serial_client_detector.h"
#include "base/task_scope.h"
#include "base/throttle.h"
#include "client/volume.h"
#include "nbd/memory_account.h"
#include "nbd/server.h"
#include "runtime/condition.h"
#include "vhost/block_request.h"

namespace fedpool::vhost {

// The connection to a device's front end. No method may destroy the device.
class DeviceTransport : public client::RequestOrigin {
 public:
  virtual void send_interrupt(uint32_t queue_index) = 0;
  // The queue takes no further request until it is started again.
  virtual void report_queue_error(uint32_t queue_index) = 0;
  // Called before the first request. A failure closes the connection.
  virtual Status check_volume(client::Volume& volume) = 0;
  // Called before the guest can see the completion of a successful request.
  virtual void record_success(client::Volume& /*volume*/) {}
  // Called after each periodic lookup of the volume's size.
  virtual void handle_size_check() = 0;
  // Must destroy the device soon, and before the front end can notice the close.
  virtual void close_connection(const Status& cause) = 0;
};

// The references must outlive each device.
struct DeviceContext {
  Runtime& runtime;
  // As VolumeCatalog::open_volume().
  std::function<Task<Result<std::shared_ptr<client::Volume>>>(const ExportName&)> open_volume;
  // Of the same thread. The devices share the order of its connections, and the limits in its options.
  nbd::Server& nbd_server;
  const nbd::ServerOptions& options;
};

// A virtio-blk device on one volume. Performs no system calls. Destruction cancels its requests, which stay in flight
// in their rings.
//
// A request waits for as long as the cluster is unavailable or full, because a guest cannot recover from an I/O error.
class BlockDevice {
 public:
  // Opens the volume in the background.
  BlockDevice(DeviceContext context, ExportName name, GuestMemory& memory, DeviceTransport& transport);
  BlockDevice(const BlockDevice&) = delete;
  BlockDevice& operator=(const BlockDevice&) = delete;
  ~BlockDevice();

  // Null until the volume is open.
  [[nodiscard]] client::Volume* get_volume() const { return is_ready_ ? volume_.get() : nullptr; }
  Task<> wait_for_volume();
  // Keeps the volume guarded against a deletion after the destruction, for a gateway that restarts.
  void keep_attachment() { keeps_attachment_ = true; }
  // Ends all access to the guest's memory, and closes the connection.
  void fail(const Status& cause);

  [[nodiscard]] bool is_queue_started(uint32_t index) const { return queues_.contains(index); }
  // Requires a queue that is not started, and a `size` as for Virtqueue. Resubmits the requests in flight.
  Status start_queue(const RingAddresses& addresses, uint16_t size, bool has_event_index);
  // These require a started queue.
  Status remap_queue(const RingAddresses& addresses) { return queues_.at(addresses.index).ring.map_rings(addresses); }
  void set_queue_enabled(uint32_t index, bool is_enabled);
  // Waits for the queue's requests in flight, and returns the next index of its available ring.
  Task<uint16_t> stop_queue(uint32_t index);

  void handle_kick(uint32_t index);

 private:
  struct Queue {
    Queue(BlockDevice& device, uint32_t index, Virtqueue ring);

    [[nodiscard]] bool has_request() {
      return !is_broken && (is_enabled ? ring.has_chain() : ring.has_recovered_chain());
    }

    uint32_t index;
    Virtqueue ring;
    bool is_enabled = true;
    bool is_broken = false;
    bool is_scheduled = false;  // Whether it is in scheduled_queues_.
    size_t request_count = 0;
    Timer interrupt_timer;  // One interrupt serves the completions of an event loop iteration.
  };

  Task<> watch_volume();
  // Both are idempotent. See Volume::add_writer().
  void begin_writes();
  void end_writes(bool has_finished);
  void start_requests();
  // Returns an estimate of the processor time, in bytes copied.
  uint64_t start_request(Queue& queue);
  Task<> run_request(Queue& queue, BlockRequest request, uint64_t part_bytes, uint64_t charge_bytes);
  // Returns whether to send the part again, after a delay.
  [[nodiscard]] bool should_retry(const BlockRequest& request, const Status& status);
  void finish_request(Queue& queue, BlockRequest& request);
  void break_queue(Queue& queue, const Status& cause);
  void send_interrupt(Queue& queue);

  DeviceContext context_;
  Runtime& runtime_ = context_.runtime;
  ExportName name_;
  const nbd::ServerOptions& options_ = context_.options;
  GuestMemory& memory_;
  DeviceTransport& transport_;
  std::shared_ptr<client::Volume> volume_;
  std::unique_ptr<nbd::ConnectionPosition> position_;
  bool is_ready_ = false;
  bool has_started_read_ = false;
  bool has_failed_ = false;
  bool keeps_attachment_ = false;
  bool expects_reconnection_ = false;  // This side has closed the connection.
  bool is_writer_ = false;

  std::map<uint32_t, Queue> queues_;     // The started ones, by index.
  std::deque<Queue*> scheduled_queues_;  // Those that may have a request, in round-robin order.
  Timer start_timer_{runtime_, [this] { start_requests(); }};
  TimePoint next_open_check_time_ = TimePoint::min();
  SerialClientDetector serial_detector_{options_.serial_poll_duration / 2};
  size_t request_count_ = 0;
  uint64_t request_bytes_ = 0;
  std::shared_ptr<nbd::Usage> pool_usage_;
  nbd::MemoryAccount memory_account_;
  Throttle error_log_{10s};
  Condition changed_{runtime_};  // is_ready_ is set, or a queue has become idle or broken.
  TaskScope tasks_;
};

}  // namespace fedpool::vhost
