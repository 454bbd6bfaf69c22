#pragma once

#include <map>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/socket_address.h"

namespace fedpool {

// Resolves host names on short-lived threads. A name that was resolved before is answered at once and refreshed in the
// background, so that a slow or failed name server does not delay reconnections.
class Resolver {
 public:
  explicit Resolver(EventLoop& loop) : loop_(loop) {}

  // Does not suspend if `address` is numeric or cached.
  Task<Result<SocketAddresses>> resolve(Address address);

 private:
  class CacheEntry;

  EventLoop& loop_;
  std::map<Address, std::shared_ptr<CacheEntry>> cache_;
};

}  // namespace fedpool
