#include "client/history/cut_changes.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

using replication::ControlBlock;
using replication::Cut;
using replication::CutState;

// The writes of tenants are not preserved during a batch.
constexpr uint64_t kMaxMergeDataBlocks = 256;
constexpr size_t kMaxMergeEntryCount = 32;
constexpr Duration kInformedPollInterval = 5ms;

BlockRange get_slot(const ControlBlock& control, const Cut& cut) {
  return replication::get_slot_blocks(control.get_slot_blocks(), cut.slot, {0, control.get_slot_blocks()});
}

// Moves the first entries at or after `position` from the slot of `hidden` to that of `predecessor`.
Task<Status> merge_batch(History& history, Cut predecessor, Cut hidden, uint64_t& position) {
  SlotWriter& writer = history.get_writer();
  const uint64_t source_offset = get_slot(history.get_control(), hidden).begin;
  const uint64_t target_offset = get_slot(history.get_control(), predecessor).begin;
  const Result<Locations> entries =
      co_await writer.list_entries({position, history.get_control().get_slot_blocks()}, source_offset);
  if (!entries.ok()) co_return entries.status();
  const auto first =
      std::ranges::find_if(*entries, [](const Location& entry) { return entry.kind != EntryKind::kHole; });
  if (first == entries->end()) {
    position = entries->back().blocks.end;
    co_return absl::OkStatus();
  }
  BlockRange batch{first->blocks.begin, find_batch_end(*entries, kMaxMergeDataBlocks, kMaxMergeEntryCount)};
  const Result<Locations> targets = co_await writer.list_entries(batch, target_offset);
  if (!targets.ok()) co_return targets.status();
  batch.end = targets->back().blocks.end;
  Locations sources;
  for (Location source : *entries) {
    const BlockRange blocks = source.blocks;
    for (const Location& target : *targets) {
      source.blocks = blocks.intersect(target.blocks);
      const bool is_needed = target.kind == EntryKind::kHole || FEDPOOL_PLANTED_BUG("snapshot.merge_overwrites_entry");
      if (is_needed && source.kind != EntryKind::kHole && !source.blocks.empty()) sources.push_back(source);
    }
    if (blocks.end >= batch.end) break;
  }
  FEDPOOL_COVER("snapshot.entries_merged");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await writer.copy_locations(sources, {target_offset}));
  // A reader may have probed the predecessor before the copy. The new version of the control block makes it repeat
  // that.
  if (!FEDPOOL_PLANTED_BUG("snapshot.merge_without_control_write")) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await history.write_control(history.get_control()));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await writer.write_blocks({batch.begin + source_offset, batch.end + source_offset}, EntryKind::kHole));
  position = batch.end;
  co_return absl::OkStatus();
}

// Returns whether no slot has an entry. Without a cut, only a lost control block leaves any. The members refuse the
// probes if `slot_blocks` is outdated.
Task<Result<bool>> clear_unlisted_entries(SlotWriter& writer, uint64_t slot_blocks, uint64_t& position) {
  const BlockRange rest{std::max(slot_blocks, position), replication::kControlBlockIndex};
  if (rest.empty() || slot_blocks == 0 || FEDPOOL_PLANTED_BUG("snapshot.keep_unlisted_entries")) co_return true;
  const Result<Locations> entries = co_await writer.list_entries(rest, 0, QuorumRead::Mode::kAnyVersions);
  if (!entries.ok()) co_return entries.status();
  Result<uint64_t> end = entries->back().blocks.end;
  if (entries->size() > 1 || entries->front().kind != EntryKind::kHole) end = co_await writer.clear_prefix(rest);
  if (!end.ok()) co_return end.status();
  position = *end;
  co_return position == rest.end;
}

// An unlisted slot has entries only if the control block was lost.
Task<Status> clear_unlisted_slot(SlotWriter& writer, BlockRange slot) {
  for (BlockRange rest = slot; !rest.empty() && !FEDPOOL_PLANTED_BUG("snapshot.reuse_uncleared_slot");) {
    const Result<Locations> entries = co_await writer.list_entries(rest, 0);
    if (entries.ok() && entries->size() == 1 && entries->front().kind == EntryKind::kHole) {
      rest.begin = entries->front().blocks.end;
      continue;
    }
    const Result<uint64_t> end = co_await writer.clear_prefix(rest);
    if (!end.ok()) co_return end.status();
    rest.begin = *end;
  }
  co_return absl::OkStatus();
}

// Returns once the watermark has passed every write below `version`, or the epoch has ended.
Task<> wait_for_watermark(Ownership& ownership, Version version) {
  const Version last_included{version.epoch, version.sequence - 1};
  while (!ownership.has_ended() && ownership.get_state().commit_state.get_watermark() < last_included) {
    co_await ownership.get_watermark_condition().wait();
  }
}

