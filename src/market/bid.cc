#include "market/bid.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "market/iops_rounding.h"
#include "shaper/write_cost.h"

#include "base/exp.h"
namespace fedpool::market {
namespace {

constexpr double kMaxIops = 1e10;
constexpr uint64_t kMaxCapacityBytes = uint64_t{1} << 56;
constexpr uint64_t kMaxP99Microseconds = uint64_t{1} << 42;
constexpr int kMaxCoveredRacks = 16;

// A gateway's limit of writes above its watermark, and the encoding of one of them in replication::AbortedWrites.
constexpr uint64_t kSealedWriteCount = 256;
constexpr uint64_t kSealBytesPerWrite = 8;

// The part of the IOPS reserve that repairs may take, at a surcharge.
constexpr double kRepairReserveFraction = 0.6;
constexpr double kReservePrice = 2;
// Borrowed capacity costs a further move.
constexpr double kBorrowingPrice = 100;

// The network, the gateway and NBD.
constexpr Duration kPathLatency = 500us;
// Gateways steer reads away from a busy replica, so only this part of the granted reads adds to its queue.
constexpr double kUnsteeredReadFraction = 0.25;
constexpr double kP99LateFraction = 0.01;
// By proto::TailClass: the binomial limits at 2,000, 1,000 and 300 requests per window.
constexpr std::array kWindowLateFractions{0.004, 0.0027, 0.0008};
constexpr double kMaxStableUtilization = 0.99;
// Requests of any class that are already in the device: one in service and one behind it.
constexpr double kMinWaitCount = 2;
// Admission covers requests of the declared size. Prices also cover a mix in which a twentieth of the requests have 64
// KiB.
constexpr double kLargeRequestUnits = 4;
constexpr double kMixedRequestUnits = 2;  // The mean size, weighted by size.

// A standby stores the writes of a grace period. Later grants may take all but a fraction of the capacity.
constexpr double kStandbyBytesPerIops = 10 * kIoUnitBytes;
constexpr double kMinStandbyFraction = 0.02;
constexpr double kMaxStandbyFraction = 0.1;
constexpr double kSlowStandbyFactor = 4;

// Of the sellable resources, with the reserves.
constexpr double kMaxUtilization = 1.05;

// Weights relative to the scarcity price, which is 1 on a full server.
constexpr double kStrandingPrice = 8;
constexpr double kCongestionPrice = 15;
constexpr double kLargeRequestPrice = 1;
constexpr double kLatencyRiskPrice = 2;
constexpr double kSlowDevicePrice = 1000;

// Rounds down to one significant digit, or two below 2, which bounds the number of classes.
uint64_t get_latency_class(uint64_t p99_us) {
  uint64_t step = 1;
  while (p99_us / step >= 20) step *= 10;
  return p99_us / step * step;
}

using LatencyClass = proto::Bid::LatencyClass;

double get_surcharge_iops(double write_surcharge, const proto::Grant& grant) {
  return round_iops_down(grant.write_iops() * (shaper::get_write_cost(write_surcharge, grant.request_bytes()) - 1));
}

// Returns the class that has only `grant`.
LatencyClass make_latency_class(const proto::Bid& bid, const proto::Grant& grant, bool ignores_tail) {
  const double surcharge_iops = get_surcharge_iops(bid.write_surcharge(), grant);
  LatencyClass load;
  load.set_p99_us(get_latency_class(grant.p99_us()));
  load.set_iops(grant.iops() + surcharge_iops);
  load.set_write_iops(grant.write_iops() + surcharge_iops);
  if (ignores_tail) return load;
  load.set_size_shift(std::bit_width((shaper::get_request_bytes(grant.request_bytes()) - 1) / kIoUnitBytes));
  load.set_tail_class(grant.tail_class());
  return load;
}

LatencyClass make_latency_class(const proto::Bid& bid, const proto::Grant& grant) {
  return make_latency_class(bid, grant, shaper::is_overselling(bid.write_surcharge()));
}

double get_request_units(const LatencyClass& load) { return std::ldexp(1, static_cast<int>(load.size_shift())); }

void add_latency_load(proto::Bid& bid, const LatencyClass& load, int sign) {
  auto& classes = *bid.mutable_latency_classes();
  const auto get_key = [](const LatencyClass& entry) {
    return std::tuple(entry.p99_us(), entry.size_shift(), entry.tail_class());
  };
  auto entry = std::ranges::find(classes, get_key(load), get_key);
  if (entry == classes.end()) {
    if (sign > 0 && load.iops() >= kIopsTolerance) *classes.Add() = load;
    return;
  }
  entry->set_iops(entry->iops() + sign * load.iops());
  entry->set_write_iops(entry->write_iops() + sign * load.write_iops());
  if (entry->iops() < kIopsTolerance) classes.erase(entry);
}

void add_standby_load(proto::Bid& bid, const std::string& rack, double write_iops) {
  auto& loads = *bid.mutable_standby_loads();
  auto entry = std::find_if(loads.begin(), loads.end(), [&](const auto& load) { return load.rack() == rack; });
  if (entry == loads.end()) {
    loads.Add()->set_rack(rack);
    entry = loads.end() - 1;
  }
  entry->set_write_iops(entry->write_iops() + write_iops);
  if (entry->write_iops() < kIopsTolerance) loads.erase(entry);
}

void apply_grant(proto::Bid& bid, const proto::Grant& grant, int sign) {
  bid.set_free_grant_count(bid.free_grant_count() - sign);
  const LatencyClass load = make_latency_class(bid, grant);
  if (grant.is_standby()) {
    for (const std::string& rack : grant.covered_racks()) add_standby_load(bid, rack, sign * load.write_iops());
    return;
  }
  bid.set_granted_bytes(bid.granted_bytes() + sign * grant.capacity_bytes());
  bid.set_granted_iops(std::max(0.0, bid.granted_iops() + sign * load.iops()));
  add_latency_load(bid, load, sign);
}

double get_queued_iops(const LatencyClass& load) {
  return std::lerp(load.write_iops(), load.iops(), kUnsteeredReadFraction);
}

double get_capacity_utilization(const proto::Bid& bid, const proto::Grant& replica) {
  return static_cast<double>(bid.granted_bytes() + replica.capacity_bytes()) /
         static_cast<double>(bid.sellable_bytes());
}

double get_iops_utilization(const proto::Bid& bid, const proto::Grant& replica) {
  return (bid.granted_iops() + bid.overhead_iops() + get_charged_iops(bid, replica)) / bid.sellable_iops();
}

// Returns the fraction of the ungranted IOPS or capacity that the worst failure of one covered rack would use.
double compute_standby_price(const proto::Bid& bid, const proto::Grant& grant) {
  double failover_iops = 0;
  for (const auto& load : bid.standby_loads()) {
    if (std::count(grant.covered_racks().begin(), grant.covered_racks().end(), load.rack()) > 0) {
      failover_iops = std::max(failover_iops, load.write_iops());
    }
  }
  failover_iops += make_latency_class(bid, grant).write_iops();
  const auto sellable_bytes = static_cast<double>(bid.sellable_bytes());
  const double standby_bytes = std::clamp(sellable_bytes - static_cast<double>(bid.granted_bytes()),
                                          kMinStandbyFraction * sellable_bytes, kMaxStandbyFraction * sellable_bytes);
  const double price = std::max(failover_iops / std::max(1.0, bid.device_iops() - bid.granted_iops()),
                                failover_iops / (1 + bid.write_surcharge()) * kStandbyBytesPerIops / standby_bytes);
  return has_little_slack(bid, grant) ? kSlowStandbyFactor * price : price;
}

struct LatencyQuery {
  uint64_t p99_us = 0;
  double late_fraction = kP99LateFraction;
  double request_units = 1;
  double min_queued_units = 1;  // Of the requests ahead, on average.
};

// Returns the latency that LatencyQuery::late_fraction of the requests exceed once the server has `added`.
//
// Under deadline scheduling a request waits for the classes up to its own. They form an M/D/1 queue, for which
// P(wait > t) is about utilization x exp(-decay x t / service_time), where utilization x (e^decay - 1) = decay.
Duration predict_latency(const proto::Bid& bid, const LatencyClass& added, const LatencyQuery& query) {
  double queued_iops = 0;
  double weighted_units = 0;
  const auto add_load = [&](const LatencyClass& load) {
    if (load.p99_us() > query.p99_us) return;
    queued_iops += get_queued_iops(load);
    weighted_units += get_queued_iops(load) * get_request_units(load);
  };
  add_load(added);
  std::ranges::for_each(bid.latency_classes(), add_load);
  const double queued_units = std::max(query.min_queued_units, weighted_units / std::max(kIopsTolerance, queued_iops));
  const double utilization = std::max(query.late_fraction, queued_iops / bid.device_iops());
  if (utilization >= kMaxStableUtilization) return Duration::max();
  const double decay = 2 * (1 - utilization) / std::cbrt(utilization);  // Within 8% of the root above 0.1.
  const double wait = std::log(utilization / query.late_fraction) / decay;
  const double service_seconds = 1 / bid.device_iops();
  const double own_seconds =
      std::max(query.request_units * service_seconds, static_cast<double>(bid.device_latency_us()) / 1e6);
  return kPathLatency + from_seconds(own_seconds + std::max(kMinWaitCount, wait) * queued_units * service_seconds);
}

// Whether the requests of `tenant` meet `p99_us` once the server has `added`.
bool meets_latency(const proto::Bid& bid, const LatencyClass& added, const LatencyClass& tenant, uint64_t p99_us,
                   bool ignores_tail) {
  const double late_fraction = ignores_tail ? kP99LateFraction : kWindowLateFractions.at(tenant.tail_class());
  return predict_latency(bid, added, {p99_us, late_fraction, get_request_units(tenant)}) <= p99_us * 1us;
}

bool meets_own_latency(const proto::Bid& bid, const proto::Grant& grant, bool ignores_tail) {
  const LatencyClass added = make_latency_class(bid, grant, ignores_tail);
  return meets_latency(bid, added, added, grant.p99_us(), ignores_tail);
}

double compute_large_request_price(const proto::Bid& bid, const proto::Grant& grant) {
  const Duration latency = predict_latency(bid, make_latency_class(bid, grant),
                                           {grant.p99_us(), kP99LateFraction, kLargeRequestUnits, kMixedRequestUnits});
  const double fraction = std::min(1.0, to_seconds(latency) * 1e6 / static_cast<double>(grant.p99_us()));
  return kLargeRequestPrice * fraction * fraction;
}

// A server that runs out of one resource strands the rest of the other. So a grant should take no more room, which is
// the geometric mean of the two, than it has itself. That holds if it has the proportion of the spare resources.
// All arguments are fractions of the server.
double compute_stranding(double capacity, double iops, double capacity_step, double iops_step) {
  const auto get_room = [](double capacity_utilization, double iops_utilization) {
    return std::sqrt(std::max(0.0, kMaxUtilization - capacity_utilization) *
                     std::max(0.0, kMaxUtilization - iops_utilization));
  };
  const double taken_room = get_room(capacity - capacity_step, iops - iops_step) - get_room(capacity, iops);
  return std::log(std::max(1.0, taken_room / std::max(1e-12, std::sqrt(capacity_step * iops_step))));
}

double compute_replica_price(const proto::Bid& bid, const proto::Grant& grant, double iops_per_byte) {
  const auto capacity_bytes = static_cast<double>(grant.capacity_bytes());
  const double capacity_step = capacity_bytes / static_cast<double>(bid.sellable_bytes());
  const LatencyClass added = make_latency_class(bid, grant);
  const double iops_step = added.iops() / bid.sellable_iops();
  if (capacity_step + iops_step == 0) return get_utilization(bid);
  const double capacity = get_capacity_utilization(bid, grant);
  const double iops = get_iops_utilization(bid, grant);

  const double iops_weight = added.iops() / (added.iops() + capacity_bytes * iops_per_byte);
  const double scarcity = std::lerp(capacity * capacity * capacity, iops * iops * iops, iops_weight);
  // A full disk is harmless, but a saturated one has no time for skew, failover and repair.
  double queued_iops = get_queued_iops(added);
  for (const auto& load : bid.latency_classes()) queued_iops += get_queued_iops(load);
  const double congestion = std::pow(queued_iops / bid.sellable_iops(), 6);
  return scarcity + kStrandingPrice * compute_stranding(capacity, iops, capacity_step, iops_step) +
         kCongestionPrice * congestion + (iops > 1 ? kReservePrice : 0) + (capacity > 1 ? kBorrowingPrice : 0);
}

}  // namespace

std::string_view describe_rejection(Rejection rejection) {
  switch (rejection) {
    case Rejection::kNone:
      return "";
    case Rejection::kClosed:
      return "draining or slow";
    case Rejection::kRepairPending:
      return "reserved for a pending repair";
    case Rejection::kGrantCount:
      return "at the limit of grants";
    case Rejection::kMetadata:
      return "short of metadata space";
    case Rejection::kCapacity:
      return "short of capacity";
    case Rejection::kIops:
      return "short of IOPS";
    case Rejection::kLatency:
      return "unable to keep the p99 latency";
    case Rejection::kStaleBid:
      return "more utilized than when it bid";
  }
  return "";
}

Status validate_grant(const proto::Grant& grant) {
  const bool are_iops_valid = grant.write_iops() >= 0 && grant.write_iops() <= grant.iops() + kIopsTolerance &&
                              grant.iops() >= 0 && grant.iops() <= kMaxIops;
  if (grant.grant_id() != 0 && are_iops_valid && grant.capacity_bytes() <= kMaxCapacityBytes &&
      grant.catalog_bytes() <= kMaxCapacityBytes && grant.p99_us() > 0 && grant.p99_us() <= kMaxP99Microseconds &&
      grant.covered_racks_size() <= kMaxCoveredRacks && grant.request_bytes() <= kMaxCapacityBytes &&
      proto::TailClass_IsValid(grant.tail_class())) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("invalid grant: grant_id={} capacity_bytes={} iops={} write_iops={} p99_us={} covered_rack_count={}",
                  grant.grant_id(), grant.capacity_bytes(), grant.iops(), grant.write_iops(), grant.p99_us(),
                  grant.covered_racks_size()));
}

