#pragma once

#include <map>

#include "base/task_scope.h"
#include "base/throttle.h"
#include "pool/keys.pb.h"
#include "pool/manager/auction_runner.h"
#include "pool/manager/capacity_admission.h"
#include "pool/manager/change_confirmation.h"
#include "pool/manager/gateway_table.h"
#include "pool/manager/lifecycle.h"
#include "pool/manager/manager_context.h"
#include "pool/manager/member_session.h"
#include "pool/manager/outage_effect.h"
#include "pool/manager/pool_status.h"
#include "pool/manager/share_allocator.h"
#include "pool/manager/slo_recorder.h"
#include "pool/manager/target_progress.h"
#include "pool/manager/traffic_monitor.h"
#include "pool/manager/usage_recorder.h"
#include "pool/reconciler/config_pacer.h"
#include "pool/recovery.pb.h"
#include "pool/snapshots/rollback_manager.h"
#include "pool/snapshots/snapshot_manager.h"
#include "pool/state/catalog_commands.h"
#include "pool/writers.pb.h"

namespace fedpool::pool {

// Executes the steps of reconcile_shards() while this server leads the pool's group. It may be destroyed at any time,
// and may go on after it is deposed: it can then commit nothing, and members ignore or refuse what it still sends.
class Manager {
 public:
  Manager(const ServerContext& server, consensus::Group& group, const ReplicatedState& state);

  // Call after `command` is applied.
  void handle_command(const proto::PoolCommand& command);
  void handle_voter_change();
  // Call if a voter had no quorum until it found this manager.
  void handle_quorum_return();
  [[nodiscard]] const Observations& get_observations() const { return context_.observations; }
  void add_health(proto::PoolStatus& status, const ShardScan& scan) const;
  // If false, add_health() says nothing about the shards.
  [[nodiscard]] bool observes_members() const { return !context_.needs_recovery(); }
  [[nodiscard]] std::string describe_outage(const proto::PlannedOutage& outage) {
    refresh_observations();
    return describe_outage_effect(context_.state, context_.observations, outage);
  }
  // `link` is the gateway's, or null for a relayed report.
  proto::ReportTrafficRequest::Response record_traffic(const proto::ReportTrafficRequest& report,
                                                       const proto::GatewaySession& session, const rpc::LinkPtr& link);

  // The tasks below must run in this scope.
  TaskScope& get_scope() { return tasks_; }
  // Returns once every responsive member has reported, or after a fraction of a second.
  Task<Status> wait_for_reports();
  ResponseTask<proto::AwaitCreationRequest> handle_request(proto::AwaitCreationRequest request);
  ResponseTask<proto::DeletePoolRequest> handle_request(proto::DeletePoolRequest request);
  ResponseTask<proto::DeleteVolumeRequest> handle_request(proto::DeleteVolumeRequest request);
  ResponseTask<proto::ListAttachmentsRequest> handle_request(proto::ListAttachmentsRequest request);
  ResponseTask<proto::GetUsageRequest> handle_request(proto::GetUsageRequest request) {
    return usage_.get_usage(std::move(request));
  }
  ResponseTask<proto::RelayTrafficRequest> handle_request(proto::RelayTrafficRequest request);
  ResponseTask<proto::ReportQuorumReturnRequest> handle_request(proto::ReportQuorumReturnRequest request);
  ResponseTask<proto::ResolveNamesRequest> handle_request(proto::ResolveNamesRequest request);
  ResponseTask<proto::SetPoolTargetRequest> handle_request(proto::SetPoolTargetRequest request);
  ResponseTask<proto::RecoverPoolRequest> handle_request(proto::RecoverPoolRequest request);
  ResponseTask<proto::IssueCredentialRequest> handle_request(proto::IssueCredentialRequest request);
  ResponseTask<proto::ReportMemberRequest> handle_request(proto::ReportMemberRequest request);
  ResponseTask<proto::MoveGrantRequest> handle_request(proto::MoveGrantRequest request);
  ResponseTask<proto::ReduceGrantsRequest> handle_request(proto::ReduceGrantsRequest request);
  ResponseTask<proto::ChangeWriterRequest> handle_request(proto::ChangeWriterRequest request);
  ResponseTask<proto::ReleaseVolumeRequest> handle_request(proto::ReleaseVolumeRequest request);
  ResponseTask<proto::RollBackVolumeRequest> handle_request(proto::RollBackVolumeRequest request) {
    if (!rollbacks_) co_return absl::UnimplementedError("this server runs no tasks of snapshots");
    co_return co_await rollbacks_->handle_request(std::move(request));
  }
  ResponseTask<proto::RegisterKeyRequest> handle_request(proto::RegisterKeyRequest request);
  ResponseTask<proto::ClassifyVolumesRequest> handle_request(proto::ClassifyVolumesRequest request);
  template <SnapshotRequest Request>
  ResponseTask<Request> handle_request(Request request) {
    if (!snapshots_) co_return absl::UnimplementedError("snapshots are not implemented in this version of fedpool");
    co_return co_await snapshots_->handle_request(std::move(request));
  }
  // For the requests that make_command() translates.
  template <typename Request>
  ResponseTask<Request> handle_request(Request request) {
    PoolLog::CommandFactory make_change = [&] { return make_command(context_.state, request); };
    if constexpr (requires { request.size_bytes(); }) {
      co_await wait_for_capacity();
      make_change = [&] { return make_command(context_.state, request, /*can_raise_grants=*/true, get_device_iops()); };
      // A new volume can take smaller stripes instead.
      constexpr bool kMayUseReserve = std::is_same_v<Request, proto::ResizeVolumeRequest>;
      if (!co_await can_acquire_excess_bytes(context_, make_change().value_or(proto::PoolCommand()), kMayUseReserve))
        make_change = [&] {
          return make_command(context_.state, request, /*can_raise_grants=*/false, get_device_iops());
        };
    }
    if constexpr (std::is_same_v<Request, proto::CreateVolumeRequest>) {
      if (snapshots_) {
        co_return make_response<Request>(co_await snapshots_->get_source_holds().create_volume(
            request, make_change, [this](PoolLog::CommandFactory make_creation) {
              return change_catalog(std::move(make_creation), RackRequirement::kReachableCopies);
            }));
      }
    }
    // The loss of any other change is visible. These would silently readmit a key, or delete a volume later.
    constexpr RackRequirement kRequirement =
        std::is_same_v<Request, proto::RevokeCredentialRequest> || std::is_same_v<Request, proto::RestoreVolumeRequest>
            ? RackRequirement::kCopies
            : RackRequirement::kReachableCopies;
    co_return make_response<Request>(co_await change_catalog(make_change, kRequirement));
  }

