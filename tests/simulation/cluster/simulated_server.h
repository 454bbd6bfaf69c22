#pragma once

#include <map>

#include "runtime/emulated_device.h"
#include "server/server.h"
#include "simulation/runtime/device.h"

namespace fedpool::simulation {

struct ServerHardware {
  uint64_t device_bytes = 256 * kMiB;
  DeviceProfile profile{.iops = 20'000, .bandwidth_bytes_per_second = 500 * kMiB, .latency = 200us};
  // Limits the device to `profile`, as --emulate-device does. Otherwise it has no queueing.
  bool emulates_device = false;
  uint64_t log_device_bytes = 0;  // 0: none. It has the same profile.
};

// The durable contents of a host at one time.
struct HostImage {
  DiskImage disk;
  DiskImage log_device;
  std::map<ServerId, DiskImage> host_records;  // Of each disk that has run on the host.
  // The device with the host record of `disk`, and its DeviceCounters::write_count at that time.
  SimulatedDevice* host_record_device = nullptr;
  uint64_t host_record_write_count = 0;
};

// One host with one disk, running the production server. A fatal error stops the process like a kill.
class SimulatedServer {
 public:
  SimulatedServer(Simulation& simulation, server::ServerOptions options, const ServerHardware& hardware);

  // Starts a stopped server in the background, with the present options and disk.
  void start();
  void crash(CrashKind kind = CrashKind::kKill);
  void pause() { process_.pause(); }
  void resume() { process_.resume(); }

  // Applies to each later start.
  void set_commit_observer(consensus::CommitObserver observer) { commit_observer_ = std::move(observer); }

  // nullptr while the server is stopped or opening its store.
  [[nodiscard]] server::Server* get_instance() const { return instance_.get(); }
  // nullptr unless the server has started and has a replica of the group.
  [[nodiscard]] consensus::Group* find_group(consensus::GroupId group_id) const {
    return instance_ ? instance_->get_group_host().find_group(group_id) : nullptr;
  }
  // Whether the server has started and is not paused.
  [[nodiscard]] bool is_serving() const { return instance_ && process_.is_running(); }
  // Returns the error with which the latest run stopped by itself, or OK.
  [[nodiscard]] const Status& get_exit_status() const { return exit_status_; }

  // The name at construction. The server runs with get_options().name.
  [[nodiscard]] const std::string& get_name() const { return process_.get_name(); }
  [[nodiscard]] TimePoint get_last_power_loss_time() const { return last_power_loss_time_; }
  // Whether the host lost power between its last completed start up to `time` and its next one.
  [[nodiscard]] bool has_rebooted_in_downtime(TimePoint time) const;
  [[nodiscard]] const std::string& get_rack() const { return options_.rack; }
  [[nodiscard]] SimulatedProcess& get_process() const { return process_; }
  server::ServerOptions& get_options() { return options_; }
  SimulatedDevice& get_device() { return device_; }
  // Null if the server has none.
  SimulatedDevice* get_log_device() { return log_device_ ? &*log_device_ : nullptr; }
  // Replaces the disk and the log device. The server must be stopped.
  void restore_disk(const HostImage& image);
  // The device with the host record of the disk that has started last. Null before the first start.
  [[nodiscard]] SimulatedDevice* get_host_record_device() const { return host_record_device_; }
  [[nodiscard]] HostImage copy_host() const;
  // Replaces the disk and all host records. The server must be stopped.
  void restore_host(const HostImage& image);
  // Requires ServerHardware::emulates_device.
  EmulatedDevice& get_emulated_device() { return emulated_device_.value(); }
  // For test code that uses get_instance(). A crash cancels them.
  TaskScope& get_tasks() { return tasks_; }

 private:
  [[nodiscard]] bool has_lost_power_since_start() const;
  const std::shared_ptr<SimulatedDevice>& open_host_record(ServerId server_id);
  Task<> run_startup();
  void exit_with_error(const Status& status);

  server::ServerOptions options_;
  SimulatedProcess& process_;
  SimulatedDevice device_;
  std::optional<EmulatedDevice> emulated_device_;
  std::optional<SimulatedDevice> log_device_;
  std::optional<EmulatedDevice> emulated_log_device_;
  std::map<ServerId, std::shared_ptr<SimulatedDevice>> host_records_;
  SimulatedDevice* host_record_device_ = nullptr;
  consensus::CommitObserver commit_observer_;
  Status exit_status_;
  TimePoint last_power_loss_time_ = TimePoint::min();
  std::map<TimePoint, bool> has_rebooted_by_start_time_;
  Timer exit_timer_;
  std::unique_ptr<server::Server> instance_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation
