#include "vhost/block_request.h"

namespace fedpool::vhost {
namespace {

using Operation = BlockRequest::Operation;

// With the header and the status, a request then fits QEMU's default queue without an indirect table.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

// Returns the status, and sets the operation if that is VIRTIO_BLK_S_OK.
uint8_t parse_operation(BlockRequest& request, const GuestMemory& memory, uint64_t volume_bytes) {
  SegmentList& input = request.chain.readable;
  const uint64_t output_bytes = request.chain.writable.get_size_bytes();
  const auto set_range = [&](Operation operation, uint64_t sector, uint64_t length) -> uint8_t {
    if (sector > volume_bytes / kSectorBytes || length > volume_bytes - sector * kSectorBytes ||
        length % kSectorBytes != 0 || length > kMaxRequestBytes) {
      return VIRTIO_BLK_S_IOERR;
    }
    request.operation = operation;
    request.offset = sector * kSectorBytes;
    request.length = length;
    return VIRTIO_BLK_S_OK;
  };
  virtio_blk_outhdr header{};
  if (!input.read_bytes(memory, get_writable_bytes(header))) return VIRTIO_BLK_S_IOERR;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return input.get_size_bytes() > 0 ? VIRTIO_BLK_S_IOERR : set_range(Operation::kRead, header.sector, output_bytes);
    case VIRTIO_BLK_T_OUT:
      return output_bytes > 0 ? VIRTIO_BLK_S_IOERR
                              : set_range(Operation::kWrite, header.sector, input.get_size_bytes());
    case VIRTIO_BLK_T_FLUSH:
      return VIRTIO_BLK_S_OK;
    case VIRTIO_BLK_T_GET_ID:
      return set_range(Operation::kGetId, 0, 0);
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES: {
      virtio_blk_discard_write_zeroes range{};
      if (!input.read_bytes(memory, get_writable_bytes(range))) return VIRTIO_BLK_S_IOERR;
      const uint32_t known_flags = header.type == VIRTIO_BLK_T_DISCARD ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
      if (input.get_size_bytes() > 0 || (range.flags & ~known_flags) != 0) return VIRTIO_BLK_S_UNSUPP;
      return set_range(Operation::kWriteZeroes, range.sector, range.num_sectors * kSectorBytes);
    }
    default:
      return VIRTIO_BLK_S_UNSUPP;
  }
}

}  // namespace

virtio_blk_config make_device_config(uint64_t volume_bytes) {
  return {.capacity = volume_bytes / kSectorBytes,
          .size_max = kMaxRequestBytes / (kMaxSegmentCount + 2),
          .seg_max = kMaxSegmentCount,
          .blk_size = kSectorBytes,
          .physical_block_exp = 3,
          .min_io_size = kSectorsPerBlock,
          .wce = 0,  // There is no write cache, so a guest need not flush.
          .num_queues = kMaxQueueCount,
          .max_discard_sectors = kMaxRequestBytes / kSectorBytes,
          .max_discard_seg = 1,
          .discard_sector_alignment = kSectorsPerBlock,
          .max_write_zeroes_sectors = kMaxRequestBytes / kSectorBytes,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

BlockRequest parse_request(DescriptorChain chain, const GuestMemory& memory, uint64_t volume_bytes) {
  BlockRequest request{.chain = std::move(chain)};
  request.status_address = request.chain.writable.take_last_byte();
  request.status = parse_operation(request, memory, volume_bytes);
  return request;
}

}  // namespace fedpool::vhost
