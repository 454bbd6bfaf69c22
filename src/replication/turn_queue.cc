#include "replication/turn_queue.h"

#include <algorithm>

namespace fedpool::replication {
namespace {

// Covers a takeover by force.
constexpr Duration kMaxTurnDuration = 2s;

}  // namespace

void TurnQueue::renew_entry(uint64_t owner_id, TimePoint expiry_time, bool extends_turn) {
  const auto entry = std::ranges::find(entries_, owner_id, &Entry::owner_id);
  Entry& renewed = entry != entries_.end() ? *entry : entries_.emplace_back(Entry{owner_id});
  renewed.expiry_time = expiry_time;
  if (extends_turn) renewed.turn_end_time = std::max(renewed.turn_end_time, expiry_time);
}

void TurnQueue::remove_entry(uint64_t owner_id) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.owner_id == owner_id; });
}

bool TurnQueue::has_turn(uint64_t owner_id, TimePoint now) {
  std::erase_if(entries_, [&](const Entry& entry) { return std::min(entry.expiry_time, entry.turn_end_time) <= now; });
  if (entries_.empty()) return true;
  Entry& first = entries_.front();
  first.turn_end_time = std::min(first.turn_end_time, now + kMaxTurnDuration);
  return first.owner_id == owner_id;
}

}  // namespace fedpool::replication
