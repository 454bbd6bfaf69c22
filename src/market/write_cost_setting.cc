#include "market/write_cost_setting.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/log.h"
#include "base/names.h"
#include "base/quantity.h"
#include "shaper/write_cost.h"

namespace fedpool::market {
namespace {

constexpr std::string_view kWriteCostKey = "market/write_cost";
constexpr const char* kAutomaticText = "auto";

}  // namespace

double WriteCostSetting::get_surcharge(bool has_log_device) const {
  if (factor) return *factor - 1;
  return has_log_device ? shaper::kLogDeviceWriteSurcharge : shaper::kStoreWriteSurcharge;
}

Result<WriteCostSetting> parse_write_cost(std::string_view text) {
  if (absl::EqualsIgnoreCase(std::string(text), kAutomaticText)) return WriteCostSetting();
  double factor = 0;
  if (absl::SimpleAtod(std::string(text), &factor) && factor >= 1 && factor <= shaper::kMaxWriteCost)
    return WriteCostSetting{factor};
  return absl::InvalidArgumentError(
      fmt::format("{} is not auto or a factor from 1 to {}", quote_text(text), shaper::kMaxWriteCost));
}

Task<Result<double>> resolve_write_surcharge(store::MetadataStore& metadata, std::optional<WriteCostSetting> setting,
                                             bool is_new_disk, bool has_log_device) {
  const Result<WriteCostSetting> stored = parse_write_cost(metadata.get_metadata(kWriteCostKey).value_or("1"));
  if (!stored.ok()) co_return absl::DataLossError(fmt::format("malformed ledger record: key={}", kWriteCostKey));
  if (!setting) setting = is_new_disk && stored->factor == 1 ? WriteCostSetting() : *stored;
  if (setting->factor != stored->factor) {
    std::vector<store::MetadataChange> changes{
        {std::string(kWriteCostKey), setting->factor ? fmt::to_string(*setting->factor) : kAutomaticText}};
    // A full metadata store must not prevent the start. Each start reduces the grants to what its cost allows.
    if (const Status status = co_await metadata.commit_metadata(std::move(changes)); !status.ok())
      log_warning("the disk does not remember this --write-cost: {}", get_message(status));
  }
  co_return setting->get_surcharge(has_log_device);
}

}  // namespace fedpool::market
