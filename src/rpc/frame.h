#pragma once

#include <optional>

#include "base/byte_queue.h"
#include "base/status.h"

namespace fedpool::rpc {

enum class FrameType : uint32_t { kData = 1, kRequest, kResponse, kPing, kPong };

// Precedes the header and the payload of every frame.
struct FramePrefix {
  FrameType type;
  uint32_t header_bytes;
  uint32_t payload_bytes;
};

// The header of kRequest and kResponse frames. The payload is a Protobuf message; for an error, a CallError.
struct CallHeader {
  uint64_t call_id;
  uint32_t method_id;    // In a request.
  uint32_t status_code;  // In a response.
};

struct Frame {
  FrameType type;
  Buffer header;
  Buffer payload;

  // Requires type kRequest or kResponse.
  [[nodiscard]] CallHeader get_call_header() const;
};

// Removes the first frame from `input`, or returns nullopt if it is incomplete. Fails as soon as its prefix is invalid.
Result<std::optional<Frame>> take_frame(ByteQueue& input);

}  // namespace fedpool::rpc
