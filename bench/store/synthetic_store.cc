#include "synthetic_store.h"

#include <numeric>

#include "store/format/journal_page.h"
#include "store/migration.h"

namespace fedpool::store {
namespace {

// Yields each of `count` numbers once, with successive ones about `fraction` of the range apart.
class Permutation {
 public:
  Permutation(uint64_t count, double fraction) : count_(count), stride_(static_cast<uint64_t>(count * fraction) + 1) {
    while (std::gcd(stride_, count_) != 1) ++stride_;
  }

  uint64_t take_number() { return std::exchange(number_, (number_ + stride_) % count_); }

 private:
  uint64_t count_;
  uint64_t stride_;
  uint64_t number_ = 0;
};

class ObjectWriter {
 public:
  ObjectWriter(Device& device, const Geometry& geometry, const SyntheticLayout& layout, BlockIndex& index)
      : device_(device),
        geometry_(geometry),
        index_(index),
        extent_blocks_(layout.extent_blocks),
        extent_count_(layout.object_blocks / layout.extent_blocks),
        slots_(layout.objects.size() * extent_count_,
               layout.has_ascending_addresses || layout.extent_blocks > 1 ? 0 : std::numbers::phi - 1) {}

  Task<Status> write_object(SyntheticLayout::Object object) {
    constexpr uint64_t kExtentsPerStep = 16 * ExtentPage::kMaxExtents;
    const BlockChecksums checksums(extent_blocks_, compute_crc32c(Buffer::allocate_zeroed(kBlockBytes)));
    Permutation sequences(extent_count_, extent_blocks_ > 1 ? 0 : std::numbers::sqrt2 - 1);
    for (uint64_t first = 0; first < extent_count_; first += kExtentsPerStep) {
      LegacyExtentsRecord record{object.object_id, {object.epoch, extent_count_}};
      for (uint64_t index = first; index < std::min(extent_count_, first + kExtentsPerStep); ++index) {
        const BlockAddress address = geometry_.data.address + slots_.take_number() * extent_blocks_;
        record.extents.append_extent({{index * extent_blocks_, (index + 1) * extent_blocks_},
                                      {object.epoch, sequences.take_number() + 1},
                                      address,
                                      get_object_bytes(checksums[0]).data()});
      }
      const BlockRange last_leaf = index_.get_object(object.object_id).leaves.get_last_leaf().blocks;
      if (!index_.load_record(record)) co_return absl::InvalidArgumentError("an object is listed twice");
      FEDPOOL_CO_RETURN_IF_ERROR(co_await flush_leaves(device_, {object.object_id, last_leaf}, page_space_, index_));
    }
    co_return absl::OkStatus();
  }

 private:
  Device& device_;
  const Geometry& geometry_;
  BlockIndex& index_;
  const uint64_t extent_blocks_;
  const uint64_t extent_count_;
  Permutation slots_;
  FreeSpaceMap page_space_{geometry_.index_pages};
};

}  // namespace

Task<Status> write_synthetic_store(Device& device, Superblock superblock, SyntheticLayout layout,
                                   MetadataMap metadata) {
  const Geometry geometry = compute_geometry(superblock.device_bytes);
  const uint64_t block_count = layout.objects.size() * layout.object_blocks;
  if (block_count > geometry.capacity_blocks) {
    co_return absl::InvalidArgumentError(
        fmt::format("block_count={} exceeds capacity_blocks={}", block_count, geometry.capacity_blocks));
  }
  StoreState state(geometry, /*memory_limit_bytes=*/1);
  state.metadata = std::move(metadata);
  state.recovered_position = superblock.first_page_number * kPagePayloadBytes;
  ObjectWriter writer(device, geometry, layout, state.index);
  for (const SyntheticLayout::Object& object : layout.objects) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await writer.write_object(object));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_initial_checkpoint(device, state, superblock));
  co_return co_await write_superblock(device, superblock);
}

}  // namespace fedpool::store
