#include "consensus/raft_storage.h"

#include <absl/strings/numbers.h>

#include "base/check.h"

namespace fedpool::consensus {
namespace {

std::string get_state_prefix(GroupKind kind) { return fmt::format("consensus/{}/state/", to_number(kind)); }

// The store verifies checksums, so a malformed value is a bug.
void parse_value(const std::string& key, const std::string& value, google::protobuf::MessageLite& message) {
  FEDPOOL_CHECK(message.ParseFromString(value), "the value of metadata key={} is malformed", key);
}

}  // namespace

RaftStorage::RaftStorage(store::MetadataStore& metadata, GroupKind kind, GroupId group_id)
    : metadata_(metadata),
      state_key_(fmt::format("{}{:016x}", get_state_prefix(kind), to_number(group_id))),
      log_key_(fmt::format("consensus/{}/log/{:016x}/", to_number(kind), to_number(group_id))) {}

std::vector<GroupId> RaftStorage::list_groups(const store::MetadataStore& metadata, GroupKind kind) {
  const std::string prefix = get_state_prefix(kind);
  std::vector<GroupId> group_ids;
  for (const auto& [key, value] : metadata.list_metadata(prefix)) {
    uint64_t number = 0;
    if (absl::SimpleHexAtoi(key.substr(prefix.size()), &number)) group_ids.push_back(GroupId{number});
  }
  return group_ids;
}

DurableRaftState RaftStorage::load_state(proto::RaftHardState initial_state) {
  DurableRaftState state{.hard_state = std::move(initial_state)};
  if (const auto value = metadata_.get_metadata(state_key_)) parse_value(state_key_, *value, state.hard_state);
  for (const auto& [key, value] : metadata_.list_metadata(log_key_)) {
    if (key == log_key_) {
      parse_value(key, value, state.snapshot);
    } else {
      parse_value(key, value, state.entries.emplace_back());
    }
  }
  snapshot_index_ = state.snapshot.index();
  last_index_ = snapshot_index_ + state.entries.size();
  return state;
}

std::vector<store::MetadataChange> RaftStorage::encode_output(const RaftOutput& output) {
  std::vector<store::MetadataChange> changes;
  if (output.hard_state) changes.push_back({state_key_, output.hard_state->SerializeAsString()});
  if (!output.log_changes) return changes;

  const LogChanges& log = *output.log_changes;
  const uint64_t next_snapshot_index = log.snapshot ? log.snapshot->index() : snapshot_index_;
  const uint64_t next_last_index = log.first_index + log.entries.size() - 1;
  const auto delete_entries = [&](uint64_t after_index, uint64_t last_index) {
    for (uint64_t index = after_index + 1; index <= last_index; ++index) changes.push_back({get_entry_key(index)});
  };
  delete_entries(snapshot_index_, std::min(next_snapshot_index, last_index_));
  delete_entries(next_last_index, last_index_);
  if (log.snapshot) changes.push_back({log_key_, log.snapshot->SerializeAsString()});
  for (size_t offset = 0; offset < log.entries.size(); ++offset) {
    changes.push_back({get_entry_key(log.first_index + offset), log.entries[offset].SerializeAsString()});
  }
  snapshot_index_ = next_snapshot_index;
  last_index_ = next_last_index;
  return changes;
}

std::vector<store::MetadataChange> RaftStorage::encode_deletion() const {
  std::vector<store::MetadataChange> changes = {{state_key_}, {log_key_}};
  for (uint64_t index = snapshot_index_ + 1; index <= last_index_; ++index) changes.push_back({get_entry_key(index)});
  return changes;
}

std::string RaftStorage::get_entry_key(uint64_t index) const { return fmt::format("{}{:016x}", log_key_, index); }

}  // namespace fedpool::consensus
