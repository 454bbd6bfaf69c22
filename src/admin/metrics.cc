#include "admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "admin/fleet_summary.h"
#include "admin/json_views.h"
#include "base/server_ref.h"
#include "pool/snapshots/snapshot_space.h"
#include "pool/state/late_requests.h"
#include "pool/state/slo_history.h"

namespace fedpool::admin {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  // A name that ends in "_total" is a counter, and any other is a gauge.
  void add_sample(std::string_view name, const char* help, const Labels& labels, double value) {
    using enum prometheus::MetricType;
    get_family(name, help, name.ends_with("_total") ? Counter : Gauge)
        .metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
  }

  void add_histogram(std::string_view name, const char* help, const Labels& labels,
                     prometheus::ClientMetric::Histogram histogram) {
    get_family(name, help, prometheus::MetricType::Histogram)
        .metric.push_back({.label = labels, .histogram = std::move(histogram)});
  }

  [[nodiscard]] std::string serialize_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::MetricFamily& get_family(std::string_view name, const char* help, prometheus::MetricType type) {
    const auto [entry, is_new] = index_by_name_.emplace(name, families_.size());
    if (is_new) families_.push_back({.name = "fedpool_" + std::string(name), .help = help, .type = type});
    return families_[entry->second];
  }

  std::map<std::string_view, size_t> index_by_name_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_rack_metrics(MetricSet& metrics, const proto::RackSummary& rack) {
  const Labels labels{{"rack", rack.rack()}};
  for (const auto& [state, count] : count_servers_by_state(rack)) {
    metrics.add_sample("rack_servers", "Servers by state.", {labels[0], {"state", state}}, count);
  }
  metrics.add_sample("rack_advertised_bytes", "Capacity of the servers that are not down.", labels,
                     rack.advertised_capacity_bytes());
  metrics.add_sample("rack_granted_bytes", "Capacity granted to pools.", labels, rack.granted_capacity_bytes());
  metrics.add_sample("rack_used_bytes", "Stored tenant data, counting every copy.", labels, rack.used_bytes());
  metrics.add_sample("rack_advertised_iops", "IOPS of the servers that are not down.", labels, rack.advertised_iops());
  metrics.add_sample("rack_granted_iops", "IOPS granted to pools.", labels, rack.granted_iops());
}

void add_slo_metrics(MetricSet& metrics, const Labels& labels, const proto::SloTotals& totals) {
  for (const auto& [result, count] :
       {std::pair("met", totals.met_count()), std::pair("missed", totals.missed_count())}) {
    metrics.add_sample("pool_slo_windows_total", "10 s windows with traffic.", {labels[0], {"result", result}}, count);
  }
  for (const auto& [type, count] : {std::pair("read", totals.read_count()), std::pair("write", totals.write_count())}) {
    metrics.add_sample("pool_requests_total", "Tenant requests.", {labels[0], {"type", type}}, count);
  }
  metrics.add_sample("pool_request_errors_total", "Tenant requests that failed.", labels, totals.error_count());
  for (int cause = 0; cause < proto::LateCause_ARRAYSIZE; ++cause) {
    metrics.add_sample("pool_late_requests_total", "Requests within the budget that exceeded the target.",
                       {labels[0], {"cause", pool::kLateCauseNames[cause]}},
                       pool::get_late_count(totals.late_counts(), cause));
  }
  prometheus::ClientMetric::Histogram histogram{.sample_sum = totals.latency_sum_us() / 1e6};
  for (int index = 0; index < pool::kLatencyBucketCount; ++index) {
    if (index < totals.latency_counts_size()) histogram.sample_count += totals.latency_counts(index);
    histogram.bucket.push_back({histogram.sample_count, std::ldexp(1e-6, pool::kFirstLatencyExponent + index)});
  }
  histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  metrics.add_histogram("pool_request_duration_seconds", "Latency of tenant requests in the gateways.", labels,
                        std::move(histogram));
}

void add_snapshot_metrics(MetricSet& metrics, const Labels& labels, const proto::PoolStatus& pool) {
  if (pool.snapshot_count() == 0 && pool.snapshot_granted_bytes() == 0) return;
  metrics.add_sample("pool_snapshots", "Snapshots in any state.", labels, pool.snapshot_count());
  metrics.add_sample("pool_snapshot_limit_bytes", "Snapshot limit of the target.", labels,
                     pool::get_snapshot_limit(pool.target()));
  metrics.add_sample("pool_snapshot_granted_bytes", "Space granted for snapshots, counted once.", labels,
                     pool.snapshot_granted_bytes());
  if (has_used_bytes(pool))
    metrics.add_sample("pool_snapshot_used_bytes", "Data that only snapshots have, counted once.", labels,
                       pool.snapshot_used_bytes());
}

void add_pool_metrics(MetricSet& metrics, const proto::PoolStatus& pool) {
  const Labels labels{{"pool", pool.name()}};
  const proto::PoolTarget& target = pool.target();
  for (const proto::PoolState state : kPoolStates) {
    metrics.add_sample("pool_state", "1 for the current state, otherwise 0.",
                       {labels[0], {"state", get_state_name(state)}}, pool.state() == state);
  }
  metrics.add_sample("pool_target_bytes", "Capacity of the target.", labels, target.capacity_bytes());
  metrics.add_sample("pool_target_iops", "IOPS of the target.", labels, target.iops());
  metrics.add_sample("pool_target_latency_seconds", "p99 latency of the target.", labels, target.p99_us() / 1e6);
  metrics.add_sample("pool_target_copies", "Copies of the target.", labels, target.copies());
  if (!is_from_voter(pool)) return;
  metrics.add_sample("pool_unwritable_shards", "Shards that accept no writes.", labels, pool.unwritable_shard_count());
  // The counters of another voter or of a deposed manager may be older than those of the previous scrape, and
  // Prometheus would take the decrease for a reset.
  if (pool.is_confirmed()) {
    metrics.add_sample("pool_moves_total", "Completed replica moves.", labels, pool.counters().completed_move_count());
    metrics.add_sample("pool_moved_bytes_total", "Data copied by replica moves.", labels,
                       pool.counters().moved_bytes());
    add_slo_metrics(metrics, labels, pool.slo());
  }
  // Only a manager measures the remaining gauges.
  if (pool.manager().empty()) return;
  if (has_used_bytes(pool))
    metrics.add_sample("pool_used_bytes", "Stored tenant data, counted once.", labels, pool.used_bytes());
  add_snapshot_metrics(metrics, labels, pool);
  metrics.add_sample("pool_delivered_iops", "Recent I/O units per second.", labels, pool.delivered_iops());
  metrics.add_sample("pool_delivered_latency_seconds", "Recent p99 latency; 0 without traffic.", labels,
                     pool.delivered_p99_us() / 1e6);
  for (const proto::LateSource& source : pool.late_requests().sources()) {
    metrics.add_sample("pool_recent_late_requests", "Late requests of the last 30 s, for the 3 most frequent names.",
                       {labels[0],
                        {"cause", pool::kLateCauseNames[source.cause()]},
                        {"kind", pool::kSourceKindNames[source.kind()]},
                        {"name", source.name()}},
                       source.count());
  }
  metrics.add_sample("pool_min_copies", "Fewest complete, reachable copies of any shard.", labels,
                     pool.min_copy_count());
  metrics.add_sample("pool_moves_in_progress", "Replica moves in progress.", labels, pool.move_count());
}

void add_server_metrics(MetricSet& metrics, const proto::ServerRecord& record, bool has_duplicate_name) {
  // Prometheus drops a series whose labels equal those of another.
  const std::string suffix = has_duplicate_name ? "/" + format_server_id(record.server()) : "";
  const Labels labels{{"server", record.server().name() + suffix}, {"rack", record.server().rack()}};
  const proto::ServerOffer& offer = record.offer();
  metrics.add_sample("server_state", "1, labelled with the current state.",
                     {labels[0], labels[1], {"state", std::string(membership::get_state_name(record))}}, 1);
  metrics.add_sample("server_advertised_bytes", "Capacity of the server.", labels, offer.advertised_capacity_bytes());
  metrics.add_sample("server_granted_bytes", "Capacity granted to pools.", labels, offer.granted_capacity_bytes());
  metrics.add_sample("server_used_bytes", "Stored tenant data.", labels, offer.used_bytes());
  metrics.add_sample("server_advertised_iops", "IOPS of the server.", labels, offer.advertised_iops());
  metrics.add_sample("server_granted_iops", "IOPS granted to pools.", labels, offer.granted_iops());
  metrics.add_sample("server_scrub_progress_ratio", "Part of the data that the running scrub pass has read.", labels,
                     offer.scrub_percent() / 100.0);
  metrics.add_sample("server_scrub_completion_timestamp_seconds", "End of the last scrub pass, or 0.", labels,
                     offer.scrub_completion_time_s());
  metrics.add_sample("server_longest_step_seconds", "Longest recent event loop step.", labels,
                     offer.longest_step_ms() / 1e3);
  metrics.add_sample("server_longest_step_cpu_seconds", "Most CPU time of a recent event loop step.", labels,
                     offer.longest_step_cpu_ms() / 1e3);
}

void add_stage_metrics(MetricSet& metrics, const Labels& labels, const traffic::StageHistogram::Buckets& buckets) {
  traffic::StageTotals totals;
  for (const traffic::StageTotals& bucket : buckets) totals.add_totals(bucket);
  metrics.add_sample("gateway_requests_total", "Tenant requests of this gateway.", labels, totals.request_count);
  for (size_t index = 0; index < totals.times.size(); ++index) {
    metrics.add_sample("gateway_request_stage_seconds_total", "Latency of those requests, by stage.",
                       {labels[0], labels[1], {"stage", traffic::kStageNames[index]}}, to_seconds(totals.times[index]));
  }
}

}  // namespace

