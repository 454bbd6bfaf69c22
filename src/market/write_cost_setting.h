#pragma once

#include <optional>

#include "base/status.h"
#include "base/task.h"
#include "store/metadata_store.h"

namespace fedpool::market {

// An operator's choice of a server's write cost.
struct WriteCostSetting {
  std::optional<double> factor;  // nullopt: the bound of the store, also that of a later release.

  [[nodiscard]] double get_surcharge(bool has_log_device) const;
};

// Parses "auto", or a factor from 1 to shaper::kMaxWriteCost.
Result<WriteCostSetting> parse_write_cost(std::string_view text);

// Returns the write surcharge of the disk, and stores a changed setting. Without `setting`, a disk keeps its last one,
// because a higher cost would reduce the grants that it has sold. Disks of releases without a setting have a cost of 1.
Task<Result<double>> resolve_write_surcharge(store::MetadataStore& metadata, std::optional<WriteCostSetting> setting,
                                             bool is_new_disk, bool has_log_device = false);

}  // namespace fedpool::market
