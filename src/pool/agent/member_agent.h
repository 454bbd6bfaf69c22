#pragma once

#include <map>
#include <optional>
#include <vector>

#include "pool/agent/load_shedder.h"
#include "pool/agent/pool_member.h"
#include "pool/agent/read_shift_selector.h"
#include "pool/agent/rebalancer.h"

namespace fedpool::pool {

// The control plane's side of the grants on one server: connects the ledger and the replica host to the managers of
// their pools, and serves the drain methods.
class MemberAgent {
 public:
  // The references must outlive the agent.
  MemberAgent(const ServerContext& server, market::Ledger& ledger, replication::ReplicaHost& replica_host,
              const shaper::Shaper& shaper, store::MetadataStore& metadata);
  ~MemberAgent();

  // Loads the ledger, and announces the restart to the managers. `handle_ledger_change` runs after each later change.
  Status start(bool is_newly_formatted, std::function<void()> handle_ledger_change);
  // Call about once a second. Tells the managers if the device has become slow, has recovered or is overloaded, and
  // starts the drain of a removed server.
  void check_device(double used_fraction);
  // Tells the managers that a restart is likely. Returns within a second.
  Task<> announce_stop();
  // See server::Server.
  Task<> wait_for_removal();
  // Makes every pool report to its manager.
  Task<Status> set_draining(bool is_draining);
  void schedule_reports();

  [[nodiscard]] replication::ReplicaHost& get_replica_host() const { return context_.replica_host; }
  [[nodiscard]] proto::PoolRoster load_roster(PoolId pool_id) const { return layout_store_.load_roster(pool_id); }
  [[nodiscard]] proto::DiskCondition get_disk_condition() const;
  // Whether the server has neither grants nor groups.
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool is_drained() const;
  // Returns the name of each pool with a grant here. The name is empty until the catalog has arrived.
  [[nodiscard]] std::map<PoolId, std::string> list_pools() const;
  [[nodiscard]] std::optional<PoolId> find_pool_id(std::string_view pool_name) const;
  [[nodiscard]] proto::PoolLayout load_catalog(PoolId pool_id, const proto::LayoutSelection& selection) const {
    return layout_store_.load_catalog(pool_id, selection);
  }
  // Has no catalog if this server is no member of the pool.
  [[nodiscard]] proto::LayoutPart load_part(PoolId pool_id, uint64_t known_revision,
                                            bool has_roster_members = true) const {
    return layout_store_.load_part(pool_id, known_revision, has_roster_members);
  }

 private:
  market::LedgerHooks make_ledger_hooks(std::function<void()> handle_ledger_change);
  // Implements replication::LayoutRecorder.
  Task<Result<replication::VolumeAddresses>> record_layout(proto::ShardConfig config, VolumeId volume_id,
                                                           BlockRange blocks, bool is_zero);
  Task<> check_missed_recovery();
  Task<Status> report_to_recovered_managers();
  [[nodiscard]] bool has_missed_recovery() const;
  Task<> suspend_when_fenced();
  Task<> report_usage_changes();
  void resume_replicas();
  [[nodiscard]] bool is_fenced() const;
  void admit_grant(const proto::Grant& grant);
  Task<> release_grant(proto::Grant grant);
  bool describe_grant(proto::MovableGrant& listing) const;
  void prune_pools();
  void defer_drain(bool is_draining);
  [[nodiscard]] bool has_undrained_grants() const;
  void publish_drain() const;
  void complete_bid(proto::Bid& bid) const;
  void reclaim_resources(const proto::ReclaimRequest& reclaim);
  void request_move(const proto::Grant& grant, proto::MoveGrantRequest request);
  [[nodiscard]] Status check_server_id(uint64_t server_id) const;

  ResponseTask<proto::UpdateMemberRequest> handle_request(proto::UpdateMemberRequest request);
  ResponseTask<proto::GetLayoutPartRequest> handle_request(proto::GetLayoutPartRequest request);
  ResponseTask<proto::OfferCapacityRequest> handle_request(proto::OfferCapacityRequest request);
  ResponseTask<proto::SetDrainRequest> handle_request(proto::SetDrainRequest request);
  ResponseTask<proto::GetDrainStatusRequest> handle_request(proto::GetDrainStatusRequest request);

  LayoutStore layout_store_;
  AgentContext context_;
  bool is_device_slow_ = false;
  uint64_t stored_cluster_version_ = context_.server.membership.get_cluster_record().version();
  std::map<PoolId, PoolMember> pools_;
  ReadShiftSelector read_shifts_;
  Timer prune_timer_;
  Rebalancer rebalancer_{context_};
  LoadShedder load_shedder_{context_, std::bind_front(&MemberAgent::request_move, this)};
  bool is_drain_requested_ = false;  // By the last of deferred_drains_.
  TaskScope deferred_drains_;        // Wait for a stalled disk.
  std::vector<rpc::Registration> registrations_;
  TaskScope tasks_;
};

}  // namespace fedpool::pool
