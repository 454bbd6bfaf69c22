#include "shaper/shaper.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <boost/intrusive/set.hpp>

#include "base/token_bucket.h"
#include "runtime/condition.h"
#include "shaper/pool_queue.h"
#include "shaper/volume_loads.h"
#include "shaper/write_cost.h"
#include "store/io_cost.h"

namespace fedpool::shaper {
namespace {

// In order of priority. kGranted is ordered by deadline; the others by start-time fair queueing; see PoolQueue.
enum Tier : size_t { kGranted, kAboveGrant, kMaintenance, kRepair, kBestEffort, kTierCount };

// How much tenant work may wait in the device, where it can no longer be reordered.
constexpr Duration kDeviceQueueTime = 2ms;
constexpr Duration kMaxTenantRequestTime = 3ms;
constexpr Duration kMaxBackgroundRequestTime = 6ms;
constexpr int kBackgroundRequestsPerP99 = 4;
// Repair and maintenance start this long before the device is idle. Otherwise each late wake-up loses device time.
constexpr Duration kBackgroundLeadTime = 1ms;
constexpr Duration kMaxMaintenanceLeadTime = 20ms;
constexpr double kBusyUtilization = 0.1;
// On a busy device a write waits for others, because the store commits concurrent writes in one device operation.
constexpr double kMinBatchingUtilization = 0.45;
constexpr double kFullBatchingUtilization = 0.75;
// A device is saturated above this utilization, unless it has had idle time for a lower tier within kSaturationTime.
constexpr double kSaturatedUtilization = 0.85;
constexpr Duration kSaturationTime = 100ms;
constexpr double kBatchDelayFraction = 0.25;  // Of what the p99 target leaves after three device operations.
constexpr size_t kMaxBatchWrites = 6;
constexpr size_t kMaxBatchScanCount = 32;
// A gateway applies a reported latency to all its pools.
constexpr Duration kMaxReportedOwnBacklog = 5ms;
// Added to the reported latency, so that gateways move reads to servers with no repair work.
constexpr Duration kRepairBacklogLatency = 1ms;
// A grant's burst absorbs random arrivals. It is small because it delays the requests of other pools.
constexpr double kGrantBurstUnits = 8;
constexpr double kGrantBurstSeconds = 0.02;
// A pool may exceed its grant with a deadline while its requests that have one take this fraction of its p99 at most.
constexpr double kMaxBorrowingQueueFraction = 0.25;
// The fraction of device time that each lower tier gets even if higher tiers could use all of it.
constexpr double kBackgroundFloor = 0.02;
// An oversold device that has had no time for background work for this long misses its targets in any case. Each
// unfinished move adds writes and keeps standbys full, so repair then gets a higher floor.
constexpr Duration kOverloadTime = 5s;
constexpr double kOverloadedRepairFloor = 0.1;
// A tenant request that has waited this long in a lower tier may use its pool's grant.
constexpr Duration kOverdueTime = 1s;
// By how many requests a light volume may advance in the fair queue.
constexpr size_t kMaxVolumeScanCount = 64;
constexpr int kUrgentRepairWeight = 8;
// While both wait on an oversold device, maintenance gets this multiple of the device time of repair if it is urgent,
// and this fraction otherwise.
constexpr int kMaintenanceWeight = 3;
constexpr uint64_t kMaxUnitsPerRelievingRepair = 4;
// The servers of one host share its processors. Above this scheduling delay, repair gets a fraction of the device time.
constexpr Duration kContendedDelay = 250us;
constexpr int kContendedSlowdown = 5;
// A background request claims the floor after this wait.
constexpr Duration kStarvationTime = 100ms;
constexpr Duration kSpeedProbeInterval = 20s;
// Operations that take about their declared time show that the device is not faster.
constexpr double kMaxProbeSlowdown = 0.75;
constexpr size_t kMaxQueuedRequests = 4096;
constexpr uint64_t kMaxQueuedBytes = 64 * kMiB;
constexpr Duration kDefaultP99 = 100ms;

TokenBucket make_grant_bucket(double iops, double write_surcharge = 0) {
  return {iops, iops > 0 ? kGrantBurstUnits * (1 + write_surcharge) + iops * kGrantBurstSeconds : 0};
}

struct Pool {
  PoolShare share{.p99 = kDefaultP99};
  TokenBucket grant_bucket;
  std::array<PoolQueue, kTierCount> queues;
  VolumeLoads volume_loads;
  PoolCounters counters;
};

double get_burst_units(const Pool& pool) { return kGrantBurstUnits * (1 + pool.share.write_surcharge); }

// Half of the target is left for the device and the network.
Duration get_deadline_tag(const Pool& pool, TimePoint now) { return now.time_since_epoch() + pool.share.p99 / 2; }

// Returns what each unit of a request takes from the pool's grant. `write_bytes` is 0 for a read.
double get_unit_cost(const Pool& pool, uint64_t write_bytes) {
  return write_bytes == 0 ? 1 : get_write_cost(pool.share.write_surcharge, write_bytes);
}

struct QueuedRequest;

struct TierQueue {
  boost::intrusive::multiset<QueuedRequest, boost::intrusive::base_hook<TimerSetHook>,
                             boost::intrusive::constant_time_size<false>>
      requests;
  Duration service_time{};
  Duration virtual_time{};
  TimePoint next_floor_time;
};

// Lives in the frame of the waiting task, so that cancellation removes it from its queue.
struct QueuedRequest : TimerSetHook {
  friend bool operator<(const QueuedRequest& left, const QueuedRequest& right) { return left.tag < right.tag; }

