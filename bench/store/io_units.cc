#include <numeric>

#include "benchmarks.h"
#include "runtime/emulated_device.h"
#include "simulation/runtime/simulation.h"
#include "support.h"

namespace fedpool::store {
namespace {

constexpr int kPhaseCount = 6;
constexpr uint64_t kPrefillBlocks = 16;
constexpr uint64_t kBackfillBlocks = 4;

double get_percentile_ms(std::vector<Duration>& samples, size_t percent) {
  std::ranges::sort(samples);
  return samples.empty() ? 0 : to_seconds(samples[samples.size() * percent / 100]) * 1e3;
}

class IoUnitsBenchmark {
 public:
  explicit IoUnitsBenchmark(const IoUnitsOptions& options)
      : options_(options),
        memory_(options.device_mib * kMiB),
        device_(process_, memory_,
                {options.device_iops, options.device_iops * 2 * kIoUnitBytes, options.device_latency_us * 1us}),
        blocks_by_rank_(static_cast<size_t>(options.fill_fraction * memory_.get_size_bytes() / kBlockBytes)),
        draw_size_(options.size_weights.begin(), options.size_weights.end()) {
    std::iota(blocks_by_rank_.begin(), blocks_by_rank_.end(), 0);
    std::ranges::shuffle(blocks_by_rank_, random_);
    std::vector<double> weights(blocks_by_rank_.size());
    for (size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = std::pow(rank + 1, -options.zipf_theta);
    draw_rank_ = {weights.begin(), weights.end()};
  }

  void run() {
    reopen_store();
    for (uint64_t begin = 0; begin < blocks_by_rank_.size(); begin += kPrefillBlocks) {
      check_status(simulation_.run_task(store_->write_blocks(writes_.make_write({begin, begin + kPrefillBlocks}))));
    }
    for (int phase = 0; phase < kPhaseCount; ++phase) run_phase();
    const TimePoint start_time = simulation_.get_time();
    reopen_store();
    fmt::print("restart_s={:.2f}\n", to_seconds(simulation_.get_time() - start_time));
  }

 private:
  void reopen_store() {
    store_.reset();
    store_ = simulation_.run_task(open_store(process_, device_, options_.store)).value();
  }

  void run_phase() {
    memory_.io_units = read_units_ = 0;
    read_latencies_.clear();
    write_latencies_.clear();
    std::exponential_distribution<> draw_interval(options_.request_rate);
    TaskScope requests;
    for (uint64_t count = 0; count < options_.request_count / kPhaseCount; ++count) {
      simulation_.advance_time(from_seconds(draw_interval(random_)));
      // Only a read reaches the device before it first suspends.
      const double units_before = memory_.io_units;
      requests.spawn(run_request());
      read_units_ += memory_.io_units - units_before;
      backfill_credit_ += options_.backfill_fraction * memory_.get_size_bytes() / kBlockBytes / options_.request_count;
      if (backfill_credit_ >= kBackfillBlocks) requests.spawn(run_backfill_write());
    }
    FEDPOOL_CHECK(simulation_.wait_until([&] { return requests.is_empty(); }, 1h), "requests are unfinished");
    fmt::print(
        "units_per_write={:.3f} units_per_read={:.3f} write_p50_ms={:.2f} write_p99_ms={:.2f} read_p99_ms={:.2f}\n",
        (memory_.io_units - read_units_) / write_latencies_.size(), read_units_ / read_latencies_.size(),
        get_percentile_ms(write_latencies_, 50), get_percentile_ms(write_latencies_, 99),
        get_percentile_ms(read_latencies_, 99));
  }

  Task<> run_backfill_write() {
    backfill_credit_ -= kBackfillBlocks;
    backfill_begin_ -= kBackfillBlocks;
    check_status(
        co_await store_->write_blocks(writes_.make_write({backfill_begin_, backfill_begin_ + kBackfillBlocks})));
  }

  Task<> run_request() {
    const uint64_t block_count = draw_size_(random_) + 1;
    const uint64_t begin = std::min(blocks_by_rank_[draw_rank_(random_)], blocks_by_rank_.size() - block_count);
    const BlockRange blocks{begin, begin + block_count};
    const TimePoint start_time = simulation_.get_time();
    if (random_.draw_bool(options_.read_fraction)) {
      check_status((co_await store_->read_blocks(kBenchmarkObject, blocks)).status());
      read_latencies_.push_back(simulation_.get_time() - start_time);
    } else {
      if (const Duration interval = options_.batch_interval_us * 1us; interval > 0s) {
        batch_timer_.start_after(interval - start_time.time_since_epoch() % interval);
        co_await batch_released_.wait();
      }
      check_status(co_await store_->write_blocks(writes_.make_write(blocks)));
      write_latencies_.push_back(simulation_.get_time() - start_time);
    }
  }

  const IoUnitsOptions& options_;
  simulation::Simulation simulation_;
  Runtime& process_ = simulation_.add_process("server");
  Random random_{1};
  CountingDevice memory_;
  EmulatedDevice device_;
  std::unique_ptr<Store> store_;
  WriteFactory writes_;
  std::vector<uint64_t> blocks_by_rank_;
  std::discrete_distribution<size_t> draw_rank_;
  std::discrete_distribution<uint64_t> draw_size_;
  Condition batch_released_{process_};
  Timer batch_timer_{process_, [this] { batch_released_.notify_all(); }};
  double backfill_credit_ = 0;
  uint64_t backfill_begin_ = kAllBlocks.end;
  double read_units_ = 0;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> write_latencies_;
};

}  // namespace

void measure_io_units(const IoUnitsOptions& options) { IoUnitsBenchmark(options).run(); }

}  // namespace fedpool::store
