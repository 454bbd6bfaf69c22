#include "replication/owner_requests.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/test_hooks.h"
#include "replication/control_block.h"
#include "replication/epoch.h"
#include "replication/resumption.h"
#include "replication/tail.h"
#include "replication/writer_record.h"

namespace fedpool::replication {
namespace {

constexpr Duration kMaxWait = 10s;

TimePoint get_wait_deadline(const Member& member, uint32_t wait_ms) {
  return member.get_context().runtime.get_time() + std::min<Duration>(std::chrono::milliseconds(wait_ms), kMaxWait);
}

bool can_serve_epoch(const Member& member, uint64_t epoch) {
  return member.is_active() &&
         (!member.is_unverified() || (is_read_only_epoch(epoch) && is_below_read_only_limit(epoch)));
}

ReplyStatus check_epoch(Member& member, VolumeId volume_id, uint64_t epoch) {
  if (get_config_number(epoch) < member.get_config_number()) return ReplyStatus::kSuperseded;
  if (!member.has_config(get_config_number(epoch)) || !can_serve_epoch(member, epoch)) return ReplyStatus::kUnavailable;
  if (member.is_deleted(volume_id)) return ReplyStatus::kVolumeDeleted;
  return epoch < member.get_volume_state(volume_id)->epoch ? ReplyStatus::kSuperseded : ReplyStatus::kOk;
}

ReplyStatus check_epoch(Member& member, const RequestHeader& header) {
  return check_epoch(member, header.volume_id, header.version.epoch);
}

// The member follows an epoch only if it has heard what the owner, or else a majority, knows of resumptions.
ReplyStatus check_resumptions(Member& member, const RequestHeader& header) {
  const uint64_t epoch = header.version.epoch;
  const bool needs_fence = (header.flags & RequestHeader::kNeedsFence) != 0;
  if (!needs_fence && get_generation_start(epoch) == get_base_epoch(get_config_number(epoch))) return ReplyStatus::kOk;
  VolumeState& state = *member.get_volume_state(header.volume_id);
  const std::pair fence(epoch, header.owner_id);
  if (fence == state.requested_fence) state.followed_fence = fence;
  if (fence == state.followed_fence) return ReplyStatus::kOk;
  if (needs_fence) return ReplyStatus::kSuperseded;
  return member.check_generation(epoch) ? ReplyStatus::kOk : ReplyStatus::kUnavailable;
}

// The fence that follows a refusal brings the gateway's record, or the member's, up to date.
ReplyStatus check_writer(const Member& member, VolumeState& state, const RequestHeader& header, const rpc::Link& link) {
  if ((header.probe_flags & RequestHeader::kTenant) == 0 ||
      admits_writer(member.refresh_writer(header.volume_id, state), link.get_peer_identity().name) ||
      FEDPOOL_PLANTED_BUG("exclusive.member_admits_any_writer")) {
    return ReplyStatus::kOk;
  }
  FEDPOOL_COVER("exclusive.write_refused");
  return ReplyStatus::kSuperseded;
}

void set_owner(const Member& member, VolumeState& state, uint64_t epoch, uint64_t owner_id, const rpc::LinkPtr& link) {
  // An earlier process may have received the writes of the lower epochs.
  if (state.owner_id == 0) state.written_epoch = state.epoch;
  if (epoch != state.epoch) {
    state.earlier_write_count = member.get_write_count();
    member.remember_epoch(epoch);
  }
  state.epoch = epoch;
  if (std::exchange(state.owner_id, owner_id) != owner_id) {
    state.owner_gateway_id = 0;
    state.owner_start_epoch = epoch;
  }
  if (state.owner_link != link) state.owner_link = link;
}

// The next write releases the committed versions of the watermark's epoch. Those of earlier epochs may be aborted under
// a seal that the member has missed, but an owner that has settled them knows every seal.
void apply_watermark(const Member& member, VolumeState& state, const RequestHeader& header) {
  state.commit_state.advance_watermark(header.watermark);
  store::BlockStore& store = member.get_context().store;
  const uint64_t epoch = header.watermark.epoch;
  if (epoch > state.released_epoch && epoch == header.version.epoch &&
      (header.flags & RequestHeader::kAbortedWrites) == 0 && !state.commit_state.has_aborted_writes()) {
    state.released_epoch = epoch;
    store.release_versions(member.get_object_id(header.volume_id), {.through = header.watermark});
  }
}

bool may_be_undone(const CommitState& commit_state, VersionedRange write) {
  return commit_state.aborts_any_block(write) || commit_state.may_be_deferred(write.version);
}

// Requires that the member knows every seal below `watermark`.
void release_settled_writes(Member& member, VolumeId volume_id, Version watermark) {
  const VolumeView view = member.get_view(volume_id);
  Version after;
  for (const VersionedRange write : view.list_uncommitted_writes()) {
    if (write.version > watermark) break;
    if (!may_be_undone(*view.commit_state, write)) continue;
    view.store.release_versions(view.object_id, {after, {write.version.epoch, write.version.sequence - 1}});
    after = write.version;
  }
  view.store.release_versions(view.object_id, {after, watermark});
}

// See SealRequest.first_released_block. A range of versions would also release a live write that is not stored yet.
void release_settled_entries(Member& member, VolumeId volume_id, Version settled_through, uint64_t first_block) {
  const VolumeView view = member.get_view(volume_id);
  std::map<Version, bool> is_releasable_by_version;
  for (const VersionedRange write : view.list_uncommitted_writes()) {
    is_releasable_by_version.try_emplace(write.version, write.version <= settled_through).first->second &=
        write.blocks.begin >= first_block && !may_be_undone(*view.commit_state, write);
  }
  for (const auto& [version, is_releasable] : is_releasable_by_version) {
    const uint64_t after = FEDPOOL_PLANTED_BUG("snapshot.release_entries_by_range") ? 0 : version.sequence - 1;
    if (is_releasable) view.store.release_versions(view.object_id, {{version.epoch, after}, version});
  }
}

shaper::IoClass get_io_class(const RequestHeader& header) {
  return (header.flags & RequestHeader::kAboveBudget) != 0 ? shaper::IoClass::kAboveBudget
                                                           : shaper::IoClass::kWithinBudget;
}

ReplyStatus to_reply_status(const Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return ReplyStatus::kOk;
    case absl::StatusCode::kUnavailable:
      return ReplyStatus::kOverloaded;
    case absl::StatusCode::kResourceExhausted:
      return ReplyStatus::kNoSpace;
    case absl::StatusCode::kDataLoss:
      return ReplyStatus::kCorrupt;
    case absl::StatusCode::kNotFound:
      return ReplyStatus::kNoSource;
    default:
      return ReplyStatus::kFailed;
  }
}

store::WritePriority get_write_priority(const RequestHeader& header) {
  if ((header.probe_flags & RequestHeader::kRewrite) != 0) return store::WritePriority::kRecovery;
  const bool is_oldest = header.watermark >= Version{header.version.epoch, header.version.sequence - 1};
  return is_oldest ? store::WritePriority::kOldest : store::WritePriority::kPipelined;
}

market::StandbyUse get_standby_use(const Member& member, const RequestHeader& header) {
  if ((header.flags & RequestHeader::kFailover) == 0) return market::StandbyUse::kHedge;
  return member.is_voting_standby() ? market::StandbyUse::kVote : market::StandbyUse::kFailover;
}

bool is_standby_nearly_full(const Member& member, const RequestHeader& header) {
  return (header.flags & RequestHeader::kFailover) != 0 && member.is_standby() &&
         member.get_context().space.get_standby_space().is_nearly_full();
}

// `permit_time` is when the last piece left the shaper, if any did. A store answers right after its last device
// operation, so that is the latest one that has completed.
ServiceTimes measure_service(const Member& member, bool is_write, TimePoint arrival_time,
                             std::optional<TimePoint> permit_time) {
  const TimePoint start_time = permit_time.value_or(arrival_time);
  const Duration elapsed_time = member.get_context().runtime.get_time() - start_time;
  Duration device_time{};
  if (permit_time) {
    const shaper::DeviceCounters counters = member.get_context().shaper.get_device_counters();
    device_time = std::min(elapsed_time, is_write ? counters.latest_write_latency : counters.latest_read_latency);
  }
  return {to_wire_microseconds(start_time - arrival_time), to_wire_microseconds(elapsed_time - device_time),
          to_wire_microseconds(device_time)};
}

Task<ReplyStatus> serve_write(Member& member, Request& request, std::optional<TimePoint>& permit_time) {
  const RequestHeader& header = request.header;
  if (compute_block_checksums(request.data) != request.checksums) co_return ReplyStatus::kCorrupt;
  if (member.is_in_other_rack() && (header.flags & RequestHeader::kNoCopy) == 0 &&
      !FEDPOOL_PLANTED_BUG("count_copy_in_former_rack")) {
    co_return ReplyStatus::kUnavailable;
  }
  if (member.is_former_member()) co_return ReplyStatus::kOverloaded;
  // No repair could find the intact copy of a corrupt source under the address of its link.
  for (const auto& source : request.link_sources) {
    if (!source.blocks.overlaps(header.blocks) && (header.probe_flags & RequestHeader::kCorruptSource) == 0 &&
        member.get_suspect_blocks().may_contain_any(header.volume_id, source.blocks) &&
        !FEDPOOL_PLANTED_BUG("snapshot.link_suspect_block")) {
      co_return ReplyStatus::kNoSource;
    }
  }
  store::BlockWrite write{
      member.get_object_id(header.volume_id), header.blocks,   header.version, std::move(request.data),
      std::move(request.checksums),           header.watermark};
  write.is_reversible = true;
  write.link_sources = std::move(request.link_sources);
  write.is_deferrable = write.data.empty() && (header.probe_flags & RequestHeader::kDeferrable) != 0;
  write.priority = get_write_priority(header);
  if (write.priority != store::WritePriority::kRecovery && !member.get_seal_space().admit_write(header.volume_id) &&
      member.needs_seal_record(member.get_volume_state(header.volume_id)->commit_state)) {
    co_return member.is_standby() ? ReplyStatus::kOverloaded : ReplyStatus::kNoSpace;
  }
  // The reservation covers all pieces, so that a refused write leaves nothing behind. The pieces of a rewrite reserve
  // their own space, because they may need none.
  const bool is_rewrite =
      write.priority == store::WritePriority::kRecovery && !write.data.empty() && !member.is_standby();
  market::SpaceBudget::Reservation reservation;
  market::SpaceBudget& space = member.get_context().space;
  if (!is_rewrite && !space.try_reserve_space(write, reservation) &&
      !(co_await space.reserve_space(write, reservation, get_standby_use(member, header))).ok()) {
    if (member.is_standby()) co_return ReplyStatus::kOverloaded;  // A hand-off frees space.
    co_return write.priority == store::WritePriority::kPipelined ? ReplyStatus::kTailTooLong : ReplyStatus::kNoSpace;
  }
  if (member.is_standby() && (header.flags & RequestHeader::kReplicaSkipped) != 0) member.mark_replica_skipped();
  bool may_be_stored = false;
  const bool has_data = !write.data.empty();
  ShapedStore& store = member.get_shaped_store();
  const auto write_piece = [&](BlockRange piece) -> Task<Status> {
    Result<shaper::Permit> permit = shaper::Permit();
    // A deferrable write makes no request of the device.
    if (!write.is_deferrable) {
      permit = co_await store.acquire_permit(get_io_class(header), /*is_write=*/true,
                                             has_data ? piece.size() * kBlockBytes : 0, header.volume_id,
                                             (header.probe_flags & RequestHeader::kUrgent) != 0);
      if (!permit.ok()) co_return absl::UnavailableError(permit.status().message());
    }
    permit_time = member.get_context().runtime.get_time();
    // The epoch is checked again under the permit, so that a fence waits only for the device and not for the queue.
    if (check_epoch(member, header) != ReplyStatus::kOk) co_return absl::CancelledError();
    std::optional<store::BlockWrite> slice;
    store::BlockWrite& part = piece == header.blocks ? write : slice.emplace(slice_write(write, piece));
    if (has_data) part.handle_durable = [&] { permit->reset(); };
    Status status = co_await member.write_blocks(std::move(part), /*has_reservation=*/!is_rewrite);
    // A write on a failing device may be found complete after the restart.
    may_be_stored |= !absl::IsResourceExhausted(status) && !absl::IsNotFound(status);
    co_return status;
  };
  Task<Status> operation =
      has_data ? store.run_pieces(get_io_class(header), header.blocks, write_piece) : write_piece(header.blocks);
  const Status status = co_await operation;
  if (!status.ok() && may_be_stored && !(is_rewrite && absl::IsResourceExhausted(status)))
    co_return ReplyStatus::kFailed;
  co_return absl::IsCancelled(status) ? check_epoch(member, header) : to_reply_status(status);
}

Task<Result<store::BlockData>> serve_probe(Member& member, const Request& request) {
  const RequestHeader& header = request.header;
  if ((header.flags & RequestHeader::kQuorumMissed) != 0) member.mark_quorum_missed();
  if ((header.probe_flags & RequestHeader::kSyncHostRecord) != 0) {
    co_await member.get_context().sync_host_record();
    co_return store::BlockData();
  }
  Task<Result<ExtentList>> lookup =
      (header.probe_flags & RequestHeader::kStoredVersions) != 0
          ? member.read_stored_extents(header.volume_id, header.blocks)
          : member.read_extents(header.volume_id, header.blocks, {}, request.first_skipped);
  Result<ExtentList> extents = co_await lookup;
  if (!extents.ok()) co_return extents.status();
  // A probe of all remaining slots precedes their clearing. It must fail if a resize has made its first block live.
  const LayoutRecorder& record_layout = member.get_context().record_layout;
  if (header.blocks.end == kControlBlockIndex && record_layout && member.is_active()) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        (co_await record_layout(member.get_config(), header.volume_id, header.blocks, /*is_zero=*/false)).status());
  }
  co_return store::BlockData{*std::move(extents)};
}

