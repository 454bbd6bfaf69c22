#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace fedpool::cli {

std::string get_host_name();

struct Route {
  std::string host;  // The source address, in brackets if it is IPv6.
  bool is_ipv6 = false;
  bool is_default = false;
};

// Returns this host's routes to those of `peers` that are numeric and no loopback addresses. Sends nothing to them.
std::vector<Route> list_routes(const std::vector<Address>& peers);

// Returns the host of a route to `peers`, preferably an IPv4 one. May block on a name server.
std::optional<std::string> find_external_host(const std::vector<Address>& peers);

// Fails with kAlreadyExists if a TCP socket listens at `address`, and with another code if it cannot be bound at all.
Status check_address_is_free(const Address& address);

}  // namespace fedpool::cli
