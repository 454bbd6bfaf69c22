#pragma once

#include <map>

#include "base/ids.h"
#include "base/status.h"
#include "membership/gossip.pb.h"
#include "membership/maintenance_schedule.h"
#include "membership/removed_servers.h"

namespace fedpool::membership {

// The state that every server holds in full.
class ClusterState {
 public:
  [[nodiscard]] const proto::ClusterRecord& get_record() const { return record_; }
  // Fails with kFailedPrecondition if `cluster_id` and the own identifier are both nonzero and differ.
  [[nodiscard]] Status check_cluster_id(uint64_t cluster_id) const;
  [[nodiscard]] bool is_removed(ServerId server_id) const {
    return removed_.get_state(server_id) != RemovalState::kPresent;
  }
  [[nodiscard]] const RemovedServers& get_removed_servers() const { return removed_; }
  [[nodiscard]] uint32_t get_gateway_generation(const std::string& name) const;
  [[nodiscard]] const MaintenanceSchedule& get_maintenance() const { return maintenance_; }
  // Whether the header of `peer` shows that it holds something that this state lacks.
  [[nodiscard]] bool is_behind(const proto::GossipState& peer) const;

  // These return whether the state changed.
  bool merge_record(const proto::ClusterRecord& record);
  bool add_removed(ServerId server_id, RemovalState state) { return removed_.raise_state(server_id, state); }
  bool raise_gateway_generation(const std::string& name, uint32_t generation);
  bool merge_maintenance(const proto::MaintenanceWindow& window) { return maintenance_.merge_window(window); }

  void write_header(proto::GossipState& state) const;
  // Omits the removed servers.
  void write_content(proto::GossipState& state) const;

 private:
  [[nodiscard]] bool is_newer(uint64_t cluster_id, uint64_t version) const;

  proto::ClusterRecord record_;
  RemovedServers removed_;
  std::map<std::string, uint32_t> gateway_generations_;
  uint32_t gateway_checksum_ = 0;
  MaintenanceSchedule maintenance_;
};

}  // namespace fedpool::membership
