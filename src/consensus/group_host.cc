#include "consensus/group_host.h"

#include <set>

#include "base/check.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/group_replica.h"

namespace fedpool::consensus {
namespace {

using DeliverRequest = proto::DeliverRaftMessageRequest;

constexpr Duration kDeliveryTimeout = 2s;
constexpr Duration kStorageRetryDelay = 2s;
constexpr Duration kTransferTimeout = 500ms;
constexpr Duration kTransferPollInterval = 5ms;
constexpr int kMaxDestroyedGroupCount = 128;
constexpr std::string_view kDestroyedGroupsKey = "consensus/destroyed";

class Host final : public GroupHost, private ReplicaOwner {
 public:
  explicit Host(const HostContext& context)
      : context_(context),
        deliver_method_(context.endpoint.serve<DeliverRequest>(
            [this](DeliverRequest request) { return handle_delivery(std::move(request)); })),
        find_leader_method_(context.endpoint.serve<proto::FindLeaderRequest>(
            [this](const proto::FindLeaderRequest& request) { return describe_leader(GroupId{request.group_id()}); })) {
    destroyed_groups_.ParseFromString(context.metadata.get_metadata(kDestroyedGroupsKey).value_or(""));
  }

  rpc::Registration register_kind(GroupKind kind, StateMachineFactory factory) override {
    FEDPOOL_CHECK(factories_.emplace(kind, std::move(factory)).second, "kind={} is already registered",
                  to_number(kind));
    for (const GroupId group_id : RaftStorage::list_groups(context_.metadata, kind)) start_replica(group_id, kind);
    return std::make_unique<KindRegistration>(*this, kind);
  }

  Task<Status> create_group(GroupId group_id, GroupKind kind, std::string snapshot,
                            std::vector<proto::ServerRef> preferred_voters) override {
    if (is_destroyed(group_id) || stopping_groups_.contains(group_id)) {
      co_return absl::FailedPreconditionError(fmt::format("group {:016x} has left this server", to_number(group_id)));
    }
    if (!replicas_.contains(group_id)) {
      start_replica(group_id, kind).bootstrap_group(std::move(snapshot), std::move(preferred_voters));
    }
    co_return co_await replicas_.at(group_id)->wait_for_voters();
  }

  Group* find_group(GroupId group_id) override {
    GroupReplica* replica = find_replica(group_id);
    return replica != nullptr && replica->has_state_machine() ? replica : nullptr;
  }

  [[nodiscard]] size_t get_group_count() const override { return replicas_.size(); }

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
    auto& replica = replicas_[group_id];
    replica = std::make_unique<GroupReplica>(context_, owner, kind, group_id, factories_.at(kind));
    replica->apply_committed_entries();
    return *replica;
  }

  void stop_replica(GroupReplica& replica, StopReason reason) override {
    const GroupId group_id = replica.get_id();
    const GroupKind kind = replica.get_kind();
    std::vector<store::MetadataChange> deletion = replica.get_storage().encode_deletion();
    replicas_.extract(group_id);
    stopping_groups_.insert(group_id);
    if (reason == StopReason::kStorageFailed) {
      tasks_.spawn(restart_replica(group_id, kind));
      return;
    }
    if (reason == StopReason::kDestroyed) {
      auto& group_ids = *destroyed_groups_.mutable_group_ids();
      if (group_ids.size() == kMaxDestroyedGroupCount) group_ids.erase(group_ids.begin());
      group_ids.Add(to_number(group_id));
      deletion.push_back({std::string(kDestroyedGroupsKey), destroyed_groups_.SerializeAsString()});
    }
    tasks_.spawn(delete_replica_state(group_id, std::move(deletion)));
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
    if (context_.membership.is_forgotten(get_server_id(message.recipient))) return;
    DeliverRequest request;
    request.set_recipient_id(message.recipient.server_id());
    request.set_sender_incarnation(to_number(context_.monitor.get_local_state().incarnation));
    request.set_group_id(to_number(replica.get_id()));
    request.set_group_kind(to_number(replica.get_kind()));
    *request.mutable_message() = std::move(message.message);
    tasks_.spawn(await_delivery(replica.get_id(), get_server_id(message.recipient),
                                context_.endpoint.call(message.recipient.address(), request, kDeliveryTimeout)));
  }

  Task<> await_delivery(GroupId group_id, ServerId recipient_id, Task<Result<DeliverRequest::Response>> call) {
    const auto response = co_await call;
    GroupReplica* replica = find_replica(group_id);
    if (response.ok() && replica != nullptr) replica->handle_response(recipient_id, *response);
  }

  Task<Result<DeliverRequest::Response>> handle_delivery(DeliverRequest request) {
    const proto::ServerRef& sender = request.message().sender();
    const GroupId group_id{request.group_id()};
    const GroupKind kind{request.group_kind()};
    if (request.recipient_id() != context_.monitor.get_local_state().server.server_id() ||
        context_.membership.is_forgotten(get_server_id(sender)) || !factories_.contains(kind) ||
        stopping_groups_.contains(group_id)) {
      co_return absl::FailedPreconditionError("this server does not accept the Raft message");
    }
    context_.monitor.report_contact(sender, Incarnation{request.sender_incarnation()});
    DeliverRequest::Response response;
    if (GroupReplica* replica = find_replica(group_id)) {
      replica->handle_request(request);
    } else if (is_destroyed(group_id)) {
      response.set_is_destroyed(true);
    } else if (request.message().has_append()) {
      start_replica(group_id, kind).handle_request(request);
    } else {
      response.set_is_absent(true);
    }
    co_return response;
  }

  Task<Result<proto::FindLeaderRequest::Response>> describe_leader(GroupId group_id) {
    const Group* group = find_group(group_id);
    if (group == nullptr) {
      co_return absl::NotFoundError(fmt::format("the server has no replica of group {:016x}", to_number(group_id)));
    }
    proto::FindLeaderRequest::Response response;
    response.set_is_leader(group->is_leader());
    for (const proto::ServerRef& voter : group->get_voters()) *response.add_voters() = voter;
    co_return response;
  }

  GroupReplica* find_replica(GroupId group_id) {
    const auto entry = replicas_.find(group_id);
    return entry == replicas_.end() ? nullptr : entry->second.get();
  }

  [[nodiscard]] bool is_destroyed(GroupId group_id) const {
    const auto& group_ids = destroyed_groups_.group_ids();
    return std::find(group_ids.begin(), group_ids.end(), to_number(group_id)) != group_ids.end();
  }

  HostContext context_;
  std::map<GroupKind, StateMachineFactory> factories_;
  std::map<GroupId, std::unique_ptr<GroupReplica>> replicas_;
  // No replica of these groups may start, because their stored state is about to be deleted or loaded.
  std::set<GroupId> stopping_groups_;
  proto::DestroyedGroups destroyed_groups_;
  rpc::Registration deliver_method_;
  rpc::Registration find_leader_method_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<GroupHost> start_group_host(Runtime& runtime, rpc::Endpoint& endpoint, store::MetadataStore& metadata,
                                            membership::Membership& membership, PeerMonitor& monitor) {
  return std::make_unique<Host>(HostContext{runtime, endpoint, metadata, membership, monitor});
}

}  // namespace fedpool::consensus
