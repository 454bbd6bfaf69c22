#include "client/writer/persistent_writer.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/units.h"

namespace fedpool::client {
namespace {

// The words of the header.
constexpr size_t kIdWord = 0;
constexpr size_t kMigrationWord = 1;   // kHasMigrated. Until the recovery ends, also kHasInherited and the tag.
constexpr size_t kShardCountWord = 2;  // The words of the higher shard indices are zero.
constexpr uint64_t kHasMigrated = 1 << 16;
constexpr uint64_t kHasInherited = 1 << 17;

// The words of a shard. The floor is zero unless an unfinished request has been sent there. No other writer has written
// between the first attempt of any such request and the floor.
constexpr size_t kFloorWord = 0;
constexpr size_t kLatestWord = 2;  // The version of the latest attempt, or of the first registration.
constexpr size_t kIsRegisteredWord = 4;

constexpr uint64_t kMaxSmallRangeBlocks = 16;

// Below every write, and not zero.
constexpr Version kLowestFloor{1, 0};

uint64_t load_word(uint64_t& word) { return std::atomic_ref(word).load(std::memory_order_acquire); }
void store_word(uint64_t& word, uint64_t value) { std::atomic_ref(word).store(value, std::memory_order_release); }

Version load_version(std::span<uint64_t> words) { return {load_word(words[0]), load_word(words[1])}; }

// Each intermediate value is the start of the old or the new epoch.
void store_version(std::span<uint64_t> words, Version version) {
  store_word(words[1], 0);
  store_word(words[0], version.epoch);
  store_word(words[1], version.sequence);
}

void lower_floor(std::optional<Version>& floor, Version version) {
  if (version != Version{}) floor = std::min(floor.value_or(version), version);
}

}  // namespace

PersistentWriter::PersistentWriter(Scheduler& scheduler, std::span<uint64_t> state, uint64_t new_id)
    : scheduler_(scheduler), state_(state), id_(load_word(state[kIdWord])), is_new_(id_ == 0) {
  FEDPOOL_CHECK(state.size() == kStateWordCount, "the state of a writer has word_count={}", state.size());
  if (is_new_) store_word(state_[kIdWord], id_ = new_id);
}

void PersistentWriter::mark_migrated(uint16_t predecessor_tag) {
  store_word(state_[kMigrationWord], kHasMigrated | kHasInherited | predecessor_tag);
}

void PersistentWriter::finish_recovery() {
  may_recover_requests_ = false;
  maybe_end_recovery();
}

void PersistentWriter::maybe_end_recovery() {
  if (may_recover_requests_ || recovered_request_count_ > 0 || !std::exchange(is_recovering_, false)) return;
  ring_digest_ = 0;
  store_word(state_[kMigrationWord], load_word(state_[kMigrationWord]) & kHasMigrated);
  const uint64_t shard_count = std::min(load_word(state_[kShardCountWord]), kMaxShardCount);
  for (uint32_t index = 0; index < shard_count; ++index) {
    if (load_version(get_words(index).subspan(kFloorWord)) != Version{}) store_floor(index);
  }
}

bool PersistentWriter::count_range(const OpenRange& range, int increment) {
  const BlockRange blocks{range.begin_byte / kBlockBytes, divide_rounding_up(range.end_byte, kBlockBytes)};
  if (blocks.size() > kMaxSmallRangeBlocks) {
    large_range_count_ += increment;
    return true;
  }
  // A counter can wrap only if there are more requests.
  bool may_overlap = large_range_count_ > 0 || open_ranges_.size() > UINT16_MAX;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    uint16_t& count = small_range_counts_[block % small_range_counts_.size()];
    may_overlap |= std::exchange(count, count + increment) != 0;
  }
  return may_overlap;
}

std::span<uint64_t> PersistentWriter::get_words(uint32_t shard_index) const {
  FEDPOOL_CHECK(shard_index < kMaxShardCount, "shard_index={} is outside the state of a writer", shard_index);
  return state_.subspan(kHeaderWordCount + shard_index * kShardWordCount, kShardWordCount);
}

PersistentWriter::Shard& PersistentWriter::open_shard(uint32_t shard_index) {
  if (shard_index < shards_.size() && shards_[shard_index]) return *shards_[shard_index];
  const std::span<uint64_t> words = get_words(shard_index);
  if (load_word(state_[kShardCountWord]) <= shard_index) store_word(state_[kShardCountWord], shard_index + 1);
  shards_.resize(std::max(shards_.size(), size_t{shard_index} + 1));
  Shard& shard = *(shards_[shard_index] = std::make_unique<Shard>());
  shard.recovered_floor = load_version(words.subspan(kFloorWord));
  shard.recovered_latest = load_version(words.subspan(kLatestWord));
  return shard;
}

