#include "simulation/cluster/log_monitor.h"

#include "base/test_hooks.h"
#include "consensus/raft_config.h"

namespace fedpool::simulation {
namespace {

// A recreated group skips 2^32 indices.
constexpr int kRecreationIndexShift = 32;

}  // namespace

void LogMonitor::attach_server(SimulatedServer& server) {
  servers_.push_back(&server);
  server.set_commit_observer([this, &server](const consensus::Group& group, const proto::RaftEntry& entry) {
    check_commit(server, group, entry);
  });
}

void LogMonitor::permit_rebuild(consensus::GroupId group_id) {
  std::set<ServerId>& unknown_voter_ids = unknown_voters_by_recovered_group_[group_id];
  // A voter that an earlier recovery did not know may have returned since.
  unknown_voter_ids.clear();
  if (!logs_.contains(group_id)) return;
  for (const proto::ServerRef& voter : consensus::list_voters(get_committed_config(group_id))) {
    // No search can ask a server of which no running one has a record. Each running server has its own.
    const bool is_known = std::ranges::any_of(servers_, [&](const SimulatedServer* server) {
      return server->get_instance() != nullptr &&
             server->get_instance()->get_membership().find_server(get_server_id(voter));
    });
    if (!is_known) unknown_voter_ids.insert(get_server_id(voter));
  }
}

std::vector<consensus::GroupId> LogMonitor::list_groups() const {
  std::vector<consensus::GroupId> group_ids;
  group_ids.reserve(logs_.size());
  for (const auto& [group_id, logs] : logs_) group_ids.push_back(group_id);
  return group_ids;
}

void LogMonitor::check_commit(SimulatedServer& server, const consensus::Group& group, const proto::RaftEntry& entry) {
  const uint64_t index = group.get_applied_index();
  const auto check_condition = [&](bool is_met, std::string_view violation) {
    FEDPOOL_CHECK(is_met, "forked group: {} on {}: group_id={:016x} term={} index={}", violation, server.get_name(),
                  to_number(group.get_id()), group.get_term(), index);
  };
  const size_t hash = std::hash<std::string>()(entry.SerializeAsString());
  const Generation generation{index >> kRecreationIndexShift, group.get_rebuild_count()};
  std::map<Generation, CommittedLog>& logs = logs_[group.get_id()];
  CommittedLog& log = logs[generation];
  if (const auto known = log.hash_by_index.find(index);
      known != log.hash_by_index.end() && known->second != hash && consensus::list_voters(log.config).size() <= 1) {
    FEDPOOL_COVER("disk.only_voter_rolled_back");
    log.hash_by_index.erase(known, log.hash_by_index.end());
  }
  if (const std::optional<proto::ServerRef> leader = group.get_leader(); leader && entry.term() == group.get_term()) {
    const ServerId leader_id = get_server_id(*leader);
    const ServerId known_id = leader_by_term_.try_emplace({group.get_id(), entry.term()}, leader_id).first->second;
    check_condition(known_id == leader_id, "second leader");
  }
  const auto [position, is_new] = log.hash_by_index.try_emplace(index, hash);
  check_condition(position->second == hash, "different entry");
  if (!is_new) return;
  if (!entry.has_command() && group.get_voters().size() == 1) {
    sole_voter_images_.push_back({&server, group.get_id(), server.copy_host()});
  }
  if (entry.has_config()) log.config = entry.config();
  for (auto& [other_generation, other] : logs) {
    const auto other_entry = other.hash_by_index.find(index);
    if (other_generation.recreation_count != generation.recreation_count ||
        (other_entry != other.hash_by_index.end() && other_entry->second != hash)) {
      const auto recovery = unknown_voters_by_recovered_group_.find(group.get_id());
      check_condition(recovery != unknown_voters_by_recovered_group_.end() &&
                          check_majority_lost(other_generation < generation ? other : log, recovery->second),
                      "replaced intact log");
    }
  }
}

bool LogMonitor::check_majority_lost(CommittedLog& log, const std::set<ServerId>& unknown_voter_ids) const {
  const auto is_retained = [&](ServerId server_id) {
    if (unknown_voter_ids.contains(server_id)) return false;
    return std::ranges::none_of(servers_, [&](const SimulatedServer* server) {
      return server->get_instance() != nullptr && server->get_instance()->get_membership().is_removed(server_id);
    });
  };
  log.has_lost_majority = log.has_lost_majority || !consensus::includes_majority(log.config, is_retained);
  return log.has_lost_majority;
}

}  // namespace fedpool::simulation
