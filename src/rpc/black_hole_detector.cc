#include "rpc/black_hole_detector.h"

#include "base/log.h"
#include "base/test_hooks.h"

namespace fedpool::rpc {
namespace {

// Two timeouts within this interval indicate a black hole. It exceeds the retry interval of any large call.
constexpr Duration kMaxTimeoutInterval = 2min;
// After this time, a new link tries the path MTU again.
constexpr Duration kBlackHoleLifetime = 10min;

}  // namespace

void BlackHoleDetector::record_timeout(const Address& address, TimePoint now) {
  if (FEDPOOL_PLANTED_BUG("ignore_black_hole")) return;
  std::erase_if(paths_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  const auto [entry, is_first] = paths_.try_emplace(address, SegmentSize::kPathMtu, now + kMaxTimeoutInterval);
  if (is_first || entry->second.segment_size == SegmentSize::kSmall) return;
  entry->second = {SegmentSize::kSmall, now + kBlackHoleLifetime};
  log_warning("links to {} connect and then time out; using TCP segments of {} bytes. Check the MTU of that path",
              address, kSmallSegmentBytes);
}

void BlackHoleDetector::record_other_failure(const Address& address) {
  const auto entry = paths_.find(address);
  if (entry != paths_.end() && entry->second.segment_size == SegmentSize::kPathMtu) paths_.erase(entry);
}

SegmentSize BlackHoleDetector::get_segment_size(const Address& address, TimePoint now) const {
  const auto entry = paths_.find(address);
  return entry != paths_.end() && now < entry->second.expiry_time ? entry->second.segment_size : SegmentSize::kPathMtu;
}

}  // namespace fedpool::rpc
