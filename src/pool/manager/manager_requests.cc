#include <algorithm>
#include <set>

#include "base/name_list.h"
#include "base/test_hooks.h"
#include "pool/manager/change_confirmation.h"
#include "pool/manager/manager.h"
#include "pool/manager/metadata_admission.h"
#include "pool/reconciler/shard_availability.h"
#include "pool/recovery/pool_rebuild.h"
#include "runtime/scoped_increment.h"

namespace fedpool::pool {
namespace {

constexpr size_t kCredentialKeyBytes = 32;
constexpr Duration kCapacityTimeout = 5s;
constexpr uint64_t kMaxAwaitedCopyBytes = 8 * kMiB;
constexpr Duration kMoveRequestLifetime = 3s;
// A gateway reports the end of an attachment at once, so its report may be on the way.
constexpr Duration kDetachmentTimeout = 1s;
constexpr Duration kDetachmentPollInterval = 20ms;
constexpr Duration kEvictionTimeout = 4s;
constexpr Duration kEvictionPollInterval = 100ms;
constexpr size_t kMaxListedNameCount = 8;

// A deletion between two steps may hide a volume.
Task<std::vector<std::string>> scan_narrow_volumes(ManagerContext& context, DeviceIops device_iops) {
  constexpr int kVolumesPerStep = 128;
  std::vector<std::string> names;
  for (int index = 0; index < context.state.get_snapshot().volumes_size(); index += kVolumesPerStep) {
    if (index > 0) co_await sleep_for(context.server.runtime, 200us);
    std::ranges::move(list_narrow_volumes(context.state, device_iops, index, kVolumesPerStep),
                      std::back_inserter(names));
  }
  co_return names;
}

void add_narrow_volume_warning(std::string& warning, const std::vector<std::string>& volume_names) {
  if (volume_names.empty()) return;
  warning += fmt::format(
      "{}these volumes have too few shards to take all of the new IOPS by themselves, and may then miss the p99: {}; "
      "copy such a volume to a new one, or give it --max-iops",
      warning.empty() ? "" : "; ", format_name_list(volume_names, kMaxListedNameCount));
}

}  // namespace

// A volume that is allocated right after its pool has grown should be striped over the new shards too.
Task<> Manager::wait_for_capacity() {
  const TimePoint deadline = context_.get_time() + kCapacityTimeout;
  const auto lacks_capacity = [&](const proto::ShardRecord& shard) {
    // Copying data may take hours.
    if (is_moving(shard) && context_.observations.estimate_used_bytes(shard) > kMaxAwaitedCopyBytes) return false;
    return get_held_bytes(shard) < get_amounts(context_.state.make_required_grant(shard.shard_index())).capacity_bytes;
  };
  while (std::ranges::any_of(context_.state.get_shards(), lacks_capacity) && context_.get_time() < deadline) {
    co_await context_.changed.wait_until(deadline);
  }
}

// A member that has not reported to this manager counts as the slowest of the others.
DeviceIops Manager::get_device_iops() const {
  std::optional<double> min_iops;
  for (const auto& [server_id, member] : context_.observations.members) {
    if (member.device_iops) min_iops = std::min(*member.device_iops, min_iops.value_or(*member.device_iops));
  }
  DeviceIops device_iops;
  for (const auto& [server_id, member] : context_.observations.members)
    device_iops.emplace_hint(device_iops.end(), server_id, member.device_iops.value_or(min_iops.value_or(0)));
  return device_iops;
}

Task<Status> Manager::commit_change(PoolLog::CommandFactory make_command) {
  const ReplicatedState& state = context_.state;
  while (state.get_phase() == proto::PoolHeader::CREATING) co_await context_.changed.wait();
  // A refusal is not committed, and so must not come from the outdated state of a deposed manager.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.group.confirm_leadership());
  bool awaits_eviction = false;
  bool awaits_shard_count = false;
  const auto make_checked_command = [&]() -> Result<proto::PoolCommand> {
    if (state.get_phase() == proto::PoolHeader::DELETING) {
      FEDPOOL_RETURN_IF_ERROR(lifecycle_.check_deletion_progress());
      return absl::NotFoundError("pool " + state.get_header().name() + " is deleted");
    }
    if (context_.needs_recovery()) return absl::UnavailableError("the pool is recovering from the loss of its quorum");
    Result<proto::PoolCommand> command = make_command();
    if (!command.ok()) return command;
    awaits_shard_count = !command->volumes().empty() && confirmed_shard_count_ < state.get_shards().size();
    if (awaits_shard_count) return absl::UnavailableError("the shard count is not confirmed");
    // A retry should see the space that another pool has freed since the last report.
    const auto request_report = [this](ServerId server_id) { sessions_.at(server_id).request_report(); };
    const Status status = check_metadata_space(context_, *command, request_report);
    awaits_eviction = !status.ok() && !context_.observations.evicted_servers.empty();
    FEDPOOL_RETURN_IF_ERROR(status);
    return command;
  };
  const TimePoint deadline = context_.get_time() + kEvictionTimeout;
  while (true) {
    std::optional<ScopedIncrement> queued_change(std::in_place, queued_change_count_);
    Status status = co_await context_.log.commit_command(make_checked_command);
    queued_change.reset();
    if (std::exchange(awaits_shard_count, false)) {
      const int shard_count = state.get_shards().size();
      FEDPOOL_CO_RETURN_IF_ERROR(co_await confirm_shard_count(context_));
      confirmed_shard_count_ = std::max(confirmed_shard_count_, shard_count);
      continue;
    }
    if (!std::exchange(awaits_eviction, false) || context_.get_time() >= deadline) co_return status;
    co_await sleep_for(context_.server.runtime, kEvictionPollInterval);
  }
}

Task<Confirmation> Manager::change_catalog(PoolLog::CommandFactory make_command, RackRequirement requirement) {
  const Status status = co_await commit_change(std::move(make_command));
  // A caller that repeats an unconfirmed change takes these refusals for its confirmation.
  if (status.ok() || absl::IsAlreadyExists(status) || absl::IsNotFound(status)) {
    // Waits for the changes that are queued now, so that one round of calls confirms them all.
    if (queued_change_count_ > 0)
      FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.log.commit_command([] { return proto::PoolCommand(); }));
    Confirmation confirmation = co_await confirm_catalog(context_, requirement);
    if (status.ok() || !confirmation.ok()) co_return confirmation;
  }
  co_return status;
}

