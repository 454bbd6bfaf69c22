#include "directory/cluster_init.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/name_list.h"
#include "base/test_hooks.h"
#include "directory/directory.pb.h"
#include "membership/fleet_client.h"
#include "rpc/call_errors.h"
#include "rpc/gathered_call.h"
#include "rpc/retry_policy.h"

namespace fedpool::directory {
namespace {

constexpr rpc::GatherOptions kCallOptions = {.grace_period = 200ms, .timeout = 5s};
// Each server writes to its disk first.
constexpr rpc::GatherOptions kDurableCallOptions = {.grace_period = 1s, .timeout = 5s};
constexpr Duration kCreationTimeout = 20s;
// Longer than the reservations of an initialization that has crashed.
constexpr Duration kConflictTimeout = 15s;
constexpr size_t kMaxReservedServerCount = 128;
constexpr size_t kMaxListedNameCount = 8;

bool has_cluster(const proto::ReserveInitRequest::Response& response) {
  return response.cluster().cluster_id() != 0 && !response.is_directory_lost();
}

Status check_majority(const std::set<Address>& addresses, const std::vector<Address>& answered_addresses,
                      std::string_view remedy) {
  std::set<Address> silent_addresses = addresses;
  for (const Address& address : answered_addresses) silent_addresses.erase(address);
  if (silent_addresses.empty() || 2 * silent_addresses.size() < addresses.size()) return absl::OkStatus();
  return absl::AbortedError(fmt::format("the servers at {} do not answer, and may have been initialized separately; {}",
                                        format_name_list(silent_addresses, kMaxListedNameCount), remedy));
}

// Reserves the reachable servers, then creates the directory on the first of them.
class InitAttempt {
 public:
  InitAttempt(Runtime& runtime, rpc::Endpoint& endpoint, consensus::GroupId lost_group_id)
      : runtime_(runtime),
        endpoint_(endpoint),
        lost_group_id_(to_number(lost_group_id)),
        attempt_id_(runtime.get_random().draw_id<uint64_t>()) {}

  // Fails with kAborted if another initialization is, or may be, in progress.
  Task<Result<InitResult>> run_attempt(const std::vector<Address>& join_addresses) {
    Status status = co_await reserve_servers(join_addresses);
    if (status.ok() && !existing_cluster_) status = co_await select_servers();
    // An answer can name further join addresses, which must be called before they count as silent.
    for (std::optional<size_t> join_count;
         status.ok() && !existing_cluster_ && join_count != server_join_addresses_.size();) {
      join_count = server_join_addresses_.size();
      known_addresses_.insert(server_join_addresses_.begin(), server_join_addresses_.end());
      status = co_await reserve_servers({known_addresses_.begin(), known_addresses_.end()});
    }
    // A name server may be slow, so it is asked only if the quorum depends on it.
    if (status.ok() && !has_cluster_id_ && !check_quorum(reserved_addresses_).ok()) co_await normalize_join_addresses();
    if (status.ok()) status = check_quorum(reserved_addresses_);
    if (status.ok() && !existing_cluster_) co_return co_await create_directory();

    proto::ReserveInitRequest release;
    release.set_attempt_id(attempt_id_);
    release.set_lost_group_id(lost_group_id_);
    release.set_is_release(true);
    co_await notify_reserved_servers(release);
    if (existing_cluster_) co_return InitResult{.cluster = *existing_cluster_};
    co_return status;
  }

 private:
  // Selects the founder, and a quorum that is the same on both sides of a partition.
  Task<Status> select_servers() {
    const auto founder = co_await endpoint_.call(reserved_addresses_.front(), proto::GetClusterRecordRequest());
    FEDPOOL_CO_RETURN_IF_ERROR(founder.status());
    founder_ = founder->server();
    known_addresses_.insert(founder_->address());
    auto records = co_await membership::FleetClient(runtime_, endpoint_, reserved_addresses_).list_servers();
    FEDPOOL_CO_RETURN_IF_ERROR(records.status());
    std::ranges::sort(*records, {}, [](const proto::ServerRecord& record) { return record.server().server_id(); });
    for (const proto::ServerRecord& record : *records) {
      listed_addresses_.push_back(record.server().address());
      if (quorum_addresses_.size() < kMaxReservedServerCount) quorum_addresses_.insert(record.server().address());
    }
    known_addresses_.insert(quorum_addresses_.begin(), quorum_addresses_.end());
    co_return absl::OkStatus();
  }

  // Spells each silent join address as gossip does, so that its server counts once.
  Task<> normalize_join_addresses() {
    const auto has_answered = [&](const Address& address) {
      return std::ranges::count(reserved_addresses_, address) > 0;
    };
    std::map<Address, std::set<Address>> spellings;  // By numeric address.
    for (const Address& address : server_join_addresses_) {
      if (has_answered(address) || quorum_addresses_.contains(address)) continue;
      for (const Address& numeric : co_await runtime_.get_network().list_numeric_addresses(address)) {
        spellings[numeric].insert(address);
      }
    }
    for (const Address& address : quorum_addresses_) {
      if (has_answered(address) || spellings.empty()) continue;
      for (const Address& numeric : co_await runtime_.get_network().list_numeric_addresses(address)) {
        for (const Address& spelling : spellings[numeric]) {
          server_join_addresses_.erase(spelling);
          server_join_addresses_.insert(address);
        }
      }
    }
  }

