#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/throttle.h"
#include "client/transport/recent_latencies.h"
#include "rpc/endpoint.h"
#include "runtime/scheduler.h"

namespace fedpool::client {

// A reply that takes this long shows an overload.
inline constexpr Duration kMinOverloadLatency = 250ms;
// An overload explains no longer silence.
inline constexpr Duration kMaxOverloadSilence = 10s;

// A request fails once no quorum has made progress for this long.
inline constexpr Duration kProgressTimeout = 25s;

// A gateway's link to one server, and what the replies tell about that server. Only a hint: safety never depends on it.
class PeerChannel {
 public:
  using LinkIndex = absl::flat_hash_map<const rpc::Link*, PeerChannel*>;

  // The channel keeps its entry in `link_index` up to date.
  PeerChannel(Scheduler& scheduler, rpc::Endpoint& endpoint, LinkIndex& link_index, Address address)
      : scheduler_(scheduler), endpoint_(endpoint), link_index_(link_index), address_(std::move(address)) {}
  PeerChannel(const PeerChannel&) = delete;
  PeerChannel& operator=(const PeerChannel&) = delete;
  ~PeerChannel() { link_index_.erase(link_.get()); }

  // Reconnects if necessary. The result is closed while the endpoint delays the next connection attempt.
  rpc::Link& get_link();
  // As get_link(), for a request that expects a reply.
  rpc::Link& start_request();
  // Returns a second connection, which a lost or delayed packet of the first does not block, or null if it has just
  // failed. It is opened on first use, and closes when it is idle.
  rpc::LinkPtr get_backup_link();
  void record_reply();
  void record_ping_reply();
  void record_close();
  // Records how long the server took to complete a request.
  void record_request_latency(Duration latency);
  // Records the reply to any request other than a ping.
  void record_queue_progress(bool has_data);
  void record_sent_units(uint64_t unit_count) { unit_count_since_ping_ += unit_count; }
  // Both are for the writes on get_link().
  void record_sent_write();
  void record_write_reply(bool is_stored);
  // Counts the payload of the writes whose replies are still needed. `byte_count` may be negative.
  void add_awaited_bytes(int64_t byte_count) { awaited_bytes_ += byte_count; }
  // Closes the link if new requests would wait for seconds behind writes whose replies are not needed.
  void maybe_discard_abandoned_writes();
  // Whether the server has finished no write for `timeout`, although one was sent.
  [[nodiscard]] bool are_writes_stalled(Duration timeout) const {
    return scheduler_.get_time() - timeout >= write_wait_start_time_;
  }
  // As are_writes_stalled(), without the writes that were refused or lost with a link, and later in an overload.
  [[nodiscard]] bool are_writes_unanswered(Duration timeout) const {
    return unanswered_write_count_ > 0 &&
           scheduler_.get_time() - write_queue_progress_time_ >= timeout + get_overload_latency();
  }
  void set_expected_latency(Duration latency) {
    expected_latency_ = latency;
    report_time_ = scheduler_.get_time();
  }

  // Whether the link has failed since the last reply, or the server has left requests unanswered for `timeout`.
  // Pings such a server, so that its recovery is noticed.
  bool is_unresponsive(Duration timeout, TimePoint now);
  // Returns the highest latency of the present overload of the server, its disk or the link, or zero without one. Only
  // late replies show an overload; silence does not.
  [[nodiscard]] Duration get_overload_latency() const {
    return scheduler_.get_time() < overload_end_time_ ? overload_latency_ : Duration();
  }
  [[nodiscard]] bool is_overloaded() const { return get_overload_latency() > 0s; }
  // Whether the server works through a backlog: it is overloaded, or a reply within kProgressTimeout has taken seconds.
  [[nodiscard]] bool is_progressing() const { return is_overloaded() || scheduler_.get_time() < progress_end_time_; }
  // Records the reply to a call that has taken `latency`.
  void record_progress(Duration latency);
  // Whether the server's disk has recently stopped for longer than an overload explains.
  [[nodiscard]] bool is_disk_stalled() const;
  // Whether the overload also delays pings, which pass no disk.
  [[nodiscard]] bool is_congested() const { return is_overloaded() && scheduler_.get_time() < congestion_end_time_; }
  // Whether further requests would only accumulate in the link.
  [[nodiscard]] bool is_blocked() const;
  // Whether frames wait for the next send of the event loop. False for a backlog, which would delay a further frame.
  [[nodiscard]] bool has_unsent_frames() const;
  // Sends a ping unless one was sent recently. A server answers it even if its device is busy.
  void maybe_ping();
  // Returns the age of the unanswered ping, or zero.
  [[nodiscard]] Duration get_ping_age() const;
  [[nodiscard]] Duration get_expected_latency() const { return expected_latency_; }
  // Whether the server has recently reported a latency above `limit`, or most requests take twice that.
  [[nodiscard]] bool is_saturated(Duration limit) const;
  // Of the reads and writes of one I/O unit that have a latency target, as this gateway measures them.
  RecentLatencies& get_latencies() { return latencies_; }

 private:
  void record_latency(Duration latency);
  // Returns a lower bound of the queued bytes whose replies are not needed.
  [[nodiscard]] int64_t get_abandoned_bytes() const;
  [[nodiscard]] Duration get_silence(TimePoint now) const;

  Scheduler& scheduler_;
  rpc::Endpoint& endpoint_;
  LinkIndex& link_index_;
  Address address_;
  rpc::LinkPtr link_;
  std::weak_ptr<rpc::Link> backup_link_;
  Throttle backup_connection_throttle_{10s};
  int64_t awaited_bytes_ = 0;
  bool has_failed_ = false;
  std::optional<TimePoint> unanswered_since_;
  TimePoint next_ping_time_ = TimePoint::min();
  Duration expected_latency_{};
  TimePoint report_time_;
  Duration overload_latency_{};
  TimePoint progress_end_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
  TimePoint congestion_end_time_ = TimePoint::min();
  TimePoint write_wait_start_time_ = TimePoint::max();
  uint64_t unanswered_write_count_ = 0;
  TimePoint write_queue_progress_time_;  // When a write was last stored, or sent while none was unanswered.
  TimePoint late_reply_time_ = TimePoint::min();
  TimePoint overload_end_time_ = TimePoint::min();
  RecentLatencies latencies_;
  std::optional<TimePoint> ping_time_;  // Of the unanswered ping.
  uint64_t unit_count_since_ping_ = 0;
};

}  // namespace fedpool::client
