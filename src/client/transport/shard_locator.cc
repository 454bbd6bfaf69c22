#include "client/transport/shard_locator.h"

#include "base/test_hooks.h"
#include "replication/member_calls.h"
#include "replication/replication.pb.h"

namespace fedpool::client {
namespace {

constexpr Duration kMinSearchTime = 250ms;
// A manager replaces no silent member sooner, and the other members refuse a request under an older config.
constexpr Duration kMinSearchedSilence = 1s;
constexpr Duration kMaxSearchTime = 2s;
constexpr Duration kMinBlockingSilence = 200ms;
// Replaces these delays in an overload.
constexpr int kRoundTripCount = 8;
// A manager delivers a new address in a config, so gossip is asked only after this many searches without one.
constexpr uint64_t kSearchesPerAddressSearch = 4;

}  // namespace

bool SessionContext::admit_config(const proto::ShardConfig& config) {
  if (config.rebuild_revision() <= verified_rebuild_revision) return true;
  rebuild_revision = std::max(rebuild_revision, config.rebuild_revision());
  request_layout();
  return false;
}

ShardLocator::ShardLocator(SessionContext& pool, const proto::ShardConfig& config)
    : pool_(pool), route_(std::make_shared<const ShardRoute>(pool.gateway.router, config)) {}

void ShardLocator::apply_config(const proto::ShardConfig& config) {
  if (config.number() <= route_->get_config().number() || !replication::validate_config(config).ok()) return;
  if (!pool_.admit_config(config)) return;
  route_ = std::make_shared<const ShardRoute>(pool_.gateway.router, config);
  failed_search_count_ = 0;
  notify_listeners();
}

void ShardLocator::notify_listeners() {
  for (RouteListener& listener : listeners_) listener.handle_route_change();
}

void ShardLocator::search_config() {
  pool_.request_layout();
  if (search_.is_empty()) search_.spawn(exchange_configs(route_));
}

void ShardLocator::maybe_search_config(MemberSet failed, Duration elapsed_time) {
  if (elapsed_time >= extend_delay(failed.any() ? kStallTime : kMinSearchedSilence)) search_config();
}

void ShardLocator::clear_read_only_members() {
  update_relocations(*route_, [&](auto& known) { replication::select_read_only_members(*route_, {}, {}, known); });
}

bool ShardLocator::is_stalled(Duration elapsed_time) const { return elapsed_time >= extend_delay(kStallTime); }

Duration ShardLocator::extend_delay(Duration minimum) const {
  return pool_.gateway.endpoint.get_round_trip().extend_delay(minimum, kRoundTripCount);
}

void ShardLocator::handle_stalled_write(MemberSet failed, Duration elapsed_time) {
  maybe_search_config(failed, elapsed_time);
  if (!route_->is_write_quorum(~(find_silent_members() | failed))) report_silent_members();
}

void ShardLocator::report_silent_members() {
  for (const size_t index : MemberIndices(find_silent_members()))
    pool_.report_blocking_member(route_->get_grant_id(index));
}

MemberSet ShardLocator::find_silent_members() const {
  return route_->find_unreachable(extend_delay(kMinBlockingSilence));
}

Task<> ShardLocator::exchange_configs(RoutePtr route) {
  Runtime& runtime = pool_.gateway.runtime;
  // A member answers as soon as it has a newer config, so a longer search delays nothing.
  const Duration search_time = extend_delay(std::clamp(route->get_longest_ping_age(), kMinSearchTime, kMaxSearchTime));
  const TimePoint end_time = runtime.get_time() + search_time;
  proto::ExchangeConfigRequest request;
  *request.mutable_config() = route->get_config();
  for (const size_t index : MemberIndices(route->get_all())) route->get_channel(index).maybe_discard_abandoned_writes();
  // In an overload, calls to the members that have stopped answering would only lengthen their queues.
  const MemberSet members = route->get_all() & ~route->find_unresponsive(2 * search_time);
  MemberSet failed = route->get_all() & ~members;
  // The other members answer within the search only if they do not wait for a newer config.
  const bool needs_all_states = has_read_only_replica_ || route->is_read_only();
  MemberSet serving;
  MemberSet read_only;
  replication::MemberCalls calls(runtime, members, [&](size_t index) -> Task<> {
    // A member that has returned to its rack would otherwise answer after the search.
    request.set_wait_ms(needs_all_states || route->get_relocations().in_other_rack[index] ? 0 : search_time / 1ms);
    const auto response = co_await route->call_member(pool_.gateway.endpoint, index, request, 2 * search_time);
    failed[index] = !response.ok();
    if (!response.ok()) co_return;
    serving[index] = !response->is_unavailable();
    read_only[index] = response->is_read_only();
    apply_config(response->newer_config());
    update_relocations(*route, [&](auto& known) { known.in_other_rack[index] = response->is_in_other_rack(); });
  });
  co_await calls.wait_until([&] { return route != route_; }, end_time);
  has_read_only_replica_ = (read_only & route->get_replicas()).any();
  if (needs_all_states && route == route_)
    update_relocations(*route,
                       [&](auto& known) { replication::select_read_only_members(*route, serving, read_only, known); });
  if (route == route_) co_await sleep_until(runtime, end_time);
  if (route == route_ && ++failed_search_count_ % kSearchesPerAddressSearch == 0 && address_search_.is_empty() &&
      pool_.gateway.locate_server) {
    address_search_.spawn(locate_members(route, failed));
  }
}

// A process that cannot prove that it succeeds the one in the config answers no request, so any address is safe.
Task<> ShardLocator::locate_members(RoutePtr route, MemberSet members) {
  replication::MemberCalls calls(pool_.gateway.runtime, members, [&](size_t index) -> Task<> {
    const Address address = co_await pool_.gateway.locate_server(route->get_members()[index]->server());
    if (address == route->get_address(index)) co_return;
    update_relocations(*route, [&](auto& known) { known.addresses[index] = address; });
  });
  co_await calls.wait_until([] { return false; });
}

void ShardLocator::update_relocations(const ShardRoute& route,
                                      absl::FunctionRef<void(replication::Relocations&)> update) {
  if (route.get_config().number() != route_->get_config().number()) return;
  replication::Relocations relocations = route_->get_relocations();
  update(relocations);
  if (relocations == route_->get_relocations()) return;
  FEDPOOL_COVER("client.member_relocated");
  route_ = std::make_shared<const ShardRoute>(pool_.gateway.router, route_->get_config(), std::move(relocations));
  notify_listeners();
}

}  // namespace fedpool::client
