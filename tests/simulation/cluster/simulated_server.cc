#include "simulation/cluster/simulated_server.h"

#include "base/log.h"
#include "server/host_record.h"

namespace fedpool::simulation {

SimulatedServer::SimulatedServer(Simulation& simulation, server::ServerOptions options, const ServerHardware& hardware)
    : options_(std::move(options)),
      process_(simulation.add_process(options_.name)),
      device_(process_, {.size_bytes = hardware.device_bytes,
                         .min_latency = hardware.profile.latency / 10,
                         .max_latency = hardware.profile.latency}),
      exit_timer_(simulation, [this] { crash(); }) {
  options_.profile = hardware.profile;
  options_.handle_fatal_error = [this](const Status& status) { exit_with_error(status); };
  options_.open_host_record = [this](ServerId server_id) {
    host_record_device_ = open_host_record(server_id).get();
    return open_host_record(server_id);
  };
  if (hardware.emulates_device) emulated_device_.emplace(process_, device_, hardware.profile);
  if (hardware.log_device_bytes == 0) return;
  options_.log_device = &log_device_.emplace(process_, device_.get_options());
  log_device_->get_options().size_bytes = hardware.log_device_bytes;
  if (hardware.emulates_device)
    options_.log_device = &emulated_log_device_.emplace(process_, *log_device_, hardware.profile);
}

void SimulatedServer::start() {
  FEDPOOL_CHECK(!instance_ && tasks_.is_empty(), "server {} is already running", get_name());
  if (process_.is_crashed()) process_.restart();
  exit_status_ = absl::OkStatus();
  tasks_.spawn(run_startup());
}

void SimulatedServer::crash(CrashKind kind) {
  if (kind == CrashKind::kPowerLoss) last_power_loss_time_ = process_.get_simulation().get_time();
  process_.crash(kind);
  exit_timer_.cancel();
  tasks_.cancel_all();
  instance_.reset();
}

HostImage SimulatedServer::copy_host() const {
  HostImage image{.disk = device_.get_image(), .host_record_device = host_record_device_};
  if (log_device_) image.log_device = log_device_->get_image();
  for (const auto& [server_id, device] : host_records_) image.host_records[server_id] = device->get_image();
  if (host_record_device_ != nullptr) image.host_record_write_count = host_record_device_->get_counters().write_count;
  return image;
}

void SimulatedServer::restore_disk(const HostImage& image) {
  device_.restore_image(image.disk);
  if (log_device_) log_device_->restore_image(image.log_device);
}

void SimulatedServer::restore_host(const HostImage& image) {
  restore_disk(image);
  for (const auto& [server_id, device] : host_records_) device->restore_image({});
  for (const auto& [server_id, record] : image.host_records) open_host_record(server_id)->restore_image(record);
}

const std::shared_ptr<SimulatedDevice>& SimulatedServer::open_host_record(ServerId server_id) {
  std::shared_ptr<SimulatedDevice>& device = host_records_[server_id];
  if (!device) {
    device = std::make_shared<SimulatedDevice>(
        process_, DeviceOptions{.size_bytes = server::kHostRecordBytes, .min_latency = 100us, .max_latency = 5ms});
  }
  return device;
}

bool SimulatedServer::has_rebooted_in_downtime(TimePoint time) const {
  const auto next_start = has_rebooted_by_start_time_.upper_bound(time);
  return next_start == has_rebooted_by_start_time_.end() ? has_lost_power_since_start() : next_start->second;
}

bool SimulatedServer::has_lost_power_since_start() const {
  return !has_rebooted_by_start_time_.empty() && last_power_loss_time_ >= has_rebooted_by_start_time_.rbegin()->first;
}

Task<> SimulatedServer::run_startup() {
  Device& device = emulated_device_ ? static_cast<Device&>(*emulated_device_) : device_;
  Result<std::unique_ptr<server::Server>> instance = co_await server::start_server(process_, device, options_);
  if (instance.ok()) {
    instance_ = *std::move(instance);
    has_rebooted_by_start_time_[process_.get_simulation().get_time()] = has_lost_power_since_start();
    instance_->get_group_host().set_commit_observer(commit_observer_);
  } else {
    exit_with_error(instance.status());
  }
}

void SimulatedServer::exit_with_error(const Status& status) {
  log_error("server exits: {}", get_message(status));
  exit_status_ = status;
  exit_timer_.post();
}

}  // namespace fedpool::simulation
