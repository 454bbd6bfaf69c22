#include "directory/cluster_init.h"

#include <fmt/format.h>

#include <set>

#include "base/test_hooks.h"
#include "directory/directory.pb.h"
#include "membership/fleet_client.h"
#include "rpc/call_errors.h"
#include "rpc/gathered_call.h"
#include "rpc/retry_policy.h"

namespace fedpool::directory {
namespace {

constexpr rpc::GatherOptions kCallOptions = {.grace_period = 200ms, .timeout = 5s};
constexpr Duration kCreationTimeout = 20s;
// Longer than the reservations of an initialization that has crashed.
constexpr Duration kConflictTimeout = 15s;
constexpr size_t kMaxReservedServerCount = 128;

bool has_cluster(const proto::ReserveInitRequest::Response& response) {
  return response.cluster().cluster_id() != 0 && !response.is_directory_lost();
}

// Reserves the reachable servers, then creates the directory on the first of them.
class InitAttempt {
 public:
  InitAttempt(Runtime& runtime, rpc::Endpoint& endpoint)
      : runtime_(runtime), endpoint_(endpoint), attempt_id_(runtime.get_random().draw_id<uint64_t>()) {}

  // Fails with kAborted if another initialization is in progress.
  Task<Result<InitResult>> run_attempt(const std::vector<Address>& join_addresses) {
    Status status = co_await reserve_servers(join_addresses);
    if (status.ok() && !existing_cluster_)
      status = co_await reserve_servers({known_addresses_.begin(), known_addresses_.end()});
    if (status.ok() && !existing_cluster_) co_return co_await create_directory();

    proto::ReserveInitRequest release;
    release.set_attempt_id(attempt_id_);
    release.set_is_release(true);
    co_await notify_reserved_servers(release);
    if (existing_cluster_) co_return InitResult{.cluster = *existing_cluster_};
    co_return status;
  }

 private:
  Task<Status> reserve_servers(std::vector<Address> addresses) {
    proto::ReserveInitRequest request;
    request.set_attempt_id(attempt_id_);
    const auto result =
        co_await rpc::gather_responses(runtime_, endpoint_, addresses, request, kCallOptions, has_cluster);
    if (result.responses.empty()) co_return rpc::make_no_answer_error(addresses, result.last_error);
    Status status;
    reserved_addresses_.clear();
    for (const auto& [address, response] : result.responses) {
      if (has_cluster(response)) existing_cluster_ = response.cluster();
      if (response.reserved_attempt_id() != attempt_id_) {
        status = absl::AbortedError(fmt::format("another initialization is in progress at {}", address));
      }
      reserved_addresses_.push_back(address);
      known_addresses_.insert(address);
      for (const Address& peer_address : response.peer_addresses()) {
        if (known_addresses_.size() < kMaxReservedServerCount) known_addresses_.insert(peer_address);
      }
    }
    co_return status;
  }

  Task<Result<InitResult>> create_directory() {
    proto::CreateDirectoryRequest request;
    request.set_attempt_id(attempt_id_);
    const auto response = co_await endpoint_.call(reserved_addresses_.front(), request, kCreationTimeout);
    FEDPOOL_CO_RETURN_IF_ERROR(response.status());
    proto::AnnounceClusterRequest announcement;
    *announcement.mutable_cluster() = response->cluster();
    co_await notify_reserved_servers(announcement);
    co_return InitResult{.cluster = response->cluster(), .is_new = response->is_new()};
  }

  template <typename Request>
  Task<> notify_reserved_servers(const Request& request) {
    co_await rpc::gather_responses(runtime_, endpoint_, reserved_addresses_, request, kCallOptions,
                                   [](const auto& /*response*/) { return false; });
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  uint64_t attempt_id_;
  std::set<Address> known_addresses_;
  std::vector<Address> reserved_addresses_;
  std::optional<proto::ClusterRecord> existing_cluster_;
};

}  // namespace

Task<Result<InitResult>> initialize_cluster(Runtime& runtime, rpc::Endpoint& endpoint,
                                            std::vector<Address> join_addresses) {
  // The join servers of a gateway may be retired.
  if (endpoint.get_known_servers() != nullptr) {
    const auto contact = co_await membership::FleetClient(runtime, endpoint, join_addresses).get_cluster_record();
    if (contact.ok() && contact->cluster().cluster_id() != 0) join_addresses = {contact->server().address()};
  }
  const TimePoint deadline = runtime.get_time() + kConflictTimeout;
  for (rpc::RetryPolicy retry(runtime, endpoint, rpc::Priority::kBackground);; co_await retry.wait()) {
    Result<InitResult> result = co_await InitAttempt(runtime, endpoint).run_attempt(join_addresses);
    if (!absl::IsAborted(result.status()) || runtime.get_time() >= deadline) co_return result;
    FEDPOOL_COVER("directory.init_conflict");
  }
}

}  // namespace fedpool::directory
