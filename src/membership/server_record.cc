#include "membership/server_record.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/names.h"
#include "membership/gossip_clock.h"

namespace fedpool::membership {
namespace {

// Leaves room for fields that a later version adds, which are stored and forwarded.
constexpr size_t kMaxEncodedBytes = 768;

bool is_valid_name(std::string_view name) { return validate_name(name).ok(); }

void add_to_summary(const proto::ServerOffer& offer, proto::RackSummary& summary) {
  summary.set_no_host_record_count(summary.no_host_record_count() + offer.lacks_host_record());
  if (offer.state() == proto::ServerOffer::DRAINING) {
    summary.set_draining_count(summary.draining_count() + 1);
  } else if (offer.state() == proto::ServerOffer::DRAINED) {
    summary.set_drained_count(summary.drained_count() + 1);
  } else {
    summary.set_up_count(summary.up_count() + 1);
    summary.set_slow_count(summary.slow_count() + (offer.disk_condition() == proto::DISK_CONDITION_SLOW));
    summary.set_stalled_count(summary.stalled_count() + (offer.disk_condition() == proto::DISK_CONDITION_STALLED));
    summary.set_cloned_count(summary.cloned_count() + (offer.disk_condition() == proto::DISK_CONDITION_CLONED));
  }
  if (offer.state() != proto::ServerOffer::UP || offer.disk_condition() == proto::DISK_CONDITION_STALLED ||
      offer.disk_condition() == proto::DISK_CONDITION_CLONED) {
    summary.set_closed_capacity_bytes(summary.closed_capacity_bytes() + offer.advertised_capacity_bytes());
    summary.set_closed_iops(summary.closed_iops() + offer.advertised_iops());
  } else if (offer.used_metadata_bytes() > 0 && offer.free_metadata_bytes() == 0) {
    const auto get_unsold = [](uint64_t advertised, uint64_t granted) {
      return advertised - std::min(advertised, granted);
    };
    summary.set_closed_capacity_bytes(summary.closed_capacity_bytes() +
                                      get_unsold(offer.advertised_capacity_bytes(), offer.granted_capacity_bytes()));
    summary.set_closed_iops(summary.closed_iops() + get_unsold(offer.advertised_iops(), offer.granted_iops()));
  } else {
    summary.set_free_metadata_bytes(summary.free_metadata_bytes() + offer.free_metadata_bytes());
  }
  summary.set_used_metadata_bytes(summary.used_metadata_bytes() + offer.used_metadata_bytes());
  if (summary.advertised_iops() == 0 || offer.write_surcharge() < summary.write_surcharge())
    summary.set_write_surcharge(offer.write_surcharge());
  if (offer.has_log_device()) summary.set_log_device_iops(summary.log_device_iops() + offer.advertised_iops());
  summary.set_advertised_capacity_bytes(summary.advertised_capacity_bytes() + offer.advertised_capacity_bytes());
  summary.set_advertised_iops(summary.advertised_iops() + offer.advertised_iops());
  summary.set_granted_capacity_bytes(summary.granted_capacity_bytes() + offer.granted_capacity_bytes());
  summary.set_granted_iops(summary.granted_iops() + offer.granted_iops());
  summary.set_used_bytes(summary.used_bytes() + offer.used_bytes());
}

}  // namespace

bool is_valid_server(const proto::ServerRef& server) {
  return server.server_id() != 0 && is_valid_name(server.name()) && is_valid_name(server.rack()) &&
         !server.address().empty() && server.address().size() <= kMaxAddressBytes;
}

bool is_valid_record(const proto::ServerRecord& record) {
  return is_valid_server(record.server()) && record.version() <= GossipClock::kMaxTime &&
         proto::ServerRecord::Liveness_IsValid(record.liveness()) && record.ByteSizeLong() <= kMaxEncodedBytes;
}

bool is_valid_summary(const proto::RackSummary& summary) {
  return is_valid_name(summary.rack()) && summary.ByteSizeLong() <= kMaxEncodedBytes;
}

bool is_newer_record(const proto::ServerRecord& left, const proto::ServerRecord& right) {
  return std::tuple(left.version(), left.liveness()) > std::tuple(right.version(), right.liveness());
}

bool is_newer_identity(const proto::ServerRecord& left, const proto::ServerRecord& right) {
  return std::tuple(is_alive(left), left.version(), get_server_id(left)) >
         std::tuple(is_alive(right), right.version(), get_server_id(right));
}

bool may_be_successor(const proto::ServerRef& server, const proto::ServerRef& namesake) {
  return server.rack() == namesake.rack() || server.address() == namesake.address();
}

RecordPointers select_newest_identities(RecordPointers records) {
  std::sort(records.begin(), records.end(), [](const auto* left, const auto* right) {
    const int order = left->server().name().compare(right->server().name());
    return order != 0 ? order < 0 : is_newer_identity(*left, *right);
  });
  RecordPointers selected;
  for (const proto::ServerRecord* record : records) {
    const proto::ServerRef& server = record->server();
    const auto namesakes = selected | std::views::reverse | std::views::take_while([&](const auto* other) {
                             return other->server().name() == server.name();
                           });
    const auto is_successor = [&](const auto* other) {
      return !other->server().is_renamed() && may_be_successor(other->server(), server);
    };
    if (is_alive(*record) || (!record->is_removed() && std::ranges::none_of(namesakes, is_successor)))
      selected.push_back(record);
  }
  return selected;
}

proto::RackSummary summarize_rack(const std::string& rack, RecordPointers records) {
  proto::RackSummary summary;
  summary.set_rack(rack);
  const bool are_all_alive = std::ranges::all_of(records, [](const auto* record) { return is_alive(*record); });
  if (!are_all_alive) records = select_newest_identities(std::move(records));
  for (const proto::ServerRecord* record : records) {
    const bool is_in_maintenance = record->maintenance_ms() > 0;
    summary.set_maintenance_count(summary.maintenance_count() + is_in_maintenance);
    if (is_alive(*record)) {
      add_to_summary(record->offer(), summary);
    } else {
      summary.set_down_count(summary.down_count() + 1);
      summary.set_maintenance_down_count(summary.maintenance_down_count() + is_in_maintenance);
      summary.set_unknown_count(summary.unknown_count() + is_unknown(*record));
    }
  }
  return summary;
}

uint64_t count_live_servers(const proto::RackSummary& summary) {
  return uint64_t{summary.up_count()} + summary.draining_count() + summary.drained_count();
}

uint64_t count_servers(const proto::RackSummary& summary) { return count_live_servers(summary) + summary.down_count(); }

proto::RackSummary make_silent_summary(const proto::RackSummary& summary) {
  proto::RackSummary silent;
  silent.set_rack(summary.rack());
  silent.set_down_count(count_servers(summary));
  silent.set_maintenance_count(summary.maintenance_count());
  silent.set_maintenance_down_count(summary.maintenance_count());
  silent.set_time(summary.time());
  return silent;
}

}  // namespace fedpool::membership
