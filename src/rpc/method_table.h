#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/peer_link.h"

namespace fedpool::rpc {

// Runs the handlers of incoming requests. Every request gets one response, also if its handler is cancelled.
class MethodTable {
 public:
  using Handler = std::function<Task<Result<SerializedMessage>>(Buffer body, LinkPtr link)>;

  // Further requests for the method fail with kUnavailable.
  static constexpr size_t kMaxRunningHandlersPerMethod = 65536;

  // At most one handler may be registered for `method_id`. The result must not outlive the table.
  Registration register_method(uint32_t method_id, Handler handler);
  void dispatch_request(PeerLinkPtr link, Frame request);

 private:
  class Method;

  absl::flat_hash_map<uint32_t, Method*> methods_;
};

}  // namespace fedpool::rpc