  Duration tag;
  TimePoint arrival_time;
  Duration service_time;
  uint64_t write_bytes;  // 0 for a read.
  VolumeId volume_id;
  Pool* granted_pool;  // Null for background work, and for a pool without granted IOPS.
  Condition dispatched;
  Permit permit;
};

class DeadlineShaper final : public Shaper {
 public:
  DeadlineShaper(Scheduler& scheduler, Device& device, const DeviceProfile& profile, Device* log_device)
      : scheduler_(scheduler),
        profile_(profile),
        meter_(scheduler, device, profile, [this] { schedule_dispatch(); }),
        spare_bucket_(make_grant_bucket(profile.iops)),
        write_batch_(scheduler),
        batch_timer_(scheduler, [this] { release_write_batch(); }),
        dispatch_timer_(scheduler, [this] { dispatch_requests(); }) {
    if (log_device != nullptr) log_meter_.emplace(scheduler, *log_device, profile, [] {});
  }

  Task<Result<Permit>> acquire_permit(IoRequest request) override {
    const TimePoint now = scheduler_.get_time();
    const std::shared_ptr<Pool> pool = get_pool(request.pool_id);
    const Duration service_time = profile_.get_service_time(request.byte_count);
    const double units = count_io_units(request.byte_count);
    const uint64_t write_bytes = request.is_write ? std::max(request.byte_count, kBlockBytes) : 0;
    const Tier tier = classify_request(*pool, request, units * get_unit_cost(*pool, write_bytes), now);
    if (tier == kMaintenance) is_maintenance_urgent_ = request.is_urgent;
    const auto count_delivery = [&] {
      pool->counters.delivered_units[static_cast<size_t>(request.io_class)] += units;
      delivered_units_[static_cast<size_t>(request.io_class)] += units;
    };
    // Such a write takes device time only later, as a write-back. The grants bound its rate.
    if (log_meter_ && tier == kGranted && request.is_write) {
      count_delivery();
      co_return issue_permit(0s);
    }
    if (const Duration delay = get_batch_delay(*pool, tier, write_bytes, request.is_urgent); delay > 0s) {
      co_await join_write_batch(now + delay);
    } else if (find_first_tier() > tier && has_window_capacity(tier) && get_paced_time(tier, now) <= now) {
      if (tier >= kMaintenance) background_turn_time_ = now;
      count_delivery();
      co_return issue_permit(service_time);
    }

    PoolQueue& pool_queue = pool->queues[tier];
    if (pool_queue.get_request_count() >= kMaxQueuedRequests || pool_queue.get_byte_count() >= kMaxQueuedBytes) {
      ++pool->counters.rejected_count;
      co_return absl::ResourceExhaustedError(
          fmt::format("the pool's device queue is full: request_count={} byte_count={}", pool_queue.get_request_count(),
                      pool_queue.get_byte_count()));
    }
    TierQueue& tier_queue = tiers_[tier];
    const bool is_urgent_repair = tier == kRepair && request.is_urgent;
    const PoolQueue::Entry entry{request.volume_id, request.byte_count, service_time};
    const Duration fair_tag = pool_queue.add_request(
        entry, is_urgent_repair ? service_time / kUrgentRepairWeight : service_time, tier_queue.virtual_time);
    const Duration tag = tier == kGranted ? get_deadline_tag(*pool, now) : fair_tag;
    tier_queue.service_time += service_time;
    const bool relieves_standby = is_urgent_repair && request.relieves_standby;
    relieving_repair_count_ += relieves_standby;
    const absl::Cleanup uncount_request = [&] {
      pool_queue.remove_request(entry);
      tier_queue.service_time -= service_time;
      relieving_repair_count_ -= relieves_standby;
    };
    Pool* granted_pool = is_tenant_class(request.io_class) && pool->share.iops > 0 ? pool.get() : nullptr;
    if (tier <= kAboveGrant) pool->volume_loads.add_request(request.volume_id, units, now);
    QueuedRequest queued{
        {}, tag, now, service_time, write_bytes, request.volume_id, granted_pool, Condition(scheduler_), {}};
    tier_queue.requests.insert(queued);
    dispatch_timer_.post();
    co_await queued.dispatched.wait();
    count_delivery();
    co_return std::move(queued.permit);
  }

