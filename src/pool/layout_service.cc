#include "pool/layout_service.h"

#include "base/test_hooks.h"
#include "pool/manager/layout_collection.h"
#include "pool/state/layout_selection.h"
#include "replication/config_relay.h"

namespace fedpool::pool {
namespace {

constexpr Duration kCollectionTimeout = 400ms;

Status make_unknown_pool_error() { return absl::NotFoundError("this server does not know the pool"); }

}  // namespace

ResponseTask<proto::GetPoolLayoutRequest> LayoutService::find_layout(PoolId pool_id,
                                                                     proto::GetPoolLayoutRequest request) {
  const proto::LayoutSelection& selection = request.has_selection() ? request.selection() : get_full_selection();
  const PoolVoter* voter = find_voter_(pool_id);
  if (voter != nullptr && voter->get_state().get_phase() == proto::PoolHeader::DELETING) {
    co_return make_unknown_pool_error();
  }
  if (request.has_required_shard_index()) {
    const proto::LayoutPart part = agent_.load_part(pool_id, UINT64_MAX, /*has_roster_members=*/false);
    if (std::ranges::count(part.configs(), request.required_shard_index(), &proto::ShardConfig::shard_index) == 0)
      co_return absl::NotFoundError("this server has left the shard");
  }
  if (voter != nullptr && voter->needs_recovery()) voter = nullptr;
  proto::GetPoolLayoutRequest::Response response;
  response.set_is_from_manager(voter != nullptr && voter->get_manager() != nullptr);
  // A voter that has restarted or was cut off may lack a volume. An attached gateway needs only newer configs, and in
  // an overload all gateways ask for those at once. An attachment then waits for the manager, which is only late.
  const bool is_current = voter != nullptr && voter->get_group().is_current();
  const bool is_overloaded = voter != nullptr && server_.endpoint.get_round_trip().is_overloaded();
  const bool is_voter_sufficient =
      request.requires_confirmation() ? is_current && is_overloaded : is_current || is_overloaded;
  if (is_voter_sufficient || request.accepts_unverified()) {
    response.set_is_unverified(true);
    *response.mutable_layout() =
        voter != nullptr ? voter->make_layout(selection) : load_stored_layout(pool_id, selection);
    if (response.layout().revision() == 0) co_return make_unknown_pool_error();
  } else {
    const auto call = collections_.acquire_value(pool_id);
    if (!*call) call->emplace(server_.runtime);
    const auto collection = co_await (*call)->call([&] { return collect_parts(pool_id); });
    FEDPOOL_CO_RETURN_IF_ERROR(collection->status());
    response.set_lacks_majority(!collection->value().has_majority);
    if (response.lacks_majority()) {
      const auto& configs = collection->value().lists.shards();
      *response.mutable_sample_config() = configs[server_.runtime.get_random().draw_below(configs.size())];
    }
    *response.mutable_layout() = select_parts(collection->value(), selection);
  }
  if (response.layout().revision() > request.known_revision()) {
    for (proto::ShardConfig& config : *response.mutable_layout()->mutable_shards()) {
      replication::sign_config(server_.endpoint, config);
    }
  }
  co_return response;
}

proto::PoolLayout LayoutService::load_stored_layout(PoolId pool_id, const proto::LayoutSelection& selection) const {
  proto::LayoutPart part = agent_.load_part(pool_id, UINT64_MAX, /*has_roster_members=*/false);
  *part.mutable_catalog() = agent_.load_catalog(pool_id, selection);
  *part.mutable_catalog()->mutable_voters() = part.roster().voters();
  part.mutable_catalog()->mutable_shards()->Swap(part.mutable_configs());
  return select_parts(Collection(std::move(*part.mutable_catalog())), selection);
}

LayoutService::Collection::Collection(proto::PoolLayout layout) : header(std::move(layout)) {
  lists.mutable_volumes()->Swap(header.mutable_volumes());
  lists.mutable_credentials()->Swap(header.mutable_credentials());
  lists.mutable_shards()->Swap(header.mutable_shards());
}

Task<Result<LayoutService::Collection>> LayoutService::collect_parts(PoolId pool_id) {
  const PoolVoter* voter = find_voter_(pool_id);
  proto::PoolLayout layout = voter != nullptr && !voter->needs_recovery() ? voter->make_layout() : proto::PoolLayout();
  proto::LayoutPart part = agent_.load_part(pool_id, layout.revision());
  if (layout.revision() == 0) layout = std::move(*part.mutable_catalog());
  if (layout.revision() == 0) co_return make_unknown_pool_error();
  if (part.roster().voters().empty()) *part.mutable_roster()->mutable_voters() = layout.voters();
  *part.mutable_roster()->add_members() = server_.get_local_server();
  FEDPOOL_COVER("pool.layout_without_manager");
  const Duration timeout =
      server_.endpoint.get_round_trip().extend_delay(kCollectionTimeout, rpc::kTimeoutRoundTripCount);
  CollectedLayout collected = co_await collect_layout(server_, std::move(layout), part.roster(), timeout);
  const bool has_majority = collected.has_majority();
  Collection collection(std::move(collected.layout));
  collection.has_majority = has_majority;
  co_return collection;
}

proto::PoolLayout LayoutService::select_parts(const Collection& collection,
                                              const proto::LayoutSelection& selection) const {
  proto::PoolLayout layout = collection.header;
  add_selected_volumes(layout, collection.lists.volumes(), selection);
  add_selected_credentials(layout, collection.lists.credentials(), selection);
  if (selection.omits_shards()) return layout;
  const PoolVoter* voter = find_voter_(PoolId{layout.pool_id()});
  for (const proto::ShardConfig& config : collection.lists.shards()) {
    if (voter == nullptr || !is_config_known(config, voter->get_state().get_snapshot(), selection)) {
      *layout.add_shards() = config;
    }
  }
  return layout;
}

}  // namespace fedpool::pool
