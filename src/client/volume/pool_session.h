#pragma once

#include <map>

#include "base/throttle.h"
#include "client/transport/shard_locator.h"
#include "client/volume.h"
#include "client/volume/bulk_window.h"
#include "client/volume/congestion_window.h"
#include "traffic/pool_traffic.h"

namespace fedpool::client {

// An open volume. A rebuild of the pool's group may lose its creation or growth, and a later one may then map the same
// blocks differently.
class MapHolder : public ListHook {
 public:
  virtual ~MapHolder() = default;

  // Compares the map with `layout`, which has all volumes and is from after the rebuild of `rebuild_revision`. Returns
  // false while requests that use a lost map are in progress; call it again then. `has_new_locators` also ends the
  // use of each ShardLocator.
  virtual bool verify_map(const proto::PoolLayout& layout, uint64_t rebuild_revision, bool has_new_locators) = 0;
};

// A gateway's state for one pool: its layout, its budget, and the reports to its manager.
class PoolSession {
 public:
  using LayoutFetcher = std::function<Task<Result<proto::PoolLayout>>(proto::LayoutSelection)>;

  PoolSession(GatewayContext& gateway, proto::PoolLayout layout, LayoutFetcher fetch_layout);

  // Ignores the parts of `layout` that are older than the known ones.
  void apply_layout(proto::PoolLayout layout);
  void add_map_holder(MapHolder& holder) { map_holders_.push_back(holder); }
  // Fails with kUnavailable if a rebuild may have lost the volumes of this layout, or of the open maps.
  [[nodiscard]] Status check_revision(uint64_t layout_revision) const;
  // Selects the configs that the session may lack.
  [[nodiscard]] proto::LayoutSelection select_changed_shards() const;
  // Returns the layout without its shards and volumes.
  [[nodiscard]] const proto::PoolLayout& get_layout() const { return layout_; }
  [[nodiscard]] Runtime& get_runtime() const { return context_.gateway.runtime; }
  [[nodiscard]] rpc::Endpoint& get_endpoint() const { return context_.gateway.endpoint; }
  [[nodiscard]] uint64_t get_persistent_id() const { return context_.gateway.persistent_id; }
  // Whether the latest refresh of the layout has not found the pool.
  [[nodiscard]] bool is_unlisted() const { return context_.is_unlisted; }
  // The server that has relayed the latest report to the manager. Empty if that needed none, or has failed.
  [[nodiscard]] Address get_relay_address() const { return needs_relay_ ? relay_address_ : Address(); }
  void request_layout() const { context_.request_layout(); }
  // A layout from the members lacks the shards of which none was reachable.
  Task<Result<ShardLocator*>> wait_for_locator(uint32_t shard_index, TimePoint deadline);
  traffic::PoolTraffic& get_traffic() { return traffic_; }
  // A shard stalled then, and no write of any volume has succeeded since its detection.
  std::optional<TimePoint>& get_write_outage_time() { return write_outage_time_; }
  BulkWindow& get_bulk_window(bool is_write) { return is_write ? write_window_ : read_window_; }
  CongestionWindow& get_congestion_window() { return congestion_window_; }
  [[nodiscard]] rpc::HostLink* get_host_link() const { return context_.gateway.router.get_host_link(); }
  traffic::TrafficReporter& get_reporter() { return traffic_.get_reporter(); }

 private:
  Task<> refresh_layout();
  Task<> verify_maps();
  // Returns whether it has discarded a locator.
  bool discard_recreated_shards(const proto::PoolLayout& layout);
  void discard_unused_shards(const proto::PoolLayout& layout);
  Task<traffic::TrafficReporter::Receipt> send_report(proto::ReportTrafficRequest report);
  Task<traffic::TrafficReporter::Receipt> send_through_relay(proto::ReportTrafficRequest report);
  // Returns an empty address if no config is known.
  [[nodiscard]] Address draw_member_address() const;

  SessionContext context_;
  proto::PoolLayout layout_;
  LayoutFetcher fetch_layout_;
  uint64_t shard_revision_ = 0;
  std::map<uint32_t, proto::ShardConfig>
      unused_configs_;  // Each becomes a locator with the first request to its shard.
  std::map<uint32_t, ShardLocator> locators_;
  std::vector<decltype(locators_)::node_type> discarded_locators_;  // A ShardSession may still refer to one.
  IntrusiveList<MapHolder> map_holders_;
  std::optional<TimePoint> write_outage_time_;
  // Reads and writes load opposite directions of a link.
  BulkWindow read_window_{get_runtime()};
  BulkWindow write_window_{get_runtime()};
  CongestionWindow congestion_window_{get_runtime(), context_.gateway.endpoint.get_round_trip()};
  Address manager_address_;
  Address relay_address_;  // The last server that has named the manager or relayed a report.
  bool needs_relay_ = false;
  Throttle late_server_search_{500ms};  // It visits every shard, and each attachment causes a report.
  std::vector<ServerId> late_server_ids_;
  TimePoint next_error_log_time_ = TimePoint::min();
  Condition layout_changed_;
  TaskScope refresh_;
  traffic::PoolTraffic traffic_;
};

}  // namespace fedpool::client
