#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <string>

namespace fedpool::fuzz {

// Turns a fuzzer's input into values that are likely to pass the first checks of a parser.
class FuzzInput : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  bool has_bytes() { return remaining_bytes() > 0; }
  size_t draw_below(size_t limit) { return ConsumeIntegralInRange<size_t>(0, limit - 1); }
  std::string draw_bytes(size_t max_size) { return ConsumeBytesAsString(draw_below(max_size + 1)); }

  // Prefers small numbers and those next to a power of two.
  uint64_t draw_number() {
    const auto selector = ConsumeIntegral<uint8_t>();
    if (selector < 192) return selector % 8;
    if (selector < 240) return (uint64_t{2} << draw_below(64)) - selector % 3;
    return ConsumeIntegral<uint64_t>();
  }

  // Overwrites and adds fields of `message`. The lite runtime has no reflection, so this works on the wire format.
  template <typename Message>
  Message mutate_message(const Message& message) {
    Message mutated = message;
    const google::protobuf::LogSilencer silencer;
    return mutated.MergeFromString(draw_fields(kMaxDepth)) ? mutated : message;
  }

 private:
  static constexpr int kMaxDepth = 4;
  static constexpr size_t kMaxFieldNumber = 13;

  std::string draw_fields(int depth) {
    using google::protobuf::internal::WireFormatLite;
    std::string encoded;
    {
      google::protobuf::io::StringOutputStream stream(&encoded);
      google::protobuf::io::CodedOutputStream output(&stream);
      for (size_t field_count = draw_below(4); field_count > 0; --field_count) {
        const auto field_number = static_cast<int>(1 + draw_below(kMaxFieldNumber));
        const size_t kind = draw_below(4);
        if (kind == 0) {
          WireFormatLite::WriteUInt64(field_number, draw_number(), &output);
        } else if (kind == 1) {
          WireFormatLite::WriteFixed64(field_number, draw_number(), &output);
        } else {
          WireFormatLite::WriteBytes(field_number, kind == 2 && depth > 0 ? draw_fields(depth - 1) : draw_bytes(160),
                                     &output);
        }
      }
    }
    return encoded;
  }
};

}  // namespace fedpool::fuzz
