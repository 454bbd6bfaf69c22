#include "replication/sync_requests.h"

#include <fmt/core.h>

#include <bit>

#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/owner_requests.h"
#include "replication/wire.h"
#include "rpc/link_shaper.h"
#include "runtime/timeout.h"

namespace fedpool::replication {
namespace {

constexpr Duration kListTimeout = 2s;
// Includes the wait in the source's repair queue.
constexpr Duration kFetchTimeout = 5s;
// Reads whose callers have timed out would otherwise stay queued, until every read of a slow source is too late.
constexpr Duration kFetchReadTimeout = 4s;
constexpr Duration kUrgentLinkDelay = 100ms;

Status check_range(const Member& member, const proto::SyncRange& range, uint64_t max_block_count,
                   bool needs_config = true) {
  const BlockRange blocks{range.begin_block(), range.end_block()};
  if (!is_valid_range(blocks) || blocks.size() > max_block_count) {
    return absl::InvalidArgumentError(fmt::format("invalid block range [{}, {})", blocks.begin, blocks.end));
  }
  if (needs_config && !member.has_config(range.config_number())) {
    return absl::FailedPreconditionError(fmt::format("config_number={} is not the member's", range.config_number()));
  }
  if (needs_config && member.is_unverified() && !range.is_known_unverified()) {
    return absl::FailedPreconditionError("the member has rebooted, and its disk may be old");
  }
  if (needs_config &&
      range.resumption_epoch() > get_resumption_epoch(member.get_resumptions(), member.get_grant_id())) {
    return absl::FailedPreconditionError("another copy of the disk has resumed as the member");
  }
  if (member.is_deleted(VolumeId{range.volume_id()})) return absl::NotFoundError("the volume is deleted");
  return absl::OkStatus();
}

// A catch-up, or a shard with one copy left, precedes other repairs on a host's link.
TimePoint get_link_deadline(Member& member, TimePoint normal_deadline) {
  if (!member.get_shaped_store().is_repair_urgent()) return normal_deadline;
  return std::min(normal_deadline, member.get_context().runtime.get_time() + kUrgentLinkDelay);
}

Version get_first_skipped(const proto::SyncRange& range) {
  return range.first_skipped().empty() ? kMaxVersion : decode_object<Version>(to_bytes(range.first_skipped()));
}

// A member that has none of the aborted writes does not take the seals, for which it may lack the space.
void maybe_merge_commit_state(Member& member, VolumeId volume_id, const proto::CommitState& message) {
  CommitState commit_state;
  commit_state.merge(message);
  if (std::ranges::any_of(member.get_view(volume_id).list_uncommitted_writes(),
                          [&](VersionedRange write) { return commit_state.aborts_any_block(write); })) {
    member.get_volume_state(volume_id)->commit_state.merge(message);
  }
}

// Whether the member has at least the version of `expected` in each of its blocks, even if later writes are aborted.
// May be false for a long extent.
Task<bool> has_extent(Member& member, VolumeId volume_id, Extent expected) {
  const Result<ExtentList> extents =
      co_await member.read_extents(volume_id, expected.blocks, {}, get_next_version(expected.version));
  uint64_t block_count = 0;
  for (const Extent& stored : extents.value_or(ExtentList())) {
    if (stored.version >= expected.version) block_count += stored.blocks.size();
  }
  co_return block_count == expected.blocks.size();
}

Duration extend_timeout(rpc::Endpoint& endpoint, Duration timeout) {
  return endpoint.get_round_trip().extend_delay(timeout, rpc::kTimeoutRoundTripCount);
}

}  // namespace

uint64_t get_sync_end_block(Member& member, VolumeId volume_id) {
  const uint64_t end_block = member.get_context().store.get_summary(member.get_object_id(volume_id)).end_block;
  return std::bit_ceil(std::max(end_block, store::kDigestRegionBlocks));
}

Task<Result<proto::StartSyncRequest::Response>> serve_start_sync(Member& member, proto::StartSyncRequest request) {
  member.apply_config(request.config());
  member.merge_resumptions(request.resumptions());
  if (!request.preserves_comparison() && member.has_config(request.config().number())) member.cancel_comparison();
  // This member may have missed the caller's resumption. A write that counts a lost copy must not end here later.
  if (request.min_epoch() != 0 && is_resumption_epoch(request.min_epoch(), member.get_config_number()) &&
      !FEDPOOL_PLANTED_BUG("resume_in_old_generation")) {
    member.refuse_epochs_through(request.min_epoch());
  }
  co_await member.wait_for_writes();
  if (member.is_active()) co_await member.get_epoch_record().cover_epoch(get_base_epoch(member.get_config_number()));
  proto::StartSyncRequest::Response response;
  if (attach_newer_config(member, request.config(), response)) co_return response;
  if (!member.has_config(request.config().number())) co_return make_inactive_error(member.get_grant_id());
  response.set_is_current(member.is_current());
  response.set_is_unverified(member.is_unverified());
  response.set_resumption_token(member.get_resumption_token());
  attach_resumptions(response, member.get_resumptions());
  const shaper::DeviceHealth health = member.get_context().shaper.get_device_health();
  // One fetch that waits for a saturated device delays the whole pass.
  const double fetch_weight = health.is_slow || health.is_saturated ? 1 : health.declared_iops;
  response.set_fetch_weight(static_cast<uint32_t>(std::min<double>(fetch_weight, UINT32_MAX)));
  for (const VolumeId volume_id : member.list_stored_volumes()) {
    if (member.is_deleted(volume_id)) continue;
    proto::StartSyncRequest::Volume& volume = *response.add_volumes();
    volume.set_volume_id(to_number(volume_id));
    volume.set_end_block(get_sync_end_block(member, volume_id));
    *volume.mutable_commit_state() = member.get_volume_state(volume_id)->commit_state.to_message();
  }
  co_return response;
}

Task<Result<proto::ListExtentsRequest::Response>> serve_list_extents(Member& member,
                                                                     proto::ListExtentsRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(member, request.range(), kAllBlocks.size()));
  const VolumeId volume_id{request.range().volume_id()};
  const BlockRange blocks{request.range().begin_block(), request.range().end_block()};
  proto::ListExtentsRequest::Response response;
  if (request.has_commit_state()) maybe_merge_commit_state(member, volume_id, request.commit_state());
  const VolumeView view = member.get_view(volume_id, get_first_skipped(request.range()));
  const Result<uint64_t> digest = co_await view.read_digest(blocks);
  if (!digest.ok()) co_return digest.status();
  response.set_is_equal(*digest == request.digest());
  if (!response.is_equal()) {
    co_await member.get_context().sync_steps.admit_work(kListingCpuTime);
    const Result<ExtentList> extents = co_await member.read_extents(volume_id, blocks, {}, view.first_skipped);
    if (!extents.ok()) co_return extents.status();
    response.set_has_too_many_extents(extents->size() == kMaxListedExtents && blocks.size() > kMaxListedExtents);
    if (!response.has_too_many_extents()) response.set_extents(encode_extents(*extents));
    for (const VersionedRange write : view.list_uncommitted_writes(blocks)) {
      *response.mutable_reversible_versions() += to_text(get_object_bytes(write.version));
    }
  }
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(member, request.range(), kAllBlocks.size()));
  co_return response;
}

