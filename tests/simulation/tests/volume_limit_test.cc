// A pool with the maximum number of volumes.

#include "pool/state/catalog_commands.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kVolumeCount = pool::kMaxVolumeCount;
constexpr uint64_t kVolumeBytes = 16 * kMiB;

std::string get_volume_name(size_t index) { return fmt::format("volume-{}", index); }

class VolumeLimit : public testing::Test {
 protected:
  struct Cost {
    uint64_t sent_bytes = 0;
    uint64_t segment_count = 0;
    uint64_t written_bytes = 0;
  };

  void create_volumes(size_t begin_index, size_t end_index) {
    ASSERT_OK(cluster.run_task(
        run_until_failure(cluster.get_admin_process(), end_index - begin_index, 32, [&](size_t index) -> Task<Status> {
          co_return (co_await admin.create_volume("db", get_volume_name(begin_index + index), kVolumeBytes)).status();
        })));
  }

  Cost get_total_cost() {
    Cost cost;
    for (SimulatedServer& server : cluster.get_servers()) {
      cost.sent_bytes += cluster.get_network().get_sent_traffic(server.get_process()).byte_count;
      cost.segment_count += cluster.get_network().get_sent_traffic(server.get_process()).segment_count;
      cost.written_bytes += server.get_device().get_counters().written_bytes;
    }
    return cost;
  }

  // Returns the medians for a creation and its deletion, because some of them include a compaction of the Raft log.
  Cost measure_change_cost() {
    std::vector<Cost> costs;
    for (int index = 0; index < 9; ++index) {
      const Cost start = get_total_cost();
      EXPECT_OK(cluster.run_task(admin.create_volume("db", "probe", kVolumeBytes)));
      EXPECT_OK(cluster.run_task(admin.delete_volume("db", "probe", /*is_forced=*/true)));
      const Cost end = get_total_cost();
      costs.push_back({end.sent_bytes - start.sent_bytes, end.segment_count - start.segment_count,
                       end.written_bytes - start.written_bytes});
    }
    Cost median;
    for (const auto field : {&Cost::sent_bytes, &Cost::segment_count, &Cost::written_bytes}) {
      std::ranges::sort(costs, {}, field);
      median.*field = costs[costs.size() / 2].*field;
    }
    return median;
  }

  void write_volumes(size_t step) {
    for (size_t index = 0; index < kVolumeCount; index += step) {
      ASSERT_OK(cluster.run_task(cluster.get_gateways().back().write("db", get_volume_name(index), 0,
                                                                     Buffer::copy_from(make_block(index / step)))));
    }
  }

  // Uses a new gateway.
  void verify_volumes(size_t step) {
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 5min, 1s));
    const Result<std::vector<admin::VolumeInfo>> volumes = cluster.run_task(admin.list_volumes("db"));
    ASSERT_OK(volumes.status());
    EXPECT_EQ(volumes->size(), kVolumeCount);
    SimulatedGateway& gateway = cluster.add_gateway();
    for (size_t index = 0; index < kVolumeCount; index += step) {
      const Result<Buffer> data = cluster.run_task(gateway.read("db", get_volume_name(index), 0, kBlockBytes));
      ASSERT_OK(data.status());
      ASSERT_EQ(Block(data->data(), data->data() + data->size()), make_block(index / step)) << index;
    }
  }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 3, .hardware = {.device_bytes = 2 * kTiB}}};
  admin::AdminClient& admin = cluster.get_admin();
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 2 * kVolumeCount * kVolumeBytes, .volume_bytes = 0});
};

TEST_F(VolumeLimit, RaisesNoCostOfAChangeAndSurvivesTheLossOfEveryVoter) {
  constexpr size_t kWrittenStep = 97;
  create_volumes(0, 100);
  const Cost first_cost = measure_change_cost();
  ASSERT_NO_FATAL_FAILURE(create_volumes(100, kVolumeCount - 1));
  const Cost last_cost = measure_change_cost();
  fmt::print("sent_bytes={},{} segment_count={},{} written_bytes={},{}\n", first_cost.sent_bytes, last_cost.sent_bytes,
             first_cost.segment_count, last_cost.segment_count, first_cost.written_bytes, last_cost.written_bytes);
  EXPECT_LE(last_cost.sent_bytes, 1.25 * first_cost.sent_bytes);
  EXPECT_LE(last_cost.segment_count, 1.25 * first_cost.segment_count);
  EXPECT_LE(last_cost.written_bytes, 1.25 * first_cost.written_bytes);
  create_volumes(kVolumeCount - 1, kVolumeCount);
  EXPECT_THAT(cluster.run_task(admin.create_volume("db", "excess", kMiB)),
              has_error(absl::StatusCode::kResourceExhausted, "maximum of 20,000 volumes"));
  write_volumes(kWrittenStep);

  // A failover and moves. A new voter gets a Raft snapshot, and the new member gets the catalog.
  const uint64_t snapshot_count = test_hooks::get_coverage_counts().at("consensus.snapshot_installed");
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  cluster.retire_server(manager);
  const SimulatedServer& new_server = cluster.add_server(manager.get_rack());
  cluster.advance_time(10s);
  ASSERT_OK(cluster.run_task(admin.remove_servers({manager.get_name()})));
  cluster.advance_time(1min);
  ASSERT_NO_FATAL_FAILURE(verify_volumes(kWrittenStep));
  EXPECT_GT(test_hooks::get_coverage_counts().at("consensus.snapshot_installed"), snapshot_count);
  EXPECT_THAT(cluster.get_pool_status(pool_id).members(), testing::Contains(new_server.get_name()));

  // The restarted members rebuild the catalog from their disks.
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  std::vector<std::string> lost_names;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (std::ranges::count(voters, &server) > 0) {
      cluster.retire_server(server);
      lost_names.push_back(server.get_name());
    } else if (server.is_serving()) {
      restart_server(server);
    }
  }
  cluster.advance_time(10s);
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  EXPECT_EQ(cluster.run_task(admin.list_volumes("db")).value().size(), kVolumeCount);
}

}  // namespace
}  // namespace fedpool::simulation
