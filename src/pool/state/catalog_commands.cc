#include "pool/state/catalog_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/credential_identity.h"
#include "base/names.h"
#include "base/quantity.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/rollback_commands.h"
#include "pool/snapshots/snapshot_commands.h"
#include "pool/state/labels.h"
#include "pool/state/retention.h"
#include "pool/state/shard_plan.h"
#include "pool/state/shard_queries.h"
#include "pool/state/validation.h"
#include "pool/state/volume_allocation.h"
#include "pool/state/writer_commands.h"
#include "replication/volume_layout.h"
#include "shaper/write_cost.h"

namespace fedpool::pool {
namespace {

constexpr int kRetainedRequestCount = 64;

proto::PoolCommand make_header_command(const ReplicatedState& state, std::string kind, std::string message) {
  proto::PoolCommand command;
  *command.mutable_header() = state.get_header();
  add_event(command, std::move(kind), std::move(message));
  return command;
}

size_t count_planned_shards(const proto::ShardPlan& plan) {
  return plan.capacity_bytes_size() - std::count(plan.capacity_bytes().begin(), plan.capacity_bytes().end(), 0);
}

// Returns, by shard_index, the capacity that is held but not allocated.
std::vector<uint64_t> get_free_bytes(const ReplicatedState& state, bool may_exceed_plan = false) {
  std::vector<uint64_t> free_bytes;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    const uint64_t usable_bytes = std::min(
        get_held_bytes(shard), may_exceed_plan ? UINT64_MAX : state.get_plan().capacity_bytes(shard.shard_index()));
    free_bytes.push_back(usable_bytes - std::min(usable_bytes, state.get_allocated_bytes()[shard.shard_index()]));
  }
  return free_bytes;
}

Status check_free_space(const ReplicatedState& state, uint64_t added_bytes, uint64_t held_bytes) {
  const uint64_t capacity_bytes = round_up(state.get_target().capacity_bytes(), kBlockBytes);
  const uint64_t spare_bytes = capacity_bytes - std::min(capacity_bytes, state.get_volume_bytes());
  if (added_bytes > spare_bytes) {
    return absl::ResourceExhaustedError(fmt::format(
        "the volume needs {} more, but pool {} has {} of its capacity of {} unallocated; raise the pool's --capacity",
        format_size(added_bytes), state.get_header().name(), format_size(spare_bytes), format_size(capacity_bytes)));
  }
  if (added_bytes <= held_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the volume needs {} more, but pool {} holds grants for only {} of its unallocated capacity; `pool "
                  "show` names the shortfall, or the moves that must end first",
                  format_size(added_bytes), state.get_header().name(), format_size(held_bytes)));
}

Status check_free_addresses(const ReplicatedState& state, uint64_t added_bytes, uint64_t addressable_bytes) {
  if (added_bytes <= addressable_bytes) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the volume needs {} more, but would exceed 16 TiB in the shards that have it; raise the --capacity "
                  "of pool {} by {}",
                  format_size(added_bytes), state.get_header().name(), format_size(added_bytes - addressable_bytes)));
}

// Returns, by shard_index, the allocated bytes once `volume` is created or has replaced its stored layout.
std::vector<uint64_t> compute_allocated_bytes(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  std::vector<uint64_t> allocated_bytes = state.get_allocated_bytes();
  std::vector<uint64_t> stored_bytes(allocated_bytes.size());
  if (const auto* stored = state.find_volume(VolumeId{volume.volume_id()})) add_allocated_bytes(*stored, stored_bytes);
  add_allocated_bytes(volume, allocated_bytes);
  std::ranges::transform(allocated_bytes, stored_bytes, allocated_bytes.begin(), std::minus());
  return allocated_bytes;
}

// Returns, by shard_index, the capacity that the objects need once `volume` is created or has grown.
std::vector<uint64_t> compute_object_capacities(const ReplicatedState& state, const proto::VolumeLayout& volume) {
  std::vector<uint64_t> stored_bytes(state.get_shards().size());
  if (const auto* stored = state.find_volume(VolumeId{volume.volume_id()})) add_allocated_bytes(*stored, stored_bytes);
  std::vector<uint64_t> byte_counts(stored_bytes.size());
  add_allocated_bytes(volume, byte_counts);
  for (size_t index = 0; index < byte_counts.size(); ++index) {
    const bool is_new_object = byte_counts[index] > 0 && stored_bytes[index] == 0;
    byte_counts[index] = compute_object_capacity(state.get_object_counts()[index] + (is_new_object ? 1 : 0));
  }
  return byte_counts;
}

