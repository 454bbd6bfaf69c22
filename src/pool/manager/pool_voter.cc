#include "pool/manager/pool_voter.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "pool/manager/pool_status.h"
#include "pool/manager/volume_scan.h"
#include "pool/state/slo_history.h"

namespace fedpool::pool {
namespace {

constexpr Duration kOrphanCheckInterval = 60s;
constexpr double kFleetOrphanChecksPerSecond = 20;
constexpr int kMinEventCount = 4;

std::string describe_election_remedy(const consensus::Group& group) {
  std::set<std::string> names;
  for (const proto::ServerRef& voter : group.list_unconfirmed_voters()) names.insert(voter.name());
  if (names.empty()) {
    return fmt::format("restart a majority of the voters or, {}", kRecoveryRemedy);
  }
  return fmt::format("{}; rebooted voters that may have an old disk: {}", kConfirmationRemedy, fmt::join(names, ", "));
}

// Whether the log has a grant, which a manager acquires only after its registration. A restarted voter has not applied
// its latest entries, because the commit index is stored only with the next one.
bool may_hold_grants(const consensus::Group& group, ReplicatedState state) {
  const consensus::LogSummary summary = group.summarize_log().value_or(consensus::LogSummary());
  for (const std::string& bytes : summary.unapplied_commands) {
    proto::PoolCommand command;
    if (command.ParseFromString(bytes)) state.apply_command(command).IgnoreError();
  }
  if (state.get_phase() != proto::PoolHeader::CREATING) return state.get_phase() == proto::PoolHeader::ACTIVE;
  return std::ranges::any_of(state.get_shards(), [](const auto& shard) { return !shard.grants().empty(); });
}

}  // namespace

PoolVoter::PoolVoter(const ServerContext& server, consensus::Group& group, Index& index)
    : server_(server), group_(group), index_(index), pool_id_{to_number(group.get_id())} {
  index_[pool_id_] = this;
  tasks_.spawn(check_leaderless_group());
}

PoolVoter::~PoolVoter() {
  if (const auto entry = index_.find(pool_id_); entry != index_.end() && entry->second == this) index_.erase(entry);
}

Result<std::string> PoolVoter::apply_command(std::string_view command) {
  proto::PoolCommand parsed;
  if (!parsed.ParseFromArray(command.data(), static_cast<int>(command.size()))) {
    return absl::InvalidArgumentError("malformed pool command");
  }
  FEDPOOL_RETURN_IF_ERROR(state_.apply_command(parsed));
  if (manager_) manager_->handle_command(parsed);
  return std::string();
}

proto::PoolSnapshot PoolVoter::parse_snapshot(std::string_view snapshot) const {
  proto::PoolSnapshot parsed;
  FEDPOOL_CHECK(parsed.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size())),
                "malformed snapshot of pool_id={:x}", to_number(pool_id_));
  return parsed;
}

std::string PoolVoter::save_minimal_snapshot() const {
  google::protobuf::Arena arena;  // The copy has dozens of messages per shard.
  proto::PoolSnapshot& snapshot = *google::protobuf::Arena::CreateMessage<proto::PoolSnapshot>(&arena);
  snapshot = state_.get_snapshot();
  snapshot.mutable_events()->DeleteSubrange(0, std::max(0, snapshot.events_size() - kMinEventCount));
  if (snapshot.has_slo()) trim_late_sources(*snapshot.mutable_slo(), 0);
  return snapshot.SerializeAsString();
}

void PoolVoter::restore_snapshot(std::string_view snapshot) { state_ = ReplicatedState(parse_snapshot(snapshot)); }

void PoolVoter::start_leading(uint64_t /*term*/) { manager_ = std::make_unique<Manager>(server_, group_, state_); }

void PoolVoter::handle_voter_change() {
  if (manager_) manager_->handle_voter_change();
}

// The new manager may have restarted, and then knows nothing of the time without a quorum.
void PoolVoter::handle_quorum_return(const proto::ServerRef& leader) {
  if (manager_) return manager_->handle_quorum_return();
  tasks_.spawn([this, address = leader.address()]() -> Task<> {
    proto::ReportQuorumReturnRequest request;
    request.set_pool_id(to_number(pool_id_));
    (co_await server_.endpoint.call(address, request)).IgnoreError();
  });
}

