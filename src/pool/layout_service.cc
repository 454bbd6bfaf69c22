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
      const auto& configs = collection->value().layout.shards();
      *response.mutable_sample_config() = configs[server_.runtime.get_random().draw_below(configs.size())];
    }
    Result<proto::PoolLayout> layout = co_await fetch_catalog(collection->value(), selection);
    FEDPOOL_CO_RETURN_IF_ERROR(layout.status());
    *layout->mutable_voters() = collection->value().layout.voters();
    add_selected_shards(*layout, collection->value().layout.shards(), selection);
    *response.mutable_layout() = *std::move(layout);
  }
  if (response.layout().revision() > request.known_revision()) {
    for (proto::ShardConfig& config : *response.mutable_layout()->mutable_shards()) {
      replication::sign_config(server_.endpoint, config);
    }
  }
  co_return response;
}

proto::PoolLayout LayoutService::load_stored_layout(PoolId pool_id, const proto::LayoutSelection& selection) const {
  const proto::LayoutPart part = agent_.load_part(pool_id, UINT64_MAX, /*has_roster_members=*/false);
  proto::PoolLayout layout = agent_.load_catalog(pool_id, selection);
  *layout.mutable_voters() = part.roster().voters();
  add_selected_shards(layout, part.configs(), selection);
  return layout;
}

Task<Result<LayoutService::Collection>> LayoutService::collect_parts(PoolId pool_id) {
  const PoolVoter* voter = find_voter_(pool_id);
  proto::PoolLayout layout =
      voter != nullptr && !voter->needs_recovery() ? voter->make_layout({}) : proto::PoolLayout();
  proto::LayoutPart part = agent_.load_part(pool_id, UINT64_MAX);
  if (layout.revision() == 0) layout = std::move(*part.mutable_catalog());
  if (layout.revision() == 0) co_return make_unknown_pool_error();
  if (part.roster().voters().empty()) *part.mutable_roster()->mutable_voters() = layout.voters();
  *part.mutable_roster()->add_members() = server_.get_local_server();
  FEDPOOL_COVER("pool.layout_without_manager");
  const Duration timeout =
      server_.endpoint.get_round_trip().extend_delay(kCollectionTimeout, rpc::kTimeoutRoundTripCount);
  CollectedLayout collected = co_await collect_layout(server_, std::move(layout), part.roster(), timeout);
  const bool has_majority = collected.has_majority();
  erase_unselected_records(collected.layout, {});
  co_return Collection{std::move(collected.layout), std::move(collected.catalog_source), has_majority};
}

Task<Result<proto::PoolLayout>> LayoutService::fetch_catalog(const Collection& collection,
                                                             proto::LayoutSelection selection) {
  const PoolId pool_id{collection.layout.pool_id()};
  const uint64_t revision = collection.layout.revision();
  selection.set_omits_shards(true);
  proto::PoolLayout catalog;
  if (const PoolVoter* voter = find_voter_(pool_id); voter != nullptr && !voter->needs_recovery())
    catalog = voter->make_layout(selection);
  if (catalog.revision() < revision) catalog = agent_.load_catalog(pool_id, selection);
  if (catalog.revision() < revision && collection.catalog_source) {
    proto::GetLayoutPartRequest request;
    request.set_pool_id(to_number(pool_id));
    request.set_server_id(collection.catalog_source->server_id());
    *request.mutable_selection() = selection;
    auto response = co_await server_.endpoint.call(collection.catalog_source->address(), request);
    if (response.ok()) catalog = std::move(*response->mutable_part()->mutable_catalog());
    erase_unselected_records(catalog, selection);
  }
  if (catalog.revision() < revision) co_return absl::UnavailableError("the server with the newest catalog is silent");
  // The configs are only as recent as the collection.
  catalog.set_shard_revision(collection.layout.shard_revision());
  co_return catalog;
}

void LayoutService::add_selected_shards(proto::PoolLayout& layout,
                                        const google::protobuf::RepeatedPtrField<proto::ShardConfig>& configs,
                                        const proto::LayoutSelection& selection) const {
  if (selection.omits_shards()) return;
  const PoolVoter* voter = find_voter_(PoolId{layout.pool_id()});
  for (const proto::ShardConfig& config : configs) {
    if (voter == nullptr || !is_config_known(config, voter->get_state().get_snapshot(), selection)) {
      *layout.add_shards() = config;
    }
  }
}

}  // namespace fedpool::pool