Task<Result<proto::ConfirmExtentsRequest::Response>> serve_confirm_extents(Member& member,
                                                                           proto::ConfirmExtentsRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(member, request.range(), kAllBlocks.size()));
  const VolumeId volume_id{request.range().volume_id()};
  const std::optional<ExtentList> extents = decode_extents(to_bytes(request.extents()));
  if (!extents) co_return absl::InvalidArgumentError("malformed extent list");
  proto::ConfirmExtentsRequest::Response response;
  bool is_confirmed = !member.is_in_other_rack();
  for (size_t index = 0; index < extents->size() && is_confirmed; ++index) {
    co_await member.get_context().sync_steps.admit_work(kLookupCpuTime);
    is_confirmed = co_await has_extent(member, volume_id, (*extents)[index]);
  }
  response.set_is_confirmed(is_confirmed);
  const CommitState& commit_state = member.get_volume_state(volume_id)->commit_state;
  const Version watermark = commit_state.has_exceptions() ? Version{} : commit_state.get_watermark();
  *response.mutable_watermark() = to_text(get_object_bytes(watermark));
  co_return response;
}

Task<Result<rpc::WithAttachedData<proto::FetchBlocksRequest::Response>>> serve_fetch_blocks(
    Member& member, proto::FetchBlocksRequest request, rpc::LinkPtr link) {
  const TimePoint send_deadline = member.get_context().runtime.get_time() + kFetchTimeout / 2;
  const proto::SyncRange& range = request.range();
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(member, range, store::kMaxTransferBlocks, range.config_number() != 0));
  co_await member.get_context().sync_steps.admit_work(
      estimate_transfer_cpu_time(range.end_block() - range.begin_block()));
  const Result<store::BlockData> data =
      (co_await run_with_timeout(
           member.get_context().runtime, kFetchReadTimeout,
           member.read_blocks(shaper::IoClass::kRepair, VolumeId{range.volume_id()},
                              {range.begin_block(), range.end_block()}, get_first_skipped(range))))
          .value_or(absl::DeadlineExceededError("the source's device has too many repair reads"));
  if (!data.ok()) co_return data.status();
  co_await member.get_context().shaper.get_send_pacer().wait_for_turn(
      {std::move(link), data->data.size(), member.get_shaped_store().is_repair_urgent(), send_deadline});
  if (rpc::HostLink* host_link = member.get_context().endpoint.get_host_link())
    co_await host_link->outgoing.wait_for_turn(get_link_deadline(member, send_deadline));
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(member, range, store::kMaxTransferBlocks, range.config_number() != 0));
  proto::FetchBlocksRequest::Response response;
  response.set_extents(encode_extents(data->extents));
  *response.mutable_checksums() = to_text(get_array_bytes(data->checksums));
  co_return rpc::WithAttachedData{std::move(response), data->data};
}

