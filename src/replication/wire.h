#pragma once

// The data frames between gateways and shard members, and the encoding of struct arrays. All are little-endian.

#include <cstring>
#include <optional>
#include <string>

#include "rpc/endpoint.h"
#include "store/block_store.h"

namespace fedpool::replication {

// A list of this many extents may be incomplete.
inline constexpr size_t kMaxListedExtents = store::kDigestRegionBlocks;

enum class FrameType : uint8_t {
  kWrite = 1,       // Without a payload, writes zeros.
  kRead,            // Returns extents and data.
  kProbe,           // Returns the first kMaxListedExtents extents, from memory.
  kPing,            // Addresses the server, not a member.
  kRelease,         // The owner gives up its epoch. No reply.
  kReleaseRequest,  // From a member to the owner: another gateway is waiting. No reply.
  kConfigNotice,    // From a member to the owner: a new config has ended its epoch. No reply.
  kReply,
};

constexpr bool is_sent_to_owner(FrameType type) {
  return type == FrameType::kReleaseRequest || type == FrameType::kConfigNotice;
}

enum class ReplyStatus : uint8_t {
  kOk,
  kSuperseded,   // The member has a higher config or epoch.
  kUnavailable,  // The member is unknown, or lacks the request's config.
  kVolumeDeleted,
  kOverloaded,
  kNoSpace,
  kCorrupt,
  kFailed,       // The only failure after which a write without kRewrite may be stored, in whole or in part.
  kTailTooLong,  // A replica has no undo space for the write until the watermark advances.
  kNoSource,     // The member lacks a version to which a link refers, or its copy may be corrupt.
};

// A write's block checksums follow this header, or a link's sources as WireExtent values, or the first skipped Version
// of a read or probe with kPriorVersions.
struct RequestHeader {
  static constexpr uint8_t kAboveBudget = 1;
  static constexpr uint8_t kReplicaSkipped = 2;  // To a standby: a replica will not receive this write.
  static constexpr uint8_t kQuorumMissed = 4;    // In a probe: a write is readable without a write quorum.
  static constexpr uint8_t kFailover = 8;        // To a standby: it stands in for an unreachable or slow replica.
  static constexpr uint8_t kPolled = 16;         // A hint: the gateway polls for the reply.
  static constexpr uint8_t kNoCopy = 32;         // The gateway knows that the member is in another rack.
  static constexpr uint8_t kAbortedWrites = 64;  // The owner's commit state has aborted writes.
  static constexpr uint8_t kNeedsFence = 128;    // The member has resumed, and must have seen the fence's Resumptions.

  // The values of `probe_flags`.
  static constexpr uint16_t kIdle = 1;  // In a release: it only carries the watermark, and the epoch continues.
  static constexpr uint16_t kStoredVersions = 2;  // The reply includes the aborted writes.
  // Also in a read: the reply skips the writes from a version on. In a write: the reply lists the versions that it
  // has found, or kMaxVersion if they are unknown.
  static constexpr uint16_t kPriorVersions = 4;
  static constexpr uint16_t kSyncHostRecord = 8;  // The reply is empty, and follows MemberContext::sync_host_record.
  static constexpr uint16_t kRewrite = 16;        // In a write: the watermark cannot advance without it.
  // Also in a read: `version` names only a config. The member must be current, and lists void versions as kMaxVersion.
  // A salvage source is addressed with the config number 0, and needs no config.
  static constexpr uint16_t kUnowned = 32;
  static constexpr uint16_t kLink = 64;         // In a write: see store::BlockWrite::link_sources.
  static constexpr uint16_t kDeferrable = 128;  // In a write without a payload: see store::BlockWrite::is_deferrable.
  // In a link: no server has an intact copy of its source, so the member may link its corrupt one.
  static constexpr uint16_t kCorruptSource = 0x2000;
  static constexpr uint16_t kUrgent = 0x4000;  // In a write: it has lost time already; see shaper::IoRequest.
  // In a write: it is a client's, and fails with kSuperseded unless the WriterRecord admits the gateway.
  static constexpr uint16_t kTenant = 0x8000;

  FrameType type{};
  uint8_t flags = 0;
  uint16_t probe_flags = 0;
  VolumeId volume_id{};
  uint64_t request_id = 0;
  GrantId grant_id{};
  uint64_t owner_id = 0;
  Version version;  // The sequence is 0 except in a write.
  Version watermark;
  BlockRange blocks;
};

// How a member has spent the time from the arrival of a request to its reply.
struct ServiceTimes {
  uint32_t queue_us = 0;   // Until the shaper admitted the last piece.
  uint32_t store_us = 0;   // The rest.
  uint32_t device_us = 0;  // Of the last device operation.
};

// `extent_count` WireExtent values follow this header, and then the payload's block checksums.
struct ReplyHeader {
  FrameType type = FrameType::kReply;
  ReplyStatus status{};
  uint8_t is_current = 0;
  uint8_t is_standby_nearly_full = 0;
  uint16_t extent_count = 0;
  // The slots of this replica exceed their allowance, so the gateway must start no write that may fill them further.
  // A leaving replica never says so.
  uint8_t lacks_snapshot_space = 0;
  uint8_t padding = 0;
  uint64_t request_id = 0;
  uint32_t expected_latency_us = 0;
  ServiceTimes service_times;
};

// Saturates at 71 minutes.
inline uint32_t to_wire_microseconds(Duration duration) {
  return std::clamp<int64_t>((duration + 500ns) / 1us, 0, UINT32_MAX);
}

struct Request {
  RequestHeader header;
  BlockChecksums checksums;
  Buffer data;
  Version first_skipped = kMaxVersion;
  store::LinkSources link_sources;
};

struct Reply {
  ReplyHeader header;
  store::BlockData blocks;
};

void send_request(rpc::Link& link, const RequestHeader& header, const BlockChecksums& checksums = {},
                  const Buffer& data = {});
void send_request(rpc::Link& link, const RequestHeader& header, ByteSpan trailer);
void send_reply(rpc::Link& link, ReplyHeader header, const store::BlockData& blocks = {});

// Both return nullopt for a malformed frame or one of the other kind.
std::optional<Request> parse_request(ByteSpan header, Buffer payload);
std::optional<Reply> parse_reply(ByteSpan header, Buffer payload);

// Whether `blocks` has the form that BlockStore::read_blocks returns for `range`, and matches its checksums.
bool is_intact(const store::BlockData& blocks, BlockRange range);
bool is_valid_range(BlockRange range);

std::string encode_extents(const ExtentList& extents);
// Returns nullopt unless the extents are nonempty, sorted and free of overlaps.
std::optional<ExtentList> decode_extents(ByteSpan bytes);

template <typename Array>
ByteSpan get_array_bytes(const Array& array) {
  static_assert(std::has_unique_object_representations_v<typename Array::value_type>);
  return {reinterpret_cast<const uint8_t*>(array.data()), array.size() * sizeof(typename Array::value_type)};
}

// Ignores a trailing partial element.
template <typename Array>
Array decode_array(ByteSpan bytes) {
  Array array(bytes.size() / sizeof(typename Array::value_type));
  if (!array.empty()) std::memcpy(array.data(), bytes.data(), get_array_bytes(array).size());
  return array;
}

// Returns a zero value if `bytes` is too short.
template <typename Value>
Value decode_object(ByteSpan bytes) {
  Value value{};
  if (bytes.size() >= sizeof(Value)) std::memcpy(&value, bytes.data(), sizeof(Value));
  return value;
}

}  // namespace fedpool::replication
