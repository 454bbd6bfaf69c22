#include "store/journal/commit_pipeline.h"

#include <fmt/core.h>

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kMaxCommitBlocks = 64;
// Writes of this size share a larger commit, because each commit costs a flush of the device's cache.
constexpr uint64_t kMinBulkWriteBlocks = 16;
constexpr uint64_t kMaxBulkCommitBlocks = 4 * kMaxTransferBlocks;
constexpr size_t kMaxCommitChanges = 256;
// Further small changes gain more from sharing a commit than from starting at once.
constexpr size_t kMaxSmallCommitsInFlight = 4;
// Bounds the time for which applying one commit occupies the event loop.
constexpr size_t kMaxCommitExtents = 4096;
// This long after the last tail, another one confirms the commits, so that later damage is not taken for a torn write.
constexpr Duration kConfirmationDelay = 250ms;

}  // namespace

CommitPipeline::CommitPipeline(Scheduler& scheduler, Device& device, const Geometry& geometry,
                               const Superblock& superblock, StoreState& state, FreeSpaceMap free_space,
                               StoreOptions options)
    : scheduler_(scheduler),
      device_(device),
      geometry_(geometry),
      state_(state),
      options_(std::move(options)),
      commit_timer_(scheduler, [this] { advance_commits(); }),
      journal_(geometry, superblock),
      allocator_(geometry, state.index, std::move(free_space), options_),
      reclaimer_(allocator_, commit_timer_),
      confirmation_timer_(scheduler,
                          [this] {
                            if (scheduler_.get_time() < confirmation_deadline_) {
                              return confirmation_timer_.start_at(confirmation_deadline_);
                            }
                            maybe_write_confirmation();
                          }),
      failure_timer_(scheduler,
                     [this] {
                       // The callback may destroy this object.
                       if (const auto callback = std::move(options_.handle_fatal_error)) callback(Status(failure_));
                     }),
      checkpointer_(scheduler, device, geometry, superblock, state, journal_, options_.pacing,
                    std::bind_front(&CommitPipeline::handle_background_result, this)),
      write_back_(scheduler, device, geometry, state.index, allocator_, reclaimer_, options_.pacing,
                  std::bind_front(&CommitPipeline::handle_background_result, this)) {
  if (options_.defragments)
    defragmenter_.emplace(scheduler, device, state.index, allocator_, reclaimer_, write_back_, options_);
}

Task<Status> CommitPipeline::submit_change(JournalRecord record, Buffer data) {
  const auto completion = std::make_shared<Change::Completion>(Condition(scheduler_));
  waiting_changes_.emplace_back(std::move(record), std::move(data), completion);
  commit_timer_.post();
  co_await completion->finished.wait();
  co_return std::move(completion->status);
}

// All changes of the queues happen here, so a device may complete a write before it first suspends.
void CommitPipeline::advance_commits() {
  for (; !commits_.empty() && commits_.front().pending_write_count == 0; commits_.pop_front()) {
    complete_commit(commits_.front());
  }
  if (!failure_.ok()) {
    for (Commit& commit : commits_) {
      for (const Change& change : std::exchange(commit.changes, {})) change.finish(failure_);
    }
    while (!waiting_changes_.empty()) reject_change(failure_);
    return;
  }
  reclaimer_.free_reusable_blocks();
  while (can_start_commit()) {
    Commit& commit = commits_.emplace_back();
    commit.changes.reserve(std::min(waiting_changes_.size(), kMaxCommitBlocks));
    while (!waiting_changes_.empty() && admit_change(commit)) {
    }
    if (commit.changes.empty()) {
      commits_.pop_back();
      if (!waiting_changes_.empty()) maybe_write_confirmation();
      break;
    }
    write_commit(commit);
  }
  if (get_cache().get_relocation_count() >= kMaxCommitChanges) maybe_write_confirmation();
  write_back_.start_write_backs();
  checkpointer_.maybe_start_checkpoint();
  if (needs_confirmation() && !confirmation_timer_.is_pending()) confirmation_timer_.start_at(confirmation_deadline_);
}

