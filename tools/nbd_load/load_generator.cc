#include "nbd_load/load_generator.h"

#include <poll.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <iostream>
#include <numeric>
#include <random>

namespace fedpool::nbd_load {
namespace {

constexpr uint64_t kBlocksPerMiB = 256;
constexpr uint64_t kChunkBlocks = 16;
constexpr uint64_t kScanQueueDepth = 8;
constexpr uint64_t kMaxInFlight = 1024;
constexpr double kWindowSeconds = 10;
constexpr double kCompletionTimeoutSeconds = 45;

double get_time() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

// Draws block ranges with weighted sizes and Zipf-distributed start blocks.
class RangeDistribution {
 public:
  RangeDistribution(const Workload& workload, uint64_t working_set_blocks, std::mt19937_64& random) {
    std::vector<double> weights;
    for (const auto& [size_bytes, weight] : workload.block_sizes) {
      block_counts_.push_back(size_bytes / kBlockBytes);
      weights.push_back(weight);
    }
    size_distribution_ = {weights.begin(), weights.end()};
    blocks_by_rank_.resize(
        std::max<uint64_t>(workload.hot_fraction * working_set_blocks, std::ranges::max(block_counts_)));
    std::iota(blocks_by_rank_.begin(), blocks_by_rank_.end(), 0);
    std::shuffle(blocks_by_rank_.begin(), blocks_by_rank_.end(), random);
    weights.clear();
    for (uint64_t rank = 1; rank <= blocks_by_rank_.size(); ++rank) {
      weights.push_back(std::pow(rank, -workload.zipf_theta));
    }
    rank_distribution_ = {weights.begin(), weights.end()};
  }

  // Returns the first block and the block count.
  std::pair<uint64_t, uint64_t> draw_range(std::mt19937_64& random) {
    const uint64_t block_count = block_counts_[size_distribution_(random)];
    return {std::min(blocks_by_rank_[rank_distribution_(random)], blocks_by_rank_.size() - block_count), block_count};
  }

