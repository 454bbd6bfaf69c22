#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "base/types.pb.h"
#include "consensus/group_id.h"
#include "consensus/log_summary.h"

namespace fedpool::consensus {

// The replicated state of a group on one server. Its methods are never called inside a Group method.
class StateMachine {
 public:
  // Runs when this server leaves the group, the group is destroyed, or the host stops; stop_leading() comes first.
  virtual ~StateMachine() = default;

  // Applies a committed command, deterministically. The result, error or not, is returned to the proposer.
  // After a restart, the commands since the last snapshot are applied again.
  virtual Result<std::string> apply_command(std::string_view command) = 0;
  [[nodiscard]] virtual std::string save_snapshot() const = 0;
  // For a server that is short of metadata space. It may omit what no command and no decision depends on.
  [[nodiscard]] virtual std::string save_minimal_snapshot() const { return save_snapshot(); }
  // Replaces the whole state. It is the first call after construction.
  virtual void restore_snapshot(std::string_view snapshot) = 0;

  // This server leads `term`, and has applied every command of earlier terms. It may already be deposed.
  virtual void start_leading(uint64_t term) = 0;
  virtual void stop_leading() = 0;
  // The set of voters or one of their addresses has changed.
  virtual void handle_voter_change() {}
  // `leader` is the first since this replica found no majority of the voters responsive. Follows start_leading().
  virtual void handle_quorum_return(const proto::ServerRef& /*leader*/) {}
  // Returns the voters according to a source outside the group. See RaftNode::needs_search.
  virtual Task<std::vector<proto::ServerRef>> find_published_voters() { co_return std::vector<proto::ServerRef>(); }
};

// One server's replica of a Raft group. It outlives its state machine, but may be deleted at any suspension point of
// other code; its pending tasks then fail with kUnavailable.
//
// The leader keeps six responsive voters, in distinct racks as far as racks allow. A voter is replaced when it drains,
// is removed, or has been silent for about four seconds. Only a proto::RebuildGroupRequest lets a minority continue.
class Group {
 public:
  virtual ~Group() = default;

  [[nodiscard]] virtual GroupId get_id() const = 0;
  [[nodiscard]] virtual const proto::ServerRef& get_local_server() const = 0;
  [[nodiscard]] virtual StateMachine& get_state_machine() = 0;
  // True from start_leading() until stop_leading().
  [[nodiscard]] virtual bool is_leader() const = 0;
  // After a start, until this replica has caught up and counts toward a majority.
  [[nodiscard]] virtual bool is_recovering() const = 0;
  // Whether this replica has a leader, and has applied all that the leader has reported as committed.
  [[nodiscard]] virtual bool is_current() const = 0;
  // Whether the state machine has been current at any time since the start. Until then it may lack old commands.
  [[nodiscard]] virtual bool has_caught_up() const = 0;
  // Whether this replica counts toward a majority, has applied every entry that it stores, and has no joint config.
  [[nodiscard]] virtual bool has_applied_whole_log() const = 0;
  // nullopt if this replica's log proves nothing.
  [[nodiscard]] virtual std::optional<LogSummary> summarize_log() const = 0;
  [[nodiscard]] virtual uint64_t get_term() const = 0;
  // During apply_command(), the index of that command.
  [[nodiscard]] virtual uint64_t get_applied_index() const = 0;
  // nullopt during an election.
  [[nodiscard]] virtual std::optional<proto::ServerRef> get_leader() const = 0;
  // The leader first, with their latest known addresses; during a change, the old and the new ones. Not deterministic,
  // so not for use in apply_command().
  [[nodiscard]] virtual std::vector<proto::ServerRef> get_voters() const = 0;
  // How often the group was rebuilt from a minority. Each rebuild may have lost the latest committed commands, and
  // raises the term by at least 2^20.
  [[nodiscard]] virtual uint64_t get_rebuild_count() const = 0;
  // The names of the servers that must answer, or be removed, before this replica may lead.
  [[nodiscard]] virtual const std::set<std::string>& get_awaited_servers() const = 0;
  // The rebooted voters, if a confirmation of their disks may let the running voters elect a leader.
  [[nodiscard]] virtual std::vector<proto::ServerRef> list_unconfirmed_voters() const = 0;
  // On the leader: the least free space for MetadataUse::kRepair among the responsive voters, as last reported.
  [[nodiscard]] virtual uint64_t get_free_bytes() const = 0;
  // On the leader: those of them with less than `min_free_bytes`.
  [[nodiscard]] virtual std::vector<proto::ServerRef> list_full_voters(uint64_t min_free_bytes) const = 0;
  // On the leader: these servers lose their votes, and get none until the next call or leadership.
  virtual void set_evicted_voters(std::set<ServerId> server_ids) = 0;
  // On the leader: the largest command that the free metadata space of a majority allows.
  [[nodiscard]] virtual uint64_t get_max_command_bytes() const = 0;
  // Whether the committed config has more than one voter.
  [[nodiscard]] virtual bool is_replicated() const = 0;

  // The following tasks fail with kUnavailable if this server is not the leader or stops being it. The outcome is then
  // unknown.

  // Returns the result of apply_command(). Commands are applied in the order in which the tasks started. Fails with
  // kResourceExhausted, and has no effect, if the command exceeds get_max_command_bytes(). With `is_deferrable`,
  // the followers learn of the commit, and apply the command, only with the next entry or heartbeat.
  virtual Task<Result<std::string>> propose_command(std::string command, bool is_deferrable = false) = 0;
  // Returns once the state machine includes every command that was committed before the call. Writes nothing.
  virtual Task<Status> confirm_leadership() = 0;
  // Returns once no change of the voters is in progress or due.
  virtual Task<Status> wait_for_voters() = 0;
  // Commits the end of the group. Every voter then deletes its state, an unreachable one after it returns. A task that
  // the state machine owns is cancelled instead of resumed.
  virtual Task<Status> destroy_group() = 0;
  // Contacts servers that may be voters. If this server is no longer one, their leader dismisses it.
  virtual void probe_servers(const std::vector<proto::ServerRef>& servers) = 0;
  // Deletes this replica without a commit. With `is_destroyed`, so does each voter that contacts this server later.
  virtual void discard_replica(bool is_destroyed) = 0;

  // On the leader: servers that should be the voters, as far as rack diversity allows. A leader that is not among them
  // hands over to one that is. Reset when the leadership ends. The caller should watch them, so that a silent one is
  // skipped.
  virtual void set_preferred_voters(std::vector<proto::ServerRef> servers) = 0;
};

}  // namespace fedpool::consensus
