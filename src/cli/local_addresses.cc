#include "cli/local_addresses.h"

#include <array>
#include <climits>

#include "base/file_descriptor.h"
#include "runtime/linux/socket_address.h"

namespace fedpool::cli {

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size());
  return name.data();
}

std::optional<std::string> find_external_host(const std::vector<Address>& peers) {
  for (const Address& peer : peers) {
    const Result<SocketAddresses> resolved = resolve_address(peer);
    if (!resolved.ok() || resolved->front().is_loopback()) continue;
    const SocketAddress& remote = resolved->front();
    const FileDescriptor probe(socket(remote.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!probe.is_open() || connect(probe.get(), remote.get_pointer(), remote.length) != 0) continue;
    const std::string host = SocketAddress::get_local_address(probe.get()).get_host();
    return remote.get_family() == AF_INET6 ? "[" + host + "]" : host;
  }
  return std::nullopt;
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
