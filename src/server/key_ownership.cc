#include "server/key_ownership.h"

#include <ranges>

#include "pool/keys.pb.h"
#include "rpc/gathered_call.h"
#include "rpc/method_set.h"

namespace fedpool::server {
namespace {

// The value is the host_record_id in decimal for an owner, and otherwise empty.
constexpr const char* kOwnerKey = "server/key_owner";
constexpr Duration kPollInterval = 1s;

}  // namespace

KeyOwnership::KeyOwnership(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                           store::MetadataStore& metadata, Options options)
    : runtime_(runtime), endpoint_(endpoint), membership_(membership), metadata_(metadata), options_(options) {
  const std::optional<std::string> stored = metadata.get_metadata(kOwnerKey);
  is_owner_ = stored ? *stored == std::to_string(options.host_record_id) : options.is_initial_owner;
  registrations_.push_back(endpoint.serve<proto::GetKeyOwnershipRequest>(
      [this](proto::GetKeyOwnershipRequest /*request*/) -> rpc::ResponseTask<proto::GetKeyOwnershipRequest> {
        proto::GetKeyOwnershipRequest::Response response;
        response.set_is_owner(is_owner_);
        co_return response;
      }));
  registrations_.push_back(endpoint.serve<proto::ClaimKeyOwnershipRequest>(
      [this](proto::ClaimKeyOwnershipRequest /*request*/) -> rpc::ResponseTask<proto::ClaimKeyOwnershipRequest> {
        FEDPOOL_CO_RETURN_IF_ERROR(co_await claim_ownership());
        co_return proto::ClaimKeyOwnershipRequest::Response();
      }));
  tasks_.spawn(follow_voters());
}

Task<Status> KeyOwnership::claim_ownership() {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await save_verdict(true));
  is_owner_ = true;
  co_return absl::OkStatus();
}

Task<Status> KeyOwnership::save_verdict(bool is_owner) {
  std::vector<store::MetadataChange> changes = {{kOwnerKey, is_owner ? std::to_string(options_.host_record_id) : ""}};
  co_return co_await metadata_.commit_metadata(std::move(changes));
}

Task<> KeyOwnership::follow_voters() {
  // Only the first start on a host shows that the host record is missing.
  while (!metadata_.get_metadata(kOwnerKey) && !(co_await save_verdict(is_owner_)).ok()) {
    co_await sleep_for(runtime_, kPollInterval);
  }
  while (!is_owner_) {
    co_await sleep_until(runtime_, runtime_.get_next_tick(kPollInterval));
    const auto& voters = membership_.get_cluster_record().directory_voters();
    if (std::ranges::count(voters, to_number(options_.server_id), &proto::ServerRef::server_id) == 0) continue;
    std::vector<Address> addresses;
    for (const proto::ServerRef& voter : voters) addresses.push_back(voter.address());
    const auto is_owner = [](const auto& response) { return response.is_owner(); };
    const auto answers =
        co_await rpc::gather_responses(runtime_, endpoint_, std::move(addresses), proto::GetKeyOwnershipRequest(),
                                       {.grace_period = rpc::kCallTimeout, .timeout = rpc::kCallTimeout}, is_owner);
    if (std::ranges::any_of(answers.responses | std::views::values, is_owner))
      (co_await claim_ownership()).IgnoreError();  // The next poll repeats it.
  }
}

}  // namespace fedpool::server
