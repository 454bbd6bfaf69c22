#include "store/journal/commit_pipeline.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include "base/test_hooks.h"
#include "store/index/flush_builder.h"
#include "store/index/page_compaction.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kMaxCommitBlocks = 64;
// Writes of this size share a larger commit, because each commit costs a flush of the device's cache.
constexpr uint64_t kMinBulkWriteBlocks = 16;
constexpr uint64_t kMaxBulkCommitBlocks = 4 * kMaxTransferBlocks;
constexpr size_t kMaxCommitChanges = 256;
// The flushes and releases that join a commit.
constexpr size_t kTypicalAddedChanges = 4;
// Further small changes gain more from sharing a commit than from starting at once.
constexpr size_t kMaxSmallCommitsInFlight = 4;
// Bounds the time for which the commits in flight occupy the event loop when they start, and when they complete.
constexpr size_t kMaxExtentsInFlight = 1536;
// Flushing or reclaiming this many extents takes as long as replacing one.
constexpr size_t kBulkExtentDivisor = 4;
// Clearing a leaf takes as long as replacing this many extents.
constexpr size_t kExtentsPerClearedLeaf = 3;
// This long after the last tail, another one confirms the commits, so that later damage is not taken for a torn write.
constexpr Duration kConfirmationDelay = 250ms;
constexpr Duration kMaxEmptyCommitDelay = 10ms;
// Leaves room for the commits of tenants.
constexpr size_t kMaxCommitsWithoutTail = kMaxCommitsInFlight - 2;

std::optional<GrantId> find_grant_id(const JournalRecord& journal_record) {
  return std::visit(
      [](const auto& record) -> std::optional<GrantId> {
        if constexpr (requires { record.object_id; }) return record.object_id.grant_id;
        return std::nullopt;
      },
      journal_record);
}

}  // namespace

CommitPipeline::CommitPipeline(Scheduler& scheduler, Device& device, const Geometry& geometry,
                               const Superblock& superblock, StoreState& state, StoreOptions options)
    : scheduler_(scheduler),
      device_(device, options.log_device, geometry),
      geometry_(geometry),
      state_(state),
      options_(std::move(options)),
      max_small_commit_count_(std::clamp<size_t>(options_.profile.get_parallelism(), 1, kMaxSmallCommitsInFlight)),
      commit_timer_(scheduler, [this] { advance_commits(); }),
      journal_(geometry, superblock),
      allocator_(geometry, state.index, options_),
      reclaimer_(scheduler, allocator_, commit_timer_),
      loader_(scheduler, device, geometry, state.index, reclaimer_,
              std::bind_front(&CommitPipeline::handle_background_result, this)),
      failure_timer_(scheduler,
                     [this] {
                       // The callback may destroy this object.
                       if (const auto callback = std::move(options_.handle_fatal_error)) callback(Status(failure_));
                     }),
      checkpointer_(scheduler, device, geometry, superblock, state, journal_, options_.pacing,
                    std::bind_front(&CommitPipeline::handle_background_result, this)),
      write_back_(scheduler, device, geometry, state.index, allocator_, reclaimer_, options_,
                  std::bind_front(&CommitPipeline::handle_background_result, this)),
      reader_(scheduler, device_, state.index, get_cache(), reclaimer_, loader_, superblock.checksum_key,
              std::bind_front(&CommitPipeline::fail_permanently, this)),
      maintenance_(
          scheduler, geometry, state.index, allocator_.get_page_space(), loader_, options_,
          [this](JournalRecord record) { return submit_change(std::move(record)); }, commit_timer_) {
  if (options_.defragments) {
    defragmenter_.emplace(scheduler, state.index, allocator_, reader_, loader_, write_back_, options_);
  }
  if (geometry.has_log_device()) {
    evacuator_.emplace(
        scheduler, geometry, state.index, loader_,
        BlockMover(scheduler, allocator_, reader_, write_back_, options_.pacing, BackgroundPriority::kRequired),
        get_cache(), options_.pacing);
    write_back_.get_cache().handle_orphan = std::bind_front(&LogEvacuator::add_range, &*evacuator_);
  }
  if (!state.index.get_garbage().empty()) commit_timer_.post();
}

