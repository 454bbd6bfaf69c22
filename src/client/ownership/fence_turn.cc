#include "client/ownership/fence_turn.h"

#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

constexpr Duration kPollTime = 50ms;
// Outlasts one fence and the delay after it. A paused gateway holds up the queue for this long.
constexpr Duration kEntryLifetime = 300ms;

}  // namespace

Task<bool> FenceTurn::try_acquire(bool extends_turn) {
  const RoutePtr route = state_.locator.get_route();
  rpc::Endpoint& endpoint = state_.gateway.endpoint;
  const Duration reply_timeout = endpoint.get_round_trip().extend_delay(kStallTime, rpc::kTimeoutRoundTripCount);
  const MemberSet responsive = route->get_all() & ~route->find_unresponsive(reply_timeout);
  if (responsive.none() || FEDPOOL_PLANTED_BUG("fence_without_turn")) co_return true;
  const size_t index = *MemberIndices(responsive).begin();
  member_address_ = route->get_address(index);
  request_.set_grant_id(to_number(route->get_grant_id(index)));
  request_.set_volume_id(to_number(state_.volume_id));
  request_.set_owner_id(state_.owner_id);
  request_.set_extends_turn(extends_turn);
  request_.set_wait_ms(kPollTime / 1ms);
  request_.set_lifetime_ms((kEntryLifetime + reply_timeout) / 1ms);
  const auto response = co_await endpoint.call(member_address_, request_, kPollTime + reply_timeout);
  if (!response.ok()) co_return true;
  state_.highest_epoch = std::max(state_.highest_epoch, response->epoch());
  if (!response->has_turn()) FEDPOOL_COVER("client.turn_awaited");
  co_return response->has_turn();
}

Task<> FenceTurn::hold_while(std::function<bool()> is_needed) {
  // The next gateway may force its fence at once, so a last round covers the request that has waited.
  for (bool was_needed = true; was_needed;) {
    was_needed = is_needed();
    co_await try_acquire(/*extends_turn=*/true);
    co_await sleep_for(state_.gateway.runtime, kPollTime);
  }
  release();
}

void FenceTurn::release() {
  if (member_address_.empty()) return;
  request_.set_lifetime_ms(0);
  releases_.spawn([this]() -> Task<> {
    (co_await state_.gateway.endpoint.call(std::exchange(member_address_, {}), request_, kEntryLifetime)).IgnoreError();
  });
}

}  // namespace fedpool::client
