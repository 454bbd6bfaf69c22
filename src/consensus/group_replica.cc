#include "consensus/group_replica.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/replica_search.h"

namespace fedpool::consensus {
namespace {

using StopReason = ReplicaOwner::StopReason;

// The log is compacted when it exceeds both this and a fraction of the snapshot.
constexpr uint64_t kMinCompactionBytes = 4 * kKiB;
// The same, on a server that is short of metadata space.
constexpr uint64_t kMinUrgentCompactionBytes = kKiB;
// A snapshot is one message. The rest of it is for entries.
constexpr uint64_t kMaxSnapshotBytes = rpc::kMaxFramePayloadBytes - kMiB;
constexpr Duration kSearchRoundInterval = 1s;
constexpr uint64_t kEntryOverheadBytes = 64;
// A command up to this size may use the last of the metadata space, because it may be the one that frees space.
constexpr uint64_t kMaxSmallCommandBytes = 8 * kKiB;

Status make_not_leader_error() { return absl::UnavailableError("this server is not the leader of the group"); }

}  // namespace

GroupReplica::GroupReplica(const HostContext& context, ReplicaOwner& owner, GroupKind kind, GroupId group_id,
                           const StateMachineFactory& factory, const proto::RaftHardState& initial_state)
    : context_(context),
      owner_(owner),
      kind_(kind),
      group_id_(group_id),
      factory_(factory),
      iteration_timer_(context.runtime, [this] { run_iteration(); }),
      peers_(context.monitor, context.membership, context.disk_evidence,
             [this] {
               if (maintainer_) maintainer_->request_review();
               node_.probe_leader();
               iteration_timer_.post();
             }),
      storage_(context.metadata, kind, group_id),
      node_(context.monitor.get_local_state().server, context.disk_evidence, storage_.load_state(initial_state), peers_,
            context.runtime.get_random(), context.runtime.get_time()),
      durable_commit_index_(node_.get_commit_index()) {
  iteration_timer_.post();
}

GroupReplica::~GroupReplica() { end_leadership(); }

void GroupReplica::bootstrap_group(std::string snapshot, std::vector<proto::ServerRef> preferred_voters,
                                   Bootstrap bootstrap) {
  node_.bootstrap_group(std::move(snapshot), bootstrap);
  begin_leadership();
  set_preferred_voters(std::move(preferred_voters));
}

void GroupReplica::handle_message(const proto::RaftMessage& message) {
  const proto::ServerRef& sender = message.sender();
  const health::PeerState* state = peers_.find_state(get_server_id(sender));
  // The sender is a clone, or the monitor has yet to confirm its new address.
  if (state != nullptr && state->server.address() != sender.address()) return;
  node_.handle_message(message, context_.runtime.get_time());
  iteration_timer_.post();
}

void GroupReplica::handle_evidence_change() {
  node_.apply_evidence(context_.disk_evidence);
  search_scope_.cancel_all();
  iteration_timer_.post();
}

void GroupReplica::permit_rebuild(const std::set<ServerId>& lost_ids, const std::set<ServerId>& skipped_ids) {
  const bool has_new_skipped_ids = std::exchange(skipped_ids_, skipped_ids) != skipped_ids;
  const bool is_new = !std::exchange(is_rebuild_permitted_, true);
  if (peers_.set_lost_servers(lost_ids) || has_new_skipped_ids || is_new) search_scope_.cancel_all();
  iteration_timer_.post();
}

void GroupReplica::probe_servers(const std::vector<proto::ServerRef>& servers) {
  node_.probe_servers(servers);
  iteration_timer_.post();
}

void GroupReplica::discard_replica(bool is_destroyed) {
  if (!stop_reason_) stop_reason_ = is_destroyed ? StopReason::kDestroyed : StopReason::kDismissed;
  iteration_timer_.post();
}

void GroupReplica::record_free_space(ServerId server_id, FreeSpace space) {
  free_space_by_voter_[server_id] = space;
  std::erase_if(free_space_by_voter_,
                [&](const auto& entry) { return !is_voter(node_.get_log().get_config(), entry.first); });
}

GroupReplica::FreeSpace GroupReplica::get_local_free_space() const {
  const store::MetadataStore& metadata = context_.metadata;
  // The next compaction writes the whole snapshot and deletes the entries in one commit.
  const uint64_t compaction_bytes = node_.get_log().get_snapshot().state().size() + 2 * applied_bytes_;
  const uint64_t max_bytes = std::min(metadata.get_max_commit_bytes(), kMaxSnapshotBytes);
  const uint64_t commit_bytes = max_bytes - std::min(max_bytes, compaction_bytes);
  return {.state_bytes = std::min(metadata.get_metadata_free_bytes(store::MetadataUse::kRepair), commit_bytes),
          .log_bytes = std::min(metadata.get_metadata_free_bytes(store::MetadataUse::kOverflow), commit_bytes)};
}

uint64_t GroupReplica::get_free_bytes() const {
  uint64_t free_bytes = get_local_free_space().state_bytes;
  for (const auto& [server_id, space] : free_space_by_voter_) {
    if (peers_.is_responsive(server_id)) free_bytes = std::min(free_bytes, space.state_bytes);
  }
  return free_bytes;
}

std::vector<proto::ServerRef> GroupReplica::list_full_voters(uint64_t min_free_bytes) const {
  std::vector<proto::ServerRef> voters = get_voters();
  std::erase_if(voters, [&](const proto::ServerRef& voter) {
    if (voter.server_id() == context_.monitor.get_local_state().server.server_id())
      return get_local_free_space().state_bytes >= min_free_bytes;
    const auto entry = free_space_by_voter_.find(get_server_id(voter));
    return entry == free_space_by_voter_.end() || !peers_.is_responsive(entry->first) ||
           entry->second.state_bytes >= min_free_bytes;
  });
  return voters;
}

void GroupReplica::set_evicted_voters(std::set<ServerId> server_ids) {
  if (maintainer_) maintainer_->set_evicted_servers(std::move(server_ids));
  iteration_timer_.post();
}

// An entry that a majority cannot store would block the group for good.
uint64_t GroupReplica::get_max_command_bytes() const {
  const uint64_t majority_bytes = get_majority_value(node_.get_log().get_config(), [&](ServerId server_id) {
    const auto entry = free_space_by_voter_.find(server_id);
    return entry == free_space_by_voter_.end() ? UINT64_MAX : entry->second.log_bytes;
  });
  return std::max(kMaxSmallCommandBytes, std::min(get_local_free_space().log_bytes, majority_bytes) / 2);
}

bool GroupReplica::is_current() const {
  if (node_.is_leader()) return is_leader();
  // A new leader's commit index is only a lower bound until it has committed an entry of its term.
  const RaftLog& log = node_.get_log();
  return node_.get_leader() &&
         applied_index_ >= std::max(node_.get_leader_commit_index(), log.get_snapshot().index()) &&
         log.get_term(applied_index_) == node_.get_term();
}

bool GroupReplica::is_replicated() const {
  return list_voters(node_.get_log().get_config_at(node_.get_commit_index())).size() > 1;
}

bool GroupReplica::transfer_leadership() {
  iteration_timer_.post();
  return !node_.is_leader() || get_voters().size() == 1 || node_.transfer_leadership();
}

std::vector<proto::ServerRef> GroupReplica::get_voters() const {
  std::vector<proto::ServerRef> voters = list_voters(node_.get_log().get_config());
  for (proto::ServerRef& voter : voters) {
    voter = peers_.get_current_reference(voter);
    if (node_.get_leader() && voter.server_id() == node_.get_leader()->server_id()) voter.Swap(&voters.front());
  }
  return voters;
}

Task<Result<std::string>> GroupReplica::propose_command(std::string command, bool is_deferrable) {
  proto::RaftEntry entry;
  entry.set_command(std::move(command));
  return propose_entry(leadership_, std::move(entry), is_deferrable);
}

void GroupReplica::set_preferred_voters(std::vector<proto::ServerRef> servers) {
  if (maintainer_) maintainer_->set_preferred_servers(std::move(servers));
  iteration_timer_.post();
}

bool GroupReplica::is_active(const LeadershipPtr& leadership) {
  return leadership && leadership->replica != nullptr && leadership->replica->node_.is_leader() &&
         leadership->replica->node_.get_term() == leadership->term;
}

Task<Result<std::string>> GroupReplica::propose_entry(LeadershipPtr leadership, proto::RaftEntry entry,
                                                      bool is_deferrable) {
  if (!is_active(leadership)) co_return make_not_leader_error();
  if (const uint64_t max_bytes = leadership->replica->get_max_command_bytes(); entry.command().size() > max_bytes) {
    co_return absl::ResourceExhaustedError(
        fmt::format("a command of {} bytes exceeds the {} bytes that the voters' free metadata space allows",
                    entry.command().size(), max_bytes));
  }
  const uint64_t index = leadership->replica->node_.propose_entry(std::move(entry), is_deferrable);
  leadership->replica->iteration_timer_.post();
  std::optional<Result<std::string>>& result = leadership->results_by_index[index];
  const absl::Cleanup erase_result = [&] { leadership->results_by_index.erase(index); };
  while (!result && leadership->replica != nullptr) co_await leadership->progress.wait();
  if (!result) co_return make_not_leader_error();
  co_return *std::move(result);
}

Task<Status> GroupReplica::propose_destruction(LeadershipPtr leadership) {
  proto::RaftEntry entry;
  entry.set_destroys_group(true);
  co_return (co_await propose_entry(std::move(leadership), std::move(entry))).status();
}

Task<Status> GroupReplica::await_confirmation(LeadershipPtr leadership) {
  if (!is_active(leadership) || !leadership->is_started) co_return make_not_leader_error();
  GroupReplica& replica = *leadership->replica;
  const uint64_t read_index = replica.node_.get_commit_index();
  const uint64_t sequence = replica.node_.request_confirmation();
  replica.iteration_timer_.post();
  while (is_active(leadership)) {
    if (replica.node_.get_confirmed_sequence() >= sequence && replica.applied_index_ >= read_index) {
      co_return absl::OkStatus();
    }
    co_await leadership->progress.wait();
  }
  co_return make_not_leader_error();
}

Task<Status> GroupReplica::await_settled_voters(LeadershipPtr leadership) {
  while (is_active(leadership)) {
    if (leadership->is_started && leadership->replica->maintainer_->is_settled()) co_return absl::OkStatus();
    co_await leadership->progress.wait();
  }
  co_return make_not_leader_error();
}

void GroupReplica::run_iteration() {
  const TimePoint now = context_.runtime.get_time();
  TimePoint deadline = node_.advance_time(now);
  if (leadership_ && leadership_->term != node_.get_term()) end_leadership();
  apply_committed_entries();
  if (!is_active(leadership_)) end_leadership();
  if (!leadership_ && node_.is_leader()) begin_leadership();
  if (!stop_reason_ && state_machine_) notify_state_machine();
  update_watches();
  if (is_current() && !is_recovering()) {
    peers_.set_lost_servers({});
    skipped_ids_.clear();
    is_rebuild_permitted_ = false;
  }
  if (!node_.needs_search()) {
    search_scope_.cancel_all();
    awaited_servers_.clear();
  } else if (state_machine_ && search_scope_.is_empty()) {
    search_scope_.spawn(search_moved_group());
  }
  if (leadership_) {
    deadline = std::min(deadline, maintainer_->advance_time(now));
    leadership_->progress.notify_all();
  }

  if (flush_scope_.is_empty() && stop_reason_ != StopReason::kStorageFailed) {
    flush_scope_.spawn(flush_output(node_.take_output()));
  }
  if (iteration_timer_.is_pending()) return;
  if (flush_scope_.is_empty() && (stop_reason_ || node_.is_dismissed())) {
    owner_.stop_replica(*this, stop_reason_.value_or(StopReason::kDismissed));
  } else if (deadline != TimePoint::max()) {
    iteration_timer_.start_at(deadline);
  }
}

void GroupReplica::begin_leadership() {
  leadership_ = std::make_shared<Leadership>(this, node_.get_term(), Condition(context_.runtime));
  maintainer_.emplace(node_, peers_, context_.membership, context_.runtime.get_random());
}

void GroupReplica::end_leadership() {
  const LeadershipPtr leadership = std::exchange(leadership_, nullptr);
  if (!leadership) return;
  maintainer_.reset();
  leadership->replica = nullptr;
  leadership->progress.notify_all();
  log_debug("group {:016x}: stopped leading term {}", to_number(group_id_), leadership->term);
  if (leadership->is_started) state_machine_->stop_leading();
}

void GroupReplica::notify_state_machine() {
  const RaftLog& log = node_.get_log();
  std::string config = log.get_config().SerializeAsString();
  if (config != notified_config_) {
    notified_config_ = std::move(config);
    state_machine_->handle_voter_change();
  }
  has_caught_up_ =
      has_caught_up_ || (node_.get_leader() && !node_.is_recovering() && applied_index_ == node_.get_commit_index() &&
                         log.get_term(applied_index_) == node_.get_term());
  if (leadership_ && !leadership_->is_started && applied_index_ >= log.get_snapshot().index() &&
      log.get_term(applied_index_) == leadership_->term) {
    log_debug("group {:016x}: leading term {}", to_number(group_id_), leadership_->term);
    leadership_->is_started = true;
    state_machine_->start_leading(leadership_->term);
  }
  // Voters that have all restarted remember no earlier loss of their quorum.
  if (node_.get_leader() && !std::exchange(has_seen_leader_, true)) has_lost_quorum_ |= node_.is_leader();
  if (const auto& leader = node_.get_leader(); !leader) {
    has_lost_quorum_ |= !node_.has_responsive_majority();
  } else if (is_current() && std::exchange(has_lost_quorum_, false)) {
    state_machine_->handle_quorum_return(*leader);
  }
}

// A follower watches only its leader, so an idle group costs five server pairs.
void GroupReplica::update_watches() {
  std::vector<proto::ServerRef> servers;
  const auto add_servers = [&](const std::vector<proto::ServerRef>& more_servers) {
    servers.insert(servers.end(), more_servers.begin(), more_servers.end());
  };
  servers.push_back(context_.monitor.get_local_state().server);
  if (node_.get_leader()) servers.push_back(*node_.get_leader());
  if (node_.is_leader() || node_.is_recovering() || !node_.get_leader()) {
    add_servers(list_voters(node_.get_log().get_config()));
  }
  add_servers(node_.get_requested_voters());
  if (maintainer_) add_servers(maintainer_->list_silent_servers());
  peers_.set_watched_servers(servers);
  if (const auto& leader = node_.get_leader()) {
    peers_.watch_leader(get_server_id(*leader), list_voters(node_.get_log().get_config()));
  }
}

void GroupReplica::apply_committed_entries() {
  const RaftLog& log = node_.get_log();
  if (applied_index_ < log.get_snapshot().index()) {
    if (durable_commit_index_ < log.get_snapshot().index()) return;
    applied_index_ = log.get_snapshot().index();
    applied_bytes_ = 0;
    is_snapshot_minimal_ = false;
    if (!state_machine_) state_machine_ = factory_(*this);
    state_machine_->restore_snapshot(log.get_snapshot().state());
  }
  while (applied_index_ < durable_commit_index_ && !stop_reason_) apply_entry(log.get_entry(++applied_index_));
  if (!stop_reason_ && state_machine_) maybe_compact_log();
}

void GroupReplica::maybe_compact_log() {
  const uint64_t snapshot_bytes = node_.get_log().get_snapshot().state().size();
  const uint64_t max_log_bytes = std::min(snapshot_bytes, get_local_free_space().state_bytes / 2) / 2;
  const bool is_space_scarce = context_.metadata.get_metadata_free_bytes(store::MetadataUse::kGrowth) == 0;
  const bool is_due =
      is_space_scarce ? !is_snapshot_minimal_ || applied_bytes_ > std::max(kMinUrgentCompactionBytes, max_log_bytes / 4)
                      : applied_bytes_ > std::max(kMinCompactionBytes, max_log_bytes);
  if (!is_due) return;
  node_.compact_log(applied_index_,
                    is_space_scarce ? state_machine_->save_minimal_snapshot() : state_machine_->save_snapshot());
  is_snapshot_minimal_ = is_space_scarce;
  applied_bytes_ = 0;
}

void GroupReplica::apply_entry(const proto::RaftEntry& entry) {
  applied_bytes_ += entry.ByteSizeLong() + kEntryOverheadBytes;
  owner_.report_commit(*this, entry);
  if (entry.destroys_group()) stop_reason_ = StopReason::kDestroyed;
  // A proposal from inside apply_command() invalidates `entry`.
  const std::string command = entry.command();  // NOLINT(performance-unnecessary-copy-initialization)
  Result<std::string> result = entry.has_command() ? state_machine_->apply_command(command) : std::string();
  if (!leadership_) return;
  const auto slot = leadership_->results_by_index.find(applied_index_);
  if (slot != leadership_->results_by_index.end()) slot->second = std::move(result);
}

Task<> GroupReplica::search_moved_group() {
  for (std::optional<uint64_t> completed_number;; co_await sleep_for(context_.runtime, kSearchRoundInterval)) {
    ReplicaQuery query{.group_id = group_id_,
                       .local_address = context_.monitor.get_local_state().server.address(),
                       .position = node_.get_log().get_last_position(),
                       .skipped_ids = skipped_ids_,
                       .handle_silence = std::bind_front(&GroupReplica::set_awaited_servers, this),
                       // The verdict lasts until a reboot, but a replica that has recovered is not old.
                       .is_disk_old = context_.disk_evidence.is_rolled_back() && node_.is_recovering(),
                       .is_directory = kind_ == GroupKind::kDirectory,
                       // A confirmed recovery stands for the confirmation of the disk.
                       .is_disk_unverified = node_.awaits_confirmation() && !is_rebuild_permitted_};
    const uint64_t search_number = node_.get_search_number();
    if (search_number == completed_number) continue;
    query.published_voters = co_await state_machine_->find_published_voters();
    const std::vector<proto::ServerRef> newer_replicas =
        co_await find_newer_replicas(context_.runtime, context_.endpoint, context_.membership, std::move(query));
    if (newer_replicas.empty()) node_.record_complete_search(completed_number.emplace(search_number));
    probe_servers(newer_replicas);
  }
}

void GroupReplica::set_awaited_servers(const std::set<std::string>& names) {
  if (std::exchange(awaited_servers_, names) == names || names.empty()) return;
  FEDPOOL_COVER("consensus.search_incomplete");
  log_warning("group {:016x}: an election could fork the group; restart or remove {}", to_number(group_id_),
              fmt::join(names, ", "));
}

// Another server can take the place of one that is about to join or found the group.
store::MetadataUse GroupReplica::get_metadata_use(const RaftOutput& output) const {
  const bool is_joining = !node_.may_campaign() || node_.get_log().get_config().is_provisional();
  return is_joining && output.log_changes && output.log_changes->snapshot ? store::MetadataUse::kRepair
                                                                          : store::MetadataUse::kEssential;
}

Task<> GroupReplica::flush_output(RaftOutput output) {
  if (output.hard_state) {
    const bool is_sole_voter = list_voters(node_.get_log().get_config()).size() == 1;
    Status status =
        co_await context_.metadata.commit_metadata_for(get_metadata_use(output), storage_.encode_output(output));
    if (status.ok() && is_sole_voter) status = co_await context_.metadata.confirm_commits();
    iteration_timer_.post();
    if (!status.ok()) {
      log_warning("group {:016x}: cannot store the log: {}", to_number(group_id_), get_message(status));
      stop_reason_ = StopReason::kStorageFailed;
      co_return;
    }
  }
  for (OutgoingMessage& message : output.messages) {
    message.recipient = peers_.get_current_reference(message.recipient);
    owner_.send_message(*this, std::move(message));
  }
  if (std::exchange(durable_commit_index_, output.commit_index) < output.commit_index) iteration_timer_.post();
}

}  // namespace fedpool::consensus