ReplyStatus check_unowned_read(const Member& member, const RequestHeader& header) {
  const uint64_t config_number = get_config_number(header.version.epoch);
  if (config_number != 0) {
    if (config_number < member.get_config_number()) return ReplyStatus::kSuperseded;
    if (!member.has_config(config_number) || !member.is_current()) return ReplyStatus::kUnavailable;
  }
  return member.is_deleted(header.volume_id) ? ReplyStatus::kVolumeDeleted : ReplyStatus::kOk;
}

Task<> serve_unowned_read(Member& member, rpc::Link& link, const Request& request) {
  const RequestHeader& header = request.header;
  ReplyStatus status = check_unowned_read(member, header);
  Result<store::BlockData> data = store::BlockData();
  if (status == ReplyStatus::kOk) {
    Task<Result<store::BlockData>> read =
        header.type == FrameType::kProbe
            ? serve_probe(member, request)
            : member.read_blocks(get_io_class(header), header.volume_id, header.blocks, request.first_skipped);
    data = co_await read;
    status = data.ok() ? check_unowned_read(member, header) : to_reply_status(data.status());
  }
  if (status != ReplyStatus::kOk) co_return send_reply(link, {.status = status, .request_id = header.request_id});
  const CommitState& commit_state = member.get_volume_state(header.volume_id)->commit_state;
  for (Extent& extent : data->extents) {
    const bool is_unsettled = request.first_skipped == kMaxVersion
                                  ? commit_state.find_unreadable_blocks(extent).has_value()
                                  : commit_state.is_void(extent.version);
    if (is_unsettled) extent.version = kMaxVersion;
  }
  const Duration latency = member.get_context().shaper.get_expected_latency(member.get_pool_id());
  send_reply(link, {.request_id = header.request_id, .expected_latency_us = to_wire_microseconds(latency)}, *data);
}

