#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/units.h"

namespace fedpool::pool {

// Finds the servers that answer the manager's heartbeats, but stay late for most of a pool's gateways. The cause may be
// a busy host, a lossy or flapping link, or an overloaded disk. Performs no I/O.
class LateServerTracker {
 public:
  // How long a gateway must report a server without interruption. Time in which the server is silent does not count.
  static constexpr Duration kMinLateTime = 15s;

  // `silent_ids` holds the servers that the manager cannot reach either.
  void add_report(uint64_t gateway_id, const std::set<ServerId>& late_ids, const std::set<ServerId>& silent_ids,
                  TimePoint now);
  // Whether most gateways report the server, in a LatePeriod that has lasted for `min_late_time`.
  [[nodiscard]] bool is_late(ServerId server_id, TimePoint now, Duration min_late_time = kMinLateTime) const;
  // Returns the servers that were late recently. They should get no new member, although their reports have ended.
  // Only a member shows whether a server has recovered. With `is_for_missing_standby`, which copies no data, the
  // exclusion therefore lasts only half as long as the server has been late.
  [[nodiscard]] std::set<ServerId> list_excluded_servers(TimePoint now, bool is_for_missing_standby = false) const;

 private:
  struct Gateway {
    TimePoint report_time;
    std::map<ServerId, Duration> late_times;
  };

  struct LatePeriod {
    TimePoint start_time;
    TimePoint end_time;
  };

  std::map<uint64_t, Gateway> gateways_;
  std::map<ServerId, LatePeriod> late_periods_;  // A period includes interruptions that are shorter than an exclusion.
};

// Returns how long a server must be late before it is evacuated. A slow disk is reported by its server, so the cause is
// the link or the processors of its host. All servers of that host are then evacuated through them, which costs as many
// times more and adds to the load.
[[nodiscard]] Duration get_evacuation_delay(uint32_t host_server_count);

}  // namespace fedpool::pool
