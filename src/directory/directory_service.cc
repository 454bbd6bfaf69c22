#include "directory/directory_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/log.h"
#include "base/name_list.h"
#include "base/server_ref.h"
#include "base/task_scope.h"
#include "consensus/rebuild_term.h"
#include "directory/cluster_record.h"
#include "directory/directory_state.h"
#include "directory/name_scan.h"
#include "directory/version_gate.h"
#include "runtime/condition.h"

namespace fedpool::directory {
namespace {

constexpr Duration kReservationDuration = 6s;
// Much shorter, so that the directory exists before the reservations of the other servers end.
constexpr Duration kMaxCreationDelay = 2s;
constexpr Duration kOrphanCheckInterval = 20s;
// An old disk keeps its verdict until its replica has recovered or is dismissed, which may take several probes.
constexpr Duration kRecoveringOrphanCheckInterval = 2s;
constexpr Duration kRebuildCheckInterval = 1s;
constexpr size_t kReservedPeerCount = 8;
// Leaves room for deletions and for the voters' other metadata.
constexpr uint64_t kReservedMetadataBytes = 64 * kKiB;
constexpr size_t kMaxListedNameCount = 8;
constexpr std::string_view kFounderKeyPrefix = "directory/founder/";

static_assert(consensus::kRebuildTermIncrement / 2 << kTermShift == membership::kMinRecoveryVersionGap);

uint64_t get_directory_term(const proto::ClusterRecord& record) {
  return (record.version() & ((uint64_t{1} << kGenerationShift) - 1)) >> kTermShift;
}

class DirectoryReplica final : public consensus::StateMachine {
 public:
  DirectoryReplica(Runtime& runtime, rpc::Endpoint& endpoint, consensus::Group& group,
                   membership::Membership& membership)
      : runtime_(runtime), endpoint_(endpoint), group_(group), membership_(membership) {
    publish_voters();
    tasks_.spawn(discard_if_orphaned(runtime));
  }

  Result<std::string> apply_command(std::string_view bytes) override {
    const auto command = parse_stored_message<proto::DirectoryCommand>(bytes);
    FEDPOOL_RETURN_IF_ERROR(state_.apply_command(command));
    if (name_scan_) name_scan_->erase_name(command.register_pool().pool().name());
    return std::string();
  }
  [[nodiscard]] std::string save_snapshot() const override { return state_.make_snapshot().SerializeAsString(); }
  void restore_snapshot(std::string_view bytes) override {
    state_ = DirectoryState(parse_stored_message<proto::DirectorySnapshot>(bytes));
  }
  void start_leading(uint64_t /*term*/) override {
    change_count_ = 0;
    new_history_id_ = 0;
    publish_voters();
    if (may_lack_pools()) start_name_scan();
    leader_tasks_.emplace().spawn(probe_rebuilt_group());
    leader_tasks_->spawn(follow_server_versions(runtime_, endpoint_, membership_, group_.get_local_server().address()));
  }
  void stop_leading() override {
    name_scan_.reset();
    leader_tasks_.reset();
  }
  Task<std::vector<proto::ServerRef>> find_published_voters() override {
    const auto& voters = membership_.get_cluster_record().directory_voters();
    co_return std::vector(voters.begin(), voters.end());
  }

  void handle_voter_change() override {
    if (group_.is_leader()) publish_voters();
  }

  [[nodiscard]] const DirectoryState& get_state() const { return state_; }
  [[nodiscard]] bool may_lack_pools() const { return state_.get_scanned_loss_count() != get_loss_count(); }

  // The history_id is 0 until a command of the present history is applied.
  [[nodiscard]] proto::DirectoryPosition get_position() const {
    proto::DirectoryPosition position;
    position.set_history_id(state_.get_history_id(get_loss_count()));
    position.set_applied_index(group_.get_applied_index());
    return position;
  }

  proto::DirectoryHistory make_history() {
    proto::DirectoryHistory history;
    history.set_loss_count(get_loss_count());
    *history.mutable_position() = get_position();
    if (history.position().history_id() != 0) return history;
    if (new_history_id_ == 0) new_history_id_ = runtime_.get_random().draw_id<uint64_t>();
    history.mutable_position()->set_history_id(new_history_id_);
    return history;
  }