Task<Status> CommitPipeline::submit_change(JournalRecord record, bool needs_confirmation) {
  const CompletionPtr completion = start_change({std::move(record)}, needs_confirmation);
  while (!completion->is_finished) co_await completion->changed.wait();
  co_return std::move(completion->status);
}

CompletionPtr CommitPipeline::start_change(Change&& change, bool needs_confirmation) {
  CompletionPtr completion = new Completion(scheduler_, needs_confirmation);
  const bool is_maintenance = std::holds_alternative<FlushRecord>(change.record) ||
                              std::holds_alternative<ReclaimRecord>(change.record) ||
                              std::holds_alternative<PageMoveRecord>(change.record);
  has_overlapping_change_ |= !applied_changes_.empty();
  change.completion = completion;
  if (change.is_deferrable && change.data.empty() && waiting_changes_.empty()) {
    deferred_changes_.push_back(std::move(change));
  } else {
    enqueue_deferred_changes();
    is_maintenance ? maintenance_changes_.push_back(std::move(change))
                   : waiting_changes_.push_change(std::move(change));
  }
  commit_timer_.post();
  return completion;
}

void CommitPipeline::expedite_changes() {
  enqueue_deferred_changes();
  tail_deadline_ = scheduler_.get_time();
  if (lacks_tail()) commit_timer_.post();
}

void CommitPipeline::enqueue_deferred_changes() {
  if (deferred_changes_.empty()) return;
  for (Change& change : deferred_changes_) waiting_changes_.push_change(std::move(change));
  deferred_changes_.clear();
  commit_timer_.post();
}

bool CommitPipeline::defer_release(const ReleaseRecord& record) {
  if (!state_.index.get_object(record.object_id).undo_log.get_entries(record.versions).empty()) {
    // A release often arrives together with a read, which must not wait for a tail of its own.
    if (!confirmation_timer_.is_pending()) confirmation_deadline_ = scheduler_.get_time() + kConfirmationDelay;
    deferred_releases_.push_back(record);
    commit_timer_.post();
  }
  return !deferred_releases_.empty();
}

// All changes of the queues happen here, so a device may complete a write before it first suspends.
void CommitPipeline::advance_commits() {
  complete_commits();
  finish_confirmed_changes();
  if (!failure_.ok()) return fail_changes();
  reclaimer_.free_reusable_blocks();
  waiting_changes_.prepare_changes();
  while (can_start_commit()) {
    Commit& commit = commits_.emplace_back();
    commit.changes.reserve(std::min(waiting_changes_.size(), kMaxCommitBlocks) + kTypicalAddedChanges);
    while (!maintenance_changes_.empty() && admit_maintenance(commit)) {
    }
    while (admit_change(commit)) {
    }
    if (commit.changes.empty()) {
      commits_.pop_back();
      if (!waiting_changes_.empty()) maybe_write_confirmation();
      break;
    }
    write_commit(commit);
  }
  maybe_write_empty_commit();
  if (get_cache().get_relocation_count() >= kMaxCommitChanges) maybe_write_confirmation();
  write_back_.start_write_backs();
  maintenance_.start_steps();
  checkpointer_.maybe_start_checkpoint();
  schedule_confirmation();
}

// Restarting the timer costs less than a wake-up, but too much for every commit.
void CommitPipeline::schedule_confirmation() {
  if (confirmation_timer_.is_pending() ? confirmation_deadline_ > confirmation_timer_time_ + kConfirmationDelay / 2
                                       : needs_confirmation() || !deferred_changes_.empty()) {
    confirmation_timer_.start_at(confirmation_timer_time_ = confirmation_deadline_);
  }
}

