#pragma once

#include "client/quorum/member_requests.h"

namespace fedpool::client {

// One write of the history under one version. It goes to the replicas as a link or as zeros if it can, and as data to
// the members that a write quorum needs beyond those. Destroying it before it has committed ends the epoch.
class HistoryWrite final : private EpochWaiter {
 public:
  // `ownership` must outlive this object. `kind` is that of the new entry.
  HistoryWrite(Ownership& ownership, BlockRange addresses, replication::EntryKind kind);
  ~HistoryWrite() override;

  [[nodiscard]] Version get_version() const { return uncommitted_.version; }
  // Sends a link to `sources`, or zeros if there are none. Unless it is urgent, each replica stores it with its next
  // commit. Returns whether the write has committed.
  Task<bool> send_reference(const ExtentList& sources, bool is_urgent);
  // The same for sources of which no server has an intact copy.
  Task<bool> send_corrupt_reference(const ExtentList& sources);
  // Completes the write quorum. `data` must be the contents of the sources. Fails as QuorumWrite::replicate().
  Task<Status> send_data(Buffer data);
  // Requires that later writes of all the addresses have committed.
  void commit_as_overwritten() { ownership_.commit_write(uncommitted_); }

 private:
  void post_step() override { changed_.notify_all(); }
  void expedite_write() override;
  // Returns once the requests have a write quorum, or cannot get closer to one soon.
  Task<> run_round(const ExtentList& sources, bool is_deferrable);

  Ownership& ownership_;
  BlockRange addresses_;
  UncommittedWrite uncommitted_;
  MemberSet stored_members_;
  bool has_corrupt_sources_ = false;
  std::optional<ScopedIncrement> deferral_;  // Set while the write need not hurry.
  Condition changed_{ownership_.get_runtime()};
};

}  // namespace fedpool::client
