#include "client/quorum/member_requests.h"
#include "client/trial.h"  // TRIAL

namespace fedpool::client {
namespace {

using replication::ReplyStatus;

static_assert(replication::kMaxMembers <= ReplyReceiver::kWriteFlag);
constexpr Duration kMaxTimedSendDelay = 100us;
constexpr Duration kMinUrgentSendDelay = 500us;

}  // namespace

MemberRequests::MemberRequests(Ownership& ownership, replication::FrameType type, BlockRange blocks,
                               const RequestOptions& options, EpochWaiter& waiter, ReplyObserver* observer)
    : ownership_(ownership),
      waiter_(waiter),
      observer_(observer),
      trace_(options.trace),
      header_(ownership.make_header(type)),
      first_request_id_(ownership.get_state().gateway.router.add_receiver(*this)),
      is_timed_(!options.is_above_rate && type != replication::FrameType::kProbe &&
                blocks.size() * kBlockBytes <= kIoUnitBytes),
      probes_delay_(options.is_paced || blocks.size() * kBlockBytes > kIoUnitBytes),
      send_times_(ownership.get_route().get_members().size()) {
  header_.blocks = blocks;
  if (options.first_skipped != kMaxVersion) {
    header_.probe_flags |= replication::RequestHeader::kPriorVersions;
    trailer_ = to_text(get_object_bytes(options.first_skipped));
  }
  if (options.has_waited_for_link && !options.is_paced) header_.probe_flags |= replication::RequestHeader::kUrgent;
  if (options.is_above_budget) header_.flags |= replication::RequestHeader::kAboveBudget;
  if (ownership.get_runtime().is_polling_requested()) header_.flags |= replication::RequestHeader::kPolled;
}

MemberRequests::~MemberRequests() {
  for (const size_t index : MemberIndices(pending_))
    ownership_.get_route().get_channel(index).add_awaited_bytes(-payload_bytes_);
  ownership_.get_state().gateway.router.remove_receiver(first_request_id_);
}

void MemberRequests::set_link_sources(const ExtentList& sources) {
  header_.probe_flags |= replication::RequestHeader::kLink;
  trailer_ = replication::encode_extents(sources);
}

void MemberRequests::send_request(size_t member_index, const BlockChecksums& checksums, const Buffer& data) {
  PeerChannel& channel = ownership_.get_route().get_channel(member_index);
  // The late reply to a deferrable write tells nothing about the server.
  rpc::Link& link = is_deferrable() ? channel.get_link() : channel.start_request();
  if (link.is_closed() || channel.is_blocked()) {
    failed_.set(member_index);
    return;
  }
  if (probes_delay_) ownership_.get_state().gateway.router.get_delay_prober().maybe_send_probe(link);
  payload_bytes_ = std::ssize(data);
  channel.add_awaited_bytes(payload_bytes_);
  const uint64_t byte_count =
      header_.type == replication::FrameType::kRead ? header_.blocks.size() * kBlockBytes : data.size();
  channel.record_sent_units(1 + byte_count / kIoUnitBytes);
  tcount(ownership_.get_route().get_standbys()[member_index] ? 7 : int(header_.type));  // TRIAL
  if (is_prompt_write()) channel.record_sent_write();
  send_times_[member_index] = ownership_.get_runtime().get_time();
  send_frame(link, member_index, checksums, data);
}

void MemberRequests::duplicate_requests(MemberSet members, const BlockChecksums& checksums, const Buffer& data) {
  for (const size_t index : MemberIndices(members & pending_)) {
    if (const rpc::LinkPtr link = ownership_.get_route().get_channel(index).get_backup_link()) {
      tcount(5);  // TRIAL
      send_frame(*link, index, checksums, data);
    }
  }
}

void MemberRequests::send_frame(rpc::Link& link, size_t member_index, const BlockChecksums& checksums,
                                const Buffer& data) {
  header_.request_id = first_request_id_ + member_index;
  const Duration send_delay = ownership_.get_state().gateway.router.get_receiver_age(first_request_id_);
  if (send_delay >= kMinUrgentSendDelay) header_.probe_flags |= replication::RequestHeader::kUrgent;
  if (is_timed_ && send_delay < kMaxTimedSendDelay && !is_deferrable()) header_.request_id |= kTimedFlag;
  if (send_delay < kStallTime && !is_deferrable()) header_.request_id |= kPromptFlag;
  if (is_prompt_write()) header_.request_id |= kWriteFlag;
  header_.grant_id = ownership_.get_route().get_grant_id(member_index);
  header_.watermark = ownership_.get_watermark(member_index);
  header_.flags &= ~(replication::RequestHeader::kNoCopy | replication::RequestHeader::kNeedsFence);
  if (ownership_.get_resumed_members()[member_index]) header_.flags |= replication::RequestHeader::kNeedsFence;
  if (ownership_.get_route().get_relocations().in_other_rack[member_index]) {
    header_.flags |= replication::RequestHeader::kNoCopy;
  }
  if (trailer_.empty()) {
    replication::send_request(link, header_, checksums, data);
  } else {
    replication::send_request(link, header_, to_bytes(trailer_));
  }
  pending_.set(member_index);
  ++unrefused_count_;
}

void MemberRequests::reset_members(MemberSet members) {
  succeeded_ &= ~members;
  failed_ &= ~members;
  deferred_ &= ~members;
}

void MemberRequests::handle_reply(size_t member_index, replication::Reply& reply) {
  if (member_index >= pending_.size() || !pending_[member_index]) return;
  ownership_.set_current(member_index, reply.header.is_current != 0);
  ownership_.set_stalled(member_index, false);
  ownership_.get_members_without_snapshot_space()[member_index] = reply.header.lacks_snapshot_space != 0;
  if (observer_ != nullptr) observer_->observe_reply(header_.type, member_index, reply);
  const ReplyStatus status = reply.header.status;
  if (status != ReplyStatus::kOk && status != ReplyStatus::kFailed) --unrefused_count_;
  if (status == ReplyStatus::kOk && trace_ != nullptr) {
    trace_->record_reply({member_index, send_times_[member_index], reply.header.service_times});
  }
  const bool is_deferred = status == ReplyStatus::kTailTooLong;
  if (is_deferred) ownership_.reduce_tail_limit(header_.version.sequence);
  finish_request(member_index, status == ReplyStatus::kOk ? succeeded_ : is_deferred ? deferred_ : failed_);
  if (reply.header.is_standby_nearly_full != 0) ownership_.get_state().locator.report_silent_members();
  refusing_[member_index] = failed_[member_index];
  without_space_[member_index] = status == ReplyStatus::kNoSpace;
  full_members_[member_index] =
      without_space_[member_index] || (status == ReplyStatus::kOverloaded && reply.header.is_standby_nearly_full != 0);
  if (full_members_[member_index]) ownership_.record_full_member();
  if (status == ReplyStatus::kVolumeDeleted) ownership_.record_deletion(member_index);
  if (status == ReplyStatus::kSuperseded) ownership_.end_epoch();
  waiter_.run_step();
}

void MemberRequests::handle_channel_close(const PeerChannel& channel) {
  for (const size_t index : MemberIndices(pending_)) {
    if (&ownership_.get_route().get_channel(index) != &channel) continue;
    finish_request(index, failed_);
    waiter_.post_step();
  }
}

void MemberRequests::finish_request(size_t member_index, MemberSet& outcome) {
  pending_.reset(member_index);
  ownership_.get_route().get_channel(member_index).add_awaited_bytes(-payload_bytes_);
  outcome.set(member_index);
}

}  // namespace fedpool::client
