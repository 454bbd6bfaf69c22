#include "market/repacking.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/test_hooks.h"
#include "market/bid.h"
#include "market/iops_rounding.h"
#include "market/resources.h"
#include "runtime/condition.h"

namespace fedpool::market {
namespace {

// A step takes about 0.2 ms, during which the server does no I/O.
constexpr size_t kVictimsPerStep = 256;
constexpr size_t kDestinationsPerVictim = 16;
// The gain that a move must bring, in bytes of room per moved byte. It is halved after several steps without a move.
constexpr double kFirstRequiredGain = 8;
constexpr double kLastRequiredGain = 1.0 / 32;
constexpr size_t kMaxIdleStepCount = 4;
// Concurrent creations take some of the room, and some moves fail.
constexpr double kSurplusFraction = 0.5;
// A search can end in a local optimum. It starts over if it has gained at least this fraction of the missing replicas.
constexpr double kMinRepeatedGainFraction = 0.5;
constexpr size_t kMaxSearchCount = 4;

struct Server {
  proto::Bid bid;  // After the planned moves, as is `spare`.
  Resources spare;
  Resources present_spare;  // Without what the moves free.
  double max_iops = 0;      // What the new replicas can take here before they miss their p99.
  double* rack_fit_count = nullptr;
};

struct Victim {
  const proto::MovableGrant* listing = nullptr;
  Server* source = nullptr;
};

// A randomized local search. It maximizes the sum of get_room(), which is concave, and so is highest when the spare
// resources of all servers have the same proportion.
class RepackingSearch {
 public:
  RepackingSearch(const PlacementRequest& request, const BidList& bids, Random& random)
      : grant_(request.shards.front().grant),
        shard_count_(static_cast<double>(request.shards.size())),
        random_(random) {
    servers_.reserve(bids.size());
    for (const auto& response : bids) add_server(response);
    initial_fit_count_ = count_fitting_replicas();
    std::erase_if(victims_, [&](const Victim& victim) {
      if (victim.listing->is_leaving()) remove_victim(victim, Eviction::State::kMoving);
      return victim.listing->is_leaving();
    });
  }

  // Returns whether it has planned a move. Stops once `goal_count` replicas are gained.
  bool run_step(double required_gain, double goal_count) {
    const size_t earlier_count = moves_.size();
    for (size_t count = 0; count < kVictimsPerStep && !victims_.empty(); ++count) {
      std::swap(victims_[random_.draw_below(victims_.size())], victims_.back());
      if (!try_move(victims_.back(), required_gain)) continue;
      victims_.pop_back();
      if (count_gained_replicas() >= goal_count) break;
    }
    return moves_.size() > earlier_count;
  }

  [[nodiscard]] double count_gained_replicas() const { return count_fitting_replicas() - initial_fit_count_; }
  std::vector<Eviction> take_moves() && { return std::move(moves_); }

 private:
  void add_server(const proto::BidRequest::Response& response) {
    const proto::Bid& bid = response.bid();
    if (bid.is_closed() || bid.is_slow() || bid.is_repair_pending() || bid.free_grant_count() <= 0 ||
        !has_metadata_space(bid, kMetadataBytesPerGrant, proto::GRANT_PRIORITY_GROWTH))
      return;
    const Resources spare{static_cast<double>(bid.sellable_bytes()) - static_cast<double>(bid.granted_bytes()),
                          bid.sellable_iops() - bid.granted_iops() - bid.overhead_iops()};
    Server& server = servers_.emplace_back(bid, Resources(), spare, get_latency_iops_limit(bid, grant_),
                                           &fit_counts_by_rack_[bid.server().rack()]);
    set_spare(server, spare);
    for (const proto::MovableGrant& listing : response.movable_grants()) {
      if (validate_grant(listing.grant()).ok()) victims_.push_back({&listing, &server});
    }
  }

  // Returns for how many new replicas each resource suffices.
  [[nodiscard]] std::pair<double, double> get_replica_counts(const Server& server, const Resources& spare) const {
    return {
        std::max(0.0, spare.bytes) / std::max(1.0, static_cast<double>(grant_.capacity_bytes())),
        std::clamp(spare.iops, 0.0, server.max_iops) / std::max(kIopsResolution, get_charged_iops(server.bid, grant_))};
  }

  // Unlike the minimum of the two counts, this also rises with a move that only prepares another.
  [[nodiscard]] double get_room(const Server& server, const Resources& spare) const {
    const auto [capacity_count, iops_count] = get_replica_counts(server, spare);
    return std::sqrt(capacity_count * iops_count);
  }

