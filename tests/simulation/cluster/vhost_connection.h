#pragma once

// vhost-user in the simulator: the production BlockDevice on memory that it shares with a simulated guest. A Unix
// socket stands for the messages and the eventfds. It carries the guest's index, and then one byte per signal.

#include <list>

#include "nbd/server.h"
#include "simulation/cluster/block_connection.h"

namespace fedpool::simulation {

struct VhostGuest;
// Stands for the passing of a memory file. It outlives a gateway's process.
using VhostGuestTable = std::vector<std::weak_ptr<VhostGuest>>;

// The gateway's side. Destruction closes its connections.
class VhostListener {
 public:
  VhostListener(Runtime& runtime, client::VolumeCatalog& catalog, nbd::Server& nbd_server, nbd::ServerOptions options,
                const Address& address, const VhostGuestTable& guests);
  VhostListener(const VhostListener&) = delete;
  VhostListener& operator=(const VhostListener&) = delete;
  ~VhostListener();

  [[nodiscard]] size_t get_connection_count() const { return sessions_.size(); }

 private:
  class Session;

  Runtime& runtime_;
  client::VolumeCatalog& catalog_;
  nbd::Server& nbd_server_;
  nbd::ServerOptions options_;
  const VhostGuestTable& guests_;
  std::list<std::unique_ptr<Session>> sessions_;
  std::unique_ptr<Listener> listener_;
};

struct VhostEndpoint {
  Address address;
  VhostGuestTable* guests;
};

struct VhostClientOptions {
  Address address;
  ExportName name;
  // If true, the guest reconnects like QEMU, and its requests wait meanwhile. Otherwise it ends with its connection.
  bool resends_writes = false;
  // If set, called before each reconnection of a guest that is registered in all of `shard_indices`. The guest migrates
  // to the result, with its memory and without its inflight region.
  std::function<std::optional<VhostEndpoint>()> choose_destination;
  std::vector<uint32_t> shard_indices;
  // The source of a migration connects again, once the destination is registered too.
  bool reconnects_source = false;
};

// Waits for the gateway without a timeout. `guests` must outlive the task. The result cannot request a disconnection.
Task<Result<std::unique_ptr<FrontEndConnection>>> connect_vhost(SimulatedProcess& process, VhostGuestTable& guests,
                                                                VhostClientOptions options);

}  // namespace fedpool::simulation
