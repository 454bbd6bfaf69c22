#include "membership/removed_servers.h"

namespace fedpool::membership {

bool RemovedServers::insert(ServerId server_id) {
  Bucket& bucket = buckets_[to_number(server_id) % kBucketCount];
  if (!bucket.server_ids.insert(server_id).second) return false;
  bucket.checksum += to_number(server_id);
  checksum_ += to_number(server_id);
  ++server_count_;
  return true;
}

bool RemovedServers::contains(ServerId server_id) const {
  const auto bucket = buckets_.find(to_number(server_id) % kBucketCount);
  return bucket != buckets_.end() && bucket->second.server_ids.contains(server_id);
}

void RemovedServers::write_request(proto::GossipState& request) const {
  if (server_count_ < kBucketCount) return write_response({}, request);
  request.mutable_removed_bucket_checksums()->Resize(kBucketCount, 0);
  for (const auto& [index, bucket] : buckets_) request.set_removed_bucket_checksums(index, bucket.checksum);
}

void RemovedServers::write_response(const proto::GossipState& request, proto::GossipState& response) const {
  const auto& checksums = request.removed_bucket_checksums();
  for (const auto& [index, bucket] : buckets_) {
    if (checksums.size() == kBucketCount && checksums[index] == bucket.checksum) continue;
    for (const ServerId server_id : bucket.server_ids)
      response.add_removed_servers()->set_server_id(to_number(server_id));
  }
}

}  // namespace fedpool::membership
