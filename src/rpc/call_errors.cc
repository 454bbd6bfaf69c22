#include "rpc/call_errors.h"

#include <fmt/format.h>

namespace fedpool::rpc {

Status make_no_answer_error(const std::vector<Address>& addresses, const Status& cause) {
  return {cause.code(), fmt::format("no server answered at {}: {}", fmt::join(addresses, ","), get_message(cause))};
}

}  // namespace fedpool::rpc