bool has_other_owner(const VolumeState& state, uint64_t owner_id) {
  return state.owner_id != owner_id && state.owner_link && !state.owner_link->is_closed();
}

bool can_grant_epoch(Member& member, const proto::FenceRequest& request) {
  const VolumeId volume_id{request.volume_id()};
  if (check_epoch(member, volume_id, request.epoch()) != ReplyStatus::kOk) return false;
  if (member.is_unverified() && !MemberSet(request.read_only_members())[member.get_index()]) return false;
  const VolumeState& state = *member.get_volume_state(volume_id);
  return request.epoch() > state.epoch || request.owner_id() == state.owner_id;
}

// An ordinary fence after a read-only one skips a generation, in vain if it finds no majority. Once read-only epochs
// are scarce, that takes the advice of a verified voter besides the arbiter, which every such majority has.
bool may_advise_next_generation(const Member& member, const VolumeState& state, uint64_t requested_epoch) {
  if (!are_read_only_epochs_scarce(requested_epoch)) return true;
  const MemberSet voters = member.get_quorum()->get_voters();
  const bool is_arbiter = requested_epoch <= state.epoch + 1 && state.epoch % kMaxArbiterCount == member.get_index();
  return !member.is_unverified() && voters[member.get_index()] && (!is_arbiter || voters.count() == 1);
}

