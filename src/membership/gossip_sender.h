#pragma once

#include "base/token_bucket.h"
#include "membership/fleet_view.h"
#include "membership/update_queue.h"
#include "rpc/cluster_secret.h"

namespace fedpool::membership {

// With its authentication code, a datagram fits a 1,500-byte packet over IPv4 and IPv6.
inline constexpr size_t kMaxDatagramBytes = 1400;
inline constexpr size_t kHeartbeatsPerDigest = 64;

// Sends datagrams, and fills each with the part of the view that its recipient needs most.
class GossipSender {
 public:
  GossipSender(Runtime& runtime, const FleetView& view, const rpc::ClusterSecret& secret)
      : runtime_(runtime), view_(view), secret_(secret), burst_timer_(runtime, [this] { run_burst_round(); }) {}

  // Must be called before anything is sent.
  void set_socket(std::unique_ptr<DatagramSocket> socket) { socket_ = std::move(socket); }

  // Only the address of `recipient` is required. `extra_record` is included if it is not null and fits.
  void send_datagram(const proto::ServerRef& recipient, proto::GossipDatagram datagram,
                     const proto::ServerRecord* extra_record = nullptr);
  // Exchanges gossip with `recipient`, unless it is null.
  void send_ping(const proto::ServerRecord* recipient, uint64_t sequence = 0);
  void ping_other_rack();

  // Piggybacks the record on the next datagrams. An urgent one also starts a burst of additional datagrams.
  void spread_record(const proto::ServerRecord& record, bool is_urgent);
  // Starts a burst, whose headers show the peers that they are behind.
  void spread_header();

 private:
  class Builder;

  void add_updates(Builder& builder, UpdateQueue& queue);
  void add_digest(Builder& builder, const proto::ServerRef& recipient);
  void start_burst(int& remaining_round_count);
  void run_burst_round();

  Runtime& runtime_;
  const FleetView& view_;
  rpc::ClusterSecret secret_;
  std::unique_ptr<DatagramSocket> socket_;
  UpdateQueue rack_updates_;   // For the own rack.
  UpdateQueue fleet_updates_;  // For other racks.
  int rack_burst_round_count_ = 0;
  int fleet_burst_round_count_ = 0;
  // On overloaded hosts, bursts cause false suspicions and those cause more bursts. A round costs a token or more.
  TokenBucket burst_budget_{1, 100};
  Timer burst_timer_;
};

}  // namespace fedpool::membership
