#include "market/reclaim_plan.h"

#include <algorithm>

#include "market/bid.h"

namespace fedpool::market {
namespace {

// A shift fails if no other replica of the shard is on a server with unsold IOPS.
constexpr double kShiftSuccessFraction = 0.5;

double get_shifted_iops(const proto::Bid& bid, const proto::Resources& missing) {
  return std::max(0.0, missing.iops() - bid.provisional().iops()) / kShiftSuccessFraction;
}

}  // namespace

void ReclaimPlan::add_bidder(const proto::Bid& bid) {
  if (!bid.is_closed() && !bid.is_slow()) unsold_iops_ += std::max(0.0, bid.sellable_iops() - bid.granted_iops());
}

bool ReclaimPlan::can_reclaim(const proto::Bid& bid, const proto::Grant& required) const {
  const proto::Resources missing = get_missing(bid, required);
  return missing.capacity_bytes() <= bid.provisional().capacity_bytes() &&
         (is_retry_ ? kShiftSuccessFraction : 1) * get_shifted_iops(bid, missing) <=
             std::min(bid.shiftable_iops(), std::max(0.0, unsold_iops_));
}

void ReclaimPlan::add_reclaim(const proto::Bid& bid, const proto::Grant& required) {
  const proto::Resources missing = get_missing(bid, required);
  Entry& entry = entries_[bid.server().server_id()];
  entry.required.set_capacity_bytes(entry.required.capacity_bytes() + required.capacity_bytes());
  entry.required.set_iops(entry.required.iops() + get_charged_iops(bid, required));
  entry.reclaim.server = bid.server();
  proto::ReclaimRequest& request = entry.reclaim.request;
  unsold_iops_ -= get_shifted_iops(bid, missing) - request.shifted_iops();
  request.set_shifted_iops(get_shifted_iops(bid, missing));
  request.set_should_reclaim_provisional(missing.capacity_bytes() > 0 || bid.provisional().iops() > 0);
}

void ReclaimPlan::subtract_assigned(const proto::Bid& bid, const proto::Grant& amounts) {
  proto::Resources& required = entries_.at(bid.server().server_id()).required;
  required.set_capacity_bytes(required.capacity_bytes() - amounts.capacity_bytes());
  required.set_iops(required.iops() - get_charged_iops(bid, amounts));
}

std::vector<Reclaim> ReclaimPlan::list_reclaims() const {
  std::vector<Reclaim> reclaims;
  reclaims.reserve(entries_.size());
  for (const auto& [server_id, entry] : entries_) reclaims.push_back(entry.reclaim);
  return reclaims;
}

proto::Resources ReclaimPlan::get_missing(const proto::Bid& bid, const proto::Grant& required) const {
  const auto entry = entries_.find(bid.server().server_id());
  const proto::Resources& planned =
      entry == entries_.end() ? proto::Resources::default_instance() : entry->second.required;
  const uint64_t required_bytes = planned.capacity_bytes() + required.capacity_bytes();
  const uint64_t limit_bytes = get_capacity_limit(bid, required.may_borrow_capacity());
  proto::Resources missing;
  if (required_bytes > 0) {
    missing.set_capacity_bytes(std::max(bid.granted_bytes() + required_bytes, limit_bytes) - limit_bytes);
  }
  missing.set_iops(std::max(0.0, planned.iops() + get_charged_iops(bid, required) - get_repair_iops(bid)));
  return missing;
}

}  // namespace fedpool::market
