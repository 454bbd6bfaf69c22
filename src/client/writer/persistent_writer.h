#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/task.h"
#include "replication/last_writer.h"
#include "runtime/condition.h"

namespace fedpool::client {

class WriteRequest;

// A client whose unfinished writes outlive the gateway, and are then submitted again: a vhost-user guest. It keeps
// what decides whether such a write may be repeated in memory of that client, which stays valid if the process is
// killed between any two stores. See docs/internals/replication.md#repeated-writes.
class PersistentWriter {
 public:
  static constexpr size_t kMaxShardCount = 4096;
  static constexpr size_t kHeaderWordCount = 3;
  static constexpr size_t kShardWordCount = 5;
  // Only the pages of the volume's shards are accessed.
  static constexpr size_t kStateWordCount = kHeaderWordCount + kMaxShardCount * kShardWordCount;

  // `state` has kStateWordCount elements, which are zero for a new writer, and must outlive this object. A client that
  // changes them can only harm the contents of its volume. `new_id` is random and nonzero, and is used by a new writer.
  PersistentWriter(Scheduler& scheduler, std::span<uint64_t> state, uint64_t new_id);
  PersistentWriter(const PersistentWriter&) = delete;
  PersistentWriter& operator=(const PersistentWriter&) = delete;

  [[nodiscard]] uint64_t get_id() const { return id_; }
  // Whether the state was zero.
  [[nodiscard]] bool is_new() const { return is_new_; }
  // A nonzero digest of the ID, which is small enough to migrate with each started request.
  [[nodiscard]] uint16_t get_tag() const { return compute_tag(id_); }
  // Records that this writer continues a client that has run under another ID, which may come back with outdated
  // requests. `predecessor_tag` is get_tag() of that ID if it has left started requests, or else 0. Requires that no
  // request has been sent, and that Volume::register_writer() has not been called.
  void mark_migrated(uint16_t predecessor_tag);
  // Call before the first request if the client's queues have unfinished requests. `digest` is nonzero, and describes
  // how far they are completed, which is equal on both sides of a migration.
  void set_ring_digest(uint32_t digest) { ring_digest_ = digest; }
  // Call once every recovered request has a WriteRequest, or has been completed.
  void finish_recovery();

  // The rest of the public interface is for the volume. It identifies a shard by an index below kMaxShardCount.

  [[nodiscard]] bool is_registered(uint32_t shard_index) const;
  // Whether this writer must replace `record` although that names it.
  [[nodiscard]] bool must_record_ring(const replication::LastWriter& record) const;
  // Completes `next`, a record that this writer is about to store over `previous`.
  void begin_registration(uint32_t shard_index, const replication::LastWriter& previous, replication::LastWriter& next);
  void finish_registration(uint32_t shard_index);

 private:
  friend WriteRequest;

  struct Shard {
    // The version of the first attempt of each unfinished request, in ascending order.
    std::list<Version> first_versions;
    // No other writer has written within this range, which ends with the latest attempt.
    VersionRange sole_versions{{}, {}};
    // As the state had them at the start. Zero if there is none.
    Version recovered_floor;
    Version recovered_latest;

    [[nodiscard]] Version raise_floor(Version first_version) const {
      return first_version > sole_versions.after ? sole_versions.through : first_version;
    }
  };

  struct OpenRange {
    uint64_t begin_byte;
    uint64_t end_byte;
    WriteRequest* request;
  };

  static uint16_t compute_tag(uint64_t id) { return 1 + id % UINT16_MAX; }
  [[nodiscard]] std::span<uint64_t> get_words(uint32_t shard_index) const;
  Shard& open_shard(uint32_t shard_index);
  void store_floor(uint32_t shard_index);
  void maybe_end_recovery();
  // Adds `increment` to the counters of `range`. Returns whether an open range may have overlapped it before.
  bool count_range(const OpenRange& range, int increment);

