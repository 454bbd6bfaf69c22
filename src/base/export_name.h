#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace fedpool {

// "POOL/VOLUME" names whichever volume has these names at the time of the attachment. "POOL/VOLUME/ID" names one volume
// for good: it never matches a later volume with the same names, also not in a recreated pool.
struct ExportName {
  std::string pool_name;
  std::string volume_name;
  std::string unique_id;  // Empty in the short form.

  // Fails with kInvalidArgument.
  static Result<ExportName> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

// Returns the ID part of an export name.
std::string make_unique_volume_id(PoolId pool_id, VolumeId volume_id);
bool is_volume_of_pool(std::string_view unique_id, PoolId pool_id);

}  // namespace fedpool
