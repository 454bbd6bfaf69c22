#pragma once

#include <memory>
#include <set>

#include "client/volume/pool_session.h"
#include "pool/snapshots/task_poller.h"

namespace fedpool::client {

// Offers a gateway to one pool's manager, as the runner for the volumes that its tenants have attached. Another runner
// would take their shards over, which pauses them.
class PoolPoller {
 public:
  // The references must outlive the poller.
  PoolPoller(GatewayContext& gateway, std::shared_ptr<PoolSession> pool, pool::TaskRunner& runner);

  void set_attached(VolumeId volume_id, bool is_attached);
  [[nodiscard]] bool is_idle() const { return volume_ids_.empty() && !(poller_ && poller_->has_running_tasks()); }

 private:
  void restart_poll();
  std::vector<VolumeId> list_volumes();

  GatewayContext& gateway_;
  std::shared_ptr<PoolSession> pool_;
  pool::TaskRunner& runner_;
  std::set<VolumeId> volume_ids_;
  consensus::LeaderClient manager_;
  std::optional<pool::TaskPoller> poller_;
  Timer restart_timer_{gateway_.runtime, [this] { restart_poll(); }};
};

}  // namespace fedpool::client
