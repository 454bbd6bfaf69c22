#include "pool/pool_client.h"

#include <set>

#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool::pool {
namespace {

constexpr Duration kStatusTimeout = 900ms;
constexpr Duration kHedgeDelay = 200ms;
constexpr Duration kInspectionTimeout = 600ms;

}  // namespace

Task<Result<proto::PoolStatus>> fetch_pool_status(Runtime& runtime, rpc::Endpoint& endpoint, proto::PoolRef pool,
                                                  const StatusOptions& options) {
  const TimePoint deadline = runtime.get_time() + kStatusTimeout;
  proto::GetPoolStatusRequest request;
  request.set_pool_id(pool.pool_id());
  request.set_requests_confirmation(options.requests_confirmation);
  if (options.planned_outage) *request.mutable_planned_outage() = *options.planned_outage;
  Result<proto::PoolStatus> status = absl::UnavailableError("no voter of pool " + pool.name() + " answers");
  bool is_from_manager = false;
  Address voter_address;  // The source of `status`.
  Condition call_finished(runtime);
  const auto call_voter = [&](Address address) -> Task<> {
    auto response = co_await endpoint.call(address, request, deadline - runtime.get_time());
    call_finished.notify_all();
    if (!response.ok() || is_from_manager) co_return;
    is_from_manager = response->is_from_manager();
    voter_address = address;
    pool.mutable_voters()->MergeFrom(response->status().voters());
    status = std::move(*response->mutable_status());
  };
  std::set<Address> called_addresses;
  TaskScope calls;
  // Asking the presumed manager alone saves four of five connections in a listing.
  if (!pool.voters().empty()) {
    calls.spawn(call_voter(*called_addresses.insert(pool.voters(0).address()).first));
    if (!calls.is_empty()) co_await call_finished.wait_for(kHedgeDelay);
  }
  while (!is_from_manager) {
    for (int index = 0; index < pool.voters_size(); ++index) {
      const Address& address = pool.voters(index).address();
      if (called_addresses.insert(address).second) calls.spawn(call_voter(address));
    }
    if (calls.is_empty()) break;
    co_await call_finished.wait();
  }
  if (is_from_manager || !status.ok()) co_return status;
  request.set_requests_inspection(true);
  const auto inspection = co_await endpoint.call(voter_address, request, kInspectionTimeout);
  co_return inspection.ok() ? inspection->status() : *status;
}

}  // namespace fedpool::pool
