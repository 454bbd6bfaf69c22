#pragma once

#include "base/serial_client_detector.h"
#include "base/task_scope.h"
#include "nbd/command_executor.h"
#include "nbd/peer_prober.h"
#include "nbd/server.h"

namespace fedpool::nbd {

// While a connection waits for the requests of earlier ones.
inline constexpr Duration kOrphanPollInterval = 1ms;

// The request loop of an attached connection: reads requests within the in-flight bounds and runs them concurrently.
//
// A client that has closed the connection may have resent its writes elsewhere, so they must not take effect late.
// Its requests are cancelled, unless it ended with a DISC request. Its writes then need progress ever since.
class Transmission final : private client::RequestOrigin {
 public:
  Transmission(Scheduler& scheduler, Channel& channel, const Attachment& attachment, const ServerOptions& options,
               Usage& pool_usage);
  ~Transmission() override;

  // Returns when the connection is to be closed. Destruction then cancels the remaining requests.
  // `try_begin_reads()` is polled before the first read or block status request starts, until it returns true.
  Task<> serve_requests(std::function<bool()> try_begin_reads);
  // Makes serve_requests() return once the requests whose header has been read are answered.
  void stop_reading();
  // Whether the client has closed the connection, but some of its requests may still take effect.
  [[nodiscard]] bool has_orphaned_requests() const;
  // Reports that a later connection to the volume starts, which may be the same client's after an undetected close.
  void handle_later_connection() { has_later_connection_ = true; }
  // Reports that such a connection starts to read. The writes of this one must not take effect after those reads.
  void handle_later_read() { later_read_time_ = scheduler_.get_time(); }
  // Extends the grace period by the progress of `earlier`, for whose requests this connection waits.
  void inherit_progress(const Transmission& earlier) { extend_grace_periods(earlier.last_completion_time_); }
  // Whether serve_requests() has ended because the client closed the connection.
  [[nodiscard]] bool has_client_closed() const { return has_client_closed_; }

 private:
  enum class State { kReading, kFinishing, kAborted };

  [[nodiscard]] bool is_disconnected() const override;
  Task<> wait_for_final_input() const override;
  [[nodiscard]] bool is_confirmed(uint64_t fence_number) const override;
  Task<Status> wait_for_confirmation(uint64_t fence_number, uint64_t fence_count,
                                     std::optional<Duration> timeout) const override;
  [[nodiscard]] Duration get_confirmation_wait() const override { return prober_.get_wait_duration(); }
  [[nodiscard]] bool is_superseded(uint64_t conflict_number) const override {
    return has_later_connection_ && !prober_.has_proof(conflict_number) &&
           !FEDPOOL_PLANTED_BUG("nbd.ignore_later_write");
  }
  [[nodiscard]] bool is_abandoned(uint64_t fence_number, TimePoint time) const override;
  [[nodiscard]] std::string_view get_client_name() const override { return client_name_; }
  [[nodiscard]] bool is_within_grace_period() const;
  // Records that a request of this connection, or of one that it waits for, has completed at `time` after DISC.
  void extend_grace_periods(TimePoint time);
  [[nodiscard]] bool must_cancel_requests() const;
  void poll_peer();
  [[nodiscard]] bool check_peer_closed();
  Task<> inspect_final_input(const Request& request, uint64_t unread_payload_bytes);

  void update_charge();
  // Whether `request` may start and add `byte_count` to the memory in use. True on an idle connection.
  [[nodiscard]] bool can_admit(const Request& request, uint64_t byte_count);
  Task<> wait_for_admission(const Request& request, uint64_t byte_count, uint64_t unread_payload_bytes);
  Task<> read_requests(std::function<bool()> try_begin_reads);
  // Starts the parts of `request` one by one. Returns false if no further request is to be read.
  Task<bool> split_request(Request request);
  [[nodiscard]] bool has_part_backlog() const;
  void start_read(const Request& read);
  void add_request_bytes(const Request& request, int64_t byte_count);
  // Awaits `execute()`, and then subtracts `byte_count` from request_bytes_. `whole` is set for a part of a request.
  template <typename Function>
  Task<> run_request(Request request, uint64_t byte_count, Function execute,
                     std::shared_ptr<const SplitRequest> whole = nullptr);
  Task<> finish_requests();
  Task<> wait_for_delivery();
  void set_state(State state);

  Scheduler& scheduler_;
  Channel& channel_;
  const ServerOptions& options_;
  CommandExecutor executor_;
  mutable PeerProber prober_;
  State state_ = State::kReading;

  bool is_awaiting_header_ = true;
  bool is_stop_requested_ = false;
  bool has_disconnect_request_ = false;
  bool has_later_connection_ = false;
  bool is_writer_ = false;          // See Volume::add_writer().
  bool has_client_closed_ = false;  // When serve_requests() returned.
  std::string client_name_;
  mutable uint64_t present_fence_number_;  // The client had its socket after this fence.
  TimePoint later_read_time_ = TimePoint::min();
  // Set from a late confirmation until no write is left. No read starts before then, or during a confirmation.
  mutable std::optional<TimePoint> read_resume_time_;
  TimePoint last_open_time_;                           // When the peer was last seen not to have closed.
  TimePoint last_completion_time_ = TimePoint::min();  // Of a request after DISC. Extends the grace period.
  // The same for the grace period of unconfirmed writes. That starts at the last proof, because a close may be late.
  TimePoint proven_completion_time_ = TimePoint::min();
  TimePoint progress_time_ = TimePoint::min();  // When a request last completed, or started on an idle connection.
  struct RunningRequest : ListHook {};
  IntrusiveList<RunningRequest> running_requests_;  // Oldest first.
  TimePoint head_change_time_ = TimePoint::min();   // When the first of running_requests_ became the first.
  Timer poll_timer_;

  SerialClientDetector serial_detector_{options_.serial_poll_duration / 2};
  size_t request_count_ = 0;
  size_t write_count_ = 0;  // The part of request_count_ that changes the volume.
  uint64_t request_bytes_ = 0;
  uint64_t read_bytes_ = 0;  // The part of request_bytes_ that belongs to reads.
  MemoryAccount memory_;
  bool is_sending_parts_ = false;  // The reply to a read has begun and is not complete.
  bool is_waiting_for_completion_ = false;
  TaskScope requests_;
};

}  // namespace fedpool::nbd
