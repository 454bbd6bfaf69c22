#include "replication/lost_block.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"

namespace fedpool::replication {
namespace {

constexpr const char* kLostBlockPayload = "fedpool/lost_block";

// Zeros follow. Earlier releases have stored the block index and the version after it, which a link does not keep.
struct MarkerHeader {
  uint64_t magic = 0x4B4C4254534F4C00;  // "\0LOSTBLK"
  GrantId grant_id{};
};

}  // namespace

Buffer make_lost_block_marker(store::ObjectId object_id) {
  const MarkerHeader header{.grant_id = object_id.grant_id};
  Buffer marker = Buffer::allocate_zeroed(kBlockBytes);
  std::ranges::copy(get_object_bytes(header), marker.data());
  return marker;
}

Status check_for_lost_blocks(store::ObjectId object_id, BlockRange blocks, const store::BlockData& data) {
  for (const Extent& extent : data.extents) {
    if (extent.is_zero) continue;
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end; ++block) {
      const MarkerHeader header{.grant_id = object_id.grant_id};
      const ByteSpan stored(data.data.data() + (block - blocks.begin) * kBlockBytes, sizeof(header));
      if (std::ranges::equal(stored, get_object_bytes(header))) {
        Status error =
            absl::DataLossError(fmt::format("lost block in grant_id={:016x} volume_id={} block_index={}",
                                            to_number(object_id.grant_id), to_number(object_id.volume_id), block));
        error.SetPayload(kLostBlockPayload, absl::Cord());
        return error;
      }
    }
  }
  return absl::OkStatus();
}

bool is_lost_block_error(const Status& status) { return status.GetPayload(kLostBlockPayload).has_value(); }

}  // namespace fedpool::replication