ResponseTask<proto::AwaitCreationRequest> Manager::handle_request(proto::AwaitCreationRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await lifecycle_.wait_for_creation(request.request_id()));
  proto::AwaitCreationRequest::Response response;
  *response.mutable_response()->mutable_pool() = lifecycle_.make_pool_ref();
  response.mutable_response()->set_shard_count(context_.state.get_shards().size());
  co_return response;
}

Task<Status> Manager::wait_until_detached(std::optional<std::string> volume_name, bool is_deletion) {
  const ReplicatedState& state = context_.state;
  const proto::VolumeLayout* volume = volume_name ? state.find_volume(*volume_name) : nullptr;
  if (state.get_phase() != proto::PoolHeader::ACTIVE || (volume_name && volume == nullptr)) co_return absl::OkStatus();
  const std::optional<VolumeId> volume_id = volume_name ? std::optional(VolumeId{volume->volume_id()}) : std::nullopt;
  const TimePoint deadline = context_.get_time() + kDetachmentTimeout;
  for (;; co_await sleep_for(context_.server.runtime, kDetachmentPollInterval)) {
    if (volume_id && state.find_volume(*volume_id) == nullptr) co_return absl::OkStatus();
    const std::vector<proto::Attachment> attachments = gateways_.list_attachments(context_.get_time(), volume_id);
    if (attachments.empty() && context_.get_time() >= attachments_known_time_) {
      update_silent_majority();
      // During the silence, the caller's check of the quorum decides.
      if (has_silent_majority_ || !gateways_.has_unknown_attachments()) co_return absl::OkStatus();
      co_return absl::OutOfRangeError(fmt::format(
          "a client may have attached while a majority of a shard of pool {} was silent; repeat the command "
          "{} s after its return{}",
          state.get_header().name(), GatewayTable::kAttachmentLifetime / 1s,
          is_deletion ? ", or delete with --force" : ""));
    }
    if (attachments.empty() || context_.get_time() < deadline) continue;
    std::vector<std::string> names;
    std::ranges::transform(attachments, std::back_inserter(names), &proto::Attachment::gateway_name);
    const std::string& pool_name = state.get_header().name();
    co_return absl::FailedPreconditionError(fmt::format(
        "{} is attached on {}; disconnect its clients{}",
        volume_name ? fmt::format("volume {}/{}", pool_name, *volume_name) : "a volume of pool " + pool_name,
        format_name_list(names, kMaxListedNameCount), is_deletion ? ", or delete it with --force" : ""));
  }
}

