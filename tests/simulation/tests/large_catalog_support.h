#pragma once

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {

inline const ServerHardware kLargeHardware{.device_bytes = 256 * kGiB};

inline std::string make_filler_name(size_t index) { return fmt::format("filler-{:05}", index); }

// Creates the volumes from make_filler_name(first_index) on in the pool "db". Their labels take `label_count` times
// 23 bytes.
inline Status create_filler_volumes(LoadedCluster& cluster, size_t volume_count, int label_count,
                                    size_t first_index = 0) {
  proto::VolumeSettings settings;
  for (int index = 0; index < label_count; ++index) {
    proto::Label& label = *settings.add_labels();
    label.set_key(fmt::format("k{:02}", index));
    label.set_value(std::string(13, 'x'));
  }
  return cluster.run_task(
      run_until_failure(cluster.get_admin_process(), volume_count, 32, [&](size_t index) -> Task<Status> {
        const std::string name = make_filler_name(first_index + index);
        co_return (co_await cluster.get_admin().create_volume("db", name, kBlockBytes, nullptr, settings)).status();
      }));
}

inline Status set_capacity(LoadedCluster& cluster, uint64_t capacity_bytes) {
  admin::TargetChange change;
  change.set_capacity_bytes(capacity_bytes);
  return cluster.run_task(cluster.get_admin().set_pool_target("db", change)).status();
}

// Those that managers have sent to members.
inline uint64_t count_catalog_pages() { return test_hooks::get_coverage_counts()["pool.catalog_page"]; }

}  // namespace fedpool::simulation