// The manager resizes the grants after a command with a plan, so it needs one if the objects of `volume` decide a size.
void maybe_repeat_plan(const ReplicatedState& state, const proto::VolumeLayout& volume, proto::PoolCommand& command) {
  const std::vector<uint64_t> capacities = compute_object_capacities(state, volume);
  if (!command.has_plan() && !std::ranges::equal(capacities, state.get_plan().capacity_bytes(), std::less_equal()))
    *command.mutable_plan() = state.get_plan();
}

Status check_object_capacity(const ReplicatedState& state, const proto::PoolCommand& command) {
  const std::vector<uint64_t> capacities = compute_object_capacities(state, command.volumes(0));
  uint64_t missing_bytes = 0;
  for (const auto& [index, excess_bytes] : compute_excess_bytes(state, command)) {
    missing_bytes += capacities[index] - std::min(capacities[index], get_held_bytes(state.get_shards()[index]));
  }
  if (missing_bytes == 0) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("pool {} needs {} more capacity to index its volumes, which take at least {} in each of their "
                  "shards, but its servers are sold out; delete volumes or pools, or add servers",
                  state.get_header().name(), format_size(missing_bytes), format_size(compute_object_capacity(2))));
}

// Adds the grown volume to `command`, and raises the capacity of shards whose free space was less than a stripe.
Status add_grown_volume(const ReplicatedState& state, const DeviceIops& device_iops, proto::VolumeLayout volume,
                        uint64_t size_bytes, proto::PoolCommand& command) {
  std::vector<uint64_t> free_bytes = get_free_bytes(state);
  const uint64_t added_bytes = size_bytes - volume.size_bytes();
  // The shards keep the capacity of the previous target while the new shards lack theirs.
  const bool may_exceed_plan =
      state.get_header().has_previous_target() && std::reduce(free_bytes.begin(), free_bytes.end()) < added_bytes;
  if (may_exceed_plan) free_bytes = get_free_bytes(state, may_exceed_plan);
  FEDPOOL_RETURN_IF_ERROR(check_free_space(state, added_bytes, std::reduce(free_bytes.begin(), free_bytes.end())));
  free_bytes = limit_to_free_addresses(volume, std::move(free_bytes));
  FEDPOOL_RETURN_IF_ERROR(check_free_addresses(state, added_bytes, std::reduce(free_bytes.begin(), free_bytes.end())));
  grow_volume(volume, size_bytes, select_volume_shards(state, device_iops, volume, added_bytes, std::move(free_bytes)));
  std::vector<uint64_t> allocated_bytes = compute_allocated_bytes(state, volume);
  for (size_t index = 0; index < allocated_bytes.size(); ++index) {
    const uint64_t required_bytes = allocated_bytes[index];
    if (required_bytes <= state.get_plan().capacity_bytes(index)) continue;
    if (!command.has_plan()) *command.mutable_plan() = state.get_plan();
    command.mutable_plan()->set_capacity_bytes(index, required_bytes);
  }
  if (may_exceed_plan) {
    for (size_t index = 0; index < allocated_bytes.size(); ++index) {
      if (state.get_plan().capacity_bytes(index) > 0)
        allocated_bytes[index] = std::max(allocated_bytes[index], kBlockBytes);
    }
    *command.mutable_plan() = plan_shards(state.get_target().capacity_bytes(), count_planned_shards(state.get_plan()),
                                          std::move(allocated_bytes));
  }
  maybe_repeat_plan(state, volume, command);
  replication::compact_volume(*command.add_volumes() = std::move(volume));
  return absl::OkStatus();
}