ResponseTask<proto::ListAttachmentsRequest> Manager::handle_request(proto::ListAttachmentsRequest request) {
  proto::ListAttachmentsRequest::Response response;
  update_silent_majority();
  const bool may_omit_attachments = has_silent_majority_ || gateways_.has_unknown_attachments();
  const proto::VolumeLayout* volume = context_.state.find_volume(request.volume_name());
  if (volume != nullptr || request.volume_name().empty()) {
    const auto attachments = gateways_.list_attachments(
        context_.get_time(), volume != nullptr ? std::optional(VolumeId{volume->volume_id()}) : std::nullopt);
    response.mutable_attachments()->Add(attachments.begin(), attachments.end());
  }
  // A known attachment is worth more than an unknown list.
  response.set_is_complete(context_.get_time() >= attachments_known_time_ &&
                           (!may_omit_attachments || !response.attachments().empty()));
  co_return response;
}

ResponseTask<proto::DeleteVolumeRequest> Manager::handle_request(proto::DeleteVolumeRequest request) {
  const proto::VolumeLayout* volume = context_.state.find_volume(request.name());
  const uint32_t volume_id = volume != nullptr ? volume->volume_id() : 0;
  // The name may pass to another volume during the wait.
  if (!request.has_volume_id()) request.set_volume_id(volume_id);
  if (!request.is_forced() && volume_id != 0 && request.volume_id() == volume_id) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await check_deletion_quorum(context_));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_detached(request.name()));
  }
  if (snapshots_) co_await snapshots_->release_snapshots();
  const uint64_t unix_time_ms = context_.server.runtime.get_wall_time().time_since_epoch() / 1ms;
  const Confirmation confirmation = co_await change_catalog(
      [&] { return make_command(context_.state, request, unix_time_ms); }, RackRequirement::kReachableCopies);
  // The fence also tells the gateways that are still attached.
  volume = find_requested_volume(context_.state, request);
  if (confirmation.ok() && volume != nullptr && volume->has_retention())
    FEDPOOL_CO_RETURN_IF_ERROR(co_await fence_volume(*volume));
  co_return make_response<proto::DeleteVolumeRequest>(confirmation);
}

ResponseTask<proto::DeletePoolRequest> Manager::handle_request(proto::DeletePoolRequest request) {
  if (!request.is_forced() && context_.state.get_phase() == proto::PoolHeader::ACTIVE) {
    const Status quorum_status = co_await check_deletion_quorum(context_);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_detached(std::nullopt));
    FEDPOOL_CO_RETURN_IF_ERROR(quorum_status);
    const auto& volumes = context_.state.get_snapshot().volumes();
    if (const auto retained = std::ranges::find_if(volumes, &proto::VolumeLayout::has_retention);
        retained != volumes.end()) {
      co_return absl::FailedPreconditionError(
          fmt::format("pool {} retains the deleted volume {}; delete that for good, or delete the pool with --force",
                      context_.state.get_header().name(), retained->name()));
    }
  }
  if (snapshots_) co_await snapshots_->release_snapshots();
  co_return make_response<proto::DeletePoolRequest>(co_await lifecycle_.delete_pool());
}