  // Fails if a pool with this name is known to exist, and has not registered again.
  [[nodiscard]] Status check_absence(const std::string& pool_name) const {
    if (!name_scan_ || !name_scan_->has_name(pool_name)) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "servers hold pool '{}', but its manager has not registered it since the directory was rebuilt", pool_name));
  }

  // Fails if a pool with this name may exist without an entry.
  [[nodiscard]] Status check_new_name(const std::string& pool_name) const {
    if (!may_lack_pools() || state_.has_name(pool_name)) return absl::OkStatus();
    if (!name_scan_ || !name_scan_->get_silent_names()) {
      return absl::UnavailableError("the rebuilt directory is asking every server for its pools");
    }
    if (name_scan_->has_all_answers()) return check_absence(pool_name);
    return absl::FailedPreconditionError(
        fmt::format("the directory was rebuilt, and a silent server may hold a pool '{}'; restart or remove {}",
                    pool_name, format_name_list(*name_scan_->get_silent_names(), kMaxListedNameCount)));
  }

 private:
  [[nodiscard]] uint64_t get_loss_count() const {
    return (to_number(group_.get_id()) & kGenerationMask) + group_.get_rebuild_count();
  }

  void start_name_scan() {
    NameScan::Callbacks callbacks{.is_registered = [this](const std::string& name) { return state_.has_name(name); },
                                  .commit_completion = std::bind_front(&DirectoryReplica::commit_name_scan, this)};
    name_scan_.emplace(runtime_, endpoint_, membership_, group_.get_local_server().address(), std::move(callbacks));
  }

  Task<Status> commit_name_scan() {
    proto::DirectoryCommand command;
    command.set_scanned_loss_count(get_loss_count());
    co_return (co_await group_.propose_command(command.SerializeAsString())).status();
  }

  template <typename Message>
  static Message parse_stored_message(std::string_view bytes) {
    Message message;
    FEDPOOL_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "malformed {}",
                  message.GetTypeName());
    return message;
  }

  // Former voters that all missed their dismissal may know only each other, or belong to a replaced generation.
  Task<> discard_if_orphaned(Runtime& runtime) {
    while (true) {
      co_await sleep_for(runtime, group_.is_recovering() ? kRecoveringOrphanCheckInterval : kOrphanCheckInterval);
      const proto::ClusterRecord& record = membership_.get_cluster_record();
      if (record.cluster_id() <= to_number(group_.get_id()) && group_.get_id() < get_directory_group_id(record)) {
        group_.discard_replica(true);
      } else if (!group_.get_leader()) {
        group_.probe_servers(co_await find_published_voters());
      }
    }
  }

  // A recovery may have abandoned this group, which learns that from any voter of the rebuilt one.
  Task<> probe_rebuilt_group() {
    while (true) {
      co_await sleep_for(runtime_, kRebuildCheckInterval);
      const proto::ClusterRecord& record = membership_.get_cluster_record();
      if (consensus::precedes_rebuild(group_.get_term(), get_directory_term(record)))
        group_.probe_servers({record.directory_voters().begin(), record.directory_voters().end()});
    }
  }

  void publish_voters() {
    proto::ClusterRecord record =
        make_cluster_record(group_.get_id(), group_.is_leader() ? group_.get_term() : 0, ++change_count_);
    for (const proto::ServerRef& voter : group_.get_voters()) *record.add_directory_voters() = voter;
    if (const Status status = membership_.publish_cluster_record(record); !status.ok()) {
      log_error("this server holds the directory of another cluster: {}", get_message(status));
    }
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  consensus::Group& group_;
  membership::Membership& membership_;
  DirectoryState state_;
  uint16_t change_count_ = 0;
  uint64_t new_history_id_ = 0;        // For the commands of this term, until one of the present history is applied.
  std::optional<NameScan> name_scan_;  // Only on the leader.
  std::optional<TaskScope> leader_tasks_;
  TaskScope tasks_;
};

