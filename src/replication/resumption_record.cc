#include "replication/resumption_record.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/epoch.h"

namespace fedpool::replication {
namespace {

using Entry = proto::Resumptions::Entry;

bool is_expired(const Entry& entry, const ShardQuorum& quorum) {
  const proto::ShardConfig& config = quorum.get_config();
  const uint64_t config_number = get_config_number(entry.epoch());
  const std::optional<size_t> index = quorum.find_member(GrantId{entry.grant_id()});
  if (!index) return config_number <= config.number();
  const proto::ShardMember& member = *quorum.get_members()[*index];
  return config_number < config.converged_number() ||
         (config_number < member.joined_number() && get_disk_state(config, member) != proto::ShardMember::INTACT);
}

bool raise_entry(proto::Resumptions& resumptions, GrantId grant_id, uint64_t epoch) {
  if (epoch <= get_resumption_epoch(resumptions, grant_id)) return false;
  auto& entries = *resumptions.mutable_entries();
  const auto position = std::ranges::find(entries, to_number(grant_id), &Entry::grant_id);
  Entry& entry = position == entries.end() ? *entries.Add() : *position;
  entry.set_grant_id(to_number(grant_id));
  entry.set_epoch(epoch);
  return true;
}

}  // namespace

uint64_t get_resumption_epoch(const proto::Resumptions& resumptions, GrantId grant_id) {
  const auto entry = std::ranges::find(resumptions.entries(), to_number(grant_id), &Entry::grant_id);
  return entry == resumptions.entries().end() ? 0 : entry->epoch();
}

MemberSet select_resumed_members(const proto::Resumptions& resumptions, const ShardQuorum& quorum) {
  MemberSet members;
  for (const Entry& entry : resumptions.entries()) {
    const std::optional<size_t> index = quorum.find_member(GrantId{entry.grant_id()});
    if (index && !is_expired(entry, quorum)) members.set(*index);
  }
  return members;
}

bool merge_resumptions(proto::Resumptions& resumptions, const proto::Resumptions& reported, const ShardQuorum& quorum) {
  bool has_changed = false;
  for (const Entry& entry : reported.entries()) {
    if (get_config_number(entry.epoch()) > quorum.get_config().number() || is_expired(entry, quorum)) continue;
    has_changed |= raise_entry(resumptions, GrantId{entry.grant_id()}, entry.epoch());
  }
  return has_changed;
}

ResumptionRecord::ResumptionRecord(store::MetadataStore& metadata, GrantId grant_id)
    : metadata_(metadata),
      grant_id_(grant_id),
      key_(fmt::format("replication/resumptions/{:016x}", to_number(grant_id))) {
  state_.ParseFromString(metadata_.get_metadata(key_).value_or(""));
}

bool ResumptionRecord::merge_entries(const proto::Resumptions& reported, const ShardQuorum& quorum) {
  if (reported.entries().empty()) return false;
  const uint64_t own_epoch = get_resumption_epoch(get_resumptions(), grant_id_);
  if (!merge_resumptions(*state_.mutable_resumptions(), reported, quorum)) return false;
  if (get_resumption_epoch(get_resumptions(), grant_id_) > own_epoch) state_.set_is_superseded(true);
  start_commit();
  return true;
}

// The own entry stays: a confirmation of the disk revives it on a peer that has missed the readmission.
void ResumptionRecord::drop_expired_entries(const ShardQuorum& quorum) {
  for (int index = get_resumptions().entries_size() - 1; index >= 0; --index) {
    const Entry& entry = get_resumptions().entries(index);
    if (!is_expired(entry, quorum)) continue;
    if (GrantId{entry.grant_id()} == grant_id_) {
      mark_recovered();
    } else {
      state_.mutable_resumptions()->mutable_entries()->DeleteSubrange(index, 1);
      start_commit();
    }
  }
}

void ResumptionRecord::add_own_entry(uint64_t epoch) {
  if (raise_entry(*state_.mutable_resumptions(), grant_id_, epoch)) start_commit();
}

void ResumptionRecord::mark_recovered() {
  if (!is_superseded()) return;
  state_.set_is_superseded(false);
  start_commit();
}

Task<> ResumptionRecord::save_record() {
  std::vector<store::MetadataChange> changes = {{key_}};
  if (!get_resumptions().entries().empty()) changes[0].value = state_.SerializeAsString();
  (co_await metadata_.commit_metadata(std::move(changes))).IgnoreError();
}

Task<> ResumptionRecord::erase_record() {
  const bool may_exist = state_.has_resumptions();
  state_.Clear();
  if (may_exist) co_await save_record();
}

void ResumptionRecord::start_commit() { commits_.spawn(save_record()); }

}  // namespace fedpool::replication