bool is_valid_bid(const proto::Bid& bid) {
  double load_sum =
      bid.granted_iops() + bid.device_iops() + bid.provisional().iops() + bid.shiftable_iops() + bid.overhead_iops();
  for (const auto& load : bid.latency_classes()) {
    if (!proto::TailClass_IsValid(load.tail_class()) || load.size_shift() >= 64) return false;
    load_sum += load.iops() + load.write_iops();
  }
  for (const auto& load : bid.standby_loads()) load_sum += load.write_iops();
  return std::isfinite(load_sum) && bid.overhead_iops() >= 0 && shaper::is_valid_surcharge(bid.write_surcharge()) &&
         bid.sellable_bytes() > 0 && bid.granted_bytes() <= kMaxCapacityBytes && bid.sellable_iops() > 0 &&
         bid.sellable_iops() <= bid.device_iops() && bid.device_latency_us() <= kMaxP99Microseconds;
}

double get_charged_iops(double write_surcharge, const proto::Grant& grant) {
  return grant.iops() + get_surcharge_iops(write_surcharge, grant);
}

proto::Grant reduce_charged_iops(const proto::Bid& bid, proto::Grant grant, double charged_iops) {
  const double write_cost = shaper::get_write_cost(bid.write_surcharge(), grant.request_bytes());
  grant.set_write_iops(std::min(grant.write_iops(), round_iops_down(charged_iops / write_cost)));
  grant.set_iops(charged_iops - get_surcharge_iops(bid.write_surcharge(), grant));
  return grant;
}

