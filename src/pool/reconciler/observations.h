#pragma once

// What a manager knows besides the committed state. None of it is durable: a new manager starts without it.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "health/peer_monitor.h"
#include "pool/member.pb.h"
#include "pool/reconciler/late_server_tracker.h"
#include "pool/reconciler/shard_index.h"
#include "pool/state/shard_queries.h"
#include "replication/quorum.h"

namespace fedpool::pool {

// Consecutive failures of one kind of attempt.
struct Backoff {
  uint32_t failure_count = 0;
  TimePoint retry_time = TimePoint::min();
  std::string reason;

  // Doubles the delay with each failure.
  void record_failure(TimePoint now, Duration first_delay, Duration max_delay);
};

struct MemberView {
  health::PeerState peer;
  // Whether peer.incarnation has reported since it was last silent. The next seven fields are from the last report.
  bool has_report = false;
  TimePoint report_time;
  bool is_draining = false;
  bool is_slow = false;
  bool is_stopping = false;
  bool lacks_granted_space = false;
  proto::DiskEvidence disk_evidence;
  std::map<GrantId, proto::GrantReport> grants;
  // Awards or releases are in progress, so `grants` may not show their effect yet.
  bool is_busy = false;
  bool is_in_maintenance = false;
  uint64_t free_metadata_bytes = UINT64_MAX;       // See MemberReport.
  uint64_t unsold_bytes = 0;                       // See MemberReport.
  std::optional<double> write_surcharge;           // See MemberReport.
  std::optional<double> device_iops;               // See MemberReport.
  TimePoint gossip_alive_time = TimePoint::min();  // When gossip last called the server alive although it was silent.
  std::map<GrantId, Backoff> rejections;
  std::map<GrantId, TimePoint> refused_allowances;  // Until when a rejection of more snapshot_bytes counts.
  TimePoint reclaim_end_time = TimePoint::min();    // Until then, a repair needs the provisional amounts.

  // When the server last became responsive again, and how many recent silences were long enough to start moves.
  TimePoint return_time = TimePoint::min();
  uint32_t outage_count = 0;
  TimePoint reconnection_time = TimePoint::min();  // The last return_time after which it may have missed messages.
  // The last restart, and the length of the series of restarts that it ends.
  TimePoint restart_time = TimePoint::min();
  uint32_t restart_count = 0;

  // A series of restarts ends once the server has run for 20 s.
  [[nodiscard]] uint32_t count_recent_restarts(TimePoint now) const {
    return now < restart_time + 20s ? restart_count : 0;
  }
  [[nodiscard]] bool is_gone() const { return peer.is_gone(); }
  [[nodiscard]] bool is_silent() const { return !peer.is_responsive || is_gone(); }
  [[nodiscard]] bool is_reachable() const { return !is_silent() && has_report; }
  [[nodiscard]] bool has_released_grants() const { return has_report && !is_busy && grants.empty(); }
};

struct MoveSample {
  TimePoint time;
  uint64_t copied_bytes = 0;
};

// Which configs wait for a turn of the ConfigPacer, unless they are urgent. Each value includes the previous one.
enum class ConfigPacing { kNone, kSynchronizations, kAll };

struct ShardProgress {
  bool is_bidding = false;
  bool has_config_turn = false;  // Until the next visit.
  uint64_t used_bytes = 0;       // See Observations::update_used_bytes.
  Backoff replica_auctions;      // Shortfalls and rejected awards.
  Backoff standby_auctions;
  TimePoint config_time = TimePoint::min();     // When this manager last changed the config.
  TimePoint converged_time = TimePoint::min();  // The config_time of the last config under which the shard converged.
  TimePoint move_time = TimePoint::min();       // When it last saw a move in progress.
  std::optional<TimePoint> repair_time;         // When it decided on the repair for which no grant is held yet.
  std::optional<MoveSample> first_move_sample;  // Of the move in progress.
  uint64_t recovery_number = 0;                 // The config in which a recovery has listed the shard without a loss.
  uint64_t rollback_bytes = 0;                  // What the rollbacks in progress will add to the slots.
  uint64_t rollback_base_bytes = 0;             // The size of the slots before the first of those.

