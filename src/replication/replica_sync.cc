#include "replication/replica_sync.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/config_transitions.h"
#include "replication/corruption_repair.h"
#include "replication/epoch.h"
#include "replication/hidden_block_check.h"
#include "replication/member_calls.h"
#include "replication/volume_sync.h"

namespace fedpool::replication {
namespace {

// How long to wait for further sources once there are enough. They spread the load and guard against a second old disk.
constexpr Duration kExtraSourceTimeout = 50ms;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
// A manager that has not ended its comparison by then may have lost its quorum.
constexpr Duration kComparisonTimeout = 15s;
// A gateway sends its watermark as soon as it learns of a new config.
constexpr Duration kWatermarkTimeout = 10ms;

// How far a replica has verified its blocks in one move.
struct VerificationProgress {
  uint64_t move_start_number = 0;
  SuspectBlocks::BlockId cursor;
};

// One attempt to merge the reachable members.
class SyncPass {
 public:
  explicit SyncPass(Member& member)
      : member_(member), runtime_(member.get_context().runtime), sources_{member.get_quorum(), member.get_index()} {
    sources_.current[sources_.own_index] = member.is_current();
    if (member.is_unverified()) sources_.mark_unverified(sources_.own_index);
  }

  Task<Status> run_pass(VerificationProgress& progress) {
    FEDPOOL_COVER("replication.sync_pass");
    co_await contact_sources();
    if (has_new_token_) co_return absl::AbortedError("a source may have rebooted since its answer");
    require_resumed_disks();
    co_await member_.get_epoch_record().cover_epoch(get_base_epoch(sources_.quorum->get_config().number()));
    // A new replica copies even a minority of survivors, so that their data does not remain in one copy.
    const bool is_new_replica = !sources_.quorum->get_replicas()[sources_.own_index];
    const bool can_become_current = !member_.is_current() && sources_.can_recover();
    if (!sources_.can_sync() && !can_become_current && !is_new_replica) co_return make_quorum_error();
    FEDPOOL_CO_RETURN_IF_ERROR(co_await merge_volumes());
    if (!member_.has_config(sources_.quorum->get_config().number())) co_return absl::AbortedError("the config changed");
    if (can_become_current && !is_new_replica && sources_.is_replica_leaving()) {
      member_.mark_recovered();
      co_return absl::AbortedError("the replica has recovered, and its next pass checks for hidden blocks");
    }
    if (sources_.can_sync()) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await verify_remaining_copy(progress));
      member_.mark_synced();
      co_return absl::OkStatus();
    }
    if (can_become_current) {
      FEDPOOL_COVER("replication.recovered_from_restarted_members");
      member_.mark_recovered();
    }
    co_return make_quorum_error();
  }

 private:
  [[nodiscard]] Status make_quorum_error() const {
    return absl::UnavailableError(fmt::format("too few sources: {} reachable, {} current", sources_.members.count(),
                                              (sources_.members & sources_.current).count()));
  }

  // Equal digests say nothing about corruption, and in a move without a new replica no copy reads the blocks.
  Task<Status> verify_remaining_copy(VerificationProgress& progress) {
    const ShardQuorum& quorum = *sources_.quorum;
    const MemberSet leaving =
        quorum.get_replicas() & ~quorum.get_next_replicas() & ~quorum.select_by_disk_state(proto::ShardMember::REMOVED);
    if (leaving.none() || (quorum.get_next_replicas() & ~quorum.get_replicas()).any()) co_return absl::OkStatus();
    const proto::ShardConfig& config = quorum.get_config();
    if (progress.move_start_number != config.move_start_number()) progress = {config.move_start_number()};
    FEDPOOL_CO_RETURN_IF_ERROR(co_await verify_stored_blocks(member_, leaving, progress.cursor));
    // The writes of earlier configs may have had no BlockWrite::is_only_copy.
    FEDPOOL_CO_RETURN_IF_ERROR(co_await member_.get_context().metadata.confirm_commits());
    co_return member_.has_config(config.number()) ? absl::OkStatus() : absl::AbortedError("the config changed");
  }

  Task<> contact_sources() {
    PeerMembers peers(member_.get_context().endpoint, member_.get_quorum());
    const bool preserves_comparison = !select_compared_members(*sources_.quorum)[sources_.own_index];
    MemberCalls calls(runtime_, sources_.quorum->get_all().reset(sources_.own_index), [&](size_t index) -> Task<> {
      const auto response = co_await peers.start_sync(index, member_.get_recovery_epoch(), member_.get_resumptions(),
                                                      preserves_comparison);
      if (response.ok()) add_source(index, *response);
    });
    const bool was_current = sources_.current[sources_.own_index];
    co_await calls.wait_until([&] { return sources_.can_sync() || (!was_current && sources_.can_recover()); });
    if (FEDPOOL_PLANTED_BUG("backfill_from_one") || FEDPOOL_PLANTED_BUG("restart_merge_from_one")) co_return;
    co_await calls.wait_until([] { return false; }, runtime_.get_time() + kExtraSourceTimeout);
  }

