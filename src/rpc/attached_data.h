#pragma once

#include <string>

#include "base/buffer.h"

// Transfers a large `bytes` field of a Protobuf message without copying it. The encoding is that of the whole message,
// provided that the field has the highest number.

namespace fedpool::rpc {

// A message whose field `data` is kept in `attached_data` instead.
template <typename Message>
struct WithAttachedData {
  Message message;
  Buffer attached_data;
};

// The encoding of a message, in two consecutive parts.
struct SerializedMessage {
  std::string prefix;
  Buffer attached_data;
};

// Appends `data`, as the field `field_number`, to the encoding of a message.
SerializedMessage append_bytes_field(std::string encoding, int field_number, Buffer data);
// Removes the last field from `encoding` and returns its bytes, if it has `field_number`. Otherwise returns no bytes.
Buffer take_last_bytes_field(Buffer& encoding, int field_number);

template <typename Message>
SerializedMessage serialize_message(const Message& message) {
  return {message.SerializeAsString()};
}

template <typename Message>
SerializedMessage serialize_message(const WithAttachedData<Message>& value) {
  return append_bytes_field(value.message.SerializeAsString(), Message::kDataFieldNumber, value.attached_data);
}

}  // namespace fedpool::rpc
