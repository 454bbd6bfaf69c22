#pragma once

#include <map>

#include "base/server_ref.h"
#include "base/units.h"

namespace fedpool::pool {

// The servers that have recently told this one of a clean stop. Their last report may have gone to an earlier
// manager.
class StopAnnouncements {
 public:
  void add_server(ServerId server_id, Incarnation incarnation, TimePoint now) {
    std::erase_if(announcements_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    announcements_[server_id] = {incarnation, now + kLifetime};
  }

  // An unknown `incarnation` matches each one.
  [[nodiscard]] bool contains_server(ServerId server_id, Incarnation incarnation, TimePoint now) const {
    const auto entry = announcements_.find(server_id);
    return entry != announcements_.end() && now < entry->second.expiry_time &&
           (incarnation == Incarnation{} || incarnation == entry->second.incarnation);
  }

 private:
  static constexpr Duration kLifetime = 16s;

  struct Announcement {
    Incarnation incarnation{};
    TimePoint expiry_time;
  };

  std::map<ServerId, Announcement> announcements_;
};

}  // namespace fedpool::pool