Task<Result<proto::PoolRef>> PoolVoter::find_directory_entry() {
  return server_.directory.find_pool_by_id(pool_id_,
                                           /*was_registered=*/state_.get_phase() == proto::PoolHeader::ACTIVE,
                                           state_.get_header().registered_position());
}

Task<std::vector<proto::ServerRef>> PoolVoter::find_published_voters() {
  for (rpc::RetryPolicy retry = server_.make_retry_policy(rpc::Priority::kBackground);; co_await retry.wait()) {
    const Result<proto::PoolRef> pool = co_await find_directory_entry();
    if (pool.ok()) co_return std::vector(pool->voters().begin(), pool->voters().end());
    discard_if_orphaned(pool.status());
    if (!absl::IsUnavailable(pool.status())) co_return std::vector<proto::ServerRef>();
  }
}

Task<> PoolVoter::check_leaderless_group() {
  while (true) {
    co_await sleep_for(server_.runtime,
                       kOrphanCheckInterval + server_.get_directory_call_interval(kFleetOrphanChecksPerSecond));
    if (group_.get_leader()) continue;
    const Result<proto::PoolRef> pool = co_await find_directory_entry();
    // Former voters that all missed their dismissal may know only each other.
    if (pool.ok()) group_.probe_servers({pool->voters().begin(), pool->voters().end()});
    discard_if_orphaned(pool.status());
  }
}

// A group that the directory does not list may lack a quorum for good, and `server remove` cannot find its voters. An
// old disk of its founder must not revive it.
void PoolVoter::discard_if_orphaned(const Status& lookup_status) {
  // A rebuilt directory may have lost the entry of an active pool.
  const bool is_abandoned = absl::IsFailedPrecondition(lookup_status) && !may_hold_grants(group_, state_);
  if (group_.get_leader() || (!is_abandoned && !absl::IsNotFound(lookup_status))) return;
  FEDPOOL_COVER("pool.orphaned_voter_discarded");
  group_.discard_replica(absl::IsNotFound(lookup_status));
}

std::optional<proto::ServerRef> PoolVoter::find_responsive_manager() const {
  std::optional<proto::ServerRef> leader = group_.get_leader();
  if (!leader || group_.is_leader()) return std::nullopt;
  const health::PeerState* state = server_.monitor.find_state(get_server_id(*leader));
  return state != nullptr && state->is_responsive ? leader : std::nullopt;
}

proto::PoolLayout PoolVoter::make_layout(const proto::LayoutSelection& selection) const {
  proto::PoolLayout layout = state_.make_layout(selection);
  for (proto::ServerRef& voter : group_.get_voters()) *layout.add_voters() = std::move(voter);
  return layout;
}

bool PoolVoter::advance_scan(ShardScan& scan, size_t max_count) const {
  return scan.add_shards(state_, manager_ ? &manager_->get_observations() : nullptr, max_count);
}

proto::PoolStatus PoolVoter::make_status() const {
  proto::PoolStatus status = make_shard_status({});
  VolumeScan(status, /*lists_volumes=*/true).add_volumes(state_, SIZE_MAX);
  return status;
}

proto::PoolStatus PoolVoter::make_shard_status(ShardScan scan) const {
  advance_scan(scan, SIZE_MAX);
  proto::PoolStatus status = make_committed_status(state_, scan);
  for (proto::ServerRef& voter : group_.get_voters()) *status.add_voters() = std::move(voter);
  if (manager_) {
    status.set_manager(server_.get_local_server().name());
    manager_->add_health(status, scan);
  } else if (const std::optional<proto::ServerRef> leader = find_responsive_manager()) {
    add_reason(
        status, proto::POOL_STATE_DEGRADED,
        fmt::format("the manager {} has not answered in time; if this lasts, check its host and link", leader->name()));
  } else {
    add_reason(status, proto::POOL_STATE_DEGRADED,
               "no manager answers, so nothing is repaired; if this lasts, " + describe_election_remedy(group_));
    if (const std::set<std::string>& names = group_.get_awaited_servers(); !names.empty()) {
      add_reason(
          status, proto::POOL_STATE_DEGRADED,
          fmt::format("a silent server may hold the pool's group: restart or remove {}", fmt::join(names, ", ")));
    }
  }
  return status;
}

}  // namespace fedpool::pool
