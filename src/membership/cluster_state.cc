#include "membership/cluster_state.h"

#include <fmt/core.h>

#include <algorithm>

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
         (peer.forgotten_checksum() != 0 && peer.forgotten_checksum() != removed_.get_checksum());
}

bool ClusterState::merge_record(const proto::ClusterRecord& record) {
  if (!is_newer(record.cluster_id(), record.version())) return false;
  record_ = record;
  return true;
}

void ClusterState::write_header(proto::GossipState& state) const {
  state.set_cluster_id(record_.cluster_id());
  state.set_cluster_version(record_.version());
  state.set_forgotten_checksum(removed_.get_checksum());
}

void ClusterState::write_content(proto::GossipState& state) const { *state.mutable_cluster() = record_; }

}  // namespace fedpool::membership
