#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/task_scope.h"
#include "base/throttle.h"
#include "market/overhead_meter.h"
#include "pool/agent/pool_member.h"

namespace fedpool::pool {

// Asks managers to move replicas off a device that its write overhead saturates. See journal/overload-relief.md.
class LoadShedder {
 public:
  using MoveRequester = std::function<void(const proto::Grant&, proto::MoveGrantRequest)>;

  LoadShedder(const AgentContext& context, MoveRequester request_move)
      : context_(context), request_move_(std::move(request_move)) {}

  // Call about once a second. `used_fraction` is that of the store.
  void check_device(double used_fraction);
  // See OverheadMeter::get_peak_iops.
  [[nodiscard]] double get_overhead_iops() const { return overhead_.get_peak_iops(); }

 private:
  // A replica that could move.
  struct Candidate {
    proto::Grant grant;
    std::vector<Address> peer_addresses;  // Of the other replicas of its shard.

    [[nodiscard]] GrantId get_grant_id() const { return GrantId{grant.grant_id()}; }
  };

  struct Replicas {
    std::vector<Candidate> candidates;
    double leaving_iops = 0;  // Of those whose move has started.
  };

  // Returns when the device is no longer overloaded.
  Task<> shed_load();
  [[nodiscard]] Replicas list_replicas() const;
  // Asks for the moves of candidates that have at least `iops` together.
  Task<> request_moves(std::vector<Candidate> candidates, double iops);
  // Asks a bounded number of the candidates' peers, and returns those that have time for the reads of a move.
  [[nodiscard]] Task<std::set<Address>> find_idle_peers(const std::vector<Candidate>& candidates) const;

  const AgentContext& context_;
  MoveRequester request_move_;
  market::OverheadMeter overhead_;
  Throttle warning_throttle_{5s};
  std::set<GrantId> requested_ids_;
  TaskScope task_;
};

}  // namespace fedpool::pool
