#pragma once

#include <map>

#include "client/volume.h"
#include "directory/directory_client.h"
#include "encryption/key_service.h"
#include "nbd/server.h"
#include "rpc/endpoint_factory.h"
#include "simulation/cluster/vhost_connection.h"
#include "simulation/runtime/simulation.h"
#include "traffic/stage_totals.h"

namespace fedpool::simulation {

struct TenantConnection final : client::RequestOrigin {
  [[nodiscard]] bool is_disconnected() const override { return is_closed; }

  bool is_closed = false;
};

// One tenant host, running the production gateway. Tests call its volumes directly, or connect to its front ends.
class SimulatedGateway {
 public:
  SimulatedGateway(Simulation& simulation, std::string name, rpc::ClusterSecret secret,
                   std::vector<Address> join_addresses, rpc::LinkOptions link, encryption::KeyService& keys);

  void start();
  // Calls `callback` now, and after each later start().
  void run_at_each_start(std::function<void()> callback);
  // Cancels get_tasks() and closes the volumes. No other request may be in flight.
  void crash(CrashKind kind = CrashKind::kKill);

  // Listens at get_address() for each FrontEnd, now and after each later start().
  void start_front_ends(nbd::ServerOptions options);
  // Starts to close their connections, as after SIGTERM.
  void shut_down_front_ends(Duration timeout) {
    vhost_listener_.reset();
    if (nbd_server_) tasks_.spawn(nbd_server_->shut_down(timeout));
  }
  [[nodiscard]] bool has_front_ends() const { return nbd_options_.has_value(); }
  [[nodiscard]] Address get_address(FrontEnd front_end) const;
  [[nodiscard]] size_t get_connection_count() const {
    return (nbd_server_ ? nbd_server_->get_connection_count() : 0) +
           (vhost_listener_ ? vhost_listener_->get_connection_count() : 0);
  }
  VhostGuestTable& get_vhost_guests() { return vhost_guests_; }

  // The volume stays open until the gateway crashes.
  Task<Result<client::Volume*>> open_volume(std::string pool_name, std::string volume_name);

  // These open the volume on first use.
  Task<Result<client::Volume*>> get_open_volume(std::string pool_name, std::string volume_name);
  Task<Result<Buffer>> read(std::string pool_name, std::string volume_name, uint64_t offset, uint64_t length);
  Task<Status> write(std::string pool_name, std::string volume_name, uint64_t offset, Buffer data);

  [[nodiscard]] SimulatedProcess& get_process() const { return process_; }
  [[nodiscard]] const std::vector<Address>& get_join_addresses() const { return join_addresses_; }
  // Takes effect at the next start().
  void add_join_address(Address address) { next_join_addresses_.push_back(std::move(address)); }
  client::VolumeCatalog& get_catalog() { return *catalog_; }
  [[nodiscard]] const traffic::GatewayStages& get_stages() const { return stages_; }
  // For tenant code that runs on this host.
  TaskScope& get_tasks() { return tasks_; }

 private:
  SimulatedProcess& process_;
  rpc::ClusterSecret secret_;
  rpc::LinkOptions link_;
  encryption::KeyService& keys_;
  std::vector<Address> join_addresses_;
  std::vector<Address> next_join_addresses_ = join_addresses_;
  std::function<void()> start_callback_;
  TenantConnection connection_;
  traffic::GatewayStages stages_;
  std::unique_ptr<rpc::Endpoint> endpoint_;
  std::optional<directory::DirectoryClient> directory_;
  std::unique_ptr<client::VolumeCatalog> catalog_;
  std::multimap<std::pair<std::string, std::string>, std::shared_ptr<client::Volume>> volumes_;
  std::optional<nbd::ServerOptions> nbd_options_;
  std::unique_ptr<nbd::Server> nbd_server_;
  VhostGuestTable vhost_guests_;
  std::unique_ptr<VhostListener> vhost_listener_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation
