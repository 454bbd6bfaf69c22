#include "membership/cluster_state.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"

namespace fedpool::membership {

bool ClusterState::is_newer(uint64_t cluster_id, uint64_t version) const {
  if (record_.cluster_id() == 0) return cluster_id != 0;
  return cluster_id == record_.cluster_id() && version > record_.version();
}

Status ClusterState::check_cluster_id(uint64_t cluster_id) const {
  if (cluster_id == 0 || record_.cluster_id() == 0 || cluster_id == record_.cluster_id()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("cluster_id={:016x} differs from this server's cluster_id={:016x}",
                                                   cluster_id, record_.cluster_id()));
}

bool ClusterState::is_behind(const proto::GossipState& peer) const {
  return is_newer(peer.cluster_id(), peer.cluster_version()) ||
         peer.cluster_protocol_version() > record_.protocol_version() ||
         (peer.removed_checksum() != 0 && peer.removed_checksum() != removed_.get_checksum()) ||
         (peer.gateway_checksum() != 0 && peer.gateway_checksum() != gateway_checksum_) ||
         (peer.maintenance_checksum() != 0 && peer.maintenance_checksum() != maintenance_.get_checksum());
}

bool ClusterState::merge_record(const proto::ClusterRecord& record) {
  if (record.cluster_id() == 0 || !check_cluster_id(record.cluster_id()).ok()) return false;
  const uint32_t previous_protocol_version = record_.protocol_version();
  const bool is_replaced = is_newer(record.cluster_id(), record.version());
  if (is_replaced) record_ = record;
  record_.set_protocol_version(std::max(previous_protocol_version, record.protocol_version()));
  return is_replaced || record_.protocol_version() != previous_protocol_version;
}

uint32_t ClusterState::get_gateway_generation(const std::string& name) const {
  const auto entry = gateway_generations_.find(name);
  return entry == gateway_generations_.end() ? 0 : entry->second;
}

bool ClusterState::raise_gateway_generation(const std::string& name, uint32_t generation) {
  const uint32_t previous = get_gateway_generation(name);
  if (generation <= previous) return false;
  gateway_generations_[name] = generation;
  gateway_checksum_ += (generation - previous) * (compute_crc32c(to_bytes(name)) | 1);
  return true;
}

void ClusterState::write_header(proto::GossipState& state) const {
  state.set_cluster_id(record_.cluster_id());
  state.set_cluster_version(record_.version());
  state.set_cluster_protocol_version(record_.protocol_version());
  state.set_removed_checksum(removed_.get_checksum());
  state.set_gateway_checksum(gateway_checksum_);
  state.set_maintenance_checksum(maintenance_.get_checksum());
}

void ClusterState::write_content(proto::GossipState& state) const {
  *state.mutable_cluster() = record_;
  maintenance_.write_windows(state);
  for (const auto& [name, generation] : gateway_generations_) {
    proto::GossipState::GatewayGeneration& entry = *state.add_gateways();
    entry.set_name(name);
    entry.set_generation(generation);
  }
}

}  // namespace fedpool::membership
