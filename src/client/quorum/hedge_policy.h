#pragma once

#include "base/random.h"
#include "client/transport/shard_route.h"

namespace fedpool::client {

// How one tenant request is served.
struct RequestOptions {
  TimePoint deadline;  // See ShardRoute::has_timed_out().
  bool is_above_budget = false;
  // The pool is above its promised rate, within its burst or not, so its own requests may delay this one.
  bool is_above_rate = false;
  double io_units = 1;
  uint64_t skipped_sequence = 0;  // Unless it is 0, a read asks for what that write of the epoch has replaced.
};

// Decides, for one pool, which replica serves a read and when a request is also sent to another member.
class HedgePolicy {
 public:
  void set_target_latency(Duration p99);
  // Returns how long a request waits at most for a member before it is hedged.
  [[nodiscard]] Duration get_hedge_delay() const { return hedge_delay_; }
  [[nodiscard]] Duration get_min_hedge_delay() const { return min_hedge_delay_; }
  // Returns that time for one request. It is shorter if the replicas nearly always answer sooner.
  [[nodiscard]] Duration choose_hedge_delay(const ShardRoute& route, const RequestOptions& options) const;

  // Returns the members among `members` that are not expected to answer a new request in time.
  [[nodiscard]] MemberSet find_late_members(const ShardRoute& route, MemberSet members,
                                            const RequestOptions& options) const;
  // Returns the member among the nonempty `candidates` that should supply the data of a read.
  static size_t choose_data_source(const ShardRoute& route, MemberSet candidates, Random& random);

  // Each request earns a fraction of a hedge, so that hedges cannot feed an overload.
  void record_request();
  bool try_spend_hedge();
  double silence_credit_ = 0;

 private:
  Duration hedge_delay_{};
  Duration min_hedge_delay_{};
  double hedge_credit_ = 0;
};

// The times at which one request hedges and retries: after the hedge delay, and then at growing intervals.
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
  // Call at get_next_time(), with the members that have not answered.
  void advance(MemberSet pending);
  // For a request that no other member can complete. Returns those of `pending` whose links have just fallen silent,
  // which a lost or delayed packet would explain. Returns each member once, and spends a hedge.
  MemberSet select_members_for_duplicate(MemberSet pending);
  const void* op = nullptr;

 private:
  Scheduler& scheduler_;
  HedgePolicy& policy_;
  const ShardRoute& route_;
  const RequestOptions& options_;
  Duration delay_;
  TimePoint start_time_;
  TimePoint next_time_;
  MemberSet late_members_;
  MemberSet duplicated_members_;
  MemberSet silent_members_;
};

}  // namespace fedpool::client
