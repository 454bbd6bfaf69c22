#pragma once

#include "membership/gossip_sender.h"

namespace fedpool::membership {

// Keeps this server connected to the whole fleet. Contacts the join addresses, other racks, and servers and racks that
// are believed to have failed, so that every partition heals.
class PeerDiscovery {
 public:
  // Starts to contact `join_addresses` from the event loop.
  PeerDiscovery(Runtime& runtime, FleetView& view, GossipSender& sender, std::vector<Address> join_addresses);

  void run_period();
  // Reports that a datagram of another server has arrived.
  void record_contact();

 private:
  void maybe_warn_of_isolation();
  void ping_join_addresses();
  Duration draw_join_delay();
  void ping_overdue_racks();
  [[nodiscard]] uint32_t get_periods_per_digest() const;
  void resample_racks();
  void ping_failed_peers();

  Runtime& runtime_;
  FleetView& view_;
  GossipSender& sender_;
  std::vector<Address> join_addresses_;
  Duration join_interval_;
  bool has_contact_ = false;
  bool is_isolated_ = false;
  uint64_t silent_period_count_ = 0;
  uint64_t period_count_ = 0;
  Timer join_timer_;
};

}  // namespace fedpool::membership