void CommitPipeline::handle_confirmation_timer() {
  if (scheduler_.get_time() < confirmation_deadline_) {
    FEDPOOL_COVER("store.confirmation_postponed");
    return confirmation_timer_.start_at(confirmation_timer_time_ = confirmation_deadline_);
  }
  deferred_changes_.empty() ? maybe_write_confirmation() : enqueue_deferred_changes();
}

void CommitPipeline::complete_commits() {
  for (size_t index = 0; failure_.ok() && index < commits_.size() && commits_[index].pending_write_count == 0;) {
    const Commit& last = commits_[index++];
    if (!last.layout) continue;
    complete_tail(last);
    for (const auto mark = last.layout->mark; index > 0; --index, commits_.pop_front()) {
      apply_commit(commits_.front(), mark.number, mark.end_position);
    }
  }
}

size_t CommitPipeline::count_commits_in_flight() const {
  return std::ranges::count_if(commits_,
                               [](const Commit& commit) { return commit.layout || commit.pending_write_count > 0; });
}

void CommitPipeline::maybe_write_empty_commit() {
  // In the first case, no commit has started since the awaited one completed.
  const TimePoint deadline = std::min(awaited_number_ > confirming_number_ ? empty_commit_time_ : TimePoint::max(),
                                      lacks_tail() ? tail_deadline_ : TimePoint::max());
  if (deadline == TimePoint::max() || commits_.size() >= kMaxCommitsInFlight) return;
  scheduler_.get_time() < deadline ? empty_commit_timer_.start_at(deadline) : write_commit(commits_.emplace_back());
}

void CommitPipeline::fail_changes() {
  for (Commit& commit : commits_) {
    for (const Change& change : std::exchange(commit.changes, {})) change.finish(failure_);
  }
  for (const Change& change : std::exchange(maintenance_changes_, {})) change.finish(failure_);
  while (!waiting_changes_.empty()) waiting_changes_.reject_first(failure_);
  for (const Change& change : std::exchange(deferred_changes_, {})) change.finish(failure_);
}

bool CommitPipeline::can_start_commit() const {
  if ((waiting_changes_.empty() && maintenance_changes_.empty()) || write_back_.is_backlogged() ||
      count_extents_in_flight() >= kMaxExtentsInFlight || commits_.size() >= kMaxCommitsInFlight) {
    return false;
  }
  // Commits beyond the parallelism of the device would queue there, whereas changes that wait here share a request.
  const bool is_large =
      !waiting_changes_.empty() && waiting_changes_.get_first().data.size() >= to_byte_count(kMaxCommitBlocks);
  return is_large || count_commits_in_flight() < max_small_commit_count_;
}

Growth CommitPipeline::sum_pending_growth() const {
  Growth growth;
  for (const Commit& commit : commits_) growth += commit.growth;
  return growth;
}

uint64_t CommitPipeline::count_extents_in_flight() const {
  uint64_t extent_count = 0;
  for (const Commit& commit : commits_) extent_count += commit.extent_count;
  return extent_count;
}

void CommitPipeline::drop_cached_blocks() {
  write_back_.get_cache().drop_entries(freed_runs_);
  reclaimer_.defer_frees(freed_runs_);
  reclaimer_.free_reusable_blocks();
}

bool CommitPipeline::prepare_blocks(uint64_t block_count) {
  if (allocator_.prepare_blocks(block_count)) return true;
  FEDPOOL_COVER("store.out_of_free_blocks");
  maintenance_.start_urgent_reclaim();
  write_back_.request_blocks();
  return false;
}

