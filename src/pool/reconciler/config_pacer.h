#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "pool/reconciler/observations.h"

namespace fedpool::pool {

// The size of the latest failure. A server is disrupted while it is silent, and for a time after its return.
struct Disruption {
  // In the racks of the pool's disrupted members. The work of all other pools grows with it.
  uint32_t server_count = 0;
  size_t shard_count = 0;  // Of this pool, with a grant on a disrupted server.
};

// Gossip takes about 20 s to call a whole rack down, so the pool's members also serve as a sample of each rack.
[[nodiscard]] Disruption estimate_disruption(const Observations& observations,
                                             std::span<const proto::RackSummary> racks);

// Returns a measure of the queues of the processors and the network, which is below 1 on idle hosts. The arguments are
// Scheduler::get_scheduling_delay() and RoundTripEstimator::get_median().
[[nodiscard]] double compute_contention(Duration scheduling_delay, Duration round_trip);

// Returns the time over which a pool spreads one new config for each of its disrupted shards. It is zero for a single
// server, and bounded for any `contention`.
[[nodiscard]] Duration compute_config_spread(uint32_t disrupted_server_count, double contention);

// Gives the shards of one pool turns to change their configs, in the order of their requests. A config costs a commit,
// a synchronization and a fence per volume, so those of a whole rack would saturate the hosts. Performs no I/O.
class ConfigPacer {
 public:
  // `pool_id` sets the phase of the turns, so that the pools that one failure affects do not take them together.
  explicit ConfigPacer(PoolId pool_id);

  // `contention` is one sample of a moving average.
  void record_load(TimePoint now, const Disruption& disruption, double contention);
  [[nodiscard]] ConfigPacing get_pacing() const;
  // Returns how long after the grace period the pool holds its auctions under ConfigPacing::kAll. Most bids need a new
  // connection, so the auctions open more of them than the moves.
  [[nodiscard]] Duration get_auction_delay() const { return auction_delay_; }

  // Does nothing if the shard is already waiting.
  void request_turn(uint32_t shard_index, TimePoint now);
  // Returns when take_turns() has a result, or TimePoint::max().
  [[nodiscard]] TimePoint get_next_turn_time() const { return queue_.empty() ? TimePoint::max() : next_turn_time_; }
  // Removes and returns the shards whose turn has come.
  std::vector<uint32_t> take_turns(TimePoint now);
  // Advances the next turn, because a shard has not used its own.
  void refund_turn() { next_turn_time_ -= charged_interval_; }

 private:
  double phase_;
  double contention_ = 0;
  std::optional<TimePoint> sample_time_;
  Duration auction_delay_{};
  Duration interval_{};
  Duration charged_interval_{};
  TimePoint next_turn_time_;
  std::deque<uint32_t> queue_;
  ShardSet queued_shards_;
};

}  // namespace fedpool::pool
