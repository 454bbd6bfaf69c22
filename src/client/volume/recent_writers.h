#pragma once

#include <absl/container/inlined_vector.h>

#include "client/volume.h"
#include "store/extent.h"

namespace fedpool::client {

// Detects, in bounded memory, that two connections write the same block. It may report a conflict that did not occur.
class RecentWriters {
 public:
  // Returns true if another origin may have written one of `blocks` since the previous call that returned true,
  // including the write of that call. `origin` need not outlive the call.
  [[nodiscard]] bool record_write(const RequestOrigin& origin, BlockRange blocks);

 private:
  struct Entry {
    uint64_t origin_id;  // 0 for several origins.
    BlockRange blocks;
  };

  void maybe_join_entries();

  absl::InlinedVector<Entry, 1> entries_;
  size_t run_length_ = 0;  // The consecutive writes of last_origin_id_.
  uint64_t last_origin_id_ = 0;
  bool has_several_origins_ = false;
};

}  // namespace fedpool::client
