#pragma once

#include <string_view>
#include <vector>

#include "base/ids.h"
#include "membership/membership.pb.h"

namespace fedpool::membership {

inline constexpr size_t kMaxAddressBytes = 262;

using RecordPointers = std::vector<const proto::ServerRecord*>;

inline ServerId get_server_id(const proto::ServerRecord& record) { return ServerId{record.server().server_id()}; }
inline bool is_alive(const proto::ServerRecord& record) { return record.liveness() == proto::ServerRecord::ALIVE; }
// A slow disk still takes the repairs that fit nowhere else.
inline bool is_up(const proto::ServerRecord& record) {
  return is_alive(record) && record.offer().state() == proto::ServerOffer::UP &&
         record.offer().disk_condition() <= proto::DISK_CONDITION_SLOW;
}
inline bool is_down(const proto::ServerRecord& record) { return record.liveness() == proto::ServerRecord::DOWN; }
// The server has not answered in time, no failure detector has declared it down, and it is not in maintenance.
inline bool is_unknown(const proto::ServerRecord& record) {
  return record.liveness() == proto::ServerRecord::SUSPECT && record.maintenance_ms() == 0;
}

bool is_valid_server(const proto::ServerRef& server);
bool is_valid_record(const proto::ServerRecord& record);
bool is_valid_summary(const proto::RackSummary& summary);

// Compares two records of one server.
bool is_newer_record(const proto::ServerRecord& left, const proto::ServerRecord& right);
// Compares the records of two servers with the same name. A running server is newer than a silent one.
bool is_newer_identity(const proto::ServerRecord& left, const proto::ServerRecord& right);
// Whether `server` may have replaced `namesake`, rather than being another host with the same name.
bool may_be_successor(const proto::ServerRef& server, const proto::ServerRef& namesake);
// Omits each silent server that is removed or has a newer namesake in its rack or at its address that was never
// renamed. Sorts the others by name.
RecordPointers select_newest_identities(RecordPointers records);

// Omits a silent server whose name has a newer identity. down_count includes the suspected servers.
proto::RackSummary summarize_rack(const std::string& rack, RecordPointers records);
uint64_t count_live_servers(const proto::RackSummary& summary);
uint64_t count_servers(const proto::RackSummary& summary);
// Returns `summary` with all servers down.
proto::RackSummary make_silent_summary(const proto::RackSummary& summary);

}  // namespace fedpool::membership
