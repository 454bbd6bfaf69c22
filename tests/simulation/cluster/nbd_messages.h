#pragma once

#include <string>

#include "base/buffer.h"
#include "nbd/protocol.h"

namespace fedpool::nbd {

template <typename Value>
std::string encode_value(const Value& value) {
  return std::string(to_text(get_object_bytes(value)));
}

inline std::string encode_string(const std::string& text) { return encode_value(Big32(text.size())) + text; }

inline std::string encode_option(uint32_t option, const std::string& payload = "") {
  return encode_value(OptionHeader{.option = option, .length = static_cast<uint32_t>(payload.size())}) + payload;
}

inline std::string encode_client_flags() { return encode_value(Big32(kFixedNewstyle | kNoZeroes)); }

inline std::string encode_go(const std::string& export_name, Option option = kOptionGo) {
  return encode_option(option, encode_string(export_name) + encode_value(Big16(0)));
}

inline std::string encode_set_meta_context(const std::string& export_name) {
  return encode_option(kOptionSetMetaContext, encode_string(export_name) + encode_value(Big32(1)) +
                                                  encode_string(std::string(kAllocationContext)));
}

}  // namespace fedpool::nbd
