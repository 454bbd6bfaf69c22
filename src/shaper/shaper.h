#pragma once

#include <array>
#include <memory>

#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "runtime/device.h"
#include "runtime/scheduler.h"
#include "shaper/metered_device.h"
#include "shaper/transfer_pacer.h"

namespace fedpool::shaper {

// The gateway marks a tenant request as within or above its pool's budget. kMaintenance is the store's own work.
enum class IoClass { kWithinBudget, kRepair, kAboveBudget, kScrub, kMaintenance };
inline constexpr size_t kIoClassCount = 5;
using UnitsByClass = std::array<double, kIoClassCount>;

inline bool is_tenant_class(IoClass io_class) {
  return io_class == IoClass::kWithinBudget || io_class == IoClass::kAboveBudget;
}

struct IoRequest {
  PoolId pool_id{};
  IoClass io_class = IoClass::kWithinBudget;
  uint64_t byte_count = 0;
  bool is_write = false;
  // Gives a repair or maintenance a larger share against repairs, and may spare a tenant's write the wait for a batch.
  bool is_urgent = false;
  VolumeId volume_id{};  // Of a tenant request. The volumes of a pool share what it gets.
  // An urgent repair of a shard whose writes all need a standby, which fills up meanwhile. It may delay maintenance.
  bool relieves_standby = false;
};

// The sum of one pool's grants on this server.
struct PoolShare {
  double iops = 0;  // 0 if the pool has only standbys here.
  Duration p99{};
  double write_surcharge = 0;  // Included in `iops`. See shaper/write_cost.h.
};

// Counters since the pool got its share.
struct PoolCounters {
  UnitsByClass delivered_units{};
  uint64_t rejected_count = 0;
};

class Shaper;

struct PermitReleaser {
  void operator()(Shaper* shaper) const;
  Duration service_time{};
};

// The right to run one store operation. Start the operation without delay, and hold the permit until it completes.
using Permit = std::unique_ptr<Shaper, PermitReleaser>;

// The I/O scheduler of one device. It must outlive its permits and the tasks that wait for one.
class Shaper {
 public:
  virtual ~Shaper() = default;

  // Returns when the request is next for the device. Fails with kResourceExhausted if the pool's queue for the class is
  // full.
  virtual Task<Result<Permit>> acquire_permit(IoRequest request) = 0;
  // Returns the queueing delay plus device latency that a small request within the pool's budget would see now.
  [[nodiscard]] virtual Duration get_expected_latency(PoolId pool_id) const = 0;

  // Whether the device has more than a light load and is no faster than declared, so that its time is worth saving.
  [[nodiscard]] virtual bool is_device_busy() const = 0;

  // Returns the size, a multiple of kIoUnitBytes, into which to split an operation: a device cannot be preempted.
  [[nodiscard]] virtual uint64_t get_max_request_bytes(IoClass io_class) const = 0;

  // For the repair data that this server sends, and for that which it receives.
  virtual TransferPacer& get_send_pacer() = 0;
  virtual TransferPacer& get_receive_pacer() = 0;

  virtual void set_share(PoolId pool_id, PoolShare share) = 0;
  virtual void remove_share(PoolId pool_id) = 0;

  // Returns the device on which to open the store. It charges every operation, also those without a permit (metadata,
  // checkpoints), and measures the device.
  virtual Device& get_metered_device() = 0;
  // The same for the log device, or null. It counts only for the health and the expected latency.
  virtual Device* get_metered_log_device() = 0;

  [[nodiscard]] virtual PoolCounters get_pool_counters(PoolId pool_id) const = 0;
  // Of all pools and the store, since the start.
  [[nodiscard]] virtual const UnitsByClass& get_delivered_units() const = 0;
  [[nodiscard]] virtual DeviceCounters get_device_counters() const = 0;
  [[nodiscard]] virtual DeviceHealth get_device_health() const = 0;

 private:
  friend PermitReleaser;
  virtual void release_permit(Duration service_time) = 0;
};

inline void PermitReleaser::operator()(Shaper* shaper) const { shaper->release_permit(service_time); }

// `scheduler` and the devices must outlive the result. `profile` is the declared performance of each device.
std::unique_ptr<Shaper> make_shaper(Scheduler& scheduler, Device& device, const DeviceProfile& profile,
                                    Device* log_device = nullptr);

}  // namespace fedpool::shaper
