#pragma once

#include "client/history/history.h"
#include "client/ownership/fence_turn.h"
#include "client/ownership/settlement.h"
#include "client/ownership/takeover_timer.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {

// Acquires epochs for one volume within one shard while requests need them, and hands over to other gateways.
class EpochController {
 public:
  // Keeps the epoch from being handed over or replaced.
  struct Admission {
    OwnershipPtr ownership;
    ScopedIncrement active_count;
  };

  EpochController(ShardLocator& locator, VolumeId volume_id, WriterClaim* claim, bool is_clone,
                  SettledReader read_settled);
  ~EpochController();

  // Fails with kDeadlineExceeded, or with kNotFound if the volume or the pool is deleted. Each call checks anew.
  // With `will_extend`, the caller calls extend_epoch() after its admission.
  Task<Result<Admission>> admit_request(TimePoint deadline, bool is_write = false, bool will_extend = false);
  // Whether admit_request() would not wait. start_request() then replaces it.
  [[nodiscard]] bool can_start_request() const { return has_open_epoch() && !is_release_requested_; }
  Admission start_request() {
    request_time_ = state_.gateway.runtime.get_time();
    return {ownership_, ScopedIncrement(active_count_, &requests_finished_)};
  }
  // Requires an admission. While the result exists, no timeout of this gateway or another ends the epoch.
  [[nodiscard]] ScopedIncrement extend_epoch();

  // See Ownership::registers_writers(). Affects the later epochs.
  void record_unregistered_writer() { state_.has_unregistered_writer = true; }

  Settlement& get_settlement() { return settlement_; }
  [[nodiscard]] VolumeId get_volume_id() const { return state_.volume_id; }
  [[nodiscard]] WriterClaim* get_claim() const { return state_.claim; }
  // Returns null unless the epoch has a history. The result is valid during an admission.
  [[nodiscard]] History* find_history() const { return history_.get(); }
  // Requires an admission.
  History& open_history();
  // As far as the epochs so far have shown.
  [[nodiscard]] bool has_had_history() const { return has_had_history_; }

 private:
  Task<> run_epochs();
  Task<bool> acquire_epoch();
  void handle_failed_fence(const FenceResult& fence);
  Task<> serve_epoch();
  Task<> wait_for_requests();
  void apply_announced_config();
  void release_epoch();
  // Both return whether they act on the frame.
  bool handle_release_request(uint64_t epoch);
  bool handle_config_notice(uint64_t epoch, const Buffer& config);
  // Whether a further request is likely, and the fleet has time for a fence that none needs yet.
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool has_open_epoch() const { return is_serving_ && !ownership_->has_ended(); }

  OwnerState state_;
  Settlement settlement_;
  FenceTurn turn_{state_};
  TakeoverTimer takeover_timer_{state_.gateway};
  SettledReader read_settled_;
  OwnershipPtr ownership_;     // The latest epoch, until it is released.
  uint64_t fenced_epoch_ = 0;  // The last epoch whose fence had a quorum.
  uint64_t released_epoch_ = 0;
  bool has_had_history_ = false;
  bool is_serving_ = false;
  bool is_release_requested_ = false;
  bool is_extension_expected_ = false;
  bool is_renewal_due_ = false;  // The next epoch is acquired even if no request waits for it.
  std::string announced_config_;  // Serialized, from a notice for the epoch that is being served.
  TimePoint request_time_ = TimePoint::min();
  Duration seal_cleanup_delay_{};
  uint64_t served_epoch_count_ = 0;
  size_t waiting_count_ = 0;
  size_t active_count_ = 0;
  size_t extension_count_ = 0;
  int failure_count_ = 0;
  int conflict_count_ = 0;  // The fences lost to other gateways since the last granted one.
  Status last_failure_;
  Condition epoch_opened_;
  Condition requests_finished_;
  std::unique_ptr<History> history_;  // Of the epoch that is being served. Null without a control block.
  TaskScope turn_renewal_;
  TaskScope tasks_;
};

}  // namespace fedpool::client
