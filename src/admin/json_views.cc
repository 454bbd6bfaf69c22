#include "admin/json_views.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include "admin/fleet_summary.h"
#include "base/server_ref.h"
#include "pool/snapshots/snapshot_space.h"
#include "shaper/write_cost.h"

namespace fedpool::admin {
namespace {

template <typename Range, typename Function = std::identity>
Json make_array(const Range& elements, Function make_element = {}) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(std::invoke(make_element, element));
  return array;
}

Json make_resources(uint64_t capacity_bytes, uint64_t iops) {
  return {{"capacity_bytes", capacity_bytes}, {"iops", iops}};
}

Json make_state_counts(const StateCounts& counts) { return Json::object_t(counts.begin(), counts.end()); }

Json make_rack_totals(const proto::RackSummary& rack) {
  return {{"server_counts", make_state_counts(count_servers_by_state(rack))},
          {"maintenance_count", rack.maintenance_count()},
          {"no_host_record_count", rack.no_host_record_count()},
          {"advertised", make_resources(rack.advertised_capacity_bytes(), rack.advertised_iops())},
          {"usable", make_resources(get_usable_bytes(rack), get_usable_iops(rack))},
          {"granted", make_resources(rack.granted_capacity_bytes(), rack.granted_iops())},
          {"used_bytes", rack.used_bytes()}};
}

Json make_counters(const proto::PoolCounters& counters) {
  return {{"started_move_count", counters.started_move_count()},
          {"completed_move_count", counters.completed_move_count()},
          {"cancelled_move_count", counters.cancelled_move_count()},
          {"moved_bytes", counters.moved_bytes()},
          {"rejected_award_count", counters.rejected_award_count()},
          {"unused_grant_count", counters.unused_grant_count()},
          {"max_repair_grant_ms", counters.max_repair_grant_ms()}};
}

Json add_limits(Json document, uint64_t max_iops, uint64_t max_bandwidth) {
  if (max_iops > 0) document["max_iops"] = max_iops;
  if (max_bandwidth > 0) document["max_bandwidth"] = max_bandwidth;
  return document;
}

}  // namespace

Json make_milliseconds(uint64_t microseconds) {
  return microseconds % 1000 == 0 ? Json(microseconds / 1000) : Json(static_cast<double>(microseconds) / 1000);
}

Json make_json(const pool::LabelList& labels) {
  Json document = Json::object();
  for (const proto::Label& label : labels) document[label.key()] = label.value();
  return document;
}

Json make_json(const DrainAssessment& assessment) {
  return {{"servers", assessment.server_names},
          {"pools", assessment.pool_names},
          {"grant_count", assessment.grant_count},
          {"used_bytes", assessment.used_bytes},
          {"shortfalls", assessment.shortfalls},
          {"warning", assessment.warning.empty() ? Json() : Json(assessment.warning)}};
}

Json make_json(const proto::ServerRecord& record) {
  const proto::ServerOffer& offer = record.offer();
  const bool has_version = !offer.release().empty();
  const Json protocol_versions = {{"min", offer.min_protocol_version()}, {"max", offer.max_protocol_version()}};
  return {{"name", record.server().name()},
          {"rack", record.server().rack()},
          {"host", offer.host().empty() ? Json() : Json(offer.host())},
          {"state", membership::get_state_name(record)},
          {"disk", membership::get_condition_name(offer.disk_condition())},
          {"has_host_record", !offer.lacks_host_record()},
          {"maintenance_ms", record.maintenance_ms()},
          {"address", record.server().address()},
          {"id", format_server_id(record.server())},
          {"advertised", make_resources(offer.advertised_capacity_bytes(), offer.advertised_iops())},
          {"granted", make_resources(offer.granted_capacity_bytes(), offer.granted_iops())},
          {"write_cost", std::round(100 * (1 + offer.write_surcharge())) / 100},
          {"link_bytes_per_second", offer.link_rate() != 0 ? Json(offer.link_rate()) : Json()},
          {"granted_link_bytes_per_second", offer.granted_link_rate()},
          {"used_bytes", offer.used_bytes()},
          {"latency_ms", make_milliseconds(offer.latency_us())},
          {"scrub_percent", offer.scrub_percent()},
          {"scrub_completion_time_s",
           offer.scrub_completion_time_s() != 0 ? Json(offer.scrub_completion_time_s()) : Json()},
          {"release", has_version ? Json(offer.release()) : Json()},
          {"protocol_versions", has_version ? protocol_versions : Json()}};
}

