#include "pool/manager/usage_recorder.h"

#include "pool/state/usage.h"

namespace fedpool::pool {
namespace {

// The batches of many gateways share commits.
constexpr Duration kMinCommitInterval = 200ms;
constexpr size_t kMaxCommandBytes = 64 * kKiB;

}  // namespace

uint64_t UsageRecorder::add_batch(const proto::UsageBatch& batch) {
  const uint64_t sequence = get_recorded_sequence(context_.state.get_snapshot().usage(), batch.session_id());
  if (batch.sequence() <= sequence || batch.volumes_size() > kMaxBatchVolumeCount) return sequence;
  batches_[batch.session_id()] = batch;
  if (tasks_.is_empty()) tasks_.spawn(commit_batches());
  return sequence;
}

Task<> UsageRecorder::commit_batches() {
  while (!batches_.empty()) {
    (co_await context_.log.commit_command([this] { return take_command(); })).IgnoreError();
    co_await sleep_for(context_.server.runtime, kMinCommitInterval);
  }
}

proto::PoolCommand UsageRecorder::take_command() {
  proto::PoolCommand command;
  const proto::PoolUsage& usage = context_.state.get_snapshot().usage();
  const bool is_active = context_.state.get_phase() == proto::PoolHeader::ACTIVE && !context_.needs_recovery();
  for (size_t byte_count = 0; !batches_.empty() && byte_count < kMaxCommandBytes;) {
    proto::UsageBatch batch = std::move(batches_.extract(batches_.begin()).mapped());
    if (!is_active || batch.sequence() <= get_recorded_sequence(usage, batch.session_id())) continue;
    byte_count += batch.ByteSizeLong();
    // The gateway repeats the batch. The other half is for the framing.
    if (byte_count > context_.group.get_max_command_bytes() / 2) break;
    *command.add_usage_batches() = std::move(batch);
  }
  return command;
}

ResponseTask<proto::GetUsageRequest> UsageRecorder::get_usage(proto::GetUsageRequest request) {
  // A deposed manager would show lower counts than an earlier answer.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.group.confirm_leadership());
  const proto::PoolUsage& usage = context_.state.get_snapshot().usage();
  proto::GetUsageRequest::Response response;
  if (request.selected_volume_id() == 0) {
    const auto& volumes = usage.volumes();
    const uint32_t last_id = request.last_volume_id() == 0 ? UINT32_MAX : request.last_volume_id();
    for (auto volume = std::ranges::lower_bound(volumes, request.first_volume_id(), {}, &proto::VolumeUsage::volume_id);
         volume != volumes.end() && volume->volume_id() <= last_id; ++volume) {
      *response.add_volumes() = *volume;
    }
  } else if (const proto::VolumeUsage* volume = find_usage(usage, request.selected_volume_id())) {
    *response.add_volumes() = *volume;
  }
  co_return response;
}

}  // namespace fedpool::pool
