#pragma once

#include <deque>
#include <map>

#include "market/auction.h"
#include "market/ledger.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/memory_metadata_store.h"

namespace fedpool::market {

struct Generation {
  uint64_t capacity_bytes = 0;
  double iops = 0;
  Duration latency{};
};

enum class SamplingPolicy { kAsRequested, kUniform, kWeighted, kEmptiestFirst };

// Production ledgers, market services and an auction in simulated time, with no data path and no gossip.
// A call takes 1 to 3 ms. Offers and rack summaries change only in publish_offers().
class Fleet {
 public:
  explicit Fleet(uint64_t seed);
  ~Fleet();

  proto::ServerRef add_server(const Generation& generation, const std::string& rack);
  // The servers stop answering at once, and leave the offers at the next publish_offers().
  void fail_rack(const std::string& rack);
  void publish_offers();
  void set_sampling_policy(SamplingPolicy policy);

  simulation::Simulation& get_simulation() { return simulation_; }
  membership::Membership& get_membership();
  Auction& get_auction() { return *auction_; }
  Ledger& get_ledger(const proto::ServerRef& server);
  // Returns the sums of the sellable and granted amounts of the live servers.
  [[nodiscard]] proto::Bid get_totals() const;
  // Returns the highest granted fraction of a live server's sellable IOPS.
  [[nodiscard]] double get_max_iops_utilization() const;
  [[nodiscard]] uint64_t get_call_count() const { return call_count_; }

  std::function<void(const proto::Grant&, std::optional<proto::ServerRef> destination)> on_eviction_request;
  std::function<bool(proto::MovableGrant&)> describe_grant;

 private:
  class DirectEndpoint;
  class OfferSnapshot;
  struct Server;

  [[nodiscard]] std::vector<proto::Bid> list_live_bids() const;

  simulation::Simulation simulation_;
  simulation::SimulatedProcess& process_;
  simulation::SimulatedDevice device_;
  std::map<Address, std::unique_ptr<Server>> servers_;
  std::unique_ptr<OfferSnapshot> offers_;
  std::unique_ptr<DirectEndpoint> endpoint_;
  std::unique_ptr<Auction> auction_;
  uint64_t call_count_ = 0;
};

}  // namespace fedpool::market
