#pragma once

#include <cstdint>

#include "base/test_hooks.h"
#include "base/units.h"

namespace fedpool::membership {

// Up to this size, the pools share their server pairs, and a server can afford a connection to every other.
inline constexpr uint64_t kMaxSmallFleetSize = 720;

inline bool is_large_fleet_size(uint64_t server_count) {
  return server_count > (FEDPOOL_TEST_SWITCH("large_fleet") ? 0 : kMaxSmallFleetSize);
}

// The periods and limits that depend on the size of the fleet. In a large fleet most calls to a further peer need a new
// connection, so it sends fewer messages and reacts to silence later; otherwise an overload would sustain itself
// (journal/overload.md). The defaults are those of a small fleet.
struct FleetPolicy {
  // Gossip
  uint64_t periods_per_probe = 1;
  double tokens_per_burst_round = 1;
  int late_ack_timeout_increase = 0;  // In multiples of the probe timeouts.
  Duration view_sync_timeout = 1s;
  Duration rack_summary_timeout = 800ms;  // After which a status asks the mirrors of a rack.

  // Heartbeats
  Duration member_silence_allowance = 0s;  // Added to the timeout of all peers but leaders.
  Duration first_locate_delay = 0s;        // Before a silent peer is looked for at another address.
  Duration min_locate_interval = 1s;
  Duration max_locate_interval = 8s;

  // Members
  Duration first_report_retry_delay = 50ms;
  double directory_lookups_per_second = 100;  // Of the whole fleet.
  // Shortens the repair of a rack by a sixth in a large fleet (journal/repair-spread.md). Not measured in a small one,
  // where a repair may start before gossip reports the rack.
  bool bids_source_load = false;

  // Managers
  Duration min_grace_period = 0s;
  Duration grace_period_spread = 0s;  // A pool with several silent servers adds its own fraction of this.
  Duration pass_batch_delay = 2ms;    // Lets the reports of several members share one pass and one log entry.
  Duration idle_pass_interval = 5s;
  uint64_t seconds_per_move_poll = 1;
  bool polls_usage = true;                   // Otherwise used_bytes follows the periodic reports.
  int max_prompt_roster_size = 64;           // Sending each change to every member costs the square of the size.
  size_t max_registered_members = SIZE_MAX;  // The directory lists no member of a pool with more.
  Duration registration_retry_delay = 1s;
};

inline constexpr FleetPolicy kSmallFleetPolicy;
inline constexpr FleetPolicy kLargeFleetPolicy = {
    .periods_per_probe = 2,
    .tokens_per_burst_round = 4,  // At the start, every server hears of hundreds of urgent changes.
    .late_ack_timeout_increase = 4,
    .view_sync_timeout = 5s,
    .rack_summary_timeout = 600ms,
    .member_silence_allowance = 3600ms,  // A member that returns makes all its shards synchronize.
    .first_locate_delay = 8s,
    .min_locate_interval = 8s,
    .max_locate_interval = 32s,
    .first_report_retry_delay = 2s,
    .directory_lookups_per_second = 15,
    .bids_source_load = true,
    .min_grace_period = 15s,  // An auction opens dozens of connections.
    .grace_period_spread = 20s,
    .pass_batch_delay = 100ms,
    .idle_pass_interval = 30s,
    .seconds_per_move_poll = 5,
    .polls_usage = false,
    .max_prompt_roster_size = 0,
    .max_registered_members = 16,
    .registration_retry_delay = 30s,  // A failed attempt polls every voter of the directory.
};

constexpr const FleetPolicy& get_fleet_policy(bool is_large_fleet) {
  return is_large_fleet ? kLargeFleetPolicy : kSmallFleetPolicy;
}

}  // namespace fedpool::membership
