#include "pool/manager/lifecycle.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "base/stop_point.h"
#include "base/test_hooks.h"
#include "pool/manager/layout_collection.h"
#include "pool/manager/pool_status.h"
#include "pool/snapshots/snapshot_commands.h"
#include "pool/state/catalog_commands.h"
#include "rpc/call_errors.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

using proto::PoolHeader;

// Keeps a registration small enough for a directory that is short of space to accept it.
constexpr size_t kMaxRegistrationBytes = 7 * kKiB;
// Of all pools, if there is one pool per server.
constexpr uint64_t kMaxRegisteredMemberCount = 16384;
// A creation waits this long for all of its voters, and longer only for the second one.
constexpr Duration kVoterTimeout = 3s;
// Each silent candidate costs one failure detection.
constexpr Duration kSecondVoterTimeout = 21s;
constexpr int kMaxRegistrationAttemptCount = 3;
constexpr double kMaxFleetRegistrationsPerSecond = 1000;
// The comparison visits every member, and a repair causes thousands of changes a second.
constexpr Duration kRegistrationBatchDelay = 20ms;
constexpr Duration kRegistrationCheckInterval = 5s;
constexpr Duration kPlacementTimeout = 20s;
// Concurrent creations can make one auction miss, so a creation fails only after several.
constexpr uint32_t kMaxCreationMissCount = 4;
constexpr Duration kReleaseTimeout = 5s;
constexpr Duration kConfirmationRetryDelay = 500ms;
// The group outlives the deletion by this, so that a retried request still gets the outcome.
constexpr Duration kGroupRetentionTime = 1s;
constexpr size_t kTombstoneWindowSize = 64;

constexpr const char* kSkipEventKind = "identifiers_skipped";

// Whether this process has started without a host record that matches its disk, as after the restore of a cluster.
bool may_be_restored(const ServerContext& server) {
  const proto::DiskEvidence& evidence = server.disk_evidence;
  return server.restart_time != TimePoint::min() &&
         (evidence.is_confirmed() ||
          (evidence.continued_incarnations_size() == 1 && evidence.matched_incarnations().empty()));
}

// Skips the identifiers of the volumes and snapshots that may have been created since the backup. The numbers are
// random, because one backup can be restored twice.
proto::PoolCommand make_skip_command(const ReplicatedState& state, Random& random) {
  constexpr uint64_t kMinVolumeCount = 1 << 20;
  // Far below what a rebuild skips, because this command may be among the commits that it loses.
  constexpr uint64_t kMinRevisionCount = uint64_t{1} << 28;
  proto::PoolCommand command;
  command.set_skipped_revision_count(kMinRevisionCount + random.draw_below(kMinRevisionCount));
  const uint32_t next_volume_id = state.get_header().next_volume_id();
  const uint64_t volume_count = kMinVolumeCount + random.draw_below(kMinVolumeCount);
  (*command.mutable_header() = state.get_header())
      .set_next_volume_id(next_volume_id + std::min<uint64_t>(volume_count, (UINT32_MAX - next_volume_id) / 1024));
  add_event(command, kSkipEventKind, "skipped volume and snapshot IDs, because the disks may be from a backup");
  return command;
}

// Whether any manager has done so since the start of this process.
bool has_skipped_identifiers(const ManagerContext& context) {
  const auto start_time = context.server.runtime.get_wall_time() - (context.get_time() - context.server.restart_time);
  return std::ranges::any_of(context.state.get_snapshot().events(), [&](const proto::PoolEvent& event) {
    return event.kind() == kSkipEventKind &&
           std::cmp_greater(event.unix_time_ms(), start_time.time_since_epoch() / 1ms);
  });
}

}  // namespace

Task<> Lifecycle::start_managing() {
  while (context_.needs_recovery()) co_await context_.changed.wait();
  if (is_in_phase(PoolHeader::ACTIVE) && may_be_restored(context_.server) && !has_skipped_identifiers(context_))
    co_await commit_until_applied(
        [&] { return make_skip_command(context_.state, context_.server.runtime.get_random()); });
  if (is_in_phase(PoolHeader::CREATING)) {
    const bool is_replicated = co_await wait_for_replication();
    Status status = absl::UnavailableError("no second server has joined the pool's group");
    if (is_replicated) status = co_await claim_name();
    for (int count = 1; is_replicated && count < kMaxRegistrationAttemptCount && absl::IsUnavailable(status); ++count) {
      co_await retry_.wait();
      status = co_await claim_name();
    }
    if (!status.ok()) co_await finish_creation(status);
  }
  tasks_.spawn(maintain_registration());
  tasks_.spawn(run_phases());
}

