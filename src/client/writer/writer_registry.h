#pragma once

#include <absl/container/inlined_vector.h>

#include "client/ownership/ownership.h"
#include "client/writer/write_periods.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// Keeps the LastWriter of one volume within one shard true for the writes of one session, and tells from it when other
// writers may have written. Time only decides between two records that are both true.
class WriterRegistry {
 public:
  explicit WriterRegistry(GatewayContext& gateway) : gateway_(gateway) {}

  // The ID of all writers without a PersistentWriter. Each session registers it anew, so several may share it.
  [[nodiscard]] uint64_t get_gateway_writer_id() const {
    return gateway_.persistent_id != 0 ? gateway_.persistent_id : gateway_.gateway_id;
  }
  // Call before the other methods, in each epoch with Ownership::registers_writers().
  void observe_epoch(const Ownership& ownership) {
    if (ownership.get_epoch() != observed_epoch_) detect_foreign_writes(ownership);
  }
  // Whether the writer may send a write now.
  [[nodiscard]] bool is_registered(const Ownership& ownership, uint64_t writer_id) const;
  // Makes that true, unless another writer follows. `persistent` may be null. Fails as store_last_writer().
  Task<Status> register_writer(Ownership& ownership, uint64_t writer_id, PersistentWriter* persistent,
                               TimePoint deadline);
  // Call for each attempt of a write. Returns a version after which no other writer has written.
  Version record_attempt(uint64_t writer_id, const RequestOrigin& origin, Version version);
  // Call for a registered writer's zeroing that stores nothing, because its blocks are unwritten. Fails as
  // store_last_writer().
  Task<Status> record_skipped_zeroing(Ownership& ownership, TimePoint deadline);
  // Returns what another client may have written after the tenant abandoned `origin`, if anything. Two connections of
  // this gateway have last written the same block at the fence `conflict_number`, or never if that is 0.
  [[nodiscard]] std::optional<SuspectVersions> find_later_writes(const RequestOrigin& origin,
                                                                 uint64_t conflict_number) const;

 private:
  void add_local_writes(uint64_t origin_id, SuspectVersions versions);
  void detect_foreign_writes(const Ownership& ownership);
  [[nodiscard]] bool is_confirmed(const replication::LastWriter& record) const {
    return record.exists() && record.version == confirmed_.version && record.writer_id == confirmed_.writer_id;
  }
  [[nodiscard]] bool is_recent(uint64_t writer_id) const {
    return std::ranges::count(recent_writer_ids_, writer_id) > 0;
  }

  GatewayContext& gateway_;
  replication::LastWriter confirmed_;  // This session has stored it on a write quorum.
  TimePoint confirmation_time_ = TimePoint::min();
  // Those that have registered since the last pause of the registrations, oldest first.
  absl::InlinedVector<uint64_t, 2> recent_writer_ids_;
  uint64_t observed_epoch_ = 0;
  uint64_t attempt_writer_id_ = 0;  // Of the latest attempt.
  Version attempt_version_;
  Version sole_after_;
  WritePeriods local_writes_;
  // The origin and the time of the latest of those, and the time of the latest one of another origin.
  uint64_t origin_id_ = 0;
  TimePoint origin_time_ = TimePoint::min();
  TimePoint other_origin_time_ = TimePoint::min();
  WritePeriods foreign_writes_;  // Each ends with the observation of an epoch.
  Mutex queue_{gateway_.runtime};
};

}  // namespace fedpool::client