// A raised capacity first completes the last stripes of the volumes, so that each volume can grow within the grants.
std::vector<uint64_t> compute_reserved_bytes(const ReplicatedState& state, uint64_t capacity_bytes) {
  std::vector<uint64_t> reserved_bytes = state.get_allocated_bytes();
  if (capacity_bytes <= state.get_target().capacity_bytes()) return reserved_bytes;
  for (const auto& volume : state.get_snapshot().volumes()) add_unused_stripe_bytes(volume, reserved_bytes);
  const bool is_within_capacity = std::reduce(reserved_bytes.begin(), reserved_bytes.end()) <= capacity_bytes;
  return is_within_capacity ? reserved_bytes : state.get_allocated_bytes();
}

Result<uint64_t> round_volume_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxCapacityBytes) return round_up(size_bytes, kBlockBytes);
  return absl::InvalidArgumentError(fmt::format("--size must be above 0 and at most {}, but is {}",
                                                format_size(kMaxCapacityBytes), format_size(size_bytes)));
}

// `limits` is a target or a volume.
void merge_limits(auto& limits, const auto& change) {
  if (change.has_max_iops()) limits.set_max_iops(change.max_iops());
  if (change.has_max_bandwidth()) limits.set_max_bandwidth(change.max_bandwidth());
}

Status apply_settings(const ReplicatedState& state, proto::VolumeLayout& volume,
                      const proto::VolumeSettings& settings) {
  if (settings.has_is_exclusive()) set_exclusive(state, volume, settings.is_exclusive());
  merge_limits(volume, settings);
  FEDPOOL_RETURN_IF_ERROR(merge_labels(*volume.mutable_labels(), settings.labels()));
  return validate_limits(volume.max_iops(), volume.max_bandwidth());
}

bool differs_only_in_limits(proto::PoolTarget target, const proto::PoolTarget& other) {
  target.set_max_iops(other.max_iops());
  target.set_max_bandwidth(other.max_bandwidth());
  return target.SerializeAsString() == other.SerializeAsString();
}

}  // namespace

bool is_request_applied(const ReplicatedState& state, uint64_t request_id) {
  const auto& request_ids = state.get_header().request_ids();
  return request_id != 0 && std::count(request_ids.begin(), request_ids.end(), request_id) > 0;
}

void record_request(proto::PoolCommand& command, uint64_t request_id) {
  auto& request_ids = *command.mutable_header()->mutable_request_ids();
  request_ids.Add(request_id);
  if (request_ids.size() > kRetainedRequestCount) request_ids.erase(request_ids.begin());
}

Status make_missing_volume_error(const ReplicatedState& state, const std::string& name) {
  return absl::NotFoundError(fmt::format("volume {}/{} does not exist", state.get_header().name(), name));
}

std::string format_limits(uint64_t max_iops, uint64_t max_bandwidth) {
  if (max_iops == 0 && max_bandwidth == 0) return "no limits";
  return fmt::format("at most {}{}{}", max_iops > 0 ? format_count(max_iops) + " IOPS" : "",
                     max_iops > 0 && max_bandwidth > 0 ? " and " : "",
                     max_bandwidth > 0 ? format_size(max_bandwidth) + "/s" : "");
}

std::map<uint32_t, uint64_t> compute_excess_bytes(const ReplicatedState& state, const proto::PoolCommand& command) {
  std::map<uint32_t, uint64_t> excess_bytes;
  for (const proto::VolumeLayout& volume : command.volumes()) {
    const std::vector<uint64_t> allocated_bytes = compute_allocated_bytes(state, volume);
    const std::vector<uint64_t> object_capacities = compute_object_capacities(state, volume);
    for (const proto::ShardRecord& shard : state.get_shards()) {
      const uint32_t index = shard.shard_index();
      const uint64_t held_bytes = get_held_bytes(shard);
      const uint64_t required_bytes = std::max(allocated_bytes[index], object_capacities[index]);
      if (required_bytes > std::max(held_bytes, state.get_min_grant_bytes(index)))
        excess_bytes[index] = required_bytes - held_bytes;
    }
  }
  return excess_bytes;
}

