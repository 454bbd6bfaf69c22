#include "pool/agent/layout_store.h"

#include <fmt/core.h>

#include "simulation/runtime/memory_metadata_store.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::pool {
namespace {

TEST(LayoutStore, LayoutThatDoesNotFitAffectsNoOtherPool) {
  simulation::Simulation simulation(1);
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::MemoryMetadataStore metadata(process);
  metadata.set_capacity_bytes(kKiB);
  LayoutStore layouts(process, metadata);
  for (const uint64_t pool_id : {1, 2}) {
    proto::PoolLayout catalog;
    catalog.set_pool_id(pool_id);
    catalog.set_name(std::string(pool_id == 1 ? kKiB : 1, 'x'));
    layouts.save_catalog(catalog);
  }
  EXPECT_OK(simulation.run_task(layouts.flush(PoolId{2})));
  EXPECT_EQ(metadata.get_entries().size(), 1);
  EXPECT_THAT(simulation.run_task(layouts.flush(PoolId{1})),
              simulation::has_error(absl::StatusCode::kResourceExhausted));
}

constexpr PoolId kPoolId{1};

// Has the volumes from `begin_id` to below `end_id`.
proto::PoolLayout make_catalog(uint64_t revision, uint32_t begin_id, uint32_t end_id) {
  proto::PoolLayout catalog;
  catalog.set_pool_id(to_number(kPoolId));
  catalog.set_revision(revision);
  catalog.set_next_volume_id(end_id);
  for (uint32_t volume_id = begin_id; volume_id < end_id; ++volume_id) {
    proto::VolumeLayout& volume = *catalog.add_volumes();
    volume.set_volume_id(volume_id);
    volume.set_name(fmt::format("volume-{}", volume_id));
    volume.add_segments()->add_shard_indices(volume_id);
  }
  return catalog;
}

std::set<uint32_t> list_volume_ids(const proto::PoolLayout& catalog) {
  std::set<uint32_t> volume_ids;
  for (const proto::VolumeLayout& volume : catalog.volumes()) volume_ids.insert(volume.volume_id());
  return volume_ids;
}

class StoredCatalog : public testing::Test {
 protected:
  // Flushes in several commits, and calls `check` with the catalog that a restart would load after each.
  void check_each_crash(absl::FunctionRef<void(const proto::PoolLayout&)> check) {
    bool is_flushed = false;
    TaskScope flush;
    flush.spawn([&]() -> Task<> { is_flushed = (co_await layouts.flush(kPoolId)).ok(); });
    const uint64_t first_count = metadata.get_commit_count();
    uint64_t checked_count = first_count;
    const auto check_new_commit = [&] {
      // The next commit starts once the previous one is durable.
      if (std::exchange(checked_count, metadata.get_commit_count()) == metadata.get_commit_count() && !is_flushed)
        return false;
      LayoutStore restarted(process, metadata);
      restarted.convert_legacy_catalog(kPoolId);
      check(restarted.load_catalog(kPoolId));
      return is_flushed;
    };
    ASSERT_TRUE(simulation.wait_until(check_new_commit, 10s, 5us));
    EXPECT_GE(checked_count - first_count, 3);
  }

  simulation::Simulation simulation{1};
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::MemoryMetadataStore metadata{process};
  LayoutStore layouts{process, metadata};
};

TEST_F(StoredCatalog, CrashNeitherDeletesALiveVolumeNorRevivesADeletedOne) {
  layouts.save_catalog(make_catalog(1, 1, 3000));
  check_each_crash(
      [](const proto::PoolLayout& catalog) { EXPECT_EQ(catalog.volumes_size(), catalog.revision() == 0 ? 0 : 2999); });
  layouts.save_catalog(make_catalog(2, 2000, 5000));
  check_each_crash([](const proto::PoolLayout& catalog) {
    ASSERT_GT(catalog.revision(), 0);
    const std::set<uint32_t> volume_ids = list_volume_ids(catalog);
    EXPECT_EQ(std::distance(volume_ids.lower_bound(2000), volume_ids.end()), catalog.next_volume_id() - 2000);
    if (catalog.revision() == 2) EXPECT_EQ(*volume_ids.begin(), 2000);
  });
  layouts.erase_pool(kPoolId);
  check_each_crash(
      [](const proto::PoolLayout& catalog) { EXPECT_EQ(catalog.volumes_size(), catalog.revision() == 0 ? 0 : 3000); });
  EXPECT_THAT(metadata.get_entries(), testing::IsEmpty());
}

TEST_F(StoredCatalog, LegacyCatalogKeepsExactlyItsListedVolumes) {
  const std::string prefix = "pool/0000000000000001/";
  proto::PoolLayout catalog = make_catalog(1, 1, 3000);
  for (proto::VolumeLayout& volume : *catalog.mutable_volumes()) {
    ASSERT_OK(simulation.run_task(metadata.commit_metadata(
        {{fmt::format("{}volume/{}", prefix, volume.volume_id()), volume.SerializeAsString()}})));
    volume.clear_name();
    volume.clear_segments();
  }
  catalog.mutable_volumes()->DeleteSubrange(2, 2997);
  ASSERT_OK(simulation.run_task(metadata.commit_metadata({{prefix + "volume_catalog", catalog.SerializeAsString()}})));
  proto::PoolLayout expected = make_catalog(1, 1, 3);
  expected.set_next_volume_id(3000);
  expected.set_revocation_revision(catalog.revision());
  layouts.convert_legacy_catalog(kPoolId);
  check_each_crash(
      [&](const proto::PoolLayout& loaded) { EXPECT_EQ(loaded.SerializeAsString(), expected.SerializeAsString()); });
  EXPECT_EQ(metadata.get_entries().size(), 3);
}

TEST_F(StoredCatalog, LookupByNameFollowsChanges) {
  proto::LayoutSelection selection;
  for (const char* name : {"volume-1", "volume-2"}) selection.add_volume_names(name);
  layouts.save_catalog(make_catalog(1, 1, 4));
  EXPECT_THAT(list_volume_ids(layouts.load_catalog(kPoolId, selection)), testing::ElementsAre(1, 2));
  proto::PoolLayout changes = make_catalog(2, 4, 5);
  changes.mutable_volumes(0)->set_name("volume-2");
  layouts.save_catalog_changes(changes, std::vector<uint32_t>{1, 2});
  EXPECT_THAT(list_volume_ids(layouts.load_catalog(kPoolId, selection)), testing::ElementsAre(4));
}

}  // namespace
}  // namespace fedpool::pool
