#include "consensus/group_host.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>
#include <set>

#include "base/check.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/consensus.pb.h"
#include "consensus/group_replica.h"

namespace fedpool::consensus {
namespace {

using Tombstone = proto::GroupTombstones::Tombstone;
using DeliverRequest = proto::DeliverRaftMessageRequest;

constexpr Duration kStorageRetryDelay = 2s;
constexpr Duration kTransferTimeout = 500ms;
constexpr Duration kTransferPollInterval = 5ms;
// Well below rpc::kCallTimeout. A later reply is a call of its own.
constexpr Duration kReplyTimeout = 250ms;
constexpr int kMaxTombstoneCount = 1024;
constexpr std::string_view kTombstonesKey = "consensus/tombstones";

class Host final : public GroupHost, private ReplicaOwner {
 public:
  explicit Host(const HostContext& context)
      : context_(context),
        deliver_method_(context.endpoint.serve<DeliverRequest>(
            [this](DeliverRequest request) { return handle_delivery(std::move(request)); })),
        find_leader_method_(context.endpoint.serve<proto::FindLeaderRequest>(
            [this](const proto::FindLeaderRequest& request) { return describe_replica(request); })),
        rebuild_method_(context.endpoint.serve<proto::RebuildGroupRequest>(
            [this](proto::RebuildGroupRequest request) { return permit_rebuild(std::move(request)); })) {
    tombstones_.ParseFromString(context.metadata.get_metadata(kTombstonesKey).value_or(""));
  }

  rpc::Registration register_kind(GroupKind kind, StateMachineFactory factory) override {
    FEDPOOL_CHECK(factories_.emplace(kind, std::move(factory)).second, "kind={} is already registered",
                  to_number(kind));
    for (const GroupId group_id : RaftStorage::list_groups(context_.metadata, kind)) start_replica(group_id, kind);
    return std::make_unique<KindRegistration>(*this, kind);
  }

  Task<Status> create_group(GroupId group_id, GroupKind kind, std::string snapshot,
                            std::vector<proto::ServerRef> preferred_voters, Bootstrap bootstrap) override {
    const Tombstone& tombstone = get_tombstone(group_id);
    const bool has_left = tombstone.is_destroyed() || tombstone.dismissal_position().term() >= bootstrap.first_position;
    if (stopping_groups_.contains(group_id) || (!replicas_.contains(group_id) && has_left)) {
      co_return absl::FailedPreconditionError(fmt::format("group {:016x} has left this server", to_number(group_id)));
    }
    if (!replicas_.contains(group_id)) {
      start_replica(group_id, kind).bootstrap_group(std::move(snapshot), std::move(preferred_voters), bootstrap);
    }
    co_return co_await replicas_.at(group_id)->wait_for_voters();
  }

  Group* find_group(GroupId group_id) override {
    GroupReplica* replica = find_replica(group_id);
    return replica != nullptr && replica->has_state_machine() ? replica : nullptr;
  }

  [[nodiscard]] bool is_destroyed(GroupId group_id) const override { return get_tombstone(group_id).is_destroyed(); }

  Task<Status> record_destruction(GroupId group_id, std::vector<proto::ServerRef> absent_servers) override {
    Tombstone& tombstone = add_tombstone(group_id);
    if (!replicas_.contains(group_id)) tombstone.set_is_destroyed(true);
    tombstone.set_is_missed(true);
    tombstone.mutable_absent_servers()->Assign(absent_servers.begin(), absent_servers.end());
    std::vector<store::MetadataChange> changes{{std::string(kTombstonesKey), tombstones_.SerializeAsString()}};
    co_return co_await context_.metadata.commit_metadata(std::move(changes));
  }

  [[nodiscard]] const proto::GroupTombstones& get_tombstones() const override { return tombstones_; }

  [[nodiscard]] size_t get_group_count() const override {
    return std::ranges::count_if(replicas_, [](const auto& entry) { return entry.second->has_state_machine(); });
  }

