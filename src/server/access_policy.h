#pragma once

#include <functional>
#include <map>
#include <vector>

#include "rpc/endpoint_factory.h"
#include "server/server.pb.h"

namespace fedpool::server {

// Limits gateways to block I/O and queries, refuses revoked ones, and logs every administrative request.
class ServerAccessPolicy final : public rpc::AccessPolicy {
 public:
  using GenerationLookup = std::function<uint32_t(const std::string& gateway_name)>;
  using PoolNameLookup = std::function<std::string(PoolId)>;
  using UnnamedGatewayListener = std::function<void(uint32_t key_fingerprint)>;

  ServerAccessPolicy(GenerationLookup get_generation, PoolNameLookup get_pool_name,
                     UnnamedGatewayListener handle_unnamed_gateway)
      : get_generation_(std::move(get_generation)),
        get_pool_name_(std::move(get_pool_name)),
        handle_unnamed_gateway_(std::move(handle_unnamed_gateway)) {}

  Status admit_peer(const rpc::PeerIdentity& peer) const override;
  Status admit_request(const rpc::LinkPtr& link, uint32_t method_id, ByteSpan body) const override;

  // Adds the hosts of the gateway `name` and of the gateways without a name, to which no revocation applies.
  void add_gateway_hosts(const std::string& name, proto::SetGatewayGenerationRequest::Response& response) const;

 private:
  void record_gateway_host(const rpc::LinkPtr& link, bool is_io_request) const;

  GenerationLookup get_generation_;
  PoolNameLookup get_pool_name_;
  UnnamedGatewayListener handle_unnamed_gateway_;
  mutable std::map<std::string, std::weak_ptr<rpc::Link>> unnamed_links_by_host_;
  mutable std::map<std::string, std::string> hosts_by_name_;
};

}  // namespace fedpool::server
