#pragma once

#include "block_load/client.h"
#include "unit/vhost/queue_driver.h"
#include "vhost/mapped_file.h"
#include "vhost/message.h"

namespace fedpool::block_load {

// Acts as QEMU and its guest, with one queue. Like QEMU, it reconnects if the socket closes, and resends nothing.
class VhostClient final : public Client {
 public:
  VhostClient(std::string path, const WorkloadOptions& options);

  [[nodiscard]] uint64_t get_volume_bytes() const override { return volume_bytes_; }
  void run_workload(Workload& workload, uint32_t queue_depth) override;

 private:
  void connect_with_retry();
  Status start_device();
  Result<vhost::Message> call_device(vhost::MessageType type, ByteSpan payload);
  void add_requests(Workload& workload);
  // Returns false if no request has completed.
  bool finish_requests(Workload& workload);

  std::string path_;
  // Without verification, the payloads are copied only once per slot, as a guest does not copy them either.
  bool is_verified_;
  std::vector<bool> has_payload_by_slot_;
  vhost::QueueDriver queue_;
  FileDescriptor memory_file_;
  vhost::GuestMemory memory_;
  std::unique_ptr<vhost::MappedFile> mapping_;
  FileDescriptor kick_event_;
  FileDescriptor call_event_;
  FileDescriptor socket_;
  uint64_t volume_bytes_ = 0;
};

}  // namespace fedpool::block_load
