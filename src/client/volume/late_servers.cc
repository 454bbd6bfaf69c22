#include "client/volume/late_servers.h"

#include <absl/container/btree_map.h>

namespace fedpool::client {
namespace {

constexpr double kMinLateFraction = 0.03;
constexpr double kMinRatioToMedian = 4;
constexpr Duration kLateSilence = 1s;

}  // namespace

std::vector<ServerId> find_late_servers(const std::map<uint32_t, ShardLocator>& locators, Duration p99, TimePoint now) {
  absl::btree_map<ServerId, double> fraction_by_server;
  std::vector<double> fractions;
  for (const auto& [shard_index, locator] : locators) {
    const ShardRoute& route = *locator.get_route();
    for (const size_t index : MemberIndices(route.get_all())) {
      const auto [entry, is_new] =
          fraction_by_server.try_emplace(ServerId{route.get_members()[index]->server().server_id()});
      if (!is_new) continue;
      PeerChannel& channel = route.get_channel(index);
      // The backlog of a single pause stays in the histogram for several half-lives.
      const RecentLatencies& latencies = channel.get_latencies();
      if (latencies.get_maximum() > p99) entry->second = latencies.get_fraction_above(p99, now);
      if (channel.is_unresponsive(kLateSilence, now)) entry->second = 1;
      fractions.push_back(entry->second);
    }
  }
  if (fractions.empty()) return {};
  const auto median = fractions.begin() + std::ssize(fractions) / 2;
  std::ranges::nth_element(fractions, median);
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, fraction] : fraction_by_server) {
    if (fraction > std::max(kMinLateFraction, kMinRatioToMedian * *median)) server_ids.push_back(server_id);
  }
  return server_ids;
}

}  // namespace fedpool::client