void PersistentWriter::store_floor(uint32_t shard_index) {
  const Shard& shard = open_shard(shard_index);
  std::optional<Version> floor;
  if (is_recovering_) lower_floor(floor, shard.recovered_floor);
  if (!shard.first_versions.empty()) lower_floor(floor, shard.raise_floor(shard.first_versions.front()));
  store_version(get_words(shard_index).subspan(kFloorWord), floor.value_or(Version{}));
}

bool PersistentWriter::is_registered(uint32_t shard_index) const {
  return load_word(get_words(shard_index)[kIsRegisteredWord]) != 0;
}

bool PersistentWriter::must_record_ring(const replication::LastWriter& record) const {
  return ring_digest_ != 0 && record.ring.digest != ring_digest_;
}

void PersistentWriter::begin_registration(uint32_t shard_index, const replication::LastWriter& previous,
                                          replication::LastWriter& next) {
  Shard& shard = open_shard(shard_index);
  const std::span<uint64_t> words = get_words(shard_index);
  const uint64_t migration = load_word(state_[kMigrationWord]);
  const bool has_inherited = (migration & kHasInherited) != 0;
  // The other side of a migration has started with the same requests.
  const bool has_twin =
      ring_digest_ != 0 && previous.ring.digest == ring_digest_ && previous.ring.writer_tag != get_tag();
  const bool has_successor = has_twin && previous.ring.is_migrated && !has_inherited;
  if (ring_digest_ != 0 && !has_successor) next.ring = {ring_digest_, get_tag(), has_inherited};
  if (has_inherited && !is_registered(shard_index)) {
    // The state of the predecessor is lost, so only the record that this one replaces can clear its requests. That may
    // be of an earlier attempt to register.
    auto tag = static_cast<uint16_t>(migration);
    if (tag == 0 && has_twin && !previous.ring.is_migrated) tag = previous.ring.writer_tag;
    // Without a tag, any guest or a gateway of 0.5.0 may be the predecessor.
    const bool is_predecessor =
        tag == 0 || (previous.writer_id != replication::LastWriter::kShared && compute_tag(previous.writer_id) == tag);
    const bool is_clear =
        !previous.exists() || (!previous.has_earlier_writes && (is_predecessor || previous.writer_id == id_));
    shard.recovered_floor = is_clear && shard.recovered_floor != kLowestFloor ? next.version : kLowestFloor;
    store_floor(shard_index);
  } else if (previous.is_sole_writer(id_, load_version(words.subspan(kFloorWord)))) {
    // `next` covers what this writer's own record has covered.
    if (shard.recovered_floor != Version{}) shard.recovered_floor = next.version;
    shard.sole_versions = {Version{}, next.version};
    store_floor(shard_index);
  }
  const Version floor = load_version(words.subspan(kFloorWord));
  next.has_earlier_writes = floor != Version{} && floor < next.version;
  if (is_registered(shard_index)) return;
  shard.recovered_latest = has_successor ? Version{} : next.version;
  store_version(words.subspan(kLatestWord), shard.recovered_latest);
  if ((migration & kHasMigrated) != 0 && !has_successor)
    next.migration_version = std::max(next.migration_version, next.version);
}

void PersistentWriter::finish_registration(uint32_t shard_index) {
  store_word(get_words(shard_index)[kIsRegisteredWord], 1);
}

WriteRequest::WriteRequest(PersistentWriter& writer, uint64_t offset, uint64_t length, Kind kind)
    : writer_(writer),
      kind_(kind),
      number_(++writer.request_count_),
      range_index_(writer.open_ranges_.size()),
      unblocked_(writer.scheduler_) {
  const PersistentWriter::OpenRange own{offset, offset + length, this};
  if (writer_.count_range(own, 1)) {
    for (const PersistentWriter::OpenRange& range : writer_.open_ranges_) {
      if (range.begin_byte >= own.end_byte || own.begin_byte >= range.end_byte) continue;
      range.request->has_successor_ = true;
      ++predecessor_count_;
    }
  }
  if (writer_.unused_range_indices_.empty()) {
    writer_.open_ranges_.push_back(own);
  } else {
    range_index_ = writer_.unused_range_indices_.back();
    writer_.unused_range_indices_.pop_back();
    writer_.open_ranges_[range_index_] = own;
  }
  writer_.recovered_request_count_ += kind_ != Kind::kNew;
}

