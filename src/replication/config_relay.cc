#include "replication/config_relay.h"

#include <algorithm>

#include "replication/member.h"
#include "replication/member_calls.h"
#include "replication/replication.pb.h"
#include "rpc/cluster_secret.h"

namespace fedpool::replication {
namespace {

constexpr size_t kSignatureBytes = 16;

std::string compute_signature(const rpc::SecretKey& key, const proto::ShardConfig& unsigned_config) {
  const rpc::SecretKey::Mac mac = key.compute_mac("shard config", {to_bytes(unsigned_config.SerializeAsString())});
  return {mac.begin(), mac.begin() + kSignatureBytes};
}

}  // namespace

void sign_config(const rpc::Endpoint& endpoint, proto::ShardConfig& config) {
  config.clear_signature();
  if (const auto keys = endpoint.get_keys(); !keys.empty())
    config.set_signature(compute_signature(keys.front(), config));
}

Task<> apply_relayed_config(Member& member, proto::ShardConfig config) {
  const auto is_known = [&] { return config.number() <= member.get_config_number(); };
  if (is_known() || PoolId{config.pool_id()} != member.get_pool_id() || !validate_config(config).ok()) co_return;
  const ShardQuorum quorum(config);
  // The member could not act under this config. After the restore of a whole cluster, it is one from after the backup,
  // and would outrank those of the manager.
  const std::optional<size_t> own_index = quorum.find_member(member.get_grant_id());
  const auto& fences = member.get_context().fences;
  if (own_index && fences && fences->may_be_clone_of(*quorum.get_members()[*own_index])) co_return;
  rpc::Endpoint& endpoint = member.get_context().endpoint;
  const std::string signature = std::exchange(*config.mutable_signature(), "");
  const auto is_signing_key = [&](const rpc::SecretKey& key) {
    return rpc::is_same_mac(to_bytes(compute_signature(key, config)), to_bytes(signature));
  };
  if (std::ranges::any_of(endpoint.get_keys(), is_signing_key)) co_return member.apply_config(config);

  const MemberSet peers = quorum.select_members(
      [&](const proto::ShardMember& peer) { return GrantId{peer.grant_id()} != member.get_grant_id(); });
  MemberCalls calls(member.get_context().runtime, peers, [&](size_t index) -> Task<> {
    const proto::ShardMember& peer = *quorum.get_members()[index];
    proto::ExchangeConfigRequest request;
    request.set_grant_id(peer.grant_id());
    const auto response = co_await endpoint.call(peer.server().address(), request);
    if (response.ok()) member.apply_config(response->newer_config());
  });
  co_await calls.wait_until(is_known);
}

}  // namespace fedpool::replication