bool CommitPipeline::admit_change(Commit& commit) {
  const JournalRecord* record = waiting_changes_.resolve_first();
  if (record == nullptr) return false;
  const uint64_t record_bytes = get_max_encoded_bytes(*record);
  if (record_bytes > journal_.get_capacity_bytes()) {
    waiting_changes_.reject_first(absl::ResourceExhaustedError(fmt::format(
        "commit_bytes={} exceeds the journal's capacity_bytes={}", record_bytes, journal_.get_capacity_bytes())));
    return true;
  }
  const Result<Growth> growth = admit_record(*record, state_, sum_pending_growth(), geometry_);
  if (!growth.ok()) return handle_refusal(commit, growth.status());
  // An overwrite of a full device has only the spare blocks.
  if (growth->data_blocks > geometry_.get_spare_blocks() && !allocator_.prepare_blocks(growth->data_blocks)) {
    waiting_changes_.split_first(get_record_range(*record).blocks.begin + geometry_.get_spare_blocks());
    return commit.changes.empty();
  }
  if (!has_journal_space(record_bytes)) return false;
  const uint64_t block_count = commit.growth.data_blocks + growth->data_blocks;
  const uint64_t max_block_count = growth->data_blocks >= kMinBulkWriteBlocks ? kMaxBulkCommitBlocks : kMaxCommitBlocks;
  if (commit.growth.data_blocks > 0 && block_count > max_block_count) return false;
  if (!prepare_blocks(block_count)) {
    // Blocks become free with later commits, unless release 0.4.1 has let retained blocks take the spare ones.
    const uint64_t occupied_blocks = state_.index.get_data_block_count() + state_.index.get_retained_block_count();
    if (occupied_blocks <= geometry_.capacity_blocks + kUndoSpareBlocks || get_cache().get_home_count() > 0)
      return false;
    return handle_refusal(commit, absl::ResourceExhaustedError("retained blocks fill the device"));
  }

  if (!write_back_.prepare_log_blocks(block_count)) return false;
  waiting_changes_.move_first(commit.changes);
  register_last_change(commit, *growth);
  return commit.changes.size() < kMaxCommitChanges && count_extents_in_flight() < kMaxExtentsInFlight;
}

bool CommitPipeline::has_journal_space(uint64_t record_bytes) {
  if (record_bytes <= journal_.get_free_bytes()) return true;
  checkpointer_.force_checkpoint();
  return false;
}

bool CommitPipeline::handle_refusal(const Commit& commit, const Status& status) {
  if (absl::IsOutOfRange(status) && (maintenance_.shrink_index() || reclaimer_.has_deferred_frees())) return false;
  if (commits_.size() > 1 || !commit.changes.empty()) return false;
  // The watermark of a write takes effect only with its record, which may need the space that it releases.
  const auto* write = std::get_if<WriteRecord>(&waiting_changes_.get_first().record);
  if (write != nullptr && deferred_releases_.empty()) {
    defer_release({write->object_id, get_committed_versions(write->watermark)});
  }
  if (!deferred_releases_.empty()) return false;
  waiting_changes_.reject_first(absl::ResourceExhaustedError(status.message()));
  return true;
}

bool CommitPipeline::admit_maintenance(Commit& commit) {
  Change& change = maintenance_changes_.front();
  auto* flush = std::get_if<FlushRecord>(&change.record);
  if (count_extents_in_flight() >= kMaxExtentsInFlight / 2 ||
      resolver_.has_pending_leaf_change(get_record_range(change.record))) {
    return false;
  }
  Result<StoredExtentList> extents = flush != nullptr ? list_flushed_extents(*flush) : StoredExtentList();
  if (extents.ok()) {
    if (!has_journal_space(get_max_encoded_bytes(change.record) + bound_page_count(*extents) * kEncodedLeafBytes)) {
      return false;
    }
    commit.extent_count += extents->size() / kBulkExtentDivisor;
    auto* move = std::get_if<PageMoveRecord>(&change.record);
    if ((flush != nullptr && !build_pages(*extents, allocator_.get_page_space(), *flush, commit.page_writes,
                                          get_compaction_reserve_blocks(geometry_))) ||
        (move != nullptr && !build_moved_pages(*move, commit))) {
      extents = absl::ResourceExhaustedError("the region of the index pages is full");
    }
  }
  extents.ok() ? add_change(commit, std::move(change), {}) : change.finish(extents.status());
  maintenance_changes_.pop_front();
  return true;
}