 private:
  std::vector<uint64_t> block_counts_;
  std::vector<uint64_t> blocks_by_rank_;
  std::discrete_distribution<size_t> size_distribution_;
  std::discrete_distribution<size_t> rank_distribution_;
};

}  // namespace

struct LoadGenerator::Request {
  LoadGenerator& generator;
  OperationStatistics& statistics;
  bool is_write;
  uint64_t first_block;
  Window* window;
  double scheduled_time;
  double start_time = get_time();
  uint64_t write_id = BlockVerifier::kPrefillWriteId;
  std::vector<Block> blocks;
  std::vector<double> floor_times;
};

LoadGenerator::LoadGenerator(Workload workload)
    : workload_(std::move(workload)),
      block_count_(workload_.working_set_mib * kBlocksPerMiB),
      verifier_(workload_.seed, block_count_, !workload_.is_sparse) {
  statistics_.windows.resize(static_cast<size_t>(std::ceil(workload_.duration_s / kWindowSeconds)));
  statistics_.latency_histograms.resize(statistics_.windows.size());
}

bool LoadGenerator::open_connections() {
  connections_.clear();
  for (int index = 0; index < workload_.connection_count; ++index) {
    if (nbd_connect_uri(connections_.emplace_back(nbd_create(), nbd_close).get(), workload_.uri.c_str()) != 0) {
      std::cerr << workload_.uri << ": " << nbd_get_error() << '\n';
      return false;
    }
  }
  if (workload_.is_sparse || workload_.is_scattered)
    block_stride_ = nbd_get_size(connections_.front().get()) / kBlockBytes / block_count_;
  if (workload_.first_sparse_block >= block_stride_) {
    std::cerr << "first_sparse_block=" << workload_.first_sparse_block
              << " must be below block_stride=" << block_stride_ << '\n';
    return false;
  }
  return true;
}

void LoadGenerator::run_workload(const std::atomic<bool>& is_stopped) {
  std::mt19937_64 random(workload_.seed);
  RangeDistribution ranges(workload_, block_count_, random);
  std::exponential_distribution<> draw_interval(workload_.request_rate);
  std::uniform_real_distribution<> draw_fraction;
  const double burst_phase = draw_fraction(random);
  start_time_ = get_time();
  double offset = 0;
  while ((offset += draw_interval(random)) < workload_.duration_s && !is_stopped) {
    const bool is_idle = std::fmod(offset / workload_.burst_period_s + burst_phase, 1) >= workload_.burst_duty;
    if (is_idle && draw_fraction(random) >= workload_.idle_fraction) continue;
    const double scheduled_time = start_time_ + offset;
    do {
      poll_connections(scheduled_time - get_time());
    } while (get_time() < scheduled_time);
    auto [first_block, block_count] = ranges.draw_range(random);
    if (workload_.is_scattered)
      first_block = std::min(first_block, (first_block | (kChunkBlocks - 1)) + 1 - block_count);
    const bool is_write = draw_fraction(random) >= workload_.read_percent / 100;
    Window& window = statistics_.windows[static_cast<size_t>(offset / kWindowSeconds)];
    ++window.request_count;  // A request that is dropped at a limit counts as failed.
    const auto& operation = is_write ? statistics_.writes : statistics_.reads;
    if (count_in_flight() < kMaxInFlight && operation.in_flight_count < workload_.max_in_flight_count)
      submit_request(is_write, first_block, block_count, &window, scheduled_time);
  }
  wait_for_in_flight(0);
  for (OperationStatistics* operation : {&statistics_.reads, &statistics_.writes}) {
    operation->error_count += operation->in_flight_count;
    if (operation->in_flight_count > 0) {
      operation->max_latency_s = std::max(operation->max_latency_s, kCompletionTimeoutSeconds);
    }
  }
}

bool LoadGenerator::write_working_set() {
  return workload_.is_sparse ||
         run_unscored_requests(true, make_prefill_sequence(block_count_, workload_.aging_pass_count, workload_.seed));
}

bool LoadGenerator::read_working_set() {
  if (!workload_.is_sparse) return run_unscored_requests(false, make_prefill_sequence(block_count_, 0, workload_.seed));
  std::vector<BlockSpan> written_blocks;
  for (uint32_t block = 0; block < block_count_; ++block) {
    if (verifier_.get_floor_time(block) != 0) written_blocks.push_back({block, 1});
  }
  return run_unscored_requests(false, written_blocks);
}

bool LoadGenerator::probe_export() {
  const uint64_t error_count = statistics_.reads.error_count;
  const bool is_readable = run_unscored_requests(false, {{0, 1}, {static_cast<uint32_t>(block_count_ - 1), 1}});
  statistics_.reads.error_count = error_count;
  return is_readable;
}

uint64_t LoadGenerator::get_export_block(uint64_t block) const {
  if (!workload_.is_scattered) return block * block_stride_ + workload_.first_sparse_block;
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t chunk = block / kChunkBlocks;
  return (chunk * block_stride_ + (chunk * kGoldenRatio >> 16) % block_stride_) * kChunkBlocks + block % kChunkBlocks;
}

bool LoadGenerator::run_unscored_requests(bool is_write, const std::vector<BlockSpan>& ranges) {
  const uint64_t& error_count = (is_write ? statistics_.writes : statistics_.reads).error_count;
  const uint64_t initial_error_count = error_count;
  const uint64_t initial_in_flight = count_in_flight();
  for (const auto [first_block, block_count] : ranges) {
    submit_request(is_write, first_block, block_count, nullptr, get_time());
    if (!wait_for_in_flight(initial_in_flight + kScanQueueDepth)) return false;
  }
  return wait_for_in_flight(initial_in_flight) && error_count == initial_error_count;
}

void LoadGenerator::submit_request(bool is_write, uint64_t first_block, uint64_t block_count, Window* window,
                                   double scheduled_time) {
  OperationStatistics& statistics = is_write ? statistics_.writes : statistics_.reads;
  auto* request = new Request{*this, statistics, is_write, first_block, window, scheduled_time};
  if (is_write && window != nullptr) request->write_id = verifier_.start_write(request->start_time);
  request->blocks.resize(block_count);
  for (uint64_t index = 0; index < block_count; ++index) {
    request->floor_times.push_back(verifier_.get_floor_time(first_block + index));
    if (is_write) request->blocks[index] = verifier_.make_block(first_block + index, request->write_id);
  }
  const auto handle_completion = [](void* user_data, int* error) {
    const auto& completed = *static_cast<Request*>(user_data);
    completed.generator.complete_request(completed, *error);
    return 1;
  };
  const auto free_request = [](void* user_data) {
    --std::unique_ptr<Request>(static_cast<Request*>(user_data))->statistics.in_flight_count;
  };
  const nbd_completion_callback callback{handle_completion, request, free_request};
  nbd_handle* connection = connections_[submit_count_++ % connections_.size()].get();
  const uint64_t length = block_count * kBlockBytes;
  const uint64_t offset = get_export_block(first_block) * kBlockBytes;
  ++statistics.in_flight_count;
  const int64_t cookie = is_write ? nbd_aio_pwrite(connection, request->blocks.data(), length, offset, callback, 0)
                                  : nbd_aio_pread(connection, request->blocks.data(), length, offset, callback, 0);
  if (cookie < 0) ++statistics.error_count;
}

void LoadGenerator::complete_request(const Request& request, int error) {
  const double now = get_time();
  const double latency = now - request.scheduled_time;
  if (request.window != nullptr) request.statistics.max_latency_s = std::max(request.statistics.max_latency_s, latency);
  if (request.write_id != BlockVerifier::kPrefillWriteId) verifier_.finish_write(request.write_id, now);
  if (error != 0) {
    ++request.statistics.error_count;
    return;
  }
  for (uint64_t index = 0; index < request.blocks.size(); ++index) {
    if (request.is_write) {
      verifier_.confirm_write(request.first_block + index, request.write_id);
    } else {
      verifier_.verify_read(request.first_block + index, request.blocks[index], request.floor_times[index]);
    }
  }
  if (request.window == nullptr) return;
  if (request.is_write) {
    statistics_.last_acknowledged_write_start_s =
        std::max(statistics_.last_acknowledged_write_start_s, request.start_time - start_time_);
  }
  ++request.window->success_count;
  if (latency <= workload_.p99_ms / 1e3) ++request.window->on_time_count;
  const auto bucket = static_cast<int>(8 * std::log2(std::max(1.0, latency * 1e6)));
  ++statistics_.latency_histograms[request.window - statistics_.windows.data()][bucket];
  request.statistics.latencies_s.push_back(static_cast<float>(latency));
  if (now <= start_time_ + workload_.duration_s) {
    statistics_.completed_io_units += std::max(1.0, request.blocks.size() / 4.0);
  }
}

void LoadGenerator::poll_connections(double timeout_s) {
  std::vector<pollfd> descriptors;
  for (const auto& connection : connections_) {
    const unsigned direction = nbd_aio_get_direction(connection.get());
    const auto events = static_cast<short>((direction & LIBNBD_AIO_DIRECTION_READ ? POLLIN : 0) |
                                           (direction & LIBNBD_AIO_DIRECTION_WRITE ? POLLOUT : 0));
    descriptors.push_back({events != 0 ? nbd_aio_get_fd(connection.get()) : -1, events, 0});
  }
  const timespec timeout{0, static_cast<long>(std::clamp(timeout_s, 0.0, 0.5) * 1e9)};
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  for (size_t index = 0; index < descriptors.size(); ++index) {
    if (descriptors[index].revents & (POLLIN | POLLHUP | POLLERR)) {
      nbd_aio_notify_read(connections_[index].get());
    } else if (descriptors[index].revents & POLLOUT) {
      nbd_aio_notify_write(connections_[index].get());
    }
  }
}

uint64_t LoadGenerator::count_in_flight() const {
  return statistics_.reads.in_flight_count + statistics_.writes.in_flight_count;
}

bool LoadGenerator::wait_for_in_flight(uint64_t limit) {
  const double deadline = get_time() + kCompletionTimeoutSeconds;
  while (count_in_flight() > limit && get_time() < deadline) poll_connections(0.1);
  return count_in_flight() <= limit;
}

}  // namespace fedpool::nbd_load
