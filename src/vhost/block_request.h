#pragma once

#include "base/units.h"
#include "vhost/virtqueue.h"

namespace fedpool::vhost {

inline constexpr uint64_t kDeviceFeatures =
    1ULL << VIRTIO_BLK_F_SIZE_MAX | 1ULL << VIRTIO_BLK_F_SEG_MAX | 1ULL << VIRTIO_BLK_F_BLK_SIZE |
    1ULL << VIRTIO_BLK_F_FLUSH | 1ULL << VIRTIO_BLK_F_TOPOLOGY | 1ULL << VIRTIO_BLK_F_CONFIG_WCE |
    1ULL << VIRTIO_BLK_F_MQ | 1ULL << VIRTIO_BLK_F_DISCARD | 1ULL << VIRTIO_BLK_F_WRITE_ZEROES |
    1ULL << VIRTIO_RING_F_INDIRECT_DESC | kFeatureEventIndex | 1ULL << VIRTIO_F_VERSION_1;
inline constexpr uint64_t kMaxRequestBytes = 1 * kGiB;

// Returns the config space, which announces the limits that parse_request() enforces.
virtio_blk_config make_device_config(uint64_t volume_bytes);

// A validated virtio-blk request.
struct BlockRequest {
  enum class Operation { kNone, kRead, kWrite, kWriteZeroes, kGetId };

  DescriptorChain chain;  // Without the header and the status byte.
  uint64_t status_address = 0;
  uint8_t status = VIRTIO_BLK_S_OK;
  // kNone for an invalid request, and for a flush, because every completed write is durable.
  Operation operation = Operation::kNone;
  uint64_t offset = 0;
  uint64_t length = 0;  // Of the range in the volume.
};

BlockRequest parse_request(DescriptorChain chain, const GuestMemory& memory, uint64_t volume_bytes);

}  // namespace fedpool::vhost
