#pragma once

#include <limits>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace fedpool::pool {

// Returns the max-min fair level: the cap at which `demands`, which may be infinite, add up to `total`. If they add up
// to less, returns what the largest could grow to.
double compute_fair_level(std::vector<double> demands, double total);

// Divides one rate of a pool among its volumes, and each volume's part among the gateway sessions that use it. Rates
// are per second, and kUnlimited if there is none. Performs no I/O. See journal/rate-division.md.
class RateDivider {
 public:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  struct Consumer {
    VolumeId volume_id;
    uint64_t session_id;
  };

  struct Usage {
    Duration interval;
    double amount = 0;
    bool is_throttled = false;  // The demand is unknown, and counts as infinite.
  };

  struct Share {
    double fair_rate;   // What the consumer gets if it wants more.
    double equal_rate;  // What it gets if all consumers want more.
    double used_rate;
    bool is_volume_capped;  // Its volume wants more than the pool's fair level.
  };

  // `volume_rate` caps the consumer's volume. A consumer that reports nothing is forgotten.
  void record_usage(TimePoint now, Consumer consumer, const Usage& usage, double volume_rate = kUnlimited);
  // Returns a share of zeros for a volume without a recent record_usage().
  Share compute_share(TimePoint now, Consumer consumer, double pool_rate);

 private:
  struct Session {
    TimePoint report_time;
    double used_rate = 0;
    bool is_throttled = false;

    [[nodiscard]] double get_demand(TimePoint now) const;
  };

  struct Volume {
    double rate = kUnlimited;
    std::map<uint64_t, Session> sessions;

    [[nodiscard]] std::vector<double> list_demands(TimePoint now) const;
    [[nodiscard]] double sum_demands(TimePoint now) const;
  };

  void expire_sessions(TimePoint now);
  double get_pool_level(TimePoint now, double pool_rate);

  std::map<VolumeId, Volume> volumes_;
  double pool_level_ = 0;
  int64_t tolerated_arrival_count_ = 0;  // Of throttled sessions, until pool_level_ is outdated.
  TimePoint next_level_time_ = TimePoint::min();
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace fedpool::pool
