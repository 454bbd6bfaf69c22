#include "synthetic_store.h"

#include <numbers>
#include <numeric>

#include "store/format/journal_page.h"
#include "store/index/flush_builder.h"
#include "store/migration.h"

namespace fedpool::store {
namespace {

// Yields each of `count` numbers once, with successive ones about `fraction` of the range apart.
class Permutation {
 public:
  Permutation(uint64_t count, double fraction) : count_(count), stride_(static_cast<uint64_t>(count * fraction) + 1) {
    while (std::gcd(stride_, count_) != 1) ++stride_;
  }

  uint64_t take_number() {
    return std::exchange(number_, number_ + stride_ - (number_ + stride_ >= count_ ? count_ : 0));
  }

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
    load_record(ObjectRecord{object.object_id, {object.epoch, extent_count_}, extent_count_ * extent_blocks_});
    std::vector<StoredExtent> extents;
    for (uint64_t first = 0; first < extent_count_; first += kExtentsPerStep) {
      extents.clear();
      for (uint64_t index = first; index < std::min(extent_count_, first + kExtentsPerStep); ++index) {
        const BlockAddress address = geometry_.data.address + slots_.take_number() * extent_blocks_;
        extents.push_back({{index * extent_blocks_, (index + 1) * extent_blocks_},
                           {object.epoch, sequences.take_number() + 1},
                           address,
                           get_object_bytes(checksums[0]).data()});
      }
      FEDPOOL_CO_RETURN_IF_ERROR(co_await append_leaves(extents));
    }
    co_return absl::OkStatus();
  }

  // The extents fill the start of the data region.
  void finish_index(uint64_t object_count) {
    const uint64_t block_count = object_count * extent_count_ * extent_blocks_;
    used_blocks_.set_blocks({geometry_.data.address, block_count}, /*is_used=*/true);
    for (uint64_t index = 0; index < used_blocks_.get_chunk_count(); ++index)
      load_record(used_blocks_.get_chunk(index));
  }

 private:
  template <typename Record>
  void load_record(Record record) {
    FEDPOOL_CHECK(index_.load_record(record), "an object is listed twice");
  }

  Task<Status> append_leaves(std::span<const StoredExtent> extents) {
    FlushRecord record{.blocks = extents.front().blocks};
    std::vector<DeviceWrite> writes;
    if (!build_pages(extents, page_space_, record, writes)) co_return absl::ResourceExhaustedError("the index is full");
    for (const auto& [begin, summary, location, contents] : record.pages) {
      load_record(LeafRecord{begin, summary, LeafRecord::Page{location, summary.version_bound}});
      for (const BlockRun run : location.runs) used_blocks_.set_blocks(run, /*is_used=*/true);
    }
    coalesce_writes(writes);
    for (DeviceWrite& write : writes) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device_, write.address, std::move(write.data)));
    }
    co_return absl::OkStatus();
  }

  Device& device_;
  const Geometry& geometry_;
  BlockIndex& index_;
  const uint64_t extent_blocks_;
  const uint64_t extent_count_;
  Permutation slots_;
  FreeSpaceMap page_space_{geometry_.index_pages};
  BlockBitmap used_blocks_{geometry_.data.get_end()};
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
  writer.finish_index(layout.objects.size());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_initial_checkpoint(device, state, superblock));
  co_return co_await write_superblock(device, superblock);
}

}  // namespace fedpool::store
