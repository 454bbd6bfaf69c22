#pragma once

#include <memory>
#include <optional>

#include "rpc/cluster_secret.h"
#include "rpc/endpoint.h"
#include "rpc/link_shaper.h"
#include "runtime/runtime.h"

namespace fedpool::rpc {

// Decides what authenticated peers may do.
class AccessPolicy {
 public:
  virtual ~AccessPolicy() = default;

  // The first data frame of a refused peer closes its link.
  virtual Status admit_peer(const PeerIdentity& peer) const = 0;
  // Called before each handler. Must also refuse the peers that admit_peer() refuses.
  virtual Status admit_request(const LinkPtr& link, uint32_t method_id, ByteSpan body) const = 0;
};

struct EndpointOptions {
  ClusterSecret secret;
  // Without it, the endpoint has outgoing links only.
  std::optional<Address> listen_address;
  // Links to this address or to listen_address stay inside the process.
  std::optional<Address> advertised_address;
  // Links that leave the host always use TLS 1.3. This encrypts the others too, which protects against a local process
  // that can capture or redirect loopback traffic. Off because such a process usually can read the secret as well,
  // and a TLS handshake costs milliseconds of CPU (journal/pool-listing.md). Turn it on if an untrusted local process
  // has CAP_NET_RAW or CAP_NET_ADMIN. See "Local authentication" in journal/event-loop.md.
  bool encrypts_local_links = false;
  // Links to a server with the same user and network namespace, and this option, use a Unix socket instead of TCP. That
  // saves about a tenth of the CPU time. Off because firewall rules and traffic shaping on the loopback device then no
  // longer apply. Turn it on for a fleet on one host that has neither. See "Third round" in journal/data-path-speed.md.
  bool uses_unix_links = false;
  // For a process without block I/O, whose requests end before it could find a path that drops large packets.
  bool uses_small_segments = false;
  // Declared on each outgoing link, unless the name is empty.
  PeerIdentity identity;
  // nullptr admits everything. Must outlive the endpoint.
  const AccessPolicy* access_policy = nullptr;
  // Unless nullptr, review_links() adds the peers of the open outgoing links, and shares the cluster's protocol version
  // with the other endpoints of the process. Must outlive the endpoint.
  KnownServers* known_servers = nullptr;
  LinkOptions link;
  SoftwareVersion version = get_program_version();
};

// Fails if listen_address cannot be bound. Calls to a peer with another secret fail with kUnauthenticated, but those of
// a server with kUnavailable. Calls to a peer without a common version fail with kFailedPrecondition, but those of a
// server or gateway with kUnavailable. Calls to a method that the peer does not serve fail with kUnimplemented.
// Registrations and calls must be destroyed before the endpoint; links may outlive it.
Result<std::unique_ptr<Endpoint>> create_endpoint(Runtime& runtime, EndpointOptions options);

}  // namespace fedpool::rpc
