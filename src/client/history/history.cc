#include "client/history/history.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "client/ownership/fence.h"
#include "replication/epoch.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

using replication::ControlBlock;
using replication::kControlBlock;

constexpr size_t kMaxConcurrentRanges = 64;
constexpr uint64_t kMaxTrimDataBlocks = 4 * kMiB / kBlockBytes;
constexpr size_t kMaxTrimExtentCount = 128;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

bool is_hole(const Location& location) { return location.kind == EntryKind::kHole; }

// Returns the blocks among `blocks` for which `extents` have a version of at least `min_version`.
std::vector<BlockRange> select_ranges(const ExtentList& extents, BlockRange blocks, Version min_version = {}) {
  std::vector<BlockRange> ranges;
  for (const Extent& extent : extents) {
    if (extent.version >= min_version && extent.blocks.overlaps(blocks))
      ranges.push_back(extent.blocks.intersect(blocks));
  }
  return merge_overlapping_ranges(std::move(ranges));
}

}  // namespace

History::Turn::Turn(History& history, bool is_exclusive) : history_(history) {
  history.queue_.push_back(*this);
  if (is_exclusive) make_exclusive();
}

History::Turn::~Turn() {
  unlink();
  history_.exclusive_count_ -= is_exclusive_ ? 1 : 0;
  history_.queue_advanced_.notify_all();
  if (history_.queue_.empty()) history_.became_idle_.notify_all();
}

void History::Turn::make_exclusive() {
  if (!std::exchange(is_exclusive_, true)) ++history_.exclusive_count_;
  history_.ownership_->expedite_writes();
}

bool History::Turn::is_blocked() const {
  if (history_.exclusive_count_ == 0) return false;
  const auto is_decisive = [this](const Turn& turn) { return is_exclusive_ || turn.is_exclusive_ || &turn == this; };
  return &*std::ranges::find_if(history_.queue_, is_decisive) != this;
}

Task<Status> History::Turn::wait(TimePoint deadline) {
  while (!history_.ownership_->has_ended() && is_blocked()) {
    if (co_await history_.queue_advanced_.wait_until(deadline)) continue;
    co_return absl::DeadlineExceededError("a shard has not preserved the earlier writes for its snapshots");
  }
  co_return history_.ownership_->has_ended() ? make_epoch_ended_error() : absl::OkStatus();
}

History::QueuedWrite::QueuedWrite(History& history, BlockRange blocks)
    : ownership_(*history.ownership_), turn_(history, /*is_exclusive=*/false), blocks_(blocks) {
  if (!FEDPOOL_PLANTED_BUG("snapshot.watermark_passes_queue")) ownership_.hold_watermark(hold_);
}

History::QueuedWrite::~QueuedWrite() {
  if (hold_.is_linked() && !FEDPOOL_PLANTED_BUG("snapshot.handover_ignores_queue")) ownership_.end_epoch();
}

History::History(OwnershipPtr ownership, SettledReader read_settled, Condition& became_idle)
    : ownership_(std::move(ownership)),
      became_idle_(became_idle),
      writer_(*ownership_, std::move(read_settled), [this] { return is_draining_ || exclusive_count_ > 0; }) {
  ownership_->reserve_tail_for_history();
}

void History::resume_history(ExtentList tail) {
  is_loading_control_ = true;
  tasks_.spawn(run_tail_task(std::move(tail)));
}

bool History::is_busy() const {
  if (FEDPOOL_PLANTED_BUG("snapshot.handover_ignores_queue")) return false;
  return !queue_.empty() && !ownership_->has_ended() && ownership_->get_route().is_write_quorum_reachable();
}

bool History::lacks_space() const {
  const MemberSet members = ownership_->get_members_without_snapshot_space();
  return members.any() && (is_loading_control_ || !control_.list_write_cuts().empty()) && !ownership_->has_ended() &&
         (members & ~ownership_->get_route().find_unreachable(kUnreachableSilence)).any();
}

Task<> History::poll_space() {
  const TimePoint deadline = ownership_->get_runtime().get_time() + kSpacePollInterval;
  Ownership::Wakeup wakeup(*ownership_);
  MemberRequests probes(*ownership_, replication::FrameType::kProbe, kControlBlock, {deadline}, wakeup);
  for (const size_t index : MemberIndices(ownership_->get_members_without_snapshot_space())) probes.send_request(index);
  while (lacks_space() && co_await wakeup.wait_until(deadline)) {
  }
}

void History::start_draining() {
  is_draining_ = true;
  ownership_->expedite_writes();
}

void History::preserve_write(std::unique_ptr<QueuedWrite> write, std::optional<ExtentList> prior_extents) {
  const auto is_preserved = [this](const Extent& extent) { return extent.version >= get_target().cut; };
  if (exclusive_count_ == 0 && prior_extents && !control_.list_write_cuts().empty() &&
      std::ranges::all_of(*prior_extents, is_preserved)) {
    return release_write(*write);
  }
  tasks_.spawn(run_write_task(std::move(write), std::move(prior_extents)));
}

void History::release_write(QueuedWrite& write) {
  // The entry may be that of an earlier write in the queue. Its hold also keeps the watermark below the later ones.
  preserved_blocks_.insert(write.blocks_);
  ownership_->release_watermark(write.hold_);
}

SlotWriter::Target History::get_target() const {
  const std::span<const replication::Cut> cuts = control_.list_write_cuts();
  const Version cut = (FEDPOOL_PLANTED_BUG("snapshot.preserve_for_hidden_cut") ? cuts.back() : cuts.front()).version;
  return {cuts.front().slot * control_.get_slot_blocks(), cut};
}

Task<> History::run_write_task(std::unique_ptr<QueuedWrite> write, std::optional<ExtentList> prior_extents) {
  if (!(co_await write->turn_.wait()).ok()) co_return;
  bool is_preserved = control_.list_write_cuts().empty();
  if (!is_preserved && prior_extents && write->blocks_.end <= control_.get_slot_blocks()) {
    // A version above the cut has itself replaced the block of the snapshot.
    Locations sources{{write->blocks_}};
    fill_from_live_blocks(sources, *prior_extents, get_target().cut);
    std::erase_if(sources, is_hole);
    is_preserved = sources.empty() || (co_await writer_.copy_locations(sources, get_target())).ok();
  }
  if (!is_preserved) {
    FEDPOOL_COVER("snapshot.prior_versions_unknown");
    write->turn_.make_exclusive();
    if (!(co_await write->turn_.wait()).ok()) co_return;
    if (!co_await repeat_until_success([&] { return preserve_range(write->blocks_); })) co_return;
  }
  release_write(*write);
}

Task<> History::run_tail_task(ExtentList tail) {
  const Turn turn(*this, /*is_exclusive=*/true);
  if (!co_await repeat_until_success([this] { return load_control(); })) co_return;
  is_loading_control_ = false;
  if (!co_await repeat_until_success([&] { return preserve_tail(tail); })) co_return;
  ownership_->release_tail();
}

Task<bool> History::repeat_until_success(std::function<Task<Status>()> operation) {
  Ownership::Wakeup wakeup(*ownership_);
  for (int failure_count = 0; !ownership_->has_ended(); ++failure_count) {
    const Status status = co_await operation();
    if (status.ok()) co_return true;
    if (ownership_->has_ended()) break;
    log_debug("the history of epoch={:x} waits: {}", ownership_->get_epoch(), get_message(status));
    co_await wakeup.wait_for(compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count));
  }
  co_return false;
}

Task<Status> History::load_control() {
  const Result<BlockContents> contents =
      co_await writer_.get_reader()(kControlBlock, QuorumRead::Mode::kData, kMaxVersion);
  Result<ControlBlock> control = contents.ok() ? ControlBlock() : Result<ControlBlock>(contents.status());
  if (contents.ok() && !contents->data.empty()) control = ControlBlock::decode(contents->data);
  is_control_lost_ = absl::IsDataLoss(control.status());
  if (control.ok()) {
    set_control(*control);
    // A recovery may have brought back the cut of a deleted snapshot, whose slot a resize has made live.
    for (const replication::Cut& cut : control->get_cuts()) {
      if (cut.snapshot_id <= ownership_->get_route().get_config().loss_revision()) control_.hide_cut(cut.snapshot_id);
    }
  }
  if (!absl::IsDataLoss(control.status()) || !control_replacement_) co_return control.status();
  const Result<BlockContents> lost =
      co_await writer_.get_reader()(kControlBlock, QuorumRead::Mode::kAnyVersions, kMaxVersion);
  if (!lost.ok() || lost->extents.front().version != control_replacement_->first) co_return control.status();
  FEDPOOL_COVER("snapshot.control_block_lost");
  co_return co_await write_control(control_replacement_->second);
}

