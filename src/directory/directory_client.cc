#include "directory/directory_client.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "consensus/leader_client.h"
#include "directory/cluster_record.h"
#include "directory/directory.pb.h"
#include "membership/membership.h"
#include "rpc/hedged_call.h"
#include "rpc/retry_policy.h"
#include "runtime/timeout.h"

namespace fedpool::directory {
namespace {

// Covers the detection of a failed manager and one election.
constexpr Duration kFailoverTimeout = 2s;
constexpr Duration kPromptTimeout = 300ms;
constexpr Duration kMovedPoolSearchInterval = 10s;
// A fleet search lists every server and may call each. It waits as long as that takes at this rate.
constexpr double kSearchedServersPerSecond = 4000;
constexpr rpc::HedgeOptions kStaleReadOptions = {.delay = rpc::kHedgeDelay, .timeout = 500ms};

}  // namespace

class DirectoryClient::Implementation {
 public:
  Implementation(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses)
      : runtime_(runtime),
        endpoint_(endpoint),
        join_addresses_(std::move(join_addresses)),
        finder_(runtime, endpoint) {}

  Task<LayoutResult> wait_for_current_layout(std::string pool_name, Duration timeout,
                                             std::function<Task<LayoutResult>()> find,
                                             std::function<bool()> is_sufficient) {
    const TimePoint start_time = runtime_.get_time();
    rpc::RetryPolicy search_retry(runtime_, endpoint_, rpc::Priority::kBackground);
    for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kForeground);;) {
      LayoutResult answer = co_await find();
      if (!answer.ok() && (!absl::IsUnavailable(answer.status()) || !leader_client_)) co_return answer.status();
      const Duration elapsed_time = runtime_.get_time() - start_time;
      const bool has_answer = answer.ok();
      if (has_answer) {
        const bool is_usable =
            elapsed_time >= kFailoverTimeout && !answer->is_from_restarted_server() && is_sufficient();
        if (answer->is_from_manager() || is_usable) co_return answer;
        answer = absl::UnavailableError(
            fmt::format("pool '{}' has no manager; a majority of its voters must be running", pool_name));
      }
      if (elapsed_time >= timeout) co_return answer.status();
      co_await (has_answer ? retry : search_retry).wait(start_time + timeout);
    }
  }

  Task<LayoutResult> find_layout(std::string pool_name, LayoutQuery query) {
    const TimePoint start_time = runtime_.get_time();
    for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kBackground);; co_await retry.wait()) {
      if (auto layout = co_await run_lookup(pool_name, query, start_time)) co_return *std::move(layout);
    }
  }

  // Asks the known servers, then those that the directory lists, then the fleet. Returns nullopt if the last is not
  // due: voters that are only starting or overloaded look like lost ones.
  Task<std::optional<LayoutResult>> run_lookup(std::string pool_name, LayoutQuery query, TimePoint start_time) {
    LayoutAnswer answer = co_await finder_.query_known_servers(pool_name, query);
    if (!answer) answer = co_await finder_.query_located_servers(make_fleet_client(), pool_name, query);
    if (answer && answer->is_from_manager()) co_return *std::move(answer);

    // Only a pool that nothing else finds is worth waiting for an election of the directory.
    Status error;
    for (const Duration timeout : {Duration(0), kLeaderTimeout}) {
      const Result<proto::PoolRef> pool = co_await query_listed_voters(pool_name, timeout, query, answer);
      error = pool.status();
      if (!error.ok() && !absl::IsUnavailable(error)) co_return error;
      if (!answer) {
        const Result<uint64_t> server_count = co_await make_fleet_client().estimate_server_count();
        if (runtime_.get_time() < start_time + get_search_delay(server_count.value_or(0))) co_return std::nullopt;
        proto::PoolRef name_only;
        name_only.set_name(pool_name);
        if (server_count.ok())
          answer = co_await finder_.search_fleet(make_fleet_client(), pool.value_or(name_only), query);
      }
      if (answer && answer->lacks_majority()) {
        LayoutAnswer other = co_await search_moved_pool(answer->layout(), query);
        if (other) answer = std::move(other);
      }
      if (answer) co_return *std::move(answer);
      if (pool.ok()) co_return absl::UnavailableError(fmt::format("no server of pool '{}' answers", pool_name));
    }
    co_return error;
  }

  // Returns the result of find_pool(). The answer of its voters replaces `answer`, unless it is older.
  Task<Result<proto::PoolRef>> query_listed_voters(std::string pool_name, Duration timeout, LayoutQuery query,
                                                   LayoutAnswer& answer) {
    Result<proto::PoolRef> pool = co_await find_pool(pool_name, timeout);
    if (absl::IsNotFound(pool.status())) finder_.forget_pool(pool_name);
    if (!pool.ok()) co_return pool;
    if (answer && answer->layout().pool_id() != pool->pool_id()) answer.reset();
    LayoutAnswer other = co_await finder_.query_voters(*pool, query);
    answer = merge_answers(std::move(other), std::move(answer));
    co_return pool;
  }

  // Waits up to `timeout` for a leader if no voter that has caught up knows the pool.
  Task<Result<proto::PoolRef>> find_pool(std::string pool_name, Duration timeout) {
    proto::FindPoolRequest request;
    request.set_name(pool_name);
    const auto response = co_await run_query(request, timeout, [timeout](const auto& answer) {
      return answer.has_pool() && (timeout == 0s || !answer.is_catching_up());
    });
    FEDPOOL_CO_RETURN_IF_ERROR(response.status());
    if (!response->has_pool()) co_return absl::NotFoundError(fmt::format("pool '{}' does not exist", pool_name));
    co_return response->pool();
  }

  // Returns a prompt answer of the leader, else a stale answer that satisfies `is_usable`, else the leader's answer
  // within `timeout`.
  template <typename Request, typename Predicate>
  Task<Result<typename Request::Response>> run_query(Request request, Duration timeout, Predicate is_usable) {
    auto response = co_await call_leader(
        request, endpoint_.get_round_trip().extend_delay(kPromptTimeout, rpc::kTimeoutRoundTripCount));
    if (!absl::IsUnavailable(response.status()) || !leader_client_) co_return response;
    FEDPOOL_COVER("directory.stale_read");
    Request stale_request = request;
    stale_request.set_is_stale_allowed(true);
    auto stale = co_await rpc::call_any(runtime_, endpoint_, list_voter_addresses(), stale_request, kStaleReadOptions,
                                        is_usable);
    if (stale.ok()) co_return stale;
    if (timeout > 0s) response = co_await call_leader(request, timeout);
    co_return response;
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_leader(Request request, Duration timeout) {
    if (is_location_stale_) FEDPOOL_CO_RETURN_IF_ERROR(co_await locate_directory());
    const TimePoint deadline = runtime_.get_time() + timeout;
    for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kBackground);;) {
      const std::shared_ptr<consensus::LeaderClient> client = leader_client_;
      auto response = co_await client->call_leader(request, std::min(rpc::kCallTimeout, timeout));
      is_location_stale_ = absl::IsUnavailable(response.status());
      if (!is_location_stale_) co_return response;
      if (runtime_.get_time() + kPromptTimeout >= deadline) {
        co_return absl::UnavailableError("the directory is unavailable: " + get_message(response.status()));
      }
      co_await retry.wait(deadline - kPromptTimeout);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await locate_directory());
    }
  }

  Task<Status> wait_for_cluster(Duration timeout) {
    rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kForeground);
    for (const TimePoint deadline = runtime_.get_time() + timeout; !leader_client_;) {
      const Status status = co_await locate_directory();
      const bool is_transient = absl::IsUnavailable(status) || absl::IsFailedPrecondition(status);
      if (!is_transient || runtime_.get_time() >= deadline) co_return status;
      co_await retry.wait();
    }
    co_return absl::OkStatus();
  }

 private:
  [[nodiscard]] Duration get_search_delay(uint64_t server_count) const {
    const Duration delay = membership::FleetSize(server_count).get_shared_interval(kSearchedServersPerSecond);
    return endpoint_.get_round_trip().extend_delay(delay, 4 * rpc::kTimeoutRoundTripCount);
  }

  // A server with an old disk may know only servers that have left the pool or are silent.
  Task<LayoutAnswer> search_moved_pool(const proto::PoolLayout& layout, LayoutQuery query) {
    const TimePoint now = runtime_.get_time();
    std::erase_if(moved_pool_search_times_,
                  [&](const auto& entry) { return now > entry.second + kMovedPoolSearchInterval; });
    const auto entry = moved_pool_search_times_.find(layout.pool_id());
    const bool has_waited = entry != moved_pool_search_times_.end();
    if (has_waited && now < entry->second) co_return std::nullopt;
    const Result<uint64_t> server_count = co_await make_fleet_client().estimate_server_count();
    if (!server_count.ok()) co_return std::nullopt;
    const Duration delay = get_search_delay(*server_count);
    const bool is_due = has_waited || delay < kPromptTimeout;
    // Every lasting loss of all majorities repeats this search.
    moved_pool_search_times_[layout.pool_id()] =
        now + (is_due ? std::max(kMovedPoolSearchInterval, 16 * delay) : delay);
    if (!is_due) co_return std::nullopt;
    proto::PoolRef pool;
    pool.set_pool_id(layout.pool_id());
    pool.set_name(layout.name());
    co_return co_await finder_.search_fleet(make_fleet_client(), std::move(pool), query, true);
  }

  // Succeeds if any location is known afterwards.
  Task<Status> locate_directory() {
    const auto response = co_await make_fleet_client().get_cluster_record();
    if (response.ok() && response->cluster().cluster_id() != 0) {
      const auto& voters = response->cluster().directory_voters();
      if (const consensus::GroupId group_id = get_directory_group_id(response->cluster()); group_id != group_id_) {
        group_id_ = group_id;
        leader_client_ =
            std::make_shared<consensus::LeaderClient>(runtime_, endpoint_, group_id, std::vector<proto::ServerRef>());
      }
      leader_client_->add_voters({voters.begin(), voters.end()});
      is_location_stale_ = false;
    }
    if (leader_client_) co_return absl::OkStatus();
    if (absl::IsDeadlineExceeded(response.status())) co_return absl::UnavailableError(response.status().message());
    FEDPOOL_CO_RETURN_IF_ERROR(response.status());
    co_return absl::FailedPreconditionError("the cluster is not initialized; run 'fedpool cluster init'");
  }

  // The directory's voters keep a long-running client connected after its join addresses have left the cluster.
  [[nodiscard]] membership::FleetClient make_fleet_client() const {
    return {runtime_, endpoint_, list_voter_addresses(join_addresses_)};
  }

  [[nodiscard]] std::vector<Address> list_voter_addresses(std::vector<Address> addresses = {}) const {
    if (!leader_client_) return addresses;
    for (const proto::ServerRef& voter : leader_client_->get_voters()) addresses.push_back(voter.address());
    return addresses;
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  std::vector<Address> join_addresses_;
  consensus::GroupId group_id_{};
  std::shared_ptr<consensus::LeaderClient> leader_client_;
  bool is_location_stale_ = true;
  LayoutFinder finder_;
  std::map<uint64_t, TimePoint> moved_pool_search_times_;  // The earliest next search, by pool_id.
};

