#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace fedpool::membership {

// The servers whose changed records are still to be piggybacked on datagrams. When it is full, the entry with the
// fewest remaining transmissions is dropped; the Synchronizer repairs what that loses.
class UpdateQueue {
 public:
  void push(ServerId server_id, int transmission_count) {
    const auto entry = std::ranges::find(entries_, server_id, &Entry::server_id);
    if (entry != entries_.end()) {
      transmission_count = std::max(transmission_count, entry->remaining_count);
      entries_.erase(entry);
    }
    const auto position =
        std::ranges::lower_bound(entries_, transmission_count, std::greater(), &Entry::remaining_count);
    entries_.insert(position, {server_id, transmission_count});
    if (entries_.size() > kCapacity) entries_.pop_back();
  }

  // Calls `transmit(server_id)`, most remaining transmissions first, until it returns false.
  template <typename Function>
  void transmit_updates(Function transmit) {
    for (Entry& entry : entries_) {
      if (!transmit(entry.server_id)) break;
      --entry.remaining_count;
    }
    std::erase_if(entries_, [](const Entry& entry) { return entry.remaining_count == 0; });
    std::ranges::sort(entries_, std::greater(), &Entry::remaining_count);
  }

 private:
  struct Entry {
    ServerId server_id;
    int remaining_count;
  };

  static constexpr size_t kCapacity = 64;

  std::vector<Entry> entries_;  // Sorted by decreasing remaining_count.
};

}  // namespace fedpool::membership
