#pragma once

#include <memory>
#include <string>

#include "base/pool_quota.h"
#include "base/shared_registry.h"
#include "client/volume.h"
#include "nbd/memory_account.h"
#include "nbd/transfer.h"
#include "runtime/runtime.h"

namespace fedpool::nbd {

struct ServerOptions {
  // From the connection to the end of option negotiation, not counting time spent waiting for the catalog.
  Duration handshake_timeout = 10s;
  // For the unanswered requests and unsent replies of all servers that share `gateway_usage`. See MemoryAccount.
  uint64_t memory_limit_bytes = 1 * kGiB;
  std::shared_ptr<Usage> gateway_usage = std::make_shared<Usage>();
  // Per connection. Beyond it, the connection stops reading.
  size_t max_in_flight_requests = 16384;
  // For the connections that are charged to no pool: those over TCP before their authentication, and those of a pool
  // without a free descriptor. Beyond it, a new one replaces the oldest of the host that has had the most of late.
  size_t max_unauthenticated_connections = 256;
  // Per pool, over TLS. Further connections are refused.
  size_t max_connections_per_pool = 256;
  // The limits per pool apply to the total of all servers that have a copy of this registry.
  SharedRegistry<std::string, Usage> usage_by_pool;
  // The file descriptors of NBD and vhost-user connections, and the bytes that the latter map. By pool name.
  PoolQuota descriptor_quota;
  PoolQuota mapping_quota;
  // How often the credential of a TLS connection is checked for revocation.
  Duration credential_check_interval = 2s;
  // While a connection sends one request at a time, at intervals below half of this, the event loop polls for this long
  // after each request instead of sleeping.
  Duration serial_poll_duration{};
  // Optional. Returns how to reach the server that serves an export, or null for this server.
  RouteFunction route_export;
  // Optional. All servers of a gateway share it. `get_cluster_id` is called once the catalog has opened a volume.
  std::shared_ptr<ShortNameTable> short_names;
  std::function<uint64_t()> get_cluster_id;
};

// A connection's position among those to its volume. An NBD client may close after DISC without waiting for its
// replies, and connect again with any protocol. Its new requests must not overtake the old ones.
class ConnectionPosition {
 public:
  virtual ~ConnectionPosition() = default;

  virtual Task<> wait_before_first_request() = 0;
  // Over TCP, the news of an earlier close can arrive after the handshake.
  virtual Task<> wait_before_first_read() = 0;
};

// Exports each volume of a catalog under both forms of its ExportName. Destruction closes all connections and cancels
// their requests.
class Server {
 public:
  virtual ~Server() = default;

  // Returns the bound address. A "unix:PATH" address serves all pools without TLS. Any other address requires TLS with
  // a pre-shared key whose identity is "POOL" or "POOL+LABEL", and serves only that pool. The whole identity is passed
  // to VolumeCatalog::get_credential_key.
  virtual Result<Address> listen(const Address& address) = 0;
  // Serves a new client without TLS, to which no pool other than `pool` appears to exist.
  virtual void add_pool_connection(std::unique_ptr<Stream> stream, PermittedPool pool) = 0;
  // Serves a connection that another server has negotiated.
  virtual void adopt_connection(TransferredConnection connection) = 0;

  // Appends a connection of another protocol. `name` must have its unique_id. The server must outlive the result.
  virtual std::unique_ptr<ConnectionPosition> add_position(const ExportName& name) = 0;

  // Stops accepting connections and requests, answers the requests in progress, and closes each connection. Those that
  // are still busy after `timeout` are closed without a reply.
  virtual Task<> shut_down(Duration timeout) = 0;
  [[nodiscard]] virtual size_t get_connection_count() const = 0;
};

// `runtime` and `catalog` must outlive the result.
std::unique_ptr<Server> create_server(Runtime& runtime, client::VolumeCatalog& catalog, ServerOptions options = {});

}  // namespace fedpool::nbd
