// What a new pool means for the fleet.

#include <fmt/format.h>

#include <boost/range/irange.hpp>

#include "admin/admin_client.h"
#include "admin/fleet_summary.h"
#include "admin/pool_fit.h"
#include "base/quantity.h"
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

// Returns a target that needs what `target` needs beyond `held`, or nullopt if that is nothing.
std::optional<proto::PoolTarget> make_addition(const proto::PoolTarget& held, proto::PoolTarget target,
                                               double write_surcharge) {
  const uint64_t held_bytes = held.capacity_bytes() * held.copies() / target.copies();
  const double held_iops = static_cast<double>(target.iops()) * shaper::compute_target_iops(held, write_surcharge) /
                           shaper::compute_target_iops(target, write_surcharge);
  const double added_iops = std::round(static_cast<double>(target.iops()) - held_iops);
  if (target.capacity_bytes() <= held_bytes && added_iops <= 0 && target.p99_us() >= held.p99_us() &&
      target.copies() <= held.copies()) {
    return std::nullopt;
  }
  target.set_capacity_bytes(std::max(target.capacity_bytes(), held_bytes + kMiB) - held_bytes);
  target.set_iops(std::max(1.0, added_iops));
  return target;
}

// Returns a warning if a new pool takes headroom that the loss of a rack would need, or an empty string.
std::string check_rack_headroom(ClusterStatus status, const proto::PoolTarget& target) {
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

// Without the pools, check_rack_headroom() counts the existing grants only in the fleet's total. That suffices for a
// warning in a large fleet, where a query of all pools would make each creation costly.
Task<ClusterStatus> add_existing_pools(AdminClient& admin, std::vector<proto::RackSummary> racks, bool is_required) {
  ClusterStatus status{std::move(racks)};
  if (is_required || membership::count_servers(sum_racks(status.racks)) <= kMaxProbedServerCount)
    status.pools = (co_await admin.list_pools(PoolDetail::kSummary)).value_or(std::vector<proto::PoolStatus>());
  co_return status;
}

}  // namespace

Task<Result<std::vector<proto::RackSummary>>> AdminClient::list_recent_racks() {
  Result<std::vector<proto::RackSummary>> racks = co_await fleet_.list_gossiped_racks();
  if (!racks.ok() || membership::count_servers(sum_racks(*racks)) > kMaxProbedServerCount) co_return racks;
  co_return co_await fleet_.list_racks();
}

Task<Result<PoolCreation>> AdminClient::create_and_assess_pool(std::string pool_name, proto::PoolTarget target,
                                                               PoolCreationOptions options) {
  pool::LabelList labels;
  FEDPOOL_CO_RETURN_IF_ERROR(pool::merge_labels(labels, options.labels));
  const Result<std::vector<proto::RackSummary>> racks = co_await list_recent_racks();
  if (!racks.ok()) co_return racks.status();
  const ClusterStatus fleet =
      co_await add_existing_pools(*this, *racks, options.requires_headroom || options.is_dry_run);
  const std::string warning = check_rack_headroom(fleet, target);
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
  if (*outcome != CreateOutcome::kWouldFit && !options.is_dry_run)
    FEDPOOL_CO_RETURN_IF_ERROR(co_await add_pool_labels(pool_name, std::move(labels)));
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
    return check_rack_headroom(fleet, multiply_target(target, count)).empty();
  });
  co_return creation;
}

Task<Status> AdminClient::add_pool_labels(std::string pool_name, pool::LabelList labels) {
  if (labels.empty()) co_return absl::OkStatus();
  const Result<proto::PoolStatus> pool = co_await get_pool(pool_name, /*has_volumes=*/false);
  FEDPOOL_CO_RETURN_IF_ERROR(pool.status());
  FEDPOOL_CO_RETURN_IF_ERROR(pool::check_label_conflicts(pool->labels(), labels));
  TargetChange change;
  *change.mutable_labels() = std::move(labels);
  co_return (co_await set_pool_target(std::move(pool_name), std::move(change))).status();
}

Task<Status> AdminClient::check_target_change(std::string pool_name, TargetChange change) {
  if (change.has_iops() || change.has_copies() || change.has_write_percent() || change.has_request_bytes()) {
    const Result<std::vector<proto::RackSummary>> racks = co_await list_recent_racks();
    if (!racks.ok()) co_return racks.status();
    if (!shaper::is_overselling(sum_racks(*racks).write_surcharge())) {
      const Result<proto::PoolStatus> pool = co_await get_pool(pool_name, /*has_volumes=*/false);
      if (!pool.ok()) co_return pool.status();
      const proto::PoolTarget target = pool::merge_target(pool->target(), change);
      FEDPOOL_CO_RETURN_IF_ERROR(pool::validate_target(target));
      if (const std::string refusal = check_rack_reserve(*racks, target, get_granted_target(*pool)); !refusal.empty())
        co_return absl::ResourceExhaustedError(refusal);
    }
  }
  co_return absl::OkStatus();
}

Task<Result<proto::PoolTarget>> AdminClient::assess_and_set_pool_target(std::string pool_name, TargetChange change,
                                                                        std::string* warning) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await check_target_change(pool_name, change));
  co_return co_await set_pool_target(std::move(pool_name), std::move(change), warning);
}

Task<Result<TargetAssessment>> AdminClient::assess_pool_target(std::string pool_name, TargetChange change) {
  change.set_is_dry_run(change.ByteSizeLong() > 0);
  const Result<proto::PoolTarget> target = co_await assess_and_set_pool_target(pool_name, change);
  FEDPOOL_CO_RETURN_IF_ERROR(target.status());
  const Result<proto::PoolStatus> pool = co_await get_pool(pool_name, /*has_volumes=*/false);
  FEDPOOL_CO_RETURN_IF_ERROR(pool.status());
  const Result<std::vector<proto::RackSummary>> racks = co_await list_recent_racks();
  FEDPOOL_CO_RETURN_IF_ERROR(racks.status());
  const auto addition = make_addition(get_granted_target(*pool), *target, sum_racks(*racks).write_surcharge());
  if (!addition) co_return TargetAssessment{*target};
  proto::CreatePoolRequest request;
  request.set_request_id(runtime_.get_random().draw_id<uint64_t>());
  request.set_name(pool_name);
  *request.mutable_target() = *addition;
  request.set_is_dry_run(true);
  const Status status = co_await send_pool_creation(request, nullptr);
  if (absl::IsResourceExhausted(status)) {
    co_return absl::ResourceExhaustedError(
        fmt::format("the pool would be degraded, because the change adds as much as a pool of {} and {} IOPS: {}",
                    format_size(addition->capacity_bytes()), format_count(addition->iops()), get_message(status)));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  const ClusterStatus fleet = co_await add_existing_pools(*this, *racks, /*is_required=*/true);
  co_return TargetAssessment{*target, check_rack_headroom(fleet, *addition)};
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
