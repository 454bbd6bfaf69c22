#pragma once

#include "base/disk_evidence.h"
#include "runtime/runtime.h"
#include "server/disk_witness.pb.h"
#include "store/store.h"

namespace fedpool::server {

// Finds out whether the disk is as the previous process on this host left it. That process has mirrored its incarnation
// and the position of each commit into HostMemory, so a disk from an earlier time has another incarnation or a lower
// position. Nothing is known after a reboot, or if the server has since run from another device path.
class DiskWitness {
 public:
  // Call before any other change of `store`, which must not commit after this object is destroyed.
  Task<> start(Runtime& runtime, store::Store& store, std::string device_path, Address address, uint32_t host_id,
               uint32_t storage_checksum, Incarnation incarnation);

  // Extends the evidence to every incarnation that has run on the disk at the present address and host, on the
  // operator's word. Fails with kFailedPrecondition if start() found that the disk lacks a commit.
  Status confirm_disk();

  // The reference stays valid, and follows confirm_disk().
  [[nodiscard]] const proto::DiskEvidence& get_evidence() const { return evidence_; }
  // Changes if the disk starts on other storage, and on a host that has not run the server since its boot.
  [[nodiscard]] uint32_t get_disk_copy_id() const { return history_.disk_copy_id(); }
  // Whether later processes of this server on this host will know of this one.
  [[nodiscard]] bool is_recorded_on_host() const { return server_memory_ != nullptr; }
  // The first key of the replication::FenceMemory that belongs to the evidence.
  [[nodiscard]] uint64_t get_fence_memory_key() const { return memory_key_ + 1; }

 private:
  // Whether the newest incarnation of `history` continues the last process of this server on this host.
  [[nodiscard]] bool is_latest_on_host(const proto::DiskHistory& history) const;
  void update_disk_copy_id(uint32_t storage_checksum);
  void update_evidence();

  uint64_t memory_key_ = 0;
  HostMemoryPtr memory_;         // Of this server at this device path.
  HostMemoryPtr server_memory_;  // Of this server at any path. Null while a clone runs on this host.
  proto::DiskHistory history_;
  proto::DiskEvidence evidence_;
};

}  // namespace fedpool::server
