#pragma once

#include <set>

#include "membership/gossip_clock.h"
#include "membership/maintenance_schedule.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::admin {

// Sends the maintenance windows of one command to every rack, because the one that is stopped next may not have
// gossiped them. Each window supersedes all that the earlier responses had. A call fails if any rack is silent.
class MaintenanceSender {
 public:
  using ServerRecords = std::vector<proto::ServerRecord>;

  // `selected` includes the servers of `rack`, which may be empty. The references must outlive the sender.
  MaintenanceSender(Runtime& runtime, rpc::Endpoint& endpoint, const ServerRecords& servers, std::string rack,
                    const ServerRecords& selected)
      : runtime_(runtime), endpoint_(endpoint), servers_(servers), rack_(std::move(rack)), selected_(selected) {}

  // Call this first.
  Task<Status> fetch_windows();
  // A `duration` of 0 cancels the windows.
  Task<Status> set_windows(Duration duration) { return send_request(rack_, selected_, duration); }
  // Affects only list_new_servers().
  Task<Status> set_new_windows(Duration duration);
  // Returns to the result of fetch_windows(). Gossip informs the silent racks.
  Task<> restore_windows();

  // Returns the selected servers for which fetch_windows() found no open window.
  [[nodiscard]] ServerRecords list_new_servers() const;
  // Returns the IDs of all servers with an open window.
  [[nodiscard]] std::set<uint64_t> list_maintained_ids() const;

 private:
  Task<Status> send_request(std::string rack, ServerRecords servers, Duration duration);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  const ServerRecords& servers_;
  std::string rack_;
  const ServerRecords& selected_;
  membership::MaintenanceSchedule previous_schedule_;
  membership::MaintenanceSchedule schedule_;
  membership::GossipClock clock_{runtime_};
  bool has_cluster_time_ = false;
};

}  // namespace fedpool::admin