  [[nodiscard]] uint64_t get_min_snapshot_bytes() const {
    return rollback_bytes > 0 ? rollback_base_bytes + rollback_bytes : 0;
  }
};

// A member's request to move one of its replicas.
struct MoveRequest {
  proto::MoveCause cause = proto::MOVE_CAUSE_EVICTION;
  std::optional<proto::ServerRef> destination;  // Set for rebalancing.
  TimePoint expiry_time;
  bool may_borrow_capacity = false;
};

inline uint64_t get_slot_data_bytes(const proto::GrantReport& report) {
  return report.slot_bytes() - report.slot_index_bytes();
}

struct Observations {
  TimePoint now;
  TimePoint restart_time = TimePoint::min();  // See ServerContext.
  membership::FleetSize fleet_size;
  bool is_version_gate_open = false;
  uint32_t server_count = 0;                // Those that are up, by gossip.
  size_t rack_count = 0;                    // Racks with such a server.
  uint64_t max_command_bytes = UINT64_MAX;  // See consensus::Group.
  // Has every server with a grant record.
  std::map<ServerId, MemberView> members;
  std::vector<ShardProgress> shards;
  ShardIndex shard_index;
  uint64_t used_bytes = 0;  // The sum over `shards`.
  size_t demand_count = 0;  // The shards that are in an auction or wait for one.
  ConfigPacing config_pacing = ConfigPacing::kNone;
  Duration auction_delay{};  // See ConfigPacer::get_auction_delay().
  std::map<GrantId, MoveRequest> move_requests;
  // Until when a member's request counts that the replica should give a share of its reads to another.
  std::map<GrantId, TimePoint> read_shift_requests;
  // Until when a gateway's report counts that the grant blocks a write quorum.
  std::map<GrantId, TimePoint> blocking_grants;
  LateServerTracker late_servers;
  // The pool leaves and avoids these servers until eviction_end_time; see check_metadata_space().
  std::set<ServerId> evicted_servers;
  TimePoint eviction_end_time;

  // After a power loss of the whole cluster, the servers do not all start at once.
  [[nodiscard]] TimePoint get_startup_end_time() const { return restart_time + fleet_size.scale_period(20s); }

  [[nodiscard]] const MemberView& get_member(const proto::GrantRecord& record) const {
    return members.at(get_server_id(record.server()));
  }
  // Returns nullptr unless the server is reachable and holds the grant.
  [[nodiscard]] const proto::GrantReport* find_report(const proto::ServerRef& server, GrantId grant_id) const;
  [[nodiscard]] const proto::GrantReport* find_report(const proto::GrantRecord& record) const {
    return find_report(record.server(), get_grant_id(record));
  }
  // Returns nullptr unless the ledger has rejected the grant's last award.
  [[nodiscard]] const Backoff* find_rejection(const proto::GrantRecord& record) const;
  // Whether the ledger has recently rejected the grant's last award of snapshot space.
  [[nodiscard]] bool has_refused_allowance(const proto::GrantRecord& record) const {
    const auto& allowances = get_member(record).refused_allowances;
    const auto entry = allowances.find(get_grant_id(record));
    return entry != allowances.end() && now < entry->second;
  }
  [[nodiscard]] bool is_usable(const proto::GrantRecord& record) const { return find_report(record) != nullptr; }
  [[nodiscard]] size_t count_usable(const RecordList& records) const;
  [[nodiscard]] bool are_usable(const RecordList& records) const { return count_usable(records) == records.size(); }
  // Returns the size of the shard's data, as its replicas last reported it.
  [[nodiscard]] uint64_t estimate_used_bytes(const proto::ShardRecord& shard) const;
  // The same for the space of the slots of snapshots, and for their data, which is part of the used bytes.
  [[nodiscard]] uint64_t estimate_slot_bytes(const proto::ShardRecord& shard) const;
  [[nodiscard]] uint64_t estimate_slot_data_bytes(const proto::ShardRecord& shard) const;
  // Stores estimate_used_bytes(). Call after a report has changed it.
  void update_used_bytes(const proto::ShardRecord& shard);
  // Returns what the new replicas of the move in progress have fetched.
  [[nodiscard]] uint64_t count_copied_bytes(const proto::ShardRecord& shard) const;
  // Returns the standbys and destinations, also former ones, that have become silent since
  // ShardProgress::converged_time. Only such a member knows whether it has a copy of a write that a replica lacks.
  [[nodiscard]] RecordList list_unmerged_standbys(const proto::ShardRecord& shard) const;
  // Whether each shard with a grant on the server has converged under a config that was issued after `time`.
  [[nodiscard]] bool has_synchronized_since(ServerId server_id, TimePoint time) const;

  // Both consider only the incarnation that the config names.
  [[nodiscard]] replication::MemberSet select_usable(const replication::ShardQuorum& quorum) const;
  [[nodiscard]] replication::MemberSet select_current(const replication::ShardQuorum& quorum) const;
};

}  // namespace fedpool::pool
