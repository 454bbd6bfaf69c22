#include "base/export_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

#include "base/names.h"

namespace fedpool {

Result<ExportName> ExportName::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('/', 2));
  if (parts.size() < 2) return absl::InvalidArgumentError(quote_text(text) + " does not have the form POOL/VOLUME");
  for (const std::string& part : parts) FEDPOOL_RETURN_IF_ERROR(validate_name(part));
  return ExportName{parts[0], parts[1], parts.size() == 3 ? absl::AsciiStrToLower(parts[2]) : ""};
}

std::string ExportName::to_string() const {
  return fmt::format("{}/{}{}{}", pool_name, volume_name, unique_id.empty() ? "" : "/", unique_id);
}

std::string make_unique_volume_id(PoolId pool_id, VolumeId volume_id) {
  return fmt::format("{:016x}-{}", to_number(pool_id), to_number(volume_id));
}

bool is_volume_of_pool(std::string_view unique_id, PoolId pool_id) {
  return unique_id.starts_with(fmt::format("{:016x}-", to_number(pool_id)));
}

}  // namespace fedpool
