#include "rpc/attached_data.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

namespace fedpool::rpc {
namespace {

namespace io = google::protobuf::io;
using google::protobuf::internal::WireFormatLite;

uint32_t make_bytes_tag(int field_number) {
  return WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
}

}  // namespace

SerializedMessage append_bytes_field(std::string encoding, int field_number, Buffer data) {
  if (!data.empty()) {
    io::StringOutputStream stream(&encoding);
    io::CodedOutputStream output(&stream);
    output.WriteTag(make_bytes_tag(field_number));
    output.WriteVarint64(data.size());
  }
  return {std::move(encoding), std::move(data)};
}

Buffer take_last_bytes_field(Buffer& encoding, int field_number) {
  io::CodedInputStream input(encoding.data(), static_cast<int>(encoding.size()));
  size_t field_offset = 0;
  for (uint32_t tag = input.ReadTag(); tag != make_bytes_tag(field_number); tag = input.ReadTag()) {
    if (!WireFormatLite::SkipField(&input, tag)) return {};
    field_offset = input.CurrentPosition();
  }
  uint64_t byte_count = 0;
  if (!input.ReadVarint64(&byte_count) || byte_count != encoding.size() - input.CurrentPosition()) return {};
  Buffer data = encoding.get_slice(input.CurrentPosition(), byte_count);
  encoding = encoding.get_slice(0, field_offset);
  return data;
}

}  // namespace fedpool::rpc
