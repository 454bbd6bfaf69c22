#pragma once

#include <string>
#include <vector>

#include "consensus/group_id.h"
#include "consensus/raft_node.h"
#include "store/metadata_store.h"

namespace fedpool::consensus {

// Maps the durable state of one replica to metadata keys:
//   consensus/KIND/state/GROUP         RaftHardState
//   consensus/KIND/log/GROUP/          RaftSnapshot
//   consensus/KIND/log/GROUP/INDEX     RaftEntry
class RaftStorage {
 public:
  RaftStorage(store::MetadataStore& metadata, GroupKind kind, GroupId group_id);

  static std::vector<GroupId> list_groups(const store::MetadataStore& metadata, GroupKind kind);

  // Returns only `initial_state` if none is stored. No write of this replica may be in progress.
  DurableRaftState load_state(proto::RaftHardState initial_state);
  // Both return changes that the caller must commit, in order. If a commit fails, discard this object.
  std::vector<store::MetadataChange> encode_output(const RaftOutput& output);
  [[nodiscard]] std::vector<store::MetadataChange> encode_deletion() const;

 private:
  [[nodiscard]] std::string get_entry_key(uint64_t index) const;

  store::MetadataStore& metadata_;
  std::string state_key_;
  std::string log_key_;
  uint64_t snapshot_index_ = 0;
  uint64_t last_index_ = 0;
};

}  // namespace fedpool::consensus
