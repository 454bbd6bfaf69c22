#include <numeric>
#include <set>

#include "benchmarks.h"
#include "runtime/emulated_device.h"
#include "runtime/parallel.h"
#include "shaper/store_pacing.h"
#include "simulation/runtime/simulation.h"
#include "support.h"

namespace fedpool::store {
namespace {

constexpr int kPhaseCount = 6;
constexpr uint64_t kPrefillBlocks = 16;
constexpr uint64_t kBackfillBlocks = 4;
constexpr uint64_t kScanBlocks = 16;
constexpr PoolId kPoolId{1};

class IoUnitsBenchmark {
 public:
  explicit IoUnitsBenchmark(const IoUnitsOptions& options)
      : options_(options),
        memory_(options.device_mib * kMiB),
        profile_{options.device_iops, options.device_iops * 2 * kIoUnitBytes, options.device_latency_us * 1us},
        blocks_by_rank_(static_cast<size_t>(options.fill_fraction * memory_.get_size_bytes() / kBlockBytes)),
        draw_size_(options.size_weights.begin(), options.size_weights.end()) {
    std::iota(blocks_by_rank_.begin(), blocks_by_rank_.end(), 0);
    std::ranges::shuffle(blocks_by_rank_, random_);
    std::vector<double> weights(blocks_by_rank_.size());
    for (size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = std::pow(rank + 1, -options.zipf_theta);
    draw_rank_ = {weights.begin(), weights.end()};
    shaper_->set_share(kPoolId, {options.device_iops, options.shaper_p99_ms * 1ms});
  }

  void run() {
    reopen_store(/*uses_write_back=*/!options_.starts_fragmented);
    options_.starts_fragmented || options_.starts_aged ? prefill_randomly() : prefill_sequentially();
    if (options_.starts_fragmented) reopen_store();
    measure_scan();
    for (int phase = 0; phase < kPhaseCount; ++phase) {
      if (phase == 1 && options_.snapshot_share > 0) snapshot_tasks_.spawn(run_snapshots());
      run_phase(phase == 1 ? options_.backfill_fraction : 0);
    }
    snapshot_tasks_.cancel_all();
    link_tasks_.cancel_all();
    measure_scan();
    if (options_.idle_seconds > 0) {
      memory_.io_units = 0;
      simulation_.advance_time(options_.idle_seconds * 1s);
      fmt::print("idle_units_per_block={:.2f}\n", memory_.io_units / blocks_by_rank_.size());
      measure_scan();
    }
    const TimePoint start_time = simulation_.get_time();
    reopen_store();
    fmt::print("restart_s={:.2f}\n", to_seconds(simulation_.get_time() - start_time));
  }

 private:
  void reopen_store(bool uses_write_back = true) {
    store_.reset();
    StoreOptions options = options_.store;
    options.profile = profile_;
    options.log_device = shaper_->get_metered_log_device();
    options.uses_write_back &= uses_write_back;
    if (options_.shaper_p99_ms > 0) options.pacing = shaper::make_store_pacing(*shaper_);
    options.pacing.acquire_permit = [this, acquire_permit = options.pacing.acquire_permit](
                                        uint64_t byte_count, BackgroundPriority priority) {
      if (priority == BackgroundPriority::kOptional) memory_.read_units -= count_io_units(byte_count);
      paced_units_ += count_io_units(byte_count);
      return acquire_permit(byte_count, priority);
    };
    store_ = simulation_.run_task(open_store(process_, shaper_->get_metered_device(), options)).value();
  }

  void write_blocks(BlockRange blocks) {
    check_status(simulation_.run_task(store_->write_blocks(writes_.make_write(blocks))));
  }

  void prefill_sequentially() {
    for (uint64_t begin = 0; begin < blocks_by_rank_.size(); begin += kPrefillBlocks) {
      write_blocks({begin, begin + kPrefillBlocks});
    }
  }

  void prefill_randomly() {
    std::vector<uint64_t> order = blocks_by_rank_;
    for (int pass = 0; pass < (options_.starts_aged ? 1 : 2); ++pass) {
      std::ranges::shuffle(order, random_);
      for (const uint64_t block_index : order) write_blocks({block_index, block_index + 1});
    }
    for (uint64_t written_count = 0; options_.starts_aged && written_count < order.size();) {
      const uint64_t block_count = uint64_t{1} << random_.draw_below(5);
      const uint64_t begin = random_.draw_below(order.size() - block_count);
      write_blocks({begin, begin + block_count});
      written_count += block_count;
    }
  }

  // Reads all data in order, as a backfill does. The cost is 1 if the data is contiguous.
  void measure_scan() {
    memory_.read_units = 0;
    for (uint64_t begin = 0; begin < blocks_by_rank_.size(); begin += kScanBlocks) {
      check_status(simulation_.run_task(store_->read_blocks(kBenchmarkObject, {begin, begin + kScanBlocks})).status());
    }
    fmt::print("scan_cost={:.2f}\n", memory_.read_units / count_io_units(to_byte_count(blocks_by_rank_.size())));
  }

  void run_phase(double backfill_fraction) {
    memory_.io_units = memory_.read_units = log_memory_.io_units = paced_units_ = 0;
    memory_.write_count = memory_.allocating_write_count = 0;
    memory_.write_units_by_region.clear();
    read_latencies_.clear();
    write_latencies_.clear();
    std::exponential_distribution<> draw_interval(options_.request_rate);
    TaskScope requests;
    for (uint64_t count = 0; count < options_.request_count / kPhaseCount; ++count) {
      simulation_.advance_time(from_seconds(draw_interval(random_)));
      requests.spawn(run_request());
      backfill_credit_ +=
          kPhaseCount * backfill_fraction * memory_.get_size_bytes() / kBlockBytes / options_.request_count;
      if (backfill_credit_ >= kBackfillBlocks) requests.spawn(run_backfill_write());
    }
    FEDPOOL_CHECK(simulation_.wait_until([&] { return requests.is_empty(); }, 1h), "requests are unfinished");
    fmt::print("allocating_share={:.2f} ", static_cast<double>(memory_.allocating_write_count) / memory_.write_count);
    for (const auto& [region, units] : memory_.write_units_by_region) {
      fmt::print("{}={:.3f} ", region, units / write_latencies_.size());
    }
    if (options_.has_log_device) fmt::print("log_device={:.3f} ", log_memory_.io_units / write_latencies_.size());
    fmt::print(
        "units_per_write={:.3f} of_which_paced={:.3f} units_per_read={:.3f} write_p50_ms={:.2f} write_p99_ms={:.2f} "
        "write_max_ms={:.0f} read_p99_ms={:.2f}\n",
        (memory_.io_units - memory_.read_units) / write_latencies_.size(), paced_units_ / write_latencies_.size(),
        memory_.read_units / read_latencies_.size(), get_percentile_ms(write_latencies_, 50),
        get_percentile_ms(write_latencies_, 99), get_percentile_ms(write_latencies_, 100),
        get_percentile_ms(read_latencies_, 99));
  }

  Task<shaper::Permit> acquire_permit(shaper::IoClass io_class, BlockRange blocks, bool is_write) {
    if (options_.shaper_p99_ms == 0) co_return nullptr;
    co_return (co_await shaper_->acquire_permit({kPoolId, io_class, to_byte_count(blocks.size()), is_write})).value();
  }

  Task<> run_backfill_write() {
    backfill_credit_ -= kBackfillBlocks;
    backfill_begin_ -= kBackfillBlocks;
    const BlockRange blocks{backfill_begin_, backfill_begin_ + kBackfillBlocks};
    const shaper::Permit permit = co_await acquire_permit(shaper::IoClass::kRepair, blocks, /*is_write=*/true);
    check_status(co_await store_->write_blocks(writes_.make_write(blocks)));
  }

  Task<> run_snapshots() {
    for (const uint64_t block_count = blocks_by_rank_.size();; slot_begin_ += block_count) {
      cut_ = writes_.take_version();
      unpreserved_count_ = static_cast<int64_t>(options_.snapshot_share * block_count);
      if (options_.snapshot_interval_seconds == 0) co_return;
      co_await sleep_for(process_, options_.snapshot_interval_seconds * 1s);
      unpreserved_count_ = 0;
      check_status(co_await store_->write_blocks(
          {kBenchmarkObject, {slot_begin_, slot_begin_ + block_count}, writes_.take_version()}));
    }
  }

  // As on a replica, the watermark passes a write only after the links to what it has replaced.
  Task<> write_and_preserve(BlockRange blocks) {
    BlockWrite write = writes_.make_write(blocks);
    if (options_.snapshot_share == 0) co_return check_status(co_await store_->write_blocks(std::move(write)));
    const Version version = write.version;
    unsettled_sequences_.insert(version.sequence);
    write.is_reversible = true;
    write.watermark = {version.epoch, *unsettled_sequences_.begin() - 1};
    check_status(co_await store_->write_blocks(std::move(write)));
    link_tasks_.spawn(link_replaced_blocks({version, blocks}));
  }

  Task<> link_replaced_blocks(VersionedRange write) {
    const auto skip_write = [&](Version version, uint64_t /*block_index*/) {
      return version < write.version ? WriteVisibility::kVisible : WriteVisibility::kSkipped;
    };
    std::vector<BlockWrite> links;
    const Result<ExtentList> replaced = co_await store_->read_prior_extents(kBenchmarkObject, write.blocks, skip_write);
    for (const Extent& extent : replaced.value()) {
      if (extent.version > cut_ || unpreserved_count_ <= 0) continue;
      unpreserved_count_ -= static_cast<int64_t>(extent.blocks.size());
      links.push_back({.object_id = kBenchmarkObject,
                       .blocks = {slot_begin_ + extent.blocks.begin, slot_begin_ + extent.blocks.end},
                       .version = writes_.take_version(),
                       .link_sources = {{extent.version, extent.blocks}},
                       .is_deferrable = true});
    }
    co_await run_in_parallel(process_, links.size(), kMaxTransferBlocks, [&](size_t index) -> Task<> {
      check_status(co_await store_->write_blocks(std::move(links[index])));
    });
    unsettled_sequences_.erase(write.version.sequence);
  }

  Task<> run_request() {
    const uint64_t block_count = draw_size_(random_) + 1;
    const uint64_t begin = std::min(blocks_by_rank_[draw_rank_(random_)], blocks_by_rank_.size() - block_count) /
                           options_.alignment_blocks * options_.alignment_blocks;
    const BlockRange blocks{begin, begin + block_count};
    const TimePoint start_time = simulation_.get_time();
    const bool is_read = random_.draw_bool(options_.read_fraction);
    const shaper::Permit permit = co_await acquire_permit(shaper::IoClass::kWithinBudget, blocks, !is_read);
    if (is_read) {
      check_status((co_await store_->read_blocks(kBenchmarkObject, blocks)).status());
      read_latencies_.push_back(simulation_.get_time() - start_time);
    } else {
      if (const Duration interval = options_.batch_interval_us * 1us; interval > 0s) {
        batch_timer_.start_after(interval - start_time.time_since_epoch() % interval);
        co_await batch_released_.wait();
      }
      co_await write_and_preserve(blocks);
      write_latencies_.push_back(simulation_.get_time() - start_time);
    }
  }

  const IoUnitsOptions& options_;
  simulation::Simulation simulation_;
  Runtime& process_ = simulation_.add_process("server");
  Random random_{1};
  CountingDevice memory_;
  DeviceProfile profile_;
  EmulatedDevice device_{process_, memory_, profile_};
  CountingDevice log_memory_{round_up(std::max(memory_.get_size_bytes() / 100, kMinLogDeviceBytes), kBlockBytes)};
  EmulatedDevice log_device_{process_, log_memory_, profile_};
  std::unique_ptr<shaper::Shaper> shaper_ =
      shaper::make_shaper(process_, device_, profile_, options_.has_log_device ? &log_device_ : nullptr);
  std::unique_ptr<Store> store_;
  WriteFactory writes_{options_.compressible_share};
  std::vector<uint64_t> blocks_by_rank_;
  std::discrete_distribution<size_t> draw_rank_;
  std::discrete_distribution<uint64_t> draw_size_;
  Condition batch_released_{process_};
  Timer batch_timer_{process_, [this] { batch_released_.notify_all(); }};
  double backfill_credit_ = 0;
  uint64_t backfill_begin_ = kAllBlocks.end;
  double paced_units_ = 0;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> write_latencies_;
  uint64_t slot_begin_ = kAllBlocks.end / 2;
  Version cut_;                    // Of the present snapshot.
  int64_t unpreserved_count_ = 0;  // How many more blocks it may retain.
  std::set<uint64_t> unsettled_sequences_;
  TaskScope snapshot_tasks_;
  TaskScope link_tasks_;
};

}  // namespace

void measure_io_units(const IoUnitsOptions& options) { IoUnitsBenchmark(options).run(); }

}  // namespace fedpool::store
