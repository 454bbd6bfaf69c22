#include "pool/roster.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>

namespace fedpool::pool {
namespace {

uint64_t compute_member_digest(const proto::ServerRef& member) {
  const std::string text = fmt::format("{} {} {} {}", member.name(), member.rack(), member.address(), member.host_id());
  return XXH3_64bits_withSeed(text.data(), text.size(), member.server_id());
}

}  // namespace

uint64_t compute_members_digest(const proto::PoolRoster& roster) {
  uint64_t digest = 0;
  for (const proto::ServerRef& member : roster.members()) digest += compute_member_digest(member);
  return digest;
}

RosterDelta compute_roster_delta(const proto::PoolRoster& previous, const proto::PoolRoster& next) {
  std::map<uint64_t, uint64_t> previous_digests;
  for (const proto::ServerRef& member : previous.members())
    previous_digests[member.server_id()] = compute_member_digest(member);
  RosterDelta delta;
  delta.base.set_members_digest(previous.members_digest());
  for (const proto::ServerRef& member : next.members()) {
    const auto entry = previous_digests.extract(member.server_id());
    if (!entry || entry.mapped() != compute_member_digest(member)) *delta.changed_members.Add() = member;
  }
  for (const auto& [server_id, digest] : previous_digests) delta.base.add_removed_server_ids(server_id);
  return delta;
}

void apply_roster_base(proto::PoolRoster& changes, const proto::RosterBase& base, const proto::PoolRoster& stored) {
  std::set<uint64_t> replaced_ids(base.removed_server_ids().begin(), base.removed_server_ids().end());
  for (const proto::ServerRef& member : changes.members()) replaced_ids.insert(member.server_id());
  for (const proto::ServerRef& member : stored.members()) {
    if (!replaced_ids.contains(member.server_id())) *changes.add_members() = member;
  }
}

}  // namespace fedpool::pool
