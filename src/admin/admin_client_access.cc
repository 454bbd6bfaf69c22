// The operations on gateway credentials and on the cluster secret.

#include <fmt/format.h>

#include "admin/admin_client.h"
#include "base/name_list.h"
#include "membership/gateway_access.h"
#include "membership/server_record.h"
#include "rpc/gathered_call.h"
#include "runtime/parallel.h"
#include "server/server.pb.h"

namespace fedpool::admin {
namespace {

constexpr size_t kBroadcastWindowSize = 256;
constexpr Duration kVoterGracePeriod = 500ms;
constexpr size_t kMaxListedNameCount = 8;

}  // namespace

Task<Result<uint32_t>> AdminClient::get_gateway_generation(Address address, std::string gateway_name,
                                                           bool is_for_credential) {
  proto::SetGatewayGenerationRequest request;
  request.set_name(gateway_name);
  request.set_is_for_credential(is_for_credential);
  const auto response = co_await endpoint_.call(address, request, kServerTimeout);
  if (!response.ok()) co_return response.status();
  co_return response->generation();
}

Task<Status> AdminClient::publish_gateway_generation(proto::ClusterRecord cluster, std::string gateway_name,
                                                     uint32_t& generation) {
  proto::SetGatewayGenerationRequest request;
  request.set_name(gateway_name);
  request.set_generation(generation);
  std::vector<Address> addresses;
  std::ranges::transform(cluster.directory_voters(), std::back_inserter(addresses), &proto::ServerRef::address);
  const auto result = co_await rpc::gather_responses(runtime_, endpoint_, addresses, request,
                                                     {.grace_period = kVoterGracePeriod, .timeout = kServerTimeout},
                                                     [](const auto& /*response*/) { return false; });
  for (const auto& [address, response] : result.responses) generation = std::max(generation, response.generation());
  if (2 * result.responses.size() > addresses.size()) co_return absl::OkStatus();
  co_return (co_await broadcast_gateway_generation(gateway_name, generation)).status();
}

Task<Result<GatewayRevocation>> AdminClient::broadcast_gateway_generation(std::string gateway_name,
                                                                          uint32_t& generation) {
  const Result<std::vector<proto::ServerRecord>> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  proto::SetGatewayGenerationRequest request;
  request.set_name(gateway_name);
  request.set_generation(generation);
  GatewayRevocation result;
  co_await run_in_parallel(runtime_, servers->size(), kBroadcastWindowSize, [&](size_t index) -> Task<> {
    const proto::ServerRef& server = (*servers)[index].server();
    const auto response = co_await endpoint_.call(server.address(), request, kServerTimeout);
    if (response.ok()) {
      generation = std::max(generation, response->generation());
      result.closed_link_count += response->closed_link_count();
    } else {
      result.silent_servers.push_back(server.name());
    }
  });
  if (result.silent_servers.size() == servers->size())
    co_return absl::UnavailableError("no server confirmed the change");
  std::ranges::sort(result.silent_servers);
  co_return result;
}

Task<Result<GatewayCredential>> AdminClient::issue_gateway_credential(std::string gateway_name,
                                                                      rpc::ClusterSecret secret) {
  const auto contact = co_await fleet_.get_cluster_record();
  if (!contact.ok()) co_return contact.status();
  Result<uint32_t> generation =
      co_await get_gateway_generation(contact->server().address(), gateway_name, /*is_for_credential=*/true);
  if (!generation.ok()) co_return generation.status();
  // The first server may have missed a revocation.
  uint32_t highest_generation = 0;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await publish_gateway_generation(contact->cluster(), gateway_name, highest_generation));
  *generation = std::max(*generation, highest_generation);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  // A server admits a later generation than it knows, so the others may learn it from gossip. A revocation asks them
  // all.
  while (membership::is_revoked_generation(*generation)) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await publish_gateway_generation(contact->cluster(), gateway_name, ++*generation));
  }
  co_return GatewayCredential{rpc::make_gateway_credential(secret.get_primary_key(), {gateway_name, *generation})};
}

Task<Result<GatewayRevocation>> AdminClient::revoke_gateway(std::string gateway_name) {
  const auto contact = co_await fleet_.get_cluster_record();
  if (!contact.ok()) co_return contact.status();
  Result<uint32_t> generation =
      co_await get_gateway_generation(contact->server().address(), gateway_name, /*is_for_credential=*/false);
  if (!generation.ok()) co_return generation.status();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await caller_guard_.admit_change());
  // A second revocation suggests a credential that only a server outside the listing knows.
  const bool is_repeated = membership::is_revoked_generation(*generation);
  uint64_t closed_link_count = 0;
  // Repeats if the first server had missed a later credential, or if a silent server may know one.
  for (bool covers_silent_servers = false;;) {
    if (!membership::is_revoked_generation(*generation)) ++*generation;
    Result<GatewayRevocation> result = co_await broadcast_gateway_generation(gateway_name, *generation);
    if (!result.ok()) {
      // A gateway that revokes itself loses its links before the responses arrive.
      const Status refusal = (co_await fleet_.get_cluster_record()).status();
      co_return membership::is_revocation_error(refusal, gateway_name) ? GatewayRevocation() : result;
    }
    closed_link_count += result->closed_link_count;
    result->closed_link_count = closed_link_count;
    if ((is_repeated || !result->silent_servers.empty()) && !std::exchange(covers_silent_servers, true)) {
      *generation = membership::get_revocation_generation(*generation, runtime_.get_wall_time());
    } else if (membership::is_revoked_generation(*generation)) {
      co_return result;
    }
  }
}

Task<Status> AdminClient::check_secret_rollout(rpc::ClusterSecret secret) {
  const Result<std::vector<proto::ServerRecord>> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  const Result<std::vector<proto::RackSummary>> racks = co_await fleet_.list_gossiped_racks();
  if (!racks.ok()) co_return racks.status();
  for (const proto::RackSummary& rack : *racks) {
    const auto is_reached = [&](const proto::ServerRecord& record) {
      return record.server().rack() == rack.rack() && membership::is_alive(record);
    };
    if (membership::count_live_servers(rack) == 0 || std::ranges::any_of(*servers, is_reached)) continue;
    co_return absl::FailedPreconditionError(
        fmt::format("rack '{}' does not answer this host, but other servers report it as running; if it has just "
                    "stopped, repeat the command",
                    rack.rack()));
  }
  std::vector<uint32_t> expected_fingerprints;
  if (secret.get_keys().size() > 1)
    std::ranges::transform(secret.get_keys(), std::back_inserter(expected_fingerprints),
                           &rpc::SecretKey::get_fingerprint);
  std::set<std::string> outdated_servers;
  std::set<std::string> outdated_peers;
  for (const proto::ServerRecord& record : *servers) {
    const proto::ServerOffer& offer = record.offer();
    if (!membership::is_alive(record)) continue;
    if (!std::ranges::equal(offer.secret_fingerprints(), expected_fingerprints)) {
      outdated_servers.insert(record.server().name());
    }
    if (!offer.secondary_secret_peer().empty()) outdated_peers.insert(offer.secondary_secret_peer());
  }
  if (!outdated_servers.empty()) {
    co_return absl::FailedPreconditionError("these servers have not loaded the present secret file: " +
                                            format_name_list(outdated_servers, kMaxListedNameCount));
  }
  if (outdated_peers.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError("these peers still use the previous secret, or a credential from it: " +
                                          format_name_list(outdated_peers, kMaxListedNameCount));
}

}  // namespace fedpool::admin
