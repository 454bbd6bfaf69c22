#pragma once

#include "base/disk_evidence.h"
#include "runtime/host_memory.h"
#include "server/disk_witness.pb.h"
#include "store/store.h"

namespace fedpool::server {

// Finds out whether the disk is as the previous process on this host left it. That process has mirrored its incarnation
// and the position of each commit into HostMemory, so a disk from an earlier time has another incarnation or a lower
// position. After a reboot nothing is known.
class DiskWitness {
 public:
  // Call before any other change of `store`, which must not commit after this object is destroyed.
  Task<> start(HostMemoryPtr host_memory, store::Store& store, Incarnation incarnation);

  // Extends the evidence to every incarnation that has run on the disk, on the operator's word. Fails with
  // kFailedPrecondition if start() found that the disk lacks a commit.
  Status confirm_disk();

  // The reference stays valid, and follows confirm_disk().
  [[nodiscard]] const proto::DiskEvidence& get_evidence() const { return evidence_; }

 private:
  void update_evidence();

  HostMemoryPtr memory_;
  proto::DiskHistory history_;
  proto::DiskEvidence evidence_;
};

}  // namespace fedpool::server
