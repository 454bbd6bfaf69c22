#include "runtime/linux/socket_address.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace fedpool {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr std::string_view kAbstractPrefix = "abstract:";

Result<SocketAddresses> make_unix_address(std::string_view path) {
  SocketAddress result{.length = sizeof(sockaddr_un)};
  auto& unix_address = reinterpret_cast<sockaddr_un&>(result.storage);
  if (path.empty() || path.size() >= sizeof(unix_address.sun_path)) {
    return absl::InvalidArgumentError(
        fmt::format("socket path '{}' must have 1 to {} characters", path, sizeof(unix_address.sun_path) - 1));
  }
  unix_address.sun_family = AF_UNIX;
  std::ranges::copy(path, unix_address.sun_path);
  return SocketAddresses{result};
}

Result<SocketAddresses> look_up_address(const Address& address, int flags) {
  if (address.starts_with(kUnixPrefix)) return make_unix_address(address.substr(kUnixPrefix.size()));
  if (address.starts_with(kAbstractPrefix)) return make_unix_address('\0' + address.substr(kAbstractPrefix.size()));
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == Address::npos || colon_index == 0 || !absl::SimpleAtoi(address.substr(colon_index + 1), &port) ||
      port > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format("address '{}' is not HOST:PORT with a port up to 65535", address));
  }
  const std::string host(absl::StripSuffix(absl::StripPrefix({address.data(), colon_index}, "["), "]"));

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &entries); error != 0) {
    return absl::NotFoundError(fmt::format("cannot resolve host '{}': {}", host, gai_strerror(error)));
  }
  SocketAddresses results;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    results.push_back({.length = entry->ai_addrlen});
    std::memcpy(&results.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  std::ranges::sort(results, {}, &SocketAddress::get_family);
  return results;
}

}  // namespace

SocketAddress SocketAddress::get_local_address(int socket) {
  SocketAddress result;
  getsockname(socket, result.get_pointer(), &result.length);
  return result;
}

bool SocketAddress::is_abstract() const {
  const auto& path = reinterpret_cast<const sockaddr_un&>(storage).sun_path;
  return get_family() == AF_UNIX && path[0] == '\0' && path[1] != '\0';
}

std::string SocketAddress::get_host() const {
  if (get_family() == AF_UNIX) return &reinterpret_cast<const sockaddr_un&>(storage).sun_path[is_abstract() ? 1 : 0];
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(get_pointer(), length, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  const std::string host = text.data();
  // A dual-stack socket reports an IPv4 peer as ::ffff:a.b.c.d.
  return host.find('.') == std::string::npos ? host : std::string(absl::StripPrefix(host, "::ffff:"));
}

bool SocketAddress::is_loopback() const {
  const std::string host = get_host();
  return get_family() == AF_UNIX || host.starts_with("127.") || host == "::1";
}

Address SocketAddress::to_string() const {
  const std::string host = get_host();
  if (get_family() == AF_UNIX) return fmt::format("{}{}", is_abstract() ? kAbstractPrefix : kUnixPrefix, host);
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const uint16_t port = ntohs(reinterpret_cast<const sockaddr_in&>(storage).sin_port);
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

Result<SocketAddresses> parse_numeric_address(const Address& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<SocketAddresses> resolve_address(const Address& address) { return look_up_address(address, 0); }

}  // namespace fedpool
