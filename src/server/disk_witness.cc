#include "server/disk_witness.h"

#include <ranges>

#include "base/checksum.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/fence_memory.h"
#include "runtime/condition.h"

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
// has only the incarnation and the identifier of the disk copy.
constexpr size_t kIncarnationIndex = 0;
constexpr size_t kPositionIndex = 1;
constexpr size_t kVerdictIndex = 2;
constexpr size_t kDiskCopyIndex = 3;

enum Verdict : uint64_t { kUnknown, kConfirmed, kRolledBack };

proto::DiskHistory load_history(const store::Store& store) {
  proto::DiskHistory history;
  if (const std::optional<std::string> value = store.get_metadata(kHistoryKey)) {
    history.ParseFromString(*value);
  } else if (!store.is_newly_formatted()) {
    history.add_incarnations(0);
  }
  return history;
}

void truncate_history(proto::DiskHistory& history, int length) {
  if (history.incarnations_size() <= length) return;
  history.mutable_incarnations()->Truncate(length);
  history.mutable_address_checksums()->Truncate(std::min(history.address_checksums_size(), length));
  history.set_is_truncated(true);
}

// Omits the oldest incarnations if the metadata map is full.
Task<Status> save_history(store::Store& store, proto::DiskHistory history) {
  while (true) {
    std::vector<store::MetadataChange> changes = {{kHistoryKey, history.SerializeAsString()}};
    const Status status = co_await store.commit_metadata(std::move(changes));
    if (!absl::IsResourceExhausted(status) || history.incarnations_size() <= kMinHistoryLength) co_return status;
    truncate_history(history, history.incarnations_size() - 1);
  }
}

// A mirrored incarnation is not the newest one if its successor was killed before it had updated the memory.
bool is_incarnation_continued(const proto::DiskHistory& history, uint64_t incarnation) {
  return std::ranges::count(history.incarnations() | std::views::take(history.continued_count()), incarnation) > 0;
}

// A disk that has run elsewhere since has later incarnations and a higher position. So may a copy that lacks a commit.
bool lacks_mirrored_commit(const HostMemory& memory, const proto::DiskHistory& history, uint64_t position) {
  if (position < memory[kPositionIndex] && !FEDPOOL_PLANTED_BUG("server.witness_ignores_position")) return true;
  const bool is_complete = !history.is_truncated() && history.incarnations_size() < kMaxHistoryLength;
  return is_complete && memory[kIncarnationIndex] != 0 &&
         std::ranges::count(history.incarnations(), memory[kIncarnationIndex]) == 0;
}

}  // namespace

