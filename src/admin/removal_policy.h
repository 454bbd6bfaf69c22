#pragma once

#include <map>

#include "admin/admin_client.h"

namespace fedpool::admin {

// Removes the servers that have been down for a given time, outside any maintenance, and that nothing refers to. It
// stores nothing, so that time starts again with each process. Several processes may run it at once.
class RemovalPolicy {
 public:
  // `scheduler` and `admin` must outlive the policy.
  RemovalPolicy(Scheduler& scheduler, AdminClient& admin, Duration min_silence)
      : scheduler_(scheduler), admin_(admin), min_silence_(min_silence) {}

  // Never returns. Logs each removal, and the reason for which one is postponed.
  Task<> run_checks();

 private:
  struct Outage {
    uint64_t record_version = 0;  // A server that has run between two checks has another one.
    TimePoint start_time;
  };

  Task<Status> check_servers();

  Scheduler& scheduler_;
  AdminClient& admin_;
  Duration min_silence_;
  std::map<ServerId, Outage> outages_;
};

}  // namespace fedpool::admin
