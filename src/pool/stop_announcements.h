#pragma once

#include <map>

#include "base/server_ref.h"
#include "base/units.h"

namespace fedpool::pool {

// The servers that have recently told this one of a clean stop. A manager that is elected afterwards has no report
// from them.
class StopAnnouncements {
 public:
  void add_server(ServerId server_id, TimePoint now) {
    std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
    expiry_times_[server_id] = now + kLifetime;
  }

  [[nodiscard]] bool contains_server(ServerId server_id, TimePoint now) const {
    const auto entry = expiry_times_.find(server_id);
    return entry != expiry_times_.end() && now < entry->second;
  }

 private:
  static constexpr Duration kLifetime = 16s;

  std::map<ServerId, TimePoint> expiry_times_;
};

}  // namespace fedpool::pool
