#include "traffic/pool_traffic.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

namespace fedpool::traffic {
namespace {

// Without a manager, the demand may move to a gateway with a small share. The servers enforce the grants by themselves,
// so that of the budget expires soon. That of a limit outlasts an election.
constexpr Duration kBudgetShareLifetime = 3s;
constexpr Duration kLimitShareLifetime = 15s;
constexpr Duration kMinEarlyReportInterval = 100ms;

// The limits are 0 if there is none, and so is the result.
double compute_local_rate(uint64_t volume_limit, uint64_t pool_limit, size_t volume_count) {
  const auto volume_rate = static_cast<double>(volume_limit);
  const double pool_rate = static_cast<double>(pool_limit) / static_cast<double>(std::max<size_t>(1, volume_count));
  return volume_limit > 0 && pool_limit > 0 ? std::min(volume_rate, pool_rate) : volume_rate + pool_rate;
}

}  // namespace

PoolTraffic::PoolTraffic(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, const BudgetRegistry& budgets,
                         GatewayStages stages, PoolId pool_id, TrafficReporter::Sender send_report)
    : runtime_(runtime),
      budget_(budgets.acquire_value(pool_id)),
      early_report_timer_(runtime,
                          [this] {
                            next_early_report_time_ = runtime_.get_time() + kMinEarlyReportInterval;
                            get_reporter().request_prompt_report();
                          }),
      send_report_(std::move(send_report)),
      tracker_(runtime, round_trip, std::move(stages), std::bind_front(&PoolTraffic::exchange_report, this)) {}

void PoolTraffic::apply_layout(const proto::PoolLayout& layout) {
  budget_.set_target(layout.target());
  max_iops_ = layout.target().max_iops();
  max_bandwidth_ = layout.target().max_bandwidth();
  tracker_.apply_layout(layout);
}

PoolTraffic::VolumeState::VolumeState(PoolTraffic& pool, VolumeId volume_id)
    : budget(pool.runtime_, pool.budget_, volume_id),
      limiter(pool.runtime_, std::bind_front(&PoolTraffic::request_early_report, &pool)) {}

std::shared_ptr<PoolTraffic::VolumeState> PoolTraffic::acquire_volume(VolumeId volume_id) {
  std::shared_ptr<VolumeState> volume = volumes_[volume_id].lock();
  if (volume) return volume;
  volumes_[volume_id] = volume = std::make_shared<VolumeState>(*this, volume_id);
  apply_local_limits(*volume);
  return volume;
}

Task<TrafficReporter::Receipt> PoolTraffic::exchange_report(proto::ReportTrafficRequest report) {
  const VolumeList volumes = add_demands(report);
  const uint64_t sequence = report.sequence();
  TrafficReporter::Receipt receipt = co_await send_report_(std::move(report));
  if (!receipt) {
    expire_shares();
  } else if (sequence > applied_sequence_) {
    applied_sequence_ = sequence;
    if (receipt->has_write_surcharge()) budget_.set_write_surcharge(receipt->write_surcharge());
    apply_shares(volumes, *receipt);
  }
  co_return receipt;
}

PoolTraffic::VolumeList PoolTraffic::add_demands(proto::ReportTrafficRequest& report) {
  std::erase_if(volumes_, [](const auto& entry) { return entry.second.expired(); });
  VolumeList listed_volumes;
  for (const auto& [volume_id, entry] : volumes_) {
    const std::shared_ptr<VolumeState> volume = entry.lock();
    proto::VolumeDemand demand;
    volume->budget.take_demand(demand);
    volume->limiter.take_demand(demand);
    const bool has_demand = demand.ByteSizeLong() > 0;
    if (has_demand || report.connection_counts().contains(to_number(volume_id))) listed_volumes.push_back(volume);
    if (!has_demand) continue;
    demand.set_volume_id(to_number(volume_id));
    *report.add_demands() = std::move(demand);
  }
  active_volume_count_ = report.demands_size();
  // A throttled volume may complete no request for long.
  if (!report.demands().empty()) get_reporter().resume_reports();
  return listed_volumes;
}

void PoolTraffic::apply_shares(const VolumeList& volumes, const proto::ReportTrafficRequest::Response& response) {
  absl::flat_hash_map<VolumeId, const proto::VolumeShare*> shares;
  for (const proto::VolumeShare& share : response.shares()) shares[VolumeId{share.volume_id()}] = &share;
  for (const std::weak_ptr<VolumeState>& entry : volumes) {
    const std::shared_ptr<VolumeState> volume = entry.lock();
    if (!volume) continue;
    const auto found = shares.find(volume->budget.get_volume_id());
    const proto::VolumeShare& share = found != shares.end() ? *found->second : proto::VolumeShare::default_instance();
    volume->share_time = runtime_.get_time();
    volume->max_iops = share.requests().volume_limit();
    volume->max_bandwidth = share.bytes().volume_limit();
    volume->budget.set_share(share.budget_units_per_second());
    volume->limiter.set_rates(share.requests().rate(), share.bytes().rate());
  }
}

void PoolTraffic::expire_shares() {
  const TimePoint now = runtime_.get_time();
  for (const auto& [volume_id, entry] : volumes_) {
    const std::shared_ptr<VolumeState> volume = entry.lock();
    if (!volume) continue;
    const TimePoint share_time = volume->share_time.value_or(TimePoint::min());
    if (now > share_time + kBudgetShareLifetime) volume->budget.set_share(0);
    if (now > share_time + kLimitShareLifetime) apply_local_limits(*volume);
  }
}

void PoolTraffic::apply_local_limits(VolumeState& volume) const {
  volume.limiter.set_rates(compute_local_rate(volume.max_iops, max_iops_, active_volume_count_),
                           compute_local_rate(volume.max_bandwidth, max_bandwidth_, active_volume_count_));
}

void PoolTraffic::request_early_report() {
  if (!early_report_timer_.is_pending())
    early_report_timer_.start_at(std::max(runtime_.get_time(), next_early_report_time_));
}

void VolumeTraffic::apply_layout(const proto::VolumeLayout& volume) {
  if (state_->share_time) return;
  state_->max_iops = volume.max_iops();
  state_->max_bandwidth = volume.max_bandwidth();
  pool_.apply_local_limits(*state_);
}

}  // namespace fedpool::traffic