void add_grant(proto::Bid& bid, const proto::Grant& grant) { apply_grant(bid, grant, 1); }
void remove_grant(proto::Bid& bid, const proto::Grant& grant) { apply_grant(bid, grant, -1); }

double get_iops_limit(const proto::Bid& bid) {
  return std::floor(std::lerp(bid.sellable_iops(), bid.device_iops(), kRepairReserveFraction));
}

uint64_t get_capacity_limit(const proto::Bid& bid, bool may_borrow_capacity) {
  const uint64_t limit_bytes = bid.sellable_bytes() + bid.lendable_bytes();
  const uint64_t unoccupied_bytes = limit_bytes - std::min(limit_bytes, uint64_t(EXP(SBH, 1) * bid.standby_bytes()));
  return may_borrow_capacity ? unoccupied_bytes : std::min(unoccupied_bytes, bid.sellable_bytes());
}

bool has_capacity(const proto::Bid& bid, uint64_t byte_count) {
  return bid.granted_bytes() + byte_count <= get_capacity_limit(bid, false);
}

uint64_t get_unsold_bytes(const proto::Bid& bid) {
  return std::max(get_capacity_limit(bid, false), bid.granted_bytes()) - bid.granted_bytes();
}

double get_repair_iops(const proto::Bid& bid) { return std::max(0.0, get_iops_limit(bid) - bid.granted_iops()); }