// Lets the next write carry the watermark. A member is informed once it has answered a request.
Task<Status> inform_members(History& history, BlockRange empty_slot) {
  Ownership& ownership = history.get_ownership();
  if (ownership.get_uninformed_members().none()) co_return absl::OkStatus();
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await history.get_writer().write_blocks({empty_slot.begin, empty_slot.begin + 1}, EntryKind::kHole));
  Ownership::Wakeup wakeup(ownership);
  while (!ownership.has_ended() && ownership.get_uninformed_members().any()) {
    co_await wakeup.wait_for(kInformedPollInterval);
  }
  co_return absl::OkStatus();
}

}  // namespace

PendingCut::PendingCut(History& history)
    : history_(history), turn_(history, /*is_exclusive=*/true), version_(history.get_ownership().get_next_version()) {}

Task<Status> PendingCut::commit_cut(const SnapshotCatalog& catalog) {
  Ownership& ownership = history_.get_ownership();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await turn_.wait());
  // The writes from before the first snapshot are not queued.
  co_await wait_for_watermark(ownership, version_);
  if (FEDPOOL_PLANTED_BUG("snapshot.cut_at_control_write")) version_ = ownership.get_next_version();
  ControlBlock control = history_.get_control();
  FEDPOOL_CO_RETURN_IF_ERROR(control.add_cut(catalog.revision, version_, catalog.slot_blocks, catalog.snapshot_ids));
  const BlockRange slot = get_slot(control, control.get_cuts().back());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await clear_unlisted_slot(history_.get_writer(), slot));
  // The control write must carry the watermark, so that no later seal makes a version below the cut void.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await inform_members(history_, slot));
  co_return co_await history_.write_control(std::move(control));
}

Task<Result<bool>> run_cleanup_step(History& history, const SnapshotCatalog& catalog, CleanupPosition& position) {
  const proto::ShardConfig& config = history.get_ownership().get_route().get_config();
  // The slots of a control block that a recovery has brought back may be live, which only a later catalog shows.
  if (catalog.revision <= config.loss_revision() || catalog.revision < config.rebuild_revision())
    co_return absl::AbortedError("the cleanup has started before a recovery");
  if (const auto lost = catalog.lost_controls.find(config.shard_index()); lost != catalog.lost_controls.end()) {
    ControlBlock replacement;
    replacement.apply_catalog(catalog.revision, {});
    history.permit_control_replacement(lost->second, std::move(replacement));
  }
  // The writes ahead of this step may be waiting for the only copy of a block.
  if (catalog.snapshot_ids.empty()) history.release_cuts(catalog.revision);
  History::Turn turn(history, /*is_exclusive=*/true);
  const Version start_version = history.get_ownership().get_next_version();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await turn.wait());
  ControlBlock control = history.get_control();
  if (!control.apply_catalog(catalog.revision, catalog.snapshot_ids)) {
    const std::span<const Cut> cuts = control.get_cuts();
    const auto deleted = std::ranges::find_if(cuts, [](const Cut& cut) { return cut.state != CutState::kVisible; });
    // The end of the last cleanup permits a resize over the slots.
    if (cuts.empty() && control.get_revision() == catalog.revision) {
      co_return co_await clear_unlisted_entries(history.get_writer(), catalog.slot_blocks, position.checked_end);
    }
    if (deleted == cuts.end()) co_return true;
    if (position.snapshot_id != deleted->snapshot_id) position = {deleted->snapshot_id};
    if (deleted->state == CutState::kHidden && position.merged_end < control.get_slot_blocks()) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await merge_batch(history, *std::prev(deleted), *deleted, position.merged_end));
      co_return false;
    }
    const BlockRange slot = get_slot(control, *deleted);
    if (position.cleared_end < slot.end) {
      const Result<uint64_t> end =
          co_await history.get_writer().clear_prefix({std::max(slot.begin, position.cleared_end), slot.end});
      if (!end.ok()) co_return end.status();
      position.cleared_end = *end;
      co_return false;
    }
    // No later tail may have an entry of this merge, for which History::repeat_link() would search the next slot.
    if (deleted->state == CutState::kHidden) {
      co_await wait_for_watermark(history.get_ownership(), start_version);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await inform_members(history, slot));
    }
    control.remove_cut(deleted->snapshot_id);
  } else if (!control.get_cuts().empty() && control.get_slot_blocks() != catalog.slot_blocks) {
    // The slots have moved since these cuts were removed, so their addresses must not be cleared.
    FEDPOOL_COVER("snapshot.outdated_slots_dropped");
    control = {};
    control.apply_catalog(catalog.revision, {});
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await history.write_control(std::move(control)));
  co_return false;
}

}  // namespace fedpool::client
