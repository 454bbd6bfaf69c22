#pragma once

#include "base/disk_evidence.h"
#include "server/host_record.h"
#include "store/store.h"

namespace fedpool::server {

// Finds out whether the disk is as the previous process on this host left it. Each process mirrors its incarnation and
// the position of each commit into HostMemory, and about a second later into the host record, which survives a reboot.
// A disk from an earlier time has another incarnation or a lower position. See docs/internals/consensus.md.
class RollbackDetector {
 public:
  struct Options {
    std::string name;
    std::string device_path;
    Address address;
    uint32_t host_id = 0;
    Incarnation incarnation{};
    std::shared_ptr<Device> host_record_device;  // May be null.
  };

  // `store` must outlive this object, but complete no commit after it is destroyed.
  RollbackDetector(Runtime& runtime, store::Store& store, Options options);

  // Call before any other change of the store.
  Task<> start();

  // Extends the evidence to every incarnation that has run on the disk since it was last found old, on the
  // operator's word. Fails with kFailedPrecondition if the disk is known to be old.
  Status confirm_disk();
  // Reports a match with the host record also for the incarnations at other addresses.
  void match_at_any_address();
  // Whether trust_host_record() would extend the evidence.
  [[nodiscard]] bool has_untrusted_match() const;
  // Extends the evidence to the incarnations that the disk continues according to the host record. Requires
  // has_untrusted_match().
  void trust_host_record();
  // Whether the host record marks the disk as old for later boots too.
  [[nodiscard]] bool has_recorded_rollback() const { return record_.is_rolled_back(); }
  // Call once every member has caught up. The evidence keeps the verdict until the next reboot.
  Task<> erase_recorded_rollback();
  // Returns once the host record covers every completed commit, or has_host_record() is false.
  Task<> sync_host_record() { return writer_.sync_record(); }

  // The reference stays valid, and follows confirm_disk() and trust_host_record().
  [[nodiscard]] const proto::DiskEvidence& get_evidence() const { return evidence_; }
  [[nodiscard]] bool has_host_record() const { return writer_.get_status().ok(); }
  // Whether a start in the history has found the disk without the host record that it had, or old.
  [[nodiscard]] bool has_lost_host_record() const;
  // See proto::ServerRef.
  [[nodiscard]] uint32_t get_host_record_id() const { return record_.record_id(); }
  [[nodiscard]] bool is_renamed() const { return history_.is_renamed(); }
  // Whether later processes of this server on this host will know of this one.
  [[nodiscard]] bool has_host_memory() const { return server_memory_ != nullptr; }
  // The first key of the replication::FenceMemory that belongs to the evidence.
  [[nodiscard]] uint64_t get_fence_memory_key() const { return memory_key_ + 1; }

 private:
  Task<> open_host_memory();
  // Whether the newest incarnation of `history` continues the last process of this server in this boot.
  [[nodiscard]] bool is_latest_in_boot(const proto::DiskHistory& history) const;
  // Whether it continues the last process of an earlier boot, as far as the host record shows.
  [[nodiscard]] bool matches_host_record(const proto::DiskHistory& history) const;
  [[nodiscard]] uint32_t choose_host_record_id(const proto::DiskHistory& history, bool is_continued) const;
  void extend_history(const proto::DiskHistory& previous, bool is_continued, bool is_match);
  Task<> save_history();
  proto::HostRecord update_record();
  void update_evidence();

  Runtime& runtime_;
  store::Store& store_;
  Options options_;
  uint64_t memory_key_;
  HostMemoryPtr memory_;         // Of this server at this device path.
  HostMemoryPtr server_memory_;  // Of this server at any path. Null while a clone runs on this host.
  proto::DiskHistory history_;
  proto::HostRecord record_;
  proto::DiskEvidence evidence_;
  bool matches_any_address_ = false;
  HostRecordWriter writer_;
  TaskScope history_commits_;
};

}  // namespace fedpool::server
