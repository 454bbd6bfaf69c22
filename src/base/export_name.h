#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "base/status.h"

namespace fedpool {

// "POOL/VOLUME" names whichever volume has these names at the time of the attachment. "POOL/VOLUME/ID" names one volume
// for good: it never matches a later volume with the same names, also not in a recreated pool. The same holds for
// the snapshots "POOL/VOLUME@SNAPSHOT" and "POOL/VOLUME@SNAPSHOT/ID".
struct ExportName {
  std::string pool_name;
  std::string volume_name;
  std::string unique_id;      // Of the volume. Empty in the short form.
  std::string snapshot_name;  // Empty for a live volume.
  uint64_t snapshot_id = 0;   // 0 in the short form.

  // Both fail with kInvalidArgument. The first accepts only a live volume, and the second only a snapshot.
  static Result<ExportName> parse(std::string_view text);
  static Result<ExportName> parse_snapshot(std::string_view text);
  [[nodiscard]] bool is_snapshot() const { return !snapshot_name.empty(); }
  [[nodiscard]] std::string to_string() const;
  // Omits the ID.
  [[nodiscard]] std::string to_short_string() const;
};

// Returns the ID part of an export name.
std::string make_unique_volume_id(PoolId pool_id, VolumeId volume_id);
// Returns nullopt unless `unique_id` is a result of make_unique_volume_id().
std::optional<std::pair<PoolId, VolumeId>> parse_unique_volume_id(const std::string& unique_id);
bool is_volume_of_pool(std::string_view unique_id, PoolId pool_id);

}  // namespace fedpool
