#include "pool/agent/read_shift_selector.h"

#include <algorithm>

#include "market/read_shares.h"

namespace fedpool::pool {
namespace {

// Both count from the first request.
constexpr Duration kShiftTimeout = 500ms;
constexpr Duration kRefusalLifetime = 20s;

}  // namespace

double ReadShiftSelector::get_shiftable_iops(const proto::Grant& grant, TimePoint now) const {
  const auto request = request_times_.find(GrantId{grant.grant_id()});
  const bool has_refused = request != request_times_.end() && now > request->second + kShiftTimeout &&
                           now < request->second + kRefusalLifetime;
  return has_refused || grant.read_share_count() < 0 ? 0
                                                     : market::get_read_share_iops(grant.iops(), grant.write_iops());
}

std::vector<proto::Grant> ReadShiftSelector::select_grants(std::vector<proto::Grant> grants, double iops, TimePoint now,
                                                           Random& random) {
  std::erase_if(request_times_, [&](const auto& entry) { return now >= entry.second + kRefusalLifetime; });
  std::ranges::shuffle(grants, random);
  std::vector<proto::Grant> selected;
  for (proto::Grant& grant : grants) {
    const double shiftable_iops = get_shiftable_iops(grant, now);
    if (iops <= 0 || shiftable_iops <= 0) continue;
    iops -= shiftable_iops;
    request_times_.try_emplace(GrantId{grant.grant_id()}, now);
    selected.push_back(std::move(grant));
  }
  return selected;
}

}  // namespace fedpool::pool
