// The text of the documents in admin/traffic_json.cc.

#include <fmt/format.h>

#include "base/name_list.h"
#include "base/quantity.h"
#include "cli/output.h"
#include "cli/text_views.h"
#include "pool/state/labels.h"

namespace fedpool::cli {
namespace {

constexpr size_t kMaxListedPoolCount = 4;

}  // namespace

std::vector<std::string> format_usage_cells(const admin::VolumeUsage& usage) {
  std::vector<std::string> cells{usage.used_bytes ? format_size(*usage.used_bytes) : "?"};
  if (const auto& requests = usage.requests) {
    cells.insert(cells.end(), {format_count(requests->read_count()), format_size(requests->read_bytes()),
                               format_count(requests->write_count()), format_size(requests->written_bytes()),
                               requests->p99_us() == 0 ? "-" : format_duration(requests->p99_us() * 1us)});
  } else {
    cells.insert(cells.end(), 5, "?");
  }
  return cells;
}

std::string format_text(const std::vector<admin::VolumeUsage>& usages) {
  Table table({"NAME", ">SIZE", ">USED", ">READS", ">READ", ">WRITES", ">WRITTEN", ">P99", "LABELS"});
  for (const admin::VolumeUsage& usage : usages) {
    std::vector<std::string> row = format_usage_cells(usage);
    row.insert(row.begin(),
               {usage.volume.pool_name + "/" + usage.volume.volume_name, format_size(usage.volume.size_bytes)});
    row.push_back(usage.volume.labels.empty() ? "-" : pool::format_labels(usage.volume.labels));
    table.add_row(std::move(row));
  }
  return table.format_rows();
}

std::string format_text(const std::vector<admin::GatewayInfo>& gateways) {
  Table table({"NAME", "HOST", ">LAST CONTACT", ">CONNECTIONS", "POOLS"});
  for (const admin::GatewayInfo& gateway : gateways) {
    table.add_row({gateway.name, gateway.host, format_duration(gateway.contact_age_ms * 1ms),
                   format_count(gateway.connection_count),
                   gateway.pool_names.empty() ? "-" : format_name_list(gateway.pool_names, kMaxListedPoolCount)});
  }
  return table.format_rows();
}

}  // namespace fedpool::cli
