#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/ids.h"
#include "replication/layout.pb.h"
#include "runtime/runtime.h"

namespace fedpool::replication {

// Keeps the highest epoch of each grant in HostMemory. Configs and fences are not durable, and this is all that a
// member must remember of them to resume after a restart of its process without a manager.
class FenceMemory {
 public:
  // Uses the pages from `first_key` on. `runtime` and `evidence` must outlive the object.
  FenceMemory(Runtime& runtime, uint64_t first_key, proto::ServerRef server, const proto::DiskEvidence& evidence);

  // Forgets the epochs of all grants. No object may use those pages.
  static void erase_epochs(Runtime& runtime, uint64_t first_key);

  // Records that the member has granted or followed `epoch`, or has applied the config that starts with it.
  void raise_epoch(GrantId grant_id, uint64_t epoch);
  void erase_grant(GrantId grant_id);
  // Returns 0 if raise_epoch() has not been called since the host's boot.
  [[nodiscard]] uint64_t get_epoch(GrantId grant_id) const;
  // Whether this process may act as `member`, an earlier incarnation, if it refuses everything below get_epoch().
  [[nodiscard]] bool may_resume(const proto::ShardMember& member) const;
  // Whether it may do so without this memory, by the steps of replication/resumption.h.
  [[nodiscard]] bool may_resume_after_reboot(const proto::ShardMember& member) const;
  // See replication/member_identity.h.
  [[nodiscard]] bool may_be_clone_of(const proto::ShardMember& member) const;
  // Whether the disk is known to have all that the incarnation of `member` and its successors have stored.
  [[nodiscard]] bool has_writes_of(const proto::ShardMember& member) const;
  [[nodiscard]] bool has_rack_of(const proto::ShardMember& member) const {
    return member.server().rack() == server_.rack();
  }
  // Whether the operator vouches for the disk, by `server confirm` or `--trust-host-record`.
  [[nodiscard]] bool is_disk_confirmed() const {
    return evidence_.is_confirmed() || evidence_.is_host_record_trusted();
  }
  [[nodiscard]] const proto::DiskEvidence& get_evidence() const { return evidence_; }

 private:
  // Returns whether the page was full at some time, so that another may follow.
  bool open_page();

  Runtime& runtime_;
  uint64_t first_key_;
  proto::ServerRef server_;
  const proto::DiskEvidence& evidence_;
  std::vector<HostMemoryPtr> pages_;
  bool is_exhausted_ = false;
  // A slot is two words: a grant and its epoch. It is free if the epoch is zero.
  absl::flat_hash_map<GrantId, uint64_t*> slots_;
  std::vector<uint64_t*> free_slots_;
};

}  // namespace fedpool::replication
