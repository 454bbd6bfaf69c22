#pragma once

// A copy of a disk may resume as a member on another host, while the memory of the first host still vouches for the
// original. So a majority records each resumption, and every fence and synchronization passes those records on. A disk
// that hears of a resumption of its own member for the first time is superseded: it lacks what the copy has stored.

#include <string>

#include "base/task_scope.h"
#include "replication/quorum.h"
#include "replication/replication.pb.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// Returns 0 if `resumptions` has no entry for `grant_id`.
[[nodiscard]] uint64_t get_resumption_epoch(const proto::Resumptions& resumptions, GrantId grant_id);
// Returns the members with an entry that the config does not account for, by a convergence or a later readmission.
[[nodiscard]] MemberSet select_resumed_members(const proto::Resumptions& resumptions, const ShardQuorum& quorum);
// Raises `resumptions` to the entries of those members in `reported`. Returns whether it has changed.
[[nodiscard]] bool merge_resumptions(proto::Resumptions& resumptions, const proto::Resumptions& reported,
                                     const ShardQuorum& quorum);

void attach_resumptions(auto& message, const proto::Resumptions& resumptions) {
  if (!resumptions.entries().empty()) *message.mutable_resumptions() = resumptions;
}

// What one member durably knows of the resumptions in its shard.
class ResumptionRecord {
 public:
  ResumptionRecord(store::MetadataStore& metadata, GrantId grant_id);

  [[nodiscard]] const proto::Resumptions& get_resumptions() const { return state_.resumptions(); }
  [[nodiscard]] bool is_superseded() const { return state_.is_superseded(); }

  // The next four start a commit if they change the record. The first returns whether it does.
  bool merge_entries(const proto::Resumptions& reported, const ShardQuorum& quorum);
  void drop_expired_entries(const ShardQuorum& quorum);
  void add_own_entry(uint64_t epoch);
  void mark_recovered();

  // Returns once the record is durable, or a full metadata map has refused it.
  Task<> save_record();
  // The record must not change afterwards.
  Task<> erase_record();

 private:
  void start_commit();

  store::MetadataStore& metadata_;
  GrantId grant_id_;
  std::string key_;
  proto::ResumptionState state_;
  TaskScope commits_;
};

}  // namespace fedpool::replication
