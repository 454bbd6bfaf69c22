// Only a creation or a growth may be refused for lack of metadata space.

#include "simulation/tests/large_catalog_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

enum class Limit : uint8_t { kSpaceForSale, kSpaceForRepairs, kCatalogSize };

// The record of the volume exceeds the command size that is always admitted.
constexpr int kSnapshotCount = 120;

class FullCatalog : public testing::TestWithParam<Limit> {
 protected:
  static ExportName make_snapshot_name(int index) {
    return {.pool_name = "db", .volume_name = kDefaultVolumeName, .snapshot_name = fmt::format("{:060}", index)};
  }

  void SetUp() override {
    proto::VolumeSettings settings;
    settings.set_is_exclusive(true);
    ASSERT_OK(cluster.run_task(admin.create_volume("db", "exclusive", kMiB, nullptr, settings)));
    ASSERT_OK(cluster.run_task(admin.issue_credential("db", "host")));
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    for (int index = 0; index < kSnapshotCount; ++index)
      ASSERT_OK(cluster.run_task(admin.create_snapshots({make_snapshot_name(index)}, /*is_expendable=*/false)));
    ASSERT_OK(cluster.run_task(admin.set_snapshot_hold(make_snapshot_name(0), true)));
    ASSERT_OK(cluster.run_task(admin.clone_volume(make_snapshot_name(2), "db", "clone")));
    GetParam() == Limit::kCatalogSize ? fill_catalog() : fill_servers();
  }

  void fill_catalog() {
    const auto is_full = has_error(StatusCode::kResourceExhausted, "has the maximum of 24 MiB");
    ASSERT_THAT(create_filler_volumes(cluster, 20'000, 64), is_full);
    cluster.advance_time(1s);
    ASSERT_THAT(create_filler_volumes(cluster, 1000, 0, 20'000), is_full);
    EXPECT_GT(cluster.get_pool_layout(pool_id).ByteSizeLong(), 24 * kMiB - 256 * kKiB);
  }

  void fill_servers() {
    const auto use = GetParam() == Limit::kSpaceForSale ? store::MetadataUse::kGrowth : store::MetadataUse::kRepair;
    // A voter compacts its log after a round, which frees space.
    for (int round = 0; round < 4; ++round) {
      for (SimulatedServer& server : cluster.get_servers()) {
        store::Store& store = server.get_instance()->get_store();
        store.reserve_metadata(fmt::format("filler/{}", round), store.get_metadata_free_bytes(use));
      }
      cluster.advance_time(1min);
    }
  }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 1, .hardware = kLargeHardware}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 4 * kGiB, .p99 = 200ms, .volume_bytes = kMiB});
  admin::AdminClient& admin = cluster.get_admin();
};

TEST_P(FullCatalog, RefusesOnlyCreationsAndGrowth) {
  const auto is_refused = has_error(StatusCode::kResourceExhausted, "");
  const std::string long_name(50, 'x');
  EXPECT_THAT(cluster.run_task(admin.create_volume("db", long_name, kBlockBytes)), is_refused);
  proto::VolumeSettings settings;
  settings.add_labels()->set_key(long_name);
  settings.mutable_labels(0)->set_value(long_name);
  EXPECT_THAT(cluster.run_task(admin.set_volume("db", "clone", settings)), is_refused);
  EXPECT_THAT(cluster.run_task(admin.issue_credential("db", long_name)), is_refused);
  EXPECT_THAT(cluster.run_task(admin.create_snapshots({make_snapshot_name(kSnapshotCount)}, false)), is_refused);

  SimulatedGateway& gateway = cluster.get_gateways().front();
  EXPECT_OK(cluster.run_task(gateway.write("db", "exclusive", 0, Buffer::copy_from(make_block(1)))));
  EXPECT_OK(cluster.run_task(admin.release_volume("db", "exclusive", "gateway-0")));
  EXPECT_OK(cluster.run_task(admin.release_volume("db", "exclusive", "gateway-0", /*is_cancelled=*/true)));
  EXPECT_OK(cluster.run_task(admin.release_volume("db", "exclusive", "absent-gateway")));
  EXPECT_THAT(cluster.run_task(admin.release_volume("db", "exclusive", long_name)), is_refused);

  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  cluster.advance_time(30s);
  const Result<admin::VolumeDetails> details = cluster.run_task(admin.get_volume_details("db", kDefaultVolumeName));
  EXPECT_EQ(details.value().requests.value().write_count(), 2);

  gateway.crash();
  cluster.advance_time(1min);
  EXPECT_OK(cluster.run_task(admin.roll_back_volume(make_snapshot_name(kSnapshotCount - 1))));
  EXPECT_OK(cluster.run_task(admin.flatten_volume("db", "clone", /*waits=*/true)));
  EXPECT_OK(cluster.run_task(admin.set_snapshot_hold(make_snapshot_name(0), false)));
  EXPECT_OK(cluster.run_task(admin.delete_volume("db", "clone", /*is_forced=*/false, nullptr, 1h)));
  EXPECT_OK(cluster.run_task(admin.restore_volume("db", "clone")));
  EXPECT_OK(cluster.run_task(admin.delete_snapshot(make_snapshot_name(1))));
  EXPECT_OK(cluster.run_task(admin.revoke_credential("db", "host")));
  EXPECT_OK(cluster.run_task(admin.delete_volume("db", "clone")));
  EXPECT_OK(cluster.run_task(admin.delete_pool("db", /*is_forced=*/true)));
}

INSTANTIATE_TEST_SUITE_P(Limits, FullCatalog,
                         testing::Values(Limit::kSpaceForSale, Limit::kSpaceForRepairs, Limit::kCatalogSize));

}  // namespace
}  // namespace fedpool::simulation