Json make_json(const DrainStatus& status) {
  const auto make_pool = [](const proto::DrainingPool& pool) -> Json {
    return {{"name", pool.pool_name()},
            {"grant_count", pool.grant_count()},
            {"used_bytes", pool.used_bytes()},
            {"blocked_reason", pool.blocked_reason().empty() ? Json() : Json(pool.blocked_reason())}};
  };
  return {
      {"draining", status.is_draining()},
      {"drained", status.is_drained()},
      {"pools", make_array(status.pools(), make_pool)},
      {"voter_count", status.group_count()},
      {"voter_blocked_reason", status.voter_blocked_reason().empty() ? Json() : Json(status.voter_blocked_reason())}};
}

Json make_json(const proto::PoolTarget& target) {
  Json document = add_limits({{"capacity_bytes", target.capacity_bytes()},
                              {"iops", target.iops()},
                              {"p99_ms", make_milliseconds(target.p99_us())},
                              {"copies", target.copies()},
                              {"write_percent", target.write_percent()},
                              {"request_bytes", shaper::get_request_bytes(target.request_bytes())}},
                             target.max_iops(), target.max_bandwidth());
  if (target.snapshot_limit_bytes() != 0) document["snapshot_limit_bytes"] = target.snapshot_limit_bytes();
  if (target.is_encrypted()) document["encrypt"] = true;
  return document;
}

Json make_json(const proto::MoveStatus& move) {
  return {{"shard_index", move.shard_index()},
          {"sources", make_array(move.sources())},
          {"destinations", make_array(move.destinations())},
          {"reason", move.reason()},
          {"copied_bytes", move.copied_bytes()},
          {"remaining_bytes", move.remaining_bytes()},
          {"remaining_ms", move.remaining_ms() == 0 ? Json() : Json(move.remaining_ms())}};
}

Json make_json(const proto::PoolStatus& pool, PoolDetail detail) {
  const auto make_volume = [&](const proto::VolumeStatus& volume) {
    Json entry = make_json(make_volume_info(pool, volume));
    if (volume.is_blocked()) entry["is_blocked"] = true;
    return entry;
  };
  Json document = {{"name", pool.name()},
                   {"state", get_state_name(pool.state())},
                   {"reasons", make_array(pool.reasons())},
                   {"warnings", make_array(pool.warnings())},
                   {"manager", pool.manager().empty() ? Json() : Json(pool.manager())},
                   {"members", make_array(pool.members())},
                   {"standbys", make_array(pool.standbys())},
                   {"voters", make_array(pool.voters(), &proto::ServerRef::name)},
                   {"labels", make_json(pool.labels())},
                   {"target", make_json(pool.target())},
                   {"granted", make_resources(pool.granted_bytes(), pool.granted_iops())},
                   {"delivered",
                    {{"iops", std::llround(pool.delivered_iops())},
                     {"p99_ms", make_milliseconds(pool.delivered_p99_us())},
                     {"is_waiting", is_waiting(pool)}}},
                   {"late_requests", make_json(pool.late_requests())},
                   {"used_bytes", pool.used_bytes()},
                   {"snapshots",
                    {{"count", pool.snapshot_count()},
                     {"used_bytes", has_used_bytes(pool) ? Json(pool.snapshot_used_bytes()) : Json()},
                     {"granted_bytes", pool.snapshot_granted_bytes()},
                     {"limit_bytes", pool::get_snapshot_limit(pool.target())}}},
                   {"volumes", make_array(pool.volumes(), make_volume)},
                   {"shard_count", pool.shard_count()},
                   {"min_copy_count", pool.min_copy_count()},
                   {"move_count", pool.move_count()},
                   {"moves", make_array(pool.moves(), [](const proto::MoveStatus& move) { return make_json(move); })},
                   {"counters", make_counters(pool.counters())}};
  if (pool.manager().empty()) {
    for (const char* key : {"delivered", "late_requests", "min_copy_count", "move_count", "moves"})
      document[key] = nullptr;
  }
  if (!has_used_bytes(pool)) document["used_bytes"] = nullptr;
  if (!is_from_voter(pool)) {
    for (const char* key : {"labels", "standbys", "granted", "snapshots", "volumes", "shard_count", "counters"})
      document[key] = nullptr;
  }
  if (detail != PoolDetail::kFull) {
    for (const char* key : {"members", "standbys", "voters", "volumes", "counters"}) document.erase(key);
  }
  return document;
}