DirectoryClient::DirectoryClient(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses)
    : implementation_(std::make_unique<Implementation>(runtime, endpoint, std::move(join_addresses))) {}

DirectoryClient::~DirectoryClient() = default;

Task<Status> DirectoryClient::wait_for_cluster(Duration timeout) { return implementation_->wait_for_cluster(timeout); }

Task<LayoutResult> DirectoryClient::find_layout(std::string pool_name, LayoutQuery query) {
  return implementation_->find_layout(std::move(pool_name), std::move(query));
}

Task<Result<proto::PoolLayout>> DirectoryClient::fetch_layout(std::string pool_name, proto::LayoutSelection selection) {
  LayoutQuery query;
  *query.mutable_selection() = std::move(selection);
  LayoutResult answer = co_await find_layout(std::move(pool_name), std::move(query));
  FEDPOOL_CO_RETURN_IF_ERROR(answer.status());
  co_return std::move(*answer->mutable_layout());
}

Task<LayoutResult> DirectoryClient::wait_for_current_layout(std::string pool_name, Duration timeout,
                                                            std::function<Task<LayoutResult>()> find,
                                                            std::function<bool()> is_sufficient) {
  return implementation_->wait_for_current_layout(std::move(pool_name), timeout, std::move(find),
                                                  std::move(is_sufficient));
}

