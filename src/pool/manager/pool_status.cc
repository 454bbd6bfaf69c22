#include "pool/manager/pool_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/name_list.h"
#include "base/quantity.h"
#include "pool/manager/corruption_status.h"
#include "pool/reconciler/shard_availability.h"
#include "pool/snapshots/snapshot_space.h"
#include "pool/state/late_requests.h"
#include "replication/member_identity.h"

namespace fedpool::pool {
namespace {

constexpr int kMaxListedMoveCount = 32;
constexpr size_t kMaxListedNameCount = 4;
constexpr uint32_t kCrashLoopRestartCount = 3;
// By proto::LateCause.
constexpr auto kLateRemedies = std::to_array<const char*>(
    {"look for a slow or oversold disk", "look for a nearly full disk", "look for a busy network or host",
     "check the CPU of the gateway's host", "look for failing servers, or a volume on several gateways"});

using NameSet = std::set<std::string>;

std::string format_names(const NameSet& names) {
  return format_name_list(names, kMaxListedNameCount) + (names.size() == 1 ? " is" : " are");
}

// The shards that have one kind of problem.
struct Problem {
  size_t shard_count = 0;
  size_t moving_count = 0;
  size_t unreadable_count = 0;  // Not included in moving_count.
  NameSet silent_servers;
  NameSet lost_servers;
  NameSet maintained_servers;
  NameSet restarted_servers;  // The config names an earlier incarnation.
  NameSet possible_clones;
  std::string shortfall;
  bool lacks_replicas = false;  // The config has fewer replicas than the target.
  bool has_shared_rack = false;
  bool awaits_confirmation = false;  // `server confirm` admits one of the restarted servers or possible clones.

  void add_shard(const proto::ShardRecord& shard, const Observations& observations) {
    ++shard_count;
    if (shortfall.empty()) shortfall = observations.shards[shard.shard_index()].replica_auctions.reason;
    add_servers(list_replicas(shard), observations);
  }

  void add_servers(const RecordList& records, const Observations& observations) {
    for (const proto::GrantRecord* record : records) {
      const MemberView& member = observations.get_member(*record);
      if (observations.is_usable(*record) || (!member.is_silent() && !member.has_report)) continue;
      const bool is_lost = member.is_gone() || member.is_reachable();
      (is_lost                    ? lost_servers
       : member.is_in_maintenance ? maintained_servers
                                  : silent_servers)
          .insert(fmt::format("{} in {}", record->server().name(), record->server().rack()));
    }
  }

  void add_unadmitted_servers(const replication::ShardQuorum& quorum, const Observations& observations) {
    for (const size_t index : replication::MemberIndices(quorum.get_all() & ~observations.select_usable(quorum))) {
      const proto::ShardMember& member = *quorum.get_members()[index];
      if (observations.find_report(member.server(), GrantId{member.grant_id()}) == nullptr) continue;
      const MemberView& view = observations.members.at(get_server_id(member.server()));
      const proto::DiskEvidence& evidence = view.disk_evidence;
      const bool may_be_clone = replication::may_be_clone(view.peer.server, evidence, member);
      (may_be_clone ? possible_clones : restarted_servers).insert(member.server().name());
      // A confirmed disk that is still a possible clone lacks the incarnation that the config names.
      awaits_confirmation |= !may_be_clone || replication::is_suspended(member) || !evidence.is_confirmed();
    }
  }

  [[nodiscard]] std::string describe_servers(const char* fallback = "replicas are catching up") const {
    std::vector<std::string> clauses;
    if (!silent_servers.empty()) clauses.push_back(format_names(silent_servers) + " unreachable");
    if (!maintained_servers.empty()) clauses.push_back(format_names(maintained_servers) + " stopped for maintenance");
    if (!lost_servers.empty()) clauses.push_back(format_names(lost_servers) + " removed or without the data");
    if (!restarted_servers.empty()) clauses.push_back(format_names(restarted_servers) + " not yet readmitted");
    if (!possible_clones.empty()) {
      clauses.push_back(
          format_names(possible_clones) +
          " rebooted at another address, on another host or without its host record, which may be a clone");
    }
    if (has_shared_rack) clauses.emplace_back("replicas share a rack since a server changed its rack");
    if (clauses.empty()) return lacks_replicas ? "the target needs more replicas" : fallback;
    return fmt::to_string(fmt::join(clauses, ", and "));
  }

