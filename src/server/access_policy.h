#pragma once

#include <functional>

#include "rpc/endpoint_factory.h"

namespace fedpool::server {

// Limits gateways to block I/O and queries, refuses revoked ones, and logs every administrative request.
class ServerAccessPolicy final : public rpc::AccessPolicy {
 public:
  using GenerationLookup = std::function<uint32_t(const std::string& gateway_name)>;
  using PoolNameLookup = std::function<std::string(PoolId)>;
  // Called when a gateway asks for the cluster record.
  using ContactObserver = std::function<void(const rpc::Link&)>;

  ServerAccessPolicy(GenerationLookup get_generation, PoolNameLookup get_pool_name,
                     ContactObserver observe_contact = nullptr)
      : get_generation_(std::move(get_generation)),
        get_pool_name_(std::move(get_pool_name)),
        observe_contact_(std::move(observe_contact)) {}

  Status admit_peer(const rpc::PeerIdentity& peer) const override;
  Status admit_request(const rpc::LinkPtr& link, uint32_t method_id, ByteSpan body) const override;

 private:
  GenerationLookup get_generation_;
  PoolNameLookup get_pool_name_;
  ContactObserver observe_contact_;
};

}  // namespace fedpool::server
