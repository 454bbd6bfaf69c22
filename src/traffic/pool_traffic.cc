#include "traffic/pool_traffic.h"

#include <functional>

namespace fedpool::traffic {

PoolTraffic::PoolTraffic(Runtime& runtime, const rpc::RoundTripEstimator& round_trip, const BudgetRegistry& budgets,
                         GatewayStages stages, PoolId pool_id, TrafficReporter::Sender send_report)
    : budget_(runtime, budgets.acquire_value(pool_id)),
      send_report_(std::move(send_report)),
      tracker_(runtime, round_trip, std::move(stages), std::bind_front(&PoolTraffic::exchange_report, this)) {}

void PoolTraffic::apply_layout(const proto::PoolLayout& layout) {
  budget_.set_target(layout.target());
  tracker_.apply_layout(layout);
}

Task<TrafficReporter::Receipt> PoolTraffic::exchange_report(proto::ReportTrafficRequest report) {
  TrafficReporter::Receipt receipt = co_await send_report_(std::move(report));
  if (receipt && receipt->has_write_surcharge()) budget_.set_write_surcharge(receipt->write_surcharge());
  co_return receipt;
}

}  // namespace fedpool::traffic
