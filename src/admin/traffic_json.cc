// The JSON documents that describe tenant traffic.

#include <cmath>

#include "admin/json_views.h"
#include "pool/state/late_requests.h"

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

Json make_json(const proto::LateRequests& late) {
  Json causes = Json::array();
  const auto get_key = [](int kind) { return std::string(pool::kSourceKindNames[kind]) + "s"; };
  for (const proto::LateCause cause : pool::list_late_causes(late)) {
    Json element = {{"cause", pool::kLateCauseNames[cause]}, {"count", late.counts(cause)}};
    for (int kind = 0; kind < proto::LateSource::Kind_ARRAYSIZE; ++kind) element[get_key(kind)] = Json::array();
    for (const proto::LateSource& source : late.sources()) {
      if (source.cause() == cause)
        element[get_key(source.kind())].push_back({{"name", source.name()}, {"count", source.count()}});
    }
    causes.push_back(std::move(element));
  }
  return causes;
}

Json make_json(const VolumeUsage& usage) {
  Json document = make_json(usage.volume);
  document["labels"] = make_json(usage.volume.labels);
  document["used_bytes"] = usage.used_bytes ? Json(*usage.used_bytes) : Json();
  const proto::VolumeUsage requests = usage.requests.value_or(proto::VolumeUsage());
  const Json counts = {{"read_count", requests.read_count()},
                       {"write_count", requests.write_count()},
                       {"read_bytes", requests.read_bytes()},
                       {"written_bytes", requests.written_bytes()},
                       {"p99_ms", make_milliseconds(requests.p99_us())}};
  for (const auto& [key, value] : counts.items()) document[key] = usage.requests ? value : Json();
  return document;
}

Json make_json(const GatewayInfo& gateway) {
  return {{"name", gateway.name},
          {"host", gateway.host},
          {"contact_age_ms", gateway.contact_age_ms},
          {"connection_count", gateway.connection_count},
          {"pools", gateway.pool_names}};
}

Json make_json(const traffic::GatewayStages& stages) {
  Json pools = Json::array();
  for (const auto& [pool_name, histogram] : stages.get_histograms()) {
    pools.push_back(
        {{"pool", pool_name}, {"read", make_histogram(histogram.reads)}, {"write", make_histogram(histogram.writes)}});
  }
  return pools;
}

}  // namespace fedpool::admin
