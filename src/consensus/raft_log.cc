#include "consensus/raft_log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace fedpool::consensus {

proto::RaftPosition to_message(LogPosition position) {
  proto::RaftPosition message;
  message.set_term(position.term);
  message.set_index(position.index);
  return message;
}

RaftLog::RaftLog(proto::RaftSnapshot snapshot, std::vector<proto::RaftEntry> entries) : snapshot_(std::move(snapshot)) {
  for (proto::RaftEntry& entry : entries) append_entry(std::move(entry));
  first_changed_index_.reset();
}

const proto::RaftEntry& RaftLog::get_entry(uint64_t index) const {
  FEDPOOL_CHECK(index > snapshot_.index() && index <= get_last_index(), "index={} is outside ({}, {}]", index,
                snapshot_.index(), get_last_index());
  return entries_[index - snapshot_.index() - 1];
}

uint64_t RaftLog::get_term(uint64_t index) const {
  return index == snapshot_.index() ? snapshot_.term() : get_entry(index).term();
}

const proto::RaftConfig& RaftLog::get_config_at(uint64_t index) const {
  const auto next = std::upper_bound(config_indices_.begin(), config_indices_.end(), index);
  return next == config_indices_.begin() ? snapshot_.config() : get_entry(*std::prev(next)).config();
}

uint64_t RaftLog::get_config_index() const {
  return config_indices_.empty() ? snapshot_.index() : config_indices_.back();
}

void RaftLog::append_entry(proto::RaftEntry entry) {
  entries_.push_back(std::move(entry));
  if (entries_.back().has_config()) config_indices_.push_back(get_last_index());
  mark_changed(get_last_index());
}

void RaftLog::truncate_suffix(uint64_t index) {
  entries_.resize(index - snapshot_.index() - 1);
  std::erase_if(config_indices_, [&](uint64_t config_index) { return config_index >= index; });
  mark_changed(index);
}

void RaftLog::compact_prefix(uint64_t index, std::string state) {
  proto::RaftSnapshot snapshot;
  snapshot.set_index(index);
  snapshot.set_term(get_term(index));
  *snapshot.mutable_config() = get_config_at(index);
  snapshot.set_state(std::move(state));
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(index - snapshot_.index()));
  std::erase_if(config_indices_, [&](uint64_t config_index) { return config_index <= index; });
  snapshot_ = std::move(snapshot);
  is_snapshot_changed_ = true;
  mark_changed(get_last_index() + 1);
}

void RaftLog::install_snapshot(proto::RaftSnapshot snapshot) {
  snapshot_ = std::move(snapshot);
  entries_.clear();
  config_indices_.clear();
  is_snapshot_changed_ = true;
  mark_changed(snapshot_.index() + 1);
}

std::optional<LogChanges> RaftLog::take_changes() {
  if (!first_changed_index_) return std::nullopt;
  LogChanges changes{.first_index = std::max(*first_changed_index_, snapshot_.index() + 1)};
  first_changed_index_.reset();
  if (std::exchange(is_snapshot_changed_, false)) changes.snapshot = snapshot_;
  for (uint64_t index = changes.first_index; index <= get_last_index(); ++index) {
    changes.entries.push_back(get_entry(index));
  }
  return changes;
}

void RaftLog::mark_changed(uint64_t index) {
  first_changed_index_ = std::min(first_changed_index_.value_or(index), index);
}

}  // namespace fedpool::consensus
