#include "slo/environment.h"

namespace fedpool::simulation {

Environment::Environment(SimulatedCluster& cluster, const EnvironmentOptions& options)
    : cluster_(cluster), options_(options) {
  NetworkConditions& conditions = cluster.get_network().get_conditions();
  conditions.delay_probability = options.jitter_fraction;
  conditions.max_extra_delay = from_seconds(options.jitter_ms / 1000);
  // In place of a congestion window, so that a backlog stays with its sender.
  if (options.link_mbit_s > 0) conditions.window_bytes = 128 * kKiB;
  for (const SimulatedServer& server : cluster.get_servers()) attach_process(server.get_process(), server.get_rack());
  for (size_t index = 0; index < cluster.get_gateways().size(); ++index) {
    attach_process(cluster.get_gateways()[index].get_process(), fmt::format("rack-{}", index));
  }
}

void Environment::attach_process(SimulatedProcess& process, const std::string& rack) {
  if (options_.link_mbit_s > 0) {
    process.set_link(&link_by_rack_.try_emplace(rack, options_.link_mbit_s * 1e6 / 8).first->second);
  }
  if (options_.core_count > 0) {
    process.set_processors(&processors_by_rack_.try_emplace(rack, options_.core_count).first->second);
  }
  process.set_stalls(options_.stall_fraction, from_seconds(options_.stall_ms / 1000));
}

ResourceUsage Environment::get_usage() const {
  ResourceUsage usage;
  const auto add_traffic = [&](const SimulatedProcess& process) {
    const TrafficCounters& traffic = cluster_.get_network().get_sent_traffic(process);
    usage.byte_count += static_cast<double>(traffic.byte_count);
    usage.segment_count += static_cast<double>(traffic.segment_count + traffic.datagram_count);
  };
  for (const SimulatedGateway& gateway : cluster_.get_gateways()) add_traffic(gateway.get_process());
  for (const SimulatedServer& server : cluster_.get_servers()) {
    add_traffic(server.get_process());
    if (server.get_instance() != nullptr)
      usage.device_units += server.get_instance()->get_shaper().get_device_counters().io_units;
  }
  for (const auto& [rack, processors] : processors_by_rack_)
    usage.processor_us += to_seconds(processors.get_busy_time()) * 1e6;
  return usage;
}

std::string Environment::describe_links() {
  const auto take_busy_seconds = [this](const LinkQueue& queue) {
    const uint64_t previous_count = std::exchange(described_byte_counts_[&queue], queue.get_byte_count());
    return static_cast<double>(queue.get_byte_count() - previous_count) / queue.get_bytes_per_second();
  };
  std::string text;
  for (const auto& [rack, link] : link_by_rack_) {
    text += fmt::format("{}={:.1f}/{:.1f} ", rack, take_busy_seconds(link.outgoing), take_busy_seconds(link.incoming));
  }
  return text;
}

}  // namespace fedpool::simulation
