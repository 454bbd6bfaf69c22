#include <sys/resource.h>

#include <filesystem>

#include "benchmarks.h"
#include "runtime/emulated_device.h"
#include "runtime/linux_runtime.h"
#include "runtime/parallel.h"
#include "support.h"
#include "synthetic_store.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kObjectCount = 50;
constexpr double kFillFraction = 0.75;

// Counts I/O units, and drops the data blocks that hold zeros, so that the file stays sparse. The pages of the journal
// that it finds among the data stay in memory.
class SparseDevice final : public Device {
 public:
  explicit SparseDevice(Device& file)
      : file_(file), data_offset_(to_byte_count(compute_geometry(file.get_size_bytes()).data.address)) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return file_.get_size_bytes(); }
  Task<Status> sync() override { return file_.sync(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    io_units += count_io_units(length);
    if (offset < data_offset_) co_return co_await file_.read(offset, length);
    Buffer data = Buffer::allocate_zeroed(length);
    for (auto tail = tails_.lower_bound(offset); tail != tails_.end() && tail->first < offset + length; ++tail) {
      std::ranges::copy(tail->second, data.begin() + (tail->first - offset));
    }
    co_return data;
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    io_units += count_io_units(data.size());
    if (offset < data_offset_) co_return co_await file_.write(offset, std::move(data), durability);
    tails_.erase(tails_.lower_bound(offset), tails_.lower_bound(offset + data.size()));
    for (size_t position = 0; position < data.size(); position += kBlockBytes) {
      const ByteSpan block = ByteSpan(data).subspan(position, kBlockBytes);
      if (!is_all_zeros(block.first(64))) add_tail(offset + position, block);
    }
    co_return absl::OkStatus();
  }

  double io_units = 0;

 private:
  void add_tail(uint64_t offset, ByteSpan block) {
    // Recovery needs only the latest ones.
    constexpr size_t kMaxTailCount = 1024;
    tails_[offset] = Buffer::copy_from(block);
    tail_offsets_.push_back(offset);
    if (tail_offsets_.size() <= kMaxTailCount) return;
    if (std::ranges::count(tail_offsets_, tail_offsets_.front()) == 1) tails_.erase(tail_offsets_.front());
    tail_offsets_.pop_front();
  }

  Device& file_;
  const uint64_t data_offset_;
  std::map<uint64_t, Buffer> tails_;
  std::deque<uint64_t> tail_offsets_;
};

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

uint64_t get_peak_memory_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / kKiB;
}

class LargeStoreBenchmark {
 public:
  explicit LargeStoreBenchmark(const LargeStoreOptions& options) : options_(options) {
    std::filesystem::remove(options.path);
  }

  void run() {
    SyntheticLayout layout{.object_blocks = object_blocks_};
    for (uint64_t index = 0; index < kObjectCount; ++index) layout.objects.push_back({get_object_id(index), 1});
    check_status(runtime_->run(write_synthetic_store(*file_, {.device_bytes = file_->get_size_bytes()}, layout, {})));
    measure_phase("start", 1, reopen_store());
    measure_latency("cold_requests");
    measure_phase("overwrites", options_.write_count,
                  run_in_parallel(*runtime_, options_.write_count, 64, [&](size_t) { return run_request(true); }));
    store_.reset();
    measure_phase("restart", 1, reopen_store());
    measure_phase("idle", 1, wait_for(options_.idle_seconds * 1s));
    measure_latency("warm_requests");
    measure_phase("list_changes", kObjectCount, list_changes());
    measure_phase("trim", 1, trim_object());
    measure_phase("delete", 1, delete_object());
    measure_latency("requests_during_reclaim");
  }

 private:
  static ObjectId get_object_id(uint64_t index) { return {GrantId{index + 1}, VolumeId{1}}; }

  Task<> wait_for(Duration delay) { co_await sleep_for(*runtime_, delay); }

  Task<> reopen_store() {
    StoreOptions options{.profile = kProfile, .memory_limit_bytes = options_.memory_mib * kMiB, .defragments = false};
    const TimePoint start_time = runtime_->get_time();
    store_ = (co_await open_store(*runtime_, device_, std::move(options))).value();
    fmt::print("open_s={:.2f} ", to_seconds(runtime_->get_time() - start_time));
  }

  Task<> run_request(bool is_write) {
    const ObjectId object_id = get_object_id(random_.draw_below(object_count_));
    const uint64_t begin = random_.draw_below(object_blocks_);
    if (!is_write) co_return check_status((co_await store_->read_blocks(object_id, {begin, begin + 1})).status());
    BlockWrite write{object_id, {begin, begin + 1}, {2, ++sequence_}, zeros_, checksums_, {2, sequence_ - 1}};
    check_status(co_await store_->write_blocks(std::move(write)));
  }

