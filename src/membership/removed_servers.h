#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "base/ids.h"
#include "membership/gossip.pb.h"

namespace fedpool::membership {

// Every server that was ever removed. The set is divided into buckets by identifier, so that a further removal
// transfers and saves only a small part of it.
class RemovedServers {
 public:
  static constexpr size_t kBucketCount = 256;

  struct Bucket {
    boost::container::flat_set<ServerId> server_ids;
    uint64_t checksum = 0;
  };

  // Returns whether `server_id` is new.
  bool insert(ServerId server_id);
  [[nodiscard]] bool contains(ServerId server_id) const;
  [[nodiscard]] size_t get_server_count() const { return server_count_; }
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }
  // Omits empty buckets.
  [[nodiscard]] const std::map<size_t, Bucket>& get_buckets() const { return buckets_; }

  // Adds the servers to `request` or, if that is shorter, the checksums of the buckets.
  void write_request(proto::GossipState& request) const;
  // Adds the buckets for which `request` has no matching checksum.
  void write_response(const proto::GossipState& request, proto::GossipState& response) const;

 private:
  std::map<size_t, Bucket> buckets_;
  size_t server_count_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace fedpool::membership
