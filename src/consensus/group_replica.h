#pragma once

#include <map>
#include <memory>

#include "base/task_scope.h"
#include "consensus/group_host.h"
#include "consensus/raft_storage.h"
#include "consensus/voter_maintainer.h"
#include "runtime/condition.h"

namespace fedpool::consensus {

struct HostContext {
  Runtime& runtime;
  rpc::Endpoint& endpoint;
  store::MetadataStore& metadata;
  membership::Membership& membership;
  health::PeerMonitor& monitor;
  const proto::DiskEvidence& disk_evidence;
};

class GroupReplica;

class ReplicaOwner {
 public:
  enum class StopReason { kDismissed, kDestroyed, kStorageFailed };

  virtual ~ReplicaOwner() = default;

  // The delivery outlives the replica.
  virtual void send_message(const GroupReplica& replica, OutgoingMessage message) = 0;
  virtual void report_commit(const GroupReplica& replica, const proto::RaftEntry& entry) = 0;
  // Destroys `replica`, which has no write in progress.
  virtual void stop_replica(GroupReplica& replica, StopReason reason) = 0;
};

// Connects a RaftNode to the disk, the network, the failure detector and a state machine.
class GroupReplica final : public Group {
 public:
  struct FreeSpace {
    uint64_t state_bytes = 0;  // By how much the state can grow.
    uint64_t log_bytes = 0;    // By how much the log can. That includes space which the state cannot take.
  };

  // Resumes from the stored state, if there is one.
  GroupReplica(const HostContext& context, ReplicaOwner& owner, GroupKind kind, GroupId group_id,
               const StateMachineFactory& factory, const proto::RaftHardState& initial_state);
  ~GroupReplica() override;

  // Creates the state machine, unless the replica is empty, and applies the entries known to be committed.
  void apply_committed_entries();
  void bootstrap_group(std::string snapshot, std::vector<proto::ServerRef> preferred_voters, Bootstrap bootstrap);
  void handle_message(const proto::RaftMessage& message);
  void handle_evidence_change();
  // See proto::RebuildGroupRequest.
  void permit_rebuild(const std::set<ServerId>& lost_ids, const std::set<ServerId>& skipped_ids);
  void record_free_space(ServerId server_id, FreeSpace space);
  // Returns false if this server still leads although another voter could.
  bool transfer_leadership();

  [[nodiscard]] bool has_state_machine() const { return state_machine_ != nullptr; }
  [[nodiscard]] FreeSpace get_local_free_space() const;
  [[nodiscard]] GroupKind get_kind() const { return kind_; }
  [[nodiscard]] const RaftStorage& get_storage() const { return storage_; }
  [[nodiscard]] const RaftNode& get_node() const { return node_; }

  [[nodiscard]] GroupId get_id() const override { return group_id_; }
  [[nodiscard]] const proto::ServerRef& get_local_server() const override {
    return context_.monitor.get_local_state().server;
  }
  StateMachine& get_state_machine() override { return *state_machine_; }
  [[nodiscard]] bool is_leader() const override { return leadership_ && leadership_->is_started; }
  [[nodiscard]] bool is_recovering() const override { return node_.is_recovering(); }
  [[nodiscard]] bool is_current() const override;
  [[nodiscard]] bool has_caught_up() const override { return has_caught_up_; }
  [[nodiscard]] bool has_applied_whole_log() const override {
    const RaftLog& log = node_.get_log();
    return !is_recovering() && applied_index_ == log.get_last_index() && !is_joint(log.get_config());
  }
  [[nodiscard]] uint64_t get_term() const override { return leadership_ ? leadership_->term : node_.get_term(); }
  [[nodiscard]] uint64_t get_applied_index() const override { return applied_index_; }
  [[nodiscard]] std::optional<proto::ServerRef> get_leader() const override { return node_.get_leader(); }
  [[nodiscard]] std::vector<proto::ServerRef> get_voters() const override;
  [[nodiscard]] uint64_t get_rebuild_count() const override { return node_.get_log().get_config().rebuild_count(); }
  [[nodiscard]] const std::set<std::string>& get_awaited_servers() const override { return awaited_servers_; }

