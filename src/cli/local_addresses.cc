#include "cli/local_addresses.h"

#include <array>
#include <climits>
#include <thread>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/units.h"
#include "runtime/linux/socket_address.h"

namespace fedpool::cli {
namespace {

constexpr Duration kRouteRetryInterval = 1s;
constexpr int kAttemptsPerWarning = 60;

// This host's source addresses on the routes to a list of peers.
struct Routes {
  std::optional<std::string> ipv4_host;
  std::optional<std::string> ipv6_host;  // In brackets.
  bool has_loopback_peer = false;
};

void add_route(Routes& routes, const SocketAddress& peer) {
  routes.has_loopback_peer |= peer.is_loopback();
  const FileDescriptor probe(socket(peer.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (peer.is_loopback() || !probe.is_open() || connect(probe.get(), peer.get_pointer(), peer.length) != 0) return;
  const std::string host = SocketAddress::get_local_address(probe.get()).get_host();
  if (peer.get_family() == AF_INET) {
    routes.ipv4_host = host;
  } else if (!routes.ipv6_host) {
    routes.ipv6_host = "[" + host + "]";
  }
}

// Stops at the first IPv4 route.
Routes find_routes(const std::vector<Address>& peers) {
  Routes routes;
  for (const Address& peer : peers) {
    for (const SocketAddress& address : resolve_address(peer).value_or(SocketAddresses())) {
      add_route(routes, address);
      if (routes.ipv4_host) return routes;
    }
  }
  return routes;
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size());
  return name.data();
}

std::optional<std::string> find_external_host(const std::vector<Address>& peers) {
  const Routes routes = find_routes(peers);
  return routes.ipv4_host ? routes.ipv4_host : routes.ipv6_host;
}

Result<Address> find_advertised_address(const Address& listen_address, const std::vector<Address>& peers,
                                        const std::string& previous_host) {
  const bool accepts_ipv6 = listen_address.starts_with("[::]:");
  if (!accepts_ipv6 && !listen_address.starts_with("0.0.0.0:")) return listen_address;
  const std::string port_suffix = listen_address.substr(listen_address.rfind(':'));
  for (int attempt = 0;; ++attempt) {
    const Routes routes = find_routes(peers);
    if (routes.ipv4_host) return *routes.ipv4_host + port_suffix;
    if (routes.ipv6_host && accepts_ipv6) return *routes.ipv6_host + port_suffix;
    if (routes.ipv6_host) {
      return absl::InvalidArgumentError(
          fmt::format("--listen {} accepts only IPv4, but --join has only IPv6 addresses; use --listen [::]{}",
                      listen_address, port_suffix));
    }
    if (routes.has_loopback_peer || peers.empty()) return get_host_name() + port_suffix;
    if (!previous_host.empty() && check_address_is_free(previous_host + port_suffix).ok())
      return previous_host + port_suffix;
    if (attempt % kAttemptsPerWarning == 0) {
      log_warning("waiting until an address of --join resolves and has a route; --advertise makes that unnecessary");
    }
    std::this_thread::sleep_for(kRouteRetryInterval);
  }
}

Status check_address_is_free(const Address& address) {
  const Result<SocketAddresses> resolved = resolve_address(address);
  if (!resolved.ok()) return resolved.status();
  const SocketAddress& local = resolved->front();
  const FileDescriptor probe(socket(local.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (probe.is_open()) {
    set_socket_option(probe.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (bind(probe.get(), local.get_pointer(), local.length) == 0) return absl::OkStatus();
  }
  const auto code = errno == EADDRINUSE ? absl::StatusCode::kAlreadyExists : absl::StatusCode::kFailedPrecondition;
  return {code, "cannot listen on " + address + ": " + std::strerror(errno)};
}

}  // namespace fedpool::cli
