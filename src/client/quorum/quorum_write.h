#pragma once

#include <optional>

#include "client/quorum/member_requests.h"
#include "client/quorum/quorum_operation.h"

namespace fedpool::client {

// One write under one version. Destroying it before it has committed ends the epoch, because its outcome is unknown.
class QuorumWrite final : public QuorumOperation, private ReplyObserver {
 public:
  enum class Goal {
    kWriteQuorum,
    // A write quorum, or a majority if a write quorum is not expected soon. For storing existing contents again.
    kReadable,
  };

  // Empty `data` writes zeros. `ownership` must outlive this object.
  QuorumWrite(Ownership& ownership, BlockRange blocks, Buffer data, const RequestOptions& options);
  // Continues a write of the history, which `stored_members` have already, and takes over its position in the tail.
  QuorumWrite(Ownership& ownership, BlockRange blocks, Buffer data, const RequestOptions& options,
              UncommittedWrite& started, MemberSet stored_members);
  ~QuorumWrite() override;

  // Call it before replicate().
  void mark_tenant_write() { requests_.get_header().probe_flags |= replication::RequestHeader::kTenant; }
  // Makes the members report what the write replaces. Call it before replicate().
  void request_prior_extents();
  // Returns the versions below the write for all its blocks, unless the replies do not show them.
  [[nodiscard]] std::optional<ExtentList> resolve_prior_extents() const;

  // Await the result once. Fails with kCancelled if the epoch ends, and at the deadline with kResourceExhausted if only
  // space is lacking, or else with kDeadlineExceeded. With kReadable, a lack of space ends it sooner.
  QuorumWrite& replicate(Goal goal);
  Status await_resume() { return std::move(status_); }

  [[nodiscard]] Version get_version() const { return uncommitted_.version; }
  // Also takes account of the replies that arrive after replicate() has failed.
  [[nodiscard]] bool may_be_stored() const { return !requests_.is_refused_by_all(); }

 private:
  struct PriorReports : CacheAllocated {
    absl::InlinedVector<ExtentList, 4> extents;  // By member index.
    MemberSet current;
  };

  void observe_reply(replication::FrameType request_type, size_t member_index, replication::Reply& reply) override;
  bool advance_state() override;
  bool handle_timeout() override;
  // Both return true.
  bool finish_write(Status status);
  bool commit_write();
  [[nodiscard]] bool sync_host_records();
  void maybe_repeat_as_oldest();
  void report_missed_quorum();
  void send_requests(MemberSet late);
  [[nodiscard]] bool is_write_quorum_delayed() const;
  [[nodiscard]] bool is_write_quorum_queued(MemberSet excluded = {}) const;
  [[nodiscard]] bool is_majority_full() const;
  [[nodiscard]] Status make_timeout_error() const;

  Goal goal_ = Goal::kWriteQuorum;
  Status status_;
  Buffer data_;
  BlockChecksums checksums_;
  UncommittedWrite uncommitted_;
  MemberRequests requests_;
  std::unique_ptr<MemberRequests> record_syncs_;
  std::unique_ptr<PriorReports> prior_reports_;
  MemberSet repeated_as_oldest_;
  bool has_reported_missed_quorum_ = false;
};

Status make_write_quorum_error(const ShardRoute& route);

}  // namespace fedpool::client