  [[nodiscard]] std::string describe_repair() const {
    std::string text;
    if (!shortfall.empty()) {
      text = "; " + shortfall;
    } else if (moving_count > 0) {
      text = "; the repair is in progress";
    } else if (!silent_servers.empty() && unreadable_count < shard_count) {
      text = "; the repair waits for the grace period or for its turn";
    }
    if (unreadable_count == 0) return text;
    return fmt::format("{}; the repair of {} cannot end without a read quorum", text,
                       format_count(unreadable_count, "shard"));
  }

  [[nodiscard]] const char* describe_recovery() const {
    return lost_servers.empty() ? "" : "; `fedpool cluster recover` continues without removed servers";
  }

  [[nodiscard]] std::string describe_quorum_remedy() const {
    if (silent_servers.empty() && lost_servers.empty()) return "";
    if (awaits_confirmation) return fmt::format("; if this lasts, {}{}", kConfirmationRemedy, describe_recovery());
    if (!possible_clones.empty())
      return "; restore the servers, or start the rebooted one at its former address and host, with its host record";
    return fmt::format("; restore the servers or, {}", kRecoveryRemedy);
  }
};

struct Problems {
  Problem lost;
  Problem with_accepted_loss;
  Problem unconfirmed;
  Problem unreadable;
  Problem unwritable;
  std::map<size_t, Problem> by_copy_count;
  Problem unmerged;
  Problem unplaced;
  Problem undersized;
  Problem without_snapshot_space;
  ShardSet unwritable_shards;  // Includes the unreadable ones.
};

void inspect_copies(const ReplicatedState& state, const proto::ShardRecord& shard, const Observations& observations,
                    Problems& problems) {
  const replication::ShardQuorum quorum(shard.config());
  const replication::MemberSet current = observations.select_current(quorum);
  // A move can be cancelled, so the copies that it adds count only once it is complete. Those that it drops stop
  // counting at once.
  const size_t copy_count = std::min<size_t>({shard.config().copies(), replication::get_required_copies(shard.config()),
                                              std::max(quorum.count_racks(current & quorum.get_replicas()),
                                                       quorum.count_racks(current & quorum.get_next_replicas()))});
  const ShardAvailability availability = get_shard_availability(quorum, observations);
  if (availability != ShardAvailability::kWritable) problems.unwritable_shards.insert(shard.shard_index());
  if (availability == ShardAvailability::kReadOnly) problems.unwritable.add_shard(shard, observations);
  if (availability == ShardAvailability::kLost && shard.is_loss_accepted()) {
    problems.with_accepted_loss.add_shard(shard, observations);
  } else if (availability > ShardAvailability::kReadOnly) {
    Problem& outage = availability == ShardAvailability::kLost          ? problems.lost
                      : availability == ShardAvailability::kUnconfirmed ? problems.unconfirmed
                                                                        : problems.unreadable;
    outage.add_shard(shard, observations);
    outage.add_unadmitted_servers(quorum, observations);
    // Any member may hold a write that the replicas need.
    for (const RecordList& records : {list_new_replicas(shard), list_standbys(shard), list_former_members(shard)}) {
      outage.add_servers(records, observations);
    }
  }
  if (copy_count >= state.get_target().copies()) {
    const RecordList standbys = observations.list_unmerged_standbys(shard);
    if (!standbys.empty()) ++problems.unmerged.shard_count;
    return problems.unmerged.add_servers(standbys, observations);
  }
  Problem& problem = problems.by_copy_count[copy_count];
  problem.add_shard(shard, observations);
  if (availability > ShardAvailability::kReadOnly) {
    ++problem.unreadable_count;
  } else if (is_moving(shard)) {
    ++problem.moving_count;
  }
  problem.lacks_replicas |= quorum.get_replicas().count() < state.get_target().copies();
  problem.has_shared_rack |= quorum.count_racks(quorum.get_replicas()) < quorum.get_replicas().count();
}

void inspect_grants(const ReplicatedState& state, const proto::ShardRecord& shard, const Observations& observations,
                    Problems& problems) {
  if (is_allowance_refused(observations, shard)) problems.without_snapshot_space.add_shard(shard, observations);
  GrantAmounts required = get_amounts(state.make_required_grant(shard.shard_index()));
  required.snapshot_bytes = 0;  // An allowance grows before it is used up.
  if (required.capacity_bytes == 0 || holds_amounts(shard, required)) return;
  (shard.has_config() ? problems.undersized : problems.unplaced).add_shard(shard, observations);
}

void add_problems(proto::PoolStatus& status, const Problems& problems) {
  const auto add_problem = [&](const Problem& problem, proto::PoolState state, const std::string& text) {
    if (problem.shard_count == 0) return;
    add_reason(status, state, fmt::format("{} of {} shards {}", problem.shard_count, status.shard_count(), text));
  };
  const auto describe_growth = [](const Problem& problem) {
    return problem.shortfall.empty() ? "the manager is acquiring the grants" : problem.shortfall;
  };
  add_problem(problems.lost, proto::POOL_STATE_UNAVAILABLE,
              fmt::format("may have lost acknowledged writes: {}; `fedpool cluster recover` continues without them",
                          problems.lost.describe_servers("their disks are older than those writes")));
  add_problem(problems.with_accepted_loss, proto::POOL_STATE_UNAVAILABLE,
              "have an accepted loss, and wait for a new replica; " + describe_growth(problems.with_accepted_loss));
  add_problem(problems.unconfirmed, proto::POOL_STATE_UNAVAILABLE,
              fmt::format("cannot tell whether a rebooted server has an old disk: {}; {}{}",
                          problems.unconfirmed.describe_servers(), kConfirmationRemedy,
                          problems.unconfirmed.describe_recovery()));
  add_problem(problems.unreadable, proto::POOL_STATE_UNAVAILABLE,
              fmt::format("have no read quorum: {}{}", problems.unreadable.describe_servers(),
                          problems.unreadable.describe_quorum_remedy()));
  add_problem(problems.unwritable, proto::POOL_STATE_DEGRADED,
              fmt::format("serve reads but no writes, because too few racks can store a copy: {}",
                          problems.unwritable.describe_servers()));
  for (const auto& [copy_count, problem] : problems.by_copy_count) {
    add_problem(problem, proto::POOL_STATE_DEGRADED,
                fmt::format("have {} of {} copies: {}{}", copy_count, status.target().copies(),
                            problem.describe_servers(), copy_count == 0 ? "" : problem.describe_repair()));
  }
  add_problem(
      problems.unmerged, proto::POOL_STATE_DEGRADED,
      fmt::format(
          "may have lost a copy of recent writes with a standby or a destination: {}; the replicas are synchronizing",
          problems.unmerged.describe_servers()));
  add_problem(problems.unplaced, proto::POOL_STATE_DEGRADED, "are not placed: " + describe_growth(problems.unplaced));
  add_problem(problems.undersized, proto::POOL_STATE_DEGRADED,
              "have grants below the target: " + describe_growth(problems.undersized));
  add_problem(problems.without_snapshot_space, proto::POOL_STATE_DEGRADED,
              "get no more snapshot space, so writes to volumes with snapshots fail once it is used up; delete "
              "snapshots or add servers: " +
                  describe_growth(problems.without_snapshot_space));
}

proto::MoveStatus make_move_status(const proto::ShardRecord& shard, const Observations& observations) {
  proto::MoveStatus move;
  move.set_shard_index(shard.shard_index());
  move.set_reason(std::string(describe_cause(shard.move_cause())));
  for (const proto::GrantRecord* replica : list_leaving_replicas(shard)) move.add_sources(replica->server().name());
  for (const proto::GrantRecord* replica : list_new_replicas(shard)) move.add_destinations(replica->server().name());
  move.set_copied_bytes(observations.count_copied_bytes(shard));
  const uint64_t total_bytes = observations.estimate_used_bytes(shard) * move.destinations_size();
  move.set_remaining_bytes(total_bytes - std::min(total_bytes, move.copied_bytes()));
  const std::optional<MoveSample>& first = observations.shards[shard.shard_index()].first_move_sample;
  // The pacer starts slowly, so the first reports understate the rate.
  if (first && move.copied_bytes() > first->copied_bytes && observations.now >= first->time + 1s) {
    const TimePoint report_time = observations.get_member(*list_new_replicas(shard).front()).report_time;
    const double seconds_per_byte = to_seconds(std::max(report_time, first->time) - first->time) /
                                    static_cast<double>(move.copied_bytes() - first->copied_bytes);
    move.set_remaining_ms(std::ceil(1000 * seconds_per_byte * static_cast<double>(move.remaining_bytes())));
  }
  return move;
}

// With two copies, this holds until a standby in a third rack has synchronized and votes.
bool depends_on_one_rack(const proto::ShardRecord& shard, const Observations& observations) {
  if (shard.config().copies() < 2) return false;
  const replication::ShardQuorum quorum(shard.config());
  const replication::MemberSet usable = observations.select_usable(quorum);
  const replication::MemberSet current = observations.select_current(quorum);
  return std::ranges::any_of(list_replicas(shard), [&](const proto::GrantRecord* replica) {
    const replication::MemberSet others = quorum.select_members(
        [&](const proto::ShardMember& member) { return member.server().rack() != replica->server().rack(); });
    return !quorum.is_read_quorum(usable & others, current);
  });
}

void add_member_problems(proto::PoolStatus& status, const ReplicatedState& state, const Observations& observations) {
  NameSet full_servers;
  for (const auto& [server_id, member] : observations.members) {
    const std::string& name = member.peer.server.name();
    if (const uint32_t count = member.count_recent_restarts(observations.now); count >= kCrashLoopRestartCount) {
      add_reason(status, proto::POOL_STATE_DEGRADED,
                 fmt::format("{} has restarted {} times in quick succession; see its log", name, count));
    }
    if (!member.is_reachable()) continue;
    if (member.lacks_granted_space && observations.shard_index.has_replica(server_id)) full_servers.insert(name);
    if (member.is_draining || member.is_slow) {
      const std::string blocked_reason = get_evacuation_blocked_reason(state, observations, member.peer.server);
      const std::string_view condition = member.is_draining ? "draining" : "slow";
      if (!blocked_reason.empty())
        status.add_warnings(fmt::format("cannot leave the {} {}: {}", condition, name, blocked_reason));
    }
  }
  if (!full_servers.empty()) {
    add_reason(
        status, proto::POOL_STATE_DEGRADED,
        fmt::format(
            "writes may fail: {} full with the writes that absent servers have missed; restore those, or add servers",
            format_names(full_servers)));
  }
  for (const CorruptionReason& reason : list_corruption_reasons(state, observations)) {
    add_reason(status, reason.state, reason.text);
  }
}

void add_standby_warnings(proto::PoolStatus& status, size_t unprotected_count, size_t dependent_count) {
  if (unprotected_count > 0) {
    status.add_warnings(fmt::format("{} of {} shards have no standby, so one more failure would block their writes",
                                    unprotected_count, status.shard_count()));
  }
  if (status.min_copy_count() < status.target().copies()) return;
  if (dependent_count > 0) {
    status.add_warnings(fmt::format(
        "{} of {} shards have no voting standby in a further rack, so one more failure could block their reads",
        dependent_count, status.shard_count()));
  }
}

// Prefers the replicas that have synchronized, because any other may have missed a cleanup.
uint64_t estimate_current_slot_bytes(const proto::ShardRecord& shard, const Observations& observations) {
  std::optional<uint64_t> max_synced_bytes;
  uint64_t min_bytes = observations.estimate_slot_data_bytes(shard);
  for (const proto::GrantRecord* replica : list_replicas(shard)) {
    const proto::GrantReport* report = observations.find_report(*replica);
    if (report == nullptr || !report->is_current()) continue;
    min_bytes = std::min(min_bytes, get_slot_data_bytes(*report));
    if (report->synced_number() == shard.config().number())
      max_synced_bytes = std::max(max_synced_bytes.value_or(0), get_slot_data_bytes(*report));
  }
  return max_synced_bytes.value_or(min_bytes);
}

void add_snapshot_warning(proto::PoolStatus& status) {
  const uint64_t limit_bytes = get_snapshot_limit(status.target());
  if (status.snapshot_used_bytes() < limit_bytes - limit_bytes / 5) return;
  status.add_warnings(fmt::format(
      "snapshots use {}; at the --snapshot-limit of {}, expendable ones expire, or else new ones are refused",
      format_size(status.snapshot_used_bytes()), format_size(limit_bytes)));
}

}  // namespace

struct ShardScan::Totals {
  std::string encoded_target;
  bool has_observations = false;
  int next_index = 0;

