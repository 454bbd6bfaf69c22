// The JSON documents that describe tenant traffic.

#include <cmath>

#include "admin/json_views.h"

namespace fedpool::admin {
namespace {

Json make_totals(const traffic::StageTotals& totals) {
  Json seconds = Json::object();
  for (size_t index = 0; index < totals.times.size(); ++index) {
    seconds[traffic::kStageNames[index]] = to_seconds(totals.times[index]);
  }
  return {{"request_count", totals.request_count}, {"stage_seconds", seconds}};
}

Json make_histogram(const traffic::StageHistogram::Buckets& buckets) {
  traffic::StageTotals totals;
  Json elements = Json::array();
  for (int index = 0; index < std::ssize(buckets); ++index) {
    if (buckets[index].request_count == 0) continue;
    totals.add_totals(buckets[index]);
    const double limit_ms = std::ldexp(1e-3, traffic::StageHistogram::kFirstExponent + index);
    elements.push_back({{"below_ms", index + 1 < std::ssize(buckets) ? Json(limit_ms) : Json()}});
    elements.back().update(make_totals(buckets[index]));
  }
  Json document = make_totals(totals);
  document["buckets"] = std::move(elements);
  return document;
}

}  // namespace

Json make_json(const traffic::GatewayStages& stages) {
  Json pools = Json::array();
  for (const auto& [pool_name, histogram] : stages.get_histograms()) {
    pools.push_back(
        {{"pool", pool_name}, {"read", make_histogram(histogram.reads)}, {"write", make_histogram(histogram.writes)}});
  }
  return pools;
}

}  // namespace fedpool::admin
