#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "runtime/device.h"
#include "runtime/runtime.h"
#include "server/rollback_detector.pb.h"

namespace fedpool::server {

// The record has two slots of one block each. They are written alternately, so a torn write leaves the previous record.
inline constexpr uint64_t kHostRecordBytes = 2 * kBlockBytes;

struct HostRecordSlot {
  uint64_t sequence = 0;  // Zero if the slot is empty or damaged.
  std::string record;     // A serialized proto::HostRecord.

  [[nodiscard]] uint64_t get_offset() const { return sequence % 2 * kBlockBytes; }
  auto operator<=>(const HostRecordSlot&) const = default;
};

std::vector<uint8_t> encode_slot(const HostRecordSlot& slot);
// `slots` has kHostRecordBytes.
HostRecordSlot decode_latest_slot(ByteSpan slots);

// Keeps a proto::HostRecord on a device outside the server's disk, at most about a second behind that disk. A failed or
// stalled device delays a caller by at most one timeout, and no further caller until it has recovered.
class HostRecordWriter {
 public:
  // `device` is null if the host keeps no record.
  HostRecordWriter(Runtime& runtime, std::shared_ptr<Device> device);

  // Call first. Returns an empty record if the device has no intact one, or cannot be read.
  Task<proto::HostRecord> load_record();
  // From now on, stores the result of `make_record` once a second if it has changed. Calls `handle_status_change` when
  // get_status() turns into an error or back. Has no effect if the load has failed, because the record may belong
  // to another process.
  void start_writes(std::function<proto::HostRecord()> make_record, std::function<void()> handle_status_change);
  // Returns once the present result of `make_record` is durable, or get_status() is an error.
  Task<> sync_record();

  // An error while the record does not follow the disk.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  Task<> sync_loaded_slots();
  Task<> run_writes();
  Task<> write_record(std::string record);
  void set_status(Status status);

  Runtime& runtime_;
  std::shared_ptr<Device> device_;
  std::function<proto::HostRecord()> make_record_;
  std::function<void()> handle_status_change_;
  Status status_;
  HostRecordSlot stored_slot_;
  bool is_writable_ = false;  // The slots have been read and synced.
  uint64_t requested_sync_count_ = 0;
  uint64_t completed_sync_count_ = 0;
  Condition sync_requested_{runtime_};
  Condition sync_ended_{runtime_};
  TaskScope tasks_;
};

}  // namespace fedpool::server
