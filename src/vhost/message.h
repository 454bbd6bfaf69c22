#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "vhost/protocol.h"

namespace fedpool::vhost {

struct Message {
  MessageHeader header;
  std::string payload;
  std::vector<FileDescriptor> descriptors;

  // Returns nullopt if the payload is too short.
  template <typename Value>
  [[nodiscard]] std::optional<Value> get_value(size_t offset = 0) const {
    if (payload.size() < offset + sizeof(Value)) return std::nullopt;
    Value value;
    std::memcpy(&value, payload.data() + offset, sizeof(value));
    return value;
  }
};

// Assembles the messages of a Unix socket. Never blocks.
class MessageReader {
 public:
  // Returns nullopt if no whole message has arrived. Fails with kCancelled at the end of the stream.
  Result<std::optional<Message>> receive_message(int socket);

 private:
  std::string input_;
  std::vector<FileDescriptor> descriptors_;
};

// Never blocks: a peer that leaves a socket buffer of messages unread causes an error. Sets header.payload_bytes.
Status send_message(int socket, MessageHeader header, ByteSpan payload, std::span<const int> descriptors = {});
Status send_reply(int socket, const Message& request, ByteSpan payload, std::span<const int> descriptors = {});
// Answers kGetInflightRegion with a new file.
Status send_inflight_region(int socket, const Message& request);

}  // namespace fedpool::vhost
