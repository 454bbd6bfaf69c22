#include "pool/state/late_requests.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/quantity.h"

namespace fedpool::pool {

void add_counts(google::protobuf::RepeatedField<uint64_t>& counts,
                const google::protobuf::RepeatedField<uint64_t>& added, int max_count) {
  const int added_count = std::min(added.size(), max_count);
  counts.Resize(std::max(counts.size(), added_count), 0);
  for (int index = 0; index < added_count; ++index) counts[index] += added[index];
}

void add_late_requests(proto::LateRequests& total, const proto::LateRequests& added, int max_source_count) {
  add_counts(*total.mutable_counts(), added.counts(), proto::LateCause_ARRAYSIZE);
  std::map<std::tuple<int, int, uint64_t, std::string>, proto::LateSource> merged;
  for (const auto* sources : {&total.sources(), &added.sources()}) {
    for (const proto::LateSource& source : *sources) {
      if (!proto::LateCause_IsValid(source.cause()) || !proto::LateSource::Kind_IsValid(source.kind())) continue;
      const auto [entry, is_new] =
          merged.try_emplace({source.cause(), source.kind(), source.id(), source.name()}, source);
      if (!is_new) entry->second.set_count(entry->second.count() + source.count());
    }
  }
  std::vector<proto::LateSource> sources;
  sources.reserve(merged.size());
  for (auto& [key, source] : merged) sources.push_back(std::move(source));
  std::ranges::sort(sources, {}, [](const proto::LateSource& source) {
    return std::tuple(source.cause(), source.kind(), ~source.count(), source.id(), std::string_view(source.name()));
  });
  total.clear_sources();
  std::map<std::pair<int, int>, int> kept_counts;
  for (proto::LateSource& source : sources) {
    if (++kept_counts[{source.cause(), source.kind()}] <= max_source_count) *total.add_sources() = std::move(source);
  }
}

std::vector<proto::LateCause> list_late_causes(const proto::LateRequests& late) {
  std::vector<proto::LateCause> causes;
  for (int cause = 0; cause < proto::LateCause_ARRAYSIZE; ++cause) {
    if (get_late_count(late.counts(), cause) > 0) causes.push_back(static_cast<proto::LateCause>(cause));
  }
  std::ranges::sort(causes, {}, [&](proto::LateCause cause) { return std::pair(~late.counts(cause), cause); });
  return causes;
}

std::string describe_late_cause(const proto::LateRequests& late, proto::LateCause cause) {
  const uint64_t late_count = get_late_count(late.counts(), cause);
  std::vector<std::string> clauses;
  for (int kind = 0; kind < proto::LateSource::Kind_ARRAYSIZE; ++kind) {
    std::vector<std::string> names;
    for (const proto::LateSource& source : late.sources()) {
      if (source.cause() != cause || source.kind() != kind) continue;
      names.push_back(source.count() >= late_count ? source.name()
                                                   : source.name() + ": " + format_count(source.count()));
    }
    if (!names.empty()) clauses.push_back(fmt::format("{} {}", kSourceKindNames[kind], fmt::join(names, ", ")));
  }
  return fmt::format("{} by {}{}", format_count(late_count), kLateCauseNames[cause],
                     clauses.empty() ? "" : fmt::format(" ({})", fmt::join(clauses, "; ")));
}

}  // namespace fedpool::pool
