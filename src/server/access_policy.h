#pragma once

#include <functional>
#include <map>
#include <vector>

#include "rpc/endpoint_factory.h"

namespace fedpool::server {

// Limits gateways to block I/O and queries, refuses revoked ones, and logs every administrative request.
class ServerAccessPolicy final : public rpc::AccessPolicy {
 public:
  using GenerationLookup = std::function<uint32_t(const std::string& gateway_name)>;
  using PoolNameLookup = std::function<std::string(PoolId)>;

  ServerAccessPolicy(GenerationLookup get_generation, PoolNameLookup get_pool_name)
      : get_generation_(std::move(get_generation)), get_pool_name_(std::move(get_pool_name)) {}

  Status admit_peer(const rpc::PeerIdentity& peer) const override;
  Status admit_request(const rpc::LinkPtr& link, uint32_t method_id, ByteSpan body) const override;

  // The hosts where `name` may mean a gateway that declares no name, as one of version 0.3.0 does. No revocation
  // applies to it. For a known name, that is at most its own host, while such a gateway is connected from there.
  [[nodiscard]] std::vector<std::string> get_unnamed_gateway_hosts(const std::string& name) const;
  [[nodiscard]] bool is_gateway_known(const std::string& name) const { return hosts_by_name_.contains(name); }

 private:
  void record_gateway_host(const rpc::LinkPtr& link) const;

  GenerationLookup get_generation_;
  PoolNameLookup get_pool_name_;
  mutable std::map<std::string, std::weak_ptr<rpc::Link>> unnamed_links_by_host_;
  mutable std::map<std::string, std::string> hosts_by_name_;
};

}  // namespace fedpool::server