  [[nodiscard]] std::vector<proto::GroupReplicaState> list_replicas() const override {
    std::vector<proto::GroupReplicaState> states;
    for (const auto& [group_id, replica] : replicas_) {
      const RaftNode& node = replica->get_node();
      if (!replica->has_state_machine() || !node.may_campaign() || node.is_dismissed()) continue;
      proto::GroupReplicaState& state = states.emplace_back();
      state.set_group_id(to_number(group_id));
      state.set_group_kind(to_number(replica->get_kind()));
      *state.mutable_position() = to_message(node.get_log().get_last_position());
      *state.mutable_config() = node.get_log().get_config();
      state.set_is_leader(replica->is_leader());
      state.set_is_recovering(node.is_recovering());
    }
    return states;
  }

  void set_commit_observer(CommitObserver observer) override { commit_observer_ = std::move(observer); }

  void handle_evidence_change() override {
    for (const auto& [group_id, replica] : replicas_) replica->handle_evidence_change();
  }

  Task<> transfer_leaderships() override {
    const TimePoint deadline = context_.runtime.get_time() + kTransferTimeout;
    for (bool is_done = false; !is_done && context_.runtime.get_time() < deadline;) {
      is_done = true;
      for (const auto& [group_id, replica] : replicas_) is_done &= replica->transfer_leadership();
      co_await sleep_for(context_.runtime, kTransferPollInterval);
    }
  }

 private:
  class KindRegistration final : public rpc::MethodRegistration {
   public:
    KindRegistration(Host& host, GroupKind kind) : host_(host), kind_(kind) {}
    ~KindRegistration() override { host_.unregister_kind(kind_); }

   private:
    Host& host_;
    GroupKind kind_;
  };

  void unregister_kind(GroupKind kind) {
    // extract() hides each replica from find_group() before its state machine is destroyed.
    for (auto next = replicas_.begin(); next != replicas_.end();) {
      if (const auto entry = next++; entry->second->get_kind() == kind) replicas_.extract(entry);
    }
    factories_.erase(kind);
  }

  GroupReplica& start_replica(GroupId group_id, GroupKind kind) {
    ReplicaOwner& owner = *this;
    proto::RaftHardState initial_state;
    *initial_state.mutable_dismissal_position() = get_tombstone(group_id).dismissal_position();
    *initial_state.mutable_abandoned_ranges() = get_tombstone(group_id).abandoned_ranges();
    auto& replica = replicas_[group_id];
    replica = std::make_unique<GroupReplica>(context_, owner, kind, group_id, factories_.at(kind), initial_state);
    replica->apply_committed_entries();
    return *replica;
  }

  void report_commit(const GroupReplica& replica, const proto::RaftEntry& entry) override {
    if (commit_observer_) commit_observer_(replica, entry);
  }

  void stop_replica(GroupReplica& replica, StopReason reason) override {
    const GroupId group_id = replica.get_id();
    const GroupKind kind = replica.get_kind();
    std::vector<store::MetadataChange> deletion = replica.get_storage().encode_deletion();
    const proto::RaftPosition dismissal_position = replica.get_node().get_dismissal_position();
    const AbandonedRanges abandoned_ranges = replica.get_node().get_abandoned_ranges();
    const bool is_log_abandoned = is_abandoned(abandoned_ranges, replica.get_node().get_log().get_last_position());
    replicas_.extract(group_id);
    stopping_groups_.insert(group_id);
    if (reason == StopReason::kStorageFailed) {
      tasks_.spawn(restart_replica(group_id, kind));
      return;
    }
    if (is_log_abandoned) {
      log_warning("group {:016x}: `cluster recover` has rebuilt it without the log of this server, which is discarded",
                  to_number(group_id));
    }
    if (reason == StopReason::kDestroyed || is_log_abandoned ||
        to_position(dismissal_position) > to_position(get_tombstone(group_id).dismissal_position())) {
      Tombstone& tombstone = add_tombstone(group_id);
      tombstone.set_is_destroyed(reason == StopReason::kDestroyed);
      *tombstone.mutable_dismissal_position() = dismissal_position;
      *tombstone.mutable_abandoned_ranges() = abandoned_ranges;
      deletion.push_back({std::string(kTombstonesKey), tombstones_.SerializeAsString()});
    }
    tasks_.spawn(delete_replica_state(group_id, std::move(deletion)));
  }