// Asks a connected owner to hand over, and returns whether the requested epoch can then be granted.
Task<bool> wait_for_handover(Member& member, const VolumeState& state, const proto::FenceRequest& request) {
  const TimePoint deadline = get_wait_deadline(member, request.wait_ms());
  uint64_t asked_epoch = 0;
  while (can_grant_epoch(member, request)) {
    if (!has_other_owner(state, request.owner_id())) co_return true;
    if (FEDPOOL_PLANTED_BUG("unowned_read")) co_return true;
    if (std::exchange(asked_epoch, state.epoch) != state.epoch) {
      member.notify_owner(FrameType::kReleaseRequest, VolumeId{request.volume_id()}, state);
    }
    if (request.is_forced()) {
      FEDPOOL_COVER("replication.forced_fence");
      co_return true;
    }
    if (!co_await member.get_release_condition().wait_until(deadline)) break;
  }
  co_return false;
}

// A gateway of 0.5.0, or one that has not seen the version gate open, may write without a record. Returns whether the
// member has made one for it, which it must then store. Without space for that, the gateway must still be able to read.
bool share_epoch(const Member& member, VolumeState& state, const proto::FenceRequest& request) {
  if (request.registers_writers()) return false;
  if (!state.commit_state.get_last_writer().exists() && !request.commit_state().has_last_writer() &&
      !member.get_context().endpoint.is_version_gate_open()) {
    return false;
  }
  const LastWriter previous = state.commit_state.get_last_writer();
  state.commit_state.merge_last_writer({.version = get_epoch_start(request.epoch())});
  if (!state.fence_marks || state.fence_marks->version != previous.version)
    state.fence_marks = std::make_unique<VolumeState::FenceMarks>(VolumeState::FenceMarks{previous, request.epoch()});
  state.fence_marks->version = get_epoch_start(request.epoch());
  for (const auto* members :
       {&request.config().replicas(), &request.config().next_replicas(), &request.config().standbys()}) {
    for (const proto::ShardMember& entry : *members) state.fence_marks->grant_ids.insert(GrantId{entry.grant_id()});
  }
  return true;
}

