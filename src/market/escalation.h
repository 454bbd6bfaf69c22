#pragma once

#include <cstdint>

namespace fedpool::market {

// What an auction may do for replicas that do not fit. Each level adds to those before it, in the order of their cost
// to other pools. Purpose says which of the measures a request may use at all.
enum class Escalation {
  // Asks few servers. A repair may risk latency, take a part of the IOPS reserve, and reclaim what is surely free.
  kNone,
  // Asks many servers, and reclaims all read shares and provisional grants, which moves no data. Moves other replicas
  // only where nothing can be reclaimed. A shard's last copy borrows capacity and accepts fewer IOPS.
  kReclaim,
  // Moves other replicas, and borrows from the capacity reserve. A repair accepts fewer IOPS if nothing can move.
  kEvict,
  // A repair accepts fewer IOPS without waiting for the moves.
  kReduce,
  // Only missing copies and drains still move other replicas, so that a lasting shortage does not keep moving data.
  kExhausted,
};

// `miss_count` is the number of consecutive auctions that ended in a shortfall or a rejected award.
constexpr Escalation get_escalation(uint32_t miss_count) {
  if (miss_count >= 60) return Escalation::kExhausted;
  if (miss_count >= 20) return Escalation::kReduce;
  if (miss_count >= 5) return Escalation::kEvict;
  return miss_count >= 1 ? Escalation::kReclaim : Escalation::kNone;
}

}  // namespace fedpool::market
