#pragma once

// The JSON documents of `--json` and of the HTTP API. resources/openapi.yaml has their schemas.

#include <nlohmann/json.hpp>
#include <span>

#include "admin/admin_client.h"
#include "traffic/stage_totals.h"

namespace fedpool::admin {

using Json = nlohmann::ordered_json;

// A whole number is printed without a fractional part.
Json make_milliseconds(uint64_t microseconds);

// Both return an RFC 3339 timestamp in UTC.
std::string format_unix_seconds(uint64_t time_s);
std::string format_event_time(const proto::PoolEvent& event);
// Returns "pending", "ready" or "expired".
std::string get_snapshot_state_name(const proto::VolumeSnapshot& record);

Json make_json(const proto::ServerRecord& record);
Json make_json(const DrainStatus& status);
Json make_json(const proto::PoolTarget& target);
Json make_json(const proto::MoveStatus& move);
Json make_json(const proto::PoolStatus& pool, PoolDetail detail = PoolDetail::kFull);
Json make_json(const proto::PoolEvent& event);
Json make_json(const proto::VolumeRollback& rollback);
Json make_json(const VolumeInfo& volume);
Json make_json(const VolumeDetails& details);
Json make_json(const SnapshotInfo& snapshot);
Json make_json(const SloReport& report);
Json make_json(const proto::PoolCredential& credential);
Json make_json(const GatewayCredential& credential);
Json make_json(const GatewayRevocation& revocation);
Json make_json(const ClusterStatus& status);
// Lists only `pools`, but counts all pools of `status`.
Json make_json(const ClusterStatus& status, std::span<const proto::PoolStatus> pools, PoolDetail detail);
Json make_json(const proto::RecoveryPlan& plan);
Json make_json(const VolumeUsage& usage);
Json make_json(const proto::LateRequests& late);
Json make_json(const pool::LabelList& labels);
Json make_json(const GatewayInfo& gateway);
Json make_json(const DrainAssessment& assessment);
Json make_json(const traffic::GatewayStages& stages);
std::string get_key_state_name(const encryption::KeyInfo& key);
Json make_json(const encryption::KeyInfo& key);
inline Json make_json(const std::string& text) { return text; }

template <typename Element>
Json make_json(std::span<const Element> elements) {
  Json array = Json::array();
  for (const Element& element : elements) array.push_back(make_json(element));
  return array;
}

template <typename Element>
Json make_json(const std::vector<Element>& elements) {
  return make_json(std::span(elements));
}

// Returns `document` on one line, followed by a line break.
std::string serialize_json(const Json& document);

}  // namespace fedpool::admin