bool CommitPipeline::build_moved_pages(PageMoveRecord& move, Commit& commit) {
  if (build_shared_pages(allocator_.get_page_space(), move, commit.page_writes)) return true;
  // See IndexMaintenance::maybe_start_compaction.
  return count_shared_blocks(move) == kMinPageBlocks && prepare_blocks(kMinPageBlocks) &&
         build_shared_pages(allocator_.get_data_space(), move, commit.page_writes);
}

Result<StoredExtentList> CommitPipeline::list_flushed_extents(const FlushRecord& flush) const {
  const BlockIndex& index = state_.index;
  const ObjectRange range{flush.object_id, flush.blocks};
  if (!index.get_objects().contains(flush.object_id) ||
      !index.get_object(flush.object_id).leaves.is_aligned(flush.blocks) || !index.is_loaded(range)) {
    return absl::AbortedError("the leaves have changed since the flush was planned");
  }
  return resolver_.list_extents(range).value();
}

void CommitPipeline::add_change(Commit& commit, Change&& change, const Growth& growth) {
  commit.changes.push_back(std::move(change));
  register_last_change(commit, growth);
}

void CommitPipeline::register_last_change(Commit& commit, const Growth& growth) {
  Change& change = commit.changes.back();
  if (const StoredExtentList* previous = find_previous_extents(change.record)) commit.extent_count += previous->size();
  if (const auto* reclaim = std::get_if<ReclaimRecord>(&change.record)) {
    commit.extent_count += reclaim->data_runs.size() / kBulkExtentDivisor;
  }
  const auto* clear = std::get_if<ClearRecord>(&change.record);
  if (clear != nullptr && !clear->deletes_object) commit.extent_count += kMaxClearedLeaves * kExtentsPerClearedLeaf;
  commit.growth += growth;
  journal_.reserve_bytes(get_max_encoded_bytes(change.record));
  resolver_.add_pending(change.record);
}

void CommitPipeline::add_relocations(Commit& commit) {
  bool is_index_full = false;
  write_back_.get_cache().take_relocations([&](WriteRecord& relocation) {
    const ObjectRange range{relocation.object_id, relocation.blocks};
    if (resolver_.has_pending_extent_change(range) && !FEDPOOL_PLANTED_BUG("store.relocate_changed_blocks"))
      return false;
    relocation.previous = remove_checksums(state_.index.list_extents(range));
    if (get_max_encoded_bytes(relocation) > journal_.get_free_bytes() &&
        !FEDPOOL_PLANTED_BUG("journal.relocate_without_space"))
      return false;
    const Result<Growth> growth = admit_record(relocation, state_, sum_pending_growth(), geometry_);
    is_index_full = !growth.ok();
    if (is_index_full) return false;
    add_change(commit, {relocation}, *growth);
    return true;
  });
  // Otherwise their write-back would repeat without end.
  if (is_index_full) drop_cached_blocks();
}

void CommitPipeline::add_releases(Commit& commit) {
  for (size_t count = 0; count < kMaxCommitChanges && !deferred_releases_.empty(); ++count) {
    if (!has_journal_space(get_max_encoded_bytes(deferred_releases_.back()))) return;
    add_change(commit, {deferred_releases_.back()}, {});
    deferred_releases_.pop_back();
  }
}

// Whole cells need the tail slot, because it announces the areas in which further ones have inline tails.
bool CommitPipeline::may_omit_tail(const Commit& commit) const {
  return commit.growth.data_blocks > 0 && commits_.size() <= kMaxCommitsWithoutTail &&
         std::ranges::all_of(commit.changes, &Change::is_deferrable) &&
         std::ranges::none_of(commit.changes, &Change::has_new_cells);
}