proto::PoolTarget merge_target(proto::PoolTarget target, const proto::SetPoolTargetRequest& request) {
  if (request.has_capacity_bytes()) target.set_capacity_bytes(request.capacity_bytes());
  if (request.has_iops()) target.set_iops(request.iops());
  if (request.has_p99_us()) target.set_p99_us(request.p99_us());
  if (request.has_copies()) target.set_copies(request.copies());
  if (request.has_write_percent()) target.set_write_percent(request.write_percent());
  if (request.has_request_bytes()) target.set_request_bytes(shaper::encode_request_bytes(request.request_bytes()));
  merge_limits(target, request);
  if (request.has_snapshot_limit_bytes()) target.set_snapshot_limit_bytes(request.snapshot_limit_bytes());
  return target;
}

Result<proto::PoolCommand> make_target_command(const ReplicatedState& state, const proto::PoolTarget& target,
                                               uint32_t ideal_shard_count) {
  if (target.SerializeAsString() == state.get_target().SerializeAsString()) return proto::PoolCommand();
  if (round_up(target.capacity_bytes(), kBlockBytes) < state.get_volume_bytes()) {
    return absl::FailedPreconditionError(fmt::format(
        "--capacity {} is below the {} that the volumes of pool {} take; delete a volume first",
        format_size(target.capacity_bytes()), format_size(state.get_volume_bytes()), state.get_header().name()));
  }
  proto::PoolCommand command = make_header_command(
      state, "target_changed",
      fmt::format(
          "the target is {}, {} IOPS, p99 {}, {} copies, {}% writes, requests of {}{}, {}",
          format_size(target.capacity_bytes()), format_count(target.iops()), format_duration(target.p99_us() * 1us),
          target.copies(), target.write_percent(), format_size(shaper::get_request_bytes(target.request_bytes())),
          target.snapshot_limit_bytes() == 0 ? "" : ", snapshots up to " + format_size(target.snapshot_limit_bytes()),
          format_limits(target.max_iops(), target.max_bandwidth())));
  proto::PoolHeader& header = *command.mutable_header();
  *header.mutable_target() = target;
  header.set_target_change_count(header.target_change_count() + 1);
  if (differs_only_in_limits(target, state.get_target())) return command;
  if (!header.has_previous_target()) *header.mutable_previous_target() = state.get_target();
  *command.mutable_plan() =
      plan_shards(target.capacity_bytes(), ideal_shard_count,
                  get_min_shard_bytes(state, compute_reserved_bytes(state, target.capacity_bytes())));
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::SetPoolTargetRequest& request,
                                        const std::function<uint32_t(const proto::PoolTarget&)>& choose_shard_count) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  const proto::PoolTarget target = merge_target(state.get_target(), request);
  FEDPOOL_RETURN_IF_ERROR(validate_target(target));
  Result<proto::PoolCommand> command = make_target_command(state, target, choose_shard_count(target));
  FEDPOOL_RETURN_IF_ERROR(command.status());
  if (!request.labels().empty()) {
    if (!command->has_header()) command = make_header_command(state, "labels_changed", "the labels have changed");
    command->mutable_header()->set_target_change_count(state.get_header().target_change_count() + 1);
    FEDPOOL_RETURN_IF_ERROR(merge_labels(*command->mutable_header()->mutable_labels(), request.labels()));
  }
  if (!command->has_header() || request.is_dry_run()) return proto::PoolCommand();
  if (request.has_target_change_count() && request.target_change_count() != state.get_header().target_change_count()) {
    return absl::AbortedError(fmt::format(
        "another request has changed the target of pool {} meanwhile; check the target", state.get_header().name()));
  }
  record_request(*command, request.request_id());
  return command;
}

Result<proto::PoolCommand> make_credential_command(const ReplicatedState& state,
                                                   const proto::PoolCredential& credential) {
  const std::string& pool_name = state.get_header().name();
  const std::string& identity = credential.identity();
  if (get_identity_pool_name(identity) != pool_name) {
    return absl::InvalidArgumentError(fmt::format("a credential's identity must be {0} or {0}+LABEL", pool_name));
  }
  if (identity != pool_name) FEDPOOL_RETURN_IF_ERROR(validate_name(get_identity_label(identity)));
  if (state.find_credential(identity) != nullptr) return proto::PoolCommand();
  if (state.get_snapshot().credentials_size() >= kMaxCredentialCount) {
    return absl::ResourceExhaustedError(
        fmt::format("pool {} has the maximum of {} credentials", pool_name, kMaxCredentialCount));
  }
  proto::PoolCommand command = make_header_command(state, "credential_issued", "issued credential " + identity);
  *command.add_credentials() = credential;
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::RevokeCredentialRequest& request) {
  const proto::PoolCredential* credential = state.find_credential(request.identity());
  if (credential == nullptr || (request.has_key() && request.key() != credential->key())) {
    return absl::NotFoundError(
        fmt::format("pool {} has no credential {}", state.get_header().name(), request.identity()));
  }
  proto::PoolCommand command =
      make_header_command(state, "credential_revoked", "revoked credential " + request.identity());
  command.add_revoked_identities(request.identity());
  return command;
}

