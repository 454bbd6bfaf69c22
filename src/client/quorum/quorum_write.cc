#include "client/quorum/quorum_write.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "replication/version_merge.h"

namespace fedpool::client {
namespace {

// The longest time for which a write that has a majority but no write quorum delays reads.
constexpr Duration kMaxReadDelay = 500ms;
// How long a rewrite waits for reclamation on full members. The shard serves no request meanwhile.
constexpr Duration kMaxSpaceWait = 500ms;

}  // namespace

QuorumWrite::QuorumWrite(Ownership& ownership, BlockRange blocks, Buffer data, const RequestOptions& options)
    : QuorumOperation(ownership, options),
      data_(std::move(data)),
      checksums_(compute_block_checksums(data_)),
      requests_(ownership, replication::FrameType::kWrite, blocks, options, *this) {
  ownership_.start_write(uncommitted_);
  requests_.get_header().version = uncommitted_.version;
}

QuorumWrite::QuorumWrite(Ownership& ownership, BlockRange blocks, Buffer data, const RequestOptions& options,
                         UncommittedWrite& started, MemberSet stored_members)
    : QuorumOperation(ownership, options),
      data_(std::move(data)),
      checksums_(compute_block_checksums(data_)),
      uncommitted_(started),
      requests_(ownership, replication::FrameType::kWrite, blocks, options, *this) {
  uncommitted_.swap_nodes(started);
  requests_.get_header().version = uncommitted_.version;
  requests_.get_header().probe_flags |= replication::RequestHeader::kRewrite;
  requests_.add_succeeded(stored_members);
}

QuorumWrite::~QuorumWrite() {
  if (!uncommitted_.is_linked()) return;
  // Members that have granted a later epoch ignore the report. That epoch settles the write.
  if (uncommitted_.is_readable) report_missed_quorum();
  ownership_.end_epoch();
}

QuorumWrite& QuorumWrite::replicate(Goal goal) {
  goal_ = goal;
  if (goal == Goal::kReadable) requests_.get_header().probe_flags |= replication::RequestHeader::kRewrite;
  return *this;
}

void QuorumWrite::request_prior_extents() {
  prior_reports_ = std::make_unique<PriorReports>();
  prior_reports_->extents.resize(route_.get_members().size());
  requests_.get_header().probe_flags |= replication::RequestHeader::kPriorVersions;
  requests_.set_observer(*this);
}

void QuorumWrite::observe_reply(replication::FrameType /*request_type*/, size_t member_index,
                                replication::Reply& reply) {
  prior_reports_->extents[member_index] = std::move(reply.blocks.extents);
  prior_reports_->current[member_index] = reply.header.is_current != 0;
}

std::optional<ExtentList> QuorumWrite::resolve_prior_extents() const {
  const MemberSet members = requests_.get_succeeded();
  if (!route_.is_read_quorum(members, members & prior_reports_->current)) return std::nullopt;
  replication::VersionReports reports;
  for (const size_t index : MemberIndices(members)) {
    reports.add_report(index, prior_reports_->extents[index]);
    if (FEDPOOL_PLANTED_BUG("snapshot.prior_version_from_one_reply")) break;
  }
  const replication::CommitState& commit_state = ownership_.get_state().commit_state;
  ExtentList extents;
  for (const Extent& extent : merge_highest_versions(requests_.get_blocks(), reports)) {
    if (extent.version >= get_version()) return std::nullopt;
    if (commit_state.find_unreadable_blocks(extent) && !FEDPOOL_PLANTED_BUG("snapshot.prior_version_ignores_seals")) {
      return std::nullopt;
    }
    extents.push_back(extent);
  }
  return extents;
}

bool QuorumWrite::advance_state() {
  if (route_.is_write_quorum(requests_.get_succeeded())) return commit_write();
  if (ownership_.has_ended()) return finish_write(make_epoch_ended_error());
  const bool is_delay_known = goal_ == Goal::kReadable && ownership_.has_delayed_rewrite();
  if (route_.is_majority(requests_.get_succeeded()) && (is_delay_known || is_write_quorum_delayed()) &&
      sync_host_records()) {
    FEDPOOL_COVER("client.readable_without_write_quorum");
    if (goal_ == Goal::kReadable) {
      if (timer_.get_elapsed_time() >= kMaxReadDelay) ownership_.record_delayed_rewrite();
      report_missed_quorum();
    }
    if (goal_ == Goal::kReadable || FEDPOOL_PLANTED_BUG("acknowledge_on_majority")) return commit_write();
    ownership_.get_state().commit_state.mark_incomplete(get_version());
    if (!is_write_quorum_queued()) report_missed_quorum();
    ownership_.mark_readable(uncommitted_);
  }
  if (goal_ == Goal::kReadable && is_majority_full()) {
    return finish_write(absl::ResourceExhaustedError(
        fmt::format("too few members of shard {} have free space", route_.get_config().shard_index())));
  }
  if ((requests_.get_refusing() | requests_.get_deferred()).any()) maybe_repeat_as_oldest();
  send_requests(timer_.get_late_members() | ownership_.get_stalled_members());
  return false;
}

bool QuorumWrite::handle_timeout() {
  if (route_.has_timed_out(options_.deadline, goal_ == Goal::kWriteQuorum)) return finish_write(make_timeout_error());
  const MemberSet silent = timer_.advance(requests_.get_pending(), requests_.get_succeeded().any());
  requests_.duplicate_requests(silent, checksums_, data_);
  if (ownership_.get_state().locator.is_stalled(timer_.get_elapsed_time()) && is_write_quorum_delayed()) {
    ownership_.get_state().locator.handle_stalled_write(requests_.get_failed(), timer_.get_elapsed_time());
  }
  requests_.reset_members(requests_.get_failed() | requests_.get_deferred());
  if (record_syncs_) record_syncs_->reset_members(record_syncs_->get_failed());
  return false;
}

bool QuorumWrite::finish_write(Status status) {
  status_ = std::move(status);
  return true;
}

bool QuorumWrite::commit_write() {
  ownership_.commit_write(uncommitted_);
  const BlockRange blocks = requests_.get_header().blocks;
  ownership_.schedule_watermark(requests_.get_succeeded() | requests_.get_pending(),
                                blocks == replication::kControlBlock ? 0 : blocks.size());
  return true;
}

// Members keep undo space for the write just above the watermark, and every later write may wait for that one.
void QuorumWrite::maybe_repeat_as_oldest() {
  const Version previous{get_version().epoch, get_version().sequence - 1};
  const bool is_oldest = ownership_.get_state().commit_state.get_watermark() >= previous;
  uncommitted_.became_oldest = is_oldest ? nullptr : this;
  if (!is_oldest) return;
  const MemberSet members =
      requests_.get_deferred() | (requests_.get_failed() & requests_.get_refusing() & ~repeated_as_oldest_);
  repeated_as_oldest_ |= members;
  requests_.reset_members(members);
}

// Without a write quorum, a value that was read survives an old disk only if that disk is detected. Asks the holders to
// sync their host records, and returns whether a majority has done so.
bool QuorumWrite::sync_host_records() {
  if (FEDPOOL_PLANTED_BUG("read_without_host_record")) return true;
  if (!record_syncs_) {
    record_syncs_ = std::make_unique<MemberRequests>(ownership_, replication::FrameType::kProbe,
                                                     requests_.get_header().blocks, options_, *this);
    record_syncs_->get_header().probe_flags = replication::RequestHeader::kSyncHostRecord;
  }
  for (const size_t index : MemberIndices(requests_.get_succeeded() & record_syncs_->get_unsent())) {
    record_syncs_->send_request(index);
  }
  return route_.is_majority(record_syncs_->get_succeeded());
}

// The write may be read, and no later epoch need revisit it, so the members must complete its copies.
void QuorumWrite::report_missed_quorum() {
  if (std::exchange(has_reported_missed_quorum_, true)) return;
  ownership_.get_state().commit_state.mark_incomplete(get_version());
  // The replies are not needed.
  replication::RequestHeader header = ownership_.make_header(replication::FrameType::kProbe);
  header.flags |= replication::RequestHeader::kQuorumMissed;
  header.blocks = requests_.get_header().blocks;
  for (const size_t index : MemberIndices(requests_.get_succeeded())) {
    header.grant_id = route_.get_grant_id(index);
    replication::send_request(route_.get_channel(index).get_link(), header);
  }
}

void QuorumWrite::send_requests(MemberSet late) {
  // A rewrite that ends before it reaches a read-only replica would leave its blocks undecided.
  const MemberSet first = route_.get_read_only_replicas() & ~requests_.get_succeeded() & ~requests_.get_refusing();
  for (const size_t index : MemberIndices(requests_.get_unsent() & (first.any() ? first : ~route_.get_standbys()))) {
    requests_.send_request(index, checksums_, data_);
  }
  if (first.any()) return;
  MemberSet standbys = requests_.get_unsent() & ~route_.get_former_members();
  // A failover for a lack of undo space would need a synchronization, which prolongs the overload that caused it.
  const MemberSet expected = requests_.get_succeeded() | requests_.get_deferred() | (requests_.get_pending() & ~late);
  if (standbys.none() || route_.is_write_quorum(expected)) return;
  if (route_.is_write_quorum(expected | requests_.get_pending())) {
    standbys &= ~timer_.find_saturated_members(requests_.get_pending());
  }
  // If the links to most members are congested, the cause is probably at this gateway.
  if (route_.is_majority(route_.find_congested()) &&
      is_write_quorum_queued(route_.get_standbys() & ~requests_.get_pending())) {
    return;
  }
  for (const size_t index : MemberIndices(standbys)) {
    if (route_.is_write_quorum(expected | MemberSet(standbys).reset(index))) standbys.reset(index);
  }
  uint8_t& flags = requests_.get_header().flags;
  const MemberSet replicas = ~route_.get_standbys();
  if ((replicas & (requests_.get_failed() | requests_.get_deferred())).any())
    flags |= replication::RequestHeader::kReplicaSkipped;
  // A slow disk needs the standby's space just as an absent one does, until its replica has moved.
  if ((replicas & (requests_.get_failed() | route_.find_unresponsive(kStallTime) | route_.find_slow(kStallTime))).any())
    flags |= replication::RequestHeader::kFailover;
  FEDPOOL_COVER("client.standby_write");
  for (const size_t index : MemberIndices(standbys)) requests_.send_request(index, checksums_, data_);
}

bool QuorumWrite::is_write_quorum_delayed() const {
  const MemberSet unavailable = requests_.get_failed() | route_.find_unresponsive(kStallTime);
  return timer_.get_elapsed_time() >= route_.get_round_trip().extend_delay(kMaxReadDelay, rpc::kHedgeRoundTripCount) ||
         !route_.is_write_quorum(requests_.get_succeeded() | ~unavailable);
}

// Whether the write only waits for overloaded members. A report would cause a new config, and so more work for them.
bool QuorumWrite::is_write_quorum_queued(MemberSet excluded) const {
  const MemberSet unavailable = excluded | requests_.get_refusing() | route_.find_unreachable(kMaxReadDelay) |
                                route_.find_with_stalled_writes(kMaxReadDelay);
  return route_.is_write_quorum(requests_.get_succeeded() | ~unavailable);
}

// Whether only a full member, or one that has answered nothing in this epoch, could complete a majority.
bool QuorumWrite::is_majority_full() const {
  if (timer_.get_elapsed_time() < kMaxSpaceWait || requests_.get_full_members().none()) return false;
  const MemberSet absent = ownership_.get_stalled_members() | route_.find_unresponsive(kMaxSpaceWait);
  const MemberSet available =
      requests_.get_succeeded() | ~(absent | requests_.get_failed() | requests_.get_full_members());
  return !route_.is_majority(available) && route_.is_majority(available | requests_.get_full_members());
}

// A full member is retried until the deadline, because reclamation or a move may still make room.
Status QuorumWrite::make_timeout_error() const {
  if (!route_.is_write_quorum(requests_.get_succeeded() | requests_.get_without_space())) {
    return make_write_quorum_error(route_);
  }
  return absl::ResourceExhaustedError(fmt::format("{} members of shard {} have no free space",
                                                  requests_.get_without_space().count(),
                                                  route_.get_config().shard_index()));
}

Status make_write_quorum_error(const ShardRoute& route) {
  return absl::DeadlineExceededError(fmt::format("shard {} has no write quorum", route.get_config().shard_index()));
}

}  // namespace fedpool::client