  // The original of a resumed source may take its address back during the pass.
  void require_resumed_disks() {
    const MemberSet resumed = select_resumed_members(member_.get_resumptions(), *sources_.quorum);
    if (resumed.none()) return;
    Relocations relocations = sources_.quorum->get_relocations();
    for (const size_t index : MemberIndices(resumed)) {
      const GrantId grant_id{sources_.quorum->get_members()[index]->grant_id()};
      relocations.resumption_epochs[index] = get_resumption_epoch(member_.get_resumptions(), grant_id);
    }
    sources_.quorum = std::make_shared<const ShardQuorum>(sources_.quorum->get_config(), std::move(relocations));
  }

  void add_source(size_t index, const proto::StartSyncRequest::Response& response) {
    if (response.has_newer_config()) return member_.apply_config(response.newer_config());
    const GrantId grant_id{sources_.quorum->get_members()[index]->grant_id()};
    has_new_token_ |= member_.get_peer_tokens().update_token(grant_id, response.resumption_token());
    has_new_token_ |= member_.merge_resumptions(response.resumptions());
    if (response.is_unverified()) sources_.mark_unverified(index);
    sources_.members.set(index);
    sources_.fetch_weights[index] = response.fetch_weight();
    sources_.current[index] = response.is_current();
    for (const proto::StartSyncRequest::Volume& volume : response.volumes()) {
      const VolumeId volume_id{volume.volume_id()};
      member_.get_volume_state(volume_id)->commit_state.merge(volume.commit_state());
      end_blocks_[volume_id] = std::max(end_blocks_[volume_id], std::min(volume.end_block(), kAllBlocks.end));
    }
  }

  Task<Status> merge_volumes() {
    Status postponed_status;
    for (const auto& [volume_id, end_block] : end_blocks_) {
      if (member_.is_deleted(volume_id)) continue;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await member_.persist_seals(volume_id));
      VolumeSync volume(member_, sources_, volume_id);
      // A void version of this replica may lie beyond the last block of every source.
      const uint64_t local_end_block = sources_.is_replica_leaving() ? get_sync_end_block(member_, volume_id) : 0;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await volume.sync_range({0, std::max(end_block, local_end_block)}));
      if (volume.get_postponed_status().ok()) FEDPOOL_CO_RETURN_IF_ERROR(co_await volume.sync_prior_versions());
      postponed_status.Update(volume.get_postponed_status());
    }
    co_return postponed_status;
  }

  Member& member_;
  Runtime& runtime_;
  SyncSources sources_;
  bool has_new_token_ = false;
  std::map<VolumeId, uint64_t> end_blocks_;
};

Task<> sync_under_config(Member& member, uint64_t config_number, VerificationProgress& progress) {
  Runtime& runtime = member.get_context().runtime;
  const TimePoint deadline = runtime.get_time() + kComparisonTimeout;
  if (is_comparing(member.get_config()) && !member.is_unverified()) co_await sleep_until(runtime, deadline);
  if (member.get_comparison_state() == Member::ComparisonState::kUndecided) {
    co_await sleep_for(runtime, member.get_context().endpoint.get_round_trip().extend_delay(kWatermarkTimeout,
                                                                                            rpc::kHedgeRoundTripCount));
    member.decide_comparison();
  }
  while (member.get_comparison_state() == Member::ComparisonState::kPending &&
         co_await member.get_change_condition().wait_until(deadline)) {
  }
  for (Duration delay = kMinRetryDelay; member.has_config(config_number); delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await SyncPass(member).run_pass(progress);
    log_debug("sync of shard_index={} grant_id={:016x} under config_number={}: {}", member.get_config().shard_index(),
              to_number(member.get_grant_id()), config_number, status.ToString());
    if (status.ok()) co_return;
    co_await sleep_for(runtime, runtime.get_random().add_jitter(delay));
  }
}

}  // namespace

Task<> run_replica_sync(Member& member) {
  VerificationProgress progress;
  while (true) {
    const std::shared_ptr<const ShardQuorum> quorum = member.get_quorum();
    if (member.is_active() && quorum->get_config().next_replicas().empty()) progress = {};
    TaskScope sync;
    if (member.is_active()) sync.spawn(run_hidden_block_check(member));
    if (member.is_active() && !member.is_standby() && !member.is_read_only() &&
        (is_sync_pending(quorum->get_config()) || member.is_unverified())) {
      sync.spawn(sync_under_config(member, quorum->get_config().number(), progress));
    }
    while (member.get_quorum() == quorum) co_await member.get_change_condition().wait();
  }
}

}  // namespace fedpool::replication
