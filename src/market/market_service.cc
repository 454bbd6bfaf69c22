#include "market/market_service.h"

#include <algorithm>

namespace fedpool::market {
namespace {

constexpr size_t kMaxListedGrants = 32;

}  // namespace

std::vector<rpc::Registration> serve_market(rpc::Endpoint& endpoint, Random& random, Ledger& ledger) {
  std::vector<rpc::Registration> registrations;
  registrations.push_back(
      endpoint.serve<proto::BidRequest>([&](proto::BidRequest request) -> Task<Result<proto::BidRequest::Response>> {
        proto::BidRequest::Response response;
        *response.mutable_bid() = ledger.get_bid();
        if (request.should_list_grants()) {
          const std::vector<proto::Grant> grants = ledger.list_movable_grants();
          std::sample(grants.begin(), grants.end(), RepeatedFieldBackInserter(response.mutable_movable_grants()),
                      kMaxListedGrants, random);
        }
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
          ledger.request_eviction(GrantId{grant_id}, request.priority());
        co_return proto::EvictionRequest::Response();
      }));
  return registrations;
}

}  // namespace fedpool::market
