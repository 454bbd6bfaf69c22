#include "market/shortfall.h"

#include <fmt/format.h>

#include <cmath>
#include <vector>

#include "base/quantity.h"

namespace fedpool::market {

void Shortfall::add_replicas(const proto::Grant& grant, size_t replica_count) {
  replica_count_ += replica_count;
  capacity_bytes_ += replica_count * grant.capacity_bytes();
  iops_ += static_cast<double>(replica_count) * grant.iops();
}

void Shortfall::set_rack_shortage(size_t copy_count, size_t rack_count) {
  cause_ = fmt::format(
      "{0} copies need {0} racks, but only {1} have a reachable server without a drain; add servers in another rack, "
      "cancel a drain or lower --copies",
      copy_count, rack_count);
}

void Shortfall::set_rejections(const std::map<Rejection, size_t>& server_counts, bool needs_faster_servers,
                               Duration admissible_p99) {
  std::vector<std::string> causes;
  std::string remedy =
      needs_faster_servers ? "one replica needs more IOPS than any of them has, so add faster servers" : "add servers";
  for (const auto& [rejection, count] : server_counts) {
    causes.push_back(fmt::format("{} {} {}", count, count == 1 ? "is" : "are", describe_rejection(rejection)));
    if (rejection == Rejection::kCapacity) remedy += " or lower --capacity";
    if (rejection == Rejection::kIops || (rejection == Rejection::kLink && !server_counts.contains(Rejection::kIops)))
      remedy += " or lower --iops";
    if (rejection == Rejection::kLink) remedy += " or use faster links (--link-rate, --rack-link-rate)";
    if (rejection == Rejection::kLatency) remedy += " or raise --p99";
    if (rejection == Rejection::kLatency && admissible_p99 != Duration::max())
      remedy += " to at least " + format_duration(admissible_p99);
  }
  cause_ = fmt::format("of the servers asked in permitted racks, {}; {}", fmt::join(causes, " and "), remedy);
}

std::string Shortfall::format_message(size_t requested_count) const {
  if (replica_count_ == 0) return "";
  return fmt::format("{} of {} replicas do not fit, and these need {} and {} IOPS: {}", format_count(replica_count_),
                     format_count(requested_count), format_size(capacity_bytes_),
                     format_count(static_cast<uint64_t>(std::ceil(iops_))), cause_);
}

}  // namespace fedpool::market
