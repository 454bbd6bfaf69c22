#include "pool/state/usage.h"

#include <algorithm>

namespace fedpool::pool {
namespace {

// Beyond twice the attached sessions. A batch counts twice only if its gateway misses the confirmation, and cannot
// repeat the batch before this many other sessions have had one.
constexpr int kSpareSessionCount = 64;

auto find_position(auto& volumes, uint32_t volume_id) {
  return std::partition_point(volumes.begin(), volumes.end(),
                              [&](const auto& volume) { return volume.volume_id() < volume_id; });
}

void add_usage(proto::PoolUsage& usage, const proto::VolumeUsage& added) {
  auto& volumes = *usage.mutable_volumes();
  const auto index = static_cast<int>(find_position(volumes, added.volume_id()) - volumes.begin());
  if (index == volumes.size() || volumes[index].volume_id() != added.volume_id()) {
    volumes.Add()->set_volume_id(added.volume_id());
    std::rotate(volumes.pointer_begin() + index, volumes.pointer_end() - 1, volumes.pointer_end());
  }
  proto::VolumeUsage& total = volumes[index];
  total.set_read_count(total.read_count() + added.read_count());
  total.set_write_count(total.write_count() + added.write_count());
  total.set_read_bytes(total.read_bytes() + added.read_bytes());
  total.set_written_bytes(total.written_bytes() + added.written_bytes());
  total.set_p99_us(added.p99_us());
}

void apply_batch(proto::PoolSnapshot& snapshot, const proto::UsageBatch& batch) {
  proto::PoolUsage& usage = *snapshot.mutable_usage();
  auto& last_batches = *usage.mutable_last_batches();
  const auto last = std::ranges::find(last_batches, batch.session_id(), &proto::UsageBatch::session_id);
  if (last != last_batches.end()) {
    if (batch.sequence() <= last->sequence()) return;
    last_batches.erase(last);
  }
  proto::UsageBatch& recorded = *last_batches.Add();
  recorded.set_session_id(batch.session_id());
  recorded.set_sequence(batch.sequence());
  const int max_count = kSpareSessionCount + 2 * snapshot.gateway_sessions_size();
  last_batches.DeleteSubrange(0, std::max(0, last_batches.size() - max_count));
  for (const proto::VolumeUsage& added : batch.volumes()) {
    const auto volume = find_position(snapshot.volumes(), added.volume_id());
    if (volume != snapshot.volumes().end() && volume->volume_id() == added.volume_id()) add_usage(usage, added);
  }
}

}  // namespace

uint64_t get_recorded_sequence(const proto::PoolUsage& usage, uint64_t session_id) {
  const auto last = std::ranges::find(usage.last_batches(), session_id, &proto::UsageBatch::session_id);
  return last == usage.last_batches().end() ? 0 : last->sequence();
}

const proto::VolumeUsage* find_usage(const proto::PoolUsage& usage, uint32_t volume_id) {
  const auto volume = find_position(usage.volumes(), volume_id);
  return volume != usage.volumes().end() && volume->volume_id() == volume_id ? &*volume : nullptr;
}

void apply_usage(proto::PoolSnapshot& snapshot, const proto::PoolCommand& command) {
  for (const uint32_t volume_id : command.deleted_volume_ids()) {
    if (find_usage(snapshot.usage(), volume_id) == nullptr) continue;
    auto& volumes = *snapshot.mutable_usage()->mutable_volumes();
    volumes.erase(find_position(volumes, volume_id));
  }
  for (const proto::UsageBatch& batch : command.usage_batches()) apply_batch(snapshot, batch);
}

}  // namespace fedpool::pool