  [[nodiscard]] std::optional<LogSummary> summarize_log() const override { return node_.summarize_log(applied_index_); }
  [[nodiscard]] std::vector<proto::ServerRef> list_unconfirmed_voters() const override {
    return node_.list_unconfirmed_voters();
  }
  [[nodiscard]] uint64_t get_free_bytes() const override;
  [[nodiscard]] std::vector<proto::ServerRef> list_full_voters(uint64_t min_free_bytes) const override;
  void set_evicted_voters(std::set<ServerId> server_ids) override;
  [[nodiscard]] uint64_t get_max_command_bytes() const override;
  [[nodiscard]] bool is_replicated() const override;

  Task<Result<std::string>> propose_command(std::string command, bool is_deferrable) override;
  Task<Status> confirm_leadership() override { return await_confirmation(leadership_); }
  Task<Status> wait_for_voters() override { return await_settled_voters(leadership_); }
  Task<Status> destroy_group() override { return propose_destruction(leadership_); }
  void probe_servers(const std::vector<proto::ServerRef>& servers) override;
  void discard_replica(bool is_destroyed) override;
  void set_preferred_voters(std::vector<proto::ServerRef> servers) override;

 private:
  // Shared with pending tasks, which may outlive the replica.
  struct Leadership {
    GroupReplica* replica;  // nullptr once the leadership has ended.
    uint64_t term;
    Condition progress;
    bool is_started = false;
    std::map<uint64_t, std::optional<Result<std::string>>> results_by_index;
  };
  using LeadershipPtr = std::shared_ptr<Leadership>;

  static bool is_active(const LeadershipPtr& leadership);
  static Task<Result<std::string>> propose_entry(LeadershipPtr leadership, proto::RaftEntry entry,
                                                 bool is_deferrable = false);
  static Task<Status> propose_destruction(LeadershipPtr leadership);
  static Task<Status> await_confirmation(LeadershipPtr leadership);
  static Task<Status> await_settled_voters(LeadershipPtr leadership);

  void run_iteration();
  void begin_leadership();
  void end_leadership();
  void notify_state_machine();
  void update_watches();
  void apply_entry(const proto::RaftEntry& entry);
  void maybe_compact_log();
  Task<> search_moved_group();
  void set_awaited_servers(const std::set<std::string>& names);
  [[nodiscard]] store::MetadataUse get_metadata_use(const RaftOutput& output) const;
  Task<> flush_output(RaftOutput output);

  HostContext context_;
  ReplicaOwner& owner_;
  GroupKind kind_;
  GroupId group_id_;
  const StateMachineFactory& factory_;
  Timer iteration_timer_;
  GroupPeers peers_;
  RaftStorage storage_;
  RaftNode node_;

  uint64_t durable_commit_index_;
  uint64_t applied_index_ = 0;
  uint64_t applied_bytes_ = 0;  // Since the latest snapshot.
  bool is_snapshot_minimal_ = false;
  bool has_caught_up_ = false;
  bool has_lost_quorum_ = false;
  bool has_seen_leader_ = false;
  std::string notified_config_;
  std::map<ServerId, FreeSpace> free_space_by_voter_;
  std::set<std::string> awaited_servers_;
  std::set<ServerId> skipped_ids_;  // See proto::RebuildGroupRequest.
  bool is_rebuild_permitted_ = false;
  std::optional<ReplicaOwner::StopReason> stop_reason_;
  LeadershipPtr leadership_;
  std::optional<VoterMaintainer> maintainer_;  // Present together with leadership_.
  std::unique_ptr<StateMachine> state_machine_;
  TaskScope flush_scope_;
  TaskScope search_scope_;
};

}  // namespace fedpool::consensus
