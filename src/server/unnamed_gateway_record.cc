#include "server/unnamed_gateway_record.h"

#include <algorithm>

#include "base/log.h"

namespace fedpool::server {
namespace {

constexpr const char* kMetadataKey = "server/unnamed_gateway_keys";

}  // namespace

UnnamedGatewayRecord::UnnamedGatewayRecord(store::MetadataStore& metadata, rpc::ClusterSecret secret,
                                           bool is_first_start)
    : metadata_(metadata), secret_(std::move(secret)) {
  if (const std::optional<std::string> value = metadata_.get_metadata(kMetadataKey)) {
    keys_.ParseFromString(*value);
    idle_hosts_.insert(keys_.hosts().begin(), keys_.hosts().end());
    return;
  }
  if (!is_first_start) {
    for (const rpc::SecretKey& key : secret_.get_keys()) keys_.add_fingerprints(key.get_fingerprint());
  }
  commits_.spawn(save_keys());
}

void UnnamedGatewayRecord::add_key(uint32_t fingerprint) {
  if (std::ranges::count(keys_.fingerprints(), fingerprint) > 0 || !is_accepted(fingerprint)) return;
  keys_.add_fingerprints(fingerprint);
  commits_.spawn(save_keys());
}

void UnnamedGatewayRecord::update_hosts(const proto::SetGatewayGenerationRequest::Response& seen) {
  for (const std::string& host : seen.unnamed_gateway_hosts()) idle_hosts_.erase(host);
  if (!has_accepted_key()) idle_hosts_.clear();
  std::set<std::string> hosts = idle_hosts_;
  hosts.insert(seen.connected_unnamed_hosts().begin(), seen.connected_unnamed_hosts().end());
  if (std::ranges::equal(hosts, keys_.hosts())) return;
  keys_.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  commits_.spawn(save_keys());
}

bool UnnamedGatewayRecord::has_accepted_key() const {
  return std::ranges::any_of(keys_.fingerprints(), [this](uint32_t fingerprint) { return is_accepted(fingerprint); });
}

bool UnnamedGatewayRecord::is_accepted(uint32_t fingerprint) const {
  return std::ranges::count(secret_.get_keys(), fingerprint, &rpc::SecretKey::get_fingerprint) > 0;
}

Task<> UnnamedGatewayRecord::save_keys() {
  std::vector<store::MetadataChange> changes = {{kMetadataKey, keys_.SerializeAsString()}};
  const Status status = co_await metadata_.commit_metadata(std::move(changes));
  if (!status.ok()) log_warning("cannot save metadata key={}: {}", kMetadataKey, get_message(status));
}

}  // namespace fedpool::server
