#include "cli/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "base/file_descriptor.h"
#include "base/log.h"

namespace fedpool::cli {

void notify_service_manager(const std::string& state) {
  const char* path = getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_length = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (path[0] == '@') address.sun_path[0] = '\0';
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (sendto(descriptor.get(), state.data(), state.size(), MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + path_length) < 0) {
    log_warning("cannot send {} to NOTIFY_SOCKET={}: {}", state, path, strerror(errno));
  }
}

}  // namespace fedpool::cli
