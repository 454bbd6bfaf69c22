#include "simulation/cluster/timed_load.h"

#include <algorithm>
#include <random>

#include "simulation/runtime/disk_image.h"

namespace fedpool::simulation {

client::Volume& TimedLoad::attach_volume(size_t gateway_index, const std::string& pool_name,
                                         const std::string& volume_name) {
  client::Volume& volume =
      *cluster_.run_task(cluster_.get_gateways()[gateway_index].open_volume(pool_name, volume_name)).value();
  volume.add_connection();
  cluster_.run_task(volume.wait_for_attachment_report());
  return volume;
}

void TimedLoad::start_open_loop(size_t gateway_index, client::Volume& volume, double max_rate, RateFunction get_rate,
                                size_t max_depth) {
  tasks_.spawn(run_open_loop(cluster_.get_gateways()[gateway_index], volume, max_rate, std::move(get_rate), max_depth));
}

void TimedLoad::start_closed_loop(size_t gateway_index, client::Volume& volume, size_t depth) {
  for (size_t index = 0; index < depth; ++index)
    tasks_.spawn(run_closed_loop(cluster_.get_gateways()[gateway_index], volume));
}

double TimedLoad::get_p99_ms() const {
  FEDPOOL_CHECK(!latencies_.empty(), "no request has completed");
  std::vector<Duration> latencies = latencies_;
  const auto position = latencies.begin() + std::ssize(latencies) * 99 / 100;
  std::ranges::nth_element(latencies, position);
  return to_seconds(*position) * 1000;
}

Task<> TimedLoad::run_request(SimulatedGateway& gateway, client::Volume& volume, std::shared_ptr<size_t> depth) {
  Runtime& runtime = gateway.get_process();
  const uint64_t length = options_.request_bytes;
  const uint64_t offset = runtime.get_random().draw_below(volume.get_size_bytes() / length) * length;
  const TimePoint start_time = runtime.get_time();
  if (runtime.get_random().draw_bool(options_.write_fraction)) {
    Buffer data = Buffer::allocate(length);
    for (uint64_t position = 0; position < length; position += kBlockBytes)
      std::ranges::copy(get_incompressible_block(), data.data() + position);
    first_error_.Update(co_await volume.write(offset, std::move(data), connection_));
  } else {
    first_error_.Update((co_await volume.read(offset, length)).status());
  }
  latencies_.push_back(runtime.get_time() - start_time);
  if (depth) --*depth;
}

Task<> TimedLoad::run_open_loop(SimulatedGateway& gateway, client::Volume& volume, double max_rate,
                                RateFunction get_rate, size_t max_depth) {
  Runtime& runtime = gateway.get_process();
  const TimePoint start_time = runtime.get_time();
  const auto depth = std::make_shared<size_t>();
  std::exponential_distribution draw_interval(max_rate);
  while (!is_stopped_) {
    co_await sleep_for(runtime, from_seconds(draw_interval(runtime.get_random())));
    const double rate = get_rate ? get_rate(runtime.get_time() - start_time) : max_rate;
    if (*depth >= max_depth || !runtime.get_random().draw_bool(rate / max_rate)) continue;
    ++*depth;
    tasks_.spawn(run_request(gateway, volume, depth));
  }
}

Task<> TimedLoad::run_closed_loop(SimulatedGateway& gateway, client::Volume& volume) {
  while (!is_stopped_) co_await run_request(gateway, volume);
}

}  // namespace fedpool::simulation
