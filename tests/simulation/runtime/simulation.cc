#include "simulation/runtime/simulation.h"

#include <array>
#include <bit>
#include <cstdlib>

#include "base/log.h"

namespace fedpool::simulation {
namespace {

// Indexed by LogLevel.
constexpr std::array<std::string_view, 4> kLogLevelNames{"debug", "info", "warning", "error"};

LogLevel get_configured_log_level() {
  const char* name = std::getenv("FEDPOOL_LOG");
  if (name == nullptr) return LogLevel::kOff;
  const auto* position = std::ranges::find(kLogLevelNames, name);
  FEDPOOL_CHECK(position != kLogLevelNames.end(), "FEDPOOL_LOG={} is not debug, info, warning or error", name);
  return static_cast<LogLevel>(position - kLogLevelNames.begin());
}

}  // namespace

Simulation::Simulation(uint64_t seed) : random_(seed), network_(*this) {
  set_log_level(get_configured_log_level());
  set_log_sink([this](LogLevel level, std::string_view line) {
    fmt::print(stderr, "{:11.6f} {} {}: {}\n", to_seconds(now_.time_since_epoch()),
               current_process_ == nullptr ? "simulation" : current_process_->get_name(),
               kLogLevelNames.at(static_cast<size_t>(level)), line);
  });
}

Simulation::~Simulation() { set_log_sink({}); }

SimulatedProcess& Simulation::add_process(std::string name) {
  return processes_.emplace_back(*this, std::move(name), processes_.size());
}

Duration Simulation::draw_duration(Duration minimum, Duration maximum) {
  FEDPOOL_CHECK(minimum <= maximum, "minimum={} ns exceeds maximum={} ns", minimum.count(), maximum.count());
  return minimum + Duration(random_.draw_below((maximum - minimum).count() + 1));
}

void Simulation::advance_time(Duration duration) {
  const TimePoint limit = now_ + duration;
  while (run_next_instant(limit)) {
  }
}

bool Simulation::wait_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration poll_interval) {
  const TimePoint deadline = now_ + timeout;
  while (!predicate()) {
    if (!run_next_instant(deadline)) return predicate();
    if (poll_interval > 0s) advance_time(std::min(poll_interval, deadline - now_));
  }
  return true;
}

void Simulation::schedule_callback(Duration delay, std::function<void()> callback) {
  const auto position = callback_timers_.emplace(callback_timers_.end());
  Timer& timer = position->emplace(*this, [this, position, callback = std::move(callback)] {
    callback();
    callback_timers_.erase(position);
  });
  timer.start_after(delay);
}

void Simulation::record_event(uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  trace_hash_ = (std::rotl(trace_hash_, 23) + value) * kOddMultiplier + now_.time_since_epoch().count();
  ++event_count_;
}

bool Simulation::run_next_instant(TimePoint limit) {
  FEDPOOL_CHECK(!is_running_events_, "a callback or task cannot run the simulation; use co_await instead");
  const TimePoint next_deadline = get_next_deadline().value_or(TimePoint::max());
  now_ = std::max(now_, std::min(next_deadline, limit));
  if (next_deadline > limit) return false;
  is_running_events_ = true;
  run_due_timers();
  is_running_events_ = false;
  return true;
}

}  // namespace fedpool::simulation
