#pragma once

// Keeps the connections of stopped devices open while the gateway restarts.
//
// If a connection closes while its device is stopped, QEMU 7.2 never handles a disconnection again. So a helper process
// has a copy of each such socket. After the gateway's exit, it passes them to the next gateway. If a device starts
// before that, the helper closes its socket at a point at which QEMU reconnects. It exits once it has no socket left.
// See journal/bugs/guests/start-during-gateway-outage.md.

#include <sys/types.h>

#include <mutex>
#include <span>
#include <string>

#include "base/file_descriptor.h"

namespace fedpool::vhost {

// The only argument of the helper, which is this program.
inline constexpr std::string_view kSocketKeeperArgument = "--keep-vhost-user-sockets";

// The gateway's side. Thread-safe, and only the constructor blocks. If the helper fails, sockets are not kept.
class SocketKeeper {
 public:
  SocketKeeper();

  // `socket` must await no reply. `path` is that of its listener. `backend_channel` need not be open.
  void hold_socket(uint64_t id, const std::string& path, const FileDescriptor& socket,
                   const FileDescriptor& backend_channel);
  void release_socket(uint64_t id);

 private:
  void send_command(uint64_t id, const std::string& path, std::span<const int> descriptors);

  std::mutex mutex_;
  FileDescriptor control_socket_;
  pid_t process_id_ = 0;
};

// The helper's main function. Its standard input is the control socket.
void run_socket_keeper();

}  // namespace fedpool::vhost
