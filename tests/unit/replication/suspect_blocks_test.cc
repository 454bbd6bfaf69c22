#include "replication/suspect_blocks.h"

#include <gmock/gmock.h>

#include "simulation/runtime/memory_metadata_store.h"

namespace fedpool::replication {
namespace {

TEST(SuspectBlocks, ReportsNoPeerAsSearchedWhileBlocksExceedTheLimit) {
  constexpr GrantId kPeerId{2};
  simulation::Simulation simulation(1);
  simulation::MemoryMetadataStore metadata(simulation.add_process("server"));
  SuspectBlocks suspects(metadata, GrantId{1});
  const auto list_searched_peers = [&] {
    suspects.set_repair_result({.block_count = suspects.get_blocks().size(), .searched_grant_ids = {kPeerId}});
    ReplicaStatus status;
    suspects.fill_status(status);
    return status.searched_grant_ids;
  };
  uint64_t block = 0;
  for (; !suspects.is_full(); ++block) suspects.add_blocks(VolumeId{1}, {block, block + 1});
  EXPECT_THAT(list_searched_peers(), testing::ElementsAre(kPeerId));
  EXPECT_FALSE(suspects.add_blocks(VolumeId{1}, {block, block + 1}));
  EXPECT_THAT(list_searched_peers(), testing::IsEmpty());
}

}  // namespace
}  // namespace fedpool::replication