  // The conditions on join addresses cover a partition that is older than the gossip between its sides. The join
  // addresses of a cluster that has lost its directory may be retired.
  [[nodiscard]] Status check_quorum(std::vector<Address> answered_addresses) const {
    FEDPOOL_RETURN_IF_ERROR(check_majority(quorum_addresses_, answered_addresses, "start or remove them"));
    for (const Address& address : earlier_founders_) {
      FEDPOOL_RETURN_IF_ERROR(check_majority({address}, answered_addresses, "start or remove them"));
    }
    if (has_cluster_id_) return absl::OkStatus();
    constexpr std::string_view kJoinRemedy = "start them, or omit them from each --join";
    // A join address that has answered is left out, since it may be another spelling of a listed one.
    std::set<Address> all_addresses = server_join_addresses_;
    for (const Address& address : answered_addresses) all_addresses.erase(address);
    all_addresses.insert(quorum_addresses_.begin(), quorum_addresses_.end());
    FEDPOOL_RETURN_IF_ERROR(check_majority(all_addresses, answered_addresses, kJoinRemedy));
    answered_addresses.insert(answered_addresses.end(), listed_addresses_.begin(), listed_addresses_.end());
    return check_majority(server_join_addresses_, answered_addresses, kJoinRemedy);
  }

  Task<Status> reserve_servers(std::vector<Address> addresses) {
    proto::ReserveInitRequest request;
    request.set_attempt_id(attempt_id_);
    request.set_lost_group_id(lost_group_id_);
    if (founder_) *request.mutable_founder() = *founder_;
    const auto result = co_await rpc::gather_responses(runtime_, endpoint_, addresses, request,
                                                       founder_ ? kDurableCallOptions : kCallOptions, has_cluster);
    if (result.responses.empty()) co_return rpc::make_no_answer_error(addresses, result.last_error);
    Status status;
    reserved_addresses_.clear();
    for (const auto& [address, response] : result.responses) {
      if (has_cluster(response)) existing_cluster_ = response.cluster();
      if (response.reserved_attempt_id() != attempt_id_) {
        status = absl::AbortedError(fmt::format("another initialization is in progress at {}", address));
      }
      has_cluster_id_ |= response.cluster().cluster_id() != 0;
      server_join_addresses_.insert(response.join_addresses().begin(), response.join_addresses().end());
      earlier_founders_.insert(response.founder_addresses().begin(), response.founder_addresses().end());
      reserved_addresses_.push_back(address);
      known_addresses_.insert(address);
      for (const Address& peer_address : response.peer_addresses()) {
        if (known_addresses_.size() < kMaxReservedServerCount) known_addresses_.insert(peer_address);
      }
    }
    known_addresses_.insert(earlier_founders_.begin(), earlier_founders_.end());
    co_return status;
  }

  Task<Result<InitResult>> create_directory() {
    proto::CreateDirectoryRequest request;
    request.set_attempt_id(attempt_id_);
    request.set_lost_group_id(lost_group_id_);
    const auto response = co_await endpoint_.call(founder_->address(), request, kCreationTimeout);
    FEDPOOL_CO_RETURN_IF_ERROR(response.status());
    proto::AnnounceClusterRequest announcement;
    *announcement.mutable_cluster() = response->cluster();
    co_await notify_reserved_servers(announcement);
    co_return InitResult{.cluster = response->cluster(), .is_new = response->is_new()};
  }

  template <typename Request>
  Task<> notify_reserved_servers(const Request& request) {
    co_await rpc::gather_responses(runtime_, endpoint_, {known_addresses_.begin(), known_addresses_.end()}, request,
                                   kCallOptions, [](const auto& /*response*/) { return false; });
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  uint64_t lost_group_id_;
  uint64_t attempt_id_;
  std::optional<proto::ServerRef> founder_;
  std::set<Address> earlier_founders_;
  bool has_cluster_id_ = false;
  std::set<Address> server_join_addresses_;
  std::vector<Address> listed_addresses_;
  std::set<Address> quorum_addresses_;
  std::set<Address> known_addresses_;
  std::vector<Address> reserved_addresses_;
  std::optional<proto::ClusterRecord> existing_cluster_;
};

}  // namespace

Task<Result<InitResult>> initialize_cluster(Runtime& runtime, rpc::Endpoint& endpoint,
                                            std::vector<Address> join_addresses, consensus::GroupId lost_group_id) {
  // The join servers of a gateway may be retired.
  if (endpoint.get_known_servers() != nullptr) {
    const auto contact = co_await membership::FleetClient(runtime, endpoint, join_addresses).get_cluster_record();
    if (contact.ok() && contact->cluster().cluster_id() != 0) join_addresses = {contact->server().address()};
  }
  const TimePoint deadline = runtime.get_time() + kConflictTimeout;
  for (rpc::RetryPolicy retry(runtime, endpoint, rpc::Priority::kBackground);; co_await retry.wait()) {
    Result<InitResult> result = co_await InitAttempt(runtime, endpoint, lost_group_id).run_attempt(join_addresses);
    if (!absl::IsAborted(result.status()) || runtime.get_time() >= deadline) co_return result;
    FEDPOOL_COVER("directory.init_conflict");
  }
}

}  // namespace fedpool::directory
