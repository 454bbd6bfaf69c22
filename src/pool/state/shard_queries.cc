#include "pool/state/shard_queries.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "replication/quorum.h"

namespace fedpool::pool {
namespace {

RecordList list_records(const proto::ShardRecord& shard, const MemberField& members) {
  RecordList records;
  for (const proto::ShardMember& member : members) records.push_back(&get_record(shard, GrantId{member.grant_id()}));
  return records;
}

RecordList list_standby_entries(const proto::ShardRecord& shard, bool is_former) {
  RecordList records;
  for (const proto::ShardMember& member : shard.config().standbys()) {
    if (replication::is_former_member(shard.config(), member) != is_former) continue;
    records.push_back(&get_record(shard, GrantId{member.grant_id()}));
  }
  return records;
}

RecordList subtract_records(const RecordList& records, const RecordList& excluded) {
  return filter_records(records, [&](const auto& record) { return !has_record(excluded, get_grant_id(record)); });
}

RecordList list_intents(const proto::ShardRecord& shard, bool is_standby) {
  RecordList intents;
  for (const proto::GrantRecord& record : shard.grants()) {
    if (record.state() == proto::GrantRecord::INTENDED && record.grant().is_standby() == is_standby) {
      intents.push_back(&record);
    }
  }
  return intents;
}

}  // namespace

bool has_record(const RecordList& records, GrantId grant_id) {
  return std::ranges::any_of(records, [&](const auto* record) { return get_grant_id(*record) == grant_id; });
}

bool has_rack(const RecordList& records, const proto::ServerRef& server) {
  return std::ranges::any_of(records, [&](const auto* record) { return record->server().rack() == server.rack(); });
}

bool has_server(const RecordList& records, const proto::ServerRef& server) {
  return std::ranges::any_of(records,
                             [&](const auto* record) { return record->server().server_id() == server.server_id(); });
}

std::string format_servers(const RecordList& records) {
  std::vector<std::string_view> names;
  for (const proto::GrantRecord* record : records) names.push_back(record->server().name());
  return fmt::to_string(fmt::join(names, ", "));
}

const proto::GrantRecord& get_record(const proto::ShardRecord& shard, GrantId grant_id) {
  const auto record = std::find_if(shard.grants().begin(), shard.grants().end(),
                                   [&](const auto& candidate) { return get_grant_id(candidate) == grant_id; });
  FEDPOOL_CHECK(record != shard.grants().end(), "shard_index={} has no record of grant_id={:x}", shard.shard_index(),
                to_number(grant_id));
  return *record;
}

RecordList list_replicas(const proto::ShardRecord& shard) { return list_records(shard, shard.config().replicas()); }

RecordList list_final_replicas(const proto::ShardRecord& shard) {
  return is_moving(shard) ? list_records(shard, shard.config().next_replicas()) : list_replicas(shard);
}

RecordList list_new_replicas(const proto::ShardRecord& shard) {
  return subtract_records(list_final_replicas(shard), list_replicas(shard));
}

RecordList list_leaving_replicas(const proto::ShardRecord& shard) {
  return subtract_records(list_replicas(shard), list_final_replicas(shard));
}

RecordList list_standbys(const proto::ShardRecord& shard) { return list_standby_entries(shard, false); }
RecordList list_former_members(const proto::ShardRecord& shard) { return list_standby_entries(shard, true); }
RecordList list_replica_intents(const proto::ShardRecord& shard) { return list_intents(shard, false); }
RecordList list_standby_intents(const proto::ShardRecord& shard) { return list_intents(shard, true); }

bool is_rack_duplicate(const proto::ShardRecord& shard, const proto::GrantRecord& record) {
  bool is_rack_used = false;
  for (const auto& replica : is_moving(shard) ? shard.config().next_replicas() : shard.config().replicas()) {
    if (replica.grant_id() == record.grant().grant_id()) return is_rack_used;
    is_rack_used |= replica.server().rack() == record.server().rack();
  }
  return false;
}

uint64_t get_held_bytes(const proto::ShardRecord& shard) {
  uint64_t held_bytes = shard.has_config() ? UINT64_MAX : 0;
  for (const MemberField* replicas : {&shard.config().replicas(), &shard.config().next_replicas()}) {
    for (const proto::ShardMember& replica : *replicas) {
      held_bytes =
          std::min(held_bytes, get_amounts(get_record(shard, GrantId{replica.grant_id()}).grant()).capacity_bytes);
    }
  }
  return held_bytes;
}

bool holds_amounts(const proto::GrantRecord& replica, const GrantAmounts& amounts) {
  return covers_amounts(get_amounts(replica.grant()), add_read_shares(amounts, replica.grant().read_share_count()));
}

bool holds_amounts(const proto::ShardRecord& shard, const GrantAmounts& amounts) {
  return shard.has_config() && std::ranges::all_of(list_final_replicas(shard), [&](const auto* replica) {
           return holds_amounts(*replica, amounts);
         });
}

std::string_view describe_cause(proto::MoveCause cause) {
  switch (cause) {
    case proto::MOVE_CAUSE_SILENT:
      return "the server is unreachable";
    case proto::MOVE_CAUSE_LOST:
      return "the replica is lost";
    case proto::MOVE_CAUSE_DRAIN:
      return "the server is draining";
    case proto::MOVE_CAUSE_SLOW:
      return "the disk is slower than advertised";
    case proto::MOVE_CAUSE_LATE:
      return "the server keeps answering the gateways late";
    case proto::MOVE_CAUSE_METADATA:
      return "the server is short of metadata space";
    case proto::MOVE_CAUSE_RESIZE:
      return "the server cannot meet the new target, or has no snapshot space";
    case proto::MOVE_CAUSE_REDUCED_REPAIR:
      return "its repair found too few IOPS there";
    case proto::MOVE_CAUSE_EVICTION:
      return "a repair needs the server's resources";
    case proto::MOVE_CAUSE_REPACKING:
      return "a new or growing pool needs the server's resources";
    case proto::MOVE_CAUSE_REBALANCE:
      return "a new server is less loaded";
    case proto::MOVE_CAUSE_OVERLOAD:
      return "writes overload the nearly full disk";
    case proto::MOVE_CAUSE_SHARED_RACK:
      return "another replica is in the same rack";
    case proto::MOVE_CAUSE_COPY_COUNT:
      return "the copy count has changed";
    default:
      return "the shard is new";
  }
}

}  // namespace fedpool::pool