  [[nodiscard]] Duration get_expected_latency(PoolId pool_id) const override {
    // The declared backlog shows that a device is saturated before its burst allowance is spent.
    const Duration backlog =
        std::max(get_pending_time(), meter_.get_declared_idle_time() - scheduler_.get_time()) +
        tiers_[kGranted].service_time +
        std::min(kMaxReportedOwnBacklog, get_pool(pool_id)->queues[kAboveGrant].get_service_time());
    const double slowdown = meter_.is_faster_than_declared() ? meter_.get_recent_slowdown()
                                                             : std::max(1.0, meter_.get_sustained_slowdown());
    const Duration latency = std::max({meter_.get_stall_time(), log_meter_ ? log_meter_->get_stall_time() : 0s,
                                       from_seconds(to_seconds(backlog + profile_.latency) * slowdown)});
    return tiers_[kRepair].requests.empty() ? latency : latency + kRepairBacklogLatency;
  }

  [[nodiscard]] bool is_device_busy() const override {
    return meter_.get_utilization() > kBusyUtilization && !meter_.is_faster_than_declared();
  }

  [[nodiscard]] uint64_t get_max_request_bytes(IoClass io_class) const override {
    const Duration limit = io_class == IoClass::kWithinBudget
                               ? kMaxTenantRequestTime
                               : std::clamp<Duration>((lowest_p99_ - 2 * kDeviceQueueTime) / kBackgroundRequestsPerP99,
                                                      0s, kMaxBackgroundRequestTime);
    const uint64_t unit_count = limit / std::max<Duration>(1us, profile_.get_service_time(kIoUnitBytes));
    // A store writes whole cells only once.
    constexpr uint64_t kCellBytes = store::kCellBlocks * kBlockBytes;
    const uint64_t byte_count = std::clamp(unit_count * kIoUnitBytes, kIoUnitBytes, kMiB);
    return byte_count < kCellBytes || io_class == IoClass::kScrub ? byte_count : byte_count - byte_count % kCellBytes;
  }

