#pragma once

#include "directory/directory_client.h"
#include "membership/fleet_client.h"
#include "pool/recovery/recovery_plan.h"

namespace fedpool::admin {

// One run of `cluster recover`: inspects the fleet, and executes a confirmed plan. docs/internals/replication.md has
// the protocol. The references must outlive the object.
class ClusterRecovery {
 public:
  // A nonempty `pool_name` limits the plan to that pool and the directory.
  ClusterRecovery(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                  directory::DirectoryClient& directory, std::string pool_name)
      : runtime_(runtime),
        endpoint_(endpoint),
        fleet_(fleet),
        directory_(directory),
        pool_name_(std::move(pool_name)) {}

  // Changes nothing.
  Task<Result<proto::RecoveryPlan>> make_plan();

  // Returns the plan once nothing of it remains to be done. Fails with kFailedPrecondition unless `plan_id` is that of
  // the present plan, or of a partly executed one that covers the present plan. After kUnavailable, repeat the call.
  Task<Result<proto::RecoveryPlan>> execute_plan(uint64_t plan_id);

 private:
  using ServerList = std::vector<proto::ServerRef>;

  Task<Status> inspect_cluster();
  Task<> inspect_servers(ServerList servers);
  void add_server(const proto::InspectServerRequest::Response& response);
  Task<> inspect_pools();
  Task<> find_removed_servers();
  [[nodiscard]] bool is_selected(const proto::PoolRef& pool) const;

  Task<> save_plan(proto::SaveRecoveryPlanRequest request);
  [[nodiscard]] Status check_voter_versions(const proto::RecoveryPlan& plan) const;
  Task<Status> fence_servers(const proto::RecoveryPlan& plan);
  Task<Status> run_step(const proto::RecoveryPlan& plan);
  Task<Status> permit_rebuild(const proto::RecoveryPlan& plan, const proto::GroupRecovery& group);
  Task<Status> recover_pool(const proto::RecoveryPlan& plan, const proto::PoolRecovery& pool);
  // Returns the first error.
  template <typename Request>
  Task<Status> call_servers(ServerList servers, Request request);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::FleetClient& fleet_;
  directory::DirectoryClient& directory_;
  std::string pool_name_;
  uint64_t plan_id_ = 0;
  std::optional<proto::RecoveryPlan> confirmed_plan_;
  bool is_executing_ = false;  // Limits the inspections to the pools of confirmed_plan_.

  // Of the latest inspection.
  pool::ClusterInspection cluster_;
  proto::ClusterRecord cluster_record_;
  std::multimap<uint64_t, std::pair<proto::ServerRef, proto::GroupReplicaState>> replicas_by_group_;
  std::set<std::pair<ServerId, Address>> asked_servers_;
  std::set<ServerId> outdated_ids_;  // Of the servers below kGatedProtocolVersion.
};

// Returns the form that `--confirm` takes.
std::string format_plan_id(uint64_t plan_id);
Result<uint64_t> parse_plan_id(std::string_view text);

// What an operator must know before confirming `plan`. Empty if it has nothing to recover.
std::vector<std::string> list_plan_warnings(const proto::RecoveryPlan& plan);

// Fails with kFailedPrecondition if silent servers keep a pool or the directory out of `plan`.
Status check_blocked_recoveries(const proto::RecoveryPlan& plan);

}  // namespace fedpool::admin
