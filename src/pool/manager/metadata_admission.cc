#include "pool/manager/metadata_admission.h"

#include <fmt/core.h>

#include "base/quantity.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

uint64_t compute_catalog_growth(const ReplicatedState& state, const proto::PoolCommand& command) {
  uint64_t old_bytes = 0;
  uint64_t new_bytes = 0;
  for (proto::VolumeLayout volume : command.volumes()) {
    replication::compact_volume(volume);
    new_bytes += volume.ByteSizeLong();
    if (const auto* stored = state.find_volume(VolumeId{volume.volume_id()})) old_bytes += stored->ByteSizeLong();
  }
  for (int index = state.get_header().credentials_size(); index < command.header().credentials_size(); ++index) {
    new_bytes += command.header().credentials(index).ByteSizeLong();
  }
  return new_bytes - std::min(new_bytes, old_bytes);
}

}  // namespace

Status check_metadata_space(const ManagerContext& context, const proto::PoolCommand& command,
                            absl::FunctionRef<void(ServerId)> handle_shortage) {
  const uint64_t added_bytes = compute_catalog_growth(context.state, command);
  const auto make_error = [&](const std::string& server_name, uint64_t free_bytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the change needs {} of metadata space on each server of pool {}, but {} has {} for it; delete "
                    "volumes or pools, or add servers or larger disks",
                    format_size(added_bytes), context.state.get_header().name(), server_name, format_size(free_bytes)));
  };
  Status status;
  for (const auto& [server_id, member] : context.observations.members) {
    if (member.is_silent() || member.free_metadata_bytes >= added_bytes) continue;
    status.Update(make_error(member.peer.server.name(), member.free_metadata_bytes));
    handle_shortage(server_id);
  }
  if (const uint64_t free_bytes = context.group.get_free_bytes(); free_bytes < added_bytes) {
    status.Update(make_error("a voter", free_bytes));
  }
  return status;
}

}  // namespace fedpool::pool
