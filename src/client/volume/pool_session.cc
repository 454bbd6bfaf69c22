#include "client/volume/pool_session.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/log.h"
#include "client/volume/late_servers.h"
#include "replication/volume_layout.h"

namespace fedpool::client {
namespace {

constexpr Duration kMinRefreshInterval = 1s;
constexpr Duration kReportTimeout = 250ms;
constexpr int kReportAttemptCount = 3;
// In an overload, in round trips.
constexpr int kRefreshRoundTripCount = 32;
constexpr Duration kErrorLogInterval = 5s;
constexpr Duration kMapVerificationInterval = 50ms;

}  // namespace

PoolSession::PoolSession(GatewayContext& gateway, proto::PoolLayout layout, LayoutFetcher fetch_layout)
    : context_{gateway},
      fetch_layout_(std::move(fetch_layout)),
      layout_changed_(gateway.runtime),
      traffic_(gateway.runtime, gateway.endpoint.get_round_trip(), gateway.budgets, gateway.stages,
               PoolId{layout.pool_id()}, std::bind_front(&PoolSession::send_report, this)) {
  for (BulkWindow* window : {&read_window_, &write_window_}) gateway.router.get_delay_prober().add_listener(*window);
  context_.request_layout = [this] {
    if (refresh_.is_empty()) refresh_.spawn(refresh_layout());
  };
  context_.report_blocking_member = [this](GrantId grant_id) { get_reporter().record_blocking_member(grant_id); };
  for (const proto::ShardConfig& config : layout.shards()) {
    if (config.rebuild_revision() > layout.revision()) continue;
    context_.rebuild_revision = std::max(context_.rebuild_revision, config.rebuild_revision());
  }
  context_.verified_rebuild_revision = context_.rebuild_revision;
  apply_layout(std::move(layout));
}

Status PoolSession::check_revision(uint64_t layout_revision) const {
  if (!context_.needs_map_verification() && layout_revision >= context_.rebuild_revision) return absl::OkStatus();
  context_.request_layout();
  return absl::UnavailableError(
      fmt::format("the layout of pool '{}' predates the rebuild of its group", layout_.name()));
}

void PoolSession::apply_layout(proto::PoolLayout layout) {
  for (proto::ShardConfig& config : *layout.mutable_shards()) {
    if (const auto locator = locators_.find(config.shard_index()); locator != locators_.end()) {
      locator->second.apply_config(config);
    } else if (replication::validate_config(config).ok() && context_.admit_config(config)) {
      proto::ShardConfig& known = unused_configs_[config.shard_index()];
      if (config.number() > known.number()) known = std::move(config);
    }
  }
  shard_revision_ = std::max(shard_revision_, layout.shard_revision());
  layout_changed_.notify_all();
  if (layout.revision() < layout_.revision()) return;
  traffic_.apply_layout(layout);
  layout.clear_shards();
  layout.clear_volumes();
  layout_ = layout;  // A copy, because a cleared message keeps its memory.
  for (BulkWindow* window : {&read_window_, &write_window_}) {
    window->set_target_latency(std::chrono::microseconds(layout_.target().p99_us()));
  }
  context_.hedge_policy.set_target_latency(std::chrono::microseconds(layout_.target().p99_us()));
}

proto::LayoutSelection PoolSession::select_changed_shards() const {
  proto::LayoutSelection selection;
  selection.set_base_pool_id(layout_.pool_id());
  selection.set_base_revision(shard_revision_);
  return selection;
}

Task<Result<ShardLocator*>> PoolSession::wait_for_locator(uint32_t shard_index, TimePoint deadline) {
  while (!locators_.contains(shard_index) && !unused_configs_.contains(shard_index)) {
    if (get_runtime().get_time() >= deadline) {
      co_return absl::DeadlineExceededError(fmt::format("no reachable server has the config of shard {}", shard_index));
    }
    context_.request_layout();
    co_await layout_changed_.wait_for(kMinRefreshInterval);
  }
  if (const auto config = unused_configs_.extract(shard_index))
    locators_.try_emplace(shard_index, context_, config.mapped());
  co_return &locators_.at(shard_index);
}

Task<> PoolSession::refresh_layout() {
  Result<proto::PoolLayout> layout = co_await fetch_layout_(select_changed_shards());
  if (layout.ok() && layout->pool_id() == layout_.pool_id()) {
    context_.is_unlisted = false;
    apply_layout(*std::move(layout));
  } else if ((layout.ok() || absl::IsNotFound(layout.status())) && !std::exchange(context_.is_unlisted, true)) {
    for (auto& [shard_index, locator] : locators_) locator.notify_listeners();
  }
  if (context_.needs_map_verification()) co_await verify_maps();
  co_await sleep_for(get_runtime(), context_.gateway.endpoint.get_round_trip().extend_delay(kMinRefreshInterval,
                                                                                            kRefreshRoundTripCount));
}

// Until this ends, the session keeps its configs from before the rebuild, under which the members accept no request.
Task<> PoolSession::verify_maps() {
  const uint64_t rebuild_revision = context_.rebuild_revision;
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  Result<proto::PoolLayout> layout = co_await fetch_layout_(selection);
  if (!layout.ok() || layout->pool_id() != layout_.pool_id() || layout->revision() < rebuild_revision) co_return;
  const bool has_recreated_shard = discard_recreated_shards(*layout);
  for (;; co_await sleep_for(get_runtime(), kMapVerificationInterval)) {
    bool is_verified = true;
    for (MapHolder& holder : map_holders_)
      is_verified &= holder.verify_map(*layout, rebuild_revision, has_recreated_shard);
    if (is_verified) break;
  }
  discard_unused_shards(*layout);
  context_.verified_rebuild_revision = rebuild_revision;
  shard_revision_ = 0;  // Some configs were refused.
  apply_layout(*std::move(layout));
}

// A rebuild that finds no config of a shard, or a very old one, may continue below the numbers that were in use.
bool PoolSession::discard_recreated_shards(const proto::PoolLayout& layout) {
  const size_t locator_count = locators_.size();
  for (const proto::ShardConfig& config : layout.shards()) {
    const auto is_replaced = [&](const proto::ShardConfig& known) {
      return known.rebuild_revision() < config.rebuild_revision() && known.number() >= config.number();
    };
    const auto unused = unused_configs_.find(config.shard_index());
    if (unused != unused_configs_.end() && is_replaced(unused->second)) unused_configs_.erase(unused);
    const auto locator = locators_.find(config.shard_index());
    if (locator != locators_.end() && is_replaced(locator->second.get_route()->get_config()))
      discarded_locators_.push_back(locators_.extract(locator));
  }
  return locators_.size() < locator_count;
}

// The rebuild may have lost a shard, and a later one with that index starts at config number 1.
void PoolSession::discard_unused_shards(const proto::PoolLayout& layout) {
  std::set<uint32_t> used_indices;
  for (const proto::VolumeLayout& volume : layout.volumes()) {
    for (const proto::VolumeSegment& segment : volume.segments()) {
      for (const uint32_t index : replication::list_shard_indices(segment)) used_indices.insert(index);
    }
  }
  std::erase_if(unused_configs_, [&](const auto& entry) { return !used_indices.contains(entry.first); });
  for (auto next = locators_.begin(); next != locators_.end();) {
    if (const auto entry = next++; !used_indices.contains(entry->first)) {
      discarded_locators_.push_back(locators_.extract(entry));
    }
  }
}

// A voter that is not the manager discards the report and names the manager. A relay is the last resort, because only
// a direct link shows the manager whether a silent gateway is paused or dead.
Task<traffic::TrafficReporter::Receipt> PoolSession::send_report(proto::ReportTrafficRequest report) {
  report.set_pool_id(layout_.pool_id());
  report.set_gateway_id(context_.gateway.gateway_id);
  const Duration p99 = std::chrono::microseconds(layout_.target().p99_us());
  if (late_server_search_.try_acquire(get_runtime().get_time())) {
    late_server_ids_ = find_late_servers(locators_, p99, get_runtime().get_time());
  }
  for (const ServerId server_id : late_server_ids_) {
    report.add_late_server_ids(to_number(server_id));
  }
  for (int attempt = 0; attempt < kReportAttemptCount && !layout_.voters().empty(); ++attempt) {
    const Address address =
        !manager_address_.empty()
            ? manager_address_
            : layout_.voters(get_runtime().get_random().draw_below(layout_.voters_size())).address();
    rpc::RoundTripEstimator& round_trip = context_.gateway.endpoint.get_round_trip();
    const TimePoint start_time = get_runtime().get_time();
    const auto response = co_await context_.gateway.endpoint.call(
        address, report, round_trip.extend_delay(kReportTimeout, rpc::kTimeoutRoundTripCount));
    const TimePoint now = get_runtime().get_time();
    if (response.ok()) round_trip.add_sample(address, now - start_time);
    if (absl::IsPermissionDenied(response.status()) && now >= next_error_log_time_) {
      next_error_log_time_ = now + kErrorLogInterval;
      log_warning("a server refuses this gateway: {}", get_message(response.status()));
    }
    manager_address_ = response.ok() ? response->manager_address() : "";
    if (!response.ok() || response->layout_revision() > layout_.revision()) context_.request_layout();
    if (manager_address_ == address) {
      needs_relay_ = false;
      co_return *response;
    }
    if (!manager_address_.empty()) relay_address_ = address;
  }
  co_return co_await send_through_relay(std::move(report));
}

Task<traffic::TrafficReporter::Receipt> PoolSession::send_through_relay(proto::ReportTrafficRequest report) {
  report.set_requests_relay(true);
  rpc::Endpoint& endpoint = context_.gateway.endpoint;
  // A member serves a gateway that reaches no voter.
  const std::array addresses{relay_address_, draw_member_address()};
  for (const Address& address : addresses) {
    if (address.empty()) continue;
    const auto response = co_await endpoint.call(
        address, report, endpoint.get_round_trip().extend_delay(kReportTimeout, 2 * rpc::kTimeoutRoundTripCount));
    relay_address_ = response.ok() ? address : "";
    needs_relay_ = response.ok();
    if (response.ok()) co_return *response;
  }
  co_return std::nullopt;
}

Address PoolSession::draw_member_address() const {
  const size_t shard_count = locators_.size() + unused_configs_.size();
  if (shard_count == 0) return "";
  Random& random = get_runtime().get_random();
  const size_t index = random.draw_below(shard_count);
  const proto::ShardConfig& config = index < locators_.size()
                                         ? std::next(locators_.begin(), index)->second.get_route()->get_config()
                                         : std::next(unused_configs_.begin(), index - locators_.size())->second;
  return config.replicas().empty() ? "" : config.replicas(random.draw_below(config.replicas_size())).server().address();
}

}  // namespace fedpool::client
