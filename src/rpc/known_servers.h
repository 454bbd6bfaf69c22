#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "runtime/network.h"

namespace fedpool::rpc {

// The servers that any thread of a long-running client has seen last, and their protocol version. They replace join
// addresses that have left the cluster. Thread-safe.
class KnownServers {
 public:
  static constexpr size_t kMaxAddressCount = 64;

  void add_address(const Address& address) {
    const std::scoped_lock lock(mutex_);
    std::erase(addresses_, address);
    if (addresses_.size() == kMaxAddressCount) addresses_.pop_back();
    addresses_.insert(addresses_.begin(), address);
  }

  // Appends those that `addresses` lacks, the last seen one first.
  void append_addresses(std::vector<Address>& addresses) const {
    const std::scoped_lock lock(mutex_);
    for (const Address& address : addresses_) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }

  // Records a ClusterRecord.protocol_version, and returns the highest one that any thread has recorded.
  uint32_t merge_protocol_version(uint32_t version) {
    const std::scoped_lock lock(mutex_);
    protocol_version_ = std::max(protocol_version_, version);
    return protocol_version_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Address> addresses_;
  uint32_t protocol_version_ = 0;
};

}  // namespace fedpool::rpc
