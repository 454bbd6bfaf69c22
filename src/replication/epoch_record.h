#pragma once

#include <functional>
#include <string>

#include "base/ids.h"
#include "base/task_scope.h"
#include "runtime/condition.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// Returns the record of a grant that has acted under no config. A missing record does not show that, because a
// grant may be older than these records.
store::MetadataChange make_initial_epoch_record(GrantId grant_id);

// The durable bound on a member's fences and synchronizations, from which it or a peer resumes after a reboot. It is
// rounded down to a generation, so a change of owner rarely costs a device write.
class EpochRecord {
 public:
  // `handle_commit` runs when is_covered() has changed.
  EpochRecord(Scheduler& scheduler, store::MetadataStore& metadata, GrantId grant_id,
              std::function<void()> handle_commit);

  // Returns the start of the recorded generation, or 0 if there is no record and so no bound.
  [[nodiscard]] uint64_t load_epoch() const;
  // Starts to record `epoch`, unless a record of its generation or a later one has been started.
  void raise_epoch(uint64_t epoch);
  // Whether the member may act under `epoch`. That also holds if a full metadata store has no record at all.
  [[nodiscard]] bool is_covered(uint64_t epoch) const;
  // Calls raise_epoch(), and waits until is_covered() or erase_record().
  Task<> cover_epoch(uint64_t epoch);
  // The member must no longer act.
  Task<Status> erase_record();

 private:
  Task<> run_commits();

  Scheduler& scheduler_;
  store::MetadataStore& metadata_;
  std::string key_;
  std::function<void()> handle_commit_;
  uint64_t covered_epoch_ = load_epoch();
  uint64_t requested_epoch_ = covered_epoch_;
  Condition covered_{scheduler_};
  TaskScope commits_;
};

}  // namespace fedpool::replication
