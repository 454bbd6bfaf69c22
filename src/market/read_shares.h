#pragma once

// Every replica stores every write, but a gateway reads from the replica that answers fastest. So the replicas of one
// shard may reserve unequal parts of its read IOPS, which frees IOPS on a full server without moving data.

#include "market/iops_rounding.h"

namespace fedpool::market {

// Returns the IOPS of one share, for a replica with an equal part of the reads. The rest cannot be steered away.
inline double get_read_share_iops(double iops, double write_iops) {
  constexpr double kSteeredReadFraction = 0.75;
  return round_iops_down(kSteeredReadFraction * (iops - write_iops));
}

}  // namespace fedpool::market
