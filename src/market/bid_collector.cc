#include "market/bid_collector.h"

#include "market/bid.h"

namespace fedpool::market {
namespace {

constexpr Duration kMinLateBidWait = 30ms;
// Most bids need a new TLS connection. Hundreds of simultaneous handshakes would stall this server, and all time out.
constexpr size_t kMaxPendingBidCount = 16;
constexpr Duration kMaxBidSpacing = 5ms;

proto::BidRequest make_bid_request(const PlacementRequest& request) {
  proto::BidRequest bid_request;
  bid_request.set_should_list_grants(may_move_others(request));
  for (const Eviction& eviction : request.evictions) bid_request.add_listed_grant_ids(to_number(eviction.grant_id));
  return bid_request;
}

bool may_admit(const proto::ServerOffer& offer, const proto::Grant& grant) {
  return static_cast<double>(offer.granted_capacity_bytes() + grant.capacity_bytes()) <=
             (1 - kCapacityReserve) * static_cast<double>(offer.advertised_capacity_bytes()) &&
         static_cast<double>(offer.granted_iops()) + get_charged_iops(offer.write_surcharge(), grant) <=
             static_cast<double>(offer.advertised_iops());
}

}  // namespace

BidCollector::BidCollector(Scheduler& scheduler, rpc::Endpoint& endpoint, const membership::Membership& membership,
                           const PlacementRequest& request)
    : scheduler_(scheduler),
      endpoint_(endpoint),
      membership_(membership),
      is_repair_(request.purpose == Purpose::kRepair),
      request_(make_bid_request(request)),
      known_servers_(request.excluded_servers),
      suspected_racks_(request.suspected_racks) {
  for (const Eviction& eviction : request.evictions) add_candidate(eviction.server);
}

void BidCollector::add_candidate(const proto::ServerRef& server) {
  if (known_servers_.insert(ServerId{server.server_id()}).second) candidates_.push_back(server);
}

void BidCollector::add_sample(membership::Membership& membership, membership::CandidateQuery query,
                              const proto::Grant* required_grant) {
  query.is_server_permitted = [&](const proto::ServerRecord& record) {
    return !known_servers_.contains(ServerId{record.server().server_id()}) &&
           (required_grant == nullptr || may_admit(record.offer(), *required_grant));
  };
  for (const proto::ServerRecord& record : membership.sample_candidates(query)) add_candidate(record.server());
}

Task<> BidCollector::collect_bids() {
  const TimePoint start_time = scheduler_.get_time();
  size_t asked_count = 0;
  const size_t earlier_count = expected_count_;
  for (proto::ServerRef& server : std::exchange(candidates_, {})) {
    if (expected_count_ >= kMaxPendingBidCount) co_await call_finished_.wait_for(kMaxBidSpacing);
    const bool is_expected = !suspected_racks_.contains(server.rack());
    asked_count += is_expected ? 1 : 0;
    calls_.spawn(request_bid(std::move(server), is_expected));
  }
  while (expected_count_ > earlier_count + asked_count / 2) co_await call_finished_.wait();
  const TimePoint deadline = start_time + 3 * (scheduler_.get_time() - start_time) + kMinLateBidWait;
  while (expected_count_ > 0 && co_await call_finished_.wait_until(deadline)) {
  }
  co_await wait_for_bids(start_time + kMinLateBidWait);
}

Task<> BidCollector::wait_for_bids(TimePoint deadline) {
  while (pending_count_ > 0 && co_await call_finished_.wait_until(deadline)) {
  }
}

Task<> BidCollector::request_bid(proto::ServerRef server, bool is_expected) {
  ++call_count_;
  ++pending_count_;
  if (is_expected) ++expected_count_;
  auto response = co_await endpoint_.call(
      server.address(), request_, endpoint_.get_round_trip().extend_delay(kBidTimeout, rpc::kTimeoutRoundTripCount));
  if (response.ok() && response->bid().server().server_id() == server.server_id() && is_valid_bid(response->bid())) {
    // A window is admitted for the replicas that the server has at that time.
    if (!is_repair_ && membership_.is_in_maintenance(server)) {
      response->mutable_bid()->set_is_closed(true);
      has_bid_in_maintenance_ = true;
    }
    bids_.push_back(*std::move(response));
  }
  --pending_count_;
  if (is_expected) --expected_count_;
  call_finished_.notify_all();
}

}  // namespace fedpool::market
