// What a new pool means for the fleet.

#include <fmt/format.h>

#include <boost/range/irange.hpp>

#include "admin/admin_client.h"
#include "admin/fleet_summary.h"
#include "admin/pool_fit.h"
#include "membership/server_record.h"
#include "runtime/parallel.h"

namespace fedpool::admin {
namespace {

// Gossip lacks the pools of the last seconds, which matter only in a fleet that is cheap to probe.
constexpr size_t kMaxProbedServerCount = 128;
constexpr size_t kSampleSize = 512;
constexpr size_t kBidWindowSize = 64;
constexpr Duration kBidTimeout = 1s;

// Returns a warning if `pool_count` new pools take headroom that the loss of a rack would need, or an empty string.
std::string check_rack_headroom(std::vector<proto::RackSummary> racks, proto::PoolTarget target, uint64_t pool_count) {
  target.set_capacity_bytes(target.capacity_bytes() * pool_count);
  target.set_iops(target.iops() * pool_count);
  ClusterStatus status{std::move(racks)};
  *status.pools.emplace_back().mutable_target() = target;
  proto::RackSummary& added_grants = status.racks.emplace_back();
  added_grants.set_granted_capacity_bytes(target.capacity_bytes() * target.copies());
  added_grants.set_granted_iops(get_device_iops(target));
  const RackLossAssessment assessment = assess_rack_loss(status);
  if (assessment.shortfalls.empty()) return "";
  return fmt::format("with this pool, the fleet has no headroom for the loss of its largest rack ({}): short of {}",
                     assessment.rack, fmt::join(assessment.shortfalls, " and "));
}

}  // namespace

Task<Result<PoolCreation>> AdminClient::create_and_assess_pool(std::string pool_name, proto::PoolTarget target,
                                                               PoolCreationOptions options) {
  Result<std::vector<proto::RackSummary>> racks = co_await fleet_.list_gossiped_racks();
  if (racks.ok() && membership::count_servers(sum_racks(*racks)) <= kMaxProbedServerCount)
    racks = co_await fleet_.list_racks();
  if (!racks.ok()) co_return racks.status();
  const std::string warning = check_rack_headroom(*racks, target, 1);
  const bool is_refused = options.requires_headroom && !warning.empty();
  // A refused pool gets a dry run, because the creation of an existing pool succeeds.
  const Result<CreateOutcome> outcome = co_await create_pool(pool_name, target, options.is_dry_run || is_refused);
  if (!outcome.ok()) co_return outcome.status();
  PoolCreation creation{*outcome};
  if (*outcome == CreateOutcome::kAlreadyExists) co_return creation;
  if (is_refused) co_return absl::ResourceExhaustedError(warning);
  creation.warning = warning;
  if (*outcome != CreateOutcome::kWouldFit) co_return creation;
  const Result<uint64_t> pool_count = co_await count_fitting_pools(target);
  if (!pool_count.ok()) co_return pool_count.status();
  creation.fitting_count = std::max<uint64_t>(*pool_count, 1);
  const auto counts = boost::irange<uint64_t>(1, *creation.fitting_count + 1);
  const auto has_headroom = [&](uint64_t count) { return check_rack_headroom(*racks, target, count).empty(); };
  creation.fitting_count_with_headroom =
      std::partition_point(counts.begin(), counts.end(), has_headroom) - counts.begin();
  co_return creation;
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
