#include "simulation/runtime/process.h"

#include <cmath>

#include "base/check.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/sockets.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kWallTimeAtStart = 1'700'000'000s;

Duration scale_duration(Duration duration, double factor) {
  return factor == 1 ? duration : std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

SimulatedProcess::SimulatedProcess(Simulation& simulation, std::string name, size_t index)
    : simulation_(simulation),
      name_(std::move(name)),
      index_(index),
      global_base_(simulation.get_time()),
      local_base_(simulation.draw_duration(1s, 1000h)),
      wall_offset_(kWallTimeAtStart + (global_base_ - local_base_)),
      wakeup_timer_(simulation, [this] { handle_wakeup(); }),
      processor_timer_(simulation, [this] { run_event_loop(); }),
      network_(make_process_network(*this)),
      random_(simulation.get_random()()) {}

TimePoint SimulatedProcess::get_time() const {
  return local_base_ + scale_duration(simulation_.get_time() - global_base_, clock_rate_);
}

WallTime SimulatedProcess::get_wall_time() const { return WallTime(get_time().time_since_epoch() + wall_offset_); }

void SimulatedProcess::fill_secure_random(std::span<uint8_t> output) {
  for (uint8_t& byte : output) byte = static_cast<uint8_t>(random_());
}

HostMemoryPtr SimulatedProcess::open_host_memory(uint64_t key) {
  HostMemoryPtr& memory = host_memory_[key];
  if (!memory) memory = std::make_shared<HostMemory>();
  return memory.use_count() == 1 ? memory : nullptr;
}

void SimulatedProcess::pause() {
  if (is_running()) set_state(State::kPaused);
}

void SimulatedProcess::resume() {
  if (is_paused()) set_state(State::kRunning);
}

void SimulatedProcess::crash(CrashKind kind) {
  FEDPOOL_CHECK(simulation_.current_process_ != this, "process {} cannot crash inside one of its own callbacks", name_);
  if (!has_power()) return;
  set_state(kind == CrashKind::kKill ? State::kKilled : State::kPoweredOff);
  if (kind == CrashKind::kPowerLoss) host_memory_.clear();
  for (ProcessResource& resource : resources_) resource.handle_crash(kind);
}

void SimulatedProcess::restart() {
  FEDPOOL_CHECK(is_crashed(), "process {} has not crashed", name_);
  set_state(State::kRunning);
}

void SimulatedProcess::set_clock_rate(double rate) {
  rebase_clock();
  clock_rate_ = rate;
  schedule_wakeup();
}

void SimulatedProcess::jump_clock(Duration delta) {
  FEDPOOL_CHECK(delta >= 0s, "a monotonic clock cannot jump by delta={} ns", delta.count());
  local_base_ += delta;
  schedule_wakeup();
}

void SimulatedProcess::handle_earlier_deadline() {
  if (simulation_.current_process_ != this) schedule_wakeup();
}

void SimulatedProcess::set_stalls(double fraction, Duration mean_duration) {
  stall_fraction_ = fraction;
  mean_stall_duration_ = mean_duration;
  stall_start_time_ = stall_end_time_ = simulation_.get_time();
}

TimePoint SimulatedProcess::find_stall_end(TimePoint now) {
  const auto draw_duration = [&](double scale) {
    return scale_duration(mean_stall_duration_, -scale * std::log(1 - simulation_.get_random().draw_fraction()));
  };
  while (stall_fraction_ > 0 && stall_end_time_ <= now) {
    stall_start_time_ = stall_end_time_ + draw_duration(1 / stall_fraction_ - 1);
    stall_end_time_ = stall_start_time_ + draw_duration(1);
  }
  return stall_start_time_ <= now ? stall_end_time_ : now;
}

void SimulatedProcess::handle_wakeup() {
  const TimePoint now = simulation_.get_time();
  if (const TimePoint end_time = find_stall_end(now); end_time > now) return wakeup_timer_.start_at(end_time);
  const Duration cost = SharedProcessors::kWakeupCost + std::exchange(unpaid_cost_, {});
  if (processors_ == nullptr) return run_event_loop();
  processor_timer_.start_at(processors_->reserve_core(cost, now));
}

void SimulatedProcess::run_event_loop() {
  simulation_.current_process_ = this;
  simulation_.record_event(index_);
  run_due_timers();
  simulation_.current_process_ = nullptr;
  schedule_wakeup();
  if (simulation_.step_observer_) simulation_.step_observer_(*this);
}

void SimulatedProcess::set_state(State state) {
  state_ = state;
  processor_timer_.cancel();
  schedule_wakeup();
}

void SimulatedProcess::rebase_clock() {
  local_base_ = get_time();
  global_base_ = simulation_.get_time();
}

void SimulatedProcess::schedule_wakeup() {
  const TimePoint deadline = get_next_deadline().value_or(TimePoint::max());
  const TimePoint now = get_time();
  if (!is_running() || processor_timer_.is_pending() || deadline == TimePoint::max()) {
    wakeup_timer_.cancel();
  } else if (deadline <= now) {
    wakeup_timer_.post();
  } else {
    // Rounding may wake the process early; the lower bound guarantees progress.
    wakeup_timer_.start_after(std::max(1ns, scale_duration(deadline - now, 1 / clock_rate_)));
  }
}

}  // namespace fedpool::simulation
