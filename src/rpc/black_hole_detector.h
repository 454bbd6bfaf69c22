#pragma once

#include <map>

#include "runtime/network.h"

namespace fedpool::rpc {

// Finds the paths that drop large packets without an ICMP error (RFC 2923, section 2.1). On such a path every handshake
// succeeds, and the link times out at its first large frame. A paused or partitioned peer ends only one link that way,
// because the next handshake fails or is slow.
class BlackHoleDetector {
 public:
  // Records that an established link to `address` has timed out.
  void record_timeout(const Address& address, TimePoint now);
  // Records that a link to `address` has failed in another way or had a slow handshake, which shows another cause of
  // its earlier timeout.
  void record_other_failure(const Address& address);
  // Returns the segment size for a new link to `address`.
  [[nodiscard]] SegmentSize get_segment_size(const Address& address, TimePoint now) const;

 private:
  struct Path {
    SegmentSize segment_size = SegmentSize::kPathMtu;
    TimePoint expiry_time;
  };

  std::map<Address, Path> paths_;
};

}  // namespace fedpool::rpc