  void set_share(PoolId pool_id, PoolShare share) override {
    std::shared_ptr<Pool>& pool = pools_[pool_id];
    if (!pool) pool = std::make_shared<Pool>();
    granted_iops_ += share.iops - pool->share.iops;
    pool->share = share;
    if (share.iops > 0) is_oversold_ = is_overselling(share.write_surcharge);
    lowest_p99_ = kDefaultP99;
    for (const auto& [other_id, other] : pools_) {
      if (other->share.iops > 0) lowest_p99_ = std::min(lowest_p99_, other->share.p99);
    }
    send_pacer_.set_lowest_p99(lowest_p99_);
    receive_pacer_.set_lowest_p99(lowest_p99_);
    pool->grant_bucket = make_grant_bucket(share.iops, share.write_surcharge);
    spare_bucket_ = make_grant_bucket(std::max(0.0, profile_.iops - granted_iops_));
  }

  void remove_share(PoolId pool_id) override {
    set_share(pool_id, {});
    pools_.erase(pool_id);
  }

  TransferPacer& get_send_pacer() override { return send_pacer_; }
  TransferPacer& get_receive_pacer() override { return receive_pacer_; }
  Device& get_metered_device() override { return meter_; }
  Device* get_metered_log_device() override { return log_meter_ ? &*log_meter_ : nullptr; }
  [[nodiscard]] PoolCounters get_pool_counters(PoolId pool_id) const override {
    return pools_.contains(pool_id) ? get_pool(pool_id)->counters : PoolCounters{};
  }
  [[nodiscard]] const UnitsByClass& get_delivered_units() const override { return delivered_units_; }
  [[nodiscard]] DeviceCounters get_device_counters() const override { return meter_.get_counters(); }
  [[nodiscard]] DeviceHealth get_device_health() const override {
    const auto get_severity = [](const DeviceHealth& health) { return std::pair(health.is_stalled, health.is_slow); };
    DeviceHealth health = meter_.get_health();
    if (log_meter_) health = std::ranges::max(health, log_meter_->get_health(), {}, get_severity);
    health.is_saturated = is_saturated();
    return health;
  }

 private:
  [[nodiscard]] const std::shared_ptr<Pool>& get_pool(PoolId pool_id) const {
    const auto entry = pools_.find(pool_id);
    return entry == pools_.end() ? default_pool_ : entry->second;
  }

  Tier classify_request(Pool& pool, const IoRequest& request, double units, TimePoint now) {
    const IoClass io_class = request.io_class;
    if (io_class == IoClass::kMaintenance) return kMaintenance;
    if (io_class == IoClass::kRepair) return kRepair;
    if (io_class == IoClass::kScrub) return kBestEffort;
    if (io_class == IoClass::kAboveBudget) {
      // A tenant's whole queue depth may be above its budget, so such requests get the grant that would go unused.
      if (pool.grant_bucket.get_balance(now) < get_burst_units(pool)) return kBestEffort;
    }
    // Borrowed requests delay other pools, and the spare IOPS do not exist if requests cost more than they are charged.
    const bool may_borrow = pool.queues[kGranted].get_service_time() <= pool.share.p99 * kMaxBorrowingQueueFraction;
    // A pool with a backlog above its grant would take the spare IOPS that the others need for their random peaks.
    const bool has_backlog = pool.queues[kAboveGrant].get_request_count() > 0;
    if (pool.grant_bucket.try_consume(units, now)) return kGranted;
    return may_borrow && !has_backlog && spare_bucket_.try_consume(units, now) ? kGranted : kAboveGrant;
  }

  [[nodiscard]] bool is_saturated() const {
    return !tiers_[kMaintenance].requests.empty() && meter_.get_utilization() > kSaturatedUtilization &&
           scheduler_.get_time() > last_idle_dispatch_time_ + kSaturationTime;
  }

  [[nodiscard]] Duration get_batch_delay(const Pool& pool, Tier tier, uint64_t write_bytes, bool is_urgent) const {
    const double weight = std::min(1.0, (meter_.get_utilization() - kMinBatchingUtilization) /
                                            (kFullBatchingUtilization - kMinBatchingUtilization));
    if (weight <= 0 || write_bytes == 0 || write_bytes > kIoUnitBytes || tier >= kRepair ||
        meter_.is_faster_than_declared()) {
      return 0s;
    }
    const double slack_seconds = to_seconds(pool.share.p99) - 3 * (to_seconds(profile_.latency) + 1 / profile_.iops);
    // Larger batches leave device time to the store's write-backs, which would otherwise have to delay the tenants.
    const double fraction = is_saturated() ? 1 : kBatchDelayFraction;
    // A grant without a surcharge does not cover the cost of a lone write.
    if (is_urgent && !is_saturated() && pool.share.write_surcharge > 0) return 0s;
    return from_seconds(weight * std::min(fraction * slack_seconds, kMaxBatchWrites / profile_.iops));
  }

