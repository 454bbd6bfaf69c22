// Servers that declare and sell the rates of their links.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::HasSubstr;

constexpr double kLinkRate = 25e6;  // 200 Mbit/s, of which 1,035 requests of 16 KiB a second are sold.

// Each rack holds one copy of every write. Its disks have far more IOPS than its link.
ClusterOptions make_options(double host_rate, double rack_rate, bool has_host_per_server = false) {
  return {.rack_count = 3,
          .servers_per_rack = 2,
          .hardware = {.profile = {.iops = 20'000, .bandwidth_bytes_per_second = kGiB, .latency = 100us}},
          .write_cost = std::nullopt,
          .declared_link_bytes_per_second = host_rate,
          .configure_server = [=](size_t /*server_index*/, server::ServerOptions& options, ServerHardware&) {
            options.rack_link_bytes_per_second = rack_rate;
            if (has_host_per_server) options.host = options.name;
          }};
}

Result<admin::PoolCreation> try_create_pool(SimulatedCluster& cluster, const PoolOptions& options) {
  return cluster.run_task(cluster.get_admin().create_and_assess_pool(options.name, options.to_target(), {}));
}

// Creates pools of 100 write IOPS until the links refuse one, and returns their IOPS.
uint64_t sell_links(SimulatedCluster& cluster, const std::string& name_prefix = "pool") {
  constexpr uint64_t kPoolIops = 100;
  for (uint64_t count = 0;; ++count) {
    const PoolOptions options{.name = fmt::format("{}-{}", name_prefix, count),
                              .capacity_bytes = kMiB,
                              .iops = kPoolIops,
                              .p99 = 1s,
                              .write_percent = 100};
    if (const Status status = try_create_pool(cluster, options).status(); !status.ok()) {
      EXPECT_THAT(status.ToString(), HasSubstr("short of link rate"));
      return count * kPoolIops;
    }
  }
}

TEST(LinkRate, ServersOfOneHostShareItsLink) {
  SimulatedCluster cluster(make_options(kLinkRate, 0));
  EXPECT_EQ(sell_links(cluster), 1000);
  for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster.add_server(rack);
  cluster.advance_time(10s);
  EXPECT_EQ(sell_links(cluster, "later"), 0);
}

TEST(LinkRate, EachHostAddsItsLink) {
  SimulatedCluster cluster(make_options(kLinkRate, 0, /*has_host_per_server=*/true));
  EXPECT_EQ(sell_links(cluster), 2000);
}

TEST(LinkRate, HostsOfOneRackShareItsUplink) {
  SimulatedCluster cluster(make_options(kLinkRate, kLinkRate, /*has_host_per_server=*/true));
  EXPECT_EQ(sell_links(cluster), 1000);
}

TEST(LinkRate, RaisedTargetBeyondTheLinksDegradesThePool) {
  LoadedCluster cluster(make_options(kLinkRate, 0));
  PoolOptions options{.iops = 400, .p99 = 1s, .write_percent = 100};
  const PoolId pool_id = cluster.create_loaded_pool(options);
  options.iops = 4000;
  ASSERT_OK(set_target(cluster, options));
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "link rate", 60s));
  options.iops = 400;
  ASSERT_OK(set_target(cluster, options));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(LinkRate, RefusesAP99ThatTheCopiesOfOneRequestExceed) {
  SimulatedCluster cluster(make_options(kLinkRate, 0));
  PoolOptions options{.iops = 100, .p99 = 8ms, .request_bytes = 64 * kKiB};
  EXPECT_THAT(try_create_pool(cluster, options).status().ToString(), HasSubstr("raise --p99 to at least"));
  options.request_bytes = kIoUnitBytes;
  EXPECT_OK(try_create_pool(cluster, options));
}

TEST(LinkRate, WriteCostOfOneMakesTheRefusalAWarning) {
  const PoolOptions options{.iops = 4000, .p99 = 50ms, .write_percent = 100};
  ClusterOptions cluster_options = make_options(kLinkRate, 0);
  {
    SimulatedCluster cluster(cluster_options);
    EXPECT_THAT(try_create_pool(cluster, options).status().ToString(), HasSubstr("short of link rate"));
  }
  cluster_options.write_cost = market::WriteCostSetting{1};
  SimulatedCluster cluster(cluster_options);
  const Result<admin::PoolCreation> creation = try_create_pool(cluster, options);
  ASSERT_OK(creation);
  EXPECT_THAT(creation->warning, HasSubstr("the declared links may not carry"));
}

TEST(LinkRate, RepairMayExceedAServersPartOfTheLink) {
  LoadedCluster cluster(make_options(kLinkRate, 0));
  const PoolId pool_id = cluster.create_loaded_pool({.iops = 400, .p99 = 1s, .write_percent = 100});
  sell_links(cluster);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.crash();
  EXPECT_TRUE(wait_for_replacement(cluster, pool_id, server, 300s));
}

}  // namespace
}  // namespace fedpool::simulation