Json make_json(const proto::PoolEvent& event) {
  const auto make_bid = [](const proto::EventBid& bid) -> Json {
    return {{"server", bid.server_name()}, {"price", bid.price()}, {"won", bid.is_winner()}};
  };
  return {{"sequence", event.sequence()},
          {"time", format_event_time(event)},
          {"kind", event.kind()},
          {"message", event.message()},
          {"bids", make_array(event.bids(), make_bid)}};
}

Json make_json(const proto::VolumeRollback& rollback) {
  Json document{{"snapshot", rollback.snapshot_name()}, {"state", format_rollback_state(rollback)}};
  if (!rollback.refused_gateways().empty()) document["refused_gateways"] = rollback.refused_gateways();
  return document;
}

Json make_json(const VolumeInfo& volume) {
  Json document = add_limits({{"name", volume.pool_name + "/" + volume.volume_name},
                              {"pool", volume.pool_name},
                              {"volume", volume.volume_name},
                              {"export", volume.export_name},
                              {"size_bytes", volume.size_bytes}},
                             volume.max_iops, volume.max_bandwidth);
  if (!volume.labels.empty()) document["labels"] = make_json(volume.labels);
  if (volume.source) {
    if (!volume.source->volume_name().empty()) document["source"] = format_source_name(volume);
    document["source_state"] = format_source_state(volume);
  }
  if (volume.rollback) document["rollback"] = make_json(*volume.rollback);
  if (const auto& exclusive = volume.exclusive) {
    document["exclusive"] = true;
    document["holder"] = exclusive->holder().empty() ? Json() : Json(exclusive->holder());
    document["released_gateways"] = exclusive->released_gateways();
  }
  if (const auto& retention = volume.retention) {
    document["retention"] = {{"deletion_time", format_unix_seconds(retention->deletion_unix_ms() / 1000)},
                             {"remaining_s", divide_rounding_up(retention->remaining_ms(), 1000)}};
  }
  return document;
}

std::string get_key_state_name(const encryption::KeyInfo& key) {
  return std::array{"unknown", "in_use", "leftover", "destroyed"}.at(to_number(key.state));
}

Json make_json(const encryption::KeyInfo& key) {
  return {{"id", key.key_id},
          {"state", get_key_state_name(key)},
          {"pool", key.pool_name.empty() ? Json() : Json(key.pool_name)},
          {"reason", key.reason.empty() ? Json() : Json(key.reason)}};
}

Json make_json(const VolumeDetails& details) {
  const auto make_attachment = [](const proto::Attachment& attachment) -> Json {
    return {{"gateway", attachment.gateway_name()},
            {"address", attachment.address()},
            {"connection_count", attachment.connection_count()},
            {"report_age_ms", attachment.report_age_ms()}};
  };
  Json document = make_json(static_cast<const VolumeUsage&>(details));
  document["shard_count"] = details.shard_count;
  document["attachments"] = details.attachments ? make_array(*details.attachments, make_attachment) : Json();
  return document;
}

