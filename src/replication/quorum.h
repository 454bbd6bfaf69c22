#pragma once

#include <functional>
#include <map>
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

[[nodiscard]] inline bool is_former_member(const proto::ShardConfig& config, const proto::ShardMember& member) {
  return member.left_number() > config.converged_number();
}
[[nodiscard]] inline bool has_learners(const proto::ShardConfig& config) {
  return config.learning_number() == config.number();
}
// Returns what the config records about the disk of the incarnation that it names.
proto::ShardMember::DiskState get_disk_state(const proto::ShardConfig& config, const proto::ShardMember& member);
// Returns the number of racks in a write quorum.
size_t get_required_copies(const proto::ShardConfig& config);

// How the members differ from their config.
struct Relocations {
  std::map<size_t, std::string> addresses;       // By member index.
  MemberSet in_other_rack;                       // These vote, but count as no copy of a new write.
  std::map<size_t, uint64_t> resumption_epochs;  // By member index. See SyncRange.resumption_epoch.
  // These have rebooted and not recovered. With any of them, there is no write quorum, and each read quorum includes
  // the replicas among them and the arbiter. See replication/epoch.h.
  MemberSet read_only;
  size_t arbiter_index = 0;

  bool operator==(const Relocations&) const = default;
};

// One config, with its members numbered and its quorum rules. Immutable.
class ShardQuorum {
 public:
  explicit ShardQuorum(proto::ShardConfig config, Relocations relocations = {});
  ShardQuorum(const ShardQuorum&) = delete;
  ShardQuorum& operator=(const ShardQuorum&) = delete;

  [[nodiscard]] const proto::ShardConfig& get_config() const { return config_; }
  // Each grant once: replicas, then new replicas, then standbys, then former members.
  [[nodiscard]] const std::vector<const proto::ShardMember*>& get_members() const { return members_; }
  [[nodiscard]] std::optional<size_t> find_member(GrantId grant_id) const;
  [[nodiscard]] MemberSet select_members(const std::function<bool(const proto::ShardMember&)>& predicate) const;

  [[nodiscard]] MemberSet get_all() const { return replicas_ | next_replicas_ | standbys_; }
  [[nodiscard]] MemberSet get_replicas() const { return replicas_; }
  // Equals get_replicas() outside a move.
  [[nodiscard]] MemberSet get_next_replicas() const { return next_replicas_; }
  [[nodiscard]] bool is_read_only() const { return relocations_.read_only.any(); }
  [[nodiscard]] MemberSet get_read_only_replicas() const { return relocations_.read_only & replicas_; }
  // Includes the former members.
  [[nodiscard]] MemberSet get_standbys() const { return standbys_; }
  [[nodiscard]] MemberSet get_former_members() const { return former_members_; }
  // The replicas and, if their number is even, the standby that votes among them.
  [[nodiscard]] MemberSet get_voters() const { return voters_; }
  [[nodiscard]] MemberSet select_by_disk_state(proto::ShardMember::DiskState state) const;
  [[nodiscard]] size_t count_racks(MemberSet members) const;

  // Whether `members` has a majority of the present and, unless these are learners, of the next voters. Any two such
  // sets intersect.
  [[nodiscard]] bool is_majority(MemberSet members) const;
  // Whether the highest version among `members` is at least that of every acknowledged write. `current` holds the
  // members that have caught up since their last restart.
  [[nodiscard]] bool is_read_quorum(MemberSet members, MemberSet current) const;
  // Whether a write that is durable on `members` may be acknowledged.
  [[nodiscard]] bool is_write_quorum(MemberSet members) const;
  // Whether a replica that has merged the `current` members holds every write that reached a majority.
  [[nodiscard]] bool is_sync_quorum(MemberSet current) const;

  // Until a manager readmits a restarted server, its member may run elsewhere than the config says.
  [[nodiscard]] const std::string& get_address(size_t index) const;
  [[nodiscard]] const Relocations& get_relocations() const { return relocations_; }

 private:
  MemberSet add_members(const google::protobuf::RepeatedPtrField<proto::ShardMember>& members);
  [[nodiscard]] MemberSet select_standby(int standby_index) const;

  proto::ShardConfig config_;
  Relocations relocations_;
  std::vector<const proto::ShardMember*> members_;
  MemberSet replicas_;
  MemberSet next_replicas_;
  MemberSet standbys_;
  MemberSet former_members_;
  MemberSet copy_holders_;  // The members that count as a copy of a new write.
  size_t required_copies_ = 0;
  MemberSet voters_;
  MemberSet next_voters_;
  std::vector<MemberSet> racks_;
};

// Sets the read-only members if reads need them. `serving` holds the members that grant writable epochs.
void select_read_only_members(const ShardQuorum& quorum, MemberSet serving, MemberSet read_only,
                              Relocations& relocations);

}  // namespace fedpool::replication
