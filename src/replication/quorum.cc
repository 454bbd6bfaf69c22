#include "replication/quorum.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::replication {
namespace {

bool has_majority(MemberSet members, MemberSet voters) { return 2 * (members & voters).count() > voters.count(); }

MemberSet get_voters(MemberSet replicas, MemberSet voting_standby) {
  return replicas.count() % 2 == 0 ? replicas | voting_standby : replicas;
}

// Whether a write on `holder_count` members, of which one has lost it, is also on a member outside `missing`.
bool has_remaining_holder(MemberSet missing, size_t holder_count) {
  return missing.none() || missing.count() + 2 <= holder_count;
}

}  // namespace

Status validate_config(const proto::ShardConfig& config) {
  const size_t longest_list = std::max(config.replicas_size(), config.next_replicas_size());
  const size_t member_count = config.replicas_size() + config.next_replicas_size() + config.standbys_size();
  if (config.number() == 0 || config.number() > kMaxConfigNumber || config.converged_number() >= config.number() ||
      config.copies() == 0 || config.copies() > kMaxCopies || config.replicas().empty() || longest_list > kMaxCopies ||
      member_count > kMaxMembers || (config.is_standby_leaving() && config.standbys_size() < 2)) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid shard config: number={} converged_number={} copies={} replicas={} next_replicas={} standbys={}",
        config.number(), config.converged_number(), config.copies(), config.replicas_size(),
        config.next_replicas_size(), config.standbys_size()));
  }
  return absl::OkStatus();
}

ShardQuorum::ShardQuorum(proto::ShardConfig config) : config_(std::move(config)) {
  FEDPOOL_CHECK(validate_config(config_).ok(), "{}", get_message(validate_config(config_)));
  replicas_ = add_members(config_.replicas());
  next_replicas_ = config_.next_replicas().empty() ? replicas_ : add_members(config_.next_replicas());
  standbys_ = add_members(config_.standbys());
  const MemberSet voting_standby = config_.is_standby_voter() ? select_standby(0) : MemberSet();
  const bool is_joint = config_.is_standby_leaving();
  if (is_joint) leaving_standbys_ = select_standby(0);
  voters_ = get_voters(replicas_, voting_standby);
  next_voters_ = get_voters(next_replicas_, is_joint ? select_standby(1) : voting_standby);
  for (const proto::ShardMember* member : members_) {
    const MemberSet rack =
        select_members([&](const auto& other) { return other.server().rack() == member->server().rack(); });
    if (std::ranges::find(racks_, rack) == racks_.end()) racks_.push_back(rack);
  }
}

MemberSet ShardQuorum::add_members(const google::protobuf::RepeatedPtrField<proto::ShardMember>& members) {
  MemberSet added;
  for (const proto::ShardMember& member : members) {
    const size_t index = find_member(GrantId{member.grant_id()}).value_or(members_.size());
    if (index == members_.size()) members_.push_back(&member);
    added.set(index);
  }
  return added;
}

MemberSet ShardQuorum::select_standby(int standby_index) const {
  if (standby_index >= config_.standbys_size()) return {};
  return MemberSet().set(*find_member(GrantId{config_.standbys(standby_index).grant_id()}));
}

std::optional<size_t> ShardQuorum::find_member(GrantId grant_id) const {
  for (size_t index = 0; index < members_.size(); ++index) {
    if (GrantId{members_[index]->grant_id()} == grant_id) return index;
  }
  return std::nullopt;
}

MemberSet ShardQuorum::select_members(const std::function<bool(const proto::ShardMember&)>& predicate) const {
  MemberSet selected;
  for (size_t index = 0; index < members_.size(); ++index) selected[index] = predicate(*members_[index]);
  return selected;
}

bool ShardQuorum::is_majority(MemberSet members) const {
  return has_majority(members, voters_) && has_majority(members, next_voters_);
}

// Every write reaches a majority of the present voters, so the next voters only confirm the config and the epoch.
bool ShardQuorum::is_read_quorum(MemberSet members, MemberSet current) const {
  return is_sync_quorum(members & current) && has_majority(members, next_voters_);
}

bool ShardQuorum::is_write_quorum(MemberSet members) const {
  const MemberSet counted = FEDPOOL_PLANTED_BUG("count_leaving_replica")
                                ? members
                                : members & (next_replicas_ | standbys_) & ~leaving_standbys_;
  const size_t copies = config_.next_replicas().empty() ? config_.copies() : next_replicas_.count();
  const size_t rack_count = std::ranges::count_if(racks_, [&](MemberSet rack) { return (rack & counted).any(); });
  return rack_count >= copies && is_majority(members);
}

bool ShardQuorum::is_sync_quorum(MemberSet current) const { return has_majority(current, voters_); }

bool ShardQuorum::intersects_write_quorums(MemberSet members) const {
  const auto intersects = [&](MemberSet replicas) {
    return ((replicas | standbys_) & ~members).count() < replicas.count();
  };
  return !config_.has_dropped_member() && !config_.has_lost_majority() && (members & replicas_).any() &&
         intersects(replicas_) && intersects(next_replicas_);
}

bool ShardQuorum::is_recovery_quorum(size_t member_index, MemberSet sources) const {
  if (!replicas_[member_index]) return false;
  if (FEDPOOL_PLANTED_BUG("restart_merge_from_one") && (sources & replicas_).any()) return true;
  const MemberSet missing = (get_all() & ~sources).reset(member_index);
  if (config_.has_lost_majority()) return missing.none();
  // A standby that has voted since the last convergence may share its writes with only one of two replicas.
  if (voters_.count() == 2 && (missing & standbys_).any()) return false;
  if (has_remaining_holder(missing & voters_, voters_.count() / 2 + 1)) return true;
  return !config_.has_dropped_member() && has_remaining_holder(missing & (replicas_ | standbys_), replicas_.count()) &&
         has_remaining_holder(missing & (next_replicas_ | standbys_), next_replicas_.count());
}

}  // namespace fedpool::replication
