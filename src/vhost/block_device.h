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
#include "runtime/mutex.h"
#include "vhost/block_request.h"
#include "vhost/guest_record.h"

namespace fedpool::vhost {

// The connection to a device's front end. No method may destroy the device.
class DeviceTransport : public client::RequestOrigin {
 public:
  [[nodiscard]] client::Claimant* find_claimant() const override { return &claimant_; }

  virtual void send_interrupt(uint32_t queue_index) = 0;
  // The queue takes no further request until it is started again.
  virtual void report_queue_error(uint32_t queue_index) = 0;
  // Whether the front end has set up a queue that it has not started yet.
  [[nodiscard]] virtual bool has_pending_queue() const { return false; }
  // Called after each periodic lookup of the volume's size.
  virtual void handle_size_check() = 0;
  // The guest has arrived by a migration or from a file, so it may have missed a change of that size.
  virtual void handle_migration() {}
  // Must destroy the device soon, and before the front end can notice the close.
  virtual void close_connection(const Status& cause) = 0;

 private:
  mutable client::Claimant claimant_;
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
// A guest whose volume is deleted or rolled back keeps its connection, and its requests fail. One that has used another
// volume loses its connection, so that it can continue once the socket has the right one.
class BlockDevice {
 public:
  // Opens the volume in the background.
  BlockDevice(DeviceContext context, ExportName name, GuestMemory& memory, DeviceTransport& transport);
  BlockDevice(const BlockDevice&) = delete;
  BlockDevice& operator=(const BlockDevice&) = delete;
  ~BlockDevice();

  // Null until the volume is open.
  [[nodiscard]] client::Volume* get_volume() const { return is_ready_ ? volume_.get() : nullptr; }
  // Fails if the volume cannot be opened for a lasting cause.
  Task<Status> wait_for_volume();
  // Requires that no queue is started. `record` must be valid until the next call returns, or the destruction.
  void set_guest_record(GuestRecord& record);
  [[nodiscard]] bool is_running() const { return !queues_.empty(); }
  // Keeps the volume guarded against a deletion after the destruction, for a gateway that restarts.
  void keep_attachment() { keeps_attachment_ = true; }
  // Ends all access to the guest's memory, and closes the connection.
  void fail(const Status& cause);

  [[nodiscard]] bool is_queue_started(uint32_t index) const { return queues_.contains(index); }
  // Requires a queue that is not started, and a `size` as for Virtqueue. Resubmits the requests in flight.
  Status start_queue(const RingAddresses& addresses, uint16_t size, bool has_event_index);
  // These require a started queue.
  Status remap_queue(const RingAddresses& addresses);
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
  [[nodiscard]] bool has_migrated() const;
  // Whether a queue that may have a started write is yet to start.
  [[nodiscard]] bool awaits_queue() const;
  // Requires the open volume and a started queue. Decides whether the guest may use the volume.
  void admit_guest();
  // Requires that the guest has used this volume.
  void mark_stale_guest();
  // Whether the rings belong to this volume, or to none yet.
  [[nodiscard]] bool are_rings_valid() const;
  void bind_rings();
  void start_writer();
  // Lets the other requests follow the recovered ones, and ends the writer's recovery.
  void advance_recovery();
  Task<> learn_rollback_id();
  void record_rollback_id();
  void set_activity(proto::ExclusiveState::Activity activity);
  void start_requests();
  // Returns an estimate of the processor time, in bytes copied.
  uint64_t start_request(Queue& queue);
  Task<> run_request(Queue& queue, BlockRequest request, client::WriteRequest::Kind kind, uint64_t state_bytes);
  [[nodiscard]] bool has_write_memory() const { return write_bytes_ == 0 || write_account_.can_add_bytes(kBlockBytes); }
  Task<> wait_for_write_memory();
  // Returns whether to send the part again, after a delay.
  [[nodiscard]] bool should_retry(const BlockRequest& request, const Status& status);
  void log_failure(const BlockRequest& request, const Status& status);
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
  Status open_error_;  // Of the latest attempt, unless its cause is transient.
  bool is_ready_ = false;
  bool has_started_queue_ = false;
  bool has_started_read_ = false;
  bool has_failed_ = false;
  bool keeps_attachment_ = false;
  bool expects_reconnection_ = false;  // This side has closed the connection.

  std::unique_ptr<GuestRecord> own_record_;  // For a front end that keeps none.
  GuestRecord* record_ = nullptr;            // Not null once a queue has started.
  client::Claimant& claimant_ = *transport_.find_claimant();
  // Set while the started queues run requests. If it is an error, they fail.
  std::optional<Status> admission_;
  std::optional<client::PersistentWriter> writer_;  // Set while admission_ is OK.
  bool is_recovering_ = false;                      // A queue has a chain from before its start.
  bool has_started_chain_ = false;                  // One of these is a write that an earlier device has started.

  std::map<uint32_t, Queue> queues_;     // The started ones, by index.
  std::deque<Queue*> scheduled_queues_;  // Those that may have a request, in round-robin order.
  Timer start_timer_{runtime_, [this] { start_requests(); }};
  TimePoint next_open_check_time_ = TimePoint::min();
  SerialClientDetector serial_detector_{options_.serial_poll_duration / 2};
  size_t request_count_ = 0;
  uint64_t request_bytes_ = 0;
  std::shared_ptr<nbd::Usage> pool_usage_;
  nbd::MemoryAccount memory_account_;
  // The buffers of writes have their own account, because an outage may hold them while reads can continue.
  uint64_t write_bytes_ = 0;
  nbd::MemoryAccount write_account_;
  size_t write_waiter_count_ = 0;
  Mutex write_queue_{runtime_};
  Condition write_finished_{runtime_};
  Throttle error_log_{10s};
  Condition changed_{runtime_};  // An attempt to open the volume has ended, or a queue has become idle or broken.
  TaskScope admission_tasks_;
  TaskScope tasks_;
};

}  // namespace fedpool::vhost