  Tombstone& add_tombstone(GroupId group_id) {
    auto& tombstones = *tombstones_.mutable_tombstones();
    const auto previous = std::ranges::find(tombstones, to_number(group_id), &Tombstone::group_id);
    Tombstone tombstone = get_tombstone(group_id);
    if (previous != tombstones.end()) tombstones.erase(previous);
    const auto is_erasable = [](const Tombstone& other) { return other.absent_servers().empty(); };
    auto erasable = tombstones | std::views::filter(is_erasable);
    if (std::ranges::distance(erasable) >= kMaxTombstoneCount) {
      // Half of the entries are reserved for destructions that a server has missed.
      const bool is_reserve_full = 2 * std::ranges::count_if(erasable, &Tombstone::is_missed) > kMaxTombstoneCount;
      tombstones.erase(
          (is_reserve_full ? erasable.begin() : std::ranges::find_if_not(erasable, &Tombstone::is_missed)).base());
    }
    tombstone.set_group_id(to_number(group_id));
    return *tombstones.Add() = std::move(tombstone);
  }

  // Resumes from the last durable state, as after a crash.
  Task<> restart_replica(GroupId group_id, GroupKind kind) {
    FEDPOOL_COVER("consensus.storage_failed");
    co_await sleep_for(context_.runtime, kStorageRetryDelay);
    stopping_groups_.erase(group_id);
    if (factories_.contains(kind)) start_replica(group_id, kind);
  }

  Task<> delete_replica_state(GroupId group_id, std::vector<store::MetadataChange> changes) {
    const Status status = co_await context_.metadata.commit_metadata(std::move(changes));
    log_debug("group {:016x}: deleted the local replica: {}", to_number(group_id), status.ToString());
    stopping_groups_.erase(group_id);
  }

  void send_message(const GroupReplica& replica, OutgoingMessage message) override {
    if (context_.membership.is_fenced(get_server_id(message.recipient))) return;
    DeliverRequest request;
    request.set_recipient_id(message.recipient.server_id());
    request.set_sender_incarnation(to_number(context_.monitor.get_local_state().incarnation));
    request.set_group_id(to_number(replica.get_id()));
    request.set_group_kind(to_number(replica.get_kind()));
    *request.mutable_message() = std::move(message.message);
    const auto pending = pending_replies_.find({replica.get_id(), get_server_id(message.recipient)});
    if (request.message().has_append_reply() && pending != pending_replies_.end() && !pending->second.reply) {
      pending->second.reply = std::move(request);
      return pending->second.completed.notify_all();
    }
    FEDPOOL_COVER("consensus.message_call");
    request.set_accepts_reply(request.message().has_append());
    tasks_.spawn(await_delivery(replica.get_id(), get_server_id(message.recipient),
                                context_.endpoint.call(message.recipient.address(), request)));
  }

  Task<> await_delivery(GroupId group_id, ServerId recipient_id, Task<Result<DeliverRequest::Response>> call) {
    const auto response = co_await call;
    if (response.ok() && response->has_reply()) deliver_message(response->reply()).IgnoreError();
    GroupReplica* replica = find_replica(group_id);
    if (!response.ok() || replica == nullptr) co_return;
    if (response->has_free_metadata_bytes()) {
      const uint64_t state_bytes = response->free_metadata_bytes();
      replica->record_free_space(recipient_id, {state_bytes, std::max(state_bytes, response->free_log_bytes())});
    }
    if (response->is_destroyed()) replica->discard_replica(true);
  }

  Task<Result<DeliverRequest::Response>> handle_delivery(DeliverRequest request) {
    Result<DeliverRequest::Response> response = deliver_message(request);
    if (!response.ok() || response->is_destroyed() || !request.accepts_reply()) co_return response;
    const auto [pending, is_new] = pending_replies_.try_emplace(
        {GroupId{request.group_id()}, get_server_id(request.message().sender())}, context_.runtime);
    if (!is_new) co_return response;
    const absl::Cleanup erase_pending = [&] { pending_replies_.erase(pending); };
    co_await pending->second.completed.wait_for(kReplyTimeout);
    if (pending->second.reply) *response->mutable_reply() = *std::move(pending->second.reply);
    co_return response;
  }

