#include "store/index/checkpoint_writer.h"

#include "store/format/checkpoint.h"
#include "store/format/parity_group.h"

namespace fedpool::store {

Task<Result<bool>> write_checkpoint(const StoreState& state, const Geometry& geometry, CheckpointOutput output,
                                    CheckpointLocation& location) {
  const BlockRun region = geometry.checkpoints[location.region_index];
  CheckpointEncoder encoder(state);
  uint64_t address = region.address;
  for (uint32_t group_index = 0;; ++group_index) {
    ParityGroup group;
    while (const uint64_t free_bytes = to_byte_count(ParityGroup::kMaxDataBlocks - group.get_block_count())) {
      Buffer piece = encoder.encode_piece(std::min(free_bytes, output.get_max_piece_bytes()));
      if (piece.empty()) break;
      const uint64_t end_address = address + piece.size() / kBlockBytes;
      if (end_address > region.get_end()) co_return false;
      group.add_blocks(piece);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await output.write_piece(std::exchange(address, end_address), std::move(piece)));
    }
    if (group.get_block_count() == 0) break;
    // The region is sized for the longest encodings, which leaves room for the parity in all but contrived cases.
    if (const BlockAddress parity_address = get_parity_run(region, group_index).address; parity_address >= address) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await output.write_piece(parity_address, group.get_parity()));
    }
  }
  location.byte_count = encoder.get_byte_count();
  location.checksum = encoder.get_checksum();
  co_return true;
}

}  // namespace fedpool::store
