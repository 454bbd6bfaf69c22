#pragma once

#include <optional>
#include <vector>

#include "pool/agent/member_agent.h"
#include "pool/config_verification.h"
#include "pool/layout_service.h"
#include "pool/manager/pool_voter.h"

namespace fedpool::pool {

// Hosts the pool groups of one server, and routes the methods of pools to their voters and managers.
class PoolService {
 public:
  // Restores the stored groups. The references must outlive the service.
  PoolService(const ServerContext& server, const MemberAgent& agent);

  [[nodiscard]] const PoolVoter::Index& get_voters() const { return voters_; }
  // Valid until the caller's next suspension point. nullptr if this server has none of the pool's state.
  [[nodiscard]] const PoolVoter* find_voter(PoolId pool_id) const;

 private:
  [[nodiscard]] replication::ResumptionHooks make_resumption_hooks() const;
  [[nodiscard]] Manager* find_manager(PoolId pool_id) const;
  // Returns whether a majority of the voters confirms promptly that this server is the manager.
  Task<bool> confirm_manager(PoolId pool_id);
  Task<Status> scan_volumes(proto::PoolStatus& status, uint64_t max_catalog_bytes) const;
  [[nodiscard]] PoolId find_pool_id(const proto::GetPoolLayoutRequest& request) const;
  ResponseTask<proto::ReportTrafficRequest> relay_report(proto::ReportTrafficRequest report,
                                                         proto::GatewaySession session);
  ResponseTask<proto::ChangeWriterRequest> relay_writer_change(proto::ChangeWriterRequest request);
  // Returns the leader if this server is a voter, and otherwise the voters.
  [[nodiscard]] std::vector<proto::ServerRef> list_relay_targets(PoolId pool_id) const;

  // For the methods that only the manager serves.
  template <typename Request>
  ResponseTask<Request> handle_request(Request request);
  ResponseTask<proto::GetConfigBoundRequest> handle_request(proto::GetConfigBoundRequest request);
  ResponseTask<proto::CreatePoolRequest> handle_request(proto::CreatePoolRequest request);
  ResponseTask<proto::StartPoolRequest> handle_request(proto::StartPoolRequest request);
  ResponseTask<proto::RecordPoolDeletionRequest> handle_request(proto::RecordPoolDeletionRequest request);
  ResponseTask<proto::GetPoolStatusRequest> handle_request(proto::GetPoolStatusRequest request);
  ResponseTask<proto::ListPoolEventsRequest> handle_request(proto::ListPoolEventsRequest request);
  ResponseTask<proto::GetPoolLayoutRequest> handle_request(proto::GetPoolLayoutRequest request);
  ResponseTask<proto::ReportTrafficRequest> handle_report(proto::ReportTrafficRequest request, rpc::LinkPtr link);
  ResponseTask<proto::GetPoolSloRequest> handle_request(proto::GetPoolSloRequest request);

  const ServerContext& server_;
  const MemberAgent& agent_;
  PoolVoter::Index voters_;
  LayoutService layouts_{server_, agent_, std::bind_front(&PoolService::find_voter, this)};
  rpc::Registration group_kind_;
  std::vector<rpc::Registration> registrations_;
  TaskScope tombstone_review_;
};

}  // namespace fedpool::pool
