#include "base/export_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "base/names.h"

namespace fedpool {

Result<ExportName> ExportName::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('/', 2));
  if (parts.size() < 2) return absl::InvalidArgumentError(quote_text(text) + " does not have the form POOL/VOLUME");
  for (const std::string& part : parts) FEDPOOL_RETURN_IF_ERROR(validate_name(part));
  return ExportName{parts[0], parts[1], parts.size() == 3 ? absl::AsciiStrToLower(parts[2]) : ""};
}

Result<ExportName> ExportName::parse_snapshot(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('@', 1));
  if (parts.size() < 2 || std::ranges::count(parts[0], '/') != 1)
    return absl::InvalidArgumentError(quote_text(text) + " does not have the form POOL/VOLUME@SNAPSHOT");
  Result<ExportName> name = parse(parts[0]);
  if (!name.ok()) return name;
  const std::vector<std::string> suffixes = absl::StrSplit(parts[1], absl::MaxSplits('/', 1));
  FEDPOOL_RETURN_IF_ERROR(validate_name(name->snapshot_name = suffixes[0]));
  if (suffixes.size() == 1) return name;
  const size_t separator = suffixes[1].rfind('-');
  name->unique_id = absl::AsciiStrToLower(suffixes[1].substr(0, separator));
  if (separator == std::string::npos || !validate_name(name->unique_id).ok() ||
      !absl::SimpleAtoi(suffixes[1].substr(separator + 1), &name->snapshot_id) || name->snapshot_id == 0) {
    return absl::InvalidArgumentError(quote_text(suffixes[1]) + " is not an ID that `fedpool snapshot list` shows");
  }
  return name;
}

std::string ExportName::to_short_string() const {
  return fmt::format("{}/{}{}{}", pool_name, volume_name, is_snapshot() ? "@" : "", snapshot_name);
}

std::string ExportName::to_string() const {
  std::string text = to_short_string();
  if (!unique_id.empty()) text += "/" + unique_id;
  return snapshot_id == 0 ? text : fmt::format("{}-{}", text, snapshot_id);
}

std::string make_unique_volume_id(PoolId pool_id, VolumeId volume_id) {
  return fmt::format("{:016x}-{}", to_number(pool_id), to_number(volume_id));
}

std::optional<std::pair<PoolId, VolumeId>> parse_unique_volume_id(const std::string& unique_id) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(unique_id, '-');
  uint64_t pool_id = 0;
  uint32_t volume_id = 0;
  if (!absl::SimpleHexAtoi(parts.first, &pool_id) || !absl::SimpleAtoi(parts.second, &volume_id) ||
      unique_id != make_unique_volume_id(PoolId{pool_id}, VolumeId{volume_id})) {
    return std::nullopt;
  }
  return std::pair(PoolId{pool_id}, VolumeId{volume_id});
}

bool is_volume_of_pool(std::string_view unique_id, PoolId pool_id) {
  return unique_id.starts_with(fmt::format("{:016x}-", to_number(pool_id)));
}

}  // namespace fedpool
