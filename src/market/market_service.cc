#include "market/market_service.h"

#include <algorithm>
#include <set>

namespace fedpool::market {
namespace {

constexpr int kMaxListedGrants = 32;

void list_grants(const Ledger& ledger, const proto::BidRequest& request, Random& random,
                 proto::BidRequest::Response& response) {
  std::vector<proto::Grant> grants = ledger.list_movable_grants();
  const std::set<uint64_t> listed_ids(request.listed_grant_ids().begin(), request.listed_grant_ids().end());
  std::ranges::shuffle(grants, random);
  std::ranges::partition(grants, [&](const proto::Grant& grant) { return listed_ids.contains(grant.grant_id()); });
  for (proto::Grant& grant : grants) {
    if (response.movable_grants_size() == kMaxListedGrants) break;
    if (auto listing = ledger.describe_grant(std::move(grant))) *response.add_movable_grants() = *std::move(listing);
  }
}

}  // namespace

std::vector<rpc::Registration> serve_market(rpc::Endpoint& endpoint, Random& random, Ledger& ledger) {
  std::vector<rpc::Registration> registrations;
  registrations.push_back(
      endpoint.serve<proto::BidRequest>([&](proto::BidRequest request) -> Task<Result<proto::BidRequest::Response>> {
        proto::BidRequest::Response response;
        *response.mutable_bid() = ledger.get_bid();
        if (request.should_list_grants()) list_grants(ledger, request, random, response);
        co_return response;
      }));
  registrations.push_back(endpoint.serve<proto::AwardRequest>(
      [&](proto::AwardRequest request) { return ledger.award_grants(std::move(request)); }));
  registrations.push_back(endpoint.serve<proto::ReleaseRequest>(
      [&](proto::ReleaseRequest request) -> Task<Result<proto::ReleaseRequest::Response>> {
        FEDPOOL_CO_RETURN_IF_ERROR(co_await ledger.release_grants(std::move(request)));
        co_return proto::ReleaseRequest::Response();
      }));
  registrations.push_back(endpoint.serve<proto::EvictionRequest>(
      [&](proto::EvictionRequest request) -> Task<Result<proto::EvictionRequest::Response>> {
        for (const uint64_t grant_id : request.grant_ids())
          ledger.request_eviction(GrantId{grant_id}, request.priority(), request.may_borrow_capacity());
        for (const auto& move : request.moves()) ledger.request_repacking(move);
        co_return proto::EvictionRequest::Response();
      }));
  registrations.push_back(endpoint.serve<proto::ReclaimRequest>(
      [&](proto::ReclaimRequest request) -> Task<Result<proto::ReclaimRequest::Response>> {
        ledger.request_reclaim(request);
        co_return proto::ReclaimRequest::Response();
      }));
  return registrations;
}

}  // namespace fedpool::market