std::string format_metrics(const traffic::GatewayStages& stages) {
  MetricSet metrics;
  for (const auto& [pool_name, histogram] : stages.get_histograms()) {
    add_stage_metrics(metrics, {{"pool", pool_name}, {"type", "read"}}, histogram.reads);
    add_stage_metrics(metrics, {{"pool", pool_name}, {"type", "write"}}, histogram.writes);
  }
  return metrics.serialize_text();
}

std::string format_metrics(const ClusterStatus& status, Duration age) {
  MetricSet metrics;
  metrics.add_sample("status_age_seconds", "Time since the gateway asked for these values.", {}, to_seconds(age));
  metrics.add_sample("pool_list_outdated", "1 if the directory does not answer.", {}, status.is_pool_list_outdated);
  if (const RackLossAssessment assessment = assess_rack_loss(status); !assessment.is_unknown) {
    metrics.add_sample("largest_rack_loss_absorbable",
                       "1 if all copies could be restored after losing the largest rack.", {},
                       assessment.shortfalls.empty());
  }
  for (const proto::RackSummary& rack : status.racks) add_rack_metrics(metrics, rack);
  for (const proto::PoolStatus& pool : status.pools) add_pool_metrics(metrics, pool);
  return metrics.serialize_text();
}

std::string format_metrics(const std::vector<proto::ServerRecord>& servers) {
  MetricSet metrics;
  const std::set<std::string> duplicate_names = find_duplicate_names(servers);
  metrics.add_sample("duplicate_server_names", "Names that several running servers have.", {}, duplicate_names.size());
  for (const proto::ServerRecord& record : servers) {
    add_server_metrics(metrics, record, duplicate_names.contains(record.server().name()));
  }
  return metrics.serialize_text();
}

}  // namespace fedpool::admin
