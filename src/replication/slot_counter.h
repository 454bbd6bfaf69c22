#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/task_scope.h"
#include "replication/volume_set.h"
#include "rpc/endpoint.h"
#include "runtime/scheduler.h"
#include "store/block_store.h"

namespace fedpool::replication {

// Counts the space of the snapshot slots of one grant, in the background, and compares it with the grant's allowance.
// It refuses nothing, because a slot must take what an acknowledged write has replaced.
class SlotCounter {
 public:
  // `request_report` runs when the manager should learn the count.
  SlotCounter(Scheduler& scheduler, const rpc::Endpoint& endpoint, store::BlockStore& store, GrantId grant_id,
              std::function<void()> request_report)
      : scheduler_(scheduler),
        endpoint_(endpoint),
        store_(store),
        grant_id_(grant_id),
        request_report_(std::move(request_report)) {}

  void set_allowance(uint64_t allowance_bytes) { allowance_bytes_ = allowance_bytes; }
  // Call again after each change of `volumes`.
  void set_volumes(std::shared_ptr<const VolumeSet> volumes);
  // Call after each write to the store.
  void record_write(VolumeId volume_id, BlockRange blocks);

  // The slots of each volume count with their data, or with their index charge if that is more.
  [[nodiscard]] uint64_t get_slot_bytes() const { return slot_bytes_; }
  // Returns the part of that which is no data.
  [[nodiscard]] uint64_t get_index_bytes() const { return index_bytes_; }
  // Whether get_slot_bytes() still lacks the slots that were stored before the start.
  [[nodiscard]] bool has_uncounted_slots() const { return !has_counted_ && is_counting_; }
  // Takes each write since the last count for new data.
  [[nodiscard]] bool is_allowance_exceeded() const { return slot_bytes_ + uncounted_bytes_ > allowance_bytes_; }

 private:
  struct Count {
    uint64_t slot_blocks = 0;
    uint64_t byte_count = 0;
    uint64_t index_bytes = 0;
    bool is_cleaned = false;  // The slots have only the holes of a cleanup, which need no allowance.
  };

  void maybe_start_counting();
  Task<> count_changes();
  void apply_volumes();
  void set_count(Count& count, uint64_t data_bytes, uint64_t index_charge);
  void report_count();

  Scheduler& scheduler_;
  const rpc::Endpoint& endpoint_;
  store::BlockStore& store_;
  GrantId grant_id_;
  std::function<void()> request_report_;
  std::shared_ptr<const VolumeSet> volumes_ = std::make_shared<VolumeSet>();
  std::map<VolumeId, Count> counts_;
  std::set<VolumeId> changed_ids_;
  uint64_t allowance_bytes_ = 0;
  uint64_t slot_bytes_ = 0;  // The sum over counts_.
  uint64_t index_bytes_ = 0;
  uint64_t uncounted_bytes_ = 0;
  uint64_t reported_bytes_ = 0;
  TimePoint report_time_;
  bool are_volumes_changed_ = false;
  bool has_unreported_decrease_ = false;
  bool has_counted_ = false;
  bool is_counting_ = false;
  TaskScope tasks_;
};

}  // namespace fedpool::replication
