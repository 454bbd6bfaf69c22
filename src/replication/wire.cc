#include "replication/wire.h"

#include <algorithm>

#include "replication/epoch.h"

namespace fedpool::replication {
namespace {

struct WireExtent {
  uint64_t begin_block;
  uint64_t end_block_and_zero_flag;  // The flag is the lowest bit.
  Version version;
};

using WireExtents = absl::InlinedVector<WireExtent, 4>;

WireExtents to_wire_extents(const ExtentList& extents) {
  WireExtents encoded;
  for (const Extent& extent : extents) {
    encoded.push_back({extent.blocks.begin, extent.blocks.end << 1 | uint64_t{extent.is_zero}, extent.version});
  }
  return encoded;
}

void send_frame(rpc::Link& link, std::initializer_list<ByteSpan> header_parts, const Buffer& payload) {
  size_t size = 0;
  for (const ByteSpan part : header_parts) size += part.size();
  absl::InlinedVector<uint8_t, 192> header(size);
  uint8_t* position = header.data();
  for (const ByteSpan part : header_parts) position = std::copy(part.begin(), part.end(), position);
  link.send_frame(header, payload);
}

bool parse_trailer(ByteSpan trailer, Request& request) {
  const bool is_write = request.header.type == FrameType::kWrite;
  if (is_write && (request.header.probe_flags & RequestHeader::kLink) != 0) {
    uint64_t block_count = 0;
    for (const Extent& source : decode_extents(trailer).value_or(ExtentList())) {
      request.link_sources.push_back({source.version, source.blocks});
      block_count += source.blocks.size();
    }
    return block_count == request.header.blocks.size() && block_count <= store::kMaxTransferBlocks;
  }
  if (!is_write && (request.header.probe_flags & RequestHeader::kPriorVersions) != 0) {
    request.first_skipped = decode_object<Version>(trailer);
    return trailer.size() == sizeof(Version);
  }
  request.checksums = decode_array<BlockChecksums>(trailer);
  return true;
}

bool has_valid_body(const Request& request) {
  const BlockRange blocks = request.header.blocks;
  // Its payload is a serialized ShardConfig.
  if (request.header.type == FrameType::kConfigNotice) return request.checksums.empty();
  if (request.data.size() != request.checksums.size() * kBlockBytes) return false;
  switch (request.header.type) {
    case FrameType::kWrite:
      return is_valid_range(blocks) && request.header.version.sequence > 0 &&
             request.header.version.sequence <= kMaxSequence &&
             (request.data.empty() ||
              (request.checksums.size() == blocks.size() && blocks.size() <= store::kMaxTransferBlocks));
    case FrameType::kRead:
      return is_valid_range(blocks) && blocks.size() <= store::kMaxTransferBlocks;
    case FrameType::kProbe:
      return is_valid_range(blocks);
    case FrameType::kPing:
    case FrameType::kRelease:
    case FrameType::kReleaseRequest:
      return true;
    default:
      return false;
  }
}

}  // namespace

void send_request(rpc::Link& link, const RequestHeader& header, const BlockChecksums& checksums, const Buffer& data) {
  send_frame(link, {get_object_bytes(header), get_array_bytes(checksums)}, data);
}

void send_request(rpc::Link& link, const RequestHeader& header, ByteSpan trailer) {
  send_frame(link, {get_object_bytes(header), trailer}, {});
}

void send_reply(rpc::Link& link, ReplyHeader header, const store::BlockData& blocks) {
  header.extent_count = blocks.extents.size();
  const WireExtents extents = to_wire_extents(blocks.extents);
  send_frame(link, {get_object_bytes(header), get_array_bytes(extents), get_array_bytes(blocks.checksums)},
             blocks.data);
}

std::optional<Request> parse_request(ByteSpan header, Buffer payload) {
  if (header.size() < sizeof(RequestHeader)) return std::nullopt;
  Request request{.header = decode_object<RequestHeader>(header), .data = std::move(payload)};
  if (!parse_trailer(header.subspan(sizeof(RequestHeader)), request) || !has_valid_body(request)) return std::nullopt;
  return request;
}

std::optional<Reply> parse_reply(ByteSpan header, Buffer payload) {
  const auto reply_header = decode_object<ReplyHeader>(header);
  const size_t extent_bytes = size_t{reply_header.extent_count} * sizeof(WireExtent);
  if (header.size() < sizeof(ReplyHeader) + extent_bytes || reply_header.type != FrameType::kReply) return std::nullopt;
  header = header.subspan(sizeof(ReplyHeader));
  std::optional<ExtentList> extents = decode_extents(header.first(extent_bytes));
  if (!extents) return std::nullopt;
  return Reply{reply_header,
               {*std::move(extents), std::move(payload), decode_array<BlockChecksums>(header.subspan(extent_bytes))}};
}

bool is_intact(const store::BlockData& blocks, BlockRange range) {
  for (const Extent& extent : blocks.extents) {
    if (extent.blocks.intersect(range) != extent.blocks || (!extent.is_zero && blocks.data.empty())) return false;
  }
  return blocks.data.empty() ||
         (blocks.data.size() == range.size() * kBlockBytes && compute_block_checksums(blocks.data) == blocks.checksums);
}

bool is_valid_range(BlockRange range) { return !range.empty() && range.end <= kAllBlocks.end; }

std::string encode_extents(const ExtentList& extents) {
  return std::string(to_text(get_array_bytes(to_wire_extents(extents))));
}

std::optional<ExtentList> decode_extents(ByteSpan bytes) {
  ExtentList extents;
  extents.reserve(bytes.size() / sizeof(WireExtent));
  for (; bytes.size() >= sizeof(WireExtent); bytes = bytes.subspan(sizeof(WireExtent))) {
    const auto encoded = decode_object<WireExtent>(bytes);
    const BlockRange blocks{encoded.begin_block, encoded.end_block_and_zero_flag >> 1};
    if (!is_valid_range(blocks) || (!extents.empty() && blocks.begin < extents.back().blocks.end)) return std::nullopt;
    extents.push_back({blocks, encoded.version, (encoded.end_block_and_zero_flag & 1) != 0});
  }
  return extents;
}

}  // namespace fedpool::replication
