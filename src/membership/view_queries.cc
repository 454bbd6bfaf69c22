#include "membership/view_queries.h"

#include <algorithm>
#include <cmath>

#include "base/server_ref.h"

namespace fedpool::membership {
namespace {

using proto::ServerRecord;

// The geometric mean of the spare resources, which is independent of their units. Positive even for a full server.
double get_spare_weight(const proto::ServerOffer& offer) {
  const auto get_spare = [](uint64_t advertised, uint64_t granted) {
    return static_cast<double>(advertised - std::min(advertised, granted));
  };
  return 1 + std::sqrt(get_spare(offer.advertised_capacity_bytes(), offer.granted_capacity_bytes()) *
                       get_spare(offer.advertised_iops(), offer.granted_iops()));
}

bool is_candidate(const ServerRecord& record, const CandidateQuery& query) {
  return is_up(record) && (!query.is_server_permitted || query.is_server_permitted(record));
}

ServerRecord apply_rack_liveness(const FleetView& view, ServerRecord record) {
  if (view.find_rack(record.server().rack())->is_silent()) record.set_liveness(ServerRecord::DOWN);
  return record;
}

}  // namespace

// Weighted sampling without replacement: each server draws an exponential key at the rate of its weight, and the
// smallest keys win.
std::vector<ServerRecord> draw_candidates(const FleetView& view, const CandidateQuery& query, Random& random) {
  struct Draw {
    double key;
    const ServerRecord* record;
  };
  std::vector<Draw> draws;
  for (const auto& [name, rack] : view.get_racks()) {
    if (rack.is_silent() || rack.records.empty() || (query.is_rack_permitted && !query.is_rack_permitted(name)))
      continue;
    const double servers_per_record =
        std::max(1.0, static_cast<double>(count_live_servers(rack.summary)) / static_cast<double>(rack.records.size()));
    for (const auto& [server_id, record] : rack.records) {
      if (!is_candidate(record, query)) continue;
      const double weight =
          query.weighting == CandidateQuery::Weighting::kUniform ? 1 : get_spare_weight(record.offer());
      draws.push_back({std::exponential_distribution(weight * servers_per_record)(random), &record});
    }
  }
  std::vector<ServerRecord> candidates(std::min(query.count, draws.size()));
  std::ranges::partial_sort(draws, draws.begin() + std::ssize(candidates), {}, &Draw::key);
  for (size_t index = 0; index < candidates.size(); ++index) candidates[index] = *draws[index].record;
  return candidates;
}

std::vector<proto::RackSummary> summarize_racks(const FleetView& view) {
  std::vector<proto::RackSummary> summaries;
  for (const auto& [name, rack] : view.get_racks()) {
    if (rack.records.empty()) continue;
    if (&rack == &view.get_own_rack()) {
      summaries.push_back(view.get_own_summary());
      continue;
    }
    // The records of a rack that fits the sample are more current than its summary.
    const proto::RackSummary summary =
        count_servers(rack.summary) > view.get_sample_limit() ? rack.summary : summarize_rack(name, list_records(rack));
    summaries.push_back(rack.is_silent() ? make_silent_summary(summary) : summary);
  }
  return summaries;
}

std::vector<ServerRecord> list_newest_identities(const FleetView& view) {
  RecordPointers records;
  for (const auto& [name, rack] : view.get_racks()) std::ranges::copy(list_records(rack), std::back_inserter(records));
  std::vector<ServerRecord> servers;
  for (const ServerRecord* record : select_newest_identities(std::move(records))) {
    servers.push_back(apply_rack_liveness(view, *record));
  }
  return servers;
}

std::vector<ServerRecord> find_identities(const FleetView& view, std::string_view name_or_id) {
  std::vector<ServerRecord> identities = list_newest_identities(view);
  std::erase_if(identities, [&](const ServerRecord& record) { return !has_name_or_id(record.server(), name_or_id); });
  for (const auto& [rack_name, rack] : view.get_racks()) {
    for (const auto& [server_id, record] : rack.records) {
      if (record.server().name() == name_or_id &&
          std::ranges::none_of(identities, [&](const auto& other) { return get_server_id(other) == server_id; })) {
        identities.emplace_back(record).set_liveness(ServerRecord::DOWN);
      }
    }
  }
  return identities;
}

std::optional<ServerRecord> look_up_server(const FleetView& view, ServerId server_id) {
  const ServerRecord* record = view.find_record(server_id);
  if (record == nullptr) return std::nullopt;
  return apply_rack_liveness(view, *record);
}

std::optional<ServerRecord> look_up_server(const FleetView& view, std::string_view name) {
  std::optional<ServerRecord> newest;
  for (const auto& [rack_name, rack] : view.get_racks()) {
    for (const auto& [server_id, record] : rack.records) {
      if (record.server().name() != name) continue;
      ServerRecord match = apply_rack_liveness(view, record);
      if (!newest || is_newer_identity(match, *newest)) newest = std::move(match);
    }
  }
  return newest;
}

std::vector<Address> draw_addresses(const Rack& rack, size_t max_count, Random& random) {
  RecordPointers records = list_records(rack);
  std::shuffle(records.begin(), records.end(), random);
  std::partition(records.begin(), records.end(), [](const ServerRecord* record) { return is_alive(*record); });
  std::vector<Address> addresses(std::min(records.size(), max_count));
  for (size_t index = 0; index < addresses.size(); ++index) addresses[index] = records[index]->server().address();
  return addresses;
}

}  // namespace fedpool::membership
