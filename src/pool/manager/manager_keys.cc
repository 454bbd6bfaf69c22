// Records which key each encrypted volume has, and tells which keys may be destroyed.

#include "pool/manager/manager.h"

namespace fedpool::pool {

// Each answer with a key is confirmed, because the caller then writes with that key.
ResponseTask<proto::RegisterKeyRequest> Manager::handle_request(proto::RegisterKeyRequest request) {
  proto::RegisterKeyRequest::Response response;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change([&]() -> Result<proto::PoolCommand> {
    const proto::VolumeLayout* volume = context_.state.find_volume(VolumeId{request.volume_id()});
    if (volume == nullptr || !volume->has_key_check()) return absl::NotFoundError("the encrypted volume is deleted");
    response.set_key_check(volume->key_check() != 0 ? volume->key_check() : request.key_check());
    proto::PoolCommand command;
    if (response.key_check() != volume->key_check())
      (*command.add_volumes() = *volume).set_key_check(response.key_check());
    return command;
  }));
  if (response.key_check() != 0) FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_)).status());
  co_return response;
}

ResponseTask<proto::ClassifyVolumesRequest> Manager::handle_request(proto::ClassifyVolumesRequest request) {
  const ReplicatedState& state = context_.state;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_change([] { return proto::PoolCommand(); }));
  proto::ClassifyVolumesRequest::Response response;
  for (const uint32_t volume_id : request.volume_ids()) {
    if (state.find_volume(VolumeId{volume_id}) != nullptr) {
      response.add_existing_ids(volume_id);
    } else if (volume_id < state.get_header().next_volume_id()) {
      response.add_deleted_ids(volume_id);
    }
  }
  if (!response.deleted_ids().empty())
    FEDPOOL_CO_RETURN_IF_ERROR((co_await confirm_catalog(context_, RackRequirement::kCopies)).status());
  co_return response;
}

}  // namespace fedpool::pool
