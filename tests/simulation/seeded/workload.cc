#include "simulation/seeded/workload.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

using Type = TenantRequest::Type;

constexpr uint64_t kMaxTrimBlocks = 500;
constexpr size_t kMaxBurstRequests = 1200;
// Covers forced takeovers from several silent gateways in a row.
constexpr Duration kMaxLatencyWithStandby = 10s;

// Whether every shard has a write quorum without any one member.
bool tolerates_one_failure(const proto::PoolLayout& layout) {
  for (const proto::ShardConfig& config : layout.shards()) {
    if (config.copies() < 3 || config.copies() != layout.target().copies() || config.standbys_size() != 1) return false;
    for (const auto* replicas : {&config.replicas(), &config.next_replicas()}) {
      for (const proto::ShardMember& replica : *replicas) {
        if (replica.server().rack() == config.standbys(0).server().rack()) return false;
      }
    }
  }
  return true;
}

}  // namespace

Workload::Workload(RunContext& context, PoolId pool_id, const std::string& volume_name)
    : context_(context),
      random_(context.random),
      volume_(context, pool_id, volume_name),
      write_probability_(draw_value(random_, {0.05, 0.2, 0.5, 0.8})),
      partial_probability_(draw_value(random_, {0.0, 0.2, 0.6})),
      cancel_probability_(draw_value(random_, {0.0, 0.0, 0.01, 0.1})),
      tenants_per_gateway_(draw_between(random_, 2, 6)),
      idle_interval_(
          draw_log_uniform(random_, context.scenario.max_idle_interval / 20, context.scenario.max_idle_interval)),
      remaining_request_count_(kMaxBurstRequests / context.pools.size()),
      burst_started_(context.simulation) {
  // Every stripe boundary is a multiple of this.
  constexpr uint64_t kAlignmentBlocks = 16;
  for (size_t range_count = draw_between(random_, 1, 3); hot_ranges_.size() < range_count;) {
    const uint64_t center =
        kAlignmentBlocks * draw_between(random_, 1, volume_.get_block_count() / kAlignmentBlocks - 1);
    hot_ranges_.push_back({center - random_.draw_below(4), center + draw_value(random_, {1, 2, 4, 12})});
  }
  // Many writes then wait for one block.
  if (random_.draw_bool(0.1)) {
    hot_ranges_ = {{hot_ranges_.front().begin, hot_ranges_.front().begin + 1}};
    tenants_per_gateway_ *= 2;
  }
  tasks_.spawn(start_bursts(context.fault_changed, 0.8));
  tasks_.spawn(start_bursts(context.control_plane.get_config_condition(), 0.3));
}

void Workload::start_tenants(SimulatedGateway& gateway, bool is_read_only) {
  for (size_t index = 0; index < tenants_per_gateway_; ++index) {
    gateway.get_tasks().spawn(run_tenant(gateway, is_read_only || index == 0));
  }
}

void Workload::start_burst(const SimulatedGateway& gateway, size_t request_count, double write_probability) {
  burst_by_gateway_[gateway.get_process().get_name()] = {request_count, write_probability};
  burst_started_.notify_all();
}

Task<> Workload::write_cold_blocks(SimulatedGateway& gateway, uint64_t request_blocks, size_t max_concurrent_requests) {
  const auto write_blocks = [&](size_t index) -> Task<> {
    const BlockRange blocks{index * request_blocks, (index + 1) * request_blocks};
    if (std::ranges::any_of(hot_ranges_, [&](BlockRange range) { return range.overlaps(blocks); })) co_return;
    (co_await volume_.run_request(gateway, TenantRequest::cover_blocks(Type::kWrite, blocks))).IgnoreError();
  };
  co_await run_in_parallel(gateway.get_process(), volume_.get_block_count() / request_blocks, max_concurrent_requests,
                           write_blocks);
}

Task<> Workload::run_tenant(SimulatedGateway& gateway, bool is_read_only) {
  Burst& burst = burst_by_gateway_[gateway.get_process().get_name()];
  while (true) {
    const TimePoint idle_end_time = context_.simulation.get_time() + random_.add_jitter(idle_interval_);
    while (burst.request_count == 0 && co_await burst_started_.wait_until(idle_end_time)) {
    }
    const bool is_write =
        !is_read_only && random_.draw_bool(burst.request_count > 0 ? burst.write_probability : write_probability_);
    if (burst.request_count > 0) --burst.request_count;
    // Also moves the task into the gateway's process, which may be paused.
    co_await sleep_for(gateway.get_process(), draw_log_uniform(random_, 1us, 2ms));
    co_await send_request(gateway, draw_request(is_write));
  }
}

Task<> Workload::send_request(SimulatedGateway& gateway, TenantRequest request) {
  if (random_.draw_bool(cancel_probability_)) {
    const Duration timeout = draw_log_uniform(random_, 10us, 5ms);
    if (!co_await run_with_timeout(gateway.get_process(), timeout, volume_.run_request(gateway, request))) {
      FEDPOOL_COVER("workload.cancelled_request");
    }
    co_return;
  }
  const proto::PoolLayout& layout = context_.control_plane.get_layouts().at(volume_.get_pool_id());
  const bool was_tolerant = context_.scenario.is_single_failure() && tolerates_one_failure(layout);
  const TimePoint start_time = context_.simulation.get_time();
  const Status status = co_await volume_.run_request(gateway, request);
  const Duration latency = context_.simulation.get_time() - start_time;
  if (!status.ok()) log_info("request failed after {} s: {}", to_seconds(latency), status.ToString());
  if (!was_tolerant || !tolerates_one_failure(layout) ||
      context_.gateway_fault_end_times[gateway.get_process().get_index()] > start_time) {
    co_return;
  }
  FEDPOOL_COVER("workload.availability_checked");
  const bool is_deposed = absl::IsAborted(status) && context_.cluster.get_gateways().size() > 1;
  FEDPOOL_CHECK((status.ok() || is_deposed) && latency <= kMaxLatencyWithStandby,
                "liveness: unavailable despite a standby: a request from time {} s took {} s: {}",
                to_seconds(start_time.time_since_epoch()), to_seconds(latency), status.ToString());
}

Task<> Workload::start_bursts(Condition& trigger, double probability) {
  while (remaining_request_count_ > 0) {
    co_await trigger.wait();
    if (!random_.draw_bool(probability)) continue;
    do {
      const size_t request_count = std::min(remaining_request_count_, draw_between(random_, 2, 20));
      remaining_request_count_ -= request_count;
      start_burst(draw_element(random_, context_.cluster.get_gateways()), request_count,
                  random_.draw_bool(0.6) ? write_probability_ : 0);
    } while (random_.draw_bool(0.3));
  }
}

TenantRequest Workload::draw_request(bool is_write) {
  Type type = is_write ? Type::kWrite : Type::kRead;
  if (random_.draw_bool(0.12)) type = is_write ? Type::kWriteZeroes : Type::kGetAllocation;

  const BlockRange hot_range = draw_element(random_, hot_ranges_);
  const uint64_t first_block = hot_range.begin + random_.draw_below(hot_range.size());
  BlockRange blocks = hot_range.intersect({first_block, first_block + draw_value(random_, {1, 1, 1, 2, 3, 6})});
  if (!is_write && random_.draw_bool(0.2)) blocks = hot_range;
  // The hot blocks of a clone are soon all written.
  if (context_.scenario.clone_count > 0 && random_.draw_bool(0.4)) {
    blocks.begin = random_.draw_below(volume_.get_block_count());
    blocks.end = std::min(volume_.get_block_count(), blocks.begin + draw_value(random_, {1, 1, 2, is_write ? 3 : 20}));
  }
  if (random_.draw_bool(type == Type::kWriteZeroes ? 0.02 : 0.002)) {
    blocks.end = std::min(volume_.get_block_count(), blocks.end + random_.draw_below(300));
  }

  if (context_.scenario.has_snapshots && type == Type::kWriteZeroes && random_.draw_bool(0.05)) {
    blocks.begin = random_.draw_below(blocks.begin + 1);
    blocks.end = std::min(volume_.get_block_count(), blocks.begin + kMaxTrimBlocks);
  }

  TenantRequest request = TenantRequest::cover_blocks(type, blocks);
  if (context_.scenario.has_sector_writes && type == Type::kWrite && random_.draw_bool(0.8)) {
    request.first_sector = hot_ranges_.front().begin * kSectorsPerBlock + random_.draw_below(kSectorsPerBlock);
    request.sector_count = 1;
  } else if (random_.draw_bool(partial_probability_)) {
    const uint64_t head_count = random_.draw_below(kSectorsPerBlock);
    request.first_sector += head_count;
    request.sector_count -= head_count;
    request.sector_count -= random_.draw_below(std::min(request.sector_count, kSectorsPerBlock));
  }
  return request;
}

}  // namespace fedpool::simulation
