#include "cli/text_views.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <cstring>

#include "admin/fleet_summary.h"
#include "admin/json_views.h"
#include "base/name_list.h"
#include "base/quantity.h"
#include "base/server_ref.h"
#include "cli/output.h"
#include "membership/server_record.h"
#include "pool/snapshots/snapshot_space.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/late_requests.h"
#include "pool/state/retention.h"

namespace fedpool::cli {
namespace {

constexpr size_t kMaxStatusPoolCount = 15;
constexpr size_t kMaxListedNameCount = 12;

std::string format_microseconds(uint64_t count) { return format_duration(std::chrono::microseconds(count)); }

std::string format_percentage(uint64_t part, uint64_t total) {
  return fmt::format("{:.0f}%", total == 0 ? 0 : 100 * static_cast<double>(part) / static_cast<double>(total));
}

// Orders "server-2" before "server-10".
bool compare_names(const std::string& left, const std::string& right) {
  return strverscmp(left.c_str(), right.c_str()) < 0;
}

template <typename Range>
std::string format_names(const Range& range) {
  std::vector<std::string> names(range.begin(), range.end());
  if (names.empty()) return "-";
  std::ranges::sort(names, compare_names);
  return format_name_list(names, kMaxListedNameCount);
}

std::string format_time_left(uint64_t remaining_ms) {
  return remaining_ms == 0 ? "-" : format_microseconds(remaining_ms * 1000);
}

// Only a manager measures a pool's copies, data and traffic.
std::string format_measurement(const proto::PoolStatus& pool, const std::string& text) {
  return pool.manager().empty() ? "?" : text;
}

std::string format_committed_value(const proto::PoolStatus& pool, const std::string& text) {
  return admin::is_from_voter(pool) ? text : "?";
}

std::string format_move_count(const proto::PoolStatus& pool) {
  return format_measurement(pool, format_count(pool.move_count()));
}

std::string format_copy_count(const proto::PoolStatus& pool) {
  return format_measurement(pool, format_count(pool.min_copy_count()));
}

std::string format_used_size(const proto::PoolStatus& pool) {
  return admin::has_used_bytes(pool) ? format_size(pool.used_bytes()) : "?";
}

std::string format_delivered_iops(const proto::PoolStatus& pool) {
  return format_measurement(pool,
                            admin::is_waiting(pool) ? "waiting" : format_count(std::llround(pool.delivered_iops())));
}

std::string format_delivered_p99(const proto::PoolStatus& pool) {
  return format_measurement(pool, pool.delivered_p99_us() == 0 ? "-" : format_microseconds(pool.delivered_p99_us()));
}

std::string summarize_moves(const std::vector<proto::PoolStatus>& pools) {
  uint64_t move_count = 0;
  uint64_t remaining_bytes = 0;
  uint64_t remaining_ms = 0;
  for (const proto::PoolStatus& pool : pools) {
    move_count += pool.move_count();
    for (const proto::MoveStatus& move : pool.moves()) {
      remaining_bytes += move.remaining_bytes();
      remaining_ms = std::max(remaining_ms, move.remaining_ms());
    }
  }
  if (move_count == 0) {
    const bool lacks_manager = std::ranges::count(pools, "", &proto::PoolStatus::manager) > 0;
    return lacks_manager ? "none in the pools that have a manager" : "none";
  }
  return fmt::format("{} in progress, {} to copy{}", format_count(move_count), format_size(remaining_bytes),
                     remaining_ms == 0 ? "" : ", about " + format_time_left(remaining_ms) + " left");
}

std::string describe_rack_loss(const admin::ClusterStatus& status) {
  if (status.pools.empty()) return "no pool needs any";
  const admin::RackLossAssessment assessment = admin::assess_rack_loss(status);
  if (assessment.is_unknown) return "unknown";
  if (assessment.shortfalls.empty()) {
    const bool has_outage =
        std::ranges::count(status.pools, proto::POOL_STATE_UNAVAILABLE, &proto::PoolStatus::state) > 0;
    return fmt::format("can absorb the loss of the largest rack ({}){}", assessment.rack,
                       has_outage ? ", except for the unavailable pools" : "");
  }
  return fmt::format("cannot restore all copies after the loss of the largest rack ({}): short of {}", assessment.rack,
                     fmt::join(assessment.shortfalls, " and "));
}

std::string format_server_notes(const proto::ServerRecord& record) {
  std::string notes;
  const auto add_note = [&](const std::string& text) {
    notes += fmt::format("{}: {}\n", record.server().name(), text);
  };
  if (record.maintenance_ms() > 0) add_note("maintenance ends in " + format_time_left(record.maintenance_ms()));
  if (!membership::is_alive(record)) return notes;
  const proto::DiskCondition condition = record.offer().disk_condition();
  if (condition == proto::DISK_CONDITION_SLOW)
    add_note("warning: the disk is far slower than advertised, so its replicas move");
  if (condition == proto::DISK_CONDITION_STALLED)
    add_note("warning: the disk is stalled; once its replicas have moved, the server can be removed");
  if (condition == proto::DISK_CONDITION_CLONED) {
    add_note(fmt::format("warning: copies of the disk run at {} and {}; stop the one that was started last",
                         record.server().address(), record.offer().clone_address()));
  }
  if (record.offer().lacks_host_record()) add_note("warning: cannot keep its host record; its log has the cause");
  return notes;
}

std::string format_moves(const proto::PoolStatus& pool) {
  Table table({">SHARD", "FROM", "TO", ">COPIED", ">REMAINING", ">TIME LEFT", "REASON"});
  for (const proto::MoveStatus& move : pool.moves()) {
    table.add_row({std::to_string(move.shard_index()), format_names(move.sources()), format_names(move.destinations()),
                   format_percentage(move.copied_bytes(), move.copied_bytes() + move.remaining_bytes()),
                   format_size(move.remaining_bytes()), format_time_left(move.remaining_ms()), move.reason()});
  }
  return table.format_rows();
}

void add_limit_row(Table& summary, uint64_t max_iops, uint64_t max_bandwidth) {
  if (max_iops + max_bandwidth > 0) summary.add_row({"Limits", pool::format_limits(max_iops, max_bandwidth)});
}

void add_late_rows(Table& summary, const std::string& title, const proto::LateRequests& late) {
  for (const proto::LateCause cause : pool::list_late_causes(late))
    summary.add_row({title, pool::describe_late_cause(late, cause)});
}

std::string describe_retention(const proto::VolumeRetention& retention) {
  return "retained for about " + pool::format_retention(retention.remaining_ms());
}

}  // namespace

std::string format_text(const admin::ClusterStatus& status) {
  const proto::RackSummary fleet = admin::sum_racks(status.racks);
  std::vector<std::string> failures;
  std::vector<std::string> unanswered;
  std::vector<std::string> maintenance;
  std::vector<std::string> unrecorded;
  for (const proto::RackSummary& rack : status.racks) {
    const auto add_rack = [&](std::vector<std::string>& items, uint32_t server_count) {
      if (server_count > 0)
        items.push_back(fmt::format("{} ({} of {})", rack.rack(), server_count, membership::count_servers(rack)));
    };
    add_rack(failures, admin::count_failed_servers(rack));
    add_rack(unanswered, rack.unknown_count());
    add_rack(maintenance, rack.maintenance_count());
    add_rack(unrecorded, rack.no_host_record_count());
  }

  Table summary({"", ""});
  summary.add_row(
      {"Servers", fmt::format("{} in {} rack{}", admin::format_state_counts(admin::count_servers_by_state(fleet)),
                              status.racks.size(), status.racks.size() == 1 ? "" : "s")});
  if (!failures.empty()) summary.add_row({"Down", format_names(failures)});
  if (!unanswered.empty()) summary.add_row({"No answer", format_names(unanswered) + "; the sums below omit them"});
  if (!maintenance.empty()) summary.add_row({"Maintenance", format_names(maintenance)});
  if (!unrecorded.empty()) {
    summary.add_row({"Warning", "no host record, so a reboot hides an old disk: " + format_names(unrecorded)});
  }
  summary.add_row(
      {"Capacity", fmt::format("{} of {} granted ({})", format_size(fleet.granted_capacity_bytes()),
                               format_size(admin::get_usable_bytes(fleet)),
                               format_percentage(fleet.granted_capacity_bytes(), admin::get_usable_bytes(fleet)))});
  summary.add_row({"IOPS", fmt::format("{} of {} granted ({})", format_count(fleet.granted_iops()),
                                       format_count(admin::get_usable_iops(fleet)),
                                       format_percentage(fleet.granted_iops(), admin::get_usable_iops(fleet)))});
  const auto format_sold_fraction = [&](double write_surcharge) {
    return format_percentage(admin::sum_sold_iops(status, write_surcharge), admin::get_usable_iops(fleet));
  };
  summary.add_row({"Sold", fmt::format("{} of the IOPS at the true write cost, {} at a cost of 1",
                                       format_sold_fraction(admin::compute_true_write_surcharge(status)),
                                       format_sold_fraction(0))});
  summary.add_row({"Headroom", describe_rack_loss(status)});
  summary.add_row(
      {"Pools", status.pools.empty() ? "none" : admin::format_state_counts(admin::count_pools_by_state(status.pools))});
  summary.add_row({"Moves", summarize_moves(status.pools)});
  if (status.pools.empty()) return summary.format_rows();

  // The least healthy pools come first, and then those with the highest IOPS target.
  std::vector<proto::PoolStatus> pools(std::min(status.pools.size(), kMaxStatusPoolCount));
  const auto get_rank = [](const proto::PoolStatus& pool) {
    return std::tuple(pool.state(), ~pool.target().iops(), pool.name());
  };
  std::ranges::partial_sort_copy(status.pools, pools, {}, get_rank, get_rank);
  const size_t omitted_count = status.pools.size() - pools.size();
  return summary.format_rows() + "\n" + format_text(pools) +
         (omitted_count == 0
              ? ""
              : fmt::format("\n'fedpool pool list' shows the other {} pools.\n", format_count(omitted_count)));
}

std::string format_text(const std::vector<proto::ServerRecord>& servers) {
  std::vector<std::reference_wrapper<const proto::ServerRecord>> records(servers.begin(), servers.end());
  std::ranges::sort(records, compare_names,
                    [](const proto::ServerRecord& record) -> const std::string& { return record.server().name(); });
  Table table({"NAME", "RACK", "STATE", "ADDRESS", ">CAPACITY", ">GRANTED", ">USED", ">IOPS", ">GRANTED", ">LATENCY",
               ">SCRUB", "HOST", "RELEASE", "PROTOCOL"});
  const std::set<std::string> duplicate_names = admin::find_duplicate_names(servers);
  std::string notes;
  for (const proto::ServerRecord& record : records) {
    notes += format_server_notes(record);
    if (duplicate_names.contains(record.server().name())) {
      notes += fmt::format("{}: warning: duplicate name; the server at {} has the ID {}\n", record.server().name(),
                           record.server().address(), format_server_id(record.server()));
    }
    const proto::ServerOffer& offer = record.offer();
    const bool has_version = !offer.release().empty();
    table.add_row(
        {record.server().name(), record.server().rack(), std::string(membership::get_state_name(record)),
         record.server().address(), format_size(offer.advertised_capacity_bytes()),
         format_percentage(offer.granted_capacity_bytes(), offer.advertised_capacity_bytes()),
         format_percentage(offer.used_bytes(), offer.advertised_capacity_bytes()),
         format_count(offer.advertised_iops()), format_percentage(offer.granted_iops(), offer.advertised_iops()),
         format_microseconds(offer.latency_us()), format_percentage(offer.scrub_percent(), 100),
         offer.host().empty() ? "-" : offer.host(), has_version ? offer.release() : "-",
         has_version ? rpc::format_protocol_range(offer.min_protocol_version(), offer.max_protocol_version()) : "-"});
  }
  return table.format_rows() + (notes.empty() ? "" : "\n" + notes);
}

std::string format_text(const admin::DrainStatus& status) {
  if (status.is_drained()) return "drained; it can be stopped and removed\n";
  uint64_t grant_count = 0;
  uint64_t used_bytes = 0;
  std::string blocked_pools;
  for (const proto::DrainingPool& pool : status.pools()) {
    grant_count += pool.grant_count();
    used_bytes += pool.used_bytes();
    if (!pool.blocked_reason().empty()) {
      blocked_pools += fmt::format("  pool {} cannot move: {}\n", pool.pool_name(), pool.blocked_reason());
    }
  }
  if (!status.voter_blocked_reason().empty()) {
    blocked_pools += fmt::format("  the voter roles cannot move: {}\n", status.voter_blocked_reason());
  } else if (status.pools().empty() && status.group_count() > 0) {
    blocked_pools += "  a voter role moves only while a majority of its group is running\n";
  }
  return fmt::format("{} left to move (grants: {}, pools: {}, voter roles: {})\n{}", format_size(used_bytes),
                     grant_count, status.pools_size(), status.group_count(), blocked_pools);
}

std::string format_text(const proto::PoolTarget& target) {
  return fmt::format(
      "{}, {} IOPS ({}% writes{}), p99 {}, {} {}{}{}{}\n", format_size(target.capacity_bytes()),
      format_count(target.iops()), target.write_percent(),
      target.request_bytes() == 0 ? "" : ", requests of " + format_size(target.request_bytes()),
      format_microseconds(target.p99_us()), target.copies(), target.copies() == 1 ? "copy" : "copies",
      target.is_encrypted() ? ", encrypted" : "",
      target.snapshot_limit_bytes() == 0 ? "" : ", snapshots up to " + format_size(target.snapshot_limit_bytes()),
      target.max_iops() + target.max_bandwidth() == 0
          ? ""
          : ", " + pool::format_limits(target.max_iops(), target.max_bandwidth()));
}

std::string format_text(const proto::PoolStatus& pool) {
  std::vector<std::string> voters;
  for (const proto::ServerRef& voter : pool.voters()) voters.push_back(voter.name());
  std::vector<std::string> volumes;
  for (const proto::VolumeStatus& volume : pool.volumes()) {
    volumes.push_back(fmt::format("{} ({})", volume.name(), format_size(volume.size_bytes())));
  }

  Table summary({"", ""});
  summary.add_row({"Pool", pool.name()});
  summary.add_row({"State", admin::get_state_name(pool.state())});
  for (const std::string& reason : pool.reasons()) summary.add_row({"Reason", reason});
  for (const std::string& warning : pool.warnings()) summary.add_row({"Warning", warning});
  add_late_rows(summary, "Late in 30s", pool.late_requests());
  if (!pool.labels().empty()) summary.add_row({"Labels", pool::format_labels(pool.labels())});
  summary.add_row({"Volumes", format_committed_value(pool, format_names(volumes))});
  if (pool.snapshot_count() > 0 || pool.snapshot_granted_bytes() > 0) {
    summary.add_row(
        {"Snapshots", fmt::format("{}; {} used, {} granted, limit {}", format_count(pool.snapshot_count()),
                                  admin::has_used_bytes(pool) ? format_size(pool.snapshot_used_bytes()) : "?",
                                  format_size(pool.snapshot_granted_bytes()),
                                  format_size(pool::get_snapshot_limit(pool.target())))});
  }
  summary.add_row({"Manager", pool.manager().empty() ? "none" : pool.manager()});
  summary.add_row({"Voters", format_names(voters)});
  summary.add_row({"Members", format_names(pool.members())});
  summary.add_row({"Standbys", format_committed_value(pool, format_names(pool.standbys()))});
  summary.add_row({"Shards", format_committed_value(pool, format_count(pool.shard_count()))});
  summary.add_row(
      {"Moves", format_committed_value(pool, fmt::format("{} in progress, {} completed ({})", format_move_count(pool),
                                                         format_count(pool.counters().completed_move_count()),
                                                         format_size(pool.counters().moved_bytes())))});

  const proto::PoolTarget& target = pool.target();
  add_limit_row(summary, target.max_iops(), target.max_bandwidth());
  if (target.is_encrypted()) summary.add_row({"Encryption", "AES-256-XTS"});
  Table comparison({"", ">TARGET", ">CURRENT"});
  comparison.add_row({"Capacity", format_size(target.capacity_bytes()), format_used_size(pool)});
  comparison.add_row({fmt::format("IOPS ({}% writes)", target.write_percent()), format_count(target.iops()),
                      format_delivered_iops(pool)});
  comparison.add_row({"p99 latency", format_microseconds(target.p99_us()), format_delivered_p99(pool)});
  comparison.add_row({"Copies", format_count(target.copies()), format_copy_count(pool)});
  return summary.format_rows() + "\n" + comparison.format_rows() +
         (pool.moves().empty() ? "" : "\n" + format_moves(pool));
}

std::string format_text(const std::vector<proto::PoolStatus>& pools) {
  Table table(
      {"POOL", "STATE", ">COPIES", ">USED", ">CAPACITY", ">IOPS", ">TARGET", ">P99", ">TARGET", ">MOVES", "MANAGER"});
  std::string notes;
  for (const proto::PoolStatus& pool : pools) {
    const proto::PoolTarget& target = pool.target();
    table.add_row({pool.name(), admin::get_state_name(pool.state()),
                   fmt::format("{}/{}", format_copy_count(pool), target.copies()), format_used_size(pool),
                   format_size(target.capacity_bytes()), format_delivered_iops(pool), format_count(target.iops()),
                   format_delivered_p99(pool), format_microseconds(target.p99_us()), format_move_count(pool),
                   pool.manager().empty() ? "-" : pool.manager()});
    for (const std::string& reason : pool.reasons()) notes += fmt::format("{}: {}\n", pool.name(), reason);
    for (const std::string& warning : pool.warnings()) notes += fmt::format("{}: warning: {}\n", pool.name(), warning);
  }
  return table.format_rows() + (notes.empty() ? "" : "\n" + notes);
}

std::string format_text(const std::vector<proto::PoolEvent>& events) {
  Table table({"TIME", "EVENT", "DETAILS"});
  for (const proto::PoolEvent& event : events) {
    table.add_row({admin::format_event_time(event), event.kind(), event.message()});
    std::vector<std::string> bids;
    for (const proto::EventBid& bid : event.bids()) {
      bids.push_back(fmt::format("{} at {:.3g}{}", bid.server_name(), bid.price(), bid.is_winner() ? " (won)" : ""));
    }
    if (!bids.empty()) table.add_row({"", "", fmt::format("bids: {}", fmt::join(bids, ", "))});
  }
  return table.format_rows();
}

std::string format_text(const std::vector<admin::VolumeInfo>& volumes) {
  Table table({"NAME", ">SIZE", "EXPORT"});
  for (const admin::VolumeInfo& volume : volumes) {
    table.add_row({volume.pool_name + "/" + volume.volume_name, format_size(volume.size_bytes),
                   volume.retention ? "deleted, " + describe_retention(*volume.retention) : volume.export_name});
  }
  return table.format_rows();
}

std::string format_text(const std::vector<admin::SnapshotInfo>& snapshots) {
  Table table({"NAME", "TIME", ">SIZE", "STATE", "EXPORT"});
  for (const auto& [name, record] : snapshots) {
    table.add_row({name.to_short_string(), admin::format_unix_seconds(record.unix_time_ms() / 1000),
                   format_size(record.size_bytes()),
                   admin::get_snapshot_state_name(record) + (record.is_expendable() ? ",expendable" : "") +
                       (record.is_held() ? ",held" : ""),
                   name.to_string()});
  }
  return table.format_rows();
}

std::string format_text(const admin::VolumeDetails& details) {
  Table summary({"", ""});
  summary.add_row({"Volume", details.volume.pool_name + "/" + details.volume.volume_name});
  summary.add_row({"Size", format_size(details.volume.size_bytes)});
  if (const auto& retention = details.volume.retention) {
    summary.add_row({"Deleted", admin::format_unix_seconds(retention->deletion_unix_ms() / 1000) + ", " +
                                    describe_retention(*retention)});
  }
  add_limit_row(summary, details.volume.max_iops, details.volume.max_bandwidth);
  if (details.volume.source) {
    summary.add_row({"Clone of", fmt::format("{} ({})", admin::format_source_name(details.volume),
                                             admin::format_source_state(details.volume))});
  }
  if (const auto& rollback = details.volume.rollback) {
    summary.add_row(
        {"Rollback", fmt::format("to {}: {}", rollback->snapshot_name(), admin::format_rollback_state(*rollback))});
    if (!rollback->refused_gateways().empty())
      summary.add_row({"Refused gateways", format_names(rollback->refused_gateways())});
  }
  if (const auto& exclusive = details.volume.exclusive) {
    summary.add_row({"Exclusive", exclusive->holder().empty() ? "no holder" : "held by " + exclusive->holder()});
    if (!exclusive->released_gateways().empty())
      summary.add_row({"Released from", format_names(exclusive->released_gateways())});
  }
  const std::vector<std::string> usage = format_usage_cells(details);
  summary.add_row({"Used", usage[0]});
  summary.add_row({"Reads", fmt::format("{} ({})", usage[1], usage[2])});
  summary.add_row({"Writes", fmt::format("{} ({})", usage[3], usage[4])});
  summary.add_row({"p99 latency", usage[5]});
  if (!details.volume.labels.empty()) summary.add_row({"Labels", pool::format_labels(details.volume.labels)});
  summary.add_row({"Shards", format_count(details.shard_count)});
  summary.add_row({"Export", details.volume.export_name});
  if (!details.attachments || details.attachments->empty()) {
    summary.add_row({"Attached", details.attachments ? "no" : "unknown until a manager has heard from the gateways"});
    return summary.format_rows();
  }
  Table table({"GATEWAY", "ADDRESS", ">CONNECTIONS", ">REPORT AGE"});
  for (const proto::Attachment& attachment : *details.attachments) {
    table.add_row({attachment.gateway_name(), attachment.address(), format_count(attachment.connection_count()),
                   format_microseconds(attachment.report_age_ms() * 1000)});
  }
  return summary.format_rows() + "\n" + table.format_rows();
}

std::string format_text(const std::vector<encryption::KeyInfo>& keys) {
  Table table({"KEY", "STATE", "POOL", "REASON"});
  for (const encryption::KeyInfo& key : keys)
    table.add_row({absl::CEscape(key.key_id), admin::get_key_state_name(key), key.pool_name, key.reason});
  return table.format_rows();
}

std::string format_text(const admin::SloReport& report) {
  const std::optional<double> attainment = report.get_attainment();
  Table summary({"", ""});
  summary.add_row({"Since", admin::format_unix_seconds(report.total.start_s())});
  summary.add_row(
      {"Windows", fmt::format("{} met, {} missed (10s each, with traffic)", format_count(report.total.met_count()),
                              format_count(report.total.missed_count()))});
  summary.add_row({"Attainment", attainment ? fmt::format("{:.4f}%", 100 * *attainment) : "-"});
  add_late_rows(summary, "Late", report.total.late_requests());
  Table table({"FROM", "TO", ">MISSED", "CAUSES", "MOST LATE REQUESTS"});
  for (const proto::SloPeriod& period : report.misses) {
    const std::vector<proto::LateCause> late_causes = pool::list_late_causes(period.late_requests());
    table.add_row({admin::format_unix_seconds(period.start_s()), admin::format_unix_seconds(period.end_s()),
                   format_count(period.missed_count()),
                   fmt::to_string(fmt::join(admin::list_cause_names(period.causes()), ", ")),
                   late_causes.empty() ? "-" : pool::describe_late_cause(period.late_requests(), late_causes.front())});
  }
  return summary.format_rows() + (report.misses.empty() ? "" : "\n" + table.format_rows());
}

std::string format_text(const proto::PoolCredential& credential) {
  return fmt::format("{}:{}\n", credential.identity(), absl::BytesToHexString(credential.key()));
}

std::string format_text(const std::vector<std::string>& lines) {
  return lines.empty() ? "" : fmt::format("{}\n", fmt::join(lines, "\n"));
}

const char* describe_outcome(admin::CreateOutcome outcome) {
  if (outcome == admin::CreateOutcome::kWouldFit) return "would fit (dry run)";
  return outcome == admin::CreateOutcome::kCreated ? "created" : "already exists";
}

}  // namespace fedpool::cli