bool CommitPipeline::can_start_commit() const {
  if (waiting_changes_.empty() || write_back_.is_backlogged()) return false;
  // Commits beyond the parallelism of the device would queue there, whereas changes that wait here share a request.
  const bool is_large = waiting_changes_.front().data.size() >= to_byte_count(kMaxCommitBlocks);
  return commits_.size() < (is_large
                                ? kMaxCommitsInFlight
                                : std::clamp<size_t>(options_.profile.get_parallelism(), 1, kMaxSmallCommitsInFlight));
}

Growth CommitPipeline::sum_pending_growth() const {
  Growth growth;
  for (const Commit& commit : commits_) growth += commit.growth;
  return growth;
}

void CommitPipeline::drop_cached_blocks() {
  write_back_.get_cache().drop_entries(freed_runs_);
  reclaimer_.defer_frees(freed_runs_);
  reclaimer_.free_reusable_blocks();
}

bool CommitPipeline::prepare_blocks(uint64_t block_count) {
  if (allocator_.prepare_blocks(block_count)) return true;
  FEDPOOL_COVER("store.out_of_free_blocks");
  drop_cached_blocks();
  return allocator_.prepare_blocks(block_count);
}

bool CommitPipeline::admit_change(Commit& commit) {
  Change& change = waiting_changes_.front();
  const uint64_t record_bytes = get_max_encoded_bytes(change.record);
  if (record_bytes > journal_.get_capacity_bytes()) {
    reject_change(absl::ResourceExhaustedError(fmt::format("commit_bytes={} exceeds the journal's capacity_bytes={}",
                                                           record_bytes, journal_.get_capacity_bytes())));
    return true;
  }
  const auto admit = [&] { return admit_record(change.record, state_, sum_pending_growth(), geometry_); };
  // Data that does not fit is refused as a whole.
  if (const std::optional<uint64_t> end = find_split_point(change.record);
      end && (change.data.empty() || admit().ok())) {
    FEDPOOL_COVER("store.change_split");
    waiting_changes_.push_front(change.split_prefix(*end));
    return commit.changes.empty();
  }
  const Result<Growth> growth = admit();
  if (!growth.ok()) {
    const bool is_final = commits_.size() == 1 && commit.changes.empty();
    if (is_final) reject_change(growth.status());
    return is_final;
  }
  if (record_bytes > journal_.get_free_bytes()) {
    checkpointer_.force_checkpoint();
    return false;
  }
  const uint64_t block_count = commit.growth.data_blocks + growth->data_blocks;
  // See BlockAllocator::allocate_commit.
  const uint64_t max_bulk_blocks = get_cache().get_home_count() > 0 ? kMaxTransferBlocks : kMaxBulkCommitBlocks;
  const uint64_t max_block_count = growth->data_blocks >= kMinBulkWriteBlocks ? max_bulk_blocks : kMaxCommitBlocks;
  if (commit.growth.data_blocks > 0 && block_count > max_block_count) return false;
  if (!prepare_blocks(block_count)) return false;

  commit.growth += *growth;
  journal_.reserve_bytes(record_bytes);
  commit.changes.push_back(std::move(change));
  waiting_changes_.pop_front();
  return commit.changes.size() < kMaxCommitChanges;
}

std::optional<uint64_t> CommitPipeline::find_split_point(const JournalRecord& record) {
  const auto limit_extents = [&](const auto& change) -> std::optional<uint64_t> {
    if (change.blocks.size() <= kMaxCommitExtents) return std::nullopt;
    const ExtentMap& extents = state_.index.get_object(change.object_id).extents;
    const uint64_t end = extents.find_prefix(change.blocks, kMaxCommitExtents).end;
    return end < change.blocks.end ? std::optional(end) : std::nullopt;
  };
  if (const auto* discard = std::get_if<DiscardRecord>(&record)) return limit_extents(*discard);
  const auto* write = std::get_if<WriteRecord>(&record);
  if (write == nullptr) return std::nullopt;
  if (!write->has_data()) return limit_extents(*write);
  const uint64_t spare_blocks = geometry_.get_spare_blocks();
  if (write->blocks.size() <= spare_blocks || allocator_.prepare_blocks(write->blocks.size())) return std::nullopt;
  return write->blocks.begin + spare_blocks;
}

void CommitPipeline::reject_change(const Status& status) {
  while (!waiting_changes_.front().completion) waiting_changes_.pop_front();
  waiting_changes_.front().finish(status);
  waiting_changes_.pop_front();
}

