#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/layout.pb.h"
#include "replication/member_set.h"

namespace fedpool::replication {

inline constexpr size_t kMaxCopies = 5;

// Checks a config received from a peer against the limits that ShardQuorum requires.
Status validate_config(const proto::ShardConfig& config);

// One config, with its members numbered and its quorum rules. Immutable.
class ShardQuorum {
 public:
  explicit ShardQuorum(proto::ShardConfig config);
  ShardQuorum(const ShardQuorum&) = delete;
  ShardQuorum& operator=(const ShardQuorum&) = delete;

  [[nodiscard]] const proto::ShardConfig& get_config() const { return config_; }
  // Each grant once: replicas, then new replicas, then standbys.
  [[nodiscard]] const std::vector<const proto::ShardMember*>& get_members() const { return members_; }
  [[nodiscard]] std::optional<size_t> find_member(GrantId grant_id) const;
  [[nodiscard]] MemberSet select_members(const std::function<bool(const proto::ShardMember&)>& predicate) const;

  [[nodiscard]] MemberSet get_all() const { return replicas_ | next_replicas_ | standbys_; }
  [[nodiscard]] MemberSet get_replicas() const { return replicas_; }
  // Equals get_replicas() outside a move.
  [[nodiscard]] MemberSet get_next_replicas() const { return next_replicas_; }
  [[nodiscard]] MemberSet get_standbys() const { return standbys_; }

  // Whether `members` has a majority of the present and of the next voters. Any two such sets intersect.
  [[nodiscard]] bool is_majority(MemberSet members) const;
  // Whether the highest version among `members` is at least that of every acknowledged write. `current` holds the
  // members that have caught up since their last restart.
  [[nodiscard]] bool is_read_quorum(MemberSet members, MemberSet current) const;
  // Whether a write that is durable on `members` may be acknowledged.
  [[nodiscard]] bool is_write_quorum(MemberSet members) const;
  // Whether a replica that has merged the `current` members holds every write that reached a majority.
  [[nodiscard]] bool is_sync_quorum(MemberSet current) const;
  // Whether `members` includes a holder of every write that has reached a write quorum.
  [[nodiscard]] bool intersects_write_quorums(MemberSet members) const;
  // Whether the restarted replica `member_index` has recovered, by merging `sources`, every acknowledged write that it
  // would have lost if its disk is old.
  [[nodiscard]] bool is_recovery_quorum(size_t member_index, MemberSet sources) const;

 private:
  MemberSet add_members(const google::protobuf::RepeatedPtrField<proto::ShardMember>& members);
  [[nodiscard]] MemberSet select_standby(int standby_index) const;

  proto::ShardConfig config_;
  std::vector<const proto::ShardMember*> members_;
  MemberSet replicas_;
  MemberSet next_replicas_;
  MemberSet standbys_;
  MemberSet leaving_standbys_;
  MemberSet voters_;
  MemberSet next_voters_;
  std::vector<MemberSet> racks_;
};

}  // namespace fedpool::replication