Task<> DiskWitness::start(Runtime& runtime, store::Store& store, std::string device_path, Address address,
                          uint32_t host_id, uint32_t storage_checksum, Incarnation incarnation) {
  const uint64_t server_id = to_number(store.get_server_id());
  memory_key_ = server_id ^ uint64_t { compute_crc32c(to_bytes(device_path)) } << 32;
  memory_ = runtime.open_host_memory(memory_key_);
  server_memory_ = runtime.open_host_memory(~server_id);
  for (const TimePoint deadline = runtime.get_time() + kExitTimeout;
       memory_ && !server_memory_ && runtime.get_time() < deadline;) {
    co_await sleep_for(runtime, kExitPollInterval);
    server_memory_ = runtime.open_host_memory(~server_id);
  }
  if (!memory_) memory_ = std::make_shared<HostMemory>();
  HostMemory& memory = *memory_;
  const proto::DiskHistory previous = load_history(store);
  const bool is_old = lacks_mirrored_commit(memory, previous, store.get_recovered_position());
  const bool is_continued = !is_old && is_latest_on_host(previous);
  if (is_continued) {
    FEDPOOL_COVER("server.disk_continued");
  } else if (is_old) {
    FEDPOOL_COVER("server.old_disk_detected");
    log_warning("the disk is not as this server last left it on this host; it will catch up from its peers");
    memory[kVerdictIndex] = kRolledBack;
  } else if (memory[kVerdictIndex] != kRolledBack) {
    memory[kVerdictIndex] = kUnknown;
    // These lack what the server has granted elsewhere, and would be used after a confirmation.
    replication::FenceMemory::erase_epochs(runtime, get_fence_memory_key());
  }
  memory[kIncarnationIndex] = is_continued ? previous.incarnations(0) : 0;

  history_.add_incarnations(to_number(incarnation));
  history_.add_address_checksums(compute_crc32c(to_bytes(address)) ^ host_id);
  history_.MergeFrom(previous);
  history_.set_continued_count(is_continued ? std::min<uint32_t>(previous.continued_count() + 1, kMaxHistoryLength)
                                            : 1);
  history_.set_is_truncated(previous.is_truncated());
  truncate_history(history_, kMaxHistoryLength);
  update_disk_copy_id(storage_checksum);
  update_evidence();
  store.mirror_position(&memory[kPositionIndex]);
  const Status status = co_await save_history(store, history_);
  if (status.ok()) memory[kIncarnationIndex] = to_number(incarnation);
  if (server_memory_) (*server_memory_)[kIncarnationIndex] = to_number(incarnation);
  if (!status.ok()) log_warning("cannot save metadata key={}: {}", kHistoryKey, get_message(status));
}

Status DiskWitness::confirm_disk() {
  if (evidence_.is_rolled_back())
    return absl::FailedPreconditionError("its disk is not as the server last left it on this host");
  (*memory_)[kVerdictIndex] = kConfirmed;
  evidence_.set_confirmation_id((evidence_.is_confirmed() ? evidence_.confirmation_id() : history_.incarnations(0)) +
                                1);
  evidence_.set_is_confirmed(true);
  update_evidence();
  return absl::OkStatus();
}

// Version 0.4.0 leaves the memory of the server at zero.
bool DiskWitness::is_latest_on_host(const proto::DiskHistory& history) const {
  const uint64_t latest_at_path = (*memory_)[kIncarnationIndex];
  if (latest_at_path == 0 || !server_memory_ || !is_incarnation_continued(history, latest_at_path)) return false;
  const uint64_t latest_on_host = (*server_memory_)[kIncarnationIndex];
  return latest_on_host == 0 || is_incarnation_continued(history, latest_on_host);
}

// A new copy takes the identifier of the disk that last ran on its host, whose memory vouches only for one of them.
void DiskWitness::update_disk_copy_id(uint32_t storage_checksum) {
  const bool has_new_storage = storage_checksum != 0 && storage_checksum != history_.storage_checksum();
  if (has_new_storage) history_.set_storage_checksum(storage_checksum);
  if (has_new_storage || history_.disk_copy_id() == 0) {
    const uint64_t mirrored_id = server_memory_ ? (*server_memory_)[kDiskCopyIndex] : 0;
    history_.set_disk_copy_id(mirrored_id != 0 ? mirrored_id : storage_checksum);
  }
  if (server_memory_) (*server_memory_)[kDiskCopyIndex] = history_.disk_copy_id();
}

void DiskWitness::update_evidence() {
  const auto& addresses = history_.address_checksums();
  evidence_.clear_continued_incarnations();
  for (int index = 0; index < history_.incarnations_size(); ++index) {
    // The memory of another host may still vouch for a copy of the disk, which would then act beside this process.
    const bool is_local = index >= addresses.size() || addresses[index] == addresses[0];
    if (std::cmp_less(index, history_.continued_count()) || (is_local && (*memory_)[kVerdictIndex] == kConfirmed)) {
      evidence_.add_continued_incarnations(history_.incarnations(index));
    }
  }
  evidence_.set_is_rolled_back((*memory_)[kVerdictIndex] == kRolledBack);
}

}  // namespace fedpool::server
