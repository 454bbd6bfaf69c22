#include "pool/state/validation.h"

#include <fmt/core.h>

#include "base/quantity.h"
#include "replication/quorum.h"
#include "shaper/write_cost.h"

namespace fedpool::pool {
namespace {

constexpr uint64_t kMaxIops = 1'000'000'000;
constexpr uint64_t kMaxBandwidth = kMaxIops * kIoUnitBytes;
constexpr uint64_t kMaxP99Us = 3'600'000'000;

Status check_range(std::string_view flag, uint64_t value, uint64_t minimum, uint64_t maximum,
                   std::string (*format_value)(uint64_t)) {
  if (value >= minimum && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} must be from {} to {}, but is {}", flag, format_value(minimum),
                                                format_value(maximum), format_value(value)));
}

}  // namespace

Status validate_limits(uint64_t max_iops, uint64_t max_bandwidth) {
  FEDPOOL_RETURN_IF_ERROR(check_range("--max-iops", max_iops, 0, kMaxIops, format_count));
  if (max_bandwidth == 0) return absl::OkStatus();
  const auto format_rate = [](uint64_t value) { return format_size(value) + "/s"; };
  return check_range("--max-bandwidth", max_bandwidth, kBlockBytes, kMaxBandwidth, format_rate);
}

Status validate_target(const proto::PoolTarget& target) {
  const auto format_microseconds = [](uint64_t value) { return format_count(value) + " us"; };
  FEDPOOL_RETURN_IF_ERROR(
      check_range("--capacity", target.capacity_bytes(), kBlockBytes, kMaxCapacityBytes, format_size));
  FEDPOOL_RETURN_IF_ERROR(check_range("--iops", target.iops(), 1, kMaxIops, format_count));
  FEDPOOL_RETURN_IF_ERROR(check_range("--p99", target.p99_us(), 1, kMaxP99Us, format_microseconds));
  FEDPOOL_RETURN_IF_ERROR(check_range("--copies", target.copies(), 1, replication::kMaxCopies, format_count));
  FEDPOOL_RETURN_IF_ERROR(
      check_range("--request-size", shaper::get_request_bytes(target.request_bytes()), kBlockBytes, kMiB, format_size));
  FEDPOOL_RETURN_IF_ERROR(validate_limits(target.max_iops(), target.max_bandwidth()));
  FEDPOOL_RETURN_IF_ERROR(
      check_range("--snapshot-limit", target.snapshot_limit_bytes(), 0, kMaxCapacityBytes, format_size));
  return check_range("--write-percent", target.write_percent(), 0, 100, format_count);
}

}  // namespace fedpool::pool
