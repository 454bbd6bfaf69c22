#include "replication/stored_bytes.h"

namespace fedpool::replication {

rpc::ResponseTask<proto::GetStoredBytesRequest> serve_stored_bytes(std::function<MemberPtr(GrantId)> find_member,
                                                                   proto::GetStoredBytesRequest request) {
  proto::GetStoredBytesRequest::Response response;
  const VolumeId last_volume_id{request.last_volume_id() == 0 ? UINT32_MAX : request.last_volume_id()};
  for (const uint64_t grant_id : request.grant_ids()) {
    const MemberPtr member = find_member(GrantId{grant_id});
    if (!member || !member->is_active() || !member->is_current() || member->is_standby()) continue;
    const store::BlockStore& store = member->get_context().store;
    response.add_counted_grant_ids(grant_id);
    for (const VolumeId volume_id : request.volume_id() == 0 ? store.list_volumes(GrantId{grant_id})
                                                             : std::vector{VolumeId{request.volume_id()}}) {
      if (volume_id < VolumeId{request.first_volume_id()} || volume_id > last_volume_id) continue;
      (*response.mutable_byte_counts())[to_number(volume_id)] +=
          store.get_summary(member->get_object_id(volume_id)).data_bytes;
    }
    co_await sleep_for(member->get_context().runtime, 1us);  // Requests run between the grants.
  }
  co_return response;
}

}  // namespace fedpool::replication
