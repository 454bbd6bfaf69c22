#pragma once

#include <array>

#include "base/random.h"
#include "client/transport/shard_route.h"
#include "traffic/request_trace.h"

namespace fedpool::client {

// How one tenant request is served.
struct RequestOptions {
  static constexpr uint64_t kAnyRollback = UINT64_MAX;

  TimePoint deadline;  // See ShardRoute::has_timed_out().
  bool is_above_budget = false;
  // The pool is above its promised rate, within its burst or not, so its own requests may delay this one.
  bool is_above_rate = false;
  bool is_paced = false;  // See traffic::VolumeBudget::Ticket.
  bool has_waited_for_link = false;
  double io_units = 1;
  Version first_skipped = kMaxVersion;     // A read asks for what the writes from this version on have replaced.
  traffic::RequestTrace* trace = nullptr;  // Null except for the reads and writes of tenants.
  // 0 for a tenant, which is refused during a rollback. Otherwise the rollback that writes, or kAnyRollback for a read
  // whose result no tenant gets as live contents.
  uint64_t rollback_id = 0;
};

// A duplicate for a silent link adds no work to a slow device, so it has its own credit.
enum class HedgeCause : uint8_t { kSlowMember, kSilentLink };

// Decides, for one pool, which replica serves a read and when a request is also sent to another member.
class HedgePolicy {
 public:
  void set_target_latency(Duration p99);
  // Returns how long a request waits at most for a member before it is hedged.
  [[nodiscard]] Duration get_hedge_delay() const { return hedge_delay_; }
  [[nodiscard]] Duration get_min_hedge_delay() const { return min_hedge_delay_; }
  // Returns that time for one request. It is shorter if the replicas nearly always answer sooner.
  [[nodiscard]] Duration choose_hedge_delay(const ShardRoute& route, const RequestOptions& options) const;

  // Returns the members that are not expected to answer a new request in time.
  [[nodiscard]] MemberSet find_late_members(const ShardRoute& route, const RequestOptions& options,
                                            TimePoint now) const;
  // Returns the member among the nonempty `candidates` that should supply the data of a read.
  static size_t choose_data_source(const ShardRoute& route, MemberSet candidates, Random& random);

  // Each request earns a fraction of a hedge, so that hedges cannot feed an overload.
  void record_request();
  bool try_spend_hedge(HedgeCause cause);

  // Records a request that has missed the target although it could be hedged. If that is frequent, the members share
  // the cause, such as busy processors, and pings, duplicates and hedges only add to it. They are then suspended.
  void record_miss(TimePoint now);
  // While suspended, requests avoid only the members that are silent, stalled or far slower than the others.
  [[nodiscard]] bool is_suspended(TimePoint now) const { return now < suspension_end_time_; }

 private:
  Duration hedge_delay_{};
  Duration min_hedge_delay_{};
  std::array<double, 2> hedge_credits_{};  // By HedgeCause.
  double excess_miss_count_ = 0;           // Each request lowers it by the tolerated fraction of misses.
  TimePoint suspension_end_time_ = TimePoint::min();
};

// The times at which one request pings, hedges and retries: in short steps until its target, and then at growing
// intervals. A ping passes no device, so its answer tells a slow member from a silent link.
class HedgeTimer {
 public:
  // The references must outlive this object.
  HedgeTimer(Scheduler& scheduler, HedgePolicy& policy, const ShardRoute& route, const RequestOptions& options);

  [[nodiscard]] TimePoint get_next_time() const {
    return std::min(next_time_, route_.get_check_time(options_.deadline));
  }
  [[nodiscard]] Duration get_elapsed_time() const { return scheduler_.get_time() - start_time_; }
  // The members on which the request should not count.
  [[nodiscard]] MemberSet get_late_members() const { return late_members_; }
  // Returns the members that should get no hedge for `pending`, because it would only lengthen their queues.
  [[nodiscard]] MemberSet find_saturated_members(MemberSet pending) const;
  // Call at get_next_time(), with the members that have not answered. Returns those whose links have just fallen
  // silent, which a lost or delayed packet would explain. They should get a duplicate on their backup links.
  // `has_reply` shows that the request has left this host, so that no queue here explains the silence of the others.
  MemberSet advance(MemberSet pending, bool has_reply);

 private:
  [[nodiscard]] MemberSet find_silent_links(MemberSet pending, Duration link_backlog) const;

  Scheduler& scheduler_;
  HedgePolicy& policy_;
  const ShardRoute& route_;
  const RequestOptions& options_;
  Duration delay_;
  Duration initial_link_backlog_;
  TimePoint start_time_;
  TimePoint next_time_;
  bool may_record_miss_;
  MemberSet late_members_;
  MemberSet silent_members_;  // Those that advance() has returned.
};

}  // namespace fedpool::client
