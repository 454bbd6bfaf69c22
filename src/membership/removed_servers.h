#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <vector>

#include "base/ids.h"
#include "membership/gossip.pb.h"

namespace fedpool::membership {

// Only ever increases for a server. See Membership::is_removed() and Membership::is_fenced().
enum class RemovalState : uint8_t { kPresent, kRemoved, kFenced };

// Every server that was ever removed. The set is divided into buckets by identifier, so that a further removal
// transfers and saves only a small part of it.
class RemovedServers {
 public:
  static constexpr size_t kBucketCount = 256;
  // A response takes no further bucket once it has this many servers, so that merging it is a short step.
  static constexpr int kPageServerCount = 2048;

  struct Bucket {
    boost::container::flat_map<ServerId, RemovalState> states;
    uint64_t checksum = 0;
  };

  // Returns whether `state` is higher than the previous one.
  bool raise_state(ServerId server_id, RemovalState state);

  [[nodiscard]] RemovalState get_state(ServerId server_id) const;
  [[nodiscard]] std::vector<ServerId> list_unfenced_ids() const;
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }
  // Omits empty buckets.
  [[nodiscard]] const std::map<size_t, Bucket>& get_buckets() const { return buckets_; }

  // Adds the servers to `request` or, if that is shorter, the checksums of the buckets.
  void write_request(proto::GossipState& request) const;
  // Adds one page of the buckets for which `request` has no matching checksum, from `first_index` on and wrapping
  // around. Vary that index, because a bucket also differs if only the caller has some server.
  void write_response(const proto::GossipState& request, proto::GossipState& response, size_t first_index = 0) const;

 private:
  std::map<size_t, Bucket> buckets_;
  size_t server_count_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace fedpool::membership
