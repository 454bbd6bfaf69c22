#pragma once

// Queries on the committed record of one shard.

#include <absl/container/inlined_vector.h>

#include <string>

#include "base/ids.h"
#include "base/server_ref.h"
#include "pool/state.pb.h"
#include "pool/state/grant_amounts.h"

namespace fedpool::pool {

using MemberField = google::protobuf::RepeatedPtrField<proto::ShardMember>;
using RecordList = absl::InlinedVector<const proto::GrantRecord*, 8>;

inline GrantId get_grant_id(const proto::GrantRecord& record) { return GrantId{record.grant().grant_id()}; }
inline bool is_moving(const proto::ShardRecord& shard) { return !shard.config().next_replicas().empty(); }
inline bool is_repair(proto::MoveCause cause) {
  return cause == proto::MOVE_CAUSE_SILENT || cause == proto::MOVE_CAUSE_LOST;
}
inline bool is_undersized(proto::MoveCause cause) {
  return cause == proto::MOVE_CAUSE_RESIZE || cause == proto::MOVE_CAUSE_REDUCED_REPAIR;
}

template <typename Predicate>
RecordList filter_records(const RecordList& records, Predicate predicate) {
  RecordList selected;
  for (const proto::GrantRecord* record : records) {
    if (predicate(*record)) selected.push_back(record);
  }
  return selected;
}

bool has_record(const RecordList& records, GrantId grant_id);
bool has_rack(const RecordList& records, const proto::ServerRef& server);
bool has_server(const RecordList& records, const proto::ServerRef& server);
// Returns the server names, separated by commas.
std::string format_servers(const RecordList& records);

// The shard must have a record of the grant.
const proto::GrantRecord& get_record(const proto::ShardRecord& shard, GrantId grant_id);
RecordList list_replicas(const proto::ShardRecord& shard);
// Returns the replicas that remain once the move in progress, if any, is complete.
RecordList list_final_replicas(const proto::ShardRecord& shard);
RecordList list_new_replicas(const proto::ShardRecord& shard);
RecordList list_leaving_replicas(const proto::ShardRecord& shard);
// Omits the former members.
RecordList list_standbys(const proto::ShardRecord& shard);
RecordList list_former_members(const proto::ShardRecord& shard);
RecordList list_replica_intents(const proto::ShardRecord& shard);
RecordList list_standby_intents(const proto::ShardRecord& shard);

// Whether `record` is a final replica that follows another one in the same rack.
bool is_rack_duplicate(const proto::ShardRecord& shard, const proto::GrantRecord& record);

// Returns the capacity that every replica holds for volumes, a leaving one too; 0 if the shard has no config.
uint64_t get_held_bytes(const proto::ShardRecord& shard);
// Whether the replica holds `amounts`, adjusted by its shares of the reads.
bool holds_amounts(const proto::GrantRecord& replica, const GrantAmounts& amounts);
// Whether the shard has a config, and every final replica does.
bool holds_amounts(const proto::ShardRecord& shard, const GrantAmounts& amounts);

// Returns a clause such as "the server is draining".
std::string_view describe_cause(proto::MoveCause cause);

}  // namespace fedpool::pool
