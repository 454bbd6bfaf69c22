#include "replication/corruption_repair.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/config_transitions.h"
#include "replication/control_block.h"
#include "replication/epoch.h"
#include "replication/lost_block.h"
#include "replication/sync_requests.h"
#include "replication/version_merge.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr Duration kRetryDelay = 2s;

enum class BlockState {
  kIntact,
  kCorruptBelowWrite,  // Only a retained version is corrupt, which the owner salvages for a snapshot.
  kCorrupt,
  kLost,  // The members with an intact version of the block are no majority, so reads fail.
};

// The answers of the peers during one attempt to repair every suspect block.
struct PeerAnswers {
  std::map<GrantId, size_t> searched_counts;  // How many of the remaining blocks the peer cannot repair.
  std::set<GrantId> unreachable_grant_ids;
  std::set<GrantId> corrupt_grant_ids;  // Their own copy of a block is corrupt or unreadable.
};

// One attempt to repair one corrupt block of an active member.
class BlockRepair {
 public:
  BlockRepair(Member& member, VolumeId volume_id, uint64_t block, Version stored_version)
      : member_(member),
        quorum_(member.get_quorum()),
        peers_(member.get_context().endpoint, quorum_, {}, get_next_version(stored_version)),
        own_index_(member.get_index()),
        volume_id_(volume_id),
        blocks_{block, block + 1},
        stored_version_(stored_version),
        copies_(quorum_->get_members().size() + quorum_->get_config().salvage_sources_size()) {}

  Task<BlockState> repair_block(PeerAnswers& answers) {
    std::vector<GrantId> searched_grant_ids;
    MemberSet intact_members;
    for (size_t index = 0; index < copies_.size(); ++index) {
      const GrantId grant_id{peers_.get_peer(index).grant_id()};
      if (index == own_index_ || answers.unreachable_grant_ids.contains(grant_id)) continue;
      Result<store::BlockData> copy = co_await peers_.fetch_blocks(member_, index, volume_id_, blocks_);
      if (!copy.ok() && !absl::IsDataLoss(copy.status())) {
        answers.unreachable_grant_ids.insert(grant_id);
        continue;
      }
      searched_grant_ids.push_back(grant_id);
      if (!copy.ok()) {
        if (!is_lost_block_error(copy.status())) answers.corrupt_grant_ids.insert(grant_id);
        continue;
      }
      copies_[index] = *std::move(copy);
      if (is_replacement(index)) co_return co_await store_copy(index, get_copy_extent(index).version);
      if (is_member(index)) intact_members.set(index);
    }
    const BlockState state = co_await undo_unacknowledged_write(intact_members);
    if (state == BlockState::kIntact) co_return state;
    for (const GrantId grant_id : searched_grant_ids) ++answers.searched_counts[grant_id];
    co_return quorum_->is_sync_quorum(intact_members) ? BlockState::kCorrupt : BlockState::kLost;
  }

 private:
  [[nodiscard]] bool is_member(size_t index) const { return index < quorum_->get_members().size(); }

  // A salvage source has missed the fences that decided the outcome of its higher versions.
  [[nodiscard]] bool is_replacement(size_t index) const {
    const Version version = get_copy_extent(index).version;
    return version == stored_version_ ||
           (version > stored_version_ && is_member(index) && !get_commit_state().is_void(version));
  }

  [[nodiscard]] Extent get_copy_extent(size_t index) const {
    Extent extent = find_extent(copies_[index].extents, blocks_.begin);
    extent.blocks = blocks_;
    return extent;
  }

  [[nodiscard]] const CommitState& get_commit_state() const {
    return member_.get_volume_state(volume_id_)->commit_state;
  }

  // No other replica has the corrupt version. If one still has a lower version after a convergence, the write never
  // reached a majority and no longer can, so the version gets the contents that the write replaced.
  Task<BlockState> undo_unacknowledged_write(MemberSet intact_members) {
    const MemberSet other_replicas = quorum_->get_replicas().reset(own_index_);
    if ((other_replicas & ~intact_members).any()) co_return BlockState::kCorrupt;
    VersionReports reports;
    bool has_lower_version = false;
    for (const size_t index : MemberIndices(other_replicas)) {
      reports.add_report(index, copies_[index].extents);
      has_lower_version |= get_copy_extent(index).version < stored_version_;
    }
    const proto::ShardConfig& config = quorum_->get_config();
    if (!has_lower_version || is_sync_pending(config)) co_return BlockState::kCorrupt;
    if (stored_version_ > get_config_start(config.converged_number())) {
      member_.request_sync();
      co_return BlockState::kCorrupt;
    }
    FEDPOOL_COVER("replication.corrupt_unacknowledged_write_undone");
    const MergedExtents previous = resolve_versions(blocks_, reports, get_commit_state(), *quorum_, other_replicas);
    co_return co_await store_copy(*MemberIndices(previous.front().holders).begin(), stored_version_);
  }