  Result<DeliverRequest::Response> deliver_message(const DeliverRequest& request) {
    const proto::ServerRef& sender = request.message().sender();
    const GroupId group_id{request.group_id()};
    const GroupKind kind{request.group_kind()};
    if (request.recipient_id() != context_.monitor.get_local_state().server.server_id() ||
        context_.membership.is_fenced(get_server_id(sender)) || !factories_.contains(kind) ||
        stopping_groups_.contains(group_id)) {
      return absl::FailedPreconditionError("this server does not accept the Raft message");
    }
    context_.monitor.report_contact(sender, Incarnation{request.sender_incarnation()});
    DeliverRequest::Response response;
    response.set_is_destroyed(get_tombstone(group_id).is_destroyed());
    const proto::RaftMessage& message = request.message();
    if (GroupReplica* replica = find_replica(group_id)) {
      replica->handle_message(message);
      const GroupReplica::FreeSpace space = replica->get_local_free_space();
      response.set_free_metadata_bytes(space.state_bytes);
      response.set_free_log_bytes(space.log_bytes);
    } else if (!response.is_destroyed() && (message.has_append() || message.has_vote() || message.has_probe())) {
      // This server may also be a voter whose disk is older than the group.
      start_replica(group_id, kind).handle_message(message);
    }
    return response;
  }

  Task<Result<proto::FindLeaderRequest::Response>> describe_replica(proto::FindLeaderRequest request) {
    const GroupId group_id{request.group_id()};
    const Group* group = find_group(group_id);
    if (group == nullptr && !request.accepts_former_replica()) {
      co_return absl::NotFoundError(fmt::format("the server has no replica of group {:016x}", to_number(group_id)));
    }
    if (stopping_groups_.contains(group_id)) co_return absl::UnavailableError("the replica is stopped");
    proto::FindLeaderRequest::Response response;
    const GroupReplica* replica = find_replica(group_id);
    *response.mutable_position() = replica != nullptr ? to_message(replica->get_node().get_reported_position())
                                                      : get_tombstone(group_id).dismissal_position();
    if (group == nullptr) co_return response;
    response.set_is_learner(!replica->get_node().may_campaign());
    response.set_is_leader(group->is_leader());
    for (const proto::ServerRef& voter : group->get_voters()) *response.add_voters() = voter;
    co_return response;
  }

  Task<Result<proto::RebuildGroupRequest::Response>> permit_rebuild(proto::RebuildGroupRequest request) {
    const std::set<ServerId> lost_ids = membership::to_server_ids(request.lost_server_ids());
    FEDPOOL_CO_RETURN_IF_ERROR(context_.membership.check_fenced(lost_ids));
    if (GroupReplica* replica = find_replica(GroupId{request.group_id()})) {
      replica->permit_rebuild(lost_ids, membership::to_server_ids(request.skipped_server_ids()));
    }
    co_return proto::RebuildGroupRequest::Response();
  }

  GroupReplica* find_replica(GroupId group_id) {
    const auto entry = replicas_.find(group_id);
    return entry == replicas_.end() ? nullptr : entry->second.get();
  }

  // Returns an empty tombstone if there is none.
  [[nodiscard]] const Tombstone& get_tombstone(GroupId group_id) const {
    const auto tombstone = std::ranges::find(tombstones_.tombstones(), to_number(group_id), &Tombstone::group_id);
    return tombstone == tombstones_.tombstones().end() ? Tombstone::default_instance() : *tombstone;
  }

  // A call with an append that waits for the local replica's reply.
  struct PendingReply {
    explicit PendingReply(Scheduler& scheduler) : completed(scheduler) {}

    Condition completed;
    std::optional<DeliverRequest> reply;
  };

  HostContext context_;
  std::map<std::pair<GroupId, ServerId>, PendingReply> pending_replies_;  // By group and leader.
  std::map<GroupKind, StateMachineFactory> factories_;
  std::map<GroupId, std::unique_ptr<GroupReplica>> replicas_;
  // No replica of these groups may start, because their stored state is about to be deleted or loaded.
  std::set<GroupId> stopping_groups_;
  proto::GroupTombstones tombstones_;
  CommitObserver commit_observer_;
  rpc::Registration deliver_method_;
  rpc::Registration find_leader_method_;
  rpc::Registration rebuild_method_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<GroupHost> start_group_host(Runtime& runtime, rpc::Endpoint& endpoint, store::MetadataStore& metadata,
                                            membership::Membership& membership, health::PeerMonitor& monitor,
                                            const proto::DiskEvidence& disk_evidence) {
  return std::make_unique<Host>(HostContext{runtime, endpoint, metadata, membership, monitor, disk_evidence});
}

}  // namespace fedpool::consensus