  Scheduler& scheduler_;
  std::span<uint64_t> state_;
  uint64_t id_;
  bool is_new_;
  uint32_t ring_digest_ = 0;  // 0 after the recovery.
  bool is_recovering_ = true;
  bool may_recover_requests_ = true;
  size_t recovered_request_count_ = 0;
  std::vector<std::unique_ptr<Shard>> shards_;  // By shard index. Null before the first use.
  std::vector<OpenRange> open_ranges_;          // In any order. An unused element is empty, and overlaps nothing.
  std::vector<size_t> unused_range_indices_;
  // They spare most requests the search for an overlap: the small ranges by block index modulo the size, and the
  // others.
  std::array<uint16_t, 2048> small_range_counts_{};
  size_t large_range_count_ = 0;
  std::list<Version> spare_nodes_;  // For Shard::first_versions, so that a write allocates nothing.
  uint64_t request_count_ = 0;
};

// A write or zeroing of a PersistentWriter, which must outlive it. Create it when the request arrives, pass it to
// Volume::write_part(), and destroy it when the client's memory has the completion.
class WriteRequest {
 public:
  enum class Kind {
    kNew,
    // Recovered: it was in the client's queue when the device started. It was not started there, but a migration's
    // destination may have run it.
    kQueued,
    // Recovered, and an earlier device may have passed it to write_part(). Create these before all other requests.
    kStarted,
  };

  WriteRequest(PersistentWriter& writer, uint64_t offset, uint64_t length, Kind kind);
  WriteRequest(const WriteRequest&) = delete;
  WriteRequest& operator=(const WriteRequest&) = delete;
  // Unless mark_completed() was called, the state keeps the request for the next device, and the writer must not be
  // used for further requests.
  ~WriteRequest();

  // Whether an earlier request shares a byte with this one, and is not completed. If this one passed it, a repetition
  // of that request would take effect twice. write_part() requires false.
  [[nodiscard]] bool has_predecessor() const { return predecessor_count_ > 0; }
  Task<> wait_for_predecessors();
  // Call after the client's memory has the completion, whatever its status.
  void mark_completed();

  // The rest of the public interface is for the volume.

  [[nodiscard]] PersistentWriter& get_writer() const { return writer_; }
  // Whether an attempt may have preceded the present call of write_part().
  [[nodiscard]] bool is_repeated() const { return kind_ != Kind::kNew || has_failed_part_; }
  // Returns a version above which another writer may have replaced such an attempt, unless `record` excludes that.
  [[nodiscard]] std::optional<Version> find_conflict_floor(uint32_t shard_index, const replication::LastWriter& record);
  // Whether the destination of a migration may have completed this request, with any status.
  [[nodiscard]] bool may_have_migrated(uint32_t shard_index, const replication::LastWriter& record);
  // Call before each attempt. No other writer has written from `sole_after` to its `version`.
  void record_attempt(uint32_t shard_index, Version version, Version sole_after);
  // The pieces of a part that have succeeded are left out when it is repeated.
  [[nodiscard]] bool has_piece(uint32_t shard_index, BlockRange blocks) const;
  void record_piece(uint32_t shard_index, BlockRange blocks) { pieces_.emplace_back(shard_index, blocks); }
  [[nodiscard]] bool has_started_part() const { return part_offset_.has_value(); }
  // Call for each part. A call with the offset of the previous one repeats it.
  void start_part(uint64_t offset);

 private:
  struct ShardEntry {
    uint32_t shard_index;
    std::list<Version>::iterator first_version;
  };

  PersistentWriter& writer_;
  Kind kind_;
  uint64_t number_;
  size_t range_index_;  // In the writer's open_ranges_.
  size_t predecessor_count_ = 0;
  bool has_successor_ = false;
  std::optional<uint64_t> part_offset_;
  bool has_failed_part_ = false;
  bool is_completed_ = false;
  absl::InlinedVector<ShardEntry, 1> shard_entries_;
  absl::InlinedVector<std::pair<uint32_t, BlockRange>, 1> pieces_;
  Condition unblocked_;
};

}  // namespace fedpool::client
