#pragma once

#include <functional>
#include <memory>

#include "runtime/device.h"
#include "runtime/runtime.h"
#include "store/background_pacing.h"
#include "store/block_store.h"
#include "store/metadata_store.h"

namespace fedpool::store {

inline constexpr uint64_t kMinDeviceBytes = 4 * kMiB;
inline constexpr uint64_t kMaxDeviceBytes = 256 * kTiB;
inline constexpr uint64_t kMinLogDeviceBytes = kMiB;
// A store uses no more of a log device.
inline constexpr uint64_t kMaxLogDeviceBytes = 128 * kMiB;

uint64_t get_min_memory_bytes(uint64_t device_bytes);

struct StoreOptions {
  // Called at most once, from the event loop, when a device write or sync fails, all reads keep failing, or an index
  // page is lost. The server must stop: every pending and later change fails with kUnavailable. The callback may
  // destroy the store.
  std::function<void(const Status&)> handle_fatal_error;
  // An optional second device for the commits, which leaves the data device only their write-backs. It must outlive the
  // store. Once a store has opened with one, it needs that one. See journal/log-device.md.
  Device* log_device = nullptr;
  BackgroundPacing pacing;
  // Whether the server sells writes below their cost. A saturated device then makes strays up to a higher fill, instead
  // of delaying commits until the log has space.
  std::function<bool()> is_oversold = [] { return false; };
  // Returns how much data the store will hold once the server is sold out, or 0. Not called per request.
  std::function<uint64_t()> predict_used_bytes = [] { return 0; };
  // The declared performance of the device. The default is that of an NVMe drive.
  DeviceProfile profile{.iops = 100'000, .bandwidth_bytes_per_second = 2e9, .latency = 100us};
  // Limits the memory for the index, the free space and the caches. 0 means 1/256 of the device and at least 1 GiB,
  // which holds the whole index. With less, a request may first have to read an index page. A store exceeds a limit
  // below get_min_memory_bytes() as far as it must.
  uint64_t memory_limit_bytes = 0;
  // If false, the journal tail is always a request of its own, which doubles the I/O units of a single small write but
  // leaves recovery no areas to scan. For comparisons only; see journal/store-layout.md.
  bool uses_inline_tails = true;
  // If false, no write uses the log, which saves up to 64 MiB of memory but leaves the cost of a nearly full device
  // without a bound. For comparisons only; see journal/store-cells.md.
  bool uses_write_back = true;
  // If false, a fragmented device stays so. For comparisons only; see journal/store-layout.md.
  bool defragments = true;
};

// The blocks and the metadata map of one device; docs/internals/formats.md describes the format.
// Destroying a store is equivalent to a crash, and needs no preparation. Destroy the tasks that await it first.
class Store : public BlockStore, public MetadataStore {
 public:
  // Drawn at random when the device is formatted.
  [[nodiscard]] virtual ServerId get_server_id() const = 0;
  // Whether open_store() found the device empty.
  [[nodiscard]] virtual bool is_newly_formatted() const = 0;
  // The journal position after the last record that open_store() found. It is at least the position of every commit
  // that has completed on this device, and opening the store does not raise it.
  [[nodiscard]] virtual uint64_t get_recovered_position() const = 0;
  // Each later commit stores its journal position in `*mirror` before it completes. `mirror` must outlive the store.
  virtual void mirror_position(uint64_t* mirror) = 0;
  // The same for the latest commit with a change that has finished, which may first wait for a confirmation.
  virtual void mirror_finished_position(uint64_t* mirror) = 0;
};

struct StoreLabel {
  ServerId server_id;
  uint64_t size_bytes;   // Of the device when it was formatted. A store uses no more than this.
  bool is_damaged;       // A copy of the superblock is corrupt, or another program has overwritten it.
  uint64_t data_offset;  // The bytes from here on may be tenant data.
};

// Returns nullopt if open_store() would format `device`. Reads only the start of it, and fails as open_store() does.
Task<Result<std::optional<StoreLabel>>> read_label(Device& device);

// Recovers the store on `device`, or formats the device if it is empty. Converts an older format.
// `runtime` and `device` must outlive the store.
// Writes nothing if it fails with one of these codes:
//   kInvalidArgument     the device size is outside [kMinDeviceBytes, kMaxDeviceBytes];
//   kFailedPrecondition  foreign data, an unknown format version, a size below the formatted one, or a log device that
//   is missing,
//                        of another store or from another run;
//   kDataLoss            corrupt metadata that has no intact copy.
Task<Result<std::unique_ptr<Store>>> open_store(Runtime& runtime, Device& device, StoreOptions options);

}  // namespace fedpool::store
