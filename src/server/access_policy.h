#pragma once

#include <functional>
#include <set>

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
  Status admit_request(const rpc::Link& link, uint32_t method_id, ByteSpan body) const override;

  // The hosts whose latest gateway has declared no name, as one of version 0.3.0 does. No revocation applies to it.
  [[nodiscard]] const std::set<std::string>& get_unnamed_gateway_hosts() const { return unnamed_gateway_hosts_; }

 private:
  void record_gateway_host(const rpc::Link& link) const;

  GenerationLookup get_generation_;
  PoolNameLookup get_pool_name_;
  mutable std::set<std::string> unnamed_gateway_hosts_;
};

}  // namespace fedpool::server
