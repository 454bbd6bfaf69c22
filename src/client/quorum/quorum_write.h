#pragma once

#include "client/quorum/member_requests.h"

namespace fedpool::client {

// One write under one version. Destroying it before it has committed ends the epoch, because its outcome is unknown.
class QuorumWrite {
 public:
  enum class Goal {
    kWriteQuorum,
    // A write quorum, or a majority if a write quorum is not expected soon. For storing existing contents again.
    kReadable,
  };

  // Empty `data` writes zeros.
  QuorumWrite(OwnershipPtr ownership, BlockRange blocks, Buffer data, const RequestOptions& options);
  ~QuorumWrite();

  // Call once. Fails with kCancelled if the epoch ends, and at the deadline with kResourceExhausted if only space
  // is lacking, or else with kDeadlineExceeded. With kReadable, a lack of space ends it sooner.
  Task<Status> replicate(Goal goal);

  [[nodiscard]] Version get_version() const { return uncommitted_.version; }
  // Also takes account of the replies that arrive after replicate() has failed.
  [[nodiscard]] bool may_be_stored() const { return !requests_.is_refused_by_all(); }

 private:
  [[nodiscard]] bool sync_host_records();
  void maybe_repeat_as_oldest();
  void report_missed_quorum();
  void send_requests(const HedgeTimer& timer, MemberSet late);
  void maybe_duplicate_requests(HedgeTimer& timer);
  [[nodiscard]] bool is_write_quorum_delayed(const HedgeTimer& timer) const;
  [[nodiscard]] bool is_write_quorum_queued(MemberSet excluded = {}) const;
  [[nodiscard]] bool is_majority_full(const HedgeTimer& timer) const;
  [[nodiscard]] Status make_timeout_error() const;

  OwnershipPtr ownership_;
  const ShardRoute& route_;
  RequestOptions options_;
  Buffer data_;
  BlockChecksums checksums_;
  UncommittedWrite uncommitted_;
  Ownership::Wakeup wakeup_;
  MemberRequests requests_;
  std::unique_ptr<MemberRequests> record_syncs_;
  MemberSet repeated_as_oldest_;
  bool has_reported_missed_quorum_ = false;
};

Status make_write_quorum_error(const ShardRoute& route);

}  // namespace fedpool::client
