#pragma once

#include <sys/socket.h>

#include "runtime/network.h"

namespace fedpool {

// Returns the ID of the process that has connected a Unix socket, or 0 for any other stream or another PID namespace.
inline pid_t find_peer_process_id(const Stream& stream) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  const int socket = stream.get_descriptor();
  return socket >= 0 && getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) == 0 ? credentials.pid : 0;
}

}  // namespace fedpool
