#pragma once

#include <memory>
#include <string>

#include "pool/manager/traffic_monitor.h"
#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

inline constexpr std::string_view kRecoveryRemedy =
    "if they are gone for good, run `fedpool server remove` and `fedpool cluster recover`";
inline constexpr std::string_view kConfirmationRemedy =
    "restore the servers, or run `fedpool server confirm --all` if no disk was restored from a copy or cloned";

// The sums over all shards that a status needs. A wide pool is scanned in several steps of the event loop.
class ShardScan {
 public:
  struct Totals;

  ShardScan();
  ShardScan(ShardScan&&) noexcept;
  ~ShardScan();

  // Adds up to `max_count` further shards, and returns whether any remains. `observations` is null except on a manager.
  // Starts over if that or the target has changed since the last call.
  bool add_shards(const ReplicatedState& state, const Observations* observations, size_t max_count);
  [[nodiscard]] const Totals& get_totals() const { return *totals_; }

 private:
  std::unique_ptr<Totals> totals_;
};

// Returns the fields that follow from the committed header and shards. The state is healthy only if the pool is ACTIVE.
proto::PoolStatus make_committed_status(const ReplicatedState& state, const ShardScan& scan);

// Adds `reason`, and lowers the state to `state` if it is better.
void add_reason(proto::PoolStatus& status, proto::PoolState state, std::string reason);

// Both add what only the manager knows.
void add_shard_health(proto::PoolStatus& status, const ReplicatedState& state, const Observations& observations,
                      const ShardScan& scan);
void add_traffic(proto::PoolStatus& status, const TrafficSummary& traffic);

// Returns why the grants on a server cannot be moved off it now, or an empty string.
std::string get_evacuation_blocked_reason(const ReplicatedState& state, const Observations& observations,
                                          const proto::ServerRef& server);

}  // namespace fedpool::pool
