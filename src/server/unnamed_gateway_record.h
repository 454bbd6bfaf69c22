#pragma once

#include <set>

#include "base/task_scope.h"
#include "rpc/cluster_secret.h"
#include "server/server.pb.h"
#include "store/metadata_store.h"

namespace fedpool::server {

// The keys that a gateway of version 0.3.0 may hold. An idle one sends nothing, so the record is durable.
class UnnamedGatewayRecord {
 public:
  // A disk that an earlier version has used may have served such a gateway with any key of `secret`.
  UnnamedGatewayRecord(store::MetadataStore& metadata, rpc::ClusterSecret secret, bool is_first_start);

  void add_key(uint32_t fingerprint);
  // False again after a rotation of the secret.
  [[nodiscard]] bool has_accepted_key() const;
  // `seen` has the hosts that this process knows. Call it periodically.
  void update_hosts(const proto::SetGatewayGenerationRequest::Response& seen);
  // See SetGatewayGenerationRequest.Response.idle_unnamed_hosts.
  [[nodiscard]] const std::set<std::string>& get_idle_hosts() const { return idle_hosts_; }

 private:
  [[nodiscard]] bool is_accepted(uint32_t fingerprint) const;
  Task<> save_keys();

  store::MetadataStore& metadata_;
  rpc::ClusterSecret secret_;
  proto::UnnamedGatewayKeys keys_;
  std::set<std::string> idle_hosts_;
  TaskScope commits_;
};

}  // namespace fedpool::server
