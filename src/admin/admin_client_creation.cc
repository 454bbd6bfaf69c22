// What a new pool means for the fleet.

#include <fmt/format.h>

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

// Returns a warning if the pool takes headroom that the loss of a rack would need, or an empty string.
std::string check_rack_headroom(std::vector<proto::RackSummary> racks, const proto::PoolTarget& target) {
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
                                                               bool is_dry_run) {
  Result<std::vector<proto::RackSummary>> racks = co_await fleet_.list_gossiped_racks();
  if (racks.ok() && membership::count_servers(sum_racks(*racks)) <= kMaxProbedServerCount)
    racks = co_await fleet_.list_racks();
  if (!racks.ok()) co_return racks.status();
  const Result<CreateOutcome> outcome = co_await create_pool(pool_name, target, is_dry_run);
  if (!outcome.ok()) co_return outcome.status();
  PoolCreation creation{*outcome};
  if (*outcome != CreateOutcome::kAlreadyExists) creation.warning = check_rack_headroom(*racks, target);
  if (*outcome != CreateOutcome::kWouldFit) co_return creation;
  const Result<uint64_t> pool_count = co_await count_fitting_pools(target);
  if (!pool_count.ok()) co_return pool_count.status();
  creation.fitting_count = std::max<uint64_t>(*pool_count, 1);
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
