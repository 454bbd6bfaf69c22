#pragma once

#include <map>
#include <set>

#include "base/task_scope.h"
#include "base/throttle.h"
#include "membership/gossip_sender.h"
#include "runtime/condition.h"

namespace fedpool::membership {

// SWIM probing of the own rack, with the Lifeguard extensions: timeouts grow while this server itself seems slow, and a
// suspicion expires sooner the more servers have raised it independently.
class FailureDetector {
 public:
  FailureDetector(Runtime& runtime, FleetView& view, GossipSender& sender)
      : runtime_(runtime), view_(view), sender_(sender), probe_finished_(runtime) {}

  // Probes the next server, and declares those down whose suspicion has expired.
  void run_period();
  // Probes all servers that are not down. Returns when each has answered or is suspected, or after 600 ms.
  Task<> probe_rack();
  // See Membership::measure_round_trip(). The result does not affect the liveness of `server`.
  Task<std::optional<Duration>> measure_round_trip(proto::ServerRef server, Duration timeout);

  // The state of `datagram` must be merged into the view first.
  void handle_datagram(const proto::GossipDatagram& datagram);
  void add_suspicion(const proto::ServerRecord& record, bool is_confirmed);

 private:
  struct Probe {
    explicit Probe(Runtime& runtime) : sequence(runtime.get_random().draw_below(UINT32_MAX) + 1), answered(runtime) {}

    uint64_t sequence;
    Condition answered;
    bool has_relay_answered = false;
  };

  struct Suspicion {
    uint64_t version = 0;
    TimePoint start;
    std::set<uint64_t> accuser_ids;
    bool is_confirmed = false;
  };

  [[nodiscard]] std::vector<ServerId> list_probe_targets() const;
  // Returns the record of a server of the own rack that is not down, or nullptr.
  [[nodiscard]] const proto::ServerRecord* find_target(ServerId server_id) const;
  Task<> probe_server(ServerId server_id);
  // Returns whether any relay was asked.
  bool request_indirect_pings(const proto::ServerRef& target, uint64_t sequence);
  void send_ack(const proto::GossipDatagram& request);
  void handle_ack(const proto::GossipDatagram& ack);
  void record_late_ack();
  void expire_suspicions();
  [[nodiscard]] Duration get_timeout(const Suspicion& suspicion) const;

  Runtime& runtime_;
  FleetView& view_;
  GossipSender& sender_;
  std::vector<ServerId> probe_order_;  // The rest of the current pass over the rack.
  std::map<ServerId, Probe> probes_;
  std::map<std::pair<ServerId, uint64_t>, Condition*> measurements_;  // By server and sequence.
  std::map<ServerId, Suspicion> suspicions_;
  int timeout_multiplier_ = 1;  // Lifeguard's local health multiplier.
  Throttle rack_probes_{100ms};
  Condition probe_finished_;
  TaskScope tasks_;
};

}  // namespace fedpool::membership