  Waiter join_write_batch(TimePoint deadline) {
    batch_deadline_ = std::min(batch_deadline_, deadline);
    if (++batch_write_count_ >= kMaxBatchWrites) {
      batch_timer_.post();
    } else {
      batch_timer_.start_at(batch_deadline_);
    }
    return write_batch_.wait();
  }

  void release_write_batch() {
    batch_write_count_ = 0;
    batch_deadline_ = TimePoint::max();
    write_batch_.notify_all();
  }

  // Returns kTierCount if no request is queued.
  [[nodiscard]] Tier find_first_tier() const {
    size_t tier = 0;
    while (tier < kTierCount && tiers_[tier].requests.empty()) ++tier;
    return static_cast<Tier>(tier);
  }

  // A permit covers its operation before it reaches the device; the meter also sees the operations without a permit.
  [[nodiscard]] Duration get_pending_time() const { return std::max(permitted_time_, meter_.get_pending_time()); }

  // Maintenance must keep up with the tenants' writes, so it queues enough to last until this thread runs again.
  [[nodiscard]] Duration get_lead_time(Tier tier) const {
    if (tier != kMaintenance) return tier == kBestEffort ? Duration::zero() : kBackgroundLeadTime;
    return std::min(kMaxMaintenanceLeadTime, kBackgroundLeadTime + 2 * scheduler_.get_scheduling_delay());
  }

  // By Little's law, the device is full when the service time in flight equals its idle latency.
  [[nodiscard]] bool has_window_capacity(Tier tier) const {
    const bool may_queue = tier < kMaintenance || meter_.is_faster_than_declared();
    const double cost_scale = meter_.is_faster_than_declared() ? std::min(1.0, meter_.get_recent_slowdown()) : 1;
    return get_pending_time() * cost_scale <=
           (may_queue ? meter_.get_idle_latency() + kDeviceQueueTime : profile_.latency + get_lead_time(tier));
  }

  // Background requests start only when the declared device is idle, which leaves a device's burst allowance to the
  // tenants. Pacing is suspended on a faster device, and for two measurement periods now and then to detect one.
  [[nodiscard]] TimePoint get_paced_time(Tier tier, TimePoint now) {
    if (tier < kMaintenance || meter_.is_faster_than_declared()) return now;
    if (tier == kRepair && now < next_repair_time_) return next_repair_time_;
    const TimePoint idle_time = meter_.get_declared_idle_time() - get_lead_time(tier);
    if (idle_time > now && now >= probe_end_time_ + kSpeedProbeInterval) {
      probe_end_time_ = now + 2 * MeteredDevice::kMeasurementPeriod;
    }
    return now < probe_end_time_ && meter_.get_recent_slowdown() < kMaxProbeSlowdown ? now : idle_time;
  }

  [[nodiscard]] double get_floor(Tier tier, TimePoint now) const {
    const bool is_overloaded = is_oversold_ && now > background_turn_time_ + kOverloadTime;
    return tier == kRepair && is_overloaded ? kOverloadedRepairFloor : kBackgroundFloor;
  }

  [[nodiscard]] bool is_starved(Tier tier, TimePoint now) const {
    const TierQueue& queue = tiers_[tier];
    return !queue.requests.empty() && now >= queue.next_floor_time &&
           now - queue.requests.begin()->arrival_time >= (tier == kAboveGrant ? kOverdueTime : kStarvationTime);
  }