ResponseTask<proto::ResolveNamesRequest> Manager::handle_request(proto::ResolveNamesRequest request) {
  const ReplicatedState& state = context_.state;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change([] { return proto::PoolCommand(); }));
  proto::ResolveNamesRequest::Response response;
  if (const auto* volume = state.find_volume(request.volume_name())) response.set_volume_id(volume->volume_id());
  if (const proto::PoolCredential* credential = state.find_credential(request.credential_identity())) {
    response.set_credential_key(credential->key());
  }
  response.set_target_change_count(state.get_header().target_change_count());
  co_return response;
}

ResponseTask<proto::SetPoolTargetRequest> Manager::handle_request(proto::SetPoolTargetRequest request) {
  const auto choose_shard_count = [this](const proto::PoolTarget& target) -> uint32_t {
    // Another voter may have a smaller metadata map than this server.
    const uint64_t max_shard_count =
        std::ranges::count_if(context_.state.get_shards(), &proto::ShardRecord::has_config) +
        std::min(context_.group.get_free_bytes(), get_free_record_bytes(context_.state)) / kMetadataBytesPerShard;
    return std::clamp<uint64_t>(max_shard_count, 1, context_.server.choose_shard_count(target));
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await commit_change([&] { return make_command(context_.state, request, choose_shard_count); }));
  update_target_p99();
  proto::SetPoolTargetRequest::Response response;
  *response.mutable_target() = context_.state.get_target();
  if (request.is_dry_run()) {
    *response.mutable_target() = merge_target(response.target(), request);
    co_return response;
  }
  for (auto& [server_id, member] : context_.observations.members) member.rejections.clear();
  for (ShardProgress& progress : context_.observations.shards) progress.replica_auctions = {};
  // A request without an identifier only reads the target.
  if (request.request_id() == 0) co_return response;
  Confirmation confirmation = co_await confirm_catalog(context_);
  if (confirmation.ok() && request.has_iops())
    add_narrow_volume_warning(*confirmation, co_await scan_narrow_volumes(context_, get_device_iops()));
  co_return make_response<proto::SetPoolTargetRequest>(confirmation, std::move(response));
}

ResponseTask<proto::RecoverPoolRequest> Manager::handle_request(proto::RecoverPoolRequest request) {
  const std::set<ServerId> lost_ids = membership::to_server_ids(request.lost_server_ids());
  FEDPOOL_CO_RETURN_IF_ERROR(context_.server.membership.check_fenced(lost_ids));
  if (context_.needs_recovery())
    FEDPOOL_CO_RETURN_IF_ERROR(co_await merge_member_layouts(context_, request.recovery()));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_reports());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_lost_members(context_, request.recovery(), lost_ids));
  if (snapshots_) FEDPOOL_CO_RETURN_IF_ERROR(co_await snapshots_->expire_damaged_snapshots());
  co_return proto::RecoverPoolRequest::Response();
}

ResponseTask<proto::IssueCredentialRequest> Manager::handle_request(proto::IssueCredentialRequest request) {
  std::array<uint8_t, kCredentialKeyBytes> key{};
  context_.server.runtime.fill_secure_random(key);
  proto::PoolCredential credential;
  credential.set_identity(request.identity());
  credential.set_key(key.data(), key.size());
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await commit_change([&] { return make_credential_command(context_.state, credential); }));
  proto::IssueCredentialRequest::Response response;
  const proto::PoolCredential* issued = context_.state.find_credential(request.identity());
  if (issued == nullptr) co_return absl::AbortedError("a concurrent request has revoked the credential");
  *response.mutable_credential() = *issued;
  const Confirmation confirmation = co_await confirm_catalog(context_);
  co_return make_response<proto::IssueCredentialRequest>(confirmation, std::move(response));
}

