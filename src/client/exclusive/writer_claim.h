#pragma once

#include <optional>

#include "client/volume/pool_session.h"
#include "client/volume/rollback_gate.h"
#include "consensus/leader_client.h"
#include "pool/writers.pb.h"
#include "replication/writer_record.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// A gateway's right to write one volume. It claims an exclusive volume for the first write, and yields it after the
// last writer. The members refuse the writes of a gateway whose record is outdated, and its next fence updates that.
class WriterClaim {
 public:
  // `pool` must outlive the claim.
  WriterClaim(PoolSession& pool, VolumeId volume_id) : pool_(pool), volume_id_(volume_id) {}

  [[nodiscard]] const proto::WriterRecord& get_record() const { return record_; }
  // Follows the record.
  RollbackGate& get_rollback_gate() { return rollback_gate_; }
  void merge_record(const proto::WriterRecord& reported);
  [[nodiscard]] bool may_write() const {
    return replication::admits_writer(record_, gateway_name_) && !(may_have_yielded_ && record_.has_holder());
  }
  // Returns once may_write(). Fails with kPermissionDenied if the manager refuses or the present writers have lost the
  // volume, with kNotFound if the volume is deleted, and with kDeadlineExceeded.
  Task<Status> acquire_volume(TimePoint deadline);

  // Call when a write that was sent to an exclusive volume succeeds.
  void record_exclusive_write() { has_written_ = writer_count_ > 0; }
  // See Volume.
  void add_writer();
  void remove_writer(bool has_finished);
  [[nodiscard]] bool is_yielding() const { return !yield_.is_empty(); }

 private:
  Task<Status> call_manager(proto::ChangeWriterRequest::Action action, Duration timeout);
  Task<> yield_volume();

  PoolSession& pool_;
  VolumeId volume_id_;
  Runtime& runtime_ = pool_.get_runtime();
  std::string gateway_name_ = pool_.get_endpoint().get_local_name();
  proto::WriterRecord record_;
  RollbackGate rollback_gate_;
  bool may_have_yielded_ = false;  // A YIELD may still be committed, until a later CLAIM.
  bool has_written_ = false;       // As the holder, since the last writer finished.
  size_t writer_count_ = 0;
  std::optional<TimePoint> refusal_time_;  // The first since the latest add_writer() or claim.
  std::optional<consensus::LeaderClient> manager_;
  Mutex claim_queue_{runtime_};
  TaskScope yield_;
};

}  // namespace fedpool::client
