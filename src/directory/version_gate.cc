#include "directory/version_gate.h"

#include "base/log.h"
#include "membership/fleet_client.h"
#include "runtime/condition.h"

namespace fedpool::directory {
namespace {

constexpr Duration kCheckInterval = 2s;

// Returns 0 if `servers` is empty.
uint32_t find_common_version(std::span<const proto::ServerRecord> servers) {
  const auto get_version = [](const proto::ServerRecord& record) { return record.offer().max_protocol_version(); };
  return servers.empty() ? 0 : get_version(*std::ranges::min_element(servers, {}, get_version));
}

}  // namespace

void raise_protocol_version(membership::Membership& membership, std::span<const proto::ServerRecord> servers) {
  proto::ClusterRecord record = membership.get_cluster_record();
  const uint32_t version = find_common_version(servers);
  if (version <= record.protocol_version()) return;
  log_info("every server supports protocol_version={}", version);
  record.set_protocol_version(version);
  membership.publish_cluster_record(record).IgnoreError();  // It fails only for the record of another cluster.
}

Task<> follow_server_versions(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                              Address local_address) {
  membership::FleetClient fleet(runtime, endpoint, {std::move(local_address)});
  while (true) {
    co_await sleep_for(runtime, membership.get_fleet_size().scale_period(kCheckInterval));
    if (find_common_version(membership.list_known_servers()) <= membership.get_cluster_record().protocol_version()) {
      continue;
    }
    if (const auto servers = co_await fleet.list_servers(); servers.ok()) raise_protocol_version(membership, *servers);
  }
}

}  // namespace fedpool::directory
