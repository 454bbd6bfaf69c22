// The operations on gateway credentials and on the cluster secret.

#include <fmt/format.h>

#include "admin/admin_client.h"
#include "base/name_list.h"
#include "membership/gateway_access.h"
#include "membership/server_record.h"
#include "runtime/parallel.h"
#include "server/server.pb.h"

namespace fedpool::admin {
namespace {

constexpr size_t kBroadcastWindowSize = 256;
constexpr size_t kMaxListedNameCount = 8;

}  // namespace

Task<Result<uint32_t>> AdminClient::get_gateway_generation(std::string gateway_name, bool is_for_credential) {
  const auto contact = co_await fleet_.get_cluster_record();
  if (!contact.ok()) co_return contact.status();
  proto::SetGatewayGenerationRequest request;
  request.set_name(gateway_name);
  request.set_is_for_credential(is_for_credential);
  const auto response = co_await endpoint_.call(contact->server().address(), request, kServerTimeout);
  if (!response.ok()) co_return response.status();
  co_return response->generation();
}

Task<Result<GatewayRevocation>> AdminClient::broadcast_gateway_generation(std::string gateway_name,
                                                                          uint32_t& generation) {
  const Result<std::vector<proto::ServerRecord>> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  proto::SetGatewayGenerationRequest request;
  request.set_name(gateway_name);
  request.set_generation(generation);
  GatewayRevocation result;
  std::set<std::string> named_hosts;
  std::set<std::string> connected_hosts;
  std::set<std::string> idle_hosts;
  Status status;
  co_await run_in_parallel(runtime_, servers->size(), kBroadcastWindowSize, [&](size_t index) -> Task<> {
    const proto::ServerRef& server = (*servers)[index].server();
    const auto response = co_await endpoint_.call(server.address(), request, kServerTimeout);
    if (response.ok()) {
      generation = std::max(generation, response->generation());
      result.closed_link_count += response->closed_link_count();
      result.may_be_unnamed |= response->may_have_unnamed_gateway();
      if (!response->gateway_host().empty()) named_hosts.insert(response->gateway_host());
      connected_hosts.insert(response->connected_unnamed_hosts().begin(), response->connected_unnamed_hosts().end());
      idle_hosts.insert(response->idle_unnamed_hosts().begin(), response->idle_unnamed_hosts().end());
      result.unnamed_gateway_hosts.insert(response->unnamed_gateway_hosts().begin(),
                                          response->unnamed_gateway_hosts().end());
    } else if (absl::IsUnimplemented(response.status())) {
      status = absl::FailedPreconditionError(fmt::format("server '{}' must be upgraded first", server.name()));
    } else {
      result.silent_servers.push_back(server.name());
    }
  });
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  if (result.silent_servers.size() == servers->size())
    co_return absl::UnavailableError("no server confirmed the change");
  if (!named_hosts.empty() || result.closed_link_count > 0) {
    result.may_be_unnamed =
        std::ranges::any_of(named_hosts, [&](const std::string& host) { return idle_hosts.contains(host); });
    std::erase_if(result.unnamed_gateway_hosts, [&](const std::string& host) {
      return !named_hosts.contains(host) || !connected_hosts.contains(host);
    });
  }
  std::ranges::sort(result.silent_servers);
  co_return result;
}

Task<Result<GatewayCredential>> AdminClient::issue_gateway_credential(std::string gateway_name,
                                                                      rpc::ClusterSecret secret) {
  Result<uint32_t> generation = co_await get_gateway_generation(gateway_name, /*is_for_credential=*/true);
  if (!generation.ok()) co_return generation.status();
  // The first server may have missed a revocation. The answers count even if a server of version 0.3.0 gives none.
  uint32_t highest_generation = 0;
  (co_await broadcast_gateway_generation(gateway_name, highest_generation)).IgnoreError();
  *generation = std::max(*generation, highest_generation);
  while (membership::is_revoked_generation(*generation)) {
    FEDPOOL_CO_RETURN_IF_ERROR((co_await broadcast_gateway_generation(gateway_name, ++*generation)).status());
  }
  co_return GatewayCredential{rpc::make_gateway_credential(secret.get_primary_key(), {gateway_name, *generation})};
}

Task<Result<GatewayRevocation>> AdminClient::revoke_gateway(std::string gateway_name) {
  Result<uint32_t> generation = co_await get_gateway_generation(gateway_name, /*is_for_credential=*/false);
  if (!generation.ok()) co_return generation.status();
  // A second revocation suggests a credential that only a server outside the listing knows.
  const bool is_repeated = membership::is_revoked_generation(*generation);
  uint64_t closed_link_count = 0;
  bool is_effective = false;
  // Repeats if the first server had missed a later credential, or if a silent server may know one.
  for (bool covers_silent_servers = false;;) {
    if (!membership::is_revoked_generation(*generation)) ++*generation;
    Result<GatewayRevocation> result = co_await broadcast_gateway_generation(gateway_name, *generation);
    if (!result.ok()) {
      // A gateway that revokes itself loses its links before the responses arrive.
      const std::string refusal = get_message((co_await fleet_.get_cluster_record()).status());
      co_return refusal.find(membership::describe_revocation(gateway_name)) != std::string::npos ? GatewayRevocation()
                                                                                                 : result;
    }
    closed_link_count += result->closed_link_count;
    result->closed_link_count = closed_link_count;
    is_effective =
        (result->unnamed_gateway_hosts.empty() && !result->may_be_unnamed) || (is_effective && closed_link_count > 0);
    if ((is_repeated || !result->silent_servers.empty()) && !std::exchange(covers_silent_servers, true)) {
      *generation = membership::get_revocation_generation(*generation, runtime_.get_wall_time());
    } else if (membership::is_revoked_generation(*generation)) {
      if (is_effective) co_return result;
      if (result->unnamed_gateway_hosts.empty()) {
        co_return absl::FailedPreconditionError(
            fmt::format("the name '{}' is revoked, but that host may run an idle gateway of version 0.3.0; stop the "
                        "host, or run `fedpool secret rotate`, which cuts off all of those",
                        gateway_name));
      }
      co_return absl::FailedPreconditionError(
          fmt::format("the name '{}' is revoked, but that does not cut off the gateways of version 0.3.0 at {}; stop "
                      "or upgrade them",
                      gateway_name, format_name_list(result->unnamed_gateway_hosts, kMaxListedNameCount)));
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
  if (secret.get_keys().size() == 1) {
    // Version 0.3.0 cannot read a secret file with two keys, and does not serve this query either.
    uint32_t generation = 0;
    FEDPOOL_CO_RETURN_IF_ERROR((co_await broadcast_gateway_generation("any", generation)).status());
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
