#include "market_model/workloads.h"

#include <array>
#include <numeric>

namespace fedpool::market {
namespace {

template <typename Value>
std::vector<Value> repeat_values(std::initializer_list<std::pair<size_t, Value>> counted_values) {
  std::vector<Value> values;
  for (const auto& [count, value] : counted_values) values.insert(values.end(), count, value);
  return values;
}

void add_servers(Fleet& fleet, size_t rack_count, const std::vector<Generation>& servers) {
  for (size_t index = 0; index < servers.size(); ++index)
    fleet.add_server(servers[index], fmt::format("rack-{}", index % rack_count));
}

}  // namespace

proto::PoolTarget make_target(uint64_t capacity_bytes, uint64_t iops, Duration p99, uint32_t copies,
                              uint32_t write_percent) {
  proto::PoolTarget target;
  target.set_capacity_bytes(capacity_bytes);
  target.set_iops(iops);
  target.set_p99_us(p99 / 1us);
  target.set_copies(copies);
  target.set_write_percent(write_percent);
  return target;
}

std::vector<proto::PoolTarget> build_rack_failure_fleet(Fleet& fleet) {
  add_servers(fleet, 12,
              repeat_values<Generation>({{18, {768 * kMiB, 600, 2ms}},
                                         {24, {512 * kMiB, 1000, 700us}},
                                         {24, {768 * kMiB, 1500, 300us}},
                                         {18, kRackFailureArrival},
                                         {12, {1536 * kMiB, 3200, 80us}}}));
  return repeat_values<proto::PoolTarget>({{1, make_target(4096 * kMiB, 6000, 10ms, 3, 30)},
                                           {16, make_target(512 * kMiB, 1500, 10ms, 3, 50)},
                                           {70, make_target(160 * kMiB, 300, 25ms, 3, 70)},
                                           {1, make_target(128 * kMiB, 400, 25ms, 3, 50)}});
}

std::vector<proto::PoolTarget> build_busy_repair_fleet(Fleet& fleet) {
  add_servers(fleet, 10,
              repeat_values<Generation>({{6, {512 * kMiB, 500, 3ms}},
                                         {6, {320 * kMiB, 900, 700us}},
                                         {6, {384 * kMiB, 1400, 300us}},
                                         {6, {512 * kMiB, 2000, 150us}},
                                         {6, {640 * kMiB, 3000, 80us}}}));
  return repeat_values<proto::PoolTarget>({{12, make_target(136 * kMiB, 1000, 10ms, 3, 40)},
                                           {20, make_target(64 * kMiB, 270, 30ms, 3, 70)},
                                           {2, make_target(384 * kMiB, 300, 200ms, 2, 20)},
                                           {1, make_target(128 * kMiB, 500, 20ms, 5, 30)},
                                           {1, make_target(64 * kMiB, 400, 25ms, 3, 50)}});
}

std::vector<proto::PoolTarget> build_large_fleet(Fleet& fleet, size_t server_count, double sold_fraction) {
  constexpr size_t kPoolCount = 4000;
  constexpr std::array<Generation, 5> kGenerations{{{200 * kGiB, 1000, 2ms},
                                                    {300 * kGiB, 2000, 700us},
                                                    {450 * kGiB, 4000, 300us},
                                                    {650 * kGiB, 8000, 150us},
                                                    kLargeFleetArrival}};
  constexpr std::array<Duration, 3> kP99Targets{10ms, 25ms, 100ms};
  Random& random = fleet.get_simulation().get_random();
  std::vector<Generation> servers;
  double sold_bytes = 0;
  double sold_iops = 0;
  for (size_t index = 0; index < server_count; ++index) {
    servers.push_back(kGenerations[random.draw_below(kGenerations.size())]);
    sold_bytes += static_cast<double>(servers.back().capacity_bytes) * sold_fraction;
    sold_iops += servers.back().iops * sold_fraction;
  }
  add_servers(fleet, 45, servers);

  std::vector<double> sizes;
  std::vector<double> rates;
  for (size_t index = 0; index < kPoolCount; ++index) {
    sizes.push_back(std::min(170.0, std::lognormal_distribution(0.0, 1.4)(random)));
    rates.push_back(sizes.back() * std::lognormal_distribution(0.0, 0.7)(random));
  }
  // Three copies at 50% writes cost two device units per request.
  const double size_scale = sold_bytes / 3 / std::reduce(sizes.begin(), sizes.end());
  const double rate_scale = sold_iops / 2 / std::reduce(rates.begin(), rates.end());
  std::vector<proto::PoolTarget> targets(kPoolCount);
  for (size_t index = 0; index < kPoolCount; ++index) {
    targets[index] = make_target(std::llround(sizes[index] * size_scale), std::llround(rates[index] * rate_scale),
                                 kP99Targets[index % kP99Targets.size()], 3, 50);
  }
  return targets;
}

std::vector<proto::PoolTarget> build_mismatched_fleet(Fleet& fleet, size_t server_count, double sold_fraction) {
  constexpr std::array<std::pair<Duration, Duration>, 5> kLatenciesAndTargets{
      {{4ms, 200ms}, {1800us, 60ms}, {500us, 40ms}, {200us, 20ms}, {100us, 10ms}}};
  const size_t generation_size = server_count / kLatenciesAndTargets.size();
  const size_t class_size = std::clamp<size_t>(generation_size / 3, 10, 50);
  Random& random = fleet.get_simulation().get_random();
  std::vector<Generation> servers;
  std::vector<proto::PoolTarget> classes;
  double iops = 200;
  for (const auto& [latency, p99] : kLatenciesAndTargets) {
    iops = std::round(iops * (1.5 + 0.7 * random.draw_fraction()));
    const Generation generation{(256 + random.draw_below(768)) * kMiB, iops, latency};
    servers.insert(servers.end(), generation_size, generation);
    const double servers_per_pool =
        sold_fraction * static_cast<double>(generation_size) / static_cast<double>(class_size);
    const auto write_percent = static_cast<uint32_t>(20 + random.draw_below(70));
    classes.push_back(make_target(std::llround(servers_per_pool * static_cast<double>(generation.capacity_bytes) / 3),
                                  std::llround(servers_per_pool * iops / (1 + 0.02 * write_percent)), p99, 3,
                                  write_percent));
  }
  add_servers(fleet, std::clamp<size_t>(server_count / 10, 6, 16), servers);
  std::ranges::shuffle(classes, random);
  std::vector<proto::PoolTarget> targets;
  for (const proto::PoolTarget& target : classes) targets.insert(targets.end(), class_size, target);
  return targets;
}

}  // namespace fedpool::market