WriteRequest::~WriteRequest() {
  if (is_completed_) return;
  writer_.open_ranges_[range_index_] = {};
}

Task<> WriteRequest::wait_for_predecessors() {
  while (has_predecessor()) co_await unblocked_.wait();
}

void WriteRequest::mark_completed() {
  if (std::exchange(is_completed_, true)) return;
  std::vector<PersistentWriter::OpenRange>& ranges = writer_.open_ranges_;
  const PersistentWriter::OpenRange own = std::exchange(ranges[range_index_], {});
  writer_.unused_range_indices_.push_back(range_index_);
  writer_.count_range(own, -1);
  if (has_successor_) {
    for (const auto& [begin_byte, end_byte, other] : ranges) {
      if (begin_byte < own.end_byte && own.begin_byte < end_byte && other->number_ > number_ &&
          --other->predecessor_count_ == 0) {
        other->unblocked_.notify_all();
      }
    }
  }
  for (const auto [shard_index, first_version] : shard_entries_) {
    writer_.spare_nodes_.splice(writer_.spare_nodes_.begin(), writer_.open_shard(shard_index).first_versions,
                                first_version);
    writer_.store_floor(shard_index);
  }
  if (kind_ == Kind::kNew) return;
  --writer_.recovered_request_count_;
  writer_.maybe_end_recovery();
}

std::optional<Version> WriteRequest::find_conflict_floor(uint32_t shard_index, const replication::LastWriter& record) {
  if (FEDPOOL_PLANTED_BUG("writer.repeat_without_check")) return std::nullopt;
  const PersistentWriter::Shard& shard = writer_.open_shard(shard_index);
  std::optional<Version> floor;
  // The source of a migration may still run a request that it had not started.
  const bool is_inherited = kind_ == Kind::kQueued && (load_word(writer_.state_[kMigrationWord]) & kHasInherited) != 0;
  if (kind_ == Kind::kStarted || is_inherited) lower_floor(floor, shard.recovered_floor);
  const auto entry = std::ranges::find(shard_entries_, shard_index, &ShardEntry::shard_index);
  if (has_failed_part_ && entry != shard_entries_.end()) lower_floor(floor, shard.raise_floor(*entry->first_version));
  if (floor && record.is_sole_writer(writer_.id_, *floor) && !FEDPOOL_PLANTED_BUG("writer.suspect_every_owner"))
    floor.reset();
  return floor;
}

bool WriteRequest::may_have_migrated(uint32_t shard_index, const replication::LastWriter& record) {
  return kind_ != Kind::kNew && writer_.is_registered(shard_index) &&
         record.migration_version > writer_.open_shard(shard_index).recovered_latest &&
         !FEDPOOL_PLANTED_BUG("writer.ignore_migration");
}

void WriteRequest::record_attempt(uint32_t shard_index, Version version, Version sole_after) {
  PersistentWriter::Shard& shard = writer_.open_shard(shard_index);
  if (std::ranges::find(shard_entries_, shard_index, &ShardEntry::shard_index) == shard_entries_.end()) {
    std::list<Version>& spare_nodes = writer_.spare_nodes_;
    if (spare_nodes.empty()) spare_nodes.emplace_back();
    spare_nodes.front() = version;
    shard_entries_.push_back({shard_index, spare_nodes.begin()});
    shard.first_versions.splice(shard.first_versions.end(), spare_nodes, spare_nodes.begin());
  }
  shard.sole_versions = {sole_after, version};
  writer_.store_floor(shard_index);
  if (!writer_.is_recovering_) store_version(writer_.get_words(shard_index).subspan(kLatestWord), version);
}

bool WriteRequest::has_piece(uint32_t shard_index, BlockRange blocks) const {
  return has_failed_part_ && std::ranges::any_of(pieces_, [&](const auto& piece) {
           return piece.first == shard_index && piece.second.intersect(blocks) == blocks;
         });
}

void WriteRequest::start_part(uint64_t offset) {
  has_failed_part_ = std::exchange(part_offset_, offset) == offset;
  if (!has_failed_part_) pieces_.clear();
}

}  // namespace fedpool::client