  [[nodiscard]] double get_gain(const Server& server, const Resources& change) const {
    if (*server.rack_fit_count > shard_count_) return 0;  // The rack has more room than the request can use.
    return get_room(server, server.spare + change) - get_room(server, server.spare);
  }

  void set_spare(Server& server, const Resources& spare) const {
    const auto count_fitting = [&] {
      const auto [capacity_count, iops_count] = get_replica_counts(server, server.spare);
      return std::floor(std::min(capacity_count, iops_count));
    };
    *server.rack_fit_count -= count_fitting();
    server.spare = spare;
    *server.rack_fit_count += count_fitting();
  }

  // A rack takes one replica of each shard.
  [[nodiscard]] double count_fitting_replicas() const {
    double sum = 0;
    for (const auto& [rack, fit_count] : fit_counts_by_rack_) sum += std::min(fit_count, shard_count_);
    return sum;
  }

  bool try_move(const Victim& victim, double required_gain) {
    const proto::Grant& moved = victim.listing->grant();
    const Resources size = get_resources(victim.source->bid, moved);
    // A shard moves one replica at a time.
    if (moving_shards_.contains({moved.pool_id(), moved.shard_index()})) return false;
    double best_gain =
        required_gain * size.bytes / static_cast<double>(grant_.capacity_bytes()) - get_gain(*victim.source, size);
    Server* destination = nullptr;
    for (size_t count = 0; count < kDestinationsPerVictim; ++count) {
      Server& server = servers_[random_.draw_below(servers_.size())];
      if (&server == victim.source || !size.is_within(server.spare)) continue;
      const double gain = get_gain(server, size * -1);
      if (gain > best_gain && std::ranges::count(victim.listing->peer_racks(), server.bid.server().rack()) == 0 &&
          meets_latency_targets(server.bid, moved)) {
        best_gain = gain;
        destination = &server;
      }
    }
    if (destination != nullptr) add_move(victim, *destination);
    return destination != nullptr;
  }

  void add_move(const Victim& victim, Server& destination) {
    const Resources size = get_resources(destination.bid, victim.listing->grant());
    const bool is_ready = size.is_within(destination.present_spare);
    if (is_ready) destination.present_spare = destination.present_spare - size;
    add_grant(destination.bid, victim.listing->grant());
    set_spare(destination, destination.spare - size);
    remove_victim(victim, is_ready ? Eviction::State::kReady : Eviction::State::kBlocked);
    moves_.back().destination = destination.bid.server();
  }

  void remove_victim(const Victim& victim, Eviction::State state) {
    const proto::Grant& moved = victim.listing->grant();
    remove_grant(victim.source->bid, moved);
    set_spare(*victim.source, victim.source->spare + get_resources(victim.source->bid, moved));
    moving_shards_.emplace(moved.pool_id(), moved.shard_index());
    moves_.push_back({victim.source->bid.server(), GrantId{moved.grant_id()}, state});
  }

  const proto::Grant& grant_;
  double shard_count_;
  Random& random_;
  std::vector<Server> servers_;
  std::vector<Victim> victims_;
  std::map<std::string, double> fit_counts_by_rack_;
  double initial_fit_count_ = 0;
  std::set<std::pair<uint64_t, uint32_t>> moving_shards_;
  std::vector<Eviction> moves_;
};

}  // namespace

Task<std::vector<Eviction>> plan_repacking(Runtime& runtime, const PlacementRequest& request, BidList bids,
                                           size_t missing_count) {
  const double goal_count =
      static_cast<double>(missing_count) + kSurplusFraction * static_cast<double>(count_replicas(request));
  for (size_t search_count = 0; search_count < kMaxSearchCount; ++search_count) {
    RepackingSearch search(request, bids, runtime.get_random());
    size_t idle_step_count = 0;
    for (double required_gain = kFirstRequiredGain;
         required_gain >= kLastRequiredGain && search.count_gained_replicas() < goal_count;) {
      if (!search.run_step(required_gain, goal_count) && ++idle_step_count % kMaxIdleStepCount == 0) required_gain /= 2;
      co_await sleep_for(runtime, 0s);
    }
    if (search.count_gained_replicas() >= static_cast<double>(missing_count)) {
      FEDPOOL_COVER("market.repacking");
      co_return std::move(search).take_moves();
    }
    if (search.count_gained_replicas() < kMinRepeatedGainFraction * static_cast<double>(missing_count)) break;
  }
  co_return std::vector<Eviction>();
}

}  // namespace fedpool::market
