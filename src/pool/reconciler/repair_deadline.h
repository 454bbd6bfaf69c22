#pragma once

#include <map>

#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// Longer than the restart of a server process.
inline constexpr Duration kMinGracePeriod = 5s;

// What one pool's manager knows about a silent server.
struct Silence {
  TimePoint start_time;  // Later by the time in which the manager was stalled or overloaded.
  bool is_partly_unobserved = false;
  bool is_announced = false;  // The server stopped cleanly.
  // It may be starting until then: the manager has just restarted too, and has not heard from it since.
  TimePoint startup_end_time = TimePoint::min();
  uint64_t stored_bytes = 0;      // In its replicas of this pool.
  uint32_t outage_count = 0;      // See MemberView.
  Duration reboot_time{};         // See proto::ServerRef.
  Duration queueing_allowance{};  // For which the server may be behind a queue that no late answer has shown yet.
  Duration bidding_delay{};       // Orders the pools that one failure affects.
  // While it is in maintenance, when to check that again: a window can be cancelled at any time.
  TimePoint maintenance_check_time = TimePoint::min();
};

// What the silence means for one shard.
struct SilentRole {
  bool is_standby = false;
  bool is_deciding_voter = false;  // The standby of two replicas.
  bool blocks_writes = false;      // The responsive members are no write quorum.
  bool is_reported = false;        // A gateway's writes are waiting for it.
  bool blocks_repair = false;      // The repair of another replica cannot complete without it.
  uint32_t shard_index = 0;
};

// Returns when the member is replaced, unless its server answers first. No other rule starts a repair for silence.
TimePoint compute_repair_deadline(const Silence& silence, const SilentRole& role);

std::map<ServerId, Silence> find_silent_servers(const ReplicatedState& state, const Observations& observations);

}  // namespace fedpool::pool