Task<Result<proto::PoolLayout>> DirectoryClient::fetch_current_layout(std::string pool_name,
                                                                      proto::LayoutSelection selection) {
  LayoutQuery query;
  query.set_requires_confirmation(true);
  *query.mutable_selection() = std::move(selection);
  LayoutResult answer = co_await wait_for_current_layout(
      pool_name, kLeaderTimeout, [&] { return find_layout(pool_name, query); }, [] { return true; });
  FEDPOOL_CO_RETURN_IF_ERROR(answer.status());
  co_return std::move(*answer->mutable_layout());
}

Task<Result<std::vector<proto::PoolRef>>> DirectoryClient::list_pools(bool accepts_partial_list) {
  const auto is_usable = [&](const auto& page) { return accepts_partial_list || !page.is_catching_up(); };
  std::vector<proto::PoolRef> pools;
  proto::ListDirectoryRequest request;
  while (true) {
    auto page = co_await implementation_->run_query(request, kLeaderTimeout, is_usable);
    FEDPOOL_CO_RETURN_IF_ERROR(page.status());
    for (proto::PoolRef& pool : *page->mutable_pools()) pools.push_back(std::move(pool));
    if (!page->has_more() || page->pools().empty()) co_return pools;
    request.set_after_name(pools.back().name());
  }
}

