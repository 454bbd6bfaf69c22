#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/exclusive/claimant.h"
#include "client/volume/pool_session.h"
#include "client/volume/rollback_gate.h"
#include "consensus/leader_client.h"
#include "pool/writers.pb.h"
#include "replication/writer_record.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// The right of a gateway's clients to write one volume. A client claims an exclusive volume for its first write, and
// yields it when it has finished. The manager decides between gateways, and this class between the clients of one. The
// members refuse the writes of a gateway whose record is outdated, and its next fence updates that.
class WriterClaim {
 public:
  // `pool` must outlive the claim.
  WriterClaim(PoolSession& pool, VolumeId volume_id);

  [[nodiscard]] const proto::WriterRecord& get_record() const { return record_; }
  // Follows the record.
  RollbackGate& get_rollback_gate() { return rollback_gate_; }
  void merge_record(const proto::WriterRecord& reported);
  [[nodiscard]] bool may_write(const RequestOrigin& origin) const {
    return record_.has_holder() ? holds_volume(origin) : !record_.is_retained();
  }
  // Returns once may_write(). Fails with kPermissionDenied if another client holds the volume or this one has lost it,
  // with kNotFound if the volume is deleted, and with kDeadlineExceeded.
  Task<Status> acquire_volume(const RequestOrigin& origin, TimePoint deadline);

  // Call when a write that was sent to an exclusive volume succeeds.
  void record_exclusive_write(const RequestOrigin& origin);
  // See Volume.
  void add_writer(std::string_view client_name);
  void remove_writer(std::string_view client_name, bool has_finished);
  void add_nbd_connection(std::string_view client_name);
  void remove_nbd_connection(std::string_view client_name);
  void update_guest(Claimant& guest);
  void remove_guest(Claimant& guest, bool has_finished);
  // Whether the manager has yet to learn that the holder has finished, stopped or resumed.
  [[nodiscard]] bool is_yielding() const { return !report_.is_empty(); }

 private:
  using Request = proto::ChangeWriterRequest;

  struct NbdClient {
    size_t writer_count = 0;  // Of its connections.
    bool is_refused =
        false;  // It has waited for another NBD client once, so its writes fail at once while that holds the volume.
  };

  // The record's claimant_id, with kNbdClaimantId for every NBD client.
  [[nodiscard]] uint64_t get_holder_id() const;
  // Whether the record names an NBD client of an earlier process of this gateway, which has not been replaced.
  [[nodiscard]] bool has_inherited_nbd_holder() const;
  [[nodiscard]] bool is_nbd_holder(std::string_view client_name) const;
  [[nodiscard]] bool has_nbd_holder_connection() const;
  // Whether the record names another NBD client than the one that uses the claim. That one does not wait for a manager.
  [[nodiscard]] bool is_nbd_holder_unrecorded() const;
  // Whether the NBD client that uses the claim is connected, or any that may do so.
  [[nodiscard]] bool has_nbd_writer() const;
  // Makes the client the one that uses the claim, once the previous one has ended.
  Task<Status> select_nbd_client(std::string client_name, TimePoint deadline);
  Task<Status> claim_volume(const RequestOrigin& origin, TimePoint deadline);
  [[nodiscard]] bool holds_volume(const RequestOrigin& origin) const;
  [[nodiscard]] bool is_held_by_gateway() const;
  // These two require is_held_by_gateway().
  [[nodiscard]] const Claimant* find_connected_holder() const;
  [[nodiscard]] bool may_holder_reconnect() const;
  // Fails with kAlreadyExists if `claimant` must wait for another client of this gateway.
  [[nodiscard]] Status check_local_holder(const Claimant& claimant) const;
  void record_departure(uint64_t claimant_id, bool has_finished);
  void start_report();
  Task<> report_holder();
  Task<Status> call_manager(Request::Action action, const Claimant* claimant, Duration timeout);

  PoolSession& pool_;
  VolumeId volume_id_;
  Runtime& runtime_ = pool_.get_runtime();
  std::string gateway_name_ = pool_.get_endpoint().get_local_name();
  proto::WriterRecord record_;
  RollbackGate rollback_gate_{gateway_name_};
  bool may_have_yielded_ = false;            // A YIELD may still be committed, until a later CLAIM.
  ClaimState nbd_state_ = ClaimState::kNew;  // kHolder until the last NBD writer has finished.
  Claimant nbd_claimant_;
  uint64_t sent_claim_count_ = 0;
  uint64_t decided_claim_count_ = 0;  // The later ones may still be committed.
  std::map<std::string, NbdClient, std::less<>> nbd_clients_;
  std::optional<std::string> nbd_holder_name_;  // Of the client that uses the claim, until it has finished.
  bool has_selected_nbd_client_ = false;
  std::multiset<std::string, std::less<>> nbd_connection_names_;
  IntrusiveList<Claimant> guests_;
  std::set<uint64_t> finished_ids_;  // Of the claimants that have finished since the last complete report.
  TimePoint reconnection_deadline_;
  std::optional<consensus::LeaderClient> manager_;
  Mutex claim_queue_{runtime_};
  TaskScope report_;
};

}  // namespace fedpool::client
