#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "client/volume/striped_volume.h"
#include "replication/config_transitions.h"
#include "replication/replica_service.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"
#include "store/store.h"

namespace fedpool::client {

// One shard with production members and gateways. The test takes the role of the manager.
class ShardFixture : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeBytes = 8 * kMiB;
  static constexpr int kFailedRead = -1;
  static constexpr store::ObjectId kFillerId{GrantId{100}, VolumeId{1}};

  struct Server {
    struct Instance {
      Incarnation incarnation;
      std::unique_ptr<rpc::Endpoint> endpoint;
      std::unique_ptr<shaper::Shaper> shaper;
      std::unique_ptr<store::Store> store;
      std::unique_ptr<replication::ReplicaHost> host;
    };

    simulation::SimulatedProcess& process;
    GrantId grant_id;
    uint64_t device_bytes;
    simulation::SimulatedDevice device{process, {.size_bytes = device_bytes}};
    std::optional<Instance> instance;

    [[nodiscard]] replication::ReplicaStatus get_status() const { return *instance->host->get_status(grant_id); }
  };

  struct Gateway : RequestOrigin {
    Gateway(simulation::SimulatedProcess& process, ShardFixture& fixture);
    [[nodiscard]] bool is_disconnected() const override { return is_client_closed; }
    Task<> wait_for_final_input() const override {
      is_client_closed = !has_unread_disconnect_request;
      co_return;
    }

    simulation::SimulatedProcess& process;
    mutable bool is_client_closed = false;
    bool has_unread_disconnect_request = false;
    std::unique_ptr<rpc::Endpoint> endpoint;
    GatewayContext context;
    std::shared_ptr<PoolSession> pool;
    VolumeMap volume_map;
    StripedVolume volume;
    std::optional<Status> started_write_status;
    TaskScope tasks;
  };

  // Servers 0 to copies - 1 are the replicas, and the following ones the standbys.
  void create_shard(size_t copies, size_t standby_count);
  Gateway& add_gateway();
  void start_server(size_t index, std::optional<Incarnation> incarnation = std::nullopt);
  void stop_server(size_t index);
  // Gives the server's grant the capacity of its role in `config`.
  void update_grant(Server& server) const;
  // Grants the rest of the server's capacity to another pool.
  void limit_standby_space(size_t index, uint64_t limit_bytes);
  // Leaves the server's writes as a server without free blocks stores them.
  void make_writes_irreversible(size_t index);
  // Starts the server and commits its new incarnation.
  void rejoin_server(size_t index);
  [[nodiscard]] replication::MemberList make_members(const std::vector<size_t>& indices) const;
  [[nodiscard]] proto::PoolLayout make_layout() const;
  void commit_config(proto::ShardConfig next);
  // Waits for the replicas to synchronize, and commits complete_sync().
  void converge_shard();
  void move_shard(const std::vector<size_t>& server_indices);
  // Damages the blocks on the server's device that are filled with `value`.
  void corrupt_blocks(size_t server_index, uint8_t value);
  void fill_store(size_t server_index, uint64_t free_block_count = 0);
  void free_store(size_t server_index);
  // Whether the server stores more of a commit state than its last writer.
  [[nodiscard]] bool has_seal_record(size_t server_index) const;
  simulation::PartitionId cut_links(const Gateway& gateway, const std::vector<size_t>& server_indices);

  Status write_blocks(Gateway& gateway, uint64_t block, uint8_t value, uint64_t block_count = 1);
  // Returns at once; the result appears in Gateway::started_write_status.
  static void start_write(Gateway& gateway, uint64_t block, uint8_t value);
  // Returns the byte that fills the block, or kFailedRead.
  int read_block(Gateway& gateway, uint64_t block);

  simulation::Simulation simulation{1};
  proto::ShardConfig config;
  uint64_t device_bytes = 32 * kMiB;  // Of the servers of create_shard().
  DeviceProfile declared_profile{100'000, 1e9, 200us};
  uint64_t target_iops = 10'000;
  Status layout_status;                                    // An error replaces the answers to layout requests.
  VolumeId volume_id{1};                                   // Of the next gateway.
  uint32_t protocol_version = rpc::kGatedProtocolVersion;  // Of the cluster, as the next process knows it.
  std::deque<Server> servers;
  std::deque<Gateway> gateways;

 private:
  uint64_t filler_block_ = 0;
};

}  // namespace fedpool::client