void History::set_control(ControlBlock control) {
  control_ = std::move(control);
  writer_.set_awaits_sources(control_.get_cuts().empty() ||
                             control_.get_cuts().back().snapshot_id > released_revision_);
}

void History::release_cuts(uint64_t revision) {
  released_revision_ = std::max(released_revision_, revision);
  set_control(control_);
}

void History::permit_control_replacement(Version version, ControlBlock replacement) {
  control_replacement_.emplace(version, std::move(replacement));
}

Task<Status> History::write_control(ControlBlock control) {
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await writer_.write_blocks(kControlBlock, EntryKind::kData, Buffer::copy_from(control.encode())));
  if (control != control_ && !FEDPOOL_PLANTED_BUG("snapshot.keep_preserved_blocks")) preserved_blocks_.clear();
  set_control(std::move(control));
  is_control_lost_ = false;
  co_return absl::OkStatus();
}

Task<Status> History::preserve_tail(const ExtentList& tail) {
  const replication::CommitState& commit_state = ownership_->get_state().commit_state;
  if (commit_state.get_incomplete_through() > commit_state.get_watermark() &&
      !FEDPOOL_PLANTED_BUG("snapshot.trust_entry_on_majority")) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await complete_copies(tail));
  }
  if (control_.list_write_cuts().empty()) co_return absl::OkStatus();
  const std::vector<BlockRange> ranges = select_ranges(tail, {0, control_.get_slot_blocks()}, get_target().cut);
  co_return co_await run_until_failure(ownership_->get_runtime(), ranges.size(), kMaxConcurrentRanges,
                                       [&](size_t index) { return preserve_range(ranges[index]); });
}

Task<Status> History::complete_copies(const ExtentList& tail) {
  // Without a cut, a resize may have made the slots live.
  const uint64_t live_end = control_.get_cuts().empty() ? kControlBlock.begin : control_.get_slot_blocks();
  const std::vector<BlockRange> ranges = select_ranges(tail, {live_end, kControlBlock.begin});
  const bool has_control = !select_ranges(tail, kControlBlock).empty();
  if (ranges.empty() && !has_control) co_return absl::OkStatus();
  FEDPOOL_COVER("snapshot.copies_completed");
  // This may take many epochs, and the members would retain the entries of each.
  (co_await seal_members(*ownership_, ownership_->get_state().commit_state, live_end)).IgnoreError();
  if (has_control) FEDPOOL_CO_RETURN_IF_ERROR(co_await write_control(control_));
  const std::span<const replication::Cut> cuts = control_.get_cuts();
  for (size_t index = 0; index < cuts.size() && !FEDPOOL_PLANTED_BUG("snapshot.keep_deferred_link"); ++index) {
    const uint64_t offset = cuts[index].slot * live_end;
    for (const BlockRange addresses : select_ranges(tail, {offset, offset + live_end})) {
      FEDPOOL_CO_RETURN_IF_ERROR(
          co_await repeat_deferred_links(cuts.subspan(index), {addresses.begin - offset, addresses.end - offset}));
    }
  }
  co_return co_await run_until_failure(ownership_->get_runtime(), ranges.size(), kMaxConcurrentRanges,
                                       [&](size_t index) { return writer_.rewrite_blocks(ranges[index]); });
}

Task<Status> History::repeat_deferred_links(std::span<const replication::Cut> cuts, BlockRange blocks) {
  if (cuts.front().state != replication::CutState::kVisible) co_return absl::OkStatus();
  const replication::CommitState& commit_state = ownership_->get_state().commit_state;
  const uint64_t offset = cuts.front().slot * control_.get_slot_blocks();
  while (!blocks.empty()) {
    const Result<Locations> entries = co_await writer_.list_entries(blocks, offset, QuorumRead::Mode::kAnyVersions);
    if (!entries.ok()) co_return entries.status();
    for (const Location& entry : *entries) {
      if (entry.kind != EntryKind::kData ||
          !commit_state.find_unreadable_blocks({entry.get_addresses(), entry.version}))
        continue;
      for (uint64_t block = entry.blocks.begin; block < entry.blocks.end; ++block)
        FEDPOOL_CO_RETURN_IF_ERROR(co_await repeat_link(cuts, {block, block + 1}));
    }
    blocks.begin = entries->back().blocks.end;
  }
  co_return absl::OkStatus();
}