const proto::ShardMember& PeerMembers::get_peer(size_t member_index) const {
  const size_t member_count = quorum_->get_members().size();
  return member_index < member_count
             ? *quorum_->get_members()[member_index]
             : quorum_->get_config().salvage_sources(static_cast<int>(member_index - member_count));
}

const Address& PeerMembers::get_address(size_t member_index) const {
  return member_index < quorum_->get_members().size() ? quorum_->get_address(member_index)
                                                      : get_peer(member_index).server().address();
}

proto::SyncRange PeerMembers::make_range(size_t member_index, VolumeId volume_id, BlockRange blocks) const {
  proto::SyncRange range;
  range.set_grant_id(get_peer(member_index).grant_id());
  if (member_index < quorum_->get_members().size()) {
    range.set_config_number(quorum_->get_config().number());
    range.set_is_known_unverified(unverified_[member_index]);
    const auto& epochs = quorum_->get_relocations().resumption_epochs;
    if (epochs.contains(member_index)) range.set_resumption_epoch(epochs.at(member_index));
  }
  if (first_skipped_ != kMaxVersion) *range.mutable_first_skipped() = to_text(get_object_bytes(first_skipped_));
  range.set_volume_id(to_number(volume_id));
  range.set_begin_block(blocks.begin);
  range.set_end_block(blocks.end);
  return range;
}

