#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "pool/slo.pb.h"

namespace fedpool::admin {

inline constexpr Duration kDefaultSloDuration = 1h;

struct SloReport {
  proto::SloPeriod total;
  std::vector<proto::SloPeriod> misses;  // The periods with missed windows, oldest first.

  // Returns the share of the windows that were met, or nullopt if there was no traffic.
  [[nodiscard]] std::optional<double> get_attainment() const;
};

// Covers the periods that end after the Unix time `start_s`.
SloReport make_slo_report(const proto::SloHistory& history, uint64_t start_s);

// Returns the names of the proto::MissCause flags in `causes`.
std::vector<std::string> list_cause_names(uint32_t causes);

}  // namespace fedpool::admin
