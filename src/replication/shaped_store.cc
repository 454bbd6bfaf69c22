#include "replication/shaped_store.h"

#include <algorithm>

#include "replication/lost_block.h"

namespace fedpool::replication {
namespace {

void insert_piece(store::BlockData& whole, BlockRange blocks, const store::BlockData& part, BlockRange piece) {
  const auto* position = std::ranges::lower_bound(whole.extents, piece.begin, {},
                                                  [](const Extent& extent) { return extent.blocks.begin; });
  whole.extents.insert(position, part.extents.begin(), part.extents.end());
  if (part.data.empty()) return;
  if (whole.data.empty()) {
    whole.data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
    whole.checksums.assign(blocks.size(), compute_crc32c(whole.data.get_slice(0, kBlockBytes)));
  }
  copy_blocks(part.data, whole.data, piece.begin - blocks.begin);
  std::ranges::copy(part.checksums, whole.checksums.begin() + (piece.begin - blocks.begin));
}

}  // namespace

uint64_t ShapedStore::get_max_fetch_blocks() const {
  return std::min(get_max_piece_blocks(shaper::IoClass::kRepair),
                  shaper_.get_receive_pacer().get_max_transfer_bytes() / kBlockBytes);
}

uint64_t ShapedStore::get_max_piece_blocks(shaper::IoClass io_class) const {
  return shaper_.get_max_request_bytes(io_class) / kBlockBytes;
}

Task<Result<store::BlockData>> ShapedStore::read_blocks(shaper::IoClass io_class, VolumeView view, BlockRange blocks,
                                                        std::optional<TimePoint>* permit_time) {
  const store::ObjectId object_id = view.object_id;
  Result<ExtentList> extents = co_await store_.read_extents(object_id, blocks, {}, blocks.size());
  if (!extents.ok()) co_return extents.status();
  store::WriteFilter filter;
  const auto is_skipped = [&](const Extent& extent) { return view.skips_any_block({extent.version, extent.blocks}); };
  if (view.first_skipped != kMaxVersion || std::ranges::any_of(*extents, is_skipped)) {
    filter = view.make_filter();
    extents = co_await store_.read_prior_extents(object_id, blocks, filter);
    if (!extents.ok()) co_return extents.status();
  }
  store::BlockData whole{*std::move(extents)};
  if (std::ranges::all_of(whole.extents, &Extent::is_zero)) co_return whole;
  // Scrub and repair must read the device.
  const bool is_tenant_read = shaper::is_tenant_class(io_class);
  if (is_tenant_read) {
    if (auto cached = cache_.find_blocks(object_id, blocks, whole.extents)) co_return *std::move(cached);
  }
  whole.extents.clear();
  const auto read_piece = [&](BlockRange piece) -> Task<Status> {
    const Result<shaper::Permit> permit =
        co_await acquire_permit(io_class, /*is_write=*/false, piece.size() * kBlockBytes, object_id.volume_id);
    if (!permit.ok()) co_return absl::UnavailableError(permit.status().message());
    if (permit_time != nullptr) *permit_time = scheduler_.get_time();
    Task<Result<store::BlockData>> read =
        filter ? store_.read_prior_blocks(object_id, piece, filter) : store_.read_blocks(object_id, piece);
    Result<store::BlockData> part = co_await read;
    if (!part.ok()) co_return part.status();
    FEDPOOL_CO_RETURN_IF_ERROR(check_for_lost_blocks(object_id, piece, *part));
    if (piece == blocks) {
      whole = *std::move(part);
    } else {
      insert_piece(whole, blocks, *part, piece);
    }
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await run_pieces(io_class, blocks, read_piece));
  if (is_tenant_read && shaper_.is_device_busy()) cache_.record_read(object_id, blocks, whole);
  co_return whole;
}

Task<Status> ShapedStore::run_with_permit(shaper::IoClass io_class, bool is_write, uint64_t byte_count,
                                          Task<Status> operation) {
  const Result<shaper::Permit> permit = co_await acquire_permit(io_class, is_write, byte_count);
  if (!permit.ok()) co_return absl::UnavailableError(permit.status().message());
  co_return co_await operation;
}

store::BlockWrite slice_write(const store::BlockWrite& write, BlockRange blocks) {
  store::BlockWrite slice{write.object_id, blocks, write.version, {}, {}, write.watermark, write.is_repair};
  slice.is_reversible = write.is_reversible;
  slice.priority = write.priority;
  if (!write.data.empty()) {
    slice.data = slice_blocks(write.data, write.blocks.begin, blocks);
    const auto* first_checksum = write.checksums.begin() + (blocks.begin - write.blocks.begin);
    slice.checksums.assign(first_checksum, first_checksum + blocks.size());
  }
  return slice;
}

}  // namespace fedpool::replication
