#include "traffic/usage_meter.h"

#include <utility>

#include "pool/state/usage.h"

namespace fedpool::traffic {
namespace {

// Each batch costs a commit. A killed gateway loses the counts of about this long.
constexpr Duration kBatchInterval = 10s;
// The weight of a latency in the p99 falls to 1/e in this time.
constexpr Duration kLatencyLifetime = 60s;

}  // namespace

void UsageMeter::record_request(VolumeId volume_id, bool is_write, uint64_t byte_count, Duration latency) {
  Volume& volume = volumes_[volume_id];
  proto::VolumeUsage& usage = volume.usage;
  if (usage.volume_id() == 0) changed_ids_.push_back(volume_id);
  usage.set_volume_id(to_number(volume_id));
  if (is_write) {
    usage.set_write_count(usage.write_count() + 1);
    usage.set_written_bytes(usage.written_bytes() + byte_count);
  } else {
    usage.set_read_count(usage.read_count() + 1);
    usage.set_read_bytes(usage.read_bytes() + byte_count);
  }
  volume.latencies.add_sample(to_seconds(latency) * 1e6);
}

void UsageMeter::join_request_part(VolumeId volume_id, bool is_write) {
  const auto volume = volumes_.find(volume_id);
  if (volume == volumes_.end()) return;
  proto::VolumeUsage& usage = volume->second.usage;
  if (is_write && usage.write_count() > 0) usage.set_write_count(usage.write_count() - 1);
  if (!is_write && usage.read_count() > 0) usage.set_read_count(usage.read_count() - 1);
}

const proto::UsageBatch* UsageMeter::get_batch(TimePoint now) {
  if (batch_) return &*batch_;
  if (changed_ids_.empty()) return nullptr;
  // Sessions that start together, as after a restart, must not commit in the same second ever after.
  if (!due_time_) due_time_ = now + kBatchInterval - Duration(session_id_ % kBatchInterval.count());
  if (now >= *due_time_) {
    due_time_ = now + kBatchInterval;
    start_flush();
    absl::erase_if(volumes_, [&](const auto& entry) {
      return entry.second.usage.volume_id() == 0 && now > *entry.second.batch_time + kLatencyLifetime;
    });
  }
  if (due_count_ == 0) return nullptr;
  batch_.emplace().set_session_id(session_id_);
  batch_->set_sequence(++sequence_);
  for (; due_count_ > 0 && batch_->volumes_size() < pool::kMaxBatchVolumeCount; --due_count_) {
    Volume& volume = volumes_.at(changed_ids_.front());
    changed_ids_.pop_front();
    volume.usage.set_p99_us(volume.latencies.get_p99_us());
    *batch_->add_volumes() = std::exchange(volume.usage, {});
    const Duration age = now - std::exchange(volume.batch_time, now).value_or(now);
    volume.latencies.scale_weights(std::exp(-to_seconds(age) / to_seconds(kLatencyLifetime)));
  }
  return &*batch_;
}

bool UsageMeter::confirm_batch(uint64_t recorded_sequence) {
  if (!batch_ || batch_->sequence() > recorded_sequence) return false;
  batch_.reset();
  return true;
}

}  // namespace fedpool::traffic
