#pragma once

#include <functional>
#include <memory>

#include "base/types.pb.h"
#include "membership/membership.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::health {

// A hint: nothing may depend on it for safety, except on is_fenced and is_disk_lost.
struct PeerState {
  proto::ServerRef server;    // With the latest known name, rack and address.
  Incarnation incarnation{};  // Zero until the first heartbeat succeeds.
  // False after about 1.2 s without a heartbeat, not counting pauses of this process, and while the peer's disk is
  // stalled. A peer starts as responsive when it is first watched.
  bool is_responsive = true;
  TimePoint silent_since;  // Valid while is_responsive is false.
  // The part of the silence that a stall of this process or an overload explains. Its growth does not call listeners.
  Duration unobserved_time{};
  // The latest heartbeat or its answer has waited in a queue. Optional calls to the peer should be deferred.
  bool is_late = false;
  // In the latest silence, no heartbeat has failed and the disk has not stalled, so the peer has missed no message.
  bool was_only_late = false;
  bool is_refusing = false;   // Its host refuses connections at once, so no queue explains the silence.
  bool is_replaced = false;   // Another disk, which has had no other name, has its name at its address or in its rack.
  bool is_disk_lost = false;  // That identity satisfies has_replaced_disk(). Implies is_replaced.
  bool is_removed = false;    // See Membership::is_removed().
  bool is_fenced = false;     // See Membership::is_fenced(). Implies !is_responsive.
  bool is_draining = false;
  bool has_undrained_grants = false;  // Implies is_draining.
  // The running servers of its rack that share its host, including itself. Its change does not call listeners.
  uint32_t host_server_count = 1;

  // Whether the peer is replaced without a grace period.
  [[nodiscard]] bool is_gone() const { return (is_removed && !is_responsive) || is_replaced; }
};

// Keeps a peer monitored until it is destroyed.
class PeerWatch {
 public:
  virtual ~PeerWatch() = default;

  [[nodiscard]] virtual const PeerState& get_state() const = 0;
  // A peer that is not urgent gets fewer heartbeats. Its silence is noticed up to 1.2 s later by a server that watches
  // more than eight peers, and up to 8 s later in a fleet of 1,000 servers.
  virtual void set_urgent(bool is_urgent) = 0;
  // These servers are asked to check the peer as soon as it misses a heartbeat, so their watches need not be urgent.
  virtual void set_subscribers(std::vector<Address> addresses) = 0;
};

// Exchanges heartbeats with each watched server, once per server pair however many watches exist. It follows a server
// to a new address. Of two processes with one identity it keeps the first, for as long as that one responds.
class PeerMonitor {
 public:
  virtual ~PeerMonitor() = default;

  // `server` may be this server. `listener` runs from the event loop after the state changes; it may be empty, and may
  // create and destroy watches. The monitor must outlive the watch.
  [[nodiscard]] virtual std::unique_ptr<PeerWatch> watch_peer(const proto::ServerRef& server,
                                                              std::function<void()> listener) = 0;
  // Returns nullptr if nothing watches the server. Valid until the caller's next suspension point.
  [[nodiscard]] virtual const PeerState* find_state(ServerId server_id) const = 0;
  // Reports that a message came from `server`. A silent peer or a new incarnation gets a heartbeat at once. If the
  // state has `incarnation`, it has the name and rack of `server` on return.
  virtual void report_contact(const proto::ServerRef& server, Incarnation incarnation) = 0;
  // Reports that a watched server may have failed. It gets a heartbeat at once.
  virtual void check_peer(ServerId server_id) = 0;

  // A draining server hands over its leaderships and is replaced as a voter. Not durable.
  virtual void set_draining(bool is_draining) = 0;
  // While a draining server has grants, it keeps the votes for which no equally placed server exists.
  virtual void set_undrained_grants(bool has_grants) = 0;
  [[nodiscard]] virtual const PeerState& get_local_state() const = 0;
};

struct PeerMonitorOptions {
  proto::ServerRef server;  // With the advertised address.
  Incarnation incarnation{};
  // Optional. Whether the device has had operations pending for some seconds without completing any.
  std::function<bool()> is_disk_stalled;
};

// The references must outlive the result.
std::unique_ptr<PeerMonitor> start_peer_monitor(Runtime& runtime, rpc::Endpoint& endpoint,
                                                membership::Membership& membership, PeerMonitorOptions options);

}  // namespace fedpool::health
