#include "replication/quorum.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/write_history.h"

namespace fedpool::replication {
namespace {

static_assert(kMaxCopies <= kMaxArbiterCount);

bool has_majority(MemberSet members, MemberSet voters) { return 2 * (members & voters).count() > voters.count(); }

MemberSet select_voters(MemberSet replicas, MemberSet voting_standby) {
  return replicas.count() % 2 == 0 ? replicas | voting_standby : replicas;
}

}  // namespace

Status validate_config(const proto::ShardConfig& config) {
  const size_t longest_list = std::max<size_t>(config.replicas_size(), get_required_copies(config));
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

proto::ShardMember::DiskState get_disk_state(const proto::ShardConfig& config, const proto::ShardMember& member) {
  if (member.disk_state() == proto::ShardMember::REMOVED) return proto::ShardMember::REMOVED;
  if (member.joined_number() <= config.converged_number()) return proto::ShardMember::INTACT;
  return member.disk_state_incarnation() == member.incarnation() ? member.disk_state() : proto::ShardMember::UNVERIFIED;
}

size_t get_required_copies(const proto::ShardConfig& config) {
  if (config.next_replicas().empty()) return config.copies();
  return std::max<size_t>(config.next_replicas_size(), config.next_copies());
}

ShardQuorum::ShardQuorum(proto::ShardConfig config, Relocations relocations)
    : config_(std::move(config)), relocations_(std::move(relocations)) {
  FEDPOOL_CHECK(validate_config(config_).ok(), "{}", get_message(validate_config(config_)));
  replicas_ = add_members(config_.replicas());
  next_replicas_ = config_.next_replicas().empty() ? replicas_ : add_members(config_.next_replicas());
  standbys_ = add_members(config_.standbys());
  const MemberSet voting_standby = config_.is_standby_voter() ? select_standby(0) : MemberSet();
  const bool is_joint = config_.is_standby_leaving();
  former_members_ = standbys_ & select_members([&](const auto& member) { return is_former_member(config_, member); });
  copy_holders_ = (next_replicas_ | standbys_) & ~former_members_ & ~(is_joint ? select_standby(0) : MemberSet());
  copy_holders_ &= ~relocations_.in_other_rack;
  if (is_read_only()) copy_holders_.reset();
  required_copies_ = get_required_copies(config_);
  voters_ = select_voters(replicas_, voting_standby);
  next_voters_ =
      has_learners(config_) ? voters_ : select_voters(next_replicas_, is_joint ? select_standby(1) : voting_standby);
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

MemberSet ShardQuorum::select_by_disk_state(proto::ShardMember::DiskState state) const {
  MemberSet selected;
  for (size_t index = 0; index < members_.size(); ++index) {
    const proto::ShardMember::DiskState recorded = get_disk_state(config_, *members_[index]);
    const bool has_rebooted = relocations_.read_only[index] && recorded == proto::ShardMember::INTACT;
    selected[index] = (has_rebooted ? proto::ShardMember::UNVERIFIED : recorded) == state;
  }
  return selected;
}

const std::string& ShardQuorum::get_address(size_t index) const {
  const auto entry = relocations_.addresses.find(index);
  return entry != relocations_.addresses.end() ? entry->second : members_[index]->server().address();
}

size_t ShardQuorum::count_racks(MemberSet members) const {
  return std::ranges::count_if(racks_, [&](MemberSet rack) { return (rack & members).any(); });
}

bool ShardQuorum::is_majority(MemberSet members) const {
  return has_majority(members, voters_) && has_majority(members, next_voters_);
}

// Every write reaches a majority of the present voters, so the next voters only confirm the config and the epoch.
bool ShardQuorum::is_read_quorum(MemberSet members, MemberSet current) const {
  if (!has_majority(members, next_voters_)) return false;
  if (!is_read_only()) return is_sync_quorum(members & current);
  // A write that counts a copy from before the reboot may reach its quorum at any time, so a majority is not enough.
  const MemberSet required = get_read_only_replicas().set(relocations_.arbiter_index);
  return (required & ~members).none() && is_sync_quorum((members & current) | get_read_only_replicas()) &&
         WriteHistory(*this).is_recovery_quorum(members, current & ~relocations_.read_only);
}

bool ShardQuorum::is_write_quorum(MemberSet members) const {
  const MemberSet counted = FEDPOOL_PLANTED_BUG("count_leaving_replica") ? members : members & copy_holders_;
  return counted.count() >= required_copies_ && count_racks(counted) >= required_copies_ && is_majority(members);
}

bool ShardQuorum::is_sync_quorum(MemberSet current) const { return has_majority(current, voters_); }

void select_read_only_members(const ShardQuorum& quorum, MemberSet serving, MemberSet read_only,
                              Relocations& relocations) {
  relocations.read_only.reset();
  relocations.arbiter_index = 0;
  const MemberSet arbiters = serving & quorum.get_replicas();
  if ((read_only & quorum.get_replicas()).none() || arbiters.none() || quorum.is_majority(serving)) return;
  Relocations candidate = relocations;
  candidate.read_only = read_only;
  candidate.arbiter_index = *MemberIndices(arbiters);
  if (ShardQuorum(quorum.get_config(), candidate).is_read_quorum(serving | read_only, serving))
    relocations = std::move(candidate);
}

}  // namespace fedpool::replication
