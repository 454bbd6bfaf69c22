#pragma once

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// vhost-user guests that resend their requests after each end of their device, and migrate while they have none. Some
// share the blocks of other workloads. One is the only writer of a further volume, and must get no error.
class GuestWorkload {
 public:
  static constexpr const char* kVolumeName = "guest";

  // Requires that volume.
  GuestWorkload(RunContext& context, PoolId pool_id)
      : context_(context), sole_workload_(context, pool_id, kVolumeName) {}

  // The readers of the sole guest's volume run in gateway.get_tasks().
  void start_readers(SimulatedGateway& gateway) { sole_workload_.start_tenants(gateway, /*is_read_only=*/true); }
  // Requires the front ends.
  void start_guests(std::list<Workload>& shared_workloads);
  void stop_guests() { guests_.cancel_all(); }
  Workload& get_sole_workload() { return sole_workload_; }

 private:
  Task<> run_guest(Workload& workload);

  RunContext& context_;
  Workload sole_workload_;
  TaskScope guests_;
};

}  // namespace fedpool::simulation
