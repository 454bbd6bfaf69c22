#pragma once

#include <map>
#include <set>

#include "replication/quorum.h"
#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// Follows the committed state of the tested pools, and checks after every step of every server that
// - its ledger has granted no more than it may sell;
// - it does not lead a term that another server has led;
// - its shard configs equal those with the same numbers on other servers, and have replicas in distinct racks.
class ControlPlaneMonitor {
 public:
  explicit ControlPlaneMonitor(SimulatedCluster& cluster);
  ~ControlPlaneMonitor();

  void add_pool(PoolId pool_id);

  // The newest layout of each added pool that any server has applied.
  [[nodiscard]] const std::map<PoolId, proto::PoolLayout>& get_layouts() const { return layouts_; }
  // Returns nullptr for a config that was replaced within the step that committed it.
  [[nodiscard]] const replication::ShardQuorum* find_config(PoolId pool_id, uint32_t shard_index,
                                                            uint64_t number) const;
  [[nodiscard]] const replication::ShardQuorum& get_latest_config(PoolId pool_id, uint32_t shard_index) const;
  // Returns the configs of a shard from the last convergence of `last` up to `last`.
  [[nodiscard]] std::vector<const replication::ShardQuorum*> list_unconverged_configs(
      const proto::ShardConfig& last) const;
  // Returns the host on which `identity` has run. Its name may have changed since.
  [[nodiscard]] SimulatedServer& get_server(const proto::ServerRef& identity) const {
    return *server_by_id_.at(identity.server_id());
  }
  // Replicas may then share a rack with one on `server`.
  void record_rack_change(const SimulatedServer& server) { moved_server_names_.insert(server.get_name()); }
  [[nodiscard]] bool has_changed_rack(const SimulatedServer& server) const {
    return moved_server_names_.contains(server.get_name());
  }
  // Returns the lowest copy count among the configs from `first_number` on.
  [[nodiscard]] size_t get_min_copy_count(PoolId pool_id, uint32_t shard_index, uint64_t first_number) const;
  // Returns the pool and the shard index of a grant that has been in a config.
  [[nodiscard]] std::optional<std::pair<PoolId, uint32_t>> find_shard(GrantId grant_id) const;
  // Returns the rack that `server` had at the commit that released `grant_id`, or else its present one.
  [[nodiscard]] const std::string& get_rack_at_release(const SimulatedServer& server, GrantId grant_id) const;
  // Notified when a new config is committed.
  Condition& get_config_condition() { return config_committed_; }
  // Notified when get_layouts() changes.
  Condition& get_layout_condition() { return layout_committed_; }

 private:
  struct ServerView {
    Incarnation incarnation{};
    proto::Bid first_bid;
    std::map<PoolId, uint64_t> applied_indices;
  };

  void check_server(SimulatedServer& server);
  void check_leadership(const consensus::Group& group, const SimulatedServer& server);
  [[nodiscard]] bool has_distinct_racks(const google::protobuf::RepeatedPtrField<proto::ShardMember>& members) const;
  void record_layout(proto::PoolLayout layout);
  void record_releases(const proto::ShardConfig& previous, const proto::ShardConfig& config);
  void record_config(const proto::ShardConfig& config);

  SimulatedCluster& cluster_;
  std::map<size_t, ServerView> view_by_process_;
  std::map<uint64_t, SimulatedServer*> server_by_id_;
  std::set<std::string> moved_server_names_;
  std::map<PoolId, proto::PoolLayout> layouts_;
  std::map<std::tuple<PoolId, uint32_t, uint64_t>, replication::ShardQuorum> configs_;
  std::map<std::pair<consensus::GroupId, uint64_t>, const SimulatedServer*> leader_by_term_;
  std::map<GrantId, std::pair<PoolId, uint32_t>> shard_by_grant_;
  std::map<std::pair<GrantId, const SimulatedServer*>, std::string> racks_at_release_;
  // The number of the first config without each grant that is not released yet.
  std::map<GrantId, uint64_t> left_numbers_;
  Condition config_committed_;
  Condition layout_committed_{cluster_.get_simulation()};
};

// During a move, the count that applies after it.
size_t get_copy_count(const proto::ShardConfig& config);
std::string describe_config(const proto::ShardConfig& config);

}  // namespace fedpool::simulation
