#include <malloc.h>

#include <filesystem>
#include <numeric>

#include "benchmarks.h"
#include "runtime/linux_runtime.h"
#include "runtime/parallel.h"
#include "simulation/runtime/simulation.h"
#include "support.h"

namespace fedpool::store {
namespace {

template <typename Function>
double measure_seconds(Function function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return to_seconds(std::chrono::steady_clock::now() - start_time);
}

size_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

struct ThroughputJob {
  uint64_t block_count;
  size_t queue_depth;
  size_t request_count;
  bool is_write;
};

constexpr uint64_t kThroughputBlocks = kGiB / kBlockBytes;
constexpr std::array<ThroughputJob, 5> kThroughputJobs{
    {{256, 16, 4096, true}, {256, 16, 4096, false}, {1, 1, 10000, true}, {1, 64, 50000, true}, {1, 64, 50000, false}}};

// Large requests are sequential, and small ones random.
template <typename Function>
void run_throughput_jobs(LinuxRuntime& runtime, std::string_view target, Function run_request) {
  for (const ThroughputJob& job : kThroughputJobs) {
    std::vector<Duration> latencies;
    const double seconds = measure_seconds([&] {
      runtime.run(run_in_parallel(runtime, job.request_count, job.queue_depth, [&](size_t index) -> Task<> {
        const uint64_t begin = job.block_count > 1 ? index * job.block_count % kThroughputBlocks
                                                   : runtime.get_random().draw_below(kThroughputBlocks);
        const auto start_time = std::chrono::steady_clock::now();
        co_await run_request({begin, begin + job.block_count}, job.is_write);
        latencies.push_back(std::chrono::steady_clock::now() - start_time);
      }));
    });
    fmt::print("target={} operation={} size_kib={} queue_depth={} requests_per_s={:.0f} p99_ms={:.3f}\n", target,
               job.is_write ? "write" : "read", to_byte_count(job.block_count) / kKiB, job.queue_depth,
               job.request_count / seconds, get_percentile_ms(latencies, 99));
  }
}

void measure_file_restarts(const CountingDevice& source, const std::string& path) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create().value();
  const std::unique_ptr<Device> device =
      runtime->open_device({path, source.get_size_bytes(), FileDeviceOptions::Allocation::kSparse}).value();
  std::filesystem::remove(path);
  std::vector<DeviceWrite> writes;
  for (const auto& [offset, block] : source.get_blocks_by_offset()) {
    writes.emplace_back(offset / kBlockBytes, Buffer::copy_from(block));
  }
  coalesce_writes(writes);
  for (const DeviceWrite& write : writes) check_status(runtime->run(write_durably(*device, write.address, write.data)));
  for (int count = 0; count < 3; ++count) {
    std::unique_ptr<Store> store;
    const double seconds = measure_seconds([&] { store = runtime->run(open_store(*runtime, *device, {})).value(); });
    fmt::print("file_restart_s={:.2f} used_gib={}\n", seconds, store->get_used_bytes() / kGiB);
  }
}

}  // namespace

void measure_resources(uint64_t data_gib, const std::string& restart_path) {
  simulation::Simulation simulation;
  Runtime& process = simulation.add_process("server");
  CountingDevice device(round_up(data_gib * kGiB * 100 / 85, kBlockBytes));
  std::unique_ptr<Store> store = simulation.run_task(open_store(process, device, {})).value();
  WriteFactory writes;
  std::vector<uint64_t> order(data_gib * kGiB / kBlockBytes);
  std::iota(order.begin(), order.end(), 0);

  const auto run_writes = [&](std::string_view name, size_t write_count, size_t queue_depth) {
    std::ranges::shuffle(order, simulation.get_random());
    const double seconds = measure_seconds([&] {
      simulation.run_task(run_in_parallel(process, write_count, queue_depth, [&](size_t index) -> Task<> {
        check_status(co_await store->write_blocks(writes.make_write({order[index], order[index] + 1})));
      }));
    });
    fmt::print("{} queue_depth={} us_per_write={:.2f}\n", name, queue_depth, seconds * 1e6 / write_count);
  };
  run_writes("fill", order.size(), 32);
  run_writes("overwrite", order.size() / 2, 32);
  run_writes("overwrite", order.size() / 10, 1);

  const size_t read_count = order.size() / 10;
  const double read_seconds = measure_seconds([&] {
    simulation.run_task(run_in_parallel(process, read_count, 1, [&](size_t index) -> Task<> {
      check_status((co_await store->read_blocks(kBenchmarkObject, {order[index], order[index] + 1})).status());
    }));
  });
  fmt::print("us_per_read={:.2f}\n", read_seconds * 1e6 / read_count);

  const size_t heap_bytes = get_heap_bytes();
  store.reset();
  fmt::print("memory_bytes_per_block={:.1f}\n", static_cast<double>(heap_bytes - get_heap_bytes()) / order.size());
  if (!restart_path.empty()) measure_file_restarts(device, restart_path);
  device.read_bytes = 0;
  const double restart_seconds =
      measure_seconds([&] { store = simulation.run_task(open_store(process, device, {})).value(); });
  fmt::print("restart_s={:.2f} restart_read_mib={}\n", restart_seconds, device.read_bytes / kMiB);
  const double zero_seconds = measure_seconds(
      [&] { check_status(simulation.run_task(store->write_blocks({kBenchmarkObject, kAllBlocks, {UINT64_MAX, 1}}))); });
  fmt::print("zero_16_tib_s={:.2f}\n", zero_seconds);
}

void measure_throughput(const std::string& path) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create().value();
  const std::unique_ptr<Device> device =
      runtime->open_device({path, 2 * to_byte_count(kThroughputBlocks), FileDeviceOptions::Allocation::kZeroed})
          .value();
  std::filesystem::remove(path);

  WriteFactory writes;
  const Buffer data = Buffer::copy_from(writes.make_write({0, kMaxTransferBlocks}).data);
  run_throughput_jobs(*runtime, "device", [&](BlockRange blocks, bool is_write) -> Task<> {
    // The first half of the file must stay empty for the store.
    const BlockRun run{static_cast<BlockAddress>(kThroughputBlocks + blocks.begin),
                       static_cast<uint32_t>(blocks.size())};
    if (!is_write) co_return check_status((co_await read_run(*device, run)).status());
    check_status(co_await write_durably(*device, run.address, slice_blocks(data, 0, run.block_count)));
  });

  const std::unique_ptr<Store> store = runtime->run(open_store(*runtime, *device, {})).value();
  run_throughput_jobs(*runtime, "store", [&](BlockRange blocks, bool is_write) -> Task<> {
    if (is_write) co_return check_status(co_await store->write_blocks(writes.make_write(blocks)));
    check_status((co_await store->read_blocks(kBenchmarkObject, blocks)).status());
  });
}

}  // namespace fedpool::store
