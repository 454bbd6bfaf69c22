#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "market/bid.h"
#include "runtime/device.h"
#include "runtime/mutex.h"
#include "shaper/shaper.h"
#include "store/metadata_store.h"

namespace fedpool::market {

struct LedgerOptions {
  proto::ServerRef server;
  Incarnation incarnation{};
  uint64_t capacity_bytes = 0;  // BlockStore::get_capacity_bytes().
  DeviceProfile profile;
  double write_surcharge = 0;                       // See shaper/write_cost.h.
  std::function<void(proto::Bid&)> set_link_share;  // Optional. See market/link_share.h.
};

// Every hook is optional.
struct LedgerHooks {
  // Returns a record that is committed together with a new grant.
  std::function<store::MetadataChange(GrantId)> make_initial_record;
  // Runs when a new or resized grant is durable, before the award is acknowledged, and for each grant in load().
  std::function<void(const proto::Grant&)> on_admit;
  // Deletes the data. Awaited before the grant is freed; must be idempotent.
  std::function<Task<>(proto::Grant)> on_release;
  // Runs after any change of the grants or the draining flag.
  std::function<void()> on_change;
  // A repair needs the resources of the grant: ask its manager for a move with Purpose::kEviction.
  std::function<void(const proto::Grant&)> on_eviction_request;
  // A new pool needs them: ask for a move to the given server, with Purpose::kGrowth.
  std::function<void(const proto::Grant&, const proto::ServerRef&)> on_repacking_request;
  std::function<void(const proto::ReclaimRequest&)> on_reclaim_request;
  // Sets backfill_bytes, standby_bytes, provisional and shiftable_iops.
  std::function<void(proto::Bid&)> complete_bid;
  // Sets the fields that follow from the config of the grant's shard. Returns false if the grant cannot move now.
  std::function<bool(proto::MovableGrant&)> describe_grant;
};

// The durable record of what one server has granted, and the only authority on its resources.
// Invariant: no award raises the sum of the replica grants above the limits of proto::Bid, in memory or on disk.
// Invariant: an award that is older than a processed award or release of its pool changes nothing.
//
// A ledger restored from an old disk keeps both invariants, but may lack grants or hold released ones. So a manager
// awards its grants again to each new incarnation, and the server asks each pool about the grants that it doubts.
// After one of its tasks is cancelled, a ledger may only be destroyed.
class Ledger {
 public:
  // Keeps the pool shares of `shaper` equal to the grants.
  Ledger(Scheduler& scheduler, store::MetadataStore& metadata, shaper::Shaper& shaper, LedgerOptions options);

  void set_hooks(LedgerHooks hooks) { hooks_ = std::move(hooks); }
  // Reads the durable state. Call once, before any method below. Fails with kDataLoss on a malformed record.
  // If the grants cost more IOPS than LedgerOptions::profile has, it reduces them all by one factor.
  Status load();

  // Admits each grant that fits, and returns once they are durable. Idempotent; a known grant_id is resized, and a
  // resize that asks for no more always succeeds. Fails with kAborted if the stamp is stale, and with kNotFound if the
  // request names another server.
  Task<Result<proto::AwardRequest::Response>> award_grants(proto::AwardRequest request);
  // Idempotent, and accepted with any stamp since the last rebuild. Fails with kNotFound if the request names another
  // server.
  Task<Status> release_grants(proto::ReleaseRequest request);
  // A draining server admits no new grant. Durable on return.
  Task<Status> set_draining(bool is_draining);
  void request_eviction(GrantId grant_id, proto::GrantPriority priority = proto::GRANT_PRIORITY_REPAIR,
                        bool may_borrow_capacity = false);
  void request_repacking(const proto::EvictionRequest::Move& move) const;
  // Like an eviction for a repair, it closes the ledger to growth for a few seconds.
  void request_reclaim(const proto::ReclaimRequest& request);

  [[nodiscard]] bool is_draining() const { return is_draining_; }
  // The durable grants.
  [[nodiscard]] const std::map<GrantId, proto::Grant>& get_grants() const { return grants_; }
  [[nodiscard]] std::vector<proto::Grant> list_movable_grants() const;
  // Returns nullopt if the grant cannot move now.
  [[nodiscard]] std::optional<proto::MovableGrant> describe_grant(proto::Grant grant) const;
  // The amounts of get_bid(), without its flags.
  [[nodiscard]] const proto::Bid& get_totals() const { return bid_; }
  // Returns the used metadata space, and what repairs can still take. Both are coarse, so that they rarely change.
  [[nodiscard]] std::pair<uint64_t, uint64_t> get_metadata_usage() const;
  [[nodiscard]] proto::Bid get_bid() const;

 private:
  using Changes = std::vector<store::MetadataChange>;

  [[nodiscard]] Status check_server_id(uint64_t server_id) const;
  [[nodiscard]] Status check_award(const proto::AwardRequest& request) const;
  // Adds `grant` to `bid` in place of its present amounts, unless it is rejected.
  [[nodiscard]] Rejection try_admit(proto::Bid& bid, const proto::Grant& grant, proto::GrantPriority priority,
                                    bool has_catalog_space) const;
  void raise_stamp(PoolId pool_id, const proto::ManagerStamp& stamp, Changes& changes);
  void prune_stamps(Changes& changes);
  void update_share(PoolId pool_id);
  void notify_change() const;

  Scheduler& scheduler_;
  store::MetadataStore& metadata_;
  shaper::Shaper& shaper_;
  Incarnation incarnation_;
  std::function<void(proto::Bid&)> set_link_share_;
  LedgerHooks hooks_;
  // Held from the validation of a change until it is durable and applied.
  Mutex mutex_;
  bool is_draining_ = false;
  std::map<GrantId, proto::Grant> grants_;
  // The totals of grants_.
  proto::Bid bid_;
  TimePoint repair_pending_until_ = TimePoint::min();

  struct PoolStamp {
    proto::ManagerStamp stamp;
    TimePoint update_time;
  };
  std::map<PoolId, PoolStamp> stamps_;
};

}  // namespace fedpool::market