Task<Result<std::vector<std::string>>> DirectoryClient::list_pool_names() {
  const auto pools = co_await list_pools();
  FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
  std::vector<std::string> names;
  for (const proto::PoolRef& pool : *pools) names.push_back(pool.name());
  co_return names;
}

Task<Result<proto::PoolRef>> DirectoryClient::find_pool(std::string pool_name) {
  return implementation_->find_pool(std::move(pool_name), kLeaderTimeout);
}

Task<Result<proto::PoolRef>> DirectoryClient::find_pool_by_id(PoolId pool_id) {
  proto::FindPoolRequest request;
  request.set_pool_id(to_number(pool_id));
  const auto response = co_await implementation_->call_leader(request, kLeaderTimeout);
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  if (response->has_pool()) co_return response->pool();
  if (response->is_deleted()) co_return absl::NotFoundError(fmt::format("pool {:016x} was deleted", request.pool_id()));
  co_return absl::FailedPreconditionError(fmt::format("pool {:016x} is not registered", request.pool_id()));
}

Task<Status> DirectoryClient::register_pool(proto::PoolRef pool, uint64_t revision) {
  proto::RegisterPoolRequest request;
  *request.mutable_pool() = std::move(pool);
  request.set_revision(revision);
  // The news of an initialization may not have reached this server yet.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_cluster(rpc::kCallTimeout));
  co_return (co_await implementation_->call_leader(request, kLeaderTimeout)).status();
}

Task<Status> DirectoryClient::unregister_pool(PoolId pool_id) {
  proto::UnregisterPoolRequest request;
  request.set_pool_id(to_number(pool_id));
  co_return (co_await implementation_->call_leader(request, kLeaderTimeout)).status();
}

}  // namespace fedpool::directory
