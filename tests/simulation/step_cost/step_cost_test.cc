// No step of a server's or a gateway's event loop may copy, encode or parse a whole catalog.

#include <gtest/gtest-spi.h>

#include "pool/state/catalog_commands.h"
#include "simulation/step_cost/allocation_counter.h"
#include "simulation/tests/large_catalog_support.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kVolumeCount = pool::kMaxVolumeCount;
constexpr int kLabelCount = 8;
// About half of the encoded catalog, and three times the copy of a page.
constexpr uint64_t kMaxStepCost = 5 * kMiB / 2;

class StepCost : public testing::Test {
 protected:
  void expect_short_steps(const char* name, absl::FunctionRef<void()> action) {
    uint64_t max_cost = 0;
    uint64_t end_cost = get_allocation_cost();
    cluster.get_simulation().set_step_observer([&](const SimulatedProcess& process) {
      const uint64_t start_cost = std::exchange(end_cost, get_allocation_cost());
      if (&process != &cluster.get_admin_process()) max_cost = std::max(max_cost, end_cost - start_cost);
    });
    action();
    cluster.get_simulation().set_step_observer(nullptr);
    fmt::print("{}: max_step_cost={}\n", name, max_cost);
    EXPECT_LT(max_cost, kMaxStepCost) << name;
  }

  void expect_short_queries() {
    expect_short_steps("volume list",
                       [&] { EXPECT_EQ(cluster.run_task(admin.list_volumes("db"))->size(), kVolumeCount); });
    expect_short_steps("pool show",
                       [&] { EXPECT_EQ(cluster.run_task(admin.get_pool("db"))->volumes_size(), kVolumeCount); });
    expect_short_steps("volume show", [&] { EXPECT_OK(cluster.run_task(admin.get_volume_details("db", "disk"))); });
    expect_short_steps("all volumes",
                       [&] { EXPECT_EQ(cluster.run_task(admin.list_all_volumes())->volumes.size(), kVolumeCount); });
    expect_short_steps("volume usage",
                       [&] { EXPECT_EQ(cluster.run_task(admin.list_volume_usage("db"))->size(), kVolumeCount); });
    expect_short_steps("snapshot list", [&] { EXPECT_OK(cluster.run_task(admin.list_snapshots("db"))); });
    expect_short_steps("export list", [&] {
      EXPECT_EQ(cluster.run_task(gateway.get_catalog().list_volumes("db", pool_id))->size(), kVolumeCount);
    });
  }

  void change_catalog() {
    const ExportName name{.pool_name = "db", .volume_name = "disk", .snapshot_name = "first"};
    EXPECT_OK(cluster.run_task(admin.create_snapshots({name}, /*is_expendable=*/true)));
    EXPECT_OK(cluster.run_task(admin.delete_snapshot(name)));
    EXPECT_OK(cluster.run_task(admin.delete_volume("db", make_filler_name(0), /*is_forced=*/true)));
    EXPECT_OK(create_filler_volumes(cluster, 1, kLabelCount));
    cluster.advance_time(5s);
  }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 3, .hardware = kLargeHardware}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 2 * kGiB, .p99 = 200ms, .volume_bytes = kMiB});
  admin::AdminClient& admin = cluster.get_admin();
  SimulatedGateway& gateway = cluster.get_gateways().front();
};

TEST_F(StepCost, IsBoundedWithTheMaximumOfVolumes) {
  const auto create_volumes = [&] { EXPECT_OK(create_filler_volumes(cluster, kVolumeCount - 1, kLabelCount)); };
  // A known issue in README.md: a voter encodes and stores a Raft snapshot in one step.
  EXPECT_NONFATAL_FAILURE(expect_short_steps("log compaction", create_volumes), "log compaction");
  cluster.advance_time(5s);
  expect_short_queries();
  expect_short_steps("cluster status", [&] { EXPECT_OK(cluster.run_task(admin.get_cluster_status())); });
  expect_short_steps("changes", [&] { change_catalog(); });

  expect_short_steps("pool set --iops", [&] {
    admin::TargetChange change;
    change.set_iops(2000);
    EXPECT_OK(cluster.run_task(admin.set_pool_target("db", change)));
  });

  const uint64_t initial_page_count = count_catalog_pages();
  expect_short_steps("new members", [&] {
    EXPECT_OK(set_capacity(cluster, 64 * kGiB));
    cluster.advance_time(1min);
  });
  EXPECT_GT(count_catalog_pages(), initial_page_count);

  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  for (SimulatedServer* voter : std::span(voters).first(3)) voter->crash();
  cluster.advance_time(30s);
  SCOPED_TRACE("without a manager");
  expect_short_queries();
}

}  // namespace
}  // namespace fedpool::simulation
