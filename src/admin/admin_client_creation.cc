// What a new pool means for the fleet.

#include <fmt/format.h>

#include <boost/range/irange.hpp>

#include "admin/admin_client.h"
#include "admin/fleet_summary.h"
#include "admin/pool_fit.h"
#include "membership/server_record.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/validation.h"
#include "runtime/parallel.h"
#include "shaper/write_cost.h"

namespace fedpool::admin {
namespace {

// Gossip lacks the pools of the last seconds, which matter only in a fleet that is cheap to probe.
constexpr size_t kMaxProbedServerCount = 128;
constexpr size_t kSampleSize = 512;
constexpr size_t kBidWindowSize = 64;
constexpr Duration kBidTimeout = 1s;

proto::PoolTarget multiply_target(proto::PoolTarget target, uint64_t pool_count) {
  target.set_capacity_bytes(target.capacity_bytes() * pool_count);
  target.set_iops(target.iops() * pool_count);
  return target;
}

// Returns the highest count up to `limit` for which `is_permitted`, or 0.
uint64_t find_max_count(uint64_t limit, const std::function<bool(uint64_t)>& is_permitted) {
  const auto counts = boost::irange<uint64_t>(1, limit + 1);
  return std::partition_point(counts.begin(), counts.end(), is_permitted) - counts.begin();
}

// Returns a warning if a new pool takes headroom that the loss of a rack would need, or an empty string.
std::string check_rack_headroom(std::vector<proto::RackSummary> racks, const proto::PoolTarget& target) {
  ClusterStatus status{std::move(racks)};
  *status.pools.emplace_back().mutable_target() = target;
  const double added_iops = shaper::compute_target_iops(target, sum_racks(status.racks).write_surcharge());
  proto::RackSummary& added_grants = status.racks.emplace_back();
  added_grants.set_granted_capacity_bytes(target.capacity_bytes() * target.copies());
  added_grants.set_granted_iops(static_cast<uint64_t>(added_iops));
  const RackLossAssessment assessment = assess_rack_loss(status);
  if (assessment.shortfalls.empty()) return "";
  return fmt::format("with this pool, the fleet has no headroom for the loss of its largest rack ({}): short of {}",
                     assessment.rack, fmt::join(assessment.shortfalls, " and "));
}

}  // namespace

Task<Result<std::vector<proto::RackSummary>>> AdminClient::list_recent_racks() {
  Result<std::vector<proto::RackSummary>> racks = co_await fleet_.list_gossiped_racks();
  if (!racks.ok() || membership::count_servers(sum_racks(*racks)) > kMaxProbedServerCount) co_return racks;
  co_return co_await fleet_.list_racks();
}

Task<Result<PoolCreation>> AdminClient::create_and_assess_pool(std::string pool_name, proto::PoolTarget target,
                                                               PoolCreationOptions options) {
  const Result<std::vector<proto::RackSummary>> racks = co_await list_recent_racks();
  if (!racks.ok()) co_return racks.status();
  const std::string warning = check_rack_headroom(*racks, target);
  std::string refusal = check_rack_reserve(*racks, target);
  if (refusal.empty() && options.requires_headroom) refusal = warning;
  // A refused pool gets a dry run, because the creation of an existing pool succeeds.
  PoolCreation creation;
  const Result<CreateOutcome> outcome =
      co_await create_pool(pool_name, target, options.is_dry_run || !refusal.empty(), &creation.warning);
  // The refusal has the --iops that fit, which the servers' shortfall lacks.
  if (absl::IsResourceExhausted(outcome.status()) && !refusal.empty() && refusal != warning)
    co_return absl::ResourceExhaustedError(fmt::format("{}. Also, {}", get_message(outcome.status()), refusal));
  if (!outcome.ok()) co_return outcome.status();
  creation.outcome = *outcome;
  if (*outcome == CreateOutcome::kAlreadyExists) co_return creation;
  if (!refusal.empty()) co_return absl::ResourceExhaustedError(refusal);
  creation.warning += (creation.warning.empty() || warning.empty() ? "" : "; ") + warning;
  if (*outcome != CreateOutcome::kWouldFit) co_return creation;
  const Result<uint64_t> pool_count = co_await count_fitting_pools(target);
  if (!pool_count.ok()) co_return pool_count.status();
  creation.fitting_count = find_max_count(std::max<uint64_t>(*pool_count, 1), [&](uint64_t count) {
    return check_rack_reserve(*racks, multiply_target(target, count)).empty();
  });
  creation.fitting_count_with_headroom = find_max_count(*creation.fitting_count, [&](uint64_t count) {
    return check_rack_headroom(*racks, multiply_target(target, count)).empty();
  });
  co_return creation;
}

Task<Result<proto::PoolTarget>> AdminClient::assess_and_set_pool_target(std::string pool_name, TargetChange change,
                                                                        std::string* warning) {
  if (change.has_iops() || change.has_copies() || change.has_write_percent() || change.has_request_bytes()) {
    const Result<std::vector<proto::RackSummary>> racks = co_await list_recent_racks();
    if (!racks.ok()) co_return racks.status();
    if (!shaper::is_overselling(sum_racks(*racks).write_surcharge())) {
      const Result<proto::PoolStatus> pool = co_await get_pool(pool_name);
      if (!pool.ok()) co_return pool.status();
      const proto::PoolTarget target = pool::merge_target(pool->target(), change);
      FEDPOOL_CO_RETURN_IF_ERROR(pool::validate_target(target));
      if (const std::string refusal = check_rack_reserve(*racks, target, get_granted_target(*pool)); !refusal.empty())
        co_return absl::ResourceExhaustedError(refusal);
    }
  }
  co_return co_await set_pool_target(std::move(pool_name), std::move(change), warning);
}

Task<Result<uint64_t>> AdminClient::count_fitting_pools(proto::PoolTarget target) {
  Result<std::vector<proto::ServerRecord>> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  std::erase_if(*servers, std::not_fn(membership::is_up));
  std::ranges::shuffle(*servers, runtime_.get_random());
  std::map<std::string, RackSample> racks;
  for (const proto::ServerRecord& record : *servers) ++racks[record.server().rack()].server_count;
  co_await run_in_parallel(
      runtime_, std::min(servers->size(), kSampleSize), kBidWindowSize, [&](size_t index) -> Task<> {
        const proto::ServerRef& server = (*servers)[index].server();
        const auto response = co_await endpoint_.call(server.address(), proto::BidRequest(), kBidTimeout);
        racks[server.rack()].bids.push_back(response.ok() ? response->bid() : proto::Bid());
      });
  co_return estimate_pool_count(target, racks);
}

}  // namespace fedpool::admin
