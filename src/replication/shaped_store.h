#pragma once

#include "replication/hot_block_cache.h"
#include "replication/volume_view.h"
#include "runtime/parallel.h"
#include "shaper/shaper.h"
#include "store/block_store.h"
#include "store/io_cost.h"

namespace fedpool::replication {

// Passes one pool's block operations through the shaper, in pieces short enough not to delay other pools.
class ShapedStore {
 public:
  ShapedStore(Scheduler& scheduler, store::BlockStore& store, shaper::Shaper& shaper, HotBlockCache& cache,
              PoolId pool_id)
      : scheduler_(scheduler), store_(store), shaper_(shaper), cache_(cache), pool_id_(pool_id) {}

  void set_repair_urgent(bool is_urgent) { is_repair_urgent_ = is_urgent; }
  // See shaper::IoRequest.
  void set_relieves_standby(bool relieves_standby) { relieves_standby_ = relieves_standby; }
  [[nodiscard]] bool is_repair_urgent() const { return is_repair_urgent_; }
  // Returns the size of a repair piece that suits both the device and the network.
  [[nodiscard]] uint64_t get_max_fetch_blocks() const;
  [[nodiscard]] uint64_t get_max_piece_blocks(shaper::IoClass io_class) const;

  // As BlockStore::read_blocks, but each piece is read at its own instant. Fails with kUnavailable on a full queue.
  // `permit_time`, unless null, is set whenever a piece gets its permit.
  Task<Result<store::BlockData>> read_blocks(shaper::IoClass io_class, VolumeView view, BlockRange blocks,
                                             std::optional<TimePoint>* permit_time = nullptr);

  // Awaits `operation(piece)`, a Task<Status> that acquires its own permit, for each piece of `blocks`. Returns the
  // first failure. `operation` must outlive the task.
  template <typename Operation>
  Task<Status> run_pieces(shaper::IoClass io_class, BlockRange blocks, const Operation& operation) {
    const uint64_t piece_blocks = get_max_piece_blocks(io_class);
    if (blocks.size() <= piece_blocks) return operation(blocks);
    // Pieces that can hold whole cells of the store end at their boundaries.
    const uint64_t origin = blocks.begin - (piece_blocks >= store::kCellBlocks ? blocks.begin % store::kCellBlocks : 0);
    return run_until_failure(scheduler_, divide_rounding_up(blocks.end - origin, piece_blocks), kMaxConcurrentPieces,
                             [=, &operation](size_t index) {
                               const uint64_t begin = origin + index * piece_blocks;
                               return operation(blocks.intersect({begin, begin + piece_blocks}));
                             });
  }

  // Fails with kUnavailable, without starting `operation`, on a full queue.
  Task<Status> run_with_permit(shaper::IoClass io_class, bool is_write, uint64_t byte_count, Task<Status> operation);

  Task<Result<shaper::Permit>> acquire_permit(shaper::IoClass io_class, bool is_write, uint64_t byte_count,
                                              VolumeId volume_id = {}, bool is_urgent = false) {
    is_urgent |= io_class == shaper::IoClass::kRepair && is_repair_urgent_;
    return shaper_.acquire_permit({pool_id_, io_class, byte_count, is_write, is_urgent, volume_id, relieves_standby_});
  }

 private:
  static constexpr size_t kMaxConcurrentPieces = 16;

  Scheduler& scheduler_;
  store::BlockStore& store_;
  shaper::Shaper& shaper_;
  HotBlockCache& cache_;
  PoolId pool_id_;
  bool is_repair_urgent_ = false;
  bool relieves_standby_ = false;
};

// Returns the part of `write` that covers `blocks`.
store::BlockWrite slice_write(const store::BlockWrite& write, BlockRange blocks);

// Returns the bytes of `blocks` within `data`, whose first block has the index `first_block`.
inline Buffer slice_blocks(const Buffer& data, uint64_t first_block, BlockRange blocks) {
  return data.get_slice((blocks.begin - first_block) * kBlockBytes, blocks.size() * kBlockBytes);
}

// Copies `source` into `destination`, starting `block_offset` blocks into it.
inline void copy_blocks(const Buffer& source, Buffer& destination, uint64_t block_offset) {
  std::copy(source.begin(), source.end(), destination.get_slice(block_offset * kBlockBytes, source.size()).data());
}

}  // namespace fedpool::replication
