#include "directory/directory_client.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "consensus/leader_client.h"
#include "directory/cluster_record.h"
#include "directory/directory.pb.h"
#include "directory/name_scan.h"
#include "directory/voter_answers.h"
#include "membership/membership.h"
#include "membership/server_record.h"
#include "pool/catalog_pages.h"
#include "rpc/gathered_call.h"
#include "rpc/hedged_call.h"
#include "rpc/retry_policy.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::directory {
namespace {

// Covers the detection of a failed manager and one election.
constexpr Duration kFailoverTimeout = 2s;
// Longer than the interval of the lookups of a gateway that finds no manager.
constexpr Duration kOutageRetention = 30s;
constexpr int kLateManagerTimeoutFactor = 10;
constexpr Duration kPromptTimeout = 300ms;
constexpr Duration kMovedPoolSearchInterval = 10s;
// A fleet search lists every server and may call each. It waits as long as that takes at this rate.
constexpr double kSearchedServersPerSecond = 4000;
constexpr Duration kStaleReadTimeout = 500ms;
// How long a lookup that waits for no election waits for further voters after the first answer.
constexpr Duration kStaleReadGracePeriod = 100ms;

template <typename Request>
struct QueryResult {
  Result<typename Request::Response> response;
  bool is_current = false;        // `response` has every change that was committed before the query.
  bool has_voter_answer = false;  // A voter has answered, although `response` may be an error.
};

Result<proto::PoolRef> get_pool(const QueryResult<proto::FindPoolRequest>& result, const std::string& pool_name) {
  FEDPOOL_RETURN_IF_ERROR(result.response.status());
  if (!result.response->has_pool()) return absl::NotFoundError(fmt::format("pool '{}' does not exist", pool_name));
  return result.response->pool();
}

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
      // After the time of an election, only a voter with an overloaded manager gives an unverified answer.
      const Duration limit = has_answer && answer->is_unverified() ? kLateManagerTimeoutFactor * timeout : timeout;
      if (has_answer) {
        // Only a majority of a shard is certain to have every confirmed change.
        const bool is_usable = elapsed_time >= kFailoverTimeout && !answer->is_from_restarted_server() &&
                               !answer->lacks_majority() && is_sufficient();
        if (answer->is_from_manager() || (is_usable && !answer->is_unverified())) co_return answer;
        answer = absl::UnavailableError(
            fmt::format("pool '{}' has no manager; a majority of its voters must be running", pool_name));
      }
      if (elapsed_time >= limit) co_return answer.status();
      co_await (has_answer ? retry : search_retry).wait(start_time + limit);
    }
  }

  Task<Address> locate_server(proto::ServerRef server) {
    std::vector<proto::ServerRef> servers = {std::move(server)};
    co_return (co_await make_fleet_client().locate_servers(std::move(servers))).front();
  }

  Task<LayoutResult> find_layout(std::string pool_name, LayoutQuery query) {
    const TimePoint start_time = runtime_.get_time();
    std::erase_if(outages_,
                  [&](const auto& entry) { return start_time > entry.second.lookup_time + kOutageRetention; });
    for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kBackground);; co_await retry.wait()) {
      const auto outage = outages_.find(pool_name);
      const Duration election_time =
          endpoint_.get_round_trip().extend_delay(kFailoverTimeout, 2 * rpc::kTimeoutRoundTripCount);
      if (runtime_.get_time() >= (outage != outages_.end() ? outage->second.start_time : start_time) + election_time) {
        query.clear_accepts_unverified();
      }
      std::optional<LayoutResult> answer = co_await run_lookup(pool_name, query, start_time);
      if (!answer) continue;
      if (answer->ok() && answer->value().is_from_manager()) {
        outages_.erase(pool_name);
      } else if (answer->ok()) {
        outages_.try_emplace(pool_name, Outage{start_time}).first->second.lookup_time = runtime_.get_time();
      }
      co_return *std::move(answer);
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
      const bool is_unregistered = absl::IsFailedPrecondition(error) && leader_client_;
      if (!error.ok() && !absl::IsUnavailable(error) && !is_unregistered) co_return error;
      if (!answer) {
        const Result<uint64_t> server_count = co_await make_fleet_client().estimate_server_count();
        if (runtime_.get_time() < start_time + get_search_delay(server_count.value_or(0))) co_return std::nullopt;
        proto::PoolRef name_only;
        name_only.set_name(pool_name);
        if (server_count.ok())
          answer = co_await finder_.search_fleet(make_fleet_client(), pool.value_or(name_only), query);
        if (answer && !pool.ok() && !answer->is_from_manager()) {
          // The next lookup may find a later pool of this name.
          if (co_await forget_deleted_pool(pool_name)) co_return std::nullopt;
        }
      }
      if (answer && answer->lacks_majority()) {
        LayoutAnswer other = co_await search_moved_pool(answer->layout(), query);
        if (other) answer = std::move(other);
      }
      if (answer && answer->lacks_majority() && query.requires_confirmation()) {
        answer = co_await finder_.query_shard_members(*std::move(answer), query);
      }
      if (answer) co_return *std::move(answer);
      if (pool.ok()) co_return absl::UnavailableError(fmt::format("no server of pool '{}' answers", pool_name));
    }
    co_return error;
  }

  // Returns the pool that the directory lists. The answer of its voters replaces `answer`, unless it is older.
  // A lagging voter may list a deleted pool, so only a current answer or a tombstone ends the use of the known pool.
  Task<Result<proto::PoolRef>> query_listed_voters(std::string pool_name, Duration timeout, LayoutQuery query,
                                                   LayoutAnswer& answer) {
    const QueryResult<proto::FindPoolRequest> listing = co_await find_pool(pool_name, timeout);
    Result<proto::PoolRef> pool = get_pool(listing, pool_name);
    const uint64_t listed_id = pool.ok() ? pool->pool_id() : 0;
    if (listing.is_current) {
      finder_.set_pool_id(pool_name, listed_id);
    } else if (listing.has_voter_answer && listed_id != finder_.get_pool_id(pool_name)) {
      co_await forget_deleted_pool(pool_name);
    }
    if (answer && !finder_.may_have_name(pool_name, answer->layout().pool_id())) answer.reset();
    if (!pool.ok()) co_return pool;
    if (!finder_.may_have_name(pool_name, listed_id)) {
      co_return absl::UnavailableError("the directory is unavailable: its reachable voters are outdated");
    }
    LayoutAnswer other = co_await finder_.query_voters(*pool, query);
    answer = merge_answers(std::move(other), std::move(answer));
    co_return pool;
  }

  // Returns whether a voter of the directory has a tombstone of the pool that is known under `pool_name`.
  Task<bool> forget_deleted_pool(std::string pool_name) {
    proto::FindPoolRequest request;
    request.set_pool_id(finder_.get_pool_id(pool_name));
    if (request.pool_id() == 0) co_return false;
    const auto answers = co_await query_directory_voters(request, kStaleReadGracePeriod);
    if (std::ranges::none_of(answers.get_answers(), &proto::FindPoolRequest::Response::is_deleted)) co_return false;
    if (finder_.get_pool_id(pool_name) == request.pool_id()) finder_.set_pool_id(pool_name, 0);
    co_return true;
  }

  Task<QueryResult<proto::FindPoolRequest>> find_pool(std::string pool_name, Duration timeout) {
    proto::FindPoolRequest request;
    request.set_name(pool_name);
    return run_query(request, timeout, [timeout](const auto& answer) {
      return answer.has_pool() && (timeout == 0s || !answer.is_catching_up());
    });
  }

  // Returns a current answer if the leader or half of the voters give one promptly. Otherwise waits up to `timeout` for
  // a leader, and then returns the newest answer if that satisfies `is_usable`. It returns that one at once if too few
  // voters run for an election, or with `accepts_stale_answer`.
  template <typename Request, typename Predicate>
  Task<QueryResult<Request>> run_query(Request request, Duration timeout, Predicate is_usable,
                                       bool accepts_stale_answer = false, Duration silence_timeout = kLeaderTimeout) {
    auto response = co_await call_leader(
        request, endpoint_.get_round_trip().extend_delay(kPromptTimeout, rpc::kTimeoutRoundTripCount));
    if (response.ok()) co_return {std::move(response), true};
    if (!absl::IsUnavailable(response.status()) || !leader_client_) co_return {std::move(response)};
    FEDPOOL_COVER("directory.stale_read");
    const auto answers =
        co_await query_directory_voters(request, timeout > 0s ? kStaleReadTimeout : kStaleReadGracePeriod);
    if (const auto* current = answers.find_current()) co_return {*current, true};
    const auto* newest = answers.find_newest();
    const bool has_usable_answer = newest != nullptr && is_usable(*newest);
    const bool expects_leader = !accepts_stale_answer && answers.has_majority(leader_client_->get_voters().size());
    if (timeout > 0s && (expects_leader || !has_usable_answer)) {
      const bool may_end_early = newest == nullptr && silence_timeout < timeout;
      if (may_end_early) response = co_await call_leader(request, silence_timeout);
      if (!may_end_early || (!response.ok() && co_await has_running_voter()))
        response = co_await call_leader(request, timeout);
      if (response.ok()) co_return {std::move(response), true};
    }
    if (has_usable_answer) response = *newest;
    co_return {std::move(response), false, newest != nullptr};
  }

  // A voter that has just restarted runs, but may refuse every query.
  Task<bool> has_running_voter() {
    const rpc::HedgeOptions options{.delay = 10ms, .timeout = kPromptTimeout};
    co_return (
        co_await rpc::call_any(runtime_, endpoint_, list_voter_addresses(), proto::GetClusterRecordRequest(), options))
        .ok();
  }

  template <typename Request>
  Task<VoterAnswers<typename Request::Response>> query_directory_voters(Request request, Duration grace_period) {
    request.set_is_stale_allowed(true);
    VoterAnswers<typename Request::Response> answers;
    const auto add_answer = [&](const typename Request::Response& answer) {
      answers.add_answer(answer);
      return answers.find_current() != nullptr;
    };
    const rpc::GatherOptions options{.grace_period = grace_period, .timeout = kStaleReadTimeout};
    co_await rpc::gather_responses(runtime_, endpoint_, list_voter_addresses(), request, options, add_answer);
    co_return answers;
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
        co_return absl::UnavailableError(
            "the directory is unavailable: " + get_message(response.status()) +
            "; if its voters are gone for good, run `fedpool server remove` and `fedpool cluster recover`");
      }
      co_await retry.wait(deadline - kPromptTimeout);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await locate_directory());
    }
  }

  [[nodiscard]] uint64_t get_cluster_id() const { return cluster_id_; }
  [[nodiscard]] rpc::Endpoint& get_endpoint() const { return endpoint_; }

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

  // Adds an entry for each further pool of which a live server holds a grant. It may have only a name.
  Task<std::vector<proto::PoolRef>> add_unlisted_pools(std::vector<proto::PoolRef> pools, bool has_leader) {
    constexpr size_t kWindowSize = 64;
    auto servers = (co_await make_fleet_client().list_servers()).value_or(std::vector<proto::ServerRecord>());
    std::erase_if(servers, std::not_fn(membership::is_alive));
    std::map<std::string, Address> holders_by_name;
    co_await run_in_parallel(runtime_, servers.size(), kWindowSize, [&](size_t index) -> Task<> {
      const Address& address = servers[index].server().address();
      const auto names = co_await fetch_pool_names(endpoint_, address);
      if (!names.ok()) co_return;
      for (const std::string& name : *names) holders_by_name[name] = address;
    });
    for (const proto::PoolRef& pool : pools) holders_by_name.erase(pool.name());
    const std::vector<std::pair<std::string, Address>> holders(holders_by_name.begin(), holders_by_name.end());
    co_await run_in_parallel(runtime_, holders.size(), kWindowSize, [&](size_t index) -> Task<> {
      LayoutQuery query;
      query.set_name(holders[index].first);
      query.mutable_selection()->set_omits_shards(true);
      const LayoutResult answer = co_await endpoint_.call(holders[index].second, query);
      if (absl::IsNotFound(answer.status())) co_return;
      if (answer.ok() && has_leader) {
        // The holder may have missed the deletion.
        proto::FindPoolRequest request;
        request.set_pool_id(answer->layout().pool_id());
        const auto entry = co_await call_leader(request, rpc::kCallTimeout);
        if (entry.ok() && entry->is_deleted()) co_return;
      }
      proto::PoolRef& pool = pools.emplace_back();
      pool.set_name(query.name());
      if (!answer.ok()) co_return;
      pool.set_pool_id(answer->layout().pool_id());
      *pool.mutable_voters() = answer->layout().voters();
      *pool.mutable_target() = answer->layout().target();
    });
    std::ranges::sort(pools, {}, &proto::PoolRef::name);
    co_return pools;
  }

 private:
  // A series of lookups of one pool that no manager has answered.
  struct Outage {
    TimePoint start_time;
    TimePoint lookup_time;  // When the latest one ended.
  };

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
    auto response = co_await make_fleet_client().get_cluster_record();
    // Servers of 0.5.0 that a recovery has abandoned cannot learn of it, and would serve outdated pools to a gateway.
    if (!leader_client_ && response.ok() && response->cluster().cluster_id() != 0 &&
        !endpoint_.is_version_gate_open() && endpoint_.get_known_servers() != nullptr) {
      co_await make_fleet_client().search_protocol_version(response->cluster().cluster_id());
      if (endpoint_.is_version_gate_open()) response = co_await make_fleet_client().get_cluster_record();
    }
    if (response.ok() && response->cluster().cluster_id() != 0) {
      const auto& voters = response->cluster().directory_voters();
      if (const consensus::GroupId group_id = get_directory_group_id(response->cluster()); group_id != group_id_) {
        group_id_ = group_id;
        cluster_id_ = response->cluster().cluster_id();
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
  uint64_t cluster_id_ = 0;
  std::shared_ptr<consensus::LeaderClient> leader_client_;
  bool is_location_stale_ = true;
  LayoutFinder finder_;
  std::map<std::string, Outage> outages_;                  // By pool name.
  std::map<uint64_t, TimePoint> moved_pool_search_times_;  // The earliest next search, by pool_id.
};

DirectoryClient::DirectoryClient(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses)
    : implementation_(std::make_unique<Implementation>(runtime, endpoint, std::move(join_addresses))) {}

DirectoryClient::~DirectoryClient() = default;

Task<Status> DirectoryClient::wait_for_cluster(Duration timeout) { return implementation_->wait_for_cluster(timeout); }

uint64_t DirectoryClient::get_cluster_id() const { return implementation_->get_cluster_id(); }

Task<Address> DirectoryClient::locate_server(proto::ServerRef server) {
  return implementation_->locate_server(std::move(server));
}

Task<LayoutResult> DirectoryClient::find_layout(std::string pool_name, LayoutQuery query) {
  return implementation_->find_layout(std::move(pool_name), std::move(query));
}

Task<Result<proto::PoolLayout>> DirectoryClient::fetch_layout(std::string pool_name, proto::LayoutSelection selection,
                                                              bool is_repeated) {
  return pool::merge_catalog_pages(
      implementation_->get_endpoint(),
      std::bind_front(&DirectoryClient::fetch_page, this, std::move(pool_name), is_repeated), std::move(selection));
}

Task<Result<proto::PoolLayout>> DirectoryClient::fetch_page(std::string pool_name, bool is_repeated,
                                                            proto::LayoutSelection selection) {
  LayoutQuery query;
  query.set_accepts_unverified(is_repeated);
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
  return pool::merge_catalog_pages(implementation_->get_endpoint(),
                                   std::bind_front(&DirectoryClient::fetch_current_page, this, std::move(pool_name)),
                                   std::move(selection));
}

Task<Status> DirectoryClient::visit_current_layout(std::string pool_name, proto::LayoutSelection selection,
                                                   std::function<void(proto::PoolLayout& page)> visit_page) {
  return pool::visit_catalog_pages(implementation_->get_endpoint(),
                                   std::bind_front(&DirectoryClient::fetch_current_page, this, std::move(pool_name)),
                                   std::move(selection), std::move(visit_page));
}

Task<Result<proto::PoolLayout>> DirectoryClient::fetch_current_page(std::string pool_name,
                                                                    proto::LayoutSelection selection) {
  LayoutQuery query;
  query.set_requires_confirmation(true);
  query.set_accepts_unverified(true);
  *query.mutable_selection() = std::move(selection);
  LayoutResult answer = co_await wait_for_current_layout(
      pool_name, kLeaderTimeout, [&] { return find_layout(pool_name, query); }, [] { return true; });
  FEDPOOL_CO_RETURN_IF_ERROR(answer.status());
  co_return std::move(*answer->mutable_layout());
}

Task<Result<std::vector<proto::PoolRef>>> DirectoryClient::list_pools(bool accepts_partial_list,
                                                                      Duration silence_timeout) {
  const auto is_usable = [](const auto& /*page*/) { return true; };
  std::vector<proto::PoolRef> pools;
  proto::ListDirectoryRequest request;
  bool is_complete = true;
  bool has_leader = false;
  while (true) {
    auto result =
        co_await implementation_->run_query(request, kLeaderTimeout, is_usable, accepts_partial_list, silence_timeout);
    auto& page = result.response;
    has_leader = result.is_current;
    is_complete &= (result.is_current || !accepts_partial_list) && page.ok() && !page->may_lack_pools() &&
                   (result.is_current || !page->is_catching_up());
    if (!page.ok() && accepts_partial_list) break;
    FEDPOOL_CO_RETURN_IF_ERROR(page.status());
    for (proto::PoolRef& pool : *page->mutable_pools()) pools.push_back(std::move(pool));
    if (!page->has_more() || page->pools().empty()) break;
    request.set_after_name(pools.back().name());
  }
  if (is_complete) co_return pools;
  co_return co_await implementation_->add_unlisted_pools(std::move(pools), has_leader);
}

Task<Result<std::vector<std::string>>> DirectoryClient::list_pool_names() {
  const auto pools = co_await list_pools();
  FEDPOOL_CO_RETURN_IF_ERROR(pools.status());
  std::vector<std::string> names;
  for (const proto::PoolRef& pool : *pools) names.push_back(pool.name());
  co_return names;
}

Task<Status> DirectoryClient::check_complete_listing() {
  const auto page = co_await implementation_->call_leader(proto::ListDirectoryRequest(), kLeaderTimeout);
  if (!page.ok() || !page->may_lack_pools()) co_return page.status();
  co_return absl::UnavailableError("the directory was rebuilt, and a silent server may hold a pool that it lacks");
}

Task<Result<proto::PoolRef>> DirectoryClient::find_pool(std::string pool_name) {
  co_return get_pool(co_await implementation_->find_pool(pool_name, kLeaderTimeout), pool_name);
}

Task<Result<proto::PoolRef>> DirectoryClient::find_pool_by_id(PoolId pool_id, bool was_registered,
                                                              proto::DirectoryPosition registered_position) {
  proto::FindPoolRequest request;
  *request.mutable_registered_position() = std::move(registered_position);
  request.set_was_registered(was_registered);
  request.set_pool_id(to_number(pool_id));
  const auto response = co_await implementation_->call_leader(request, kLeaderTimeout);
  // Callers delete data on kNotFound, so only a response may lead to that code.
  if (absl::IsNotFound(response.status())) co_return absl::UnavailableError(get_message(response.status()));
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  if (response->has_pool()) co_return response->pool();
  if (response->is_deleted()) co_return absl::NotFoundError(fmt::format("pool {:016x} was deleted", request.pool_id()));
  co_return absl::FailedPreconditionError(fmt::format("pool {:016x} is not registered", request.pool_id()));
}

Task<Status> DirectoryClient::register_pool(proto::PoolRef pool, uint64_t revision, bool was_registered,
                                            proto::DirectoryPosition* position) {
  proto::RegisterPoolRequest request;
  if (position != nullptr) *request.mutable_registered_position() = *position;
  request.set_was_registered(was_registered);
  request.set_is_new(!was_registered);
  *request.mutable_pool() = std::move(pool);
  request.set_revision(revision);
  // The news of an initialization may not have reached this server yet.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_cluster(rpc::kCallTimeout));
  const auto response = co_await implementation_->call_leader(request, kLeaderTimeout);
  if (response.ok() && position != nullptr) *position = response->position();
  co_return response.status();
}

Task<Status> DirectoryClient::unregister_pool(PoolId pool_id) {
  proto::UnregisterPoolRequest request;
  request.set_pool_id(to_number(pool_id));
  co_return (co_await implementation_->call_leader(request, kLeaderTimeout)).status();
}

}  // namespace fedpool::directory