  Task<BlockState> store_copy(size_t source_index, Version version) {
    store::BlockWrite write = make_extent_write(member_.get_object_id(volume_id_), copies_[source_index], blocks_,
                                                get_copy_extent(source_index));
    // Zeros would get the kind of `version`, which is that of a hole.
    if (write.version != version && get_entry_kind(get_copy_extent(source_index)) == EntryKind::kZeros) {
      write.data = Buffer::allocate_zeroed(kBlockBytes);
      write.checksums = compute_block_checksums(write.data);
    }
    write.version = version;
    write.is_repair = true;
    const Status status = co_await member_.get_shaped_store().run_with_permit(
        shaper::IoClass::kRepair, true, kBlockBytes, write_block(std::move(write)));
    if (!status.ok()) co_return BlockState::kCorrupt;
    FEDPOOL_COVER("replication.corrupt_block_repaired");
    log_warning("repaired corrupt block {} of volume_id={} shard_index={} from {}", blocks_.begin,
                to_number(volume_id_), quorum_->get_config().shard_index(),
                peers_.get_peer(source_index).server().name());
    co_return BlockState::kIntact;
  }

  Task<Status> write_block(store::BlockWrite write) {
    if (!member_.has_config(quorum_->get_config().number()) || member_.is_deleted(volume_id_) ||
        write.version <= member_.get_handed_off_version()) {
      co_return absl::AbortedError("the config or the volume changed");
    }
    co_return co_await member_.write_detached({std::move(write)});
  }

  Member& member_;
  std::shared_ptr<const ShardQuorum> quorum_;
  PeerMembers peers_;  // They skip their later writes that may be aborted.
  size_t own_index_;
  VolumeId volume_id_;
  BlockRange blocks_;
  Version stored_version_;
  std::vector<store::BlockData> copies_;  // By member index.
};

// Whether a snapshot may still claim a corrupt version below an uncommitted write. The block must then stay suspect,
// so that a member that leaves remains a salvage source, and so that no link refers to that version.
Task<bool> is_retained_version_needed(Member& member, VolumeId volume_id, BlockRange block) {
  const store::BlockStore& store = member.get_context().store;
  if (!member.is_active() || (member.get_config().salvage_sources().empty() && !is_sync_pending(member.get_config())) ||
      store.get_summary(member.get_object_id(volume_id)).end_block <= kControlBlockIndex) {
    co_return false;
  }
  for (const VersionedRange write : member.get_view(volume_id).list_uncommitted_writes(block)) {
    // A sealed write stays uncommitted after it is preserved.
    if (write.version <= member.get_volume_state(volume_id)->commit_state.get_watermark()) continue;
    const Status status =
        (co_await member.read_blocks(shaper::IoClass::kRepair, volume_id, block, write.version)).status();
    if (!status.ok()) co_return true;
  }
  co_return false;
}

Task<BlockState> verify_block(Member& member, VolumeId volume_id, uint64_t block, PeerAnswers& answers) {
  // Read first, so that a repair cannot replace a write that follows the failed read.
  const Result<ExtentList> extents = co_await member.read_extents(volume_id, {block, block + 1});
  const Status status = (co_await member.read_blocks(shaper::IoClass::kRepair, volume_id, {block, block + 1})).status();
  if (status.ok()) {
    const bool is_needed = co_await is_retained_version_needed(member, volume_id, {block, block + 1});
    co_return is_needed ? BlockState::kCorruptBelowWrite : BlockState::kIntact;
  }
  if (!absl::IsDataLoss(status) || !extents.ok() || !member.is_active()) co_return BlockState::kCorrupt;
  co_return co_await BlockRepair(member, volume_id, block, find_extent(*extents, block).version).repair_block(answers);
}

// Requires calls in ascending order.
void add_corrupt_block(std::vector<CorruptRange>& ranges, VolumeId volume_id, uint64_t block, bool is_lost) {
  if (!ranges.empty() && ranges.back().volume_id == volume_id && ranges.back().blocks.end == block &&
      ranges.back().is_lost == is_lost) {
    ++ranges.back().blocks.end;
  } else if (ranges.size() < ReplicaStatus::kMaxCorruptRanges) {
    ranges.push_back({volume_id, {block, block + 1}, is_lost});
  }
}

Task<SuspectBlocks::RepairResult> repair_suspect_blocks(Member& member) {
  const std::set<SuspectBlocks::BlockId>& suspects = member.get_suspect_blocks().get_blocks();
  SuspectBlocks::RepairResult result;
  PeerAnswers answers;
  for (auto suspect = suspects.begin(); suspect != suspects.end();) {
    const auto [volume_id, block] = *suspect;
    const BlockState state = co_await verify_block(member, volume_id, block, answers);
    ++suspect;
    if (state == BlockState::kIntact) {
      member.get_suspect_blocks().remove_block({volume_id, block});
    } else {
      ++result.block_count;
      add_corrupt_block(result.ranges, volume_id, block, state == BlockState::kLost);
    }
  }
  for (const auto& [grant_id, count] : answers.searched_counts) {
    if (count == result.block_count) result.searched_grant_ids.push_back(grant_id);
  }
  result.retained_grant_ids.assign(answers.corrupt_grant_ids.begin(), answers.corrupt_grant_ids.end());
  co_return result;
}

