#pragma once

#include <memory>
#include <optional>

#include "client/volume/pool_session.h"
#include "client/volume/shard_sessions.h"

namespace fedpool::client {

// One read, write or zeroing of a volume, from its arrival to its result.
struct VolumeRequest {
  PoolSession& pool;
  ShardSessions& sessions;
  const RequestOrigin* origin;  // Null for a read.
  Duration timeout;             // Of each piece, from its admission.
  bool is_large;                // Its pieces pass the BulkWindow.
  traffic::PendingRequest pending;
  WriteRequest* write_request = nullptr;  // Set for a write of a PersistentWriter.
};

// Takes one piece of a request through the queues of its pool, and holds its share of them until it is destroyed:
//   while (std::optional<Task<>> wait = admission.advance_stage()) co_await *wait;
class Admission {
 public:
  Admission(VolumeRequest& request, uint32_t shard_index, double io_units);
  // The piece that ends last is the critical path of the request.
  ~Admission() { request_.pending.path = trace_.get_path(); }

  // Passes the stages that need no wait. Returns the next wait, or nullopt once the piece is admitted or has failed.
  std::optional<Task<>> advance_stage();
  [[nodiscard]] const Status& get_status() const { return status_; }
  // Both require that the piece is admitted.
  [[nodiscard]] ShardSession& get_session() const { return *session_; }
  [[nodiscard]] const RequestOptions& get_options() const { return options_; }

 private:
  enum class Stage { kSession, kWriteQuorum, kBudget, kBulkWindow, kCongestionWindow, kLink, kDeadline, kFinished };

  std::optional<Task<>> run_stage();
  Task<> wait_for_session();
  Task<> wait_for_write_quorum();
  Task<> wait_for_budget();
  Task<> wait_for_bulk_window();
  Task<> wait_for_congestion_window();
  // Returns the position of the piece in the queue of the host's link.
  [[nodiscard]] TimePoint get_link_deadline() const;
  // Sets the options, fails the piece, or returns it to kWriteQuorum.
  void choose_deadline();
  void release_queues();
  [[nodiscard]] bool is_write() const { return request_.origin != nullptr; }
  [[nodiscard]] bool is_blocked() const { return is_write() && !session_->is_write_quorum_reachable(); }
  [[nodiscard]] TimePoint get_time() const { return pool_.get_runtime().get_time(); }

  VolumeRequest& request_;
  PoolSession& pool_;
  uint32_t shard_index_;
  Stage stage_ = Stage::kSession;  // The next one to run.
  Duration timeout_;               // What remains of the request's timeout.
  ShardSession* session_ = nullptr;
  Status status_;
  traffic::RequestTrace trace_{pool_.get_runtime()};
  RequestOptions options_;
  std::optional<traffic::VolumeBudget::Ticket> ticket_;
  std::unique_ptr<BulkWindow::Permit> permit_;
  CongestionWindow::Permit congestion_permit_;
};

// Returns null instead of a permit if `session`, which may be null, has no read quorum, so that no data would arrive.
Task<std::unique_ptr<BulkWindow::Permit>> acquire_read_permit(PoolSession& pool, const ShardSession* session,
                                                              uint64_t byte_count);

}  // namespace fedpool::client