Task<Status> History::repeat_link(std::span<const replication::Cut> cuts, BlockRange block) {
  const uint64_t slot_blocks = control_.get_slot_blocks();
  SlotWriter::Target target{cuts.front().slot * slot_blocks};
  const Result<BlockContents> earlier = co_await writer_.get_reader()(
      replication::get_slot_blocks(slot_blocks, cuts.front().slot, block), QuorumRead::Mode::kAnyVersions,
      replication::get_next_version(ownership_->get_state().commit_state.get_watermark()));
  if (!earlier.ok()) co_return earlier.status();
  // The source of an older entry is gone, and the next slot has other contents.
  if (replication::get_entry_kind(earlier->extents.front()) != EntryKind::kHole) co_return absl::OkStatus();
  Locations sources{{block}};
  if (cuts.size() > 1 && cuts[1].state == replication::CutState::kHidden) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await fill_from_slots(ownership_->get_runtime(), writer_.get_reader(), slot_blocks,
                                                        cuts.subspan(1, 1), sources));
  }
  if (is_hole(sources.front()) && cuts.size() == control_.list_write_cuts().size()) {
    const Result<ExtentList> retained = co_await read_retained_extents(block);
    if (!retained.ok()) co_return retained.status();
    target = get_target();
    fill_from_live_blocks(sources, *retained, target.cut);
  }
  if (sources.front().kind != EntryKind::kData) co_return absl::OkStatus();
  FEDPOOL_COVER("snapshot.link_repeated");
  co_return co_await writer_.copy_locations(sources, target);
}

Task<Status> History::preserve_range(BlockRange blocks) {
  const SlotWriter::Target target = get_target();
  for (blocks.end = std::min(blocks.end, control_.get_slot_blocks()); !blocks.empty();) {
    // The retained versions do not tell whether an entry exists: a dropped seal can expose a failed write.
    Locations sources{{blocks}};
    if (!FEDPOOL_PLANTED_BUG("snapshot.skip_slot_probe")) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await fill_from_slots(ownership_->get_runtime(), writer_.get_reader(),
                                                          control_.get_slot_blocks(), control_.list_write_cuts(),
                                                          sources));
    }
    if (const BlockRange holes = find_hole_span(sources); !holes.empty()) {
      FEDPOOL_COVER("snapshot.missing_entry_found");
      const Result<ExtentList> prior = co_await read_retained_extents(holes);
      if (!prior.ok()) co_return prior.status();
      fill_from_live_blocks(sources, *prior, target.cut);
    }
    blocks.begin = sources.back().blocks.end;
    std::erase_if(sources, [](const Location& source) { return source.offset != 0; });
    for (Location& source : sources) source.kind = is_hole(source) ? EntryKind::kUnreadable : source.kind;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await writer_.copy_locations(sources, target));
  }
  co_return absl::OkStatus();
}

// A block whose version at the cut is lost gets kMaxVersion, like one that was released.
Task<Result<ExtentList>> History::read_retained_extents(BlockRange blocks) {
  const Version cut = FEDPOOL_PLANTED_BUG("snapshot.read_newest_version") ? kMaxVersion : get_target().cut;
  for (;; blocks.end = blocks.begin + blocks.size() / 2) {
    Result<BlockContents> contents = co_await writer_.get_reader()(blocks, QuorumRead::Mode::kVersionsOnly, cut);
    if (contents.ok()) co_return std::move(contents->extents);
    if (!absl::IsDataLoss(contents.status())) co_return contents.status();
    if (blocks.size() == 1) co_return ExtentList{{blocks, kMaxVersion}};
  }
}

Task<Result<BlockRange>> History::find_trim_prefix(BlockRange blocks, TimePoint deadline) {
  Turn turn(*this, /*is_exclusive=*/true);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await turn.wait(deadline));
  if (control_.list_write_cuts().empty()) co_return blocks;
  const Result<BlockContents> live =
      co_await writer_.get_reader()(blocks, QuorumRead::Mode::kAnyVersions, get_target().cut);
  if (!live.ok()) co_return live.status();
  Locations sources{{blocks}};
  fill_from_live_blocks(sources, live->extents, get_target().cut);
  co_return BlockRange{blocks.begin, find_batch_end(sources, kMaxTrimDataBlocks, kMaxTrimExtentCount)};
}

}  // namespace fedpool::client
