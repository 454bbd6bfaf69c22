#include "runtime/linux/step_meter.h"

#include <gtest/gtest.h>

#include <ctime>

namespace fedpool {
namespace {

TEST(StepMeter, ReportsAStepForOneToTwoMinutes) {
  StepMeter meter;
  const TimePoint start_time;
  meter.record_step(start_time - 1s, start_time);
  meter.record_step(start_time, start_time + 7ms);
  meter.record_step(start_time + 61s, start_time + 61s + 2ms);
  EXPECT_EQ(meter.get_longest_step().elapsed_time, 7ms);
  meter.record_step(start_time + 122s, start_time + 122s + 1ms);
  EXPECT_EQ(meter.get_longest_step().elapsed_time, 2ms);
}

TEST(StepMeter, SeparatesCpuTimeFromElapsedTime) {
  StepMeter meter;
  const TimePoint start_time;
  meter.record_step(start_time, start_time);
  const std::clock_t end_clock = std::clock() + CLOCKS_PER_SEC / 100;
  while (std::clock() < end_clock) {
  }
  meter.record_step(start_time, start_time + 30s);
  EXPECT_GE(meter.get_longest_step().cpu_time, 5ms);
  EXPECT_LT(meter.get_longest_step().cpu_time, 10s);
}

}  // namespace
}  // namespace fedpool
