#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace fedpool {

// An IPv4, IPv6 or Unix socket address.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  static SocketAddress get_local_address(int socket);

  [[nodiscard]] sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] int get_family() const { return storage.ss_family; }
  // Whether this is a Unix socket that has a name but no file. Its address is "abstract:NAME".
  [[nodiscard]] bool is_abstract() const;
  // Returns the numeric host, or the path or name of a Unix socket.
  [[nodiscard]] std::string get_host() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] Address to_string() const;
};

// Not empty. IPv4 addresses come first.
using SocketAddresses = std::vector<SocketAddress>;

// Never blocks. Fails with kNotFound if the host is a name, and with kInvalidArgument if `address` is malformed.
Result<SocketAddresses> parse_numeric_address(const Address& address);

// May block on a name server.
Result<SocketAddresses> resolve_address(const Address& address);

inline void set_socket_option(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof(value));
}

}  // namespace fedpool