double get_unsold_iops(const proto::Bid& bid) {
  return std::max(0.0, bid.sellable_iops() - bid.granted_iops() - bid.overhead_iops());
}

uint64_t compute_seal_allowance(uint64_t capacity_bytes, uint64_t object_count) {
  return object_count * kSealBytesPerObject +
         std::min(capacity_bytes / kBlockBytes, kSealedWriteCount) * kSealBytesPerWrite;
}

uint64_t compute_metadata_bytes(const proto::Grant& grant, HeldMetadata held) {
  if (held == HeldMetadata::kAll) return 0;
  return kMetadataBytesPerGrant + 2 * compute_seal_allowance(grant.capacity_bytes(), grant.object_count()) +
         (held == HeldMetadata::kNothing ? grant.catalog_bytes() : 0);
}

void take_metadata_space(proto::Bid& bid, uint64_t byte_count) {
  if (!bid.has_repair_metadata_bytes()) return;
  bid.set_unsold_metadata_bytes(bid.unsold_metadata_bytes() - std::min(bid.unsold_metadata_bytes(), byte_count));
  bid.set_repair_metadata_bytes(bid.repair_metadata_bytes() - std::min(bid.repair_metadata_bytes(), byte_count));
}

bool has_metadata_space(const proto::Bid& bid, uint64_t byte_count, proto::GrantPriority priority) {
  return !bid.has_repair_metadata_bytes() ||
         byte_count <=
             (priority == proto::GRANT_PRIORITY_REPAIR ? bid.repair_metadata_bytes() : bid.unsold_metadata_bytes());
}

