#include "pool/pool_client.h"

#include <set>

#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool::pool {
namespace {

constexpr Duration kHedgeDelay = 200ms;
constexpr Duration kInspectionDelay = 500ms;
constexpr Duration kStatusTimeout = 900ms;
constexpr Duration kInspectionTimeout = 600ms;
// A new link takes four round trips, and the voters replace a manager whose round trips exceed about 1.2 s.
constexpr Duration kLateManagerTimeout = 8s;
constexpr Duration kLateManagerPollInterval = 200ms;

class StatusQuery {
 public:
  StatusQuery(Runtime& runtime, rpc::Endpoint& endpoint, proto::PoolRef pool, const StatusOptions& options)
      : runtime_(runtime), endpoint_(endpoint), pool_(std::move(pool)) {
    request_.set_pool_id(pool_.pool_id());
    request_.set_requests_confirmation(options.requests_confirmation);
    if (options.max_catalog_bytes) request_.set_max_catalog_bytes(*options.max_catalog_bytes);
    if (options.planned_outage) *request_.mutable_planned_outage() = *options.planned_outage;
  }

  // Calls the voters, and continues until the manager answers, or `end_delay` after the start.
  Task<> call_voters(Duration end_delay) {
    // Asking the presumed manager alone saves four of five connections in a listing.
    if (called_addresses_.empty() && !pool_.voters().empty()) {
      start_call(pool_.voters(0).address());
      if (!calls_.is_empty()) co_await call_finished_.wait_for(kHedgeDelay);
    }
    while (!is_from_manager()) {
      for (int index = 0; index < pool_.voters_size(); ++index) start_call(pool_.voters(index).address());
      if (calls_.is_empty() || !co_await call_finished_.wait_until(start_time_ + end_delay)) break;
    }
  }

  // Replaces the answer of a follower by one for which it has asked the members. The manager may still answer.
  Task<> inspect_members() {
    if (!response_ || is_from_manager() || is_inspected_) co_return;
    is_inspected_ = true;
    TaskScope inspection;
    inspection.spawn([this]() -> Task<> { co_await call_follower(/*requests_inspection=*/true); });
    while (!is_from_manager() && !inspection.is_empty()) co_await call_finished_.wait();
  }

  Task<> wait_for_late_manager() {
    while (response_ && response_->has_responsive_manager() &&
           runtime_.get_time() < start_time_ + kLateManagerTimeout) {
      // That server may have won an election since its answer.
      const Address address = response_->status().voters(0).address();
      if (!pending_addresses_.contains(address)) called_addresses_.erase(address);
      start_call(address);
      co_await sleep_for(runtime_, kLateManagerPollInterval);
      if (is_from_manager()) co_return;
      is_inspected_ = false;
      if (!co_await call_follower(/*requests_inspection=*/false)) break;
    }
    co_await inspect_members();
  }

  Result<proto::PoolStatus> take_status() {
    if (!response_) return absl::UnavailableError("no voter of pool " + pool_.name() + " answers");
    return std::move(*response_->mutable_status());
  }

 private:
  using Response = proto::GetPoolStatusRequest::Response;

  [[nodiscard]] bool is_from_manager() const { return response_ && response_->is_from_manager(); }

  void start_call(const Address& address) {
    if (called_addresses_.insert(address).second) calls_.spawn(call_voter(address));
  }

  Task<> call_voter(Address address) {
    pending_addresses_.insert(address);
    Result<Response> response = co_await endpoint_.call(address, request_, kLateManagerTimeout);
    pending_addresses_.erase(address);
    call_finished_.notify_all();
    if (!response.ok() || is_from_manager()) co_return;
    pool_.mutable_voters()->MergeFrom(response->status().voters());
    if (response_ && !response->is_from_manager()) co_return;
    voter_address_ = address;
    response_ = *std::move(response);
  }

  Task<bool> call_follower(bool requests_inspection) {
    proto::GetPoolStatusRequest request = request_;
    request.set_requests_inspection(requests_inspection);
    Result<Response> response = co_await endpoint_.call(voter_address_, request, kInspectionTimeout);
    call_finished_.notify_all();
    if (!response.ok()) co_return false;
    if (!is_from_manager()) response_ = *std::move(response);
    co_return true;
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  proto::PoolRef pool_;
  proto::GetPoolStatusRequest request_;
  TimePoint start_time_ = runtime_.get_time();
  std::optional<Response> response_;  // The manager's, or else the latest one of the first voter that has answered.
  Address voter_address_;             // The source of response_.
  bool is_inspected_ = false;
  std::set<Address> called_addresses_;
  std::set<Address> pending_addresses_;
  Condition call_finished_{runtime_};
  TaskScope calls_;
};

}  // namespace

Task<Result<proto::PoolStatus>> fetch_pool_status(Runtime& runtime, rpc::Endpoint& endpoint, proto::PoolRef pool,
                                                  const StatusOptions& options) {
  StatusQuery query(runtime, endpoint, std::move(pool), options);
  for (const Duration end_delay : {kInspectionDelay, kStatusTimeout}) {
    co_await query.call_voters(end_delay);
    co_await query.inspect_members();
  }
  if (options.waits_for_late_manager) co_await query.wait_for_late_manager();
  co_return query.take_status();
}

}  // namespace fedpool::pool
