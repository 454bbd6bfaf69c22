#pragma once

// Admission and pricing, as pure functions of a bid. A ledger applies them to its own state, and a manager to copies.

#include <string_view>

#include "base/status.h"
#include "base/units.h"
#include "market/market.pb.h"

namespace fedpool::market {

// The fraction of the advertised capacity that is not sold. It has the two parts below, and the rest is for repairs.
inline constexpr double kCapacityReserve = 0.02;
// The fraction of the IOPS that is held back for standby writes, failover reads, repair and metadata.
inline constexpr double kIopsReserve = 0.05;
// What stays free for standbys beside the data that they already store.
inline constexpr double kStandbyReserve = 0.0025;
// Each replica grant includes this fraction of its capacity for retained blocks.
inline constexpr double kUndoAllowance = 0.0025;

// The ledger record, the config and the epoch record of a grant, and its part of the pool's log.
inline constexpr uint64_t kMetadataBytesPerGrant = 1024;
// A volume's first seal record, or a further seal in it, with one aborted write.
inline constexpr uint64_t kSealBytesPerObject = 144;

enum class Rejection {
  kNone,
  kClosed,
  kRepairPending,
  kGrantCount,
  kMetadata,
  kCapacity,
  kIops,
  kLink,
  kLatency,
  kStaleBid
};

std::string_view describe_rejection(Rejection rejection);

// Check values from a peer or a disk. The functions below require valid arguments.
Status validate_grant(const proto::Grant& grant);
bool is_valid_bid(const proto::Bid& bid);

// Returns the IOPS that `grant` takes from a server with `write_surcharge`.
double get_charged_iops(double write_surcharge, const proto::Grant& grant);
inline double get_charged_iops(const proto::Bid& bid, const proto::Grant& grant) {
  return get_charged_iops(bid.write_surcharge(), grant);
}
// Returns `grant` with `charged_iops`, which is less than it takes. The reads are reduced first.
proto::Grant reduce_charged_iops(const proto::Bid& bid, proto::Grant grant, double charged_iops);

void add_grant(proto::Bid& bid, const proto::Grant& grant);
void remove_grant(proto::Bid& bid, const proto::Grant& grant);

// Returns the limit of the granted IOPS: the sellable ones, and a part of the reserve that only repairs may take.
double get_iops_limit(const proto::Bid& bid);
// Returns the limit of the granted capacity. No grant takes the standby reserve or the space of standby data.
uint64_t get_capacity_limit(const proto::Bid& bid, bool may_borrow_capacity);
// Whether growth can still get `byte_count`.
bool has_capacity(const proto::Bid& bid, uint64_t byte_count);
// Returns the capacity without the part for snapshots.
inline uint64_t get_volume_bytes(const proto::Grant& grant) { return grant.capacity_bytes() - grant.snapshot_bytes(); }
// Returns the highest `byte_count` for has_capacity(), or 0.
uint64_t get_unsold_bytes(const proto::Bid& bid);
// Returns the IOPS that a repair can still get.
double get_repair_iops(const proto::Bid& bid);
// Returns those that growth can.
double get_unsold_iops(const proto::Bid& bid);
// Returns the size of one seal for each of `object_count` objects, and of the aborted writes of one full tail. A grant
// reserves it twice; see replication::SealSpace.
uint64_t compute_seal_allowance(uint64_t capacity_bytes, uint64_t object_count);
bool has_metadata_space(const proto::Bid& bid, uint64_t byte_count, proto::GrantPriority priority);

// What a server already holds of the metadata space that a grant needs.
enum class HeldMetadata : uint8_t {
  kNothing,
  kCatalog,  // It has another grant of the pool.
  kAll,      // The grant is resized, or is a repair that succeeds the shard's standby there.
};
uint64_t compute_metadata_bytes(const proto::Grant& grant, HeldMetadata held = HeldMetadata::kNothing);
// add_grant() leaves this to its caller, which knows what the server holds.
void take_metadata_space(proto::Bid& bid, uint64_t byte_count);

// Whether the link has room for `grant`, or the server oversells.
bool is_link_admissible(const proto::Bid& bid, const proto::Grant& grant);
Rejection check_admission(const proto::Bid& bid, const proto::Grant& grant, proto::GrantPriority priority,
                          HeldMetadata held = HeldMetadata::kNothing);

// Returns the p99 latency that a tenant with a target of `p99_us` would get from this server after it admits `grant`;
// Duration::max() if the queue is unstable.
Duration predict_p99(const proto::Bid& bid, const proto::Grant& grant, uint64_t p99_us);

// Whether so few requests of `grant` would exceed its p99 that its pool meets 99.99% of its windows.
bool meets_window_tail(const proto::Bid& bid, const proto::Grant& grant);
// Whether the server would meet that tail for `grant`, and for the grants that it delays. For a server that oversells,
// it is enough that 1% of the requests of one unit are late.
bool meets_latency_targets(const proto::Bid& bid, const proto::Grant& grant);
// Returns about the lowest p99 above that of `grant` for meets_latency_targets(), or Duration::max().
Duration find_admissible_p99(const proto::Bid& bid, proto::Grant grant);
// Returns how many more charged IOPS with the p99 and the write share of `grant` would meet that p99 and fit the link.
double get_latency_iops_limit(const proto::Bid& bid, proto::Grant grant);

// Whether a short queue on this server already takes much of the grant's p99.
bool has_little_slack(const proto::Bid& bid, const proto::Grant& grant);

// Returns the higher of the granted fractions of the sellable capacity and IOPS, including `replica`.
double get_utilization(const proto::Bid& bid, const proto::Grant& replica = proto::Grant::default_instance());

// Returns the marginal cost of admitting `grant`, per unit of its size; comparable among the bids for one grant.
// `iops_per_byte` is the ratio in which the fleet has the two resources.
double compute_price(const proto::Bid& bid, const proto::Grant& grant, double iops_per_byte);

}  // namespace fedpool::market
