#include "rpc/attached_data.h"

#include <gtest/gtest.h>

#include "replication/replication.pb.h"

namespace fedpool::rpc {
namespace {

using Message = proto::FetchBlocksRequest::Response;

TEST(AttachedData, HasTheEncodingOfTheWholeMessage) {
  for (const size_t data_bytes : {0, 1, 128, 100'000}) {
    const std::string data(data_bytes, 'x');
    Message message;
    message.set_checksums("checksums");
    const std::string other_fields = message.SerializeAsString();
    const SerializedMessage parts =
        serialize_message(WithAttachedData<Message>{message, Buffer::copy_from(to_bytes(data))});
    message.set_data(data);
    EXPECT_EQ(parts.prefix + std::string(to_text(parts.attached_data)), message.SerializeAsString());

    Buffer encoding = Buffer::copy_from(to_bytes(message.SerializeAsString()));
    EXPECT_EQ(to_text(take_last_bytes_field(encoding, Message::kDataFieldNumber)), data);
    EXPECT_EQ(to_text(encoding), other_fields);
  }
}

TEST(AttachedData, LeavesATruncatedEncodingUnchanged) {
  Message message;
  message.set_extents("extents");
  message.set_data(std::string(200, 'x'));
  const Buffer whole = Buffer::copy_from(to_bytes(message.SerializeAsString()));
  for (size_t size = 0; size < whole.size(); ++size) {
    Buffer encoding = whole.get_slice(0, size);
    EXPECT_TRUE(take_last_bytes_field(encoding, Message::kDataFieldNumber).empty());
    EXPECT_EQ(encoding.size(), size);
  }
}

}  // namespace
}  // namespace fedpool::rpc