// If the only voter lost its disk, nobody could free the name and the grants.
Task<bool> Lifecycle::wait_for_replication() {
  for (const TimePoint deadline = context_.get_time() + kSecondVoterTimeout; context_.get_time() < deadline;) {
    const TimePoint retry_time = context_.get_time() + kVoterTimeout;
    co_await run_with_timeout(context_.server.runtime, kVoterTimeout, context_.group.wait_for_voters());
    // A server that has just restarted may know the directory's voters, and no other server yet.
    const membership::Membership& membership = context_.server.membership;
    const bool is_only_server =
        membership.list_known_servers().size() == 1 && membership.get_cluster_record().directory_voters_size() <= 1;
    if (context_.group.is_replicated() || (context_.state.get_target().copies() == 1 && is_only_server)) {
      co_return true;
    }
    co_await context_.changed.wait_until(retry_time);
  }
  co_return false;
}

Task<> Lifecycle::run_phases() {
  if (is_in_phase(PoolHeader::CREATING)) co_await finish_creation(co_await wait_for_placement());
  while (!is_in_phase(PoolHeader::DELETING)) co_await context_.changed.wait();
  co_await finish_deletion();
}

Task<Status> Lifecycle::wait_for_placement() {
  const TimePoint deadline = context_.get_time() + kPlacementTimeout;
  const auto& shards = context_.state.get_shards();
  while (is_in_phase(PoolHeader::CREATING) &&
         !std::all_of(shards.begin(), shards.end(), std::mem_fn(&proto::ShardRecord::has_config))) {
    for (const ShardProgress& progress : context_.observations.shards) {
      const Backoff& backoff = progress.replica_auctions;
      if (backoff.failure_count >= kMaxCreationMissCount && !backoff.reason.empty()) {
        co_return make_shortfall_error(context_.state.get_header().name(), backoff.reason);
      }
    }
    if (context_.get_time() >= deadline) {
      co_return absl::AbortedError("the grants were not acquired within " + format_duration(kPlacementTimeout));
    }
    co_await context_.changed.wait_until(deadline);
  }
  co_return absl::OkStatus();
}

Task<> Lifecycle::finish_creation(Status outcome) {
  // The caller would retry these two codes, but this outcome is final.
  if (rpc::is_outcome_unknown(outcome)) outcome = absl::AbortedError(outcome.message());
  co_await commit_until_applied([&] {
    proto::PoolCommand command;
    if (!is_in_phase(PoolHeader::CREATING)) return command;
    if (!outcome.ok()) {
      FEDPOOL_COVER("pool.failed_creation");
      return make_deletion_command(context_.state, outcome);
    }
    *command.mutable_header() = context_.state.get_header();
    command.mutable_header()->set_phase(PoolHeader::ACTIVE);
    *command.mutable_header()->mutable_registered_position() = registered_position_;
    add_event(command, "pool_created",
              fmt::format("created the pool with {} on {}", format_count(context_.state.get_shards().size(), "shard"),
                          format_count(context_.roster.members_size(), "server")));
    return command;
  });
}

Task<> Lifecycle::commit_until_applied(PoolLog::CommandFactory make_command) {
  while (!(co_await context_.log.commit_command(make_command)).ok()) {
    co_await retry_.wait();
  }
}

proto::PoolRef Lifecycle::make_pool_ref() const {
  proto::PoolRef pool;
  pool.set_pool_id(context_.state.get_header().pool_id());
  pool.set_name(context_.state.get_header().name());
  *pool.mutable_voters() = context_.roster.voters();
  std::partition(pool.mutable_voters()->begin(), pool.mutable_voters()->end(), [&](const proto::ServerRef& voter) {
    return voter.server_id() == context_.server.get_local_server().server_id();
  });
  *pool.mutable_target() = context_.state.get_header().target();
  std::set<std::string> members;
  const uint64_t max_member_count = std::max<uint64_t>(
      16, kMaxRegisteredMemberCount / context_.server.membership.get_fleet_size().get_server_count());
  for (const auto& [server_id, member] : context_.observations.members) {
    if (context_.observations.shard_index.has_replica(server_id)) members.insert(member.peer.server.name());
    if (members.size() > max_member_count) return pool;
  }
  pool.mutable_members()->Assign(members.begin(), members.end());
  if (pool.ByteSizeLong() > kMaxRegistrationBytes) pool.clear_members();
  return pool;
}

Lifecycle::Registration Lifecycle::make_registration() const {
  return {make_pool_ref().SerializeAsString(), context_.server.membership.get_cluster_record().version()};
}

