#pragma once

#include <list>
#include <map>

#include "simulation/runtime/simulation.h"
#include "store/metadata_store.h"

namespace fedpool::simulation {

// A MetadataStore that outlives the crashes of its process. A crash keeps a random prefix of the pending commits.
class MemoryMetadataStore final : public store::MetadataStore, private ProcessResource {
 public:
  using Entries = std::map<std::string, std::string, std::less<>>;

  explicit MemoryMetadataStore(SimulatedProcess& process);

  Task<Status> commit_metadata_for(store::MetadataUse use, std::vector<store::MetadataChange> changes) override;
  [[nodiscard]] std::optional<std::string> get_metadata(std::string_view key) const override;
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> list_metadata(std::string_view prefix) const override;
  [[nodiscard]] uint64_t get_metadata_capacity_bytes() const override { return capacity_bytes_; }
  [[nodiscard]] uint64_t get_metadata_used_bytes() const override { return used_bytes_; }

  void set_capacity_bytes(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // A stalled store completes no commit.
  void set_stalled(bool is_stalled);
  // Commits fail with `status` and change nothing, until it is set to OK.
  void set_commit_error(Status status) { commit_error_ = std::move(status); }

  // Returns the durable entries. A copy is a snapshot.
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  void restore_entries(Entries entries);
  [[nodiscard]] uint64_t get_commit_count() const { return commit_count_; }

 private:
  struct Commit {
    store::MetadataUse use;
    std::vector<store::MetadataChange> changes;
    std::optional<Status> status;
  };

  void handle_crash(CrashKind kind) override;
  void schedule_batch();
  void complete_commits(size_t count);
  Status apply_changes(const Commit& commit);
  // Returns the change that undoes `change`.
  store::MetadataChange apply_change(const store::MetadataChange& change);

  SimulatedProcess& process_;
  Entries entries_;
  uint64_t used_bytes_ = 0;
  uint64_t capacity_bytes_ = 64 * kMiB;
  uint64_t commit_count_ = 0;
  static constexpr Duration kMeanLatency = 200us;
  bool is_stalled_ = false;
  Status commit_error_;
  std::list<std::shared_ptr<Commit>> pending_commits_;
  size_t batch_size_ = 0;
  Timer batch_timer_;
  Condition batch_completed_;
};

}  // namespace fedpool::simulation
