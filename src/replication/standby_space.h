#pragma once

#include <cstdint>

namespace fedpool::replication {

// The space that all standbys of one server share, and the rules for its use.
struct StandbySpace {
  uint64_t store_capacity_bytes = 0;
  uint64_t store_used_bytes = 0;
  // Capacity that is not granted to replicas.
  uint64_t ungranted_bytes = 0;
  uint64_t standby_bytes = 0;
  // The part of standby_bytes that belongs to voting standbys.
  uint64_t voter_bytes = 0;

  // Whether a standby may store a write whose replicas are only late.
  [[nodiscard]] bool admits_hedge() const;
  // Whether a standby may store a write that has no other way to a quorum.
  [[nodiscard]] bool admits_failover(bool is_voter) const;
  // Whether silent replicas should be replaced without a grace period.
  [[nodiscard]] bool is_nearly_full() const;
  // Whether the store is about to refuse the writes of replicas, because the standbys use capacity that is granted.
  [[nodiscard]] bool blocks_granted_writes() const;
  // Whether concurrent backfills could fill the store before any of them ends and lets a standby free its data.
  [[nodiscard]] bool needs_serial_backfills() const;
  // Whether a standby should free its data now, even if that takes a new config.
  [[nodiscard]] bool needs_hand_off(bool is_voter) const;
};

}  // namespace fedpool::replication
