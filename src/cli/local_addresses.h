#pragma once

// These functions may block on a name server.

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace fedpool::cli {

std::string get_host_name();

// Returns this host's IP address on the route to the first of `peers` that is not a loopback address, in brackets if it
// is IPv6. Sends nothing to the peers.
std::optional<std::string> find_external_host(const std::vector<Address>& peers);

// Returns the address at which `peers` reach a server that listens on `listen_address`. For a wildcard address, it
// blocks until one of `peers` resolves and has a route, unless this host still has the IP address `previous_host`.
// Fails if the peers have only addresses of another family.
Result<Address> find_advertised_address(const Address& listen_address, const std::vector<Address>& peers,
                                        const std::string& previous_host);

// Fails with kAlreadyExists if a TCP socket listens at `address`, and with another code if it cannot be bound at all.
Status check_address_is_free(const Address& address);

}  // namespace fedpool::cli
