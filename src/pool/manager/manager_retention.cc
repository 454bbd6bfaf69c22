// Deletes retained volumes for good. No wall clock takes part: each manager waits on its monotonic clock for a part of
// the remaining time, and commits the rest. A change of the manager or an outage can thus only delay a deletion.

#include <algorithm>

#include "base/log.h"
#include "pool/manager/manager.h"

namespace fedpool::pool {
namespace {

// A change of the manager prolongs a retention by up to this much.
constexpr uint64_t kMaxStepMs = 10min / 1ms;
// Time is counted in sleeps of this length, so a jump of the monotonic clock counts for no more.
constexpr Duration kTickInterval = 1s;

uint64_t get_step_ms(const proto::VolumeRetention& retention) { return std::min(retention.remaining_ms(), kMaxStepMs); }

// Changes nothing if the retention of `revision` has been replaced or has ended.
Result<proto::PoolCommand> make_step_command(const ReplicatedState& state, VolumeId volume_id, uint64_t revision) {
  const proto::VolumeLayout* volume = state.find_volume(volume_id);
  proto::PoolCommand command;
  if (volume == nullptr || volume->retention().revision() != revision) return command;
  const uint64_t remaining_ms = volume->retention().remaining_ms() - get_step_ms(volume->retention());
  if (remaining_ms == 0) {
    proto::DeleteVolumeRequest deletion;
    deletion.set_name(volume->name());
    return make_command(state, deletion);
  }
  proto::VolumeRetention& retention = *(*command.add_volumes() = *volume).mutable_retention();
  retention.set_revision(state.get_snapshot().revision() + 1);
  retention.set_remaining_ms(remaining_ms);
  return command;
}

}  // namespace

Task<> Manager::expire_retained_volumes() {
  const ReplicatedState& state = context_.state;
  std::map<std::pair<VolumeId, uint64_t>, Duration> step_remainders;  // By VolumeRetention.revision too.
  while (true) {
    const auto previous_remainders = std::exchange(step_remainders, {});
    Duration min_remainder = Duration::max();
    for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
      if (!volume.has_retention()) continue;
      const std::pair key(VolumeId{volume.volume_id()}, volume.retention().revision());
      const Duration step = std::chrono::milliseconds(get_step_ms(volume.retention()));
      step_remainders[key] = previous_remainders.contains(key) ? previous_remainders.at(key) : step;
      min_remainder = std::min(min_remainder, step_remainders[key]);
    }
    has_retention_change_ = false;
    if (step_remainders.empty()) {
      co_await retention_changed_.wait();
      continue;
    }
    Duration elapsed{};
    do {
      co_await sleep_for(context_.server.runtime, kTickInterval);
      elapsed += kTickInterval;
    } while (elapsed < min_remainder && !has_retention_change_);
    for (auto& entry : step_remainders) {
      entry.second -= elapsed;
      if (entry.second > 0s) continue;
      const Status status =
          co_await commit_change([&] { return make_step_command(state, entry.first.first, entry.first.second); });
      if (!status.ok())
        log_debug("pool {}: a retention is prolonged: {}", state.get_header().name(), get_message(status));
    }
  }
}

}  // namespace fedpool::pool
