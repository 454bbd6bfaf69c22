#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "consensus/group_host.h"
#include "market/ledger.h"
#include "market/write_cost_setting.h"
#include "membership/membership.h"
#include "pool/pool.pb.h"
#include "pool/snapshots/task_runner.h"
#include "replication/replica_host.h"
#include "rpc/endpoint_factory.h"
#include "runtime/device.h"
#include "runtime/runtime.h"
#include "shaper/shaper.h"
#include "store/store.h"

namespace fedpool::server {

struct ServerOptions;

// Replacements for the production components, for simulations that model data by its size. Each is optional.
struct ComponentFactories {
  std::function<Result<std::unique_ptr<rpc::Endpoint>>(Runtime&, rpc::EndpointOptions)> create_endpoint;
  std::function<Task<Result<std::unique_ptr<store::Store>>>(Runtime&, Device&, store::StoreOptions)> open_store;
  std::function<std::unique_ptr<replication::ReplicaHost>(Runtime&, rpc::Endpoint&, store::BlockStore&,
                                                          store::MetadataStore&, shaper::Shaper&, Incarnation)>
      make_replica_host;
  // Has no default, because the runner is a client. Without it, the server's managers refuse snapshots.
  std::function<std::unique_ptr<pool::TaskRunner>(Runtime&, const ServerOptions&)> make_task_runner;
};

struct ServerOptions {
  std::string name;
  std::string rack;
  std::string host;        // See proto::ServerOffer.
  Duration reboot_time{};  // See proto::ServerRef.
  Address listen_address;
  Address advertised_address;  // Empty: listen_address.
  std::vector<Address> join_addresses;
  rpc::ClusterSecret secret;
  DeviceProfile profile;              // The declared performance of the device.
  uint64_t memory_limit_bytes = 0;    // See store::StoreOptions.
  bool encrypts_local_links = false;  // See rpc::EndpointOptions.
  bool uses_unix_links = false;       // See rpc::EndpointOptions.
  rpc::LinkOptions link;
  double rack_link_bytes_per_second = 0;  // Of the uplink that all servers of the rack share. 0 if unknown.
  std::string device_path;                // A copy of the disk at another path has no evidence from the original.
  uint32_t host_id = 0;                   // See proto::ServerRef.
  // Returns the device of kHostRecordBytes with that server's host record. Empty: the host keeps none.
  std::function<std::shared_ptr<Device>(ServerId)> open_host_record;
  // Lets a disk that matches its host record count as intact after a reboot, so that a power cycle needs no operator.
  // Off by default, because the restore of a whole host can then lose acknowledged writes. Turn it on for hosts that
  // are never restored from an image. See journal/host-record.md.
  bool trusts_host_record = false;
  // See market::resolve_write_surcharge(). A factor of 1 sells up to 2.4 times the writes, which disks deliver only
  // while they are half empty; choose it for a fleet that stays so. See journal/sold-write-cost.md.
  std::optional<market::WriteCostSetting> write_cost;
  // See store::StoreOptions. It must be at least as fast as `profile`, and outlive the server.
  Device* log_device = nullptr;
  // Called at most once, from the event loop, after a device write or sync has failed or if another server has the
  // name. The caller must then destroy the server, and may do so inside the callback.
  std::function<void(const Status&)> handle_fatal_error;
  ComponentFactories factories;
  rpc::SoftwareVersion version = rpc::get_program_version();
};

// One storage server: all modules on one device. Destroying it is equivalent to a crash, and needs no preparation.
class Server {
 public:
  virtual ~Server() = default;

  // Hands its leaderships to other servers, and tells the managers, so that a planned stop causes neither an election
  // nor a move. Returns within four seconds.
  virtual Task<> prepare_shutdown() = 0;
  // Returns once the process should exit: the server is removed and holds nothing that a pool needs, or is fenced.
  virtual Task<> wait_for_removal() = 0;
  // Accepts the operator's assertion that the disk was not restored from a copy. See RollbackDetector::confirm_disk.
  virtual Status confirm_disk() = 0;

  [[nodiscard]] virtual const proto::ServerRef& get_ref() const = 0;
  [[nodiscard]] virtual Incarnation get_incarnation() const = 0;
  [[nodiscard]] virtual const proto::DiskEvidence& get_disk_evidence() const = 0;
  [[nodiscard]] virtual const market::Ledger& get_ledger() const = 0;
  virtual rpc::Endpoint& get_endpoint() = 0;
  virtual store::Store& get_store() = 0;
  virtual shaper::Shaper& get_shaper() = 0;
  virtual membership::Membership& get_membership() = 0;
  virtual consensus::GroupHost& get_group_host() = 0;
  virtual replication::ReplicaHost& get_replica_host() = 0;

  // The pools of which this server believes to be the manager, sorted.
  [[nodiscard]] virtual std::vector<PoolId> list_managed_pools() const = 0;
  // Both return nullopt unless this server is a voter of the pool. Only the manager's status can be healthy.
  [[nodiscard]] virtual std::optional<proto::PoolLayout> get_pool_layout(PoolId pool_id) const = 0;
  [[nodiscard]] virtual std::optional<proto::PoolStatus> get_pool_status(PoolId pool_id) const = 0;
};

// Opens or formats the store on `device` and starts serving. `runtime` and `device` must outlive the result.
Task<Result<std::unique_ptr<Server>>> start_server(Runtime& runtime, Device& device, ServerOptions options);

}  // namespace fedpool::server