  uint32_t shard_count = 0;
  NameSet members;
  NameSet standbys;
  uint64_t granted_bytes = 0;
  double granted_iops = 0;
  uint64_t snapshot_granted_bytes = 0;

  Problems problems;
  uint64_t used_bytes = 0;
  uint64_t slot_bytes = 0;
  uint64_t current_slot_bytes = 0;
  uint32_t move_count = 0;
  std::vector<proto::MoveStatus> moves;
  size_t unprotected_count = 0;
  size_t dependent_count = 0;

  void add_grants(const ReplicatedState& state, const proto::ShardRecord& shard) {
    if (state.get_plan().capacity_bytes(shard.shard_index()) > 0) ++shard_count;
    uint64_t snapshot_bytes = shard.snapshot_bytes();
    for (const proto::GrantRecord* replica : list_final_replicas(shard))
      snapshot_bytes = std::min(snapshot_bytes, replica->grant().snapshot_bytes());
    snapshot_granted_bytes += snapshot_bytes;
    const RecordList former_members = list_former_members(shard);
    for (const proto::GrantRecord& record : shard.grants()) {
      if (record.state() != proto::GrantRecord::ACTIVE || has_record(former_members, get_grant_id(record))) continue;
      (record.grant().is_standby() ? standbys : members).insert(record.server().name());
      if (record.grant().is_standby()) continue;
      granted_bytes += record.grant().capacity_bytes();
      granted_iops += record.grant().iops();
    }
  }

