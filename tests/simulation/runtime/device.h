#pragma once

#include <list>
#include <set>

#include "runtime/device.h"
#include "simulation/runtime/disk_image.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::simulation {

// May be changed at any time.
struct DeviceOptions {
  uint64_t size_bytes = kGiB;
  // Each operation takes an independent latency from this range; there is no queueing.
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  bool fails_reads = false;
  // A failed write is torn.
  bool fails_writes = false;
  // Also fails writes with Durability::kOnCompletion. A failed sync loses or tears the writes that it covers.
  bool fails_syncs = false;
  // Reads return the writes of a failed sync until a power loss, as from the page cache of Linux. No sync repeats them.
  bool caches_failed_syncs = false;
};

// Operations count from their submission.
struct DeviceCounters {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t sync_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  double read_units = 0;
  double write_units = 0;
};

// An in-memory disk that outlives the crashes of its process. A kill lets each write in flight reach the volatile
// cache or not. A power loss then keeps, drops or tears each write in that cache. Aborts on a misaligned or
// out-of-range request.
class SimulatedDevice final : public Device, private ProcessResource {
 public:
  explicit SimulatedDevice(SimulatedProcess& process, DeviceOptions options = {});
  ~SimulatedDevice() override;

  [[nodiscard]] uint64_t get_size_bytes() const override { return options_.size_bytes; }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override;

  DeviceOptions& get_options() { return options_; }
  DeviceCounters& get_counters() { return counters_; }

  // A stalled device completes no operation.
  void set_stalled(bool is_stalled);
  // Inverts one random bit in [offset, offset + length).
  void corrupt_bytes(uint64_t offset, uint64_t length);
  // Fails every read of the block at `offset`, until it is written or the image is replaced.
  void make_block_unreadable(uint64_t offset) { unreadable_offsets_.insert(offset); }

  // Returns the durable contents. A copy is a snapshot.
  [[nodiscard]] const DiskImage& get_image() const { return durable_image_; }
  // Installs an old, cloned or empty disk. Tasks with an operation in flight never resume.
  void restore_image(DiskImage image);

 private:
  struct Operation;

  struct CachedWrite {
    uint64_t sequence;
    Buffer block;
  };

  void handle_crash(CrashKind kind) override;
  void check_range(uint64_t offset, size_t length) const;
  std::shared_ptr<Operation> start_operation(Status (SimulatedDevice::*apply)(Operation&));
  void schedule_completion(Operation& operation);
  void abandon_operations();
  Status apply_read(Operation& operation);
  Status apply_write(Operation& operation);
  Status apply_sync(Operation& operation);
  void add_to_cache(uint64_t offset, const Buffer& data);
  void add_failed_write(uint64_t offset, const Buffer& data);
  void erase_failed_writes(uint64_t offset, uint64_t length);
  void flush_cache(uint64_t last_sequence, double survival_probability);
  double draw_survival_probability();
  void write_partially(uint64_t offset, ByteSpan data, double survival_probability);

  SimulatedProcess& process_;
  Simulation& simulation_;
  DeviceOptions options_;
  DeviceCounters counters_;
  bool is_stalled_ = false;
  DiskImage durable_image_;
  std::set<uint64_t> unreadable_offsets_;
  // The completed, unsynced writes by block offset, oldest first.
  absl::btree_multimap<uint64_t, CachedWrite> cache_;
  // By block offset; see DeviceOptions::caches_failed_syncs. They are older than the writes in cache_.
  absl::btree_map<uint64_t, Buffer> failed_writes_;
  uint64_t cached_write_count_ = 0;
  std::list<std::shared_ptr<Operation>> operations_;
};

}  // namespace fedpool::simulation
