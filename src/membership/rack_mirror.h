#pragma once

#include "base/task_scope.h"
#include "base/throttle.h"
#include "membership/fleet_view.h"
#include "rpc/endpoint.h"

namespace fedpool::membership {

// A rack is mirrored by this many racks: those that follow it in the cyclic order of rack names.
inline constexpr size_t kMirrorRackCount = 2;

// Keeps the last known records of racks that are too large for a sample, so that their servers can be listed while the
// whole rack is silent. In each rack, only the two live servers with the lowest identifiers do so.
class RackMirror {
 public:
  RackMirror(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view)
      : runtime_(runtime), endpoint_(endpoint), view_(view) {}

  // Fetches a rack again if its summary has changed.
  void run_period();
  // Returns the mirrored records of `rack`, without removed servers.
  [[nodiscard]] RecordPointers list_mirrored_records(const std::string& rack) const;
  // Returns the servers of the own rack that hold mirrors, and the next two, which may have held them before.
  [[nodiscard]] RecordPointers list_mirror_servers() const;

 private:
  [[nodiscard]] bool is_mirror_server() const;
  [[nodiscard]] std::vector<std::string> list_assigned_racks() const;
  Task<> refresh_mirrors();
  Task<> refresh_mirror(std::string name);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  FleetView& view_;
  std::map<std::string, proto::ListRackRequest::Response> mirrors_;
  Throttle refreshes_{10s};
  TaskScope tasks_;
};

}  // namespace fedpool::membership
