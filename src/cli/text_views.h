#pragma once

// The human-readable counterparts of admin/json_views.h. Each nonempty result ends with a line break.

#include "admin/admin_client.h"

namespace fedpool::cli {

std::string format_text(const admin::ClusterStatus& status);
std::string format_text(const std::vector<proto::ServerRecord>& servers);
std::string format_text(const admin::DrainStatus& status);
std::string format_text(const proto::PoolTarget& target);
std::string format_text(const proto::PoolStatus& pool);
std::string format_text(const std::vector<proto::PoolStatus>& pools);
std::string format_text(const std::vector<proto::PoolEvent>& events);
std::string format_text(const std::vector<admin::VolumeInfo>& volumes);
std::string format_text(const admin::VolumeDetails& details);
std::string format_text(const std::vector<admin::VolumeUsage>& usages);
// Returns the used bytes, the count and bytes of the reads and of the writes, and the p99.
std::vector<std::string> format_usage_cells(const admin::VolumeUsage& usage);
std::string format_text(const std::vector<admin::GatewayInfo>& gateways);
std::string format_text(const std::vector<admin::SnapshotInfo>& snapshots);
std::string format_text(const std::vector<encryption::KeyInfo>& keys);
std::string format_text(const admin::SloReport& report);
// Returns a line of the PSK file that QEMU and libnbd read.
std::string format_text(const proto::PoolCredential& credential);
std::string format_text(const std::vector<std::string>& lines);

// Returns a phrase that follows the name of the object, without a line break.
const char* describe_outcome(admin::CreateOutcome outcome);

}  // namespace fedpool::cli
