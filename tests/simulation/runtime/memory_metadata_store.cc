#include "simulation/runtime/memory_metadata_store.h"

namespace fedpool::simulation {

MemoryMetadataStore::MemoryMetadataStore(SimulatedProcess& process)
    : process_(process),
      batch_timer_(process.get_simulation(),
                   [this] {
                     complete_commits(batch_size_);
                     batch_completed_.notify_all();
                     schedule_batch();
                   }),
      batch_completed_(process) {
  process.get_resources().push_back(*this);
}

Task<Status> MemoryMetadataStore::commit_metadata_for(store::MetadataUse use,
                                                      std::vector<store::MetadataChange> changes) {
  const auto commit = std::make_shared<Commit>(Commit{.use = use, .changes = std::move(changes)});
  ++commit_count_;
  if (!process_.is_crashed()) pending_commits_.push_back(commit);
  schedule_batch();
  while (!commit->status) co_await batch_completed_.wait();
  co_return *commit->status;
}

std::optional<std::string> MemoryMetadataStore::get_metadata(std::string_view key) const {
  const auto position = entries_.find(key);
  if (position == entries_.end()) return std::nullopt;
  return position->second;
}

std::vector<std::pair<std::string, std::string>> MemoryMetadataStore::list_metadata(std::string_view prefix) const {
  const auto first = entries_.lower_bound(prefix);
  return {first,
          std::find_if(first, entries_.end(), [&](const auto& entry) { return !entry.first.starts_with(prefix); })};
}

void MemoryMetadataStore::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  batch_timer_.cancel();
  schedule_batch();
}

void MemoryMetadataStore::restore_entries(Entries entries) {
  entries_ = std::move(entries);
  used_bytes_ = 0;
  for (const auto& [key, value] : entries_) used_bytes_ += key.size() + value.size();
}

void MemoryMetadataStore::handle_crash(CrashKind /*kind*/) {
  complete_commits(process_.get_simulation().get_random().draw_below(pending_commits_.size() + 1));
  pending_commits_.clear();
  batch_timer_.cancel();
}

void MemoryMetadataStore::schedule_batch() {
  if (is_stalled_ || batch_timer_.is_pending() || pending_commits_.empty()) return;
  batch_size_ = pending_commits_.size();
  batch_timer_.start_after(process_.get_simulation().get_random().add_jitter(kMeanLatency));
}

void MemoryMetadataStore::complete_commits(size_t count) {
  for (; count > 0; --count) {
    pending_commits_.front()->status = apply_changes(*pending_commits_.front());
    pending_commits_.pop_front();
  }
}

Status MemoryMetadataStore::apply_changes(const Commit& commit) {
  FEDPOOL_RETURN_IF_ERROR(commit_error_);
  const uint64_t limit_bytes = std::max(used_bytes_, store::get_metadata_limit_bytes(capacity_bytes_, commit.use));
  std::list<store::MetadataChange> undo_log;
  for (const auto& change : commit.changes) undo_log.push_front(apply_change(change));
  if (used_bytes_ <= limit_bytes) return absl::OkStatus();
  for (const auto& change : undo_log) apply_change(change);
  return absl::ResourceExhaustedError(fmt::format("metadata would exceed capacity_bytes={}", capacity_bytes_));
}

store::MetadataChange MemoryMetadataStore::apply_change(const store::MetadataChange& change) {
  store::MetadataChange undo{.key = change.key};
  if (auto node = entries_.extract(change.key)) {
    used_bytes_ -= change.key.size() + node.mapped().size();
    undo.value = std::move(node.mapped());
  }
  if (change.value) {
    used_bytes_ += change.key.size() + change.value->size();
    entries_.emplace(change.key, *change.value);
  }
  return undo;
}

}  // namespace fedpool::simulation
