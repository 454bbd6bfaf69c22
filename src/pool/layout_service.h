#pragma once

#include "base/shared_registry.h"
#include "pool/agent/member_agent.h"
#include "pool/manager/pool_voter.h"
#include "runtime/batched_call.h"

namespace fedpool::pool {

// Answers layout requests from a voter's state, or else from the parts that the pool's members store.
class LayoutService {
 public:
  // The references must outlive the service.
  LayoutService(const ServerContext& server, const MemberAgent& agent,
                std::function<const PoolVoter*(PoolId)> find_voter)
      : server_(server), agent_(agent), find_voter_(std::move(find_voter)) {}

  // Confirms no manager, and ignores the pool that `request` names. Clear requires_confirmation if it is met.
  ResponseTask<proto::GetPoolLayoutRequest> find_layout(PoolId pool_id, proto::GetPoolLayoutRequest request);

 private:
  struct Collection {
    proto::PoolLayout layout;  // Without volumes and credentials.
    std::optional<proto::ServerRef> catalog_source;
    bool has_majority = false;
  };

  // Has only the shards in which this server has a grant.
  [[nodiscard]] proto::PoolLayout load_stored_layout(PoolId pool_id, const proto::LayoutSelection& selection) const;
  Task<Result<Collection>> collect_parts(PoolId pool_id);
  // Returns the selected records, of at least the revision of `collection`, with their header.
  Task<Result<proto::PoolLayout>> fetch_catalog(const Collection& collection, proto::LayoutSelection selection);
  void add_selected_shards(proto::PoolLayout& layout,
                           const google::protobuf::RepeatedPtrField<proto::ShardConfig>& configs,
                           const proto::LayoutSelection& selection) const;

  const ServerContext& server_;
  const MemberAgent& agent_;
  std::function<const PoolVoter*(PoolId)> find_voter_;
  SharedRegistry<PoolId, std::optional<BatchedCall<Result<Collection>>>> collections_;
};

}  // namespace fedpool::pool