void CommitPipeline::write_commit(Commit& commit) {
  const BlockAddress inline_tail = planner_.place_commit(commit.changes, commit.growth.data_blocks);
  if (defragmenter_ && commit.growth.data_blocks > 0)
    defragmenter_->handle_commit(planner_.take_stray_count() + write_back_.take_displaced_count());
  commit.start_time = scheduler_.get_time();
  const bool follows_tail = commits_.size() == 1 || commits_.rbegin()[1].layout;
  if (inline_tail == kNoAddress && may_omit_tail(commit)) {
    FEDPOOL_COVER("store.tail_omitted");
    encode_changes(commit.changes, journal_, writes_);
    coalesce_writes(writes_);
    const Duration delay = options_.profile.get_service_time(kMaxCommitsInFlight * kIoUnitBytes);
    if (follows_tail) tail_deadline_ = commit.start_time + std::min(kMaxEmptyCommitDelay, delay);
  } else {
    add_relocations(commit);
    add_releases(commit);
    commit.layout = encode_commit(commit.changes, inline_tail, journal_, allocator_, writes_);
    confirming_number_ = commit.layout->confirmed_number;
    commit.layout->needs_confirmation |= !commit.page_writes.empty() || !follows_tail;
  }
  resolver_.attach_changes(commit.changes);
  std::ranges::move(commit.page_writes, std::back_inserter(writes_));
  commit.pending_write_count = writes_.size();
  for (DeviceWrite& write : writes_) tasks_.spawn(run_write(commit, std::move(write)));
  writes_.clear();
}

bool CommitPipeline::needs_confirmation() {
  return reclaimer_.needs_confirmation() || write_back_.get_cache().get_relocation_count() > 0 ||
         (!deferred_releases_.empty() && has_journal_space(get_max_encoded_bytes(deferred_releases_.back())));
}

void CommitPipeline::maybe_write_confirmation() {
  if (failure_.ok() && commits_.empty() && needs_confirmation()) write_commit(commits_.emplace_back());
}

Task<> CommitPipeline::run_write(Commit& commit, DeviceWrite write) {
  const Status status = co_await write_durably(device_, write.address, std::move(write.data));
  if (!status.ok()) {
    fail_permanently(status);
  } else if (--commit.pending_write_count == 0) {
    for (const Change& change : commit.layout ? std::span<Change>() : commit.changes) change.report_awaiting_tail();
    commit_timer_.post();
  }
}

void CommitPipeline::complete_tail(const Commit& commit) {
  const CommitLayout& layout = commit.layout.value();
  const uint64_t number = layout.mark.number;
  journal_.set_durable_commit(layout.mark);
  if (position_mirror_ != nullptr) *position_mirror_ = layout.mark.end_position;
  confirm_commits(layout);
  reclaimer_.complete_commit(number, FEDPOOL_PLANTED_BUG("store.reuse_unconfirmed_blocks") ? number : reusable_number_);
  if (layout.needs_confirmation) {
    reclaimer_.request_confirmation();
    last_tearable_number_ = number;
  }
  // After concurrent changes, the next commit is likely to start soon, and confirms this one at no cost.
  const auto is_awaited = [](const Change& change) {
    return change.completion && change.completion->needs_confirmation;
  };
  if (awaited_number_ <= confirming_number_ &&
      (std::exchange(has_overlapping_change_, false) || std::ranges::count_if(commit.changes, is_awaited) > 1)) {
    const TimePoint now = scheduler_.get_time();
    empty_commit_time_ = now + std::min(kMaxEmptyCommitDelay, now - commit.start_time);
  }
}

void CommitPipeline::apply_commit(Commit& commit, uint64_t commit_number, uint64_t end_position) {
  for (Change& change : commit.changes) {
    const std::optional<GrantId> grant_id = find_grant_id(change.record);
    if (failure_.ok()) apply_change(change, commit_number);
    if (!change.completion) continue;
    const uint64_t awaited_number = change.completion->needs_confirmation ? last_tearable_number_ : 0;
    awaited_number_ = std::max(awaited_number_, awaited_number);
    if (awaited_number > confirmed_number_) change.report_awaiting_tail();
    applied_changes_.push_back({awaited_number, std::move(change.completion), grant_id, end_position});
  }
  resolver_.remove_pending(commit.changes.size());
}