class Service final : public DirectoryService {
 public:
  Service(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership, consensus::GroupHost& host,
          store::MetadataStore& metadata, std::vector<Address> join_addresses,
          std::function<Task<Status>()> handle_new_cluster)
      : runtime_(runtime),
        membership_(membership),
        host_(host),
        metadata_(metadata),
        join_addresses_(std::move(join_addresses)),
        handle_new_cluster_(std::move(handle_new_cluster)) {
    registrations_.push_back(
        host.register_kind(consensus::GroupKind::kDirectory, [this, &endpoint](consensus::Group& group) {
          return std::make_unique<DirectoryReplica>(runtime_, endpoint, group, membership_);
        }));
    serve_method(endpoint, &Service::register_pool);
    serve_method(endpoint, &Service::unregister_pool);
    serve_method(endpoint, &Service::run_query<proto::FindPoolRequest>);
    serve_method(endpoint, &Service::run_query<proto::ListDirectoryRequest>);
    serve_method(endpoint, &Service::reserve_initialization);
    serve_method(endpoint, &Service::create_directory);
    serve_method(endpoint, &Service::accept_announcement);
  }

 private:
  template <typename Request>
  using Reply = Task<Result<typename Request::Response>>;

  template <typename Request>
  void serve_method(rpc::Endpoint& endpoint, Reply<Request> (Service::*handler)(Request)) {
    registrations_.push_back(
        endpoint.serve<Request>([this, handler](Request request) { return (this->*handler)(std::move(request)); }));
  }