Rejection check_admission(const proto::Bid& bid, const proto::Grant& grant, proto::GrantPriority priority,
                          HeldMetadata held) {
  const bool is_repair = priority == proto::GRANT_PRIORITY_REPAIR;
  if (bid.is_closed() || (bid.is_slow() && !is_repair)) return Rejection::kClosed;
  if (bid.free_grant_count() <= 0) return Rejection::kGrantCount;
  if (!has_metadata_space(bid, compute_metadata_bytes(grant, held), priority)) return Rejection::kMetadata;
  if (grant.is_standby()) return Rejection::kNone;
  if (bid.granted_bytes() + grant.capacity_bytes() >
      get_capacity_limit(bid, is_repair && grant.may_borrow_capacity())) {
    return Rejection::kCapacity;
  }

  if (get_charged_iops(bid, grant) > (is_repair ? get_repair_iops(bid) : get_unsold_iops(bid)) + kIopsTolerance) {
    return Rejection::kIops;
  }
  if (is_repair) return Rejection::kNone;
  if (bid.is_repair_pending()) return Rejection::kRepairPending;
  if (grant.max_utilization() > 0 && get_utilization(bid, grant) > grant.max_utilization()) return Rejection::kStaleBid;
  return meets_latency_targets(bid, grant) ? Rejection::kNone : Rejection::kLatency;
}

