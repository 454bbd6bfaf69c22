#include "slo/tenant.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <numeric>

#include "nbd_load/prefill_sequence.h"
#include "runtime/parallel.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runtime/disk_image.h"

#include "base/exp.h"
namespace fedpool::simulation {
namespace {

constexpr size_t kPrefillDepth = 8;
// A request beyond this fails.
constexpr size_t kMaxInFlight = 1024;

Buffer make_write_data(uint64_t length) {
  Buffer data = Buffer::allocate(length);
  for (uint64_t offset = 0; offset < length; offset += kBlockBytes) {
    std::memcpy(data.data() + offset, get_incompressible_block().data(), std::min(kBlockBytes, length - offset));
  }
  return data;
}

}  // namespace

std::string get_volume_name(size_t volume_index) {
  return volume_index == 0 ? kDefaultVolumeName : fmt::format("{}-{}", kDefaultVolumeName, volume_index);
}

size_t count_volumes(const nlohmann::json& specification) {
  return specification.value("volume_count", specification.value("gateway_count", 1));
}

Tenant::Tenant(SimulatedGateway& gateway, std::string pool_name, size_t volume_index, nlohmann::json specification,
               TenantResults& results)
    : gateway_(gateway),
      runtime_(gateway.get_process()),
      pool_name_(std::move(pool_name)),
      volume_name_(get_volume_name(volume_index)),
      specification_(std::move(specification)),
      volume_index_(volume_index),
      volume_count_(count_volumes(specification_)),
      working_set_bytes_(std::max<uint64_t>(1, specification_.at("prefill_mib").get<uint64_t>() / volume_count_) *
                         kMiB),
      p99_(specification_.at("p99_ms").get<int>() * 1ms),
      results_(results) {}

Task<> Tenant::prefill_volume() {
  volume_ = (co_await gateway_.open_volume(pool_name_, volume_name_)).value();
  const std::vector<nbd_load::BlockSpan> writes = nbd_load::make_prefill_sequence(
      working_set_bytes_ / kBlockBytes, specification_.value("aging_passes", 0), runtime_.get_random()());
  co_await run_in_parallel(runtime_, writes.size(), kPrefillDepth, [&](size_t index) -> Task<> {
    const Status status = co_await volume_->write(
        writes[index].first_block * kBlockBytes, make_write_data(writes[index].block_count * kBlockBytes), connection_);
    FEDPOOL_CHECK(status.ok(), "prefill of pool {} failed: {}", pool_name_, status.ToString());
  });
}

void Tenant::start_load(Duration duration) {
  results_.windows.resize(divide_rounding_up(duration.count(), kWindowTime.count()));
  tasks_.spawn(generate_requests(duration));
}

void Tenant::start_snapshots(admin::AdminClient& admin, Duration advance, Duration interval) {
  volume_->add_connection();  // The gateway then runs the tasks.
  tasks_.spawn(rotate_snapshots(admin, advance, interval));
}

Task<> Tenant::rotate_snapshots(admin::AdminClient& admin, Duration advance, Duration interval) {
  const auto make_name = [&](int index) { return ExportName{pool_name_, volume_name_, "", std::to_string(index)}; };
  const TimePoint start_time = runtime_.get_time() + 1s;
  for (int index = 0;; ++index) {
    co_await sleep_until(runtime_, start_time + (index == 0 ? 0s : index * interval - advance));
    if (is_stopped_) co_return;
    const auto snapshots = co_await admin.create_snapshots({make_name(index)}, /*is_expendable=*/false);
    ++(snapshots.ok() ? results_.snapshot_count : results_.failed_snapshot_count);
    if (!snapshots.ok()) fmt::print(stderr, "no snapshot of {}: {}\n", pool_name_, get_message(snapshots.status()));
    if (index >= 2) (co_await admin.delete_snapshot(make_name(index - 2))).IgnoreError();
  }
}

Task<> Tenant::generate_requests(Duration duration) {
  const nlohmann::json& load = specification_.at("load");
  Random random(runtime_.get_random()());
  std::vector<uint64_t> blocks_by_rank(std::lround(load.value("hot_fraction", 1.0) * working_set_bytes_ / kBlockBytes));
  std::iota(blocks_by_rank.begin(), blocks_by_rank.end(), 0);
  std::shuffle(blocks_by_rank.begin(), blocks_by_rank.end(), random);
  const double theta = load.at("zipf_theta");
  std::discrete_distribution<size_t> draw_rank(blocks_by_rank.size(), 0.5, blocks_by_rank.size() + 0.5,
                                               [&](double rank) { return std::pow(rank, -theta); });
  const std::vector<std::pair<uint64_t, double>> sizes = load.at("block_sizes");
  std::discrete_distribution<size_t> draw_size(sizes.size(), 0, sizes.size(),
                                               [&](size_t index) { return sizes[index].second; });
  // During each period, one volume gets the whole load of the pool.
  const Duration hot_period = from_seconds(load.value("hot_period_s", 0.0));
  std::exponential_distribution draw_interval(specification_.at("iops").get<double>() *
                                              load.at("rate_fraction").get<double>() /
                                              (hot_period > 0s ? 1 : volume_count_));
  const double read_fraction = load.at("read_percent").get<double>() / 100;
  const nlohmann::json burst = load.value("burst", nlohmann::json());
  const double burst_phase = random.draw_fraction();

  const TimePoint start_time = runtime_.get_time();
  for (Duration time = from_seconds(draw_interval(random)); time < duration && !is_stopped_;
       time += from_seconds(draw_interval(random))) {
    if (hot_period > 0s && time / hot_period % volume_count_ != volume_index_) continue;
    const bool is_idle =
        !burst.is_null() && std::fmod(to_seconds(time) / burst.at("period_s").get<double>() + burst_phase, 1) >=
                                burst.at("duty").get<double>();
    if (is_idle && !random.draw_bool(burst.at("idle_fraction"))) continue;
    co_await sleep_until(runtime_, start_time + time);
    const uint64_t length = sizes[draw_size(random)].first;
    const uint64_t offset = std::min(blocks_by_rank[draw_rank(random)] * kBlockBytes, working_set_bytes_ - length);
    TenantWindow& window = results_.windows[time / kWindowTime];
    ++window.request_count;
    if (in_flight_count_ < kMaxInFlight)
      tasks_.spawn(run_request(start_time + time, random.draw_bool(read_fraction), offset, length, window));
  }
}

Task<> Tenant::run_request(TimePoint start_time, bool is_read, uint64_t offset, uint64_t length, TenantWindow& window) {
  ++in_flight_count_;
  const Duration start_delay = runtime_.get_time() - start_time;
  Status status;
  if (is_read) {
    status = (co_await volume_->read(offset, length)).status();
  } else {
    status = co_await volume_->write(offset, make_write_data(length), connection_);
  }
  --in_flight_count_;
  const Duration latency = runtime_.get_time() - start_time;
  (is_read ? results_.read_latencies : results_.write_latencies).push_back(latency);
  if (ex::tracing && (latency > p99_ || !status.ok()) && specification_.at("load").at("rate_fraction").get<double>() <= 1)
    fmt::print("LATE {} w={} t={:.0f} p99={} gw={} {}{} lat={:.1f} start={:.1f} ok={} {}\n", pool_name_, &window - results_.windows.data(), ex::now_ms() - to_seconds(latency) * 1000, p99_ / 1ms, gateway_.get_process().get_name(), is_read ? "R" : "W", length / 1024, to_seconds(latency) * 1000, to_seconds(start_delay) * 1000, int(status.ok()), ex::last_op[&runtime_]);
  if (!status.ok()) co_return;
  ++window.success_count;
  if (latency <= p99_) ++window.on_time_count;
  results_.completed_units += count_io_units(length);
}

}  // namespace fedpool::simulation
