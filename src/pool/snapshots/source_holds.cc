#include "pool/snapshots/source_holds.h"

#include "consensus/leader_client.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

// Outlasts a confirmation that waits for a silent member.
constexpr Duration kHoldTimeout = 12s;
// Another volume then takes the volume_id, and the hold is repeated.
constexpr Duration kCreationDelay = 1s;

template <typename Request>
ResponseTask<Request> send_request(const ServerContext& server, std::string pool_name, Request request) {
  const PoolId pool_id{request.pool_id()};
  const Result<proto::PoolLayout> pool = co_await server.directory.fetch_layout(std::move(pool_name));
  if (!pool.ok()) co_return pool.status();
  if (PoolId{pool->pool_id()} != pool_id) co_return absl::NotFoundError("the pool of the snapshot is deleted");
  consensus::LeaderClient manager(server.runtime, server.endpoint, get_group_id(pool_id),
                                  {pool->voters().begin(), pool->voters().end()});
  co_return co_await manager.call_leader(std::move(request), kHoldTimeout);
}

template <typename Request>
ResponseTask<Request> call_source_manager(const ServerContext& server, std::string pool_name, Request request) {
  co_return (co_await run_with_timeout(server.runtime, kHoldTimeout,
                                       send_request(server, std::move(pool_name), std::move(request))))
      .value_or(absl::UnavailableError("its pool does not answer"));
}

// The caller would take other codes for an unknown outcome.
Status make_hold_error(const Status& cause) {
  const bool keeps_code = absl::IsResourceExhausted(cause) || absl::IsNotFound(cause);
  return {keeps_code ? cause.code() : absl::StatusCode::kFailedPrecondition,
          "no clone was created, because its snapshot cannot be held: " + get_message(cause)};
}

}  // namespace

Task<Confirmation> hold_foreign_source(ManagerContext& context, proto::VolumeLayout clone) {
  const proto::PoolHeader& header = context.state.get_header();
  proto::SetSnapshotHoldRequest request;
  request.set_pool_id(clone.source().pool_id());
  request.set_source_pool_id(clone.source().pool_id());
  request.set_volume_name(clone.source().volume_name());
  request.set_snapshot_id(clone.source().snapshot_id());
  request.mutable_clone()->set_pool_id(header.pool_id());
  request.mutable_clone()->set_volume_id(clone.volume_id());
  request.mutable_clone()->set_name(header.name() + "/" + clone.name());
  const auto response = co_await call_source_manager(context.server, clone.source().pool_name(), std::move(request));
  if (!response.ok()) co_return response.status();
  co_return response->warning();
}

Task<Confirmation> SourceHolds::create_volume(const proto::CreateVolumeRequest& request,
                                              PoolLog::CommandFactory make_command, CatalogChanger change_catalog) {
  if (request.source().pool_id() == 0) {
    co_await run_with_timeout(context_.server.runtime, kCreationDelay, next_id_mutex_.lock());
    co_return co_await change_catalog(make_command);
  }
  // A pool without a manager must not delay the clones of other pools.
  if (context_.state.find_volume(request.name()) == nullptr) {
    proto::ResolveNamesRequest probe;
    probe.set_pool_id(request.source().pool_id());
    const Status status =
        (co_await call_source_manager(context_.server, request.source().pool_name(), std::move(probe))).status();
    if (!status.ok()) co_return make_hold_error(status);
  }
  while (true) {
    Mutex::Guard lock = co_await next_id_mutex_.lock();
    std::optional<proto::VolumeLayout> clone;
    // An invalid or repeated request gets its answer below.
    FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change_([&] {
      if (const auto command = make_command(); command.ok() && !command->volumes().empty()) clone = command->volumes(0);
      return proto::PoolCommand();
    }));
    Confirmation hold = "";
    if (clone) hold = co_await hold_foreign_source(context_, *clone);
    if (!hold.ok()) co_return make_hold_error(hold.status());
    bool lacks_hold = false;
    const Confirmation confirmation = co_await change_catalog([&]() -> Result<proto::PoolCommand> {
      lock.reset();
      Result<proto::PoolCommand> command = make_command();
      lacks_hold = command.ok() && !command->volumes().empty() &&
                   (!clone || clone->volume_id() != command->volumes(0).volume_id());
      return lacks_hold ? absl::AbortedError("another volume has taken the volume_id") : command;
    });
    if (!lacks_hold) co_return confirmation.ok() && confirmation->empty() ? hold : confirmation;
  }
}

Task<Status> SourceHolds::retire_volume_ids(uint32_t max_volume_id) {
  const ReplicatedState& state = context_.state;
  if (max_volume_id >= state.get_header().next_volume_id()) co_await next_id_mutex_.lock();
  // Even an empty change confirms the leadership. A deposed manager may not know of a clone.
  co_return co_await commit_change_([&] {
    proto::PoolCommand command;
    if (max_volume_id >= state.get_header().next_volume_id())
      (*command.mutable_header() = state.get_header()).set_next_volume_id(max_volume_id + 1);
    return command;
  });
}

}  // namespace fedpool::pool
