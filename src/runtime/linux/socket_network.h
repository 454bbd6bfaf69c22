#pragma once

#include "runtime/linux/resolver.h"
#include "runtime/linux/socket_stream.h"

namespace fedpool {

// Removes a socket file without a listener. Succeeds if listening on `path` then does not block.
Status free_unix_socket_path(const std::string& path);

// Keeps the later clients of a Unix socket from passing file descriptors. The thread that discards one can wait for as
// long as its sender chooses, as with SO_LINGER. Does nothing before Linux 6.16, or for any other listener.
void refuse_passed_descriptors(Listener& listener);

// TCP, Unix and UDP sockets. Binding may block the thread, which is acceptable only at startup.
class SocketNetwork final : public Network {
 public:
  explicit SocketNetwork(EventLoop& loop) : loop_(loop), resolver_(loop) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) override;
  Task<Result<std::unique_ptr<Stream>>> open_connection(Address address, Duration timeout,
                                                        SegmentSize segment_size) override;
  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(const Address& address,
                                                               DatagramHandler handler) override;
  Task<std::vector<Address>> list_numeric_addresses(Address address) override;

 private:
  Task<Result<std::unique_ptr<Stream>>> connect_to_host(Address address, SegmentSize segment_size);
  Task<Result<std::unique_ptr<Stream>>> connect_to_socket(const SocketAddress& address, SegmentSize segment_size);

  EventLoop& loop_;
  Resolver resolver_;
};

}  // namespace fedpool
