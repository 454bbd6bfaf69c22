#include "consensus/raft_recovery.h"

namespace fedpool::consensus {

void RaftRecovery::add_report(const proto::RaftMessage& message) {
  const LogPosition position = to_position(message.position());
  Report& report = reports_.try_emplace(get_server_id(message.sender()), Report{position}).first->second;
  // Every report is a valid bound. Keeping the lowest lets recovery finish while the log grows, and after the sender
  // has lost an uncommitted entry with an old disk.
  report.position = std::min(report.position, position);
  report.is_log_empty |= message.is_log_empty();
  if (!message.is_recovering()) report.recovered_position = std::min(report.recovered_position, position);
}

bool RaftRecovery::is_log_complete(LogPosition position, const proto::RaftConfig& config) const {
  if (config.voters().empty()) return false;
  const auto is_covered = [&](ServerId server_id) {
    const auto report = reports_.find(server_id);
    return report != reports_.end() && report->second.position <= position;
  };
  if (intersects_every_majority(config, local_id_, [&](ServerId server_id) {
        return is_covered(server_id) && reports_.at(server_id).recovered_position <= position;
      })) {
    return true;
  }
  // After a power loss every voter is recovering. Several disks may be old, so no report is left out.
  const bool has_enough_reports = intersects_every_majority(config, local_id_, is_covered);
  return includes_all_voters(config, [&](ServerId server_id) {
    if (server_id == local_id_ || is_covered(server_id) || detector_.is_lost(server_id)) return true;
    // A lost disk never reports, and it is the one disk fault that the group tolerates. An earlier report still counts.
    if (detector_.is_replaced(server_id) && !has_report(server_id)) return true;
    return has_enough_reports && (!has_report(server_id) || !detector_.is_responsive(server_id));
  });
}

bool RaftRecovery::is_conclusive(LogPosition position, const proto::RaftConfig& config) const {
  return list_voters(config).size() > 1 && intersects_every_majority(config, local_id_, [&](ServerId server_id) {
           const auto report = reports_.find(server_id);
           return report != reports_.end() && !report->second.is_log_empty && report->second.position <= position;
         });
}

}  // namespace fedpool::consensus
