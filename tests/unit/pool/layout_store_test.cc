#include "pool/agent/layout_store.h"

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

}  // namespace
}  // namespace fedpool::pool