  Reply<proto::RegisterPoolRequest> register_pool(proto::RegisterPoolRequest request) {
    const PoolId pool_id{request.pool().pool_id()};
    if (request.was_registered() && is_proven_deleted(pool_id, request.registered_position())) {
      FEDPOOL_CO_RETURN_IF_ERROR((co_await read_state(false)).status());
      if (is_proven_deleted(pool_id, request.registered_position()))
        co_return absl::NotFoundError("pool '" + request.pool().name() + "' was deleted");
    }
    if (const Result<consensus::Group*> group = find_group(); group.ok() && request.is_new()) {
      FEDPOOL_CO_RETURN_IF_ERROR(get_replica(**group).check_new_name(request.pool().name()));
    }
    request.clear_was_registered();
    request.clear_is_new();
    request.clear_registered_position();
    proto::DirectoryCommand command;
    *command.mutable_register_pool() = std::move(request);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_command(std::move(command)));
    proto::RegisterPoolRequest::Response response;
    if (const Result<consensus::Group*> group = find_group(); group.ok() && get_state(**group).has_pool(pool_id)) {
      *response.mutable_position() = get_replica(**group).get_position();
    }
    co_return response;
  }

  Reply<proto::UnregisterPoolRequest> unregister_pool(proto::UnregisterPoolRequest request) {
    proto::DirectoryCommand command;
    *command.mutable_unregister_pool() = std::move(request);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_command(std::move(command)));
    co_return proto::UnregisterPoolRequest::Response();
  }

  Task<Status> run_command(proto::DirectoryCommand command) {
    const Result<consensus::Group*> group = find_group();
    FEDPOOL_CO_RETURN_IF_ERROR(group.status());
    // Every manager registers its pool after each election, so most commands change nothing.
    if (get_state(**group).is_redundant(command) && get_replica(**group).get_position().history_id() != 0) {
      const Result<const DirectoryState*> state = co_await read_state(false);
      FEDPOOL_CO_RETURN_IF_ERROR(state.status());
      co_return (*state)->is_redundant(command) ? absl::OkStatus()
                                                : absl::UnavailableError("the directory has changed");
    }
    if (command.has_register_pool() && (*group)->get_free_bytes() < kReservedMetadataBytes &&
        !get_state(**group).has_name(command.register_pool().pool().name())) {
      co_return absl::ResourceExhaustedError(
          "the directory is full: a voter is short of metadata space; delete pools, or use larger disks");
    }
    *command.mutable_history() = get_replica(**group).make_history();
    co_return (co_await (*group)->propose_command(command.SerializeAsString())).status();
  }

  template <typename Request>
  Reply<Request> run_query(Request request) {
    const Result<const DirectoryState*> state = co_await read_state(request.is_stale_allowed());
    FEDPOOL_CO_RETURN_IF_ERROR(state.status());
    typename Request::Response response = (*state)->answer_query(request);
    if constexpr (requires { request.was_registered(); }) {
      FEDPOOL_CO_RETURN_IF_ERROR(get_replica(**find_group()).check_absence(request.name()));
      if (request.was_registered() && !request.is_stale_allowed() &&
          is_proven_deleted(PoolId{request.pool_id()}, request.registered_position())) {
        response.set_is_deleted(true);
      }
    } else {
      response.set_may_lack_pools(get_replica(**find_group()).may_lack_pools());
    }
    const consensus::Group& group = **find_group();
    response.set_is_catching_up(!group.has_caught_up());
    if (request.is_stale_allowed()) {
      proto::DirectoryProgress& progress = *response.mutable_progress();
      progress.set_server_id(group.get_local_server().server_id());
      progress.set_applied_index(group.get_applied_index());
      progress.set_has_applied_whole_log(group.has_applied_whole_log());
      for (const proto::ServerRef& voter : group.get_voters()) progress.add_voter_ids(voter.server_id());
    }
    co_return response;
  }

  // For a pool that was once registered, on a confirmed leader. Only a deletion removes an entry from a directory that
  // has not lost the registration, so the pool needs no tombstone.
  bool is_proven_deleted(PoolId pool_id, const proto::DirectoryPosition& registered_position) {
    const Result<consensus::Group*> group = find_group();
    if (!group.ok() || !get_state(**group).may_have_forgotten(pool_id)) return false;
    const bool has_every_commit =
        (to_number((*group)->get_id()) & kGenerationMask) == 0 && (*group)->get_rebuild_count() == 0;
    return has_every_commit || get_state(**group).includes_position(registered_position);
  }

  // The result is valid until the caller's next suspension point.
  Task<Result<const DirectoryState*>> read_state(bool is_stale_allowed) {
    Result<consensus::Group*> group = find_group();
    if (group.ok() && !is_stale_allowed) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await (*group)->confirm_leadership());
      group = find_group();
    }
    FEDPOOL_CO_RETURN_IF_ERROR(group.status());
    co_return &get_state(**group);
  }

  Result<consensus::Group*> find_group() {
    consensus::Group* group = host_.find_group(get_directory_group_id(membership_.get_cluster_record()));
    if (group == nullptr) return absl::UnavailableError("this server is not a voter of the directory");
    return group;
  }

  static DirectoryReplica& get_replica(consensus::Group& group) {
    return static_cast<DirectoryReplica&>(group.get_state_machine());
  }
  static const DirectoryState& get_state(consensus::Group& group) { return get_replica(group).get_state(); }

  [[nodiscard]] bool needs_directory(const auto& request) const {
    const proto::ClusterRecord& record = membership_.get_cluster_record();
    return record.cluster_id() == 0 || get_directory_group_id(record) == consensus::GroupId{request.lost_group_id()};
  }

  // Covers the founders of the directory that is to be created next.
  [[nodiscard]] std::string make_founder_prefix() const {
    return fmt::format("{}{:016x}/", kFounderKeyPrefix,
                       to_number(get_directory_group_id(membership_.get_cluster_record())));
  }

  Task<Status> save_founder(const proto::ReserveInitRequest& request) {
    if (!needs_directory(request) || (!request.has_founder() && !request.is_release())) co_return absl::OkStatus();
    store::MetadataChange change{.key = fmt::format("{}{:016x}", make_founder_prefix(), request.attempt_id())};
    if (request.has_founder()) change.value = request.founder().SerializeAsString();
    std::vector<store::MetadataChange> changes = {std::move(change)};
    co_return co_await metadata_.commit_metadata(std::move(changes));
  }

  Reply<proto::ReserveInitRequest> reserve_initialization(proto::ReserveInitRequest request) {
    const TimePoint now = runtime_.get_time();
    if (!is_creating_ && (reserved_attempt_id_ == 0 || reserved_attempt_id_ == request.attempt_id() ||
                          now >= reservation_time_ + kReservationDuration)) {
      reserved_attempt_id_ = request.is_release() ? 0 : request.attempt_id();
      reservation_time_ = now;
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await save_founder(request));
    proto::ReserveInitRequest::Response response;
    *response.mutable_cluster() = membership_.get_cluster_record();
    for (const auto& [key, value] : metadata_.list_metadata(make_founder_prefix())) {
      proto::ServerRef founder;
      if (!founder.ParseFromString(value) || membership_.is_removed(get_server_id(founder))) continue;
      const std::optional<proto::ServerRecord> record = membership_.find_server(get_server_id(founder));
      response.add_founder_addresses((record ? record->server() : founder).address());
    }
    response.set_is_directory_lost(needs_directory(request));
    response.set_reserved_attempt_id(reserved_attempt_id_);
    response.mutable_join_addresses()->Assign(join_addresses_.begin(), join_addresses_.end());
    *response.mutable_peer_addresses() = response.join_addresses();
    for (const proto::ServerRecord& record : membership_.sample_candidates({.count = kReservedPeerCount})) {
      response.add_peer_addresses(record.server().address());
    }
    co_return response;
  }

  Reply<proto::CreateDirectoryRequest> create_directory(proto::CreateDirectoryRequest request) {
    proto::CreateDirectoryRequest::Response response;
    // With any image of its disk, the founder must know whom to ask whether the directory has further voters.
    FEDPOOL_CO_RETURN_IF_ERROR(co_await membership_.save_known_servers());
    response.set_is_new(needs_directory(request));
    if (response.is_new()) {
      if (is_creating_ || request.attempt_id() == 0 || reserved_attempt_id_ != request.attempt_id() ||
          runtime_.get_time() > reservation_time_ + kMaxCreationDelay) {
        co_return absl::AbortedError("the reservation for this initialization has ended");
      }
      is_creating_ = true;
      const absl::Cleanup finish_creation = [this] { is_creating_ = false; };
      const bool is_new_cluster = membership_.get_cluster_record().cluster_id() == 0;
      const consensus::GroupId group_id = get_next_group_id(membership_.get_cluster_record(), request.attempt_id());
      FEDPOOL_CO_RETURN_IF_ERROR(co_await host_.create_group(group_id, consensus::GroupKind::kDirectory, "", {}, {}));
      if (is_new_cluster) {
        raise_protocol_version(membership_, membership_.list_known_servers());
        if (handle_new_cluster_) FEDPOOL_CO_RETURN_IF_ERROR(co_await handle_new_cluster_());
      }
    }
    // A server that lost its cluster identifier in a crash could join another cluster.
    FEDPOOL_CO_RETURN_IF_ERROR(co_await membership_.wait_for_cluster_save());
    *response.mutable_cluster() = membership_.get_cluster_record();
    co_return response;
  }

  Reply<proto::AnnounceClusterRequest> accept_announcement(proto::AnnounceClusterRequest request) {
    FEDPOOL_CO_RETURN_IF_ERROR(membership_.publish_cluster_record(request.cluster()));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await membership_.wait_for_cluster_save());
    co_return proto::AnnounceClusterRequest::Response();
  }

  Runtime& runtime_;
  membership::Membership& membership_;
  consensus::GroupHost& host_;
  store::MetadataStore& metadata_;
  std::vector<Address> join_addresses_;
  std::function<Task<Status>()> handle_new_cluster_;
  uint64_t reserved_attempt_id_ = 0;
  TimePoint reservation_time_;
  bool is_creating_ = false;
  std::vector<rpc::Registration> registrations_;
};

}  // namespace

std::unique_ptr<DirectoryService> start_directory_service(Runtime& runtime, rpc::Endpoint& endpoint,
                                                          membership::Membership& membership,
                                                          consensus::GroupHost& host, store::MetadataStore& metadata,
                                                          std::vector<Address> join_addresses,
                                                          std::function<Task<Status>()> handle_new_cluster) {
  return std::make_unique<Service>(runtime, endpoint, membership, host, metadata, std::move(join_addresses),
                                   std::move(handle_new_cluster));
}

}  // namespace fedpool::directory