// Lets the owner ignore the marks of share_epoch() if every member reports that their gateways have only read.
void attach_fence_marks(proto::FenceRequest::Response& response, const Member& member, const VolumeState& state) {
  response.set_written_epoch(state.written_epoch);
  if (!state.fence_marks || state.fence_marks->version != state.commit_state.get_last_writer().version) return;
  // A member that has left may have received a write.
  const auto has_left = [&](GrantId grant_id) { return !member.get_quorum()->find_member(grant_id); };
  if (std::ranges::any_of(state.fence_marks->grant_ids, has_left)) return response.set_written_epoch(UINT64_MAX);
  response.set_marked_epoch(state.fence_marks->first_epoch);
  *response.mutable_unmarked_state() = make_last_writer_message(state.fence_marks->previous);
}

// A zeroing of unwritten blocks sends only a probe. A settlement's rewrites change no contents.
bool may_change_contents(const RequestHeader& header) {
  if (header.type != FrameType::kWrite) return (header.probe_flags & RequestHeader::kStoredVersions) != 0;
  return (header.probe_flags & (RequestHeader::kRewrite | RequestHeader::kTenant)) != RequestHeader::kRewrite;
}

void serve_release(Member& member, const RequestHeader& header) {
  VolumeState& state = *member.get_volume_state(header.volume_id);
  // The sender of an epoch from before the restart may count on a seal that an old disk has lost.
  const bool is_outdated = state.owner_id == 0 || state.epoch > header.version.epoch;
  if (is_outdated && !FEDPOOL_PLANTED_BUG("accept_outdated_release")) return;
  state.commit_state.advance_watermark(header.watermark);
  member.get_context().store.release_versions(member.get_object_id(header.volume_id),
                                              store::get_committed_versions(header.watermark));
  if ((header.probe_flags & RequestHeader::kIdle) != 0 || state.owner_id != header.owner_id) return;
  state.owner_link = nullptr;
  member.get_release_condition().notify_all();
}

}  // namespace

