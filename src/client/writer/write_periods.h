#pragma once

#include <vector>

#include "client/volume.h"
#include "store/extent.h"

namespace fedpool::client {

// The blocks that another client may have written since some event.
struct SuspectVersions {
  Version after;
  bool includes_unwritten = false;  // A zeroing of unwritten blocks stores nothing.

  [[nodiscard]] bool contains(Version version) const {
    return version == Version{} ? includes_unwritten : version > after;
  }
};

// The recent periods in which the blocks of one volume and shard may have been written, in bounded memory.
class WritePeriods {
 public:
  // `versions` covers writes that have started by `time`, and after the previous call. With a
  // `fence_number`, they precede that fence, and are a period of their own.
  void add_writes(TimePoint time, SuspectVersions versions, uint64_t fence_number = 0);
  // Widens `versions` by the periods in or before which the tenant may have abandoned `origin`, unless it is known to
  // have been connected after the period's fence, or else after the fence `fence_number`.
  void find_suspects(const RequestOrigin& origin, uint64_t fence_number,
                     std::optional<SuspectVersions>& versions) const;

 private:
  struct Period {
    TimePoint end_time;
    SuspectVersions versions;
    uint64_t fence_number = 0;
  };

  std::vector<Period> periods_;  // Oldest first.
  TimePoint start_time_;         // Of the last one.
};

}  // namespace fedpool::client