proto::PoolCommand make_deletion_command(const ReplicatedState& state, const Status& failure) {
  if (state.get_phase() == proto::PoolHeader::DELETING) return {};
  proto::PoolCommand command = make_header_command(
      state, "pool_deleted", failure.ok() ? "the pool is deleted" : "the creation failed: " + get_message(failure));
  proto::PoolHeader& header = *command.mutable_header();
  header.set_phase(proto::PoolHeader::DELETING);
  header.set_failure_code(failure.raw_code());
  header.set_failure_message(get_message(failure));
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::CreateVolumeRequest& request,
                                        bool can_raise_grants, const DeviceIops& device_iops) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  FEDPOOL_RETURN_IF_ERROR(validate_name(request.name()));
  const Result<uint64_t> size_bytes = round_volume_size(request.size_bytes());
  FEDPOOL_RETURN_IF_ERROR(size_bytes.status());
  const proto::PoolHeader& header = state.get_header();
  if (const proto::VolumeLayout* existing = state.find_volume(request.name())) {
    FEDPOOL_RETURN_IF_ERROR(check_not_retained(header.name(), *existing));
    return absl::AlreadyExistsError(fmt::format("volume {}/{} already exists", header.name(), request.name()));
  }
  if (state.get_snapshot().volumes_size() >= kMaxVolumeCount) {
    return absl::ResourceExhaustedError(
        fmt::format("pool {} has the maximum of {} volumes", header.name(), format_count(kMaxVolumeCount)));
  }
  proto::VolumeLayout volume;
  volume.set_volume_id(header.next_volume_id());
  volume.set_name(request.name());
  if (header.target().is_encrypted()) volume.set_key_check(0);
  FEDPOOL_RETURN_IF_ERROR(apply_settings(state, volume, request.settings()));
  volume.set_stripe_blocks(
      choose_stripe_bytes(*size_bytes, header.target().capacity_bytes(), count_planned_shards(state.get_plan())) /
      kBlockBytes);
  std::string message = fmt::format("created volume {} with {}", request.name(), format_size(*size_bytes));
  if (request.has_source()) {
    const Result<proto::VolumeSource> source = resolve_source(state, request.source(), *size_bytes);
    FEDPOOL_RETURN_IF_ERROR(source.status());
    *volume.mutable_source() = *source;
    message += fmt::format(" as a clone of {}/{}@{}", source->pool_id() != 0 ? source->pool_name() : header.name(),
                           source->volume_name(), source->snapshot_name());
  }
  proto::PoolCommand command = make_header_command(state, "volume_created", std::move(message));
  command.mutable_header()->set_next_volume_id(header.next_volume_id() + 1);
  record_request(command, request.request_id());
  // Stripes of one block always fit the free bytes, but smaller stripes never need fewer objects.
  for (;; volume.set_stripe_blocks(volume.stripe_blocks() / 2)) {
    proto::PoolCommand candidate = command;
    FEDPOOL_RETURN_IF_ERROR(add_grown_volume(state, device_iops, volume, *size_bytes, candidate));
    if (can_raise_grants || compute_excess_bytes(state, candidate).empty()) return candidate;
    FEDPOOL_RETURN_IF_ERROR(check_object_capacity(state, candidate));
  }
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::ResizeVolumeRequest& request,
                                        bool can_raise_grants, const DeviceIops& device_iops) {
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), *volume));
  const Result<uint64_t> size_bytes = round_volume_size(request.size_bytes());
  FEDPOOL_RETURN_IF_ERROR(size_bytes.status());
  if (*size_bytes < volume->size_bytes()) {
    return absl::FailedPreconditionError(fmt::format(
        "volume {}/{} cannot shrink from {} to {}: that would discard data; copy it to a smaller volume, then delete "
        "it",
        state.get_header().name(), request.name(), format_size(volume->size_bytes()), format_size(*size_bytes)));
  }
  proto::PoolCommand command;
  const proto::VolumeLayout addressable = replication::find_addressable_prefix(*volume).value_or(*volume);
  if (*size_bytes == addressable.size_bytes()) return command;
  FEDPOOL_RETURN_IF_ERROR(check_no_rollback(state.get_header().name(), *volume));
  add_event(command, "volume_resized",
            fmt::format("resized volume {} to {}", request.name(), format_size(*size_bytes)));
  FEDPOOL_RETURN_IF_ERROR(add_grown_volume(state, device_iops, addressable, *size_bytes, command));
  FEDPOOL_RETURN_IF_ERROR(fit_live_range(state, *command.mutable_volumes(0)));
  if (can_raise_grants || compute_excess_bytes(state, command).empty()) return command;
  FEDPOOL_RETURN_IF_ERROR(check_object_capacity(state, command));
  return absl::ResourceExhaustedError(
      fmt::format("the volume's stripes of {} do not fit the free fragments of pool {}, whose servers are sold out; "
                  "raise the pool's --capacity, or choose a smaller --size",
                  format_size(volume->stripe_blocks() * kBlockBytes), state.get_header().name()));
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::SetVolumeRequest& request) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  const proto::VolumeLayout* stored = find_requested_volume(state, request);
  if (stored == nullptr) return make_missing_volume_error(state, request.name());
  FEDPOOL_RETURN_IF_ERROR(check_not_retained(state.get_header().name(), *stored));
  if (request.settings().ByteSizeLong() == 0) return proto::PoolCommand();
  proto::VolumeLayout volume = *stored;
  FEDPOOL_RETURN_IF_ERROR(apply_settings(state, volume, request.settings()));
  proto::PoolCommand command = make_header_command(
      state, "volume_changed",
      fmt::format("volume {} {}has {}", request.name(), volume.has_exclusive() ? "is exclusive, and " : "",
                  format_limits(volume.max_iops(), volume.max_bandwidth())));
  *command.add_volumes() = std::move(volume);
  record_request(command, request.request_id());
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::DeleteVolumeRequest& request,
                                        uint64_t unix_time_ms) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  FEDPOOL_RETURN_IF_ERROR(check_no_hold(state, *volume));
  FEDPOOL_RETURN_IF_ERROR(check_no_clone(state, *volume));
  proto::PoolCommand command;
  if (request.retention_ms() == 0) {
    command = make_header_command(state, "volume_deleted", "deleted volume " + request.name());
    command.add_deleted_volume_ids(volume->volume_id());
    maybe_repeat_plan(state, *volume, command);
  } else {
    FEDPOOL_RETURN_IF_ERROR(validate_retention(request.retention_ms()));
    command = make_header_command(state, "volume_retained",
                                  fmt::format("deleted volume {}, which can be restored for {}", request.name(),
                                              format_retention(request.retention_ms())));
    proto::VolumeRetention& retention = *(*command.add_volumes() = *volume).mutable_retention();
    retention.set_revision(state.get_snapshot().revision() + 1);
    retention.set_remaining_ms(request.retention_ms());
    retention.set_deletion_unix_ms(unix_time_ms);
  }
  if (request.request_id() != 0) record_request(command, request.request_id());
  return command;
}

Result<proto::PoolCommand> make_command(const ReplicatedState& state, const proto::RestoreVolumeRequest& request) {
  if (is_request_applied(state, request.request_id())) return proto::PoolCommand();
  const proto::VolumeLayout* volume = find_requested_volume(state, request);
  if (volume == nullptr) return make_missing_volume_error(state, request.name());
  // The request is recorded in any case, so that a late copy of it cannot undo a later deletion.
  proto::PoolCommand command;
  *command.mutable_header() = state.get_header();
  record_request(command, request.request_id());
  if (!volume->has_retention()) return command;
  (*command.add_volumes() = *volume).clear_retention();
  add_event(command, "volume_restored", "restored volume " + request.name());
  return command;
}

}  // namespace fedpool::pool
