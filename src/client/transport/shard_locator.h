#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "base/task_scope.h"
#include "client/quorum/hedge_policy.h"
#include "client/quorum/timeout_queue.h"
#include "client/transport/shard_route.h"
#include "runtime/condition.h"

namespace fedpool::client {

// What the shards of one pool share.
struct SessionContext {
  GatewayContext& gateway;
  HedgePolicy hedge_policy;
  TimeoutQueue timeouts{gateway.runtime};
  // Asks for a new layout. May be called at any rate.
  std::function<void()> request_layout;
  // Tells the manager that a member keeps a shard from its write quorum. May be called at any rate.
  std::function<void(GrantId)> report_blocking_member;
  // The latest answer of the directory lacks the pool. Requests then fail early, unless a member still serves them.
  bool is_unlisted = false;
  // The highest ShardConfig.rebuild_revision seen, and the highest after which the volume maps were verified.
  uint64_t rebuild_revision = 0;
  uint64_t verified_rebuild_revision = 0;

  [[nodiscard]] bool needs_map_verification() const { return rebuild_revision > verified_rebuild_revision; }
  // Refuses a config from after a rebuild until the maps are verified, which it requests.
  bool admit_config(const proto::ShardConfig& config);
};

class RouteListener : public ListHook {
 public:
  virtual ~RouteListener() = default;

  virtual void handle_route_change() = 0;
};

// Of the writes of all volumes to one shard.
struct WriteProgress {
  size_t sent_write_count = 0;
  TimePoint busy_time;  // When sent_write_count last became 1.
  TimePoint success_time = TimePoint::min();
  TimePoint timeout_time = TimePoint::min();
};

// Tracks the latest known config of one shard.
class ShardLocator {
 public:
  // `config` must be valid.
  ShardLocator(SessionContext& pool, const proto::ShardConfig& config);

  [[nodiscard]] SessionContext& get_pool() const { return pool_; }
  [[nodiscard]] const RoutePtr& get_route() const { return route_; }
  WriteProgress& get_write_progress() { return write_progress_; }
  // Ignores a config that is invalid, not newer or not admitted.
  void apply_config(const proto::ShardConfig& config);
  // Ends the epochs of the present route, so that the next requests ask the members again.
  void notify_listeners();
  void add_listener(RouteListener& listener) { listeners_.push_back(listener); }

  // For a short time, exchanges configs with the members and the pool. Call repeatedly while requests make no progress.
  void search_config();
  // As search_config(), for a request that the members `failed` have failed or that has waited for `elapsed_time`.
  void maybe_search_config(MemberSet failed, Duration elapsed_time);
  // A later search may set them again.
  void clear_read_only_members();
  // Whether a request that has waited this long is later than an overload explains.
  [[nodiscard]] bool is_stalled(Duration elapsed_time) const;
  // As maybe_search_config(), and reports the unresponsive members if they prevent a write quorum.
  // `failed` holds the members that refused the write, such as a full standby.
  void handle_stalled_write(MemberSet failed = {}, Duration elapsed_time = Duration::max());
  // Asks the manager to replace the silent members without a grace period.
  void report_silent_members();

 private:
  [[nodiscard]] Duration extend_delay(Duration minimum) const;
  [[nodiscard]] MemberSet find_silent_members() const;
  Task<> exchange_configs(RoutePtr route);
  Task<> locate_members(RoutePtr route, MemberSet members);
  // Does nothing if the config of `route` is outdated.
  void update_relocations(const ShardRoute& route, absl::FunctionRef<void(replication::Relocations&)> update);

  SessionContext& pool_;
  RoutePtr route_;
  WriteProgress write_progress_;
  IntrusiveList<RouteListener> listeners_;
  uint64_t failed_search_count_ = 0;    // Under the present config.
  bool has_read_only_replica_ = false;  // In the latest search.
  TaskScope address_search_;
  TaskScope search_;
};

}  // namespace fedpool::client