Task<Status> Lifecycle::register_pool(bool was_registered) {
  Registration registration = make_registration();
  proto::DirectoryPosition position = context_.state.get_header().registered_position();
  const Status status = co_await context_.server.directory.register_pool(
      make_pool_ref(), context_.log.get_stamp().term(), was_registered, &position);
  if (status.ok()) registered_position_ = std::move(position);
  registered_ = status.ok() ? std::move(registration) : Registration();
  co_return status;
}

// A paused server may start a creation after a retry has succeeded elsewhere and that pool has been deleted again.
Task<Status> Lifecycle::claim_name() {
  check_stop_point("group_formed");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await register_pool(/*was_registered=*/false));
  check_stop_point("name_claimed");
  const PoolId request_id{context_.state.get_header().create_request_id()};
  const Status status =
      (co_await context_.server.directory.find_pool_by_id(request_id, /*was_registered=*/false, {})).status();
  co_return absl::IsFailedPrecondition(status) ? absl::OkStatus() : status;
}

// Leaves the tombstone that claim_name() looks for before it frees the name. A failed creation may be retried.
Task<Status> Lifecycle::free_name() {
  const PoolHeader& header = context_.state.get_header();
  if (header.failure_code() == 0 && header.create_request_id() != 0) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.server.directory.unregister_pool(PoolId{header.create_request_id()}));
  }
  co_return co_await context_.server.directory.unregister_pool(context_.state.get_pool_id());
}

// Registers again after a change of the directory's voters too, because a rebuilt directory may have lost the entry.
Task<> Lifecycle::maintain_registration() {
  Runtime& runtime = context_.server.runtime;
  rpc::RetryPolicy retry = context_.server.make_retry_policy(rpc::Priority::kBackground);
  while (context_.state.get_header().failure_code() == 0 && !is_deletion_confirmed_) {
    if (make_registration() == registered_) {
      co_await context_.changed.wait_for(runtime.get_random().add_jitter(kRegistrationCheckInterval));
      co_await sleep_for(runtime, kRegistrationBatchDelay);
      continue;
    }
    // Spreads the calls of the managers that a failure or a cold start affects together.
    const Duration interval = context_.server.get_directory_call_interval(kMaxFleetRegistrationsPerSecond);
    co_await sleep_for(runtime,
                       context_.server.endpoint.get_round_trip().extend_delay(interval, rpc::kTimeoutRoundTripCount));
    registration_status_ = co_await register_pool(/*was_registered=*/true);
    if (absl::IsNotFound(registration_status_) || absl::IsAborted(registration_status_)) {
      const Result<proto::PoolRef> pool = co_await context_.server.directory.find_pool_by_id(
          context_.state.get_pool_id(), /*was_registered=*/true, context_.state.get_header().registered_position());
      // A recovery has abandoned this group, which learns that from any voter of the rebuilt one.
      if (pool.ok()) context_.group.probe_servers({pool->voters().begin(), pool->voters().end()});
      // Only this lookup proves a deletion.
      registration_status_ = pool.ok() ? absl::AbortedError("the directory has a later registration") : pool.status();
    }
    if (absl::IsNotFound(registration_status_)) {
      // The deletion was among the commits that a rebuilt group has lost.
      co_await commit_until_applied([&] { return make_deletion_command(context_.state, absl::OkStatus()); });
      co_return;
    }
    if (registration_status_.ok()) {
      retry.reset();
      co_await commit_registered_position();
    } else {
      co_await retry.wait();
    }
  }
}

// A majority of a shard that has missed the deletion would serve its data as that of a new pool with the same name.
Task<> Lifecycle::wait_for_deletion_confirmation() {
  // An earlier manager has freed the name, so there is nothing left to protect.
  const auto is_name_free = [&] { return absl::IsNotFound(registration_status_); };
  while (true) {
    if (is_name_free()) {
      deletion_confirmation_ = std::string();
      break;
    }
    deletion_confirmation_ = co_await confirm_pool_deletion(context_);
    if (deletion_confirmation_.ok()) break;
    is_confirmation_requested_ = false;
    context_.changed.notify_all();
    do {
      co_await sleep_for(context_.server.runtime, kConfirmationRetryDelay);
    } while (!is_confirmation_requested_ && has_silent_majority(context_) && !is_name_free());
  }
  is_deletion_confirmed_ = true;
}

// Commits only after an upgrade, or a rebuild of the directory.
Task<> Lifecycle::commit_registered_position() {
  const uint64_t history_id = registered_position_.history_id();
  if (history_id == 0 || history_id == context_.state.get_header().registered_position().history_id()) co_return;
  co_await commit_until_applied([&] {
    proto::PoolCommand command;
    if (!is_in_phase(PoolHeader::ACTIVE)) return command;
    *command.mutable_header() = context_.state.get_header();
    *command.mutable_header()->mutable_registered_position() = registered_position_;
    return command;
  });
}