ResponseTask<proto::ReportMemberRequest> Manager::handle_request(proto::ReportMemberRequest request) {
  const proto::MemberReport& report = request.report();
  proto::ReportMemberRequest::Response response;
  response.set_manager_address(context_.server.get_local_server().address());
  // No grant of a fenced server is disowned, because its disk may have the only copies of writes.
  if (context_.server.membership.is_fenced(get_server_id(report.server()))) co_return response;
  if (context_.needs_recovery()) co_return response;
  if (const auto session = sessions_.find(get_server_id(report.server())); session != sessions_.end()) {
    session->second.apply_report(report);
  }
  if (find_unknown_grants(report).empty()) co_return response;

  // Every intent is committed before its award. So a grant that is still unknown after the confirmation was dropped.
  if (!FEDPOOL_PLANTED_BUG("pool.disown_without_confirmation")) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.group.confirm_leadership());
  }
  for (const uint64_t grant_id : find_unknown_grants(report)) response.add_disowned_grant_ids(grant_id);
  *response.mutable_stamp() = context_.log.get_stamp();
  co_return response;
}

std::vector<uint64_t> Manager::find_unknown_grants(const proto::MemberReport& report) const {
  const auto& shards = context_.state.get_shards();
  const auto is_known = [&](const proto::Grant& grant) {
    if (grant.shard_index() >= static_cast<uint32_t>(shards.size())) return false;
    const auto& records = shards[grant.shard_index()].grants();
    return std::any_of(records.begin(), records.end(),
                       [&](const auto& record) { return record.grant().grant_id() == grant.grant_id(); });
  };
  std::vector<uint64_t> grant_ids;
  for (const proto::GrantReport& grant : report.grants()) {
    if (!is_known(grant.grant())) grant_ids.push_back(grant.grant().grant_id());
  }
  return grant_ids;
}

ResponseTask<proto::MoveGrantRequest> Manager::handle_request(proto::MoveGrantRequest request) {
  MoveRequest move{.expiry_time = context_.get_time() + kMoveRequestLifetime,
                   .may_borrow_capacity = request.may_borrow_capacity()};
  if (request.has_destination()) {
    move.cause = request.is_repacking() ? proto::MOVE_CAUSE_REPACKING : proto::MOVE_CAUSE_REBALANCE;
    move.destination = request.destination();
  } else if (request.is_overloaded()) {
    move.cause = proto::MOVE_CAUSE_OVERLOAD;
  }
  context_.observations.move_requests[GrantId{request.grant_id()}] = std::move(move);
  notify_grant_change(GrantId{request.grant_id()});
  co_return proto::MoveGrantRequest::Response();
}

ResponseTask<proto::ReduceGrantsRequest> Manager::handle_request(proto::ReduceGrantsRequest request) {
  Observations& observations = context_.observations;
  const auto entry = observations.members.find(ServerId{request.server_id()});
  if (entry == observations.members.end()) co_return proto::ReduceGrantsRequest::Response();
  MemberView& member = entry->second;
  const TimePoint expiry_time = context_.get_time() + kMoveRequestLifetime;
  if (request.should_return_provisional()) member.reclaim_end_time = expiry_time;
  for (const uint64_t grant_id : request.shifted_grant_ids()) {
    if (member.grants.contains(GrantId{grant_id})) observations.read_shift_requests[GrantId{grant_id}] = expiry_time;
  }
  context_.notify_server_change(entry->first);
  co_return proto::ReduceGrantsRequest::Response();
}

}  // namespace fedpool::pool