  Task<> list_changes() {
    for (uint64_t index = 0; index < kObjectCount; ++index) {
      const VersionRange versions{.after = {2, sequence_ - 1000}};
      check_status((co_await store_->read_extents(get_object_id(index), kAllBlocks, versions, SIZE_MAX)).status());
      co_await sleep_for(*runtime_, 100us);
    }
  }

  Task<> trim_object() {
    BlockWrite write{get_object_id(--object_count_), {1, object_blocks_ - 1}, {2, ++sequence_}};
    check_status(co_await store_->write_blocks(std::move(write)));
  }

  Task<> delete_object() { check_status(co_await store_->discard_blocks(get_object_id(--object_count_), kMaxVersion)); }

  // Half of the requests are writes. Latencies count from the scheduled start.
  Task<> run_open_loop(uint64_t request_count) {
    std::vector<Duration> latencies;
    latencies.reserve(request_count);
    const TimePoint start_time = runtime_->get_time();
    co_await run_in_parallel(*runtime_, request_count, 256, [&](size_t index) -> Task<> {
      const TimePoint due_time = start_time + from_seconds(index / options_.request_rate);
      co_await sleep_until(*runtime_, due_time);
      co_await run_request(random_.draw_bool(0.5));
      latencies.push_back(runtime_->get_time() - due_time);
    });
    latencies_ = std::move(latencies);
  }

  void measure_latency(std::string_view name) {
    const auto request_count = static_cast<uint64_t>(10 * options_.request_rate);
    measure_phase(name, request_count, run_open_loop(request_count));
  }

  // A step is the processor time between two runs of a frequent timer, so the host's other processes do not count.
  void measure_phase(std::string_view name, uint64_t operation_count, Task<> phase) {
    fmt::print("{}: ", name);
    const TimePoint start_time = runtime_->get_time();
    const Duration start_cpu_time = get_cpu_time();
    Duration step_start = start_cpu_time;
    Duration longest_step{};
    uint64_t long_step_count = 0;
    Timer probe(*runtime_, [&] {
      const Duration now = get_cpu_time();
      const Duration step = now - std::exchange(step_start, now);
      longest_step = std::max(longest_step, step);
      if (step > 1ms) ++long_step_count;
      probe.start_after(100us);
    });
    probe.post();
    sparse_.io_units = 0;
    runtime_->run(std::move(phase));
    fmt::print("duration_s={:.3f} cpu_us_each={:.1f} units_each={:.3f} longest_step_ms={:.2f} steps_above_1_ms={} ",
               to_seconds(runtime_->get_time() - start_time),
               to_seconds(get_cpu_time() - start_cpu_time) * 1e6 / operation_count, sparse_.io_units / operation_count,
               to_seconds(longest_step) * 1e3, long_step_count);
    if (!latencies_.empty()) fmt::print("p99_ms={:.2f} ", get_percentile_ms(latencies_, 99));
    latencies_.clear();
    fmt::print("peak_memory_mib={}\n", get_peak_memory_mib());
    std::fflush(stdout);
  }

  static constexpr DeviceProfile kProfile{.iops = 200'000, .bandwidth_bytes_per_second = 2e9, .latency = 100us};

  const LargeStoreOptions& options_;
  const uint64_t object_blocks_ = options_.data_gb * 1'000'000'000 / kBlockBytes / kObjectCount;
  const uint64_t device_blocks_ = object_blocks_ * kObjectCount / kFillFraction;
  const std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create().value();
  const std::unique_ptr<Device> file_ =
      runtime_->open_device({options_.path, to_byte_count(device_blocks_), FileDeviceOptions::Allocation::kSparse})
          .value();
  SparseDevice sparse_{*file_};
  EmulatedDevice device_{*runtime_, sparse_, kProfile};
  std::unique_ptr<Store> store_;
  const Buffer zeros_ = Buffer::allocate_zeroed(kBlockBytes);
  const BlockChecksums checksums_ = compute_block_checksums(zeros_);
  Random random_{1};
  uint64_t object_count_ = kObjectCount;
  uint64_t sequence_ = 0;
  std::vector<Duration> latencies_;
};

}  // namespace

void measure_large_store(const LargeStoreOptions& options) { LargeStoreBenchmark(options).run(); }

}  // namespace fedpool::store