Task<> Lifecycle::finish_deletion() {
  Runtime& runtime = context_.server.runtime;
  if (context_.state.get_header().failure_code() == 0) co_await wait_for_deletion_confirmation();
  const TimePoint deadline = context_.get_time() + kReleaseTimeout;
  std::vector<Address> member_addresses;
  for (const auto& [server_id, member] : context_.observations.members) {
    if (!member.is_silent()) member_addresses.push_back(member.peer.server.address());
  }
  while (!(co_await free_name()).ok()) {
    co_await retry_.wait();
  }
  check_stop_point("name_freed");
  // Any other member releases its grants when the directory tells it that the pool is deleted.
  const auto is_released = [](const auto& entry) {
    const MemberView& member = entry.second;
    return member.is_silent() || member.has_released_grants();
  };
  while (!std::ranges::all_of(context_.observations.members, is_released) && context_.get_time() < deadline) {
    co_await context_.changed.wait_until(deadline);
  }
  check_stop_point("grants_released");
  co_await distribute_tombstones(std::move(member_addresses));
  is_deleted_ = true;
  context_.changed.notify_all();
  do {
    co_await sleep_for(runtime, kGroupRetentionTime);
  } while (!(co_await context_.group.destroy_group()).ok());
}

// A member that has missed the deletion asks its former peers if the directory is lost before it returns.
Task<> Lifecycle::distribute_tombstones(std::vector<Address> addresses) {
  proto::RecordPoolDeletionRequest request;
  request.set_pool_id(to_number(context_.state.get_pool_id()));
  for (const auto& [server_id, member] : context_.observations.members) {
    if (member.is_silent() || !member.has_released_grants()) *request.add_absent_servers() = member.peer.server;
  }
  if (request.absent_servers().empty()) co_return;
  co_await run_in_parallel(context_.server.runtime, addresses.size(), kTombstoneWindowSize,
                           [&](size_t index) -> Task<> {
                             (co_await context_.server.endpoint.call(addresses[index], request)).IgnoreError();
                           });
}

Task<Status> Lifecycle::wait_for_creation(uint64_t request_id) {
  while (!is_in_phase(PoolHeader::ACTIVE) && !is_deleted_) co_await context_.changed.wait();
  const PoolHeader& header = context_.state.get_header();
  const bool is_own_request = header.create_request_id() == request_id;
  if (!is_deleted_) {
    co_return is_own_request ? absl::OkStatus() : absl::AlreadyExistsError("pool " + header.name() + " already exists");
  }
  if (!is_own_request || header.failure_code() == 0)
    co_return absl::NotFoundError("pool " + header.name() + " is deleted");
  co_return Status(static_cast<absl::StatusCode>(header.failure_code()), header.failure_message());
}

Task<Confirmation> Lifecycle::delete_pool() {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.log.commit_command([&]() -> Result<proto::PoolCommand> {
    for (const proto::VolumeLayout& volume : context_.state.get_snapshot().volumes())
      FEDPOOL_RETURN_IF_ERROR(check_no_hold(context_.state, volume));
    return make_deletion_command(context_.state, absl::OkStatus());
  }));
  is_confirmation_requested_ = true;
  while (!is_deleted_ && is_confirmation_requested_) co_await context_.changed.wait();
  co_return deletion_confirmation_;
}

Status Lifecycle::check_deletion_progress() const {
  if (deletion_confirmation_.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError("a deletion still holds the name: " +
                                       get_message(deletion_confirmation_.status()));
}

void Lifecycle::add_health(proto::PoolStatus& status) const {
  if (context_.needs_recovery()) {
    add_reason(status, proto::POOL_STATE_DEGRADED,
               "the pool's group was rebuilt, and waits for `fedpool cluster recover` to merge the members' layout");
  }
  if (const Status progress = check_deletion_progress(); !progress.ok()) {
    add_reason(status, proto::POOL_STATE_UNAVAILABLE, get_message(progress));
    status.set_is_deleting(true);
  }
  if (!registration_status_.ok()) {
    status.add_warnings("the directory entry is not current: " + get_message(registration_status_));
  }
}

Status make_shortfall_error(const std::string& pool_name, const std::string& shortfall) {
  return absl::ResourceExhaustedError(fmt::format("the target of pool {} does not fit: {}", pool_name, shortfall));
}

}  // namespace fedpool::pool
