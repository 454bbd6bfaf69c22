#include "replication/scrub.h"

#include <algorithm>

#include "runtime/parallel.h"

namespace fedpool::replication {
namespace {

constexpr std::string_view kCursorKey = "replication/scrub";
constexpr Duration kPersistInterval = 1min;
// After a pass, a server pauses this many times as long, so that one with little data does not read it continuously.
constexpr int kPassPauseFactor = 10;
constexpr Duration kMinPassPause = 10s;
constexpr Duration kMaxPassPause = 1h;
// The remainder of kScrubPeriod absorbs busy times and restarts.
constexpr Duration kPlannedPassDuration = kScrubPeriod * 6 / 7;
// An idle server that is ahead of that plan pauses this many times as long as each read took.
constexpr int kPauseFactor = 30;
constexpr Duration kMinPause = 100ms;
constexpr Duration kMaxPause = 5s;
// A server that is behind the plan reads this many times as fast.
constexpr uint64_t kCatchUpFactor = 4;
constexpr size_t kMaxConcurrentReads = 32;

Duration compute_planned_duration(uint64_t read_bytes, uint64_t used_bytes) {
  const double fraction = static_cast<double>(read_bytes) / static_cast<double>(std::max(used_bytes, kBlockBytes));
  return from_seconds(std::min(fraction, 1.0) * to_seconds(kPlannedPassDuration));
}

// Returns the time since the last pass has ended, which includes downtimes, or 0 in the first pass.
Duration compute_pass_age(const proto::ScrubCursor& cursor, Runtime& runtime) {
  if (cursor.completion_time_s() == 0) return 0s;
  const int64_t age_s =
      runtime.get_wall_time().time_since_epoch() / 1s - static_cast<int64_t>(cursor.completion_time_s());
  return std::chrono::seconds(std::clamp<int64_t>(age_s, 0, kScrubPeriod / 1s));
}

}  // namespace

Duration compute_scrub_interval(Duration read_duration, uint64_t read_bytes, uint64_t used_bytes, bool is_idle) {
  const Duration pause = is_idle ? std::clamp(read_duration * kPauseFactor, kMinPause, kMaxPause) : kMaxPause;
  return std::min(read_duration + pause, compute_planned_duration(std::max(read_bytes, kBlockBytes), used_bytes));
}

void ScrubPacer::resume_pass(TimePoint start_time, uint64_t read_bytes, uint64_t used_bytes) {
  planned_time_ = start_time + compute_planned_duration(read_bytes, used_bytes);
}

TimePoint ScrubPacer::record_step(TimePoint start_time, Duration read_duration, uint64_t read_bytes,
                                  uint64_t used_bytes, bool is_idle) {
  const uint64_t speed_factor = planned_time_ < start_time ? kCatchUpFactor : 1;
  const Duration interval = compute_scrub_interval(read_duration, read_bytes, speed_factor * used_bytes, is_idle);
  planned_time_ += compute_planned_duration(read_bytes, used_bytes);
  if (read_duration > interval) read_count_ = std::min(read_count_ + 1, kMaxConcurrentReads);
  if (2 * read_duration < interval) read_count_ = std::max<size_t>(read_count_ - 1, 1);
  return start_time + interval;
}

Scrubber::Scrubber(const MemberContext& context, std::function<MemberPtr(GrantId)> find_member)
    : context_(context), find_member_(std::move(find_member)), persist_time_(context.runtime.get_time()) {
  if (!cursor_.ParseFromString(context_.metadata.get_metadata(kCursorKey).value_or(""))) cursor_.Clear();
  update_progress();
  task_.spawn(run_passes());
}

void Scrubber::update_progress() {
  const uint64_t total_bytes = std::max(context_.store.get_used_bytes(), cursor_.read_bytes() + 1);
  progress_ = {static_cast<uint32_t>(100 * cursor_.read_bytes() / total_bytes), cursor_.completion_time_s()};
}

bool Scrubber::check_idleness() {
  double units = 0;
  for (const auto io_class : {shaper::IoClass::kWithinBudget, shaper::IoClass::kAboveBudget, shaper::IoClass::kRepair})
    units += context_.shaper.get_delivered_units()[static_cast<size_t>(io_class)];
  return std::exchange(foreground_units_, units) == units;
}

Task<> Scrubber::run_passes() {
  Runtime& runtime = context_.runtime;
  for (Duration pause = kMinPassPause;;) {
    const TimePoint start_time = runtime.get_time() + runtime.get_random().add_jitter(pause);
    if (pause > kMinPassPause && persist_time_ + kPersistInterval < start_time) {
      co_await sleep_until(runtime, persist_time_ + kPersistInterval);
      co_await maybe_persist_cursor();  // Records the completion.
    }
    co_await sleep_until(runtime, start_time);
    pacer_.resume_pass(start_time - compute_pass_age(cursor_, runtime), cursor_.read_bytes(),
                       context_.store.get_used_bytes());
    for (const GrantId grant_id : context_.store.list_grants()) {
      for (const VolumeId volume_id : context_.store.list_volumes(grant_id)) {
        co_await scrub_object({grant_id, volume_id});
      }
    }
    pause = std::clamp(kPassPauseFactor * (runtime.get_time() - start_time), kMinPassPause, kMaxPassPause);
    cursor_.Clear();
    cursor_.set_completion_time_s(runtime.get_wall_time().time_since_epoch() / 1s);
  }
}

Task<> Scrubber::scrub_object(store::ObjectId object_id) {
  const store::ObjectId cursor_id{GrantId{cursor_.grant_id()}, VolumeId{cursor_.volume_id()}};
  if (object_id < cursor_id) co_return;
  if (object_id > cursor_id) {
    cursor_.set_grant_id(to_number(object_id.grant_id));
    cursor_.set_volume_id(to_number(object_id.volume_id));
    cursor_.set_next_block(0);
  }
  Runtime& runtime = context_.runtime;
  while (cursor_.next_block() < context_.store.get_summary(object_id).end_block) {
    const MemberPtr member = find_member_(object_id.grant_id);
    if (!member) co_return;
    const TimePoint start_time = runtime.get_time();
    const uint64_t byte_count = co_await read_next_blocks(*member, object_id.volume_id);
    const TimePoint next_time = pacer_.record_step(start_time, runtime.get_time() - start_time, byte_count,
                                                   context_.store.get_used_bytes(), check_idleness());
    cursor_.set_read_bytes(cursor_.read_bytes() + byte_count);
    co_await maybe_persist_cursor();
    co_await sleep_until(runtime, next_time);
  }
}

Task<uint64_t> Scrubber::read_next_blocks(Member& member, VolumeId volume_id) {
  std::vector<BlockRange> ranges;
  uint64_t byte_count = 0;
  for (size_t index = 0; index < pacer_.get_read_count() && cursor_.next_block() < kAllBlocks.end; ++index) {
    byte_count += co_await find_next_blocks(member.get_object_id(volume_id), ranges);
  }
  co_await run_in_parallel(context_.runtime, ranges.size(), kMaxConcurrentReads, [&](size_t index) -> Task<> {
    (co_await member.read_blocks(shaper::IoClass::kScrub, volume_id, ranges[index])).IgnoreError();
  });
  co_return byte_count;
}

Task<uint64_t> Scrubber::find_next_blocks(store::ObjectId object_id, std::vector<BlockRange>& ranges) {
  // Fragmented data takes one device request per block.
  const uint64_t max_block_count =
      std::max(kIoUnitBytes,
               context_.shaper.get_max_request_bytes(shaper::IoClass::kScrub) / (kIoUnitBytes / kBlockBytes)) /
      kBlockBytes;
  const Result<ExtentList> extents =
      co_await context_.store.read_extents(object_id, {cursor_.next_block(), kAllBlocks.end}, {}, max_block_count);
  if (!extents.ok()) {
    co_await sleep_for(context_.runtime, kMaxPause);
    co_return 0;
  }
  const auto* first = std::ranges::find_if_not(*extents, &Extent::is_zero);
  if (first == extents->end()) {
    cursor_.set_next_block(extents->empty() ? kAllBlocks.end : extents->back().blocks.end);
    co_return 0;
  }
  const BlockRange blocks = kAllBlocks.intersect({first->blocks.begin, first->blocks.begin + max_block_count});
  ranges.push_back(blocks);
  cursor_.set_next_block(blocks.end);
  uint64_t block_count = 0;
  for (const Extent& extent : *extents) {
    if (!extent.is_zero && extent.blocks.overlaps(blocks)) block_count += extent.blocks.intersect(blocks).size();
  }
  co_return kBlockBytes* block_count;
}

Task<> Scrubber::maybe_persist_cursor() {
  if (context_.runtime.get_time() < persist_time_ + kPersistInterval) co_return;
  persist_time_ = context_.runtime.get_time();
  update_progress();
  store::MetadataChange change{std::string(kCursorKey), cursor_.SerializeAsString()};
  // A stale cursor only repeats reads.
  (co_await context_.metadata.commit_metadata({std::move(change)})).IgnoreError();
}

}  // namespace fedpool::replication