  // Requests within the budget take the grant before newer ones do; those above it only if it would go unused.
  void promote_overdue_requests(Tier tier, TimePoint now) {
    TierQueue& queue = tiers_[tier];
    while (!queue.requests.empty()) {
      QueuedRequest& request = *queue.requests.begin();
      Pool* pool = request.granted_pool;
      if (pool == nullptr || now - request.arrival_time < kOverdueTime ||
          (tier == kBestEffort && !pool->grant_bucket.is_full(now)) ||
          !pool->grant_bucket.try_consume(
              to_seconds(request.service_time) * profile_.iops * get_unit_cost(*pool, request.write_bytes), now,
              kGrantBurstUnits)) {
        return;
      }
      request.unlink();
      queue.virtual_time = std::exchange(request.tag, get_deadline_tag(*pool, now));
      tiers_[kGranted].requests.insert(request);
    }
  }

  Tier select_tier(Tier first_tier, TimePoint now) {
    for (const Tier tier : {kRepair, kAboveGrant, kBestEffort}) {
      if (tier > first_tier && is_starved(tier, now)) return tier;
    }
    // The write-backs of an oversold device can take all the time that the tenants leave.
    if (first_tier == kMaintenance && (is_oversold_ || relieving_repair_count_ > 0) && maintenance_credit_ <= 0s &&
        now >= next_repair_time_ && !tiers_[kRepair].requests.empty()) {
      return kRepair;
    }
    return first_tier;
  }

  // Gives the turn of `first` to the volume in its pool's backlog that has the lowest load, if that is less than half.
  // By its tags, each request of a light volume's burst would wait for a round of all volumes, and for the granted
  // tier.
  void maybe_advance_light_volume(QueuedRequest& first) {
    const Pool* pool = first.granted_pool;
    if (pool == nullptr || pool->volume_loads.get_volume_count() < 2) return;
    double max_io_units = pool->volume_loads.get_io_units(first.volume_id) / 2;
    QueuedRequest* selected = nullptr;
    for (size_t scan_count = 0; QueuedRequest & request : tiers_[kAboveGrant].requests) {
      if (++scan_count > kMaxVolumeScanCount) break;
      if (request.granted_pool != pool) continue;
      if (const double io_units = pool->volume_loads.get_io_units(request.volume_id); io_units < max_io_units) {
        selected = &request;
        max_io_units = io_units;
      }
    }
    if (selected == nullptr) return;
    std::swap(first.tag, selected->tag);
    first.swap_nodes(*selected);
  }

  void dispatch_requests() {
    const TimePoint now = scheduler_.get_time();
    for (const Tier tier : {kAboveGrant, kBestEffort}) promote_overdue_requests(tier, now);
    for (Tier tier = find_first_tier(); tier != kTierCount && has_window_capacity(tier); tier = find_first_tier()) {
      if (const TimePoint paced_time = get_paced_time(tier, now); paced_time > now) {
        dispatch_timer_.start_at(paced_time);
        return;
      }
      if (tier >= kMaintenance) background_turn_time_ = now;
      if (tier >= kRepair) last_idle_dispatch_time_ = now;
      if (tier <= kAboveGrant) maybe_advance_light_volume(*tiers_[tier].requests.begin());
      dispatch_first_request(select_tier(tier, now), now);
      // The store asks for one permit at a time. A lower tier must not overtake its next request, because a repair adds
      // write-backs, and a store that falls behind with them delays the tenants.
      if (tier == kMaintenance) return schedule_dispatch();
    }
  }

  [[nodiscard]] Duration compute_maintenance_credit(Duration repair_time) const {
    // Delayed write-backs may delay the tenants, but a full standby stops writes.
    const Duration max_credit = profile_.get_service_time(kMaxUnitsPerRelievingRepair * kIoUnitBytes);
    const Duration credit =
        is_maintenance_urgent_ ? repair_time * kMaintenanceWeight : repair_time / kMaintenanceWeight;
    return relieving_repair_count_ > 0 ? std::min(credit, max_credit) : credit;
  }

