#include "pool/reconciler/salvage_rules.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::pool {
namespace {

const proto::ShardMember* find_source(const proto::ShardRecord& shard, const proto::GrantRecord& record) {
  for (const proto::ShardMember& source : shard.config().salvage_sources()) {
    if (source.grant_id() == record.grant().grant_id()) return &source;
  }
  return nullptr;
}

bool may_have_needed_blocks(const proto::ShardRecord& shard, const Observations& observations,
                            const proto::GrantRecord& record, bool counts_unreadable_blocks = true) {
  const MemberView& member = observations.get_member(record);
  // A namesake that answers does not prove that the disk is gone.
  if (member.peer.is_fenced || (member.is_reachable() && !observations.is_usable(record))) return false;
  return std::ranges::any_of(list_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    if (report == nullptr) return find_source(shard, record) != nullptr;
    return report->corrupt_block_count() > 0 &&
           (std::ranges::count(report->searched_grant_ids(), record.grant().grant_id()) == 0 ||
            (counts_unreadable_blocks &&
             std::ranges::count(report->retained_grant_ids(), record.grant().grant_id()) > 0));
  });
}

}  // namespace

bool is_salvage_source(const proto::ShardRecord& shard, const Observations& observations,
                       const proto::GrantRecord& record) {
  return find_source(shard, record) != nullptr && may_have_needed_blocks(shard, observations, record);
}

bool is_searched_salvage_source(const proto::ShardRecord& shard, const Observations& observations,
                                const proto::GrantRecord& record) {
  return is_salvage_source(shard, observations, record) &&
         !may_have_needed_blocks(shard, observations, record, /*counts_unreadable_blocks=*/false);
}

void update_salvage_sources(proto::ShardRecord& shard, const Observations& observations,
                            const replication::ShardQuorum& quorum) {
  if (FEDPOOL_PLANTED_BUG("pool.release_salvage_source")) return;
  MemberField sources;
  for (const proto::GrantRecord& record : shard.grants()) {
    const bool is_leaving = record.state() == proto::GrantRecord::ACTIVE && !quorum.find_member(get_grant_id(record));
    if (is_leaving ? !may_have_needed_blocks(shard, observations, record)
                   : !is_salvage_source(shard, observations, record))
      continue;
    proto::ShardMember& source = *sources.Add();
    source.set_grant_id(record.grant().grant_id());
    *source.mutable_server() = observations.get_member(record).peer.server;
  }
  *shard.mutable_config()->mutable_salvage_sources() = std::move(sources);
}

bool are_salvage_sources_outdated(const proto::ShardRecord& shard, const Observations& observations) {
  return std::ranges::any_of(shard.config().salvage_sources(), [&](const proto::ShardMember& source) {
    return std::ranges::none_of(shard.grants(), [&](const proto::GrantRecord& record) {
      return record.grant().grant_id() == source.grant_id() && is_salvage_source(shard, observations, record) &&
             source.disk_state() != proto::ShardMember::REMOVED &&
             source.server().address() == observations.get_member(record).peer.server.address();
    });
  });
}

}  // namespace fedpool::pool
