#pragma once

#include "client/ownership/ownership.h"

namespace fedpool::client {

class ReplyObserver {
 public:
  virtual ~ReplyObserver() = default;

  // May change reply.header.status to reject the reply.
  virtual void observe_reply(replication::FrameType request_type, size_t member_index, replication::Reply& reply) = 0;
};

// One request frame, sent to any members of a shard, and the outcome per member.
class MemberRequests : private ReplyReceiver {
 public:
  // Advances `waiter` after each outcome. The references must outlive this object.
  MemberRequests(Ownership& ownership, replication::FrameType type, BlockRange blocks, const RequestOptions& options,
                 EpochWaiter& waiter, ReplyObserver* observer = nullptr);
  MemberRequests(const MemberRequests&) = delete;
  MemberRequests& operator=(const MemberRequests&) = delete;
  ~MemberRequests() override;

  replication::RequestHeader& get_header() { return header_; }
  [[nodiscard]] BlockRange get_blocks() const { return header_.blocks; }
  void set_observer(ReplyObserver& observer) { observer_ = &observer; }
  // Makes a write without data a link. Call it before the first request.
  void set_link_sources(const ExtentList& sources);
  // Counts `members` as succeeded without a request.
  void add_succeeded(MemberSet members) { succeeded_ |= members; }
  // The member must not be pending. It fails at once if its channel is closed or blocked.
  void send_request(size_t member_index, const BlockChecksums& checksums = {}, const Buffer& data = {});
  // Repeats the requests to the pending ones of `members` on their backup links. The first reply counts.
  void duplicate_requests(MemberSet members, const BlockChecksums& checksums = {}, const Buffer& data = {});

  [[nodiscard]] MemberSet get_pending() const { return pending_; }
  [[nodiscard]] MemberSet get_succeeded() const { return succeeded_; }
  [[nodiscard]] MemberSet get_failed() const { return failed_; }
  // The members that have answered kTailTooLong. They count as neither failed nor refusing.
  [[nodiscard]] MemberSet get_deferred() const { return deferred_; }
  // The members whose latest reply was an error. reset_members() does not change it.
  [[nodiscard]] MemberSet get_refusing() const { return refusing_; }
  // The members whose latest reply was kNoSpace. reset_members() does not change it.
  [[nodiscard]] MemberSet get_without_space() const { return without_space_; }
  // Those, and the standbys whose latest reply was a refusal while they were nearly full.
  [[nodiscard]] MemberSet get_full_members() const { return full_members_; }
  [[nodiscard]] MemberSet get_unsent() const {
    return ownership_.get_route().get_all() & ~(pending_ | succeeded_ | failed_ | deferred_);
  }
  // Makes the finished ones among `members` unsent again.
  void reset_members(MemberSet members);
  // Whether every request that was sent is known to have been refused.
  [[nodiscard]] bool is_refused_by_all() const { return unrefused_count_ == 0; }

 private:
  void handle_reply(size_t member_index, replication::Reply& reply) override;
  void handle_channel_close(const PeerChannel& channel) override;
  void send_frame(rpc::Link& link, size_t member_index, const BlockChecksums& checksums, const Buffer& data);
  [[nodiscard]] bool is_deferrable() const {
    return (header_.probe_flags & replication::RequestHeader::kDeferrable) != 0;
  }
  [[nodiscard]] bool is_prompt_write() const { return header_.type == replication::FrameType::kWrite && !is_deferrable(); }
  void finish_request(size_t member_index, MemberSet& outcome);

  Ownership& ownership_;
  EpochWaiter& waiter_;
  ReplyObserver* observer_;
  traffic::RequestTrace* trace_;
  replication::RequestHeader header_;
  std::string trailer_;  // Replaces the checksums.
  uint64_t first_request_id_;
  bool is_timed_;
  bool probes_delay_;  // For the bulk windows.
  MemberSet pending_;
  MemberSet succeeded_;
  MemberSet failed_;
  MemberSet deferred_;
  MemberSet refusing_;
  MemberSet without_space_;
  MemberSet full_members_;
  size_t unrefused_count_ = 0;
  int64_t payload_bytes_ = 0;
  absl::InlinedVector<TimePoint, 4> send_times_;  // By member index.
};

}  // namespace fedpool::client
