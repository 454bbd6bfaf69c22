#include "pool/state/retention.h"

#include <fmt/format.h>

#include <vector>

#include "base/units.h"

namespace fedpool::pool {
namespace {

constexpr absl::string_view kRetentionErrorUrl = "fedpool/retention";
constexpr uint64_t kDayMs = 24h / 1ms;
constexpr uint64_t kMinRetentionMs = 1s / 1ms;
constexpr uint64_t kMaxRetentionMs = 3650 * kDayMs;

}  // namespace

Status validate_retention(uint64_t retention_ms) {
  if (retention_ms >= kMinRetentionMs && retention_ms <= kMaxRetentionMs) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("--retain must be from {} to {}", format_retention(kMinRetentionMs),
                                                format_retention(kMaxRetentionMs)));
}

std::string format_retention(uint64_t retention_ms) {
  std::vector<std::string> parts;
  for (const auto& [unit_ms, suffix] : std::initializer_list<std::pair<uint64_t, const char*>>{
           {kDayMs, "d"}, {1h / 1ms, "h"}, {1min / 1ms, "min"}, {1s / 1ms, "s"}, {1, "ms"}}) {
    if (retention_ms >= unit_ms) parts.push_back(fmt::format("{}{}", retention_ms / unit_ms, suffix));
    retention_ms %= unit_ms;
  }
  return fmt::to_string(fmt::join(parts, " "));
}

Status check_not_retained(const std::string& pool_name, const proto::VolumeLayout& volume) {
  if (!volume.has_retention()) return absl::OkStatus();
  Status status = absl::FailedPreconditionError(
      fmt::format("volume {0}/{1} is deleted and retained; `fedpool volume restore {0}/{1}` restores it, and `fedpool "
                  "volume delete {0}/{1}` deletes it for good",
                  pool_name, volume.name()));
  status.SetPayload(kRetentionErrorUrl, absl::Cord());
  return status;
}

bool is_retention_error(const Status& status) { return status.GetPayload(kRetentionErrorUrl).has_value(); }

}  // namespace fedpool::pool
