#include "store/index/checkpointer.h"

#include "base/test_hooks.h"
#include "runtime/timeout.h"
#include "store/format/checkpoint.h"
#include "store/index/checkpoint_writer.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kMinThresholdBytes = 512 * kKiB;
// Trades the checkpoint bytes per journal byte against the replay time.
constexpr uint64_t kStateBytesPerJournalByte = 12;
// A journal of this size replays in half a second, so a smaller state need not be written that often.
constexpr uint64_t kShortReplayBytes = 16 * kMiB;
constexpr uint64_t kMaxPieceBytes = 128 * kKiB;
constexpr uint64_t kTargetPieceCount = 1024;
// As a multiple of the duration of the previous request.
constexpr int kMaxPauseFactor = 16;
constexpr Duration kMaxPause = 100ms;
// Commits that wait for journal space may themselves delay a permit.
constexpr Duration kPermitTimeout = 100ms;

}  // namespace

Checkpointer::Checkpointer(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
                           const StoreState& state, JournalWriter& journal, const BackgroundPacing& pacing,
                           std::function<void(const Status&)> handle_result)
    : scheduler_(scheduler),
      device_(device),
      geometry_(geometry),
      superblock_(superblock),
      state_(state),
      journal_(journal),
      pacing_(pacing),
      handle_result_(std::move(handle_result)),
      forced_(scheduler) {}

uint64_t Checkpointer::get_threshold_bytes() const {
  const uint64_t state_bytes = bound_checkpoint_bytes(state_);
  return std::min(std::max(std::clamp(state_bytes / 2, kMinThresholdBytes, kShortReplayBytes),
                           state_bytes / kStateBytesPerJournalByte),
                  journal_.get_capacity_bytes() / 2);
}

// Reaches zero when the journal is at 1.5 times the threshold.
Duration Checkpointer::scale_delay(Duration delay) const {
  if (is_forced_) return 0s;
  const double fill = static_cast<double>(journal_.get_used_bytes()) / static_cast<double>(get_threshold_bytes());
  const double slack = std::clamp(3 - 2 * fill, 0.0, 1.0);
  return from_seconds(slack * to_seconds(delay));
}

void Checkpointer::maybe_start_checkpoint() {
  if (journal_.get_used_bytes() >= get_threshold_bytes()) start_checkpoint();
}

void Checkpointer::force_checkpoint() {
  FEDPOOL_COVER("store.journal_full");
  is_forced_ = true;
  forced_.notify_all();
  start_checkpoint();
}

void Checkpointer::start_checkpoint() {
  if (std::exchange(is_running_, true)) return;
  tasks_.spawn([this]() -> Task<> {
    const Status status = co_await run_checkpoint();
    is_running_ = !status.ok();
    is_forced_ = false;
    handle_result_(status);
  });
}

Task<Status> Checkpointer::run_checkpoint() {
  CheckpointLocation location{.region_index = 1 - superblock_.checkpoint.region_index};
  // The state fits in a region at every instant, but pieces from different instants may not. The retries end at the
  // latest when the journal is full, because the state then stops changing.
  while (true) {
    location.start_position = journal_.get_durable_commit().end_position;
    const Result<bool> is_complete = co_await write_pieces(location);
    FEDPOOL_CO_RETURN_IF_ERROR(is_complete.status());
    location.end_position = journal_.get_durable_commit().end_position;
    if (*is_complete) break;
    if (location.end_position == location.start_position) {
      co_return absl::InternalError("the index and the metadata exceed the checkpoint region");
    }
  }
  superblock_.checkpoint = location;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(device_, superblock_));
  journal_.set_start_position(location.start_position);
  FEDPOOL_COVER("store.checkpoint_written");
  co_return absl::OkStatus();
}

Task<Status> Checkpointer::write_piece(BlockAddress address, Buffer piece) {
  std::optional<BackgroundPermit> permit = co_await run_with_timeout(
      scheduler_, scale_delay(kPermitTimeout), pacing_.acquire_permit(piece.size(), BackgroundPriority::kRequired));
  const TimePoint start_time = scheduler_.get_time();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device_, address, std::move(piece)));
  permit.reset();
  const Duration pause = scale_delay(std::min(kMaxPause, kMaxPauseFactor * (scheduler_.get_time() - start_time)));
  if (pause > 0s) co_await forced_.wait_for(pause);
  co_return absl::OkStatus();
}

Task<Result<bool>> Checkpointer::write_pieces(CheckpointLocation& location) {
  const uint64_t piece_bytes =
      std::min(round_up(bound_checkpoint_bytes(state_) / kTargetPieceCount + 1, kIoUnitBytes), kMaxPieceBytes);
  return write_checkpoint(state_, geometry_,
                          {[this, piece_bytes] { return std::min(piece_bytes, pacing_.get_max_request_bytes()); },
                           std::bind_front(&Checkpointer::write_piece, this)},
                          location);
}

}  // namespace fedpool::store
