#pragma once

#include "base/task_scope.h"
#include "client/quorum/member_requests.h"
#include "client/quorum/quorum_operation.h"
#include "replication/version_merge.h"

namespace fedpool::client {

struct BlockContents {
  // Covers a nonempty prefix of the requested range without gaps; with data, the whole range.
  ExtentList extents;
  // Empty if all blocks are zero, or if only versions were requested.
  Buffer data;

  [[nodiscard]] BlockRange get_blocks() const { return {extents.front().blocks.begin, extents.back().blocks.end}; }
};

// One read: versions from a read quorum, and data from as few members as possible. Each returned version is at least
// that of every write that had a majority when the read started. The caller must check that it is readable.
class QuorumRead final : public QuorumOperation, private ReplyObserver {
 public:
  enum class Mode {
    kData,
    kVersionsOnly,
    kAnyVersions,  // As kVersionsOnly, but returns a void version instead of asking further members.
  };

  // `ownership` must outlive this object. The read briefly waits for `awaited_members` beyond its quorum.
  QuorumRead(Ownership& ownership, BlockRange blocks, Mode mode, const RequestOptions& options,
             MemberSet awaited_members = {});

  // Await the result once. Fails with kCancelled if the epoch ends, or with kDeadlineExceeded, or kDataLoss for a lost
  // block. Fails with kUnavailable if a block is corrupt or hidden by a void version, and its other holders are
  // unreachable; a later read may succeed.
  QuorumRead& read_contents() { return *this; }
  Result<BlockContents> await_resume() { return *std::move(result_); }

 private:
  bool advance_state() override;
  bool handle_timeout() override;
  // Returns true.
  bool finish_read(Result<BlockContents> result);
  // Takes the result from `read`. Returns whether it has one already.
  bool delegate_read(Task<Result<BlockContents>> read);
  Task<> store_result(Task<Result<BlockContents>> read);
  void observe_reply(replication::FrameType request_type, size_t member_index, replication::Reply& reply) override;
  Task<Result<BlockContents>> read_single_blocks();
  Task<Result<BlockContents>> read_again();
  void maybe_resolve_versions();
  [[nodiscard]] bool can_store_again(const replication::MergedExtent& extent) const;
  [[nodiscard]] MemberSet find_uninformed_holders() const;
  Task<> inform_member(size_t member_index);
  // Returns the contents, or sets missing_holders_ if no reply has the data of a required version.
  std::optional<BlockContents> assemble_contents();
  [[nodiscard]] std::optional<size_t> find_data_source(const replication::MergedExtent& required, uint64_t block) const;
  void request_data(MemberSet late);
  void request_versions(MemberSet late);
  void update_awaited_members();
  [[nodiscard]] bool should_exclude_corrupt_holders(MemberSet late) const;
  void retry_members();
  [[nodiscard]] MemberSet get_pending() const { return data_requests_.get_pending() | probes_.get_pending(); }

  BlockRange blocks_;
  Mode mode_;
  MemberSet awaited_members_;
  absl::InlinedVector<store::BlockData, 4> replies_;  // By member index.
  MemberSet reported_;                                // Has an entry in replies_.
  MemberSet current_;                                 // Was current when it sent that entry.
  MemberSet with_data_;                               // That entry answers a data request.
  MemberSet corrupt_;
  MemberSet unreadable_;  // Its disk has failed a request of this read, in any attempt.
  MemberSet excluded_;    // Holds the only copies of a version, all corrupt; so the quorum must form without it.
  replication::MergedExtents required_;  // Empty until a read quorum has reported.
  MemberSet missing_holders_;
  // A member that has missed a seal reports its aborted writes until it is informed of it.
  MemberSet informed_;  // Before the first request of this read.
  MemberSet being_informed_;
  MemberSet newly_informed_;
  bool needs_all_versions_ = false;
  bool is_delegated_ = false;
  std::optional<Result<BlockContents>> result_;
  MemberRequests data_requests_;
  MemberRequests probes_;
  TaskScope tasks_;
};

}  // namespace fedpool::client
