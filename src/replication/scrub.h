#pragma once

#include <functional>

#include "replication/member.h"

namespace fedpool::replication {

// The longest time that a pass takes, unless tenants and repairs leave the device too little idle time.
inline constexpr Duration kScrubPeriod = std::chrono::days(7);

// Returns the time from the start of one read, of `read_bytes`, to the next, on a server that stores `used_bytes`.
// Only an idle server reads faster than kScrubPeriod requires, apart from one read in 5 s.
Duration compute_scrub_interval(Duration read_duration, uint64_t read_bytes, uint64_t used_bytes, bool is_idle);

// Keeps a pass within kScrubPeriod, at any latency of the device and after any delay. Performs no I/O.
class ScrubPacer {
 public:
  // The pass has started at `start_time`, and has read `read_bytes` of `used_bytes` since.
  void resume_pass(TimePoint start_time, uint64_t read_bytes, uint64_t used_bytes);
  // Returns when the next step starts.
  TimePoint record_step(TimePoint start_time, Duration read_duration, uint64_t read_bytes, uint64_t used_bytes,
                        bool is_idle);
  // Returns the number of concurrent reads for the next step.
  [[nodiscard]] size_t get_read_count() const { return read_count_; }

 private:
  TimePoint planned_time_;  // When the plan of the pass reaches the bytes that were read.
  size_t read_count_ = 1;
};

// Reads every block of a server in repeated passes, at the lowest priority, so that corrupt blocks become suspect.
// After a restart, it repeats at most about a minute of its pass.
class Scrubber {
 public:
  // `find_member` returns nullptr for a grant that has no member.
  Scrubber(const MemberContext& context, std::function<MemberPtr(GrantId)> find_member);

  // Changes at most once a minute, because each change is gossiped.
  [[nodiscard]] ScrubProgress get_progress() const { return progress_; }

 private:
  Task<> run_passes();
  Task<> scrub_object(store::ObjectId object_id);
  // Reads the next stored blocks from the cursor on in concurrent requests, and returns their size in bytes.
  Task<uint64_t> read_next_blocks(Member& member, VolumeId volume_id);
  // Advances the cursor. Appends the range of one request to `ranges` if it finds data, and returns the size of that.
  Task<uint64_t> find_next_blocks(store::ObjectId object_id, std::vector<BlockRange>& ranges);
  Task<> maybe_persist_cursor();
  void update_progress();
  // Returns whether the device has served no tenant and no repair since the previous call.
  bool check_idleness();

  const MemberContext& context_;
  std::function<MemberPtr(GrantId)> find_member_;
  proto::ScrubCursor cursor_;
  ScrubProgress progress_;
  TimePoint persist_time_;
  ScrubPacer pacer_;
  double foreground_units_ = 0;
  TaskScope task_;
};

}  // namespace fedpool::replication