  void dispatch_first_request(Tier tier, TimePoint now) {
    TierQueue& queue = tiers_[tier];
    QueuedRequest& request = *queue.requests.begin();
    queue.virtual_time = request.tag;

    queue.next_floor_time = now + from_seconds(to_seconds(request.service_time) / get_floor(tier, now));
    if (tier == kRepair && scheduler_.get_scheduling_delay() > kContendedDelay) {
      next_repair_time_ = now + kContendedSlowdown * request.service_time;
    }
    if (tier == kRepair) maintenance_credit_ = compute_maintenance_credit(request.service_time);
    if (tier == kMaintenance) maintenance_credit_ = std::max<Duration>(0s, maintenance_credit_ - request.service_time);
    dispatch_request(request, request.service_time);
    if (request.write_bytes > 0) dispatch_further_writes(tier, request.write_bytes);
  }

  // Adds queued writes to the commit of a write of `batch_bytes` that has just left `tier`.
  void dispatch_further_writes(Tier tier, uint64_t batch_bytes) {
    const uint64_t max_bytes = get_max_request_bytes(tier < kRepair ? IoClass::kWithinBudget : IoClass::kRepair) +
                               (tier < kRepair ? kIoUnitBytes : 0);
    size_t scan_count = 0;
    for (size_t source = tier; source <= std::max(tier, kAboveGrant); ++source) {
      auto& requests = tiers_[source].requests;
      for (auto next = requests.begin(); next != requests.end() && scan_count++ < kMaxBatchScanCount;) {
        QueuedRequest& request = *next++;
        if (request.write_bytes == 0 || batch_bytes + request.write_bytes > max_bytes) continue;
        batch_bytes += request.write_bytes;
        dispatch_request(request, profile_.get_service_time(batch_bytes) -
                                      profile_.get_service_time(batch_bytes - request.write_bytes));
      }
    }
  }

  void dispatch_request(QueuedRequest& request, Duration service_time) {
    request.unlink();
    request.permit = issue_permit(service_time);
    request.dispatched.notify_one();
  }

  void schedule_dispatch() {
    if (find_first_tier() != kTierCount) dispatch_timer_.post();
  }

  Permit issue_permit(Duration service_time) {
    permitted_time_ += service_time;
    return {this, PermitReleaser{service_time}};
  }

  void release_permit(Duration service_time) override {
    permitted_time_ -= service_time;
    schedule_dispatch();
  }

  Scheduler& scheduler_;
  DeviceProfile profile_;
  MeteredDevice meter_;
  std::optional<MeteredDevice> log_meter_;
  TransferPacer send_pacer_{scheduler_};
  TransferPacer receive_pacer_{scheduler_};
  TimePoint next_repair_time_ = TimePoint::min();
  size_t relieving_repair_count_ = 0;  // Queued requests with IoRequest::relieves_standby.
  bool is_maintenance_urgent_ = true;  // Of its latest request.
  Duration maintenance_credit_{};      // The service time that maintenance may take before the next repair request.
  // Queued requests share ownership, because a share may be removed while they wait.
  absl::flat_hash_map<PoolId, std::shared_ptr<Pool>> pools_;
  std::shared_ptr<Pool> default_pool_ = std::make_shared<Pool>();
  UnitsByClass delivered_units_{};
  double granted_iops_ = 0;
  bool is_oversold_ = false;
  Duration lowest_p99_ = kDefaultP99;  // Among the pools with a replica here.
  // The reserve and the unsold IOPS, which give standby writes and skewed traffic a deadline too.
  TokenBucket spare_bucket_;
  std::array<TierQueue, kTierCount> tiers_;
  Duration permitted_time_{};
  TimePoint last_idle_dispatch_time_ = TimePoint::min();
  TimePoint background_turn_time_ = scheduler_.get_time();  // When the tenants last left device time.
  TimePoint probe_end_time_ = TimePoint::min();
  Condition write_batch_;
  size_t batch_write_count_ = 0;
  TimePoint batch_deadline_ = TimePoint::max();
  Timer batch_timer_;
  Timer dispatch_timer_;
};

}  // namespace

std::unique_ptr<Shaper> make_shaper(Scheduler& scheduler, Device& device, const DeviceProfile& profile,
                                    Device* log_device) {
  return std::make_unique<DeadlineShaper>(scheduler, device, profile, log_device);
}

}  // namespace fedpool::shaper
