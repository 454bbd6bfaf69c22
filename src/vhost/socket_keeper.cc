#include "vhost/socket_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <csignal>
#include <map>

#include "base/log.h"
#include "vhost/message.h"

namespace fedpool::vhost {
namespace {

constexpr int kConnectIntervalMs = 100;

struct HeldSocket {
  std::string path;
  std::vector<FileDescriptor> descriptors;  // The socket, and maybe its backend channel.
  FileDescriptor gateway_socket{-1};        // Open while the next gateway has not answered.
  MessageReader reader;
  bool has_message = false;  // The next gateway would miss it.
};

// Returns false once the socket must close. QEMU's device counts as started from the memory table on.
bool answer_front_end(HeldSocket& held) {
  const int socket = held.descriptors.front().get();
  const Result<std::optional<Message>> received = held.reader.receive_message(socket);
  if (!received.ok() || !received->has_value()) return received.ok();
  held.has_message = true;
  const Message& message = **received;
  switch (message.header.type) {
    case MessageType::kGetInflightRegion:
      return send_inflight_region(socket, message).ok();
    case MessageType::kGetFeatures:  // Only waits for the preceding messages.
      return send_reply(socket, message, get_object_bytes(uint64_t{0})).ok();
    case MessageType::kSetFeatures:
    case MessageType::kSetInflightRegion:
    case MessageType::kSetRingCall:
    case MessageType::kSetConfig:
      return (message.header.flags & kFlagNeedsReply) == 0 ||
             send_reply(socket, message, get_object_bytes(uint64_t{0})).ok();
    default:
      return false;
  }
}

void offer_socket(HeldSocket& held) {
  FileDescriptor gateway(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  held.path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  std::vector<int> descriptors;
  descriptors.reserve(held.descriptors.size());
  for (const FileDescriptor& descriptor : held.descriptors) descriptors.push_back(descriptor.get());
  if (connect(gateway.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
      send_message(gateway.get(), {MessageType::kAdoptSocket}, {}, descriptors).ok()) {
    held.gateway_socket = std::move(gateway);
  }
}

// Returns false once the gateway has adopted the socket.
bool receive_adoption(HeldSocket& held) {
  char byte = 0;
  return read(std::exchange(held.gateway_socket, FileDescriptor()).get(), &byte, 1) != 1;
}

std::map<uint64_t, HeldSocket> follow_gateway() {
  std::map<uint64_t, HeldSocket> sockets;
  MessageReader reader;
  while (true) {
    Result<std::optional<Message>> command = reader.receive_message(STDIN_FILENO);
    // After any other error, a held socket may belong to a running device.
    if (!command.ok()) return absl::IsCancelled(command.status()) ? std::move(sockets) : decltype(sockets)();
    if (!command->has_value()) {
      pollfd input{STDIN_FILENO, POLLIN, 0};
      poll(&input, 1, -1);
      continue;
    }
    Message& message = **command;
    const std::optional id = message.get_value<uint64_t>();
    if (!id) return {};
    sockets.erase(*id);
    if (!message.descriptors.empty())
      sockets[*id] = {message.payload.substr(sizeof(*id)), std::move(message.descriptors)};
  }
}

}  // namespace

void run_socket_keeper() {
  for (std::map<uint64_t, HeldSocket> sockets = follow_gateway(); !sockets.empty();) {
    std::vector<pollfd> inputs;
    inputs.reserve(sockets.size());
    for (const auto& [id, held] : sockets)
      inputs.push_back({(held.gateway_socket.is_open() ? held.gateway_socket : held.descriptors[0]).get(), POLLIN, 0});
    const bool is_idle = poll(inputs.data(), inputs.size(), kConnectIntervalMs) == 0;
    auto entry = sockets.begin();
    for (const pollfd& input : inputs) {
      HeldSocket& held = entry->second;
      bool is_kept = true;
      if (input.revents != 0) {
        is_kept = held.gateway_socket.is_open() ? receive_adoption(held) : answer_front_end(held);
      } else if (is_idle && !held.has_message && !held.gateway_socket.is_open()) {
        offer_socket(held);
      }
      entry = is_kept ? std::next(entry) : sockets.erase(entry);
    }
  }
}

SocketKeeper::SocketKeeper() {
  std::array sockets{-1, -1};
  int error = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0 ? 0 : errno;
  FileDescriptor own_socket(sockets[0]);
  const FileDescriptor helper_socket(sockets[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, helper_socket.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDOUT_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);
  std::string name = "fedpool";
  std::string argument(kSocketKeeperArgument);
  std::array<char*, 3> words{name.data(), argument.data(), nullptr};
  if (error == 0) error = posix_spawn(&process_id_, "/proc/self/exe", &actions, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) {
    control_socket_ = std::move(own_socket);
  } else {
    log_warning("a restart will close the sockets of paused guests: {}", std::strerror(error));
  }
}

void SocketKeeper::hold_socket(uint64_t id, const std::string& path, const FileDescriptor& socket,
                               const FileDescriptor& backend_channel) {
  const std::array descriptors{socket.get(), backend_channel.get()};
  send_command(id, path, std::span(descriptors).first(backend_channel.is_open() ? 2 : 1));
}

void SocketKeeper::release_socket(uint64_t id) { send_command(id, {}, {}); }

// A helper that has missed a release would keep a running guest from reconnecting.
void SocketKeeper::send_command(uint64_t id, const std::string& path, std::span<const int> descriptors) {
  const std::scoped_lock lock(mutex_);
  if (!control_socket_.is_open()) return;
  const std::string payload = std::string(to_text(get_object_bytes(id))) + path;
  const Status status =
      send_message(control_socket_.get(), {MessageType::kAdoptSocket}, to_bytes(payload), descriptors);
  if (status.ok()) return;
  log_warning("a restart will close the sockets of paused guests: {}", get_message(status));
  kill(process_id_, SIGKILL);
  control_socket_ = FileDescriptor();
}

}  // namespace fedpool::vhost