void CommitPipeline::add_relocations(Commit& commit) {
  bool is_index_full = false;
  write_back_.get_cache().take_relocations([&](const WriteRecord& relocation) {
    for (const Commit& pending : commits_) {
      const auto overlaps = [&](const Change& change) { return change.overlaps(relocation); };
      if (std::ranges::any_of(pending.changes, overlaps) && !FEDPOOL_PLANTED_BUG("store.relocate_changed_blocks"))
        return false;
    }
    const uint64_t record_bytes = get_max_encoded_bytes(relocation);
    if (record_bytes > journal_.get_free_bytes() && !FEDPOOL_PLANTED_BUG("journal.relocate_without_space"))
      return false;
    const Result<Growth> growth = admit_record(relocation, state_, sum_pending_growth(), geometry_);
    is_index_full = !growth.ok();
    if (is_index_full) return false;
    commit.growth += *growth;
    commit.relocated_block_count += relocation.blocks.size();
    journal_.reserve_bytes(record_bytes);
    commit.changes.push_back({relocation});
    return true;
  });
  // Otherwise their write-back would repeat without end.
  if (is_index_full) drop_cached_blocks();
}

void CommitPipeline::write_commit(Commit& commit) {
  const CommitEncoder::Options options{
      .are_overwrites_temporary = get_cache().get_home_count() > 0,
      .is_defragmenting = write_back_.is_defragmenting(),
      .may_pack = geometry_.has_packed_blocks && scheduler_.get_time() < confirmation_deadline_};
  add_relocations(commit);
  commit.layout = encoder_.encode_commit(commit.changes, options, writes_);
  commit.pending_write_count = writes_.size();
  for (DeviceWrite& write : writes_) tasks_.spawn(run_write(commit, std::move(write)));
  writes_.clear();
}

bool CommitPipeline::needs_confirmation() {
  return reclaimer_.needs_confirmation() || write_back_.get_cache().get_relocation_count() > 0;
}

void CommitPipeline::maybe_write_confirmation() {
  if (failure_.ok() && commits_.empty() && needs_confirmation()) write_commit(commits_.emplace_back());
}

Task<> CommitPipeline::run_write(Commit& commit, DeviceWrite write) {
  const Status status = co_await write_durably(device_, write.address, std::move(write.data));
  if (!status.ok()) {
    fail_permanently(status);
  } else if (--commit.pending_write_count == 0) {
    commit_timer_.post();
  }
}

void CommitPipeline::complete_commit(Commit& commit) {
  const CommitLayout& layout = commit.layout;
  const uint64_t number = layout.mark.number;
  journal_.set_durable_commit(layout.mark);
  if (position_mirror_ != nullptr) *position_mirror_ = layout.mark.end_position;
  reclaimer_.complete_commit(number,
                             FEDPOOL_PLANTED_BUG("store.reuse_unconfirmed_blocks") ? number : layout.confirmed_number);
  if (layout.needs_confirmation) reclaimer_.request_confirmation();
  for (Change& change : commit.changes) {
    change.finish(absl::OkStatus());
    state_.apply_record(change.record, freed_runs_);
    if (!change.data.empty() && options_.uses_write_back) {
      write_back_.handle_write(std::get<WriteRecord>(change.record), change.data, number, freed_runs_);
    }
    reclaimer_.defer_frees(freed_runs_);
  }
  if (defragmenter_ && commit.growth.data_blocks > commit.relocated_block_count) {
    defragmenter_->handle_write(commit.growth.data_blocks - commit.relocated_block_count);
  }
  // A packed block extends the previous tail and does not supersede it.
  if (!layout.confirmed_number) return;
  if (durable_inline_tail_ != kNoAddress) allocator_.free_tail(durable_inline_tail_);
  durable_inline_tail_ = layout.inline_tail;
  confirmation_deadline_ = scheduler_.get_time() + kConfirmationDelay;
}

void CommitPipeline::handle_background_result(const Status& status) {
  status.ok() ? commit_timer_.post() : fail_permanently(status);
}

void CommitPipeline::fail_permanently(const Status& cause) {
  if (!failure_.ok()) return;
  FEDPOOL_COVER("store.device_failed");
  failure_ = absl::UnavailableError("the store has stopped after a failed write: " + get_message(cause));
  commit_timer_.post();
  failure_timer_.post();
}

}  // namespace fedpool::store
