#include "client/snapshot/pool_poller.h"

namespace fedpool::client {
namespace {

// Many attachments share one poll, and a brief one needs none.
constexpr Duration kRestartDelay = 500ms;

}  // namespace

PoolPoller::PoolPoller(GatewayContext& gateway, std::shared_ptr<PoolSession> pool, pool::TaskRunner& runner)
    : gateway_(gateway),
      pool_(std::move(pool)),
      runner_(runner),
      manager_(gateway.runtime, gateway.endpoint, consensus::GroupId{pool_->get_layout().pool_id()},
               {pool_->get_layout().voters().begin(), pool_->get_layout().voters().end()}) {}

void PoolPoller::set_attached(VolumeId volume_id, bool is_attached) {
  if (is_attached) {
    volume_ids_.insert(volume_id);
  } else {
    volume_ids_.erase(volume_id);
  }
  if (!restart_timer_.is_pending()) restart_timer_.start_after(kRestartDelay);
}

void PoolPoller::restart_poll() {
  if (poller_) return poller_->restart_poll();
  if (volume_ids_.empty()) return;
  poller_.emplace(gateway_.runtime, gateway_.endpoint, manager_, PoolId{pool_->get_layout().pool_id()}, runner_,
                  [this] { return list_volumes(); });
}

std::vector<VolumeId> PoolPoller::list_volumes() {
  manager_.add_voters({pool_->get_layout().voters().begin(), pool_->get_layout().voters().end()});
  return {volume_ids_.begin(), volume_ids_.end()};
}

}  // namespace fedpool::client
