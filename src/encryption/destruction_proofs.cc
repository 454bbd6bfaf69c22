#include "encryption/destruction_proofs.h"

#include <fmt/core.h>

#include <ranges>
#include <set>

#include "directory/directory.pb.h"
#include "pool/keys.pb.h"
#include "replication/quorum.h"
#include "rpc/gathered_call.h"

namespace fedpool::encryption {
namespace {

// Sends `request` to each voter of the directory. Fails if none answers.
template <typename Request, typename Answers = std::vector<std::pair<Address, typename Request::Response>>>
Task<Result<Answers>> call_voters(Runtime& runtime, rpc::Endpoint& endpoint, proto::ClusterRecord cluster,
                                  Request request) {
  std::vector<Address> addresses;
  for (const proto::ServerRef& voter : cluster.directory_voters()) addresses.push_back(voter.address());
  auto answers = co_await rpc::gather_responses(runtime, endpoint, std::move(addresses), std::move(request),
                                                {.grace_period = rpc::kCallTimeout, .timeout = rpc::kCallTimeout},
                                                [](const auto& /*response*/) { return false; });
  if (!answers.responses.empty()) co_return std::move(answers.responses);
  co_return absl::UnavailableError("no voter of the directory answers: " + get_message(answers.last_error));
}

}  // namespace

Task<Status> confirm_pool_tombstone(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                                    PoolId pool_id) {
  const auto record = co_await fleet.get_cluster_record();
  FEDPOOL_CO_RETURN_IF_ERROR(record.status());
  const Result<std::vector<proto::RackSummary>> summaries = co_await fleet.list_gossiped_racks();
  FEDPOOL_CO_RETURN_IF_ERROR(summaries.status());
  proto::FindPoolRequest request;
  request.set_pool_id(to_number(pool_id));
  request.set_is_stale_allowed(true);
  const auto answers = co_await call_voters(runtime, endpoint, record->cluster(), request);
  FEDPOOL_CO_RETURN_IF_ERROR(answers.status());

  std::set<std::string> racks;  // Those that may hold a copy.
  std::set<std::string> storing_racks;
  for (const proto::RackSummary& summary : *summaries) {
    if (summary.up_count() + summary.draining_count() + summary.down_count() > 0) racks.insert(summary.rack());
  }
  for (const proto::ServerRef& voter : record->cluster().directory_voters()) {
    racks.insert(voter.rack());
    for (const proto::FindPoolRequest::Response& answer : *answers | std::views::values) {
      if (answer.is_deleted() && answer.progress().server_id() == voter.server_id()) storing_racks.insert(voter.rack());
    }
  }
  const size_t required_count = std::min(racks.size(), replication::kMaxCopies);
  if (storing_racks.size() >= required_count) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      fmt::format("only {} of {} racks have stored the deletion of its pool; restart or remove the silent servers",
                  storing_racks.size(), required_count));
}

Task<Status> check_key_ownership(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet) {
  const auto record = co_await fleet.get_cluster_record();
  FEDPOOL_CO_RETURN_IF_ERROR(record.status());
  const auto answers = co_await call_voters(runtime, endpoint, record->cluster(), proto::GetKeyOwnershipRequest());
  FEDPOOL_CO_RETURN_IF_ERROR(answers.status());
  if (std::ranges::any_of(*answers | std::views::values, &proto::GetKeyOwnershipRequest::Response::is_owner))
    co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      "this cluster may be a restored copy, whose original needs the key; if no other cluster uses the key service, "
      "run `fedpool key adopt`");
}

Task<Status> claim_key_ownership(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet) {
  const auto record = co_await fleet.get_cluster_record();
  FEDPOOL_CO_RETURN_IF_ERROR(record.status());
  co_return (co_await call_voters(runtime, endpoint, record->cluster(), proto::ClaimKeyOwnershipRequest())).status();
}

}  // namespace fedpool::encryption
