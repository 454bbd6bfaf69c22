#include "server/rollback_detector.h"

#include <ranges>

#include "base/checksum.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/fence_memory.h"

namespace fedpool::server {
namespace {

constexpr const char* kHistoryKey = "server/history";
constexpr int kMaxHistoryLength = 32;
// The process and its predecessor, which the memory names until the history is stored.
constexpr int kMinHistoryLength = 2;
// A process frees its port before its memory. No safety depends on this wait.
constexpr Duration kExitTimeout = 500ms;
constexpr Duration kExitPollInterval = 10ms;
// Indices in the HostMemory. The incarnation is zero if no process has run since the boot. The memory of the server
// has only the incarnation.
constexpr size_t kIncarnationIndex = 0;
constexpr size_t kPositionIndex = 1;
constexpr size_t kVerdictIndex = 2;
constexpr size_t kFinishedPositionIndex = 3;  // Zero after a process of version 0.5.0 or earlier.

// These replace the entries of DiskHistory.address_checksums from before a start that has found the disk old, or
// without its host record. No confirmation covers the first kind.
constexpr uint32_t kRolledBackChecksum = 0;
constexpr uint32_t kLostRecordChecksum = 1;

enum Verdict : uint64_t { kUnknown, kConfirmed, kRolledBack, kRecordTrusted };

proto::DiskHistory load_history(const store::Store& store) {
  proto::DiskHistory history;
  if (const std::optional<std::string> value = store.get_metadata(kHistoryKey)) {
    history.ParseFromString(*value);
  } else if (!store.is_newly_formatted()) {
    history.add_incarnations(0);
  }
  history.set_matched_count(std::max(history.matched_count(), history.continued_count()));
  return history;
}

void truncate_history(proto::DiskHistory& history, int length) {
  if (history.incarnations_size() <= length) return;
  history.mutable_incarnations()->Truncate(length);
  history.mutable_address_checksums()->Truncate(std::min(history.address_checksums_size(), length));
  history.set_is_truncated(true);
}

// Marks the incarnations that the newest one of `history` does not continue.
void mark_earlier_incarnations(proto::DiskHistory& history, uint32_t marker) {
  auto& checksums = *history.mutable_address_checksums();
  checksums.Resize(history.incarnations_size(), marker);
  for (uint32_t& checksum : checksums | std::views::drop(history.continued_count()))
    checksum = std::min(checksum, marker);
}

// A mirrored incarnation is not the newest one if its successor was killed before it had updated the mirror.
bool is_among_newest(const proto::DiskHistory& history, uint32_t count, uint64_t incarnation) {
  return incarnation != 0 && std::ranges::count(history.incarnations() | std::views::take(count), incarnation) > 0;
}

// A disk that has run elsewhere since has later incarnations and a higher position. So may a copy that lacks a commit.
bool is_behind_mirror(const proto::DiskHistory& history, uint64_t position, uint64_t mirrored_incarnation,
                      uint64_t mirrored_position) {
  if (position < mirrored_position && !FEDPOOL_PLANTED_BUG("server.witness_ignores_position")) return true;
  const bool is_complete = !history.is_truncated() && history.incarnations_size() < kMaxHistoryLength;
  return is_complete && mirrored_incarnation != 0 && !is_among_newest(history, kMaxHistoryLength, mirrored_incarnation);
}

// Whether a truncated history lacks the incarnation of `record` although it reaches back to the time of that start.
bool lacks_recorded_start(const proto::DiskHistory& history, const proto::HostRecord& record) {
  return record.start_count() != 0 && history.start_count() + 1 < record.start_count() + history.incarnations_size() &&
         !is_among_newest(history, kMaxHistoryLength, record.incarnation());
}

}  // namespace

RollbackDetector::RollbackDetector(Runtime& runtime, store::Store& store, Options options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      memory_key_(to_number(store.get_server_id()) ^ uint64_t{compute_crc32c(to_bytes(options_.device_path))} << 32),
      writer_(runtime, options_.host_record_device) {}

Task<> RollbackDetector::start() {
  co_await open_host_memory();
  record_ = co_await writer_.load_record();
  HostMemory& memory = *memory_;
  const proto::DiskHistory previous = load_history(store_);
  const uint64_t position = store_.get_recovered_position();
  // A disk that lacks only changes which were never reported as durable is not old, but continues no process either.
  const uint64_t finished_position =
      memory[kFinishedPositionIndex] != 0 ? memory[kFinishedPositionIndex] : memory[kPositionIndex];
  const bool is_behind_memory = is_behind_mirror(previous, position, memory[kIncarnationIndex], finished_position);
  const bool lacks_commit = is_behind_mirror(previous, position, memory[kIncarnationIndex], memory[kPositionIndex]);
  const bool is_behind_record = (is_behind_mirror(previous, position, record_.incarnation(), record_.position()) ||
                                 lacks_recorded_start(previous, record_)) &&
                                !FEDPOOL_PLANTED_BUG("server.ignore_host_record");
  // A process that could not open the memory, such as one of another user, is known only to the record.
  const bool is_memory_outdated =
      is_behind_record || (previous.keeps_host_record() && record_.incarnation() != 0 &&
                           !is_among_newest(previous, kMaxHistoryLength, record_.incarnation()));
  const bool is_continued = !lacks_commit && !is_behind_memory && !is_memory_outdated && is_latest_in_boot(previous);
  const bool is_old = !is_continued && (is_behind_memory || is_behind_record || record_.is_rolled_back());
  if (is_continued) {
    FEDPOOL_COVER("server.disk_continued");
  } else if (is_old) {
    FEDPOOL_COVER("server.old_disk_detected");
    if (!is_behind_memory) FEDPOOL_COVER("server.old_disk_detected_by_host_record");
    log_warning("the disk is not as server_id={:016x} last left it on this host; it will catch up from its peers",
                to_number(store_.get_server_id()));
    memory[kVerdictIndex] = kRolledBack;
    record_.set_is_rolled_back(!FEDPOOL_PLANTED_BUG("server.rollback_not_recorded"));
  } else if (memory[kVerdictIndex] != kRolledBack) {
    memory[kVerdictIndex] = kUnknown;
    // These lack what the server has granted elsewhere, and would be used after a confirmation.
    replication::FenceMemory::erase_epochs(runtime_, get_fence_memory_key());
  }
  const bool is_match = memory[kVerdictIndex] == kUnknown && matches_host_record(previous);
  memory[kIncarnationIndex] = is_continued ? previous.incarnations(0) : 0;
  record_.set_record_id(choose_host_record_id(previous, is_continued));
  const bool has_other_record = previous.host_record_id() != 0 && previous.host_record_id() != record_.record_id();
  extend_history(previous, is_continued, is_match);
  if (has_other_record) mark_earlier_incarnations(history_, kLostRecordChecksum);
  if (memory[kVerdictIndex] == kRolledBack) mark_earlier_incarnations(history_, kRolledBackChecksum);
  update_evidence();

  // The next commit may make an old disk match the record, and claims that a record exists, so the record comes first.
  store_.mirror_position(&memory[kPositionIndex]);
  store_.mirror_finished_position(&memory[kFinishedPositionIndex]);
  writer_.start_writes([this] { return update_record(); }, [this] { history_commits_.spawn(save_history()); });
  co_await sync_host_record();
  co_await save_history();
  if (server_memory_) (*server_memory_)[kIncarnationIndex] = to_number(options_.incarnation);
  co_await sync_host_record();
}

Status RollbackDetector::confirm_disk() {
  if (evidence_.is_rolled_back())
    return absl::FailedPreconditionError("its disk is not as the server last left it on this host");
  (*memory_)[kVerdictIndex] = kConfirmed;
  evidence_.set_confirmation_id((evidence_.is_confirmed() ? evidence_.confirmation_id() : history_.incarnations(0)) +
                                1);
  evidence_.set_is_confirmed(true);
  update_evidence();
  return absl::OkStatus();
}

bool RollbackDetector::has_lost_host_record() const {
  return std::ranges::any_of(history_.address_checksums(),
                             [](uint32_t checksum) { return checksum <= kLostRecordChecksum; });
}

void RollbackDetector::match_at_any_address() {
  matches_any_address_ = true;
  update_evidence();
}

bool RollbackDetector::has_untrusted_match() const {
  return (*memory_)[kVerdictIndex] == kUnknown && !evidence_.matched_incarnations().empty();
}

void RollbackDetector::trust_host_record() {
  FEDPOOL_COVER("server.host_record_trusted");
  (*memory_)[kVerdictIndex] = kRecordTrusted;
  update_evidence();
}

Task<> RollbackDetector::erase_recorded_rollback() {
  FEDPOOL_COVER("server.recorded_rollback_erased");
  record_.set_is_rolled_back(false);
  return sync_host_record();
}

Task<> RollbackDetector::open_host_memory() {
  const uint64_t server_memory_key = ~to_number(store_.get_server_id());
  memory_ = runtime_.open_host_memory(memory_key_);
  server_memory_ = runtime_.open_host_memory(server_memory_key);
  for (const TimePoint deadline = runtime_.get_time() + kExitTimeout;
       memory_ && !server_memory_ && runtime_.get_time() < deadline;) {
    co_await sleep_for(runtime_, kExitPollInterval);
    server_memory_ = runtime_.open_host_memory(server_memory_key);
  }
  if (!memory_) memory_ = std::make_shared<HostMemory>();
}

// The memory of the server is zero if a process of version 0.4.0 has run last.
bool RollbackDetector::is_latest_in_boot(const proto::DiskHistory& history) const {
  if (!server_memory_ || !is_among_newest(history, history.continued_count(), (*memory_)[kIncarnationIndex])) {
    return false;
  }
  const uint64_t latest_on_host = (*server_memory_)[kIncarnationIndex];
  return latest_on_host == 0 || is_among_newest(history, history.continued_count(), latest_on_host);
}

// The record lags, so it vouches for nothing once a process has run in this boot.
bool RollbackDetector::matches_host_record(const proto::DiskHistory& history) const {
  return server_memory_ && (*server_memory_)[kIncarnationIndex] == 0 && record_.host_id() == options_.host_id &&
         (history.keeps_host_record() || FEDPOOL_PLANTED_BUG("server.trust_stale_host_record")) &&
         record_.record_id() == history.host_record_id() &&
         is_among_newest(history, history.matched_count(), record_.incarnation());
}

// A disk whose record this host lacks may be a clone. A new identifier tells the managers so.
uint32_t RollbackDetector::choose_host_record_id(const proto::DiskHistory& history, bool is_continued) const {
  if (record_.record_id() != 0) return record_.record_id();
  const bool is_record_missing =
      history.keeps_host_record() && !is_continued && !FEDPOOL_PLANTED_BUG("server.ignore_missing_host_record");
  if (history.host_record_id() != 0 && !is_record_missing) return history.host_record_id();
  if (is_record_missing) log_warning("this host lacks the host record of the disk, so the disk may be a clone");
  return std::max<uint32_t>(1, static_cast<uint32_t>(runtime_.get_random()()));
}

void RollbackDetector::extend_history(const proto::DiskHistory& previous, bool is_continued, bool is_match) {
  const auto extend_count = [](uint32_t count, bool is_extended) {
    return is_extended ? std::min<uint32_t>(count + 1, kMaxHistoryLength) : 1;
  };
  history_.add_incarnations(to_number(options_.incarnation));
  history_.add_address_checksums(compute_crc32c(to_bytes(options_.address)) ^ options_.host_id);
  history_.MergeFrom(previous);
  history_.set_continued_count(extend_count(previous.continued_count(), is_continued));
  history_.set_matched_count(extend_count(previous.matched_count(), is_continued || is_match));
  history_.set_host_record_id(record_.record_id());
  history_.set_name_checksum(compute_crc32c(to_bytes(options_.name)));
  // Version 0.5.0 has stored no name. Servers that swap their disks also swap their addresses.
  const auto& addresses = history_.address_checksums();
  const bool has_other_name = previous.has_name_checksum() ? previous.name_checksum() != history_.name_checksum()
                                                           : addresses.size() > 1 && addresses[1] != addresses[0];
  history_.set_is_renamed(previous.is_renamed() || has_other_name);
  history_.set_start_count(previous.start_count() + 1);
  history_.set_is_truncated(previous.is_truncated());
  truncate_history(history_, kMaxHistoryLength);
}

// Omits the oldest incarnations if the metadata map is full.
Task<> RollbackDetector::save_history() {
  for (proto::DiskHistory history = history_;; truncate_history(history, history.incarnations_size() - 1)) {
    history.set_keeps_host_record(has_host_record());
    std::vector<store::MetadataChange> changes = {{kHistoryKey, history.SerializeAsString()}};
    const Status status = co_await store_.commit_metadata(std::move(changes));
    if (status.ok()) {
      (*memory_)[kIncarnationIndex] = to_number(options_.incarnation);
      co_return;
    }
    if (!absl::IsResourceExhausted(status) || history.incarnations_size() <= kMinHistoryLength) {
      co_return log_warning("cannot save metadata key={}: {}", kHistoryKey, get_message(status));
    }
  }
}

// The mirrored position is valid only together with an incarnation.
proto::HostRecord RollbackDetector::update_record() {
  if ((*memory_)[kIncarnationIndex] != 0) {
    record_.set_incarnation((*memory_)[kIncarnationIndex]);
    record_.set_position((*memory_)[kPositionIndex]);
    record_.set_host_id(options_.host_id);
    record_.set_start_count(history_.start_count());
  }
  return record_;
}

void RollbackDetector::update_evidence() {
  const uint64_t verdict = (*memory_)[kVerdictIndex];
  const auto& addresses = history_.address_checksums();
  evidence_.set_is_rolled_back(verdict == kRolledBack);
  evidence_.set_is_host_record_trusted(verdict == kRecordTrusted);
  evidence_.clear_continued_incarnations();
  evidence_.clear_matched_incarnations();
  for (int index = 0; index < history_.incarnations_size(); ++index) {
    const bool is_matched = std::cmp_less(index, history_.matched_count());
    const bool is_rolled_back = index < addresses.size() && addresses[index] == kRolledBackChecksum;
    const bool is_local = index >= addresses.size() || addresses[index] == addresses[0];
    if (std::cmp_less(index, history_.continued_count()) || (is_matched && verdict == kRecordTrusted) ||
        ((is_matched || !is_rolled_back) && verdict == kConfirmed)) {
      evidence_.add_continued_incarnations(history_.incarnations(index));
    } else if (is_matched && (is_local || matches_any_address_)) {
      // The clone of a whole host has the record too, so a match at another address needs the operator's word.
      evidence_.add_matched_incarnations(history_.incarnations(index));
    }
  }
}

}  // namespace fedpool::server