Task<> serve_frame(MemberPtr member, rpc::LinkPtr link, Request request) {
  const RequestHeader& header = request.header;
  if (header.type == FrameType::kRelease) co_return serve_release(*member, header);
  if (header.type != FrameType::kWrite && (header.probe_flags & RequestHeader::kUnowned) != 0) {
    co_return co_await serve_unowned_read(*member, *link, request);
  }
  if (FEDPOOL_PLANTED_BUG("unowned_read") && header.type != FrameType::kWrite &&
      !member->is_deleted(header.volume_id)) {
    const VolumeState& state = *member->get_volume_state(header.volume_id);
    if (header.version.epoch < state.epoch) {
      std::tie(request.header.version.epoch, request.header.owner_id) = std::tie(state.epoch, state.owner_id);
    }
  }
  const TimePoint arrival_time = member->get_context().runtime.get_time();
  std::optional<TimePoint> permit_time;
  store::BlockData blocks;
  ReplyStatus status = check_epoch(*member, header);
  if (status == ReplyStatus::kOk) status = check_resumptions(*member, header);
  // Only a fence shows that the gateway knows the member to be unverified.
  if (status == ReplyStatus::kOk && member->is_unverified() &&
      member->get_volume_state(header.volume_id)->epoch != header.version.epoch) {
    status = ReplyStatus::kUnavailable;
  }
  if (status == ReplyStatus::kOk) {
    // Only the gateway that won the epoch sends I/O, so a member that missed its fence follows it.
    VolumeState& state = *member->get_volume_state(header.volume_id);
    set_owner(*member, state, header.version.epoch, header.owner_id, link);
    apply_watermark(*member, state, header);
    if (may_change_contents(header)) state.written_epoch = state.epoch;
    status = check_writer(*member, state, header, *link);
    // A running write of an earlier owner will still count toward that owner's quorum, so this owner must see it.
    if (header.type != FrameType::kWrite && member->is_any_write_running(state.earlier_write_count)) {
      FEDPOOL_COVER("replication.read_waits_for_earlier_owner");
      co_await member->wait_for_writes();
      status = check_epoch(*member, header);
    }
  }
  // A synchronization may end while the device reads an outdated version.
  const bool is_current = member->is_current();
  if (status == ReplyStatus::kOk) {
    if (header.type == FrameType::kWrite) {
      if ((header.probe_flags & RequestHeader::kPriorVersions) != 0) {
        // Afterwards, this would need a search of the undo log. A duplicate finds its own version.
        Result<ExtentList> extents = co_await member->read_extents(header.volume_id, header.blocks);
        const bool is_complete = extents.ok() && extents->size() < kMaxListedExtents;
        blocks.extents = is_complete ? *std::move(extents) : ExtentList{{header.blocks, kMaxVersion}};
      }
      status = co_await serve_write(*member, request, permit_time);
    } else {
      Task<Result<store::BlockData>> read =
          header.type == FrameType::kProbe ? serve_probe(*member, request)
                                           : member->read_blocks(get_io_class(header), header.volume_id, header.blocks,
                                                                 request.first_skipped, &permit_time);
      Result<store::BlockData> data = co_await read;
      status = data.ok() ? check_epoch(*member, header) : to_reply_status(data.status());
      if (status == ReplyStatus::kOk) blocks = *std::move(data);
    }
  }
  const Duration latency = member->get_context().shaper.get_expected_latency(member->get_pool_id());
  send_reply(*link,
             {.status = status,
              .is_current = is_current,
              .is_standby_nearly_full = is_standby_nearly_full(*member, header),
              .lacks_snapshot_space = member->lacks_snapshot_space(),
              .request_id = header.request_id,
              .expected_latency_us = to_wire_microseconds(latency),
              .service_times = measure_service(*member, header.type == FrameType::kWrite, arrival_time, permit_time)},
             blocks);
}

