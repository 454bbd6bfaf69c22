#include "replication/standby_space.h"

#include <algorithm>

#include "market/bid.h"

namespace fedpool::replication {
namespace {

// Fractions of the limit.
constexpr double kHandOffUsage = 0.25;
constexpr double kMaxHedgeUsage = 0.5;
constexpr double kGuaranteedVoterUsage = 0.5;
constexpr double kNearlyFullUsage = 0.6;

// A repair takes the ungranted capacity just when the standbys need it. While much of the store is empty, they may
// use a multiple of it, up to a tenth of the store.
constexpr uint64_t kMaxBorrowingFillPercent = 70;
constexpr uint64_t kBorrowingFactor = 5;

double get_usage(const StandbySpace& space, uint64_t used_bytes) {
  const bool may_borrow = space.store_used_bytes < space.store_capacity_bytes / 100 * kMaxBorrowingFillPercent;
  const uint64_t limit_bytes =
      std::max(space.ungranted_bytes,
               may_borrow ? std::min(space.store_capacity_bytes / 10, kBorrowingFactor * space.ungranted_bytes) : 0);
  return static_cast<double>(used_bytes + 1) / (static_cast<double>(limit_bytes) + 1);
}

}  // namespace

bool StandbySpace::admits_hedge() const { return get_usage(*this, standby_bytes) < kMaxHedgeUsage; }

// A voter needs every write until its shard's move ends, so the data of the other standbys must not lock it out.
bool StandbySpace::admits_failover(bool is_voter) const {
  return get_usage(*this, standby_bytes) < 1 || (is_voter && get_usage(*this, voter_bytes) < kGuaranteedVoterUsage);
}

bool StandbySpace::is_nearly_full() const { return get_usage(*this, standby_bytes) >= kNearlyFullUsage; }

bool StandbySpace::blocks_granted_writes() const {
  return standby_bytes > ungranted_bytes &&
         static_cast<double>(store_used_bytes) >=
             (1 - market::kCapacityReserve) * static_cast<double>(store_capacity_bytes);
}

bool StandbySpace::needs_serial_backfills() const {
  return standby_bytes > ungranted_bytes && store_used_bytes + 2 * standby_bytes > store_capacity_bytes;
}

// Voters cannot free their hedges once a replica has failed, so these must fit the capacity that a repair leaves.
bool StandbySpace::needs_hand_off(bool is_voter) const {
  const double min_limit_bytes = market::kStandbyReserve * static_cast<double>(store_capacity_bytes);
  return get_usage(*this, standby_bytes) >= kHandOffUsage ||
         (is_voter && static_cast<double>(voter_bytes) >= kHandOffUsage * min_limit_bytes);
}

}  // namespace fedpool::replication
