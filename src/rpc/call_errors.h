#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "runtime/network.h"

namespace fedpool::rpc {

// Whether a call that ended with `status` has no definite answer. Its request may still take effect.
inline bool is_outcome_unknown(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// Returns an error that names the `addresses` that were called, with the code, message and payloads of `cause`.
Status make_no_answer_error(const std::vector<Address>& addresses, const Status& cause);

// An error reaches the caller with its message and its payloads. Callers must test a payload, and never the message.
std::string encode_call_error(const Status& error);
Status decode_call_error(absl::StatusCode code, ByteSpan encoded);

}  // namespace fedpool::rpc