Task<Result<proto::StartSyncRequest::Response>> PeerMembers::start_sync(size_t member_index, uint64_t min_epoch,
                                                                        const proto::Resumptions& resumptions,
                                                                        bool preserves_comparison) {
  proto::StartSyncRequest request;
  request.set_preserves_comparison(preserves_comparison);
  request.set_min_epoch(min_epoch);
  attach_resumptions(request, resumptions);
  request.set_grant_id(quorum_->get_members()[member_index]->grant_id());
  *request.mutable_config() = quorum_->get_config();
  return endpoint_.call(get_address(member_index), request, extend_timeout(endpoint_, kListTimeout));
}

Task<Result<ExtentListing>> PeerMembers::list_extents(size_t member_index, VolumeId volume_id, BlockRange blocks,
                                                      uint64_t digest, const CommitState& commit_state) {
  proto::ListExtentsRequest request;
  *request.mutable_range() = make_range(member_index, volume_id, blocks);
  request.set_digest(digest);
  if (commit_state.has_aborted_writes()) *request.mutable_commit_state() = commit_state.to_message();
  const auto response =
      co_await endpoint_.call(get_address(member_index), request, extend_timeout(endpoint_, kListTimeout));
  if (!response.ok()) co_return response.status();
  std::optional<ExtentList> extents = decode_extents(to_bytes(response->extents()));
  if (!extents || (response->has_too_many_extents() && blocks.size() <= kMaxListedExtents)) {
    co_return absl::InternalError("malformed extent list from " + get_address(member_index));
  }
  co_return ExtentListing{response->is_equal(), response->has_too_many_extents(), *std::move(extents),
                          decode_array<std::vector<Version>>(to_bytes(response->reversible_versions()))};
}

Task<Result<proto::ConfirmExtentsRequest::Response>> PeerMembers::confirm_extents(size_t member_index,
                                                                                  VolumeId volume_id,
                                                                                  const ExtentList& extents) {
  proto::ConfirmExtentsRequest request;
  *request.mutable_range() = make_range(member_index, volume_id, kAllBlocks);
  request.set_extents(encode_extents(extents));
  return endpoint_.call(get_address(member_index), request, extend_timeout(endpoint_, kListTimeout));
}

Task<Result<store::BlockData>> PeerMembers::fetch_blocks(Member& receiver, size_t member_index, VolumeId volume_id,
                                                         BlockRange blocks) {
  proto::FetchBlocksRequest request;
  *request.mutable_range() = make_range(member_index, volume_id, blocks);
  co_await receiver.get_context().shaper.get_receive_pacer().wait_for_turn(
      {endpoint_.get_link(get_address(member_index)), blocks.size() * kBlockBytes,
       receiver.get_shaped_store().is_repair_urgent()});
  if (rpc::HostLink* host_link = endpoint_.get_host_link()) {
    co_await host_link->incoming.wait_for_turn(get_link_deadline(receiver, rpc::LinkShaper::kBackground));
    host_link->incoming.record_frame(blocks.size() * kBlockBytes);
  }
  const auto response =
      co_await endpoint_.call_for_data(get_address(member_index), request, extend_timeout(endpoint_, kFetchTimeout));
  if (!response.ok()) co_return response.status();
  const std::optional<ExtentList> extents = decode_extents(to_bytes(response->message.extents()));
  store::BlockData data{extents.value_or(ExtentList()), response->attached_data,
                        decode_array<BlockChecksums>(to_bytes(response->message.checksums()))};
  if (!extents || !is_intact(data, blocks)) {
    co_return absl::InternalError("blocks were damaged in transit from " + get_address(member_index));
  }
  co_return data;
}

store::BlockWrite make_extent_write(store::ObjectId object_id, const store::BlockData& data, BlockRange fetched_blocks,
                                    const Extent& extent) {
  if (extent.is_zero) return {object_id, extent.blocks, extent.version};
  return slice_write({object_id, fetched_blocks, extent.version, data.data, data.checksums}, extent.blocks);
}

}  // namespace fedpool::replication