  void add_health(const ReplicatedState& state, const proto::ShardRecord& shard, const Observations& observations) {
    inspect_grants(state, shard, observations, problems);
    if (!shard.has_config()) return;
    inspect_copies(state, shard, observations, problems);
    used_bytes += observations.estimate_used_bytes(shard);
    slot_bytes += observations.estimate_slot_data_bytes(shard);
    current_slot_bytes += estimate_current_slot_bytes(shard, observations);
    if (shard.config().copies() > 1 && observations.count_usable(list_standbys(shard)) == 0) ++unprotected_count;
    if (depends_on_one_rack(shard, observations)) ++dependent_count;
    if (is_moving(shard) && ++move_count <= kMaxListedMoveCount) moves.push_back(make_move_status(shard, observations));
  }
};

ShardScan::ShardScan() = default;
ShardScan::ShardScan(ShardScan&&) noexcept = default;
ShardScan::~ShardScan() = default;

bool ShardScan::add_shards(const ReplicatedState& state, const Observations* observations, size_t max_count) {
  std::string encoded_target = state.get_target().SerializeAsString();
  if (!totals_ || totals_->encoded_target != encoded_target || totals_->has_observations != (observations != nullptr)) {
    totals_ = std::make_unique<Totals>(std::move(encoded_target), observations != nullptr);
  }
  for (; max_count > 0 && totals_->next_index < state.get_shards().size(); --max_count) {
    const proto::ShardRecord& shard = state.get_shards()[totals_->next_index++];
    totals_->add_grants(state, shard);
    if (observations != nullptr) totals_->add_health(state, shard, *observations);
  }
  return totals_->next_index < state.get_shards().size();
}

proto::PoolStatus make_committed_status(const ReplicatedState& state, const ShardScan& scan) {
  proto::PoolStatus status;
  status.set_pool_id(state.get_header().pool_id());
  status.set_name(state.get_header().name());
  *status.mutable_target() = state.get_target();
  *status.mutable_labels() = state.get_header().labels();
  const ShardScan::Totals& totals = scan.get_totals();
  status.set_shard_count(totals.shard_count);
  for (const uint64_t byte_count : state.get_plan().capacity_bytes())
    status.set_max_shard_bytes(std::max(status.max_shard_bytes(), byte_count));
  status.set_granted_bytes(totals.granted_bytes);
  status.set_snapshot_granted_bytes(totals.snapshot_granted_bytes);
  status.set_granted_iops(std::llround(totals.granted_iops));
  status.mutable_members()->Assign(totals.members.begin(), totals.members.end());
  status.mutable_standbys()->Assign(totals.standbys.begin(), totals.standbys.end());
  *status.mutable_counters() = state.get_snapshot().counters();
  *status.mutable_slo() = state.get_snapshot().slo().totals();

  status.set_state(proto::POOL_STATE_HEALTHY);
  if (state.get_phase() != proto::PoolHeader::ACTIVE) {
    add_reason(
        status, proto::POOL_STATE_UNAVAILABLE,
        state.get_phase() == proto::PoolHeader::CREATING ? "the pool is being created" : "the pool is being deleted");
  }
  return status;
}

void add_reason(proto::PoolStatus& status, proto::PoolState state, std::string reason) {
  status.set_state(std::min(status.state(), state));
  status.add_reasons(std::move(reason));
}

void add_shard_health(proto::PoolStatus& status, const ReplicatedState& state, const Observations& observations,
                      const ShardScan& scan) {
  const ShardScan::Totals& totals = scan.get_totals();
  const Problems& problems = totals.problems;
  status.set_used_bytes(totals.used_bytes - std::min(totals.used_bytes, totals.slot_bytes));
  status.set_snapshot_used_bytes(totals.current_slot_bytes);
  status.set_move_count(totals.move_count);
  status.mutable_moves()->Assign(totals.moves.begin(), totals.moves.end());
  status.set_min_copy_count(problems.by_copy_count.empty() ? state.get_target().copies()
                                                           : problems.by_copy_count.begin()->first);
  status.set_unwritable_shard_count(problems.lost.shard_count + problems.unconfirmed.shard_count +
                                    problems.unreadable.shard_count + problems.unwritable.shard_count);
  add_problems(status, problems);
  status.mutable_unwritable_shard_indices()->Assign(problems.unwritable_shards.begin(),
                                                    problems.unwritable_shards.end());
  add_member_problems(status, state, observations);
  add_standby_warnings(status, totals.unprotected_count, totals.dependent_count);
  add_snapshot_warning(status);
}

void add_traffic(proto::PoolStatus& status, const TrafficSummary& traffic) {
  status.set_delivered_iops(traffic.iops);
  status.set_delivered_p99_us(traffic.p99_us);
  const std::string window = format_duration(kLatencyWindow);
  if (traffic.has_recurring_errors()) {
    add_reason(status, proto::POOL_STATE_DEGRADED,
               fmt::format("requests keep failing: {} in the last {}; the gateways log the causes",
                           format_count(traffic.error_count), window));
  } else if (traffic.error_count > 0) {
    status.add_warnings(fmt::format("{} failed in the last {}", format_count(traffic.error_count, "request"), window));
  }
  if (!traffic.has_missed_p99()) return;
  const std::vector<proto::LateCause> causes = list_late_causes(status.late_requests());
  const std::string explanation =
      causes.empty() ? "they still wait for a quorum, a slow disk or a slow network"
                     : fmt::format("{}; {}", describe_late_cause(status.late_requests(), causes.front()),
                                   kLateRemedies[causes.front()]);
  add_reason(
      status, proto::POOL_STATE_DEGRADED,
      fmt::format(
          "the p99 is missed: {} of {} requests within the budget took over {} in the last {}: {}, or raise --p99",
          format_count(traffic.late_count), format_count(traffic.within_budget_count),
          format_duration(status.target().p99_us() * 1us), window, explanation));
}

std::string get_evacuation_blocked_reason(const ReplicatedState& state, const Observations& observations,
                                          const proto::ServerRef& server) {
  for (const auto& [shard_index, is_replica] : observations.shard_index.get_server_shards(get_server_id(server))) {
    const proto::ShardRecord& shard = state.get_shards()[shard_index];
    if (!has_server(list_replicas(shard), server) && !has_server(list_standbys(shard), server)) continue;
    Problem problem;
    problem.add_shard(shard, observations);
    if (!problem.shortfall.empty()) return problem.shortfall;
    if (!problem.silent_servers.empty() || !problem.maintained_servers.empty()) {
      return fmt::format("shard {} must first regain its copies: {}", shard.shard_index(), problem.describe_servers());
    }
  }
  return "";
}

}  // namespace fedpool::pool
