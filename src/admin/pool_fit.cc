#include "admin/pool_fit.h"

#include <algorithm>
#include <numeric>

#include "market/bid.h"
#include "market/demand.h"

namespace fedpool::admin {
namespace {

// Returns how many copies of the whole pool the server can still admit; usually a fraction of one.
double count_admissible_copies(const proto::Bid& bid, const proto::Grant& copy) {
  if (!market::is_valid_bid(bid) || bid.is_closed() || bid.is_slow()) return 0;
  const double free_bytes =
      static_cast<double>(market::get_capacity_limit(bid, false)) - static_cast<double>(bid.granted_bytes());
  const double free_iops = std::min(market::get_unsold_iops(bid), market::get_latency_iops_limit(bid, copy));
  return std::max(0.0, std::min(free_bytes / static_cast<double>(copy.capacity_bytes()),
                                free_iops / market::get_charged_iops(bid, copy)));
}

}  // namespace

uint64_t estimate_pool_count(const proto::PoolTarget& target, const std::map<std::string, RackSample>& racks) {
  const proto::Grant copy = market::make_replica_grant(PoolId{1}, 0, target, target.capacity_bytes(), 1);
  std::vector<double> copy_counts;
  for (const auto& [name, rack] : racks) {
    double copy_count = 0;
    for (const proto::Bid& bid : rack.bids)
      copy_count += count_admissible_copies(bid, copy) / static_cast<double>(rack.bids.size());
    copy_counts.push_back(copy_count * static_cast<double>(rack.server_count));
  }
  if (copy_counts.size() < target.copies()) return 0;
  // The k largest racks hold at most k copies of each pool, so the others must hold the rest.
  std::ranges::sort(copy_counts, std::greater());
  double pool_count = std::numeric_limits<double>::max();
  for (uint32_t skipped_count = 0; skipped_count < target.copies(); ++skipped_count) {
    pool_count = std::min(pool_count, std::reduce(copy_counts.begin() + skipped_count, copy_counts.end()) /
                                          (target.copies() - skipped_count));
  }
  return static_cast<uint64_t>(pool_count);
}

}  // namespace fedpool::admin
