#include "server/disk_witness.h"

#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"

namespace fedpool::server {
namespace {

constexpr const char* kHistoryKey = "server/history";
constexpr int kMaxHistoryLength = 32;
// Indices in the HostMemory. The incarnation is zero if no process has run since the boot.
constexpr size_t kIncarnationIndex = 0;
constexpr size_t kPositionIndex = 1;
constexpr size_t kVerdictIndex = 2;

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

// The mirrored incarnation is not the newest one if its successor was killed before it had updated `memory`.
bool has_mirrored_commit(const HostMemory& memory, const proto::DiskHistory& history, uint64_t position) {
  const auto continued = history.incarnations() | std::views::take(history.continued_count());
  return std::ranges::count(continued, memory[kIncarnationIndex]) > 0 &&
         (position >= memory[kPositionIndex] || FEDPOOL_PLANTED_BUG("server.witness_ignores_position"));
}

}  // namespace

Task<> DiskWitness::start(HostMemoryPtr host_memory, store::Store& store, Incarnation incarnation) {
  memory_ = host_memory ? std::move(host_memory) : std::make_shared<HostMemory>();
  HostMemory& memory = *memory_;
  const proto::DiskHistory previous = load_history(store);
  const bool is_continued = has_mirrored_commit(memory, previous, store.get_recovered_position());
  if (is_continued) FEDPOOL_COVER("server.disk_continued");
  if (!is_continued && memory[kIncarnationIndex] != 0) {
    FEDPOOL_COVER("server.old_disk_detected");
    log_warning("the disk is not as this server last left it on this host; it will catch up from its peers");
    memory[kVerdictIndex] = kRolledBack;
    memory[kIncarnationIndex] = 0;
  }

  history_.add_incarnations(to_number(incarnation));
  history_.mutable_incarnations()->MergeFrom(previous.incarnations());
  history_.mutable_incarnations()->Truncate(std::min(history_.incarnations_size(), kMaxHistoryLength));
  history_.set_continued_count(is_continued ? previous.continued_count() + 1 : 1);
  update_evidence();
  store.mirror_position(&memory[kPositionIndex]);
  std::vector<store::MetadataChange> changes = {{kHistoryKey, history_.SerializeAsString()}};
  const Status status = co_await store.commit_metadata(std::move(changes));
  memory[kIncarnationIndex] = status.ok() ? to_number(incarnation) : 0;
  if (!status.ok()) log_warning("cannot save metadata key={}: {}", kHistoryKey, get_message(status));
}

Status DiskWitness::confirm_disk() {
  if (evidence_.is_rolled_back())
    return absl::FailedPreconditionError("its disk is not as the server last left it on this host");
  (*memory_)[kVerdictIndex] = kConfirmed;
  history_.set_continued_count(history_.incarnations_size());
  update_evidence();
  return absl::OkStatus();
}

void DiskWitness::update_evidence() {
  const auto continued = history_.incarnations() | std::views::take(history_.continued_count());
  evidence_.mutable_continued_incarnations()->Assign(continued.begin(), continued.end());
  evidence_.set_is_confirmed((*memory_)[kVerdictIndex] == kConfirmed);
  evidence_.set_is_rolled_back((*memory_)[kVerdictIndex] == kRolledBack);
}

}  // namespace fedpool::server
