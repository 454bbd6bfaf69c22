#pragma once

// Prometheus text exposition. docs/monitoring.md lists the metrics.

#include "admin/admin_client.h"
#include "traffic/stage_totals.h"

namespace fedpool::admin {

// Has series per rack and per pool, but none per server.
std::string format_metrics(const ClusterStatus& status, Duration age = {});
std::string format_metrics(const std::vector<proto::ServerRecord>& servers);
std::string format_metrics(const traffic::GatewayStages& stages);

}  // namespace fedpool::admin
