#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "simulation/runtime/shared_resources.h"

namespace fedpool::simulation {

class Simulation;

enum class CrashKind {
  kKill,       // The kernel survives: peers get resets and refusals, and unsynced writes stay readable.
  kPowerLoss,  // Peers get no reply until the restart, unsynced writes are lost or torn, and HostMemory is lost.
};

// A socket or device that is subject to the faults of its process.
class ProcessResource : public ListHook {
 public:
  virtual ~ProcessResource() = default;

  virtual void handle_crash(CrashKind kind) = 0;
  virtual void reset_connection() {}
};

// One process on a host of its own. The object lives as long as its Simulation, across crashes and restarts.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(Simulation& simulation, std::string name, size_t index);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  Network& get_network() override { return *network_; }
  Random& get_random() override { return random_; }
  void fill_secure_random(std::span<uint8_t> output) override;
  HostMemoryPtr open_host_memory(uint64_t key) override;

  // As SIGSTOP and SIGCONT: no callback runs meanwhile, but the kernel accepts connections and buffers data.
  void pause();
  void resume();
  // Stops all callbacks and closes all sockets. Destroy the objects that ran in the process before restart().
  void crash(CrashKind kind);
  void restart();
  // Moves a crashed process to another host with the same address, whose memory is `memory`.
  void swap_host_memory(std::map<uint64_t, HostMemoryPtr>& memory) { host_memory_.swap(memory); }

  // By default, a process has an unlimited link and needs no processor time. The arguments must outlive their use.
  void set_link(SharedLink* link) { link_ = link; }
  void set_processors(SharedProcessors* processors) { processors_ = processors; }
  // Suspends the process for `fraction` of the time, as a busy hypervisor does. The durations are exponential.
  void set_stalls(double fraction, Duration mean_duration);
  [[nodiscard]] SharedLink* get_link() const { return link_; }
  // Charges the processor time for sending or receiving a segment.
  void charge_segment(size_t byte_count) {
    unpaid_cost_ += SharedProcessors::kSegmentCost + SharedProcessors::kByteCost * byte_count;
  }

  // Sets how many seconds pass on this process's clocks per simulated second.
  void set_clock_rate(double rate);
  // Moves both clocks forward.
  void jump_clock(Duration delta);
  void jump_wall_clock(Duration delta) { wall_offset_ += delta; }

  [[nodiscard]] bool is_running() const { return state_ == State::kRunning; }
  [[nodiscard]] bool is_paused() const { return state_ == State::kPaused; }
  [[nodiscard]] bool is_crashed() const { return !is_running() && !is_paused(); }
  [[nodiscard]] bool has_power() const { return state_ != State::kPoweredOff; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] Simulation& get_simulation() const { return simulation_; }

  IntrusiveList<ProcessResource>& get_resources() { return resources_; }

 private:
  enum class State { kRunning, kPaused, kKilled, kPoweredOff };

  void handle_earlier_deadline() override;
  void handle_wakeup();
  // Returns the end of the stall at `now`, or a time up to `now` if there is none.
  TimePoint find_stall_end(TimePoint now);
  void run_event_loop();
  void set_state(State state);
  void rebase_clock();
  void schedule_wakeup();

  Simulation& simulation_;
  std::string name_;
  size_t index_;
  State state_ = State::kRunning;
  // The local clock read local_base_ at the simulated time global_base_.
  TimePoint global_base_;
  TimePoint local_base_;
  double clock_rate_ = 1;
  Duration wall_offset_;
  SharedLink* link_ = nullptr;
  SharedProcessors* processors_ = nullptr;
  Duration unpaid_cost_{};  // Of the previous iteration. The next one waits for it.
  double stall_fraction_ = 0;
  Duration mean_stall_duration_{};
  TimePoint stall_start_time_;
  TimePoint stall_end_time_;
  Timer wakeup_timer_;
  Timer processor_timer_;  // Pending while the process waits for a core.
  IntrusiveList<ProcessResource> resources_;
  std::unique_ptr<Network> network_;
  Random random_;
  std::map<uint64_t, HostMemoryPtr> host_memory_;
};

}  // namespace fedpool::simulation
