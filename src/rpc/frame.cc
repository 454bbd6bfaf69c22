#include "rpc/frame.h"

#include <fmt/core.h>

#include <cstring>

#include "rpc/endpoint.h"

namespace fedpool::rpc {
namespace {

bool is_valid_prefix(const FramePrefix& prefix) {
  if (prefix.payload_bytes > kMaxFramePayloadBytes) return false;
  switch (prefix.type) {
    case FrameType::kData:
      return prefix.header_bytes <= kMaxFrameHeaderBytes;
    case FrameType::kRequest:
    case FrameType::kResponse:
      return prefix.header_bytes == sizeof(CallHeader);
    case FrameType::kPing:
    case FrameType::kPong:
      return prefix.header_bytes == 0 && prefix.payload_bytes == 0;
  }
  return false;
}

}  // namespace

CallHeader Frame::get_call_header() const {
  CallHeader result{};
  std::memcpy(&result, header.data(), sizeof(result));
  return result;
}

Result<std::optional<Frame>> take_frame(ByteQueue& input) {
  if (input.size() < sizeof(FramePrefix)) return std::nullopt;
  const auto prefix = input.peek_value<FramePrefix>();
  if (!is_valid_prefix(prefix)) {
    return absl::InvalidArgumentError(fmt::format("invalid frame: type={} header_bytes={} payload_bytes={}",
                                                  to_number(prefix.type), prefix.header_bytes, prefix.payload_bytes));
  }
  if (input.size() < sizeof(prefix) + prefix.header_bytes + prefix.payload_bytes) return std::nullopt;
  input.drop_bytes(sizeof(prefix));
  return Frame{prefix.type, input.take_bytes(prefix.header_bytes), input.take_bytes(prefix.payload_bytes)};
}

}  // namespace fedpool::rpc