Task<Result<proto::FenceRequest::Response>> serve_fence(Member& member, proto::FenceRequest request,
                                                        rpc::LinkPtr link) {
  member.apply_config(request.config());
  const VolumeId volume_id{request.volume_id()};
  if (member.is_deleted(volume_id)) co_return absl::NotFoundError("the volume is deleted");
  const VolumeStatePtr state = member.get_volume_state(volume_id);
  member.merge_resumptions(request.resumptions());
  merge_writer_record(state->writer, request.writer());
  if (member.get_config_number() == request.config().number()) {
    state->requested_fence = {request.epoch(), request.owner_id()};
  }
  proto::FenceRequest::Response response;
  if (is_read_only_epoch(request.epoch()) && request.read_only_members() == 0) {
    if (attach_newer_config(member, request.config(), response)) co_return response;
    const bool may_skip = member.is_active() && may_advise_next_generation(member, *state, request.epoch());
    if (!may_skip && request.epoch() > state->epoch) co_return make_inactive_error(member.get_grant_id());
    response.set_epoch(may_skip ? get_next_generation(request.epoch()) : state->epoch);
    co_return response;
  }
  bool is_granted = co_await wait_for_handover(member, *state, request);
  if (is_granted) {
    set_owner(member, *state, request.epoch(), request.owner_id(), link);
    state->owner_gateway_id = request.gateway_id();
    if (!FEDPOOL_PLANTED_BUG("fence_ignores_running_writes")) co_await member.wait_for_writes();
    co_await member.get_epoch_record().cover_epoch(request.epoch());
    if (!member.is_deleted(volume_id) && share_epoch(member, *state, request))
      (co_await member.persist_seals(volume_id)).IgnoreError();
    is_granted = can_grant_epoch(member, request);
  }
  if (attach_newer_config(member, request.config(), response)) co_return response;
  if (!can_serve_epoch(member, request.epoch())) co_return make_inactive_error(member.get_grant_id());
  response.set_epoch(state->epoch);
  response.set_is_granted(is_granted);
  *response.mutable_writer() = member.refresh_writer(volume_id, *state);
  if (has_other_owner(*state, request.owner_id())) response.set_owner_gateway_id(state->owner_gateway_id);
  attach_resumptions(response, member.get_resumptions());
  if (!is_granted) co_return response;
  *response.mutable_commit_state() = state->commit_state.to_message();
  response.set_has_unstored_exceptions(state->has_unstored_exceptions());
  attach_fence_marks(response, member, *state);
  state->commit_state.merge(request.commit_state());
  response.set_is_current(member.is_current());
  response.set_owner_start_epoch(state->owner_start_epoch);
  response.set_resumption_token(member.get_resumption_token());
  const Result<ExtentList> tail = co_await read_tail(member, volume_id, request.first_tail_block());
  if (!tail.ok()) co_return tail.status();
  response.set_tail(encode_extents(*tail));
  response.set_has_control_block(member.get_context().store.get_summary(member.get_object_id(volume_id)).end_block >
                                 kControlBlockIndex);
  response.set_lacks_snapshot_space(member.lacks_snapshot_space());
  // A standby discards versions under a newer config.
  if (attach_newer_config(member, request.config(), response)) response.set_is_granted(false);
  co_return response;
}

