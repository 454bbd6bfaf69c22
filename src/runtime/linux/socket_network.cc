#include "runtime/linux/socket_network.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <cstring>

#include "base/log.h"
#include "runtime/linux/acquire_with_retry.h"
#include "runtime/timeout.h"

namespace fedpool {
namespace {

constexpr Duration kAcceptRetryDelay = 500ms;
// The number of attempts to connect to the addresses of one name doubles after each such delay (compare RFC 8305).
constexpr Duration kConnectionAttemptDelay = 100ms;
constexpr size_t kMaxDatagramCopyCount = 8;
constexpr int kPassRightsOption = 83;  // SO_PASSRIGHTS, which the headers of older kernels lack.

FileDescriptor open_socket(const SocketAddress& address, int type) {
  FileDescriptor result(socket(address.get_family(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Outgoing connections need it too, or their ephemeral ports would be unavailable to a server that starts later.
  if (result.is_open() && type == SOCK_STREAM) set_socket_option(result.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // "[::]" includes the IPv4 addresses, whatever the value of net.ipv6.bindv6only.
  if (result.is_open() && address.get_family() == AF_INET6)
    set_socket_option(result.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return result;
}

void remove_stale_unix_socket(const SocketAddress& address) {
  const std::string path = address.get_host();
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0 || !S_ISSOCK(attributes.st_mode)) return;
  const FileDescriptor probe = open_socket(address, SOCK_STREAM);
  if (connect(probe.get(), address.get_pointer(), address.length) != 0 && errno == ECONNREFUSED) unlink(path.c_str());
}

// Returns 0, or -1 with errno.
int bind_socket(int socket, const SocketAddress& address, int type) {
  if (bind(socket, address.get_pointer(), address.length) != 0) return -1;
  return type == SOCK_STREAM ? listen(socket, SOMAXCONN) : 0;
}

// Listens under a temporary name and then links it, so that a client that sees the file can connect. Returns an errno.
int listen_on_unix_socket(int socket, const SocketAddress& address) {
  // Linux gives the socket file the mode of the descriptor.
  if (fchmod(socket, 0600) != 0) return errno;
  const auto bind_path = [&](const SocketAddress& path) {
    return acquire_with_retry(EADDRINUSE, [&] {
      remove_stale_unix_socket(path);
      return bind_socket(socket, path, SOCK_STREAM);
    });
  };
  const Result<SocketAddresses> temporary = parse_numeric_address(address.to_string() + "~");
  if (!temporary.ok()) return bind_path(address);  // The path has the maximum length.
  if (const int error = bind_path(temporary->front()); error != 0) return error;
  const std::string temporary_path = temporary->front().get_host();
  const int error = acquire_with_retry(EEXIST, [&] {
    remove_stale_unix_socket(address);
    return link(temporary_path.c_str(), address.get_host().c_str());
  });
  unlink(temporary_path.c_str());
  return error == EEXIST ? EADDRINUSE : error;
}

// Without a name of its own, every client of a Unix socket would have the same channel binding.
bool bind_automatic_name(int socket) {
  const sockaddr address{.sa_family = AF_UNIX};
  return bind(socket, &address, sizeof(address.sa_family)) == 0;
}

// Any user can choose the names at both ends of an abstract socket, so its channel binding does not expose a relay.
bool is_peer_same_user(int socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) == 0 && credentials.uid == geteuid();
}

struct BoundSocket {
  FileDescriptor descriptor;
  SocketAddress address;
};

Result<BoundSocket> open_bound_socket(const Address& address, int type) {
  const Result<SocketAddresses> candidates = resolve_address(address);
  if (!candidates.ok()) return candidates.status();
  const SocketAddress& local_address = candidates->front();
  const bool has_file = local_address.get_family() == AF_UNIX && !local_address.is_abstract();
  FileDescriptor socket = open_socket(local_address, type);
  int error = errno;
  if (socket.is_open()) {
    error = has_file ? listen_on_unix_socket(socket.get(), local_address)
                     : acquire_with_retry(EADDRINUSE, [&] { return bind_socket(socket.get(), local_address, type); });
  }
  if (error != 0) return absl::ErrnoToStatus(error, "cannot listen on " + address);
  const SocketAddress bound_address = has_file ? local_address : SocketAddress::get_local_address(socket.get());
  return BoundSocket{std::move(socket), bound_address};
}

class SocketListener final : public Listener {
 public:
  SocketListener(EventLoop& loop, BoundSocket socket, Network::AcceptHandler handler)
      : loop_(loop),
        socket_(std::move(socket.descriptor)),
        address_(socket.address),
        handler_(std::move(handler)),
        watch_(loop, socket_.get(), [this](uint32_t) { accept_connection(); }),
        retry_timer_(loop, [this] { watch_.set_events(EPOLLIN); }) {
    watch_.set_events(EPOLLIN);
  }

  ~SocketListener() override {
    if (address_.get_family() == AF_UNIX && !address_.is_abstract()) unlink(address_.get_host().c_str());
  }

  [[nodiscard]] Address get_address() const override { return address_.to_string(); }

  void refuse_passed_descriptors() {
    if (address_.get_family() == AF_UNIX) set_socket_option(socket_.get(), SOL_SOCKET, kPassRightsOption, 0);
  }

 private:
  void accept_connection() {
    SocketAddress peer;
    FileDescriptor socket(accept4(socket_.get(), peer.get_pointer(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open() && address_.is_abstract() && !is_peer_same_user(socket.get())) return;
    if (socket.is_open()) return handler_(std::make_unique<SocketStream>(loop_, std::move(socket), peer));
    if (const int error = errno; error == EMFILE || error == ENFILE || error == ENOBUFS || error == ENOMEM) {
      log_warning("cannot accept a connection on {}: {}", get_address(), std::strerror(error));
      watch_.set_events(0);
      retry_timer_.start_after(kAcceptRetryDelay);
    }
  }

  EventLoop& loop_;
  FileDescriptor socket_;
  SocketAddress address_;
  Network::AcceptHandler handler_;
  DescriptorWatch watch_;
  Timer retry_timer_;
};

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(EventLoop& loop, Resolver& resolver, FileDescriptor socket, Network::DatagramHandler handler)
      : resolver_(resolver),
        socket_(std::move(socket)),
        handler_(std::move(handler)),
        watch_(loop, socket_.get(), [this](uint32_t) { receive_datagram(); }) {
    watch_.set_events(EPOLLIN);
  }

  void send_to(const Address& destination, ByteSpan datagram) override {
    sends_.spawn(send_datagram(destination, Buffer::copy_from(datagram)));
  }

 private:
  Task<> send_datagram(Address destination, Buffer datagram) {
    const Result<SocketAddresses> candidates = co_await resolver_.resolve(std::move(destination));
    if (!candidates.ok()) co_return;
    // Any address of a name may be silent. Successive datagrams cover a name that has many.
    for (size_t index = 0; index < std::min(candidates->size(), kMaxDatagramCopyCount); ++index) {
      const SocketAddress& address = (*candidates)[sent_count_++ % candidates->size()];
      sendto(socket_.get(), datagram.data(), datagram.size(), 0, address.get_pointer(), address.length);
    }
  }

  void receive_datagram() {
    std::array<uint8_t, UINT16_MAX> data;
    SocketAddress source;
    const ssize_t size = recvfrom(socket_.get(), data.data(), data.size(), 0, source.get_pointer(), &source.length);
    if (size >= 0) handler_(source.to_string(), ByteSpan(data).first(size));
  }

  Resolver& resolver_;
  FileDescriptor socket_;
  Network::DatagramHandler handler_;
  DescriptorWatch watch_;
  size_t sent_count_ = 0;
  TaskScope sends_;
};

}  // namespace

Status free_unix_socket_path(const std::string& path) {
  for (const std::string& used_path : {path, path + "~"}) {
    if (const Result<SocketAddresses> address = parse_numeric_address("unix:" + used_path); address.ok())
      remove_stale_unix_socket(address->front());
    if (struct stat attributes{}; lstat(used_path.c_str(), &attributes) == 0)
      return absl::ErrnoToStatus(EADDRINUSE, "cannot listen on unix:" + path);
  }
  return absl::OkStatus();
}

void refuse_passed_descriptors(Listener& listener) {
  if (auto* socket = dynamic_cast<SocketListener*>(&listener)) socket->refuse_passed_descriptors();
}

Result<std::unique_ptr<Listener>> SocketNetwork::listen(const Address& address, AcceptHandler handler) {
  Result<BoundSocket> socket = open_bound_socket(address, SOCK_STREAM);
  if (!socket.ok()) return socket.status();
  return std::make_unique<SocketListener>(loop_, *std::move(socket), std::move(handler));
}

Result<std::unique_ptr<DatagramSocket>> SocketNetwork::bind_datagram_socket(const Address& address,
                                                                            DatagramHandler handler) {
  Result<BoundSocket> socket = open_bound_socket(address, SOCK_DGRAM);
  if (!socket.ok()) return socket.status();
  return std::make_unique<UdpSocket>(loop_, resolver_, std::move(socket->descriptor), std::move(handler));
}

Task<std::vector<Address>> SocketNetwork::list_numeric_addresses(Address address) {
  const Result<SocketAddresses> resolved = co_await resolver_.resolve(address);
  if (!resolved.ok()) co_return std::vector{address};
  std::vector<Address> addresses;
  for (const SocketAddress& candidate : *resolved) addresses.push_back(candidate.to_string());
  co_return addresses;
}

Task<Result<std::unique_ptr<Stream>>> SocketNetwork::open_connection(Address address, Duration timeout,
                                                                     SegmentSize segment_size) {
  auto stream = co_await run_with_timeout(loop_, timeout, connect_to_host(std::move(address), segment_size));
  if (stream) co_return *std::move(stream);
  co_return absl::DeadlineExceededError(fmt::format("cannot connect within {} ms", timeout / 1ms));
}

Task<Result<std::unique_ptr<Stream>>> SocketNetwork::connect_to_host(Address address, SegmentSize segment_size) {
  const Result<SocketAddresses> candidates = co_await resolver_.resolve(std::move(address));
  if (!candidates.ok()) co_return candidates.status();
  Result<std::unique_ptr<Stream>> stream;
  size_t next_index = 0;
  Condition worker_finished(loop_);
  const auto run_worker = [&]() -> Task<> {
    while (!stream.ok() && next_index < candidates->size()) {
      auto result = co_await connect_to_socket((*candidates)[next_index++], segment_size);
      if (!stream.ok()) stream = std::move(result);
    }
    worker_finished.notify_all();
  };
  TaskScope workers;
  workers.spawn(run_worker());
  while (!stream.ok() && !workers.is_empty()) {
    if (co_await worker_finished.wait_for(kConnectionAttemptDelay)) continue;
    for (size_t count = std::min(next_index, candidates->size() - next_index); count > 0; --count) {
      workers.spawn(run_worker());
    }
  }
  co_return stream;
}

Task<Result<std::unique_ptr<Stream>>> SocketNetwork::connect_to_socket(const SocketAddress& address,
                                                                       SegmentSize segment_size) {
  FileDescriptor socket = open_socket(address, SOCK_STREAM);
  // The SYN announces this limit, so it binds the peer too.
  if (socket.is_open() && segment_size == SegmentSize::kSmall) {
    set_socket_option(socket.get(), IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentBytes);
  }
  const bool is_ready = socket.is_open() && (!address.is_abstract() || bind_automatic_name(socket.get()));
  int error = is_ready && ::connect(socket.get(), address.get_pointer(), address.length) == 0 ? 0 : errno;
  if (error == EINPROGRESS) {
    co_await loop_.wait_until_ready(socket.get(), EPOLLOUT);
    socklen_t length = sizeof(error);
    getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &length);
  }
  // TCP connects a socket to itself if its ephemeral port happens to be the closed port that it calls.
  if (error == 0 && SocketAddress::get_local_address(socket.get()).to_string() == address.to_string()) {
    error = ECONNREFUSED;
  }
  if (error == 0 && address.is_abstract() && !is_peer_same_user(socket.get())) error = EACCES;
  if (error != 0) co_return absl::UnavailableError(fmt::format("cannot connect: {}", std::strerror(error)));
  co_return std::make_unique<SocketStream>(loop_, std::move(socket), address);
}

}  // namespace fedpool
