#include "rpc/call_errors.h"

#include <fmt/format.h>

#include "rpc/rpc.pb.h"

namespace fedpool::rpc {

Status make_no_answer_error(const std::vector<Address>& addresses, const Status& cause) {
  const char* outcome = is_outcome_unknown(cause) ? "answered" : "accepted the request";
  Status error(cause.code(),
               fmt::format("no server {} at {}: {}", outcome, fmt::join(addresses, ","), get_message(cause)));
  cause.ForEachPayload([&](absl::string_view type_url, const absl::Cord& value) { error.SetPayload(type_url, value); });
  return error;
}

std::string encode_call_error(const Status& error) {
  proto::CallError encoded;
  encoded.set_message(get_message(error));
  error.ForEachPayload([&](absl::string_view type_url, const absl::Cord& value) {
    proto::CallError::Payload& payload = *encoded.add_payloads();
    payload.set_type_url(std::string(type_url));
    payload.set_value(std::string(value));
  });
  return encoded.SerializeAsString();
}

Status decode_call_error(absl::StatusCode code, ByteSpan encoded) {
  proto::CallError decoded;
  if (!decoded.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return {code, "malformed CallError"};
  Status error(code, decoded.message());
  for (const auto& payload : decoded.payloads()) error.SetPayload(payload.type_url(), absl::Cord(payload.value()));
  return error;
}

}  // namespace fedpool::rpc
