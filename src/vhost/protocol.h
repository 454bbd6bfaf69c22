#pragma once

// The messages of the vhost-user protocol, and the kernel's definitions of virtio. Guest and host are little-endian.

#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>

#include <cstddef>
#include <cstdint>

namespace fedpool::vhost {

enum class MessageType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogDescriptor = 7,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSetBackendChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,
  // Not vhost-user's. From a SocketKeeper's helper: the connection continues on the passed socket.
  kAdoptSocket = 0xFED0'0001,
};

// On the backend channel.
inline constexpr MessageType kConfigChangeMessage{2};

inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kFlagReply = 1 << 2;
inline constexpr uint32_t kFlagNeedsReply = 1 << 3;

inline constexpr uint64_t kFeatureLogAll = 1ULL << 26;
inline constexpr uint64_t kFeatureEventIndex = 1ULL << VIRTIO_RING_F_EVENT_IDX;
inline constexpr uint64_t kFeatureProtocol = 1ULL << 30;

inline constexpr uint64_t kProtocolMultipleQueues = 1 << 0;
inline constexpr uint64_t kProtocolSharedLog = 1 << 1;
inline constexpr uint64_t kProtocolReplyAck = 1 << 3;
inline constexpr uint64_t kProtocolBackendChannel = 1 << 5;
inline constexpr uint64_t kProtocolConfig = 1 << 9;
inline constexpr uint64_t kProtocolInflightRegion = 1 << 12;

// The payload of kSetRingKick, kSetRingCall and kSetRingError is a queue index with this optional flag.
inline constexpr uint64_t kFlagNoDescriptor = 1 << 8;
inline constexpr uint32_t kRingFlagLog = 1;

inline constexpr uint32_t kMaxQueueCount = 256;
inline constexpr uint32_t kMaxQueueSize = 1024;
inline constexpr size_t kMaxRegionCount = 8;
inline constexpr size_t kMaxConfigBytes = 256;
inline constexpr uint64_t kLogPageBytes = 4096;
inline constexpr uint64_t kSectorBytes = 512;

struct MessageHeader {
  MessageType type{};
  uint32_t flags = kVersion;
  uint32_t payload_bytes = 0;
};

struct RingState {
  uint32_t index = 0;
  uint32_t value = 0;
};

// log_address is a guest address, and the others are the front end's.
struct RingAddresses {
  uint32_t index = 0;
  uint32_t flags = 0;
  uint64_t descriptor_address = 0;
  uint64_t used_address = 0;
  uint64_t available_address = 0;
  uint64_t log_address = 0;
};

// Followed by region_count times RegionDescription.
struct MemoryTableHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct RegionDescription {
  uint64_t guest_address = 0;
  uint64_t size_bytes = 0;
  uint64_t front_end_address = 0;
  uint64_t file_offset = 0;
};

// Starts the payload of kSetLogBase, kGetInflightRegion and kSetInflightRegion.
struct FileRange {
  uint64_t size_bytes = 0;
  uint64_t offset = 0;
};

// Followed by size_bytes of the config space.
struct ConfigHeader {
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  uint32_t flags = 0;
};

}  // namespace fedpool::vhost
