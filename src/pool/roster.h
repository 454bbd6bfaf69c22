#pragma once

// Every member of a pool stores the whole roster, so its members are compared by digest and sent as differences.

#include "pool/member.pb.h"

namespace fedpool::pool {

// Covers the fields by which a server is located and identified. Returns 0 without members.
uint64_t compute_members_digest(const proto::PoolRoster& roster);

struct RosterDelta {
  proto::RosterBase base;
  google::protobuf::RepeatedPtrField<proto::ServerRef> changed_members;
};

RosterDelta compute_roster_delta(const proto::PoolRoster& previous, const proto::PoolRoster& next);

// Adds the members of `stored` that `changes` neither has nor removes.
void apply_roster_base(proto::PoolRoster& changes, const proto::RosterBase& base, const proto::PoolRoster& stored);

}  // namespace fedpool::pool
