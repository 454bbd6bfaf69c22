#include "consensus/raft_recovery.h"

#include "base/test_hooks.h"

namespace fedpool::consensus {

namespace {

// A responsive server may be unable to report, for example if its metadata store is full.
constexpr Duration kReportTimeout = 5s;

}  // namespace

void RaftRecovery::add_report(const proto::RaftMessage& message) {
  const LogPosition position = to_position(message.position());
  Report& report = reports_.try_emplace(get_server_id(message.sender()), Report{position}).first->second;
  // Every report is a valid bound. Keeping the lowest lets recovery finish while the log grows, and after the sender
  // has lost an uncommitted entry with an old disk.
  report.position = std::min(report.position, position);
  report.is_log_empty |= message.is_log_empty();
  if (!message.is_recovering()) report.recovered_position = std::min(report.recovered_position, position);
}

bool RaftRecovery::is_log_complete(LogPosition position, const proto::RaftConfig& config, TimePoint now) const {
  if (config.voters().empty()) return false;
  if (FEDPOOL_PLANTED_BUG("consensus.skip_recovery")) return true;
  const auto is_covered = [&](ServerId server_id) {
    const auto report = reports_.find(server_id);
    return report != reports_.end() && report->second.position <= position;
  };
  const auto covers_all_except = [&](ServerPredicate is_exempt) {
    return includes_all_voters(config, [&](ServerId server_id) {
      return server_id == local_id_ || is_covered(server_id) || is_exempt(server_id);
    });
  };
  if (intersects_every_majority(config, local_id_, [&](ServerId server_id) {
        return is_covered(server_id) && reports_.at(server_id).recovered_position <= position;
      })) {
    return true;
  }
  if (covers_all_except([&](ServerId server_id) { return detector_.is_removed(server_id); })) return true;
  // After a power loss every voter is recovering. Several disks may be old, so no reachable voter is left out.
  return intersects_every_majority(config, local_id_, is_covered) && covers_all_except([&](ServerId server_id) {
           return !detector_.is_responsive(server_id) ||
                  (!has_report(server_id) && now >= start_time_ + kReportTimeout);
         });
}

bool RaftRecovery::is_conclusive(LogPosition position, const proto::RaftConfig& config) const {
  return list_voters(config).size() > 1 && intersects_every_majority(config, local_id_, [&](ServerId server_id) {
           const auto report = reports_.find(server_id);
           return report != reports_.end() && !report->second.is_log_empty && report->second.position <= position;
         });
}

}  // namespace fedpool::consensus
