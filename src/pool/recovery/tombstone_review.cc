#include "pool/recovery/tombstone_review.h"

#include <algorithm>
#include <ranges>

#include "base/server_ref.h"
#include "pool/member.pb.h"

namespace fedpool::pool {
namespace {

using Tombstone = proto::GroupTombstones::Tombstone;

constexpr size_t kReviewedTombstoneCount = 8;

Task<bool> may_hold_pool(const ServerContext& server, proto::ServerRef holder, uint64_t pool_id) {
  if (server.membership.is_fenced(get_server_id(holder))) co_return false;
  if (const auto record = co_await server.membership.locate_server(holder); record.ok()) holder = record->server();
  proto::GetLayoutPartRequest request;
  request.set_pool_id(pool_id);
  request.set_server_id(holder.server_id());
  request.set_known_revision(UINT64_MAX);
  const auto response =
      co_await server.endpoint.call(holder.address(), request, rpc::kCallTimeout, rpc::Priority::kBackground);
  co_return !response.ok() || response->has_part() || response->is_voter();
}

}  // namespace

Task<> review_tombstones(const ServerContext& server) {
  std::vector<Tombstone> tombstones;
  std::ranges::copy_if(server.group_host.get_tombstones().tombstones(), std::back_inserter(tombstones),
                       [](const Tombstone& other) { return !other.absent_servers().empty(); });
  std::ranges::shuffle(tombstones, server.runtime.get_random());
  tombstones.resize(std::min(tombstones.size(), kReviewedTombstoneCount));
  for (const Tombstone& tombstone : tombstones) {
    bool is_needed = false;
    for (const proto::ServerRef& holder : tombstone.absent_servers()) {
      if (!is_needed) is_needed = co_await may_hold_pool(server, holder, tombstone.group_id());
    }
    if (!is_needed)
      (co_await server.group_host.record_destruction(consensus::GroupId{tombstone.group_id()})).IgnoreError();
  }
}

}  // namespace fedpool::pool
