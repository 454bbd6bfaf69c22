#include "cli/local_addresses.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
// This header must follow netinet/in.h.
#include <linux/in6.h>

#include <array>
#include <climits>
#include <cstring>

#include "base/file_descriptor.h"
#include "runtime/linux/socket_address.h"

namespace fedpool::cli {
namespace {

// Asks the kernel for the prefix length of the route that matches `peer`. Returns false if it does not answer.
bool has_only_default_route(const SocketAddress& peer) {
  struct Message {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    std::array<uint8_t, sizeof(in6_addr)> destination;
  };
  const bool is_ipv6 = peer.get_family() == AF_INET6;
  const size_t address_bytes = is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr);
  Message message{.header = {.nlmsg_len = static_cast<uint32_t>(offsetof(Message, destination) + address_bytes),
                             .nlmsg_type = RTM_GETROUTE,
                             .nlmsg_flags = NLM_F_REQUEST},
                  .route = {.rtm_family = static_cast<uint8_t>(peer.get_family()),
                            .rtm_dst_len = static_cast<uint8_t>(CHAR_BIT * address_bytes),
                            .rtm_flags = RTM_F_FIB_MATCH},
                  .attribute = {.rta_len = static_cast<uint16_t>(RTA_LENGTH(address_bytes)), .rta_type = RTA_DST}};
  const size_t offset = is_ipv6 ? offsetof(sockaddr_in6, sin6_addr) : offsetof(sockaddr_in, sin_addr);
  std::memcpy(message.destination.data(), reinterpret_cast<const uint8_t*>(&peer.storage) + offset, address_bytes);
  const FileDescriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE));
  return send(kernel.get(), &message, message.header.nlmsg_len, 0) > 0 &&
         recv(kernel.get(), &message, sizeof(message), 0) > 0 && message.header.nlmsg_type == RTM_NEWROUTE &&
         message.route.rtm_dst_len == 0;
}

std::optional<Route> find_route(const SocketAddress& peer) {
  const bool is_ipv6 = peer.get_family() == AF_INET6;
  const FileDescriptor probe(socket(peer.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // A temporary IPv6 address expires within days.
  if (is_ipv6) set_socket_option(probe.get(), IPPROTO_IPV6, IPV6_ADDR_PREFERENCES, IPV6_PREFER_SRC_PUBLIC);
  if (peer.is_loopback() || connect(probe.get(), peer.get_pointer(), peer.length) != 0) return std::nullopt;
  const std::string host = SocketAddress::get_local_address(probe.get()).get_host();
  // Until an interface has its global address, the source is link-local.
  if (host.starts_with("fe80:") && !peer.get_host().starts_with("fe80:")) return std::nullopt;
  return Route{is_ipv6 ? "[" + host + "]" : host, is_ipv6, has_only_default_route(peer)};
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size());
  return name.data();
}

std::vector<Route> list_routes(const std::vector<Address>& peers) {
  std::vector<Route> routes;
  for (const Address& peer : peers) {
    const Result<SocketAddresses> parsed = parse_numeric_address(peer);
    if (const auto route = parsed.ok() ? find_route(parsed->front()) : std::nullopt) routes.push_back(*route);
  }
  return routes;
}

std::optional<std::string> find_external_host(const std::vector<Address>& peers) {
  std::optional<std::string> ipv6_host;
  for (const Address& peer : peers) {
    for (const SocketAddress& address : resolve_address(peer).value_or(SocketAddresses())) {
      const std::optional<Route> route = find_route(address);
      if (route && !route->is_ipv6) return route->host;
      if (route && !ipv6_host) ipv6_host = route->host;
    }
  }
  return ipv6_host;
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