void CommitPipeline::confirm_commits(const CommitLayout& layout) {
  const auto free_previous_tail = [&] {
    if (previous_inline_tail_ != kNoAddress) allocator_.free_tail(std::exchange(previous_inline_tail_, kNoAddress));
  };
  const bool keeps_previous_tail = !layout.uses_tail_slot() && awaited_number_ > slot_confirmed_number_;
  free_previous_tail();
  previous_inline_tail_ = std::exchange(durable_inline_tail_, layout.inline_tail);
  if (!keeps_previous_tail) free_previous_tail();
  reusable_number_ = keeps_previous_tail ? confirmed_number_ : layout.confirmed_number;
  confirmed_number_ = layout.confirmed_number;
  if (layout.uses_tail_slot()) slot_confirmed_number_ = confirmed_number_;
  confirmation_deadline_ = scheduler_.get_time() + kConfirmationDelay;
}

void CommitPipeline::finish_confirmed_changes() {
  const auto is_confirmed = [this](const AppliedChange& change) {
    return !failure_.ok() || change.commit_number <= confirmed_number_;
  };
  if (std::ranges::none_of(applied_changes_, is_confirmed)) return;
  absl::flat_hash_set<std::optional<GrantId>> waiting_grant_ids;
  for (size_t count = applied_changes_.size(); count > 0; --count) {
    AppliedChange change = std::move(applied_changes_.front());
    applied_changes_.pop_front();
    const bool is_next = waiting_grant_ids.empty() || (change.grant_id && !waiting_grant_ids.contains(std::nullopt) &&
                                                       !waiting_grant_ids.contains(change.grant_id));
    if (is_next && is_confirmed(change)) {
      finished_position_ = std::max(finished_position_, change.end_position);
      if (finished_position_mirror_ != nullptr) *finished_position_mirror_ = finished_position_;
      change.completion->finish(failure_);
    } else {
      waiting_grant_ids.insert(change.grant_id);
      applied_changes_.push_back(std::move(change));
    }
  }
}

void CommitPipeline::apply_change(Change& change, uint64_t commit_number) {
  if (!state_.apply_record(change.record, freed_runs_) || state_.index.take_block_conflict()) {
    return fail_permanently(absl::DataLossError("the block index is corrupt: a page disagrees with the checkpoint"));
  }
  reader_.handle_freed_runs(freed_runs_);
  if (!change.data.empty()) write_back_.handle_write(change, freed_runs_);
  if (!change.link_sources.empty()) handle_link(std::get<WriteRecord>(change.record));
  // Also a home is reusable only after the confirmation.
  if (!freed_runs_.empty()) reclaimer_.request_confirmation();
  write_back_.get_cache().reserve_homes(commit_number, freed_runs_);
  reclaimer_.defer_frees(freed_runs_);
}

void CommitPipeline::handle_link(const WriteRecord& link) {
  for (const BlockRun run : link.runs) {
    write_back_.get_cache().abandon_awaited_homes(run);
    if (evacuator_ && geometry_.log.contains(run)) evacuator_->add_range({link.object_id, link.blocks});
  }
}

void CommitPipeline::handle_background_result(const Status& status) {
  status.ok() ? commit_timer_.post() : fail_permanently(status);
}

void CommitPipeline::fail_permanently(const Status& cause) {
  if (!failure_.ok()) return;
  FEDPOOL_COVER("store.device_failed");
  failure_ = absl::UnavailableError("the store has stopped: " + get_message(cause));
  commit_timer_.post();
  failure_timer_.post();
}

}  // namespace fedpool::store
