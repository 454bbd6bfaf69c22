#include "simulation/runtime/network.h"

#include <absl/strings/str_join.h>

#include "base/log.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::simulation {
namespace {

std::string list_names(const ProcessList& processes) {
  return absl::StrJoin(processes, ",",
                       [](std::string* text, const SimulatedProcess* process) { *text += process->get_name(); });
}

}  // namespace

void SimulatedNetwork::Partition::assign_side(const ProcessList& processes, Side side) {
  for (const SimulatedProcess* process : processes) {
    side_by_process.resize(std::max(side_by_process.size(), process->get_index() + 1), default_side);
    side_by_process[process->get_index()] = side;
  }
}

SimulatedNetwork::Side SimulatedNetwork::Partition::get_side(const SimulatedProcess& process) const {
  return process.get_index() < side_by_process.size() ? side_by_process[process.get_index()] : default_side;
}

PartitionId SimulatedNetwork::isolate(const ProcessList& side, Direction direction) {
  return add_partition(side, {}, Side::kSecond, direction);
}

PartitionId SimulatedNetwork::partition(const ProcessList& side, const ProcessList& other_side, Direction direction) {
  return add_partition(side, other_side, Side::kNone, direction);
}

PartitionId SimulatedNetwork::add_partition(const ProcessList& first, const ProcessList& second, Side default_side,
                                            Direction direction) {
  Partition partition{.default_side = default_side, .direction = direction};
  partition.assign_side(second, Side::kSecond);
  partition.assign_side(first, Side::kFirst);
  const PartitionId partition_id{++partition_count_};
  constexpr std::array kArrows{"<->", "->", "<-"};
  log_info("partition drops {} {} {}", list_names(first), kArrows.at(static_cast<size_t>(direction)),
           default_side == Side::kSecond ? "others" : list_names(second));
  partitions_.emplace(partition_id, std::move(partition));
  return partition_id;
}

void SimulatedNetwork::reset_connections(SimulatedProcess& process) {
  for (ProcessResource& resource : process.get_resources()) resource.reset_connection();
}

bool SimulatedNetwork::is_reachable(const SimulatedProcess& source, const SimulatedProcess& destination) const {
  for (const auto& [partition_id, partition] : partitions_) {
    const Side source_side = partition.get_side(source);
    const Side destination_side = partition.get_side(destination);
    if (source_side == destination_side || source_side == Side::kNone || destination_side == Side::kNone) continue;
    const Direction direction = source_side == Side::kFirst ? Direction::kOutgoing : Direction::kIncoming;
    if (partition.direction == Direction::kBoth || partition.direction == direction) return false;
  }
  return destination.has_power();
}

size_t SimulatedNetwork::get_path_mtu(const SimulatedProcess& source, const SimulatedProcess& destination) const {
  const auto get_mtu = [&](const SimulatedProcess& process) {
    const auto entry = mtu_by_process_.find(process.get_index());
    return entry == mtu_by_process_.end() ? SIZE_MAX : entry->second;
  };
  return std::min(get_mtu(source), get_mtu(destination));
}

TrafficCounters& SimulatedNetwork::get_sent_traffic(const SimulatedProcess& process) {
  if (process.get_index() >= traffic_by_process_.size()) traffic_by_process_.resize(process.get_index() + 1);
  return traffic_by_process_[process.get_index()];
}

TimePoint SimulatedNetwork::pass_source_link(const SimulatedProcess& source, const SimulatedProcess& destination,
                                             size_t byte_count) {
  SharedLink* link = source.get_link();
  const TimePoint now = simulation_.get_time();
  return link == nullptr || link == destination.get_link()
             ? now
             : link->outgoing.transmit_bytes(byte_count, now) + link->delay;
}

TimePoint SimulatedNetwork::pass_destination_link(const SimulatedProcess& source, const SimulatedProcess& destination,
                                                  size_t byte_count) {
  SharedLink* link = destination.get_link();
  const TimePoint now = simulation_.get_time();
  return link == nullptr || link == source.get_link() ? now
                                                      : link->incoming.transmit_bytes(byte_count, now) + link->delay;
}

Duration SimulatedNetwork::draw_latency() {
  const Duration latency = simulation_.draw_duration(conditions_.min_latency, conditions_.max_latency);
  if (!draw_event(conditions_.delay_probability)) return latency;
  return latency + simulation_.draw_duration(0s, conditions_.max_extra_delay);
}

bool SimulatedNetwork::draw_event(double probability) {
  return probability > 0 && simulation_.get_random().draw_bool(probability);
}

uint16_t SimulatedNetwork::allocate_port() {
  constexpr uint64_t kFirstEphemeralPort = 32768;
  return static_cast<uint16_t>(kFirstEphemeralPort + allocated_port_count_++ % kFirstEphemeralPort);
}

}  // namespace fedpool::simulation