std::string get_snapshot_state_name(const proto::VolumeSnapshot& record) {
  if (record.state() == proto::VolumeSnapshot::READY && record.is_damaged()) return "damaged";
  return absl::AsciiStrToLower(proto::VolumeSnapshot::State_Name(record.state()));
}

Json make_json(const SnapshotInfo& snapshot) {
  const auto& [name, record] = snapshot;
  return {{"name", name.to_short_string()},
          {"pool", name.pool_name},
          {"volume", name.volume_name},
          {"snapshot", name.snapshot_name},
          {"export", name.to_string()},
          {"size_bytes", record.size_bytes()},
          {"time", format_unix_seconds(record.unix_time_ms() / 1000)},
          {"state", get_snapshot_state_name(record)},
          {"is_expendable", record.is_expendable()},
          {"is_held", record.is_held()}};
}

Json make_json(const SloReport& report) {
  const auto make_miss = [](const proto::SloPeriod& period) -> Json {
    return {{"start", format_unix_seconds(period.start_s())},
            {"end", format_unix_seconds(period.end_s())},
            {"windows_missed", period.missed_count()},
            {"causes", list_cause_names(period.causes())},
            {"late_requests", make_json(period.late_requests())}};
  };
  const std::optional<double> attainment = report.get_attainment();
  return {{"since", format_unix_seconds(report.total.start_s())},
          {"windows_met", report.total.met_count()},
          {"windows_missed", report.total.missed_count()},
          {"attainment", attainment ? Json(*attainment) : Json()},
          {"late_requests", make_json(report.total.late_requests())},
          {"misses", make_array(report.misses, make_miss)}};
}

Json make_json(const proto::PoolCredential& credential) {
  return {{"identity", credential.identity()}, {"key", absl::BytesToHexString(credential.key())}};
}

Json make_json(const GatewayCredential& credential) { return {{"credential", credential.text}}; }

Json make_json(const GatewayRevocation& revocation) {
  return {{"closed_link_count", revocation.closed_link_count}, {"silent_servers", revocation.silent_servers}};
}

Json make_json(const ClusterStatus& status) { return make_json(status, status.pools, PoolDetail::kFull); }

Json make_json(const ClusterStatus& status, std::span<const proto::PoolStatus> pools, PoolDetail detail) {
  Json document = {{"state", get_state_name(get_cluster_state(status))}};
  document.update(make_rack_totals(sum_racks(status.racks)));
  document["sold_iops"] = {{"nominal", sum_sold_iops(status, 0)},
                           {"true", sum_sold_iops(status, compute_true_write_surcharge(status))}};
  document["pool_counts"] = make_state_counts(count_pools_by_state(status.pools));
  const RackLossAssessment assessment = assess_rack_loss(status);
  document["largest_rack_loss"] = {{"rack", assessment.rack},
                                   {"absorbable", assessment.is_unknown ? Json() : Json(assessment.shortfalls.empty())},
                                   {"shortfalls", assessment.shortfalls}};
  document["racks"] = make_array(status.racks, [](const proto::RackSummary& rack) {
    Json element = {{"name", rack.rack()}};
    element.update(make_rack_totals(rack));
    return element;
  });
  document["is_pool_list_outdated"] = status.is_pool_list_outdated;
  document["pools"] = make_array(pools, [&](const proto::PoolStatus& pool) { return make_json(pool, detail); });
  return document;
}

std::string format_unix_seconds(uint64_t time_s) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(static_cast<int64_t>(time_s)),
                          absl::UTCTimeZone());
}

std::string format_event_time(const proto::PoolEvent& event) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(static_cast<int64_t>(event.unix_time_ms())),
                          absl::UTCTimeZone());
}

std::string serialize_json(const Json& document) {
  return document.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace fedpool::admin
