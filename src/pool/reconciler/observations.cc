#include "pool/reconciler/observations.h"

#include <algorithm>

#include "base/backoff.h"

namespace fedpool::pool {
namespace {

const proto::GrantReport* find_member_report(const Observations& observations, const proto::ShardMember& member) {
  const Incarnation incarnation = observations.members.at(get_server_id(member.server())).peer.incarnation;
  if (to_number(incarnation) != member.incarnation()) return nullptr;
  return observations.find_report(member.server(), GrantId{member.grant_id()});
}

uint64_t find_max_bytes(const Observations& observations, const proto::ShardRecord& shard, auto get_bytes) {
  uint64_t byte_count = 0;
  for (const proto::GrantRecord* replica : list_replicas(shard)) {
    if (const auto* report = observations.find_report(*replica))
      byte_count = std::max(byte_count, std::invoke(get_bytes, *report));
  }
  return byte_count;
}

}  // namespace

void Backoff::record_failure(TimePoint now, Duration first_delay, Duration max_delay) {
  retry_time = now + compute_backoff(first_delay, max_delay, failure_count++);
}

const proto::GrantReport* Observations::find_report(const proto::ServerRef& server, GrantId grant_id) const {
  const MemberView& member = members.at(get_server_id(server));
  const auto entry = member.grants.find(grant_id);
  return member.is_reachable() && entry != member.grants.end() ? &entry->second : nullptr;
}

const Backoff* Observations::find_rejection(const proto::GrantRecord& record) const {
  const auto& rejections = get_member(record).rejections;
  const auto entry = rejections.find(get_grant_id(record));
  return entry == rejections.end() ? nullptr : &entry->second;
}

size_t Observations::count_usable(const RecordList& records) const {
  return std::ranges::count_if(records, [&](const proto::GrantRecord* record) { return is_usable(*record); });
}

uint64_t Observations::estimate_used_bytes(const proto::ShardRecord& shard) const {
  return find_max_bytes(*this, shard, &proto::GrantReport::used_bytes);
}

uint64_t Observations::estimate_slot_bytes(const proto::ShardRecord& shard) const {
  return find_max_bytes(*this, shard, &proto::GrantReport::slot_bytes);
}

uint64_t Observations::estimate_slot_data_bytes(const proto::ShardRecord& shard) const {
  return find_max_bytes(*this, shard, get_slot_data_bytes);
}

void Observations::update_used_bytes(const proto::ShardRecord& shard) {
  const uint64_t estimate = estimate_used_bytes(shard);
  used_bytes += estimate - std::exchange(shards[shard.shard_index()].used_bytes, estimate);
}

uint64_t Observations::count_copied_bytes(const proto::ShardRecord& shard) const {
  uint64_t copied_bytes = 0;
  for (const proto::GrantRecord* replica : list_new_replicas(shard)) {
    // The last report of a silent member counts too.
    const auto& reports = get_member(*replica).grants;
    if (const auto entry = reports.find(get_grant_id(*replica)); entry != reports.end())
      copied_bytes += entry->second.copied_bytes();
  }
  return copied_bytes;
}

RecordList Observations::list_unmerged_standbys(const proto::ShardRecord& shard) const {
  RecordList standbys = filter_records(list_new_replicas(shard), [&](const proto::GrantRecord& record) {
    return !get_member(record).peer.is_responsive;
  });
  for (const proto::ShardMember& member : shard.config().standbys()) {
    const health::PeerState& peer = members.at(get_server_id(member.server())).peer;
    if (member.former_role() != proto::ShardMember::REPLICA && !peer.is_responsive &&
        peer.silent_since >= shards[shard.shard_index()].converged_time) {
      standbys.push_back(&get_record(shard, GrantId{member.grant_id()}));
    }
  }
  return standbys;
}

bool Observations::has_synchronized_since(ServerId server_id, TimePoint time) const {
  return std::ranges::all_of(shard_index.get_server_shards(server_id),
                             [&](const auto& entry) { return shards[entry.first].converged_time > time; });
}

replication::MemberSet Observations::select_usable(const replication::ShardQuorum& quorum) const {
  return quorum.select_members([&](const auto& member) { return find_member_report(*this, member) != nullptr; });
}

replication::MemberSet Observations::select_current(const replication::ShardQuorum& quorum) const {
  return quorum.select_members([&](const proto::ShardMember& member) {
    const proto::GrantReport* report = find_member_report(*this, member);
    // A report from before joined_number is outdated.
    return report != nullptr && report->is_current() &&
           std::max(report->config_number(), quorum.get_config().converged_number()) >= member.joined_number();
  });
}

}  // namespace fedpool::pool
