#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "consensus/raft.pb.h"

namespace fedpool::consensus {

// Ordered by Raft's "up-to-date" relation.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

inline LogPosition to_position(const proto::RaftPosition& position) { return {position.term(), position.index()}; }
proto::RaftPosition to_message(LogPosition position);

// Brings a stored log up to date: keep its entries above the snapshot and below first_index, then add `entries`.
struct LogChanges {
  std::optional<proto::RaftSnapshot> snapshot;
  uint64_t first_index = 0;
  std::vector<proto::RaftEntry> entries;
};

// A snapshot and the entries that follow it. The log of a new replica is empty: its snapshot has index 0 and no voters.
class RaftLog {
 public:
  RaftLog(proto::RaftSnapshot snapshot, std::vector<proto::RaftEntry> entries);

  [[nodiscard]] const proto::RaftSnapshot& get_snapshot() const { return snapshot_; }
  [[nodiscard]] uint64_t get_last_index() const { return snapshot_.index() + entries_.size(); }
  [[nodiscard]] LogPosition get_last_position() const { return {get_term(get_last_index()), get_last_index()}; }
  // `index` must be above the snapshot's index.
  [[nodiscard]] const proto::RaftEntry& get_entry(uint64_t index) const;
  // For both, `index` may also equal the snapshot's index.
  [[nodiscard]] uint64_t get_term(uint64_t index) const;
  [[nodiscard]] const proto::RaftConfig& get_config_at(uint64_t index) const;
  // The latest config is in force, committed or not.
  [[nodiscard]] const proto::RaftConfig& get_config() const { return get_config_at(get_last_index()); }
  [[nodiscard]] uint64_t get_config_index() const;

  void append_entry(proto::RaftEntry entry);
  // Removes the entry at `index` and all later ones.
  void truncate_suffix(uint64_t index);
  // Replaces the entries up to `index` by `state`.
  void compact_prefix(uint64_t index, std::string state);
  // Replaces the whole log.
  void install_snapshot(proto::RaftSnapshot snapshot);

  // Returns the changes since construction or the previous call, if any.
  std::optional<LogChanges> take_changes();

 private:
  void mark_changed(uint64_t index);

  proto::RaftSnapshot snapshot_;
  std::vector<proto::RaftEntry> entries_;
  std::vector<uint64_t> config_indices_;  // Ascending.
  std::optional<uint64_t> first_changed_index_;
  bool is_snapshot_changed_ = false;
};

}  // namespace fedpool::consensus