 private:
  static constexpr Duration kFleetCheckInterval = 1s;

  template <typename Request>
  static Result<typename Request::Response> make_response(const Confirmation& confirmation,
                                                          typename Request::Response response = {}) {
    FEDPOOL_RETURN_IF_ERROR(confirmation.status());
    response.set_warning(*confirmation);
    return response;
  }

  Task<> run_reconciler();
  Task<> wait_for_due_shards();
  Steps run_pass();
  void prepare_visit(const proto::ShardRecord& shard);
  void refresh_observations();
  void refresh_fleet_size();
  void grant_config_turns();
  void record_steps(Steps steps);
  void finish_round();
  void index_shard(const proto::ShardRecord& shard);
  void update_settings();
  void update_roster();
  void maybe_publish_roster();
  void publish_catalog();
  void notify_sessions();
  // Returns the server that has reported the grant.
  std::optional<ServerId> notify_grant_change(GrantId grant_id);
  void update_preferred_voters();
  Task<> poll_members();
  void inherit_latency_miss();
  void update_target_p99();
  [[nodiscard]] proto::PoolCommand make_latency_command() const;
  Task<> record_latency_state();
  [[nodiscard]] bool has_inherited_latency_miss() const;
  // `age` is the time since the end of the report's interval. Only a current report counts in the status.
  void count_report(const proto::ReportTrafficRequest& report, const std::string& gateway_name, Duration age,
                    uint32_t causes, bool is_current);
  // Waits until the other gateways have reported how much of the budget they used in the same interval.
  Task<> count_report_later(proto::ReportTrafficRequest report, std::string gateway_name, uint32_t causes);
  Task<> shift_grants();
  Task<> record_attachments();
  void update_silent_majority();
  Task<> watch_majorities();
  Task<> expire_retained_volumes();
  // Decides the writes that a minority of a shard has accepted, or still may, from a gateway with an older record.
  Task<Status> fence_volume(const proto::VolumeLayout& volume);
  Task<> wait_for_capacity();
  [[nodiscard]] DeviceIops get_device_iops() const;
  // Fails with kFailedPrecondition if the volume, or without a name any volume, stays attached, and with kOutOfRange
  // while an attachment may be unknown.
  Task<Status> wait_until_detached(std::optional<std::string> volume_name, bool is_deletion = true);
  proto::PoolCommand make_slo_command();
  Task<Status> commit_change(PoolLog::CommandFactory make_command);
  // As commit_change(), followed by confirm_catalog().
  Task<Confirmation> change_catalog(PoolLog::CommandFactory make_command, RackRequirement requirement);
  [[nodiscard]] std::vector<uint64_t> find_unknown_grants(const proto::MemberReport& report) const;

  ManagerContext context_;
  TrafficMonitor traffic_;
  ShareAllocator shares_{context_.state};
  GatewayTable gateways_{context_.get_time(), context_.state.get_snapshot().gateway_sessions()};
  Condition attachments_changed_{context_.server.runtime};
  Condition retention_changed_{context_.server.runtime};
  bool has_retention_change_ = false;
  TimePoint attachments_known_time_;  // By then, every gateway with an attachment has reported to this manager.
  SloRecorder slo_{context_.state.get_snapshot().slo()};
  UsageRecorder usage_{context_};
  TimePoint inherited_miss_end_time_ = TimePoint::min();
  bool has_silent_majority_ = false;
  bool has_unpolled_writes_ = false;
  int confirmed_shard_count_ = 1;   // See confirm_shard_count().
  size_t queued_change_count_ = 0;  // The calls of commit_change() that hold or wait for the log.
  Timer catalog_timer_{context_.server.runtime, [this] { publish_catalog(); }};
  Throttle fleet_check_throttle_{kFleetCheckInterval};
  std::vector<proto::RackSummary> racks_;  // As of the last refresh_fleet_size().
  ConfigPacer config_pacer_{context_.state.get_pool_id()};
  TargetProgress target_progress_;
  std::string settings_;  // Encodes the parts of the header that concern every shard.
  TimePoint idle_pass_time_;
  std::vector<ServerId> preferred_voter_ids_;
  std::map<ServerId, MemberSession> sessions_;
  AuctionRunner auctions_{context_};
  Lifecycle lifecycle_{context_};
  std::optional<SnapshotManager> snapshots_;
  std::optional<RollbackManager> rollbacks_;
  TaskScope tasks_;
};

}  // namespace fedpool::pool