Task<Status> verify_range(Member& member, const ShardQuorum& quorum, MemberSet sources, VolumeId volume_id,
                          BlockRange blocks) {
  Status status = (co_await member.read_blocks(shaper::IoClass::kRepair, volume_id, blocks)).status();
  if (!absl::IsDataLoss(status)) co_return status;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    PeerAnswers answers;
    const BlockState state = co_await verify_block(member, volume_id, block, answers);
    if (state == BlockState::kIntact || state == BlockState::kCorruptBelowWrite) continue;
    const MemberSet searched = quorum.select_members(
        [&](const proto::ShardMember& peer) { return answers.searched_counts.contains(GrantId{peer.grant_id()}); });
    if (state != BlockState::kLost || (sources & ~searched).any()) {
      co_return absl::UnavailableError(
          fmt::format("corrupt block {} of volume_id={} is not repaired yet", block, to_number(volume_id)));
    }
  }
  co_return absl::OkStatus();
}

// Returns ranges of at most `max_block_count` that cover the extents with data.
std::vector<BlockRange> list_data_ranges(const ExtentList& extents, uint64_t max_block_count) {
  std::vector<BlockRange> ranges;
  for (const Extent& extent : extents) {
    for (uint64_t block = extent.blocks.begin; !extent.is_zero && block < extent.blocks.end;
         block = ranges.back().end) {
      if (ranges.empty() || block >= ranges.back().begin + max_block_count) ranges.push_back({block, block});
      ranges.back().end = std::min(extent.blocks.end, ranges.back().begin + max_block_count);
    }
  }
  return ranges;
}

// Advances `cursor` until `visitor` fails.
Task<Status> visit_data_ranges(Member& member, SuspectBlocks::BlockId& cursor,
                               std::function<Task<Status>(VolumeId, BlockRange)> visitor) {
  for (const VolumeId volume_id : member.list_stored_volumes()) {
    cursor = std::max(cursor, {volume_id, 0});
    while (cursor.first == volume_id && cursor.second < kAllBlocks.end && !member.is_deleted(volume_id)) {
      co_await member.get_context().sync_steps.admit_work(kListingCpuTime);
      const Result<ExtentList> extents = co_await member.read_extents(volume_id, {cursor.second, kAllBlocks.end});
      if (!extents.ok()) co_return extents.status();
      const uint64_t max_block_count = member.get_shaped_store().get_max_piece_blocks(shaper::IoClass::kRepair);
      for (const BlockRange blocks : list_data_ranges(*extents, max_block_count)) {
        FEDPOOL_CO_RETURN_IF_ERROR(co_await visitor(volume_id, blocks));
        cursor.second = blocks.end;
      }
      cursor.second = extents->size() < kMaxListedExtents ? kAllBlocks.end : extents->back().blocks.end;
    }
  }
  co_return absl::OkStatus();
}

// Reads on from the scan cursor until `deadline`.
Task<> scan_for_suspect_blocks(Member& member, TimePoint deadline) {
  SuspectBlocks& suspects = member.get_suspect_blocks();
  const auto read_range = [&](VolumeId volume_id, BlockRange blocks) -> Task<Status> {
    if (suspects.is_full() || member.get_context().runtime.get_time() >= deadline)
      co_return absl::AbortedError("the scan is postponed");
    const Status status = (co_await member.read_blocks(shaper::IoClass::kRepair, volume_id, blocks)).status();
    co_return absl::IsDataLoss(status) ? absl::OkStatus() : status;
  };
  const Status status = co_await visit_data_ranges(member, *suspects.get_scan_cursor(), read_range);
  if (status.ok()) suspects.get_scan_cursor().reset();
}

}  // namespace

Task<Status> verify_stored_blocks(Member& member, MemberSet sources, SuspectBlocks::BlockId& cursor) {
  return visit_data_ranges(member, cursor,
                           [&member, sources, quorum = member.get_quorum()](VolumeId volume_id, BlockRange blocks) {
                             return verify_range(member, *quorum, sources, volume_id, blocks);
                           });
}

Task<> run_corruption_repair(Member& member) {
  SuspectBlocks& suspects = member.get_suspect_blocks();
  while (true) {
    while (suspects.get_blocks().empty() && !suspects.get_scan_cursor()) co_await member.get_change_condition().wait();
    Runtime& runtime = member.get_context().runtime;
    const TimePoint scan_deadline = runtime.get_time() + kRetryDelay;
    if (suspects.get_scan_cursor()) co_await scan_for_suspect_blocks(member, scan_deadline);
    suspects.set_repair_result(co_await repair_suspect_blocks(member));
    member.notify_change();
    (co_await suspects.persist_blocks()).IgnoreError();  // The next attempt persists them again.
    if (suspects.get_scan_cursor()) {
      co_await sleep_until(runtime, scan_deadline);
    } else if (!suspects.get_blocks().empty()) {
      co_await sleep_for(runtime, kRetryDelay);
    }
  }
}

}  // namespace fedpool::replication
