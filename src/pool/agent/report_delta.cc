#include "pool/agent/report_delta.h"

#include <algorithm>
#include <utility>

namespace fedpool::pool {

void ReportDelta::reduce_report(proto::MemberReport& report, uint64_t base_sequence) {
  const uint64_t sequence = report.sequence();
  for (const proto::GrantReport& grant : report.grants()) {
    Entry& entry = entries_[GrantId{grant.grant().grant_id()}];
    const std::string previous_encoding = std::exchange(entry.encoding, grant.SerializeAsString());
    if (entry.encoding != previous_encoding) entry.change_sequence = sequence;
    entry.last_sequence = sequence;
  }
  if (std::erase_if(entries_, [&](const auto& entry) { return entry.second.last_sequence != sequence; }) > 0) {
    release_sequence_ = sequence;
  }
  // The first report counts as a release, because an earlier membership in the pool may have had other grants.
  if (release_sequence_ == 0) release_sequence_ = sequence;
  if (base_sequence < release_sequence_) return;
  report.set_omits_unchanged_grants(true);
  const auto is_unchanged = [&](const proto::GrantReport& grant) {
    return entries_.at(GrantId{grant.grant().grant_id()}).change_sequence <= base_sequence;
  };
  auto& grants = *report.mutable_grants();
  grants.erase(std::remove_if(grants.begin(), grants.end(), is_unchanged), grants.end());
}

}  // namespace fedpool::pool