Duration predict_p99(const proto::Bid& bid, const proto::Grant& grant, uint64_t p99_us) {
  return predict_latency(bid, make_latency_class(bid, grant), {.p99_us = p99_us});
}

bool meets_window_tail(const proto::Bid& bid, const proto::Grant& grant) {
  return meets_own_latency(bid, grant, /*ignores_tail=*/false);
}

bool meets_latency_targets(const proto::Bid& bid, const proto::Grant& grant) {
  const bool ignores_tail = shaper::is_overselling(bid.write_surcharge());
  const LatencyClass added = make_latency_class(bid, grant);
  // Another class with the grant's p99 may need a smaller tail.
  const auto is_delayed = [&](const LatencyClass& other) {
    return other.p99_us() > grant.p99_us() ||
           (other.p99_us() == added.p99_us() &&
            (other.tail_class() > added.tail_class() || other.size_shift() > added.size_shift()));
  };
  return meets_latency(bid, added, added, grant.p99_us(), ignores_tail) &&
         std::ranges::all_of(bid.latency_classes(), [&](const LatencyClass& other) {
           return !is_delayed(other) ||
                  meets_latency(bid, added, other, std::max(other.p99_us(), grant.p99_us()), ignores_tail);
         });
}

Duration find_admissible_p99(const proto::Bid& bid, proto::Grant grant) {
  constexpr uint64_t kMaxSuggestedP99Us = 10'000'000;
  while (grant.p99_us() < kMaxSuggestedP99Us) {
    grant.set_p99_us(round_up(grant.p99_us() + grant.p99_us() / 10 + 1, 1000));
    if (meets_latency_targets(bid, grant)) return grant.p99_us() * 1us;
  }
  return Duration::max();
}

double get_latency_iops_limit(const proto::Bid& bid, proto::Grant grant) {
  constexpr int kBisectionCount = 10;
  const double write_fraction = grant.write_iops() / std::max(kIopsResolution, grant.iops());
  double limit = 0;
  for (int index = 1; index <= kBisectionCount; ++index) {
    grant.set_iops(limit + std::ldexp(bid.device_iops(), -index));
    grant.set_write_iops(write_fraction * grant.iops());
    if (meets_own_latency(bid, grant, shaper::is_overselling(bid.write_surcharge()))) limit = grant.iops();
  }
  grant.set_iops(limit);
  grant.set_write_iops(write_fraction * limit);
  return get_charged_iops(bid, grant);
}

bool has_little_slack(const proto::Bid& bid, const proto::Grant& grant) {
  return 3 * (static_cast<double>(bid.device_latency_us()) + 2e6 / bid.device_iops()) >
         static_cast<double>(grant.p99_us());
}

double get_utilization(const proto::Bid& bid, const proto::Grant& replica) {
  return std::max(get_capacity_utilization(bid, replica), get_iops_utilization(bid, replica));
}

double compute_price(const proto::Bid& bid, const proto::Grant& grant, double iops_per_byte) {
  const double price =
      grant.is_standby() ? compute_standby_price(bid, grant) : compute_replica_price(bid, grant, iops_per_byte);
  return price + compute_large_request_price(bid, grant) + (meets_latency_targets(bid, grant) ? 0 : kLatencyRiskPrice) +
         (bid.is_slow() ? kSlowDevicePrice : 0);
}

}  // namespace fedpool::market
