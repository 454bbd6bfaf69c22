#include "pool/state/replicated_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "market/demand.h"
#include "pool/state/slo_history.h"
#include "pool/state/volume_allocation.h"

namespace fedpool::pool {
namespace {

void add_counters(proto::PoolCounters& total, const proto::PoolCounters& added) {
  total.set_started_move_count(total.started_move_count() + added.started_move_count());
  total.set_completed_move_count(total.completed_move_count() + added.completed_move_count());
  total.set_cancelled_move_count(total.cancelled_move_count() + added.cancelled_move_count());
  total.set_moved_bytes(total.moved_bytes() + added.moved_bytes());
  total.set_rejected_award_count(total.rejected_award_count() + added.rejected_award_count());
  total.set_unused_grant_count(total.unused_grant_count() + added.unused_grant_count());
  total.set_max_repair_grant_ms(std::max(total.max_repair_grant_ms(), added.max_repair_grant_ms()));
}

}  // namespace

ReplicatedState::ReplicatedState(proto::PoolSnapshot snapshot) : snapshot_(std::move(snapshot)) {
  count_allocated_bytes();
}

Status ReplicatedState::apply_command(const proto::PoolCommand& command) {
  if (command.base_revision() != snapshot_.revision()) {
    return absl::AbortedError(fmt::format("the command has base_revision={}, but the pool has revision={}",
                                          command.base_revision(), snapshot_.revision()));
  }
  snapshot_.set_revision(snapshot_.revision() + command.skipped_revision_count() + 1);
  if (command.has_header()) *snapshot_.mutable_header() = command.header();
  if (command.has_plan()) {
    *snapshot_.mutable_plan() = command.plan();
    for (int index = snapshot_.shards_size(); index < command.plan().capacity_bytes_size(); ++index) {
      snapshot_.add_shards()->set_shard_index(index);
    }
    allocated_bytes_.resize(snapshot_.shards_size());
  }
  for (const proto::ShardRecord& shard : command.shards()) apply_shard(shard);
  const bool has_volume_change = !command.volumes().empty() || !command.deleted_volume_ids().empty();
  if (has_volume_change) apply_volumes(command);
  if (has_volume_change || command.has_header()) {
    snapshot_.set_catalog_revision(snapshot_.revision());
    snapshot_.set_layout_revision(snapshot_.revision());
  }
  append_events(command);
  if (command.has_slo()) append_slo_history(*snapshot_.mutable_slo(), command.slo());
  add_counters(*snapshot_.mutable_counters(), command.counters());
  return absl::OkStatus();
}

void ReplicatedState::apply_shard(const proto::ShardRecord& shard) {
  proto::ShardRecord& stored = snapshot_.mutable_shards()->at(static_cast<int>(shard.shard_index()));
  const bool is_config_changed = stored.config().number() != shard.config().number();
  stored = shard;
  if (!is_config_changed) return;
  stored.set_config_revision(snapshot_.revision());
  snapshot_.set_layout_revision(snapshot_.revision());
}

void ReplicatedState::apply_volumes(const proto::PoolCommand& command) {
  auto& volumes = *snapshot_.mutable_volumes();
  const auto find_by_id = [&](uint32_t volume_id) {
    return std::find_if(volumes.begin(), volumes.end(),
                        [&](const proto::VolumeLayout& volume) { return volume.volume_id() == volume_id; });
  };
  for (const uint32_t volume_id : command.deleted_volume_ids()) {
    if (const auto stored = find_by_id(volume_id); stored != volumes.end()) volumes.erase(stored);
  }
  for (const proto::VolumeLayout& volume : command.volumes()) {
    const auto stored = find_by_id(volume.volume_id());
    (stored != volumes.end() ? *stored : *volumes.Add()) = volume;
  }
  count_allocated_bytes();
}

void ReplicatedState::append_events(const proto::PoolCommand& command) {
  auto& events = *snapshot_.mutable_events();
  for (proto::PoolEvent event : command.events()) {
    event.set_sequence(events.empty() ? 1 : events.rbegin()->sequence() + 1);
    events.Add(std::move(event));
  }
  if (events.size() > kMaxEventCount) events.DeleteSubrange(0, events.size() - kMaxEventCount);
}

void ReplicatedState::count_allocated_bytes() {
  allocated_bytes_.assign(snapshot_.shards_size(), 0);
  for (const proto::VolumeLayout& volume : snapshot_.volumes()) add_allocated_bytes(volume, allocated_bytes_);
}

const proto::VolumeLayout* ReplicatedState::find_volume(std::string_view name) const {
  for (const proto::VolumeLayout& volume : snapshot_.volumes()) {
    if (volume.name() == name) return &volume;
  }
  return nullptr;
}

uint64_t ReplicatedState::get_volume_bytes() const {
  return std::reduce(allocated_bytes_.begin(), allocated_bytes_.end());
}

proto::Grant ReplicatedState::make_required_grant(uint32_t shard_index) const {
  return make_grant(shard_index, get_plan().traffic_fractions(shard_index));
}

proto::Grant ReplicatedState::make_grant(uint32_t shard_index, double traffic_fraction) const {
  return market::make_replica_grant(get_pool_id(), shard_index, get_target(), get_plan().capacity_bytes(shard_index),
                                    traffic_fraction);
}

proto::PoolLayout ReplicatedState::make_catalog() const {
  proto::PoolLayout catalog;
  catalog.set_pool_id(get_header().pool_id());
  catalog.set_name(get_header().name());
  catalog.set_revision(snapshot_.catalog_revision());
  *catalog.mutable_target() = get_target();
  *catalog.mutable_volumes() = snapshot_.volumes();
  catalog.set_next_volume_id(get_header().next_volume_id());
  *catalog.mutable_credentials() = get_header().credentials();
  return catalog;
}

proto::PoolLayout ReplicatedState::make_layout() const {
  proto::PoolLayout layout = make_catalog();
  layout.set_revision(snapshot_.layout_revision());
  for (const proto::ShardRecord& shard : snapshot_.shards()) {
    if (shard.has_config()) *layout.add_shards() = shard.config();
  }
  return layout;
}

proto::PoolEvent& add_event(proto::PoolCommand& command, std::string kind, std::string message) {
  proto::PoolEvent& event = *command.add_events();
  event.set_kind(std::move(kind));
  event.set_message(std::move(message));
  return event;
}

}  // namespace fedpool::pool