Task<Result<proto::TurnRequest::Response>> serve_turn(Member& member, proto::TurnRequest request) {
  const VolumeId volume_id{request.volume_id()};
  if (member.is_deleted(volume_id)) co_return absl::NotFoundError("the volume is deleted");
  const Runtime& runtime = member.get_context().runtime;
  const VolumeStatePtr state = member.get_volume_state(volume_id);
  proto::TurnRequest::Response response;
  if (request.lifetime_ms() == 0) {
    state->turns.remove_entry(request.owner_id());
    member.get_release_condition().notify_all();
    co_return response;
  }
  state->turns.renew_entry(request.owner_id(), get_wait_deadline(member, request.lifetime_ms()),
                           request.extends_turn());
  const TimePoint deadline = get_wait_deadline(member, request.wait_ms());
  do {
    response.set_has_turn(state->turns.has_turn(request.owner_id(), runtime.get_time()));
  } while (!response.has_turn() && co_await member.get_release_condition().wait_until(deadline));
  response.set_epoch(state->epoch);
  co_return response;
}

Task<Result<proto::SealRequest::Response>> serve_seal(Member& member, proto::SealRequest request) {
  const VolumeId volume_id{request.volume_id()};
  if (member.is_deleted(volume_id)) co_return absl::NotFoundError("the volume is deleted");
  if (!can_serve_epoch(member, request.epoch())) co_return make_inactive_error(member.get_grant_id());
  if (check_epoch(member, volume_id, request.epoch()) != ReplyStatus::kOk) {
    co_return absl::FailedPreconditionError(fmt::format("epoch={:x} is not the member's epoch", request.epoch()));
  }
  CommitState& commit_state = member.get_volume_state(volume_id)->commit_state;
  CommitState sealed = commit_state;
  sealed.merge(request.commit_state());
  // A refused seal must not stay in memory, because every later synchronization would have to store it.
  if (!member.get_seal_space().has_space(volume_id, member.make_seal_record(sealed))) {
    FEDPOOL_COVER("replication.seal_refused");
    co_return absl::ResourceExhaustedError("the metadata map has no space for another seal");
  }
  commit_state = std::move(sealed);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await member.persist_seals(volume_id));
  // A sync may have started to store a version that is void from now on; it must be visible to the owner's first read.
  co_await member.wait_for_writes();
  release_settled_writes(member, volume_id, decode_object<Version>(to_bytes(request.commit_state().watermark())));
  if (request.first_released_block() != 0) {
    CommitState requested;
    requested.merge(request.commit_state());
    release_settled_entries(member, volume_id, requested.get_settled_through(), request.first_released_block());
  }
  // Finds a new seal empty while few writes follow it, so that later fences need not search for its versions.
  (co_await read_tail(member, volume_id, 0)).IgnoreError();
  if (request.syncs_host_record()) co_await member.get_context().sync_host_record();
  co_return proto::SealRequest::Response();
}

Task<Result<proto::ExchangeConfigRequest::Response>> serve_exchange_config(Member& member,
                                                                           proto::ExchangeConfigRequest request) {
  member.apply_config(request.config());
  const TimePoint deadline = get_wait_deadline(member, request.wait_ms());
  proto::ExchangeConfigRequest::Response response;
  if (request.has_resumptions()) {
    member.merge_resumptions(request.resumptions());
    *response.mutable_resumptions() = member.get_resumptions();
    if (!request.resumptions().entries().empty()) co_await member.get_resumption_record().save_record();
  }
  while (!attach_newer_config(member, request.config(), response)) {
    response.set_is_in_other_rack(member.is_in_other_rack() && member.has_config(request.config().number()));
    const bool has_config = member.has_config(request.config().number());
    response.set_is_unavailable(!has_config || member.is_unverified());
    response.set_is_read_only(has_config && grants_read_only_epochs(member));
    if (response.is_in_other_rack() || member.is_read_only() ||
        !co_await member.get_change_condition().wait_until(deadline))
      break;
  }
  co_return response;
}

Status make_inactive_error(GrantId grant_id) {
  return absl::UnavailableError(fmt::format("grant_id={:016x} is not an active shard member", to_number(grant_id)));
}

}  // namespace fedpool::replication
