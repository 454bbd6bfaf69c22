#include "membership/removed_servers.h"

namespace fedpool::membership {

bool RemovedServers::raise_state(ServerId server_id, RemovalState state) {
  const RemovalState previous = get_state(server_id);
  if (state <= previous) return false;
  Bucket& bucket = buckets_[to_number(server_id) % kBucketCount];
  bucket.states[server_id] = state;
  const uint64_t increment = to_number(server_id) * (to_number(state) - to_number(previous));
  bucket.checksum += increment;
  checksum_ += increment;
  if (previous == RemovalState::kPresent) ++server_count_;
  return true;
}

RemovalState RemovedServers::get_state(ServerId server_id) const {
  const auto bucket = buckets_.find(to_number(server_id) % kBucketCount);
  if (bucket == buckets_.end()) return RemovalState::kPresent;
  const auto entry = bucket->second.states.find(server_id);
  return entry == bucket->second.states.end() ? RemovalState::kPresent : entry->second;
}

std::vector<ServerId> RemovedServers::list_unfenced_ids() const {
  std::vector<ServerId> server_ids;
  for (const auto& [index, bucket] : buckets_) {
    for (const auto& [server_id, state] : bucket.states) {
      if (state == RemovalState::kRemoved) server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

void RemovedServers::write_request(proto::GossipState& request) const {
  if (server_count_ < kBucketCount) return write_response({}, request);
  request.mutable_removed_bucket_checksums()->Resize(kBucketCount, 0);
  for (const auto& [index, bucket] : buckets_) request.set_removed_bucket_checksums(index, bucket.checksum);
}

void RemovedServers::write_response(const proto::GossipState& request, proto::GossipState& response,
                                    size_t first_index) const {
  const auto& checksums = request.removed_bucket_checksums();
  for (size_t offset = 0; offset < kBucketCount && response.removed_servers_size() < kPageServerCount; ++offset) {
    const auto position = buckets_.find((first_index + offset) % kBucketCount);
    if (position == buckets_.end()) continue;
    const auto& [index, bucket] = *position;
    if (checksums.size() == kBucketCount && checksums[index] == bucket.checksum) continue;
    for (const auto& [server_id, state] : bucket.states) {
      proto::GossipState::RemovedServer& entry = *response.add_removed_servers();
      entry.set_server_id(to_number(server_id));
      entry.set_is_unfenced(state != RemovalState::kFenced);
    }
  }
}

}  // namespace fedpool::membership
