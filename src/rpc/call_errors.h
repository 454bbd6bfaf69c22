#pragma once

#include <vector>

#include "base/status.h"
#include "runtime/network.h"

namespace fedpool::rpc {

// Whether a call that ended with `status` has no definite answer. Its request may still take effect.
inline bool is_outcome_unknown(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// Returns an error that names the `addresses` that were called, with the code and the message of `cause`.
Status make_no_answer_error(const std::vector<Address>& addresses, const Status& cause);

}  // namespace fedpool::rpc
