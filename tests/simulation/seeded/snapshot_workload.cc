#include "simulation/seeded/snapshot_workload.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "pool/snapshots/snapshots.pb.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/block_loss.h"
#include "simulation/seeded/clone_workload.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kMaxOperationCount = 40;
constexpr size_t kMaxReadCount = 600;
constexpr Duration kManagerTimeout = 40s;
constexpr Duration kCleanupTimeout = 5min;

}  // namespace

SnapshotWorkload::SnapshotWorkload(RunContext& context, std::list<Workload>& workloads, PoolId pool_id)
    : context_(context), pool_id_(pool_id), remaining_read_count_(kMaxReadCount) {
  for (Workload& workload : workloads) {
    if (workload.get_volume().get_pool_id() == pool_id_) workloads_.push_back(&workload);
  }
  if (random_.draw_bool(0.7)) context_.cluster.run_task(create_snapshots());
  operator_.spawn(run_operator());
}

consensus::LeaderClient SnapshotWorkload::make_manager_client() const {
  std::vector<proto::ServerRef> servers;
  for (SimulatedServer* server : context_.list_servers()) {
    servers.emplace_back().set_address(server->get_options().listen_address);
  }
  return {context_.cluster.get_admin_process(), context_.cluster.get_admin_endpoint(),
          consensus::GroupId{to_number(pool_id_)}, std::move(servers)};
}

std::vector<SnapshotWorkload::Target*> SnapshotWorkload::list_remaining_targets() {
  std::vector<Target*> targets;
  for (Target& target : targets_) {
    if (!target.may_be_deleted) targets.push_back(&target);
  }
  return targets;
}

bool is_snapshot_block_given_up(const RunContext& context, const CheckedVolume& volume,
                                const std::string& snapshot_name, uint64_t block) {
  const PoolId pool_id = volume.get_pool_id();
  if (!context.recovery_times.contains(pool_id)) return false;
  const proto::PoolLayout& layout = context.control_plane.get_layouts().at(pool_id);
  const auto stored = std::ranges::find(layout.volumes(), volume.get_name(), &proto::VolumeLayout::name);
  if (stored == layout.volumes().end()) return false;
  const auto may_have_lost_writes = [&](uint32_t index) { return context.permitted_losses.contains({pool_id, index}); };
  const auto record = std::ranges::find(stored->snapshots(), snapshot_name, &proto::VolumeSnapshot::name);
  if (record == stored->snapshots().end() || record->state() == proto::VolumeSnapshot::EXPIRED)
    return std::ranges::any_of(replication::list_volume_shards(*stored), may_have_lost_writes);
  const uint32_t index = volume.map_block(block).shard_index;
  return may_have_lost_writes(index) &&
         (record->is_damaged() || record->snapshot_id() <= layout.shards(static_cast<int>(index)).loss_revision());
}

// Whether a recovery that has given up one of `blocks` explains `status`.
bool SnapshotWorkload::is_accepted_loss(const Target& target, const Status& status, BlockRange blocks) const {
  const CheckedVolume& volume = target.workload->get_volume();
  return std::ranges::any_of(std::views::iota(blocks.begin, blocks.end), [&](uint64_t block) {
    if (absl::IsNotFound(status)) return is_snapshot_block_given_up(context_, volume, target.name, block);
    return absl::IsDataLoss(status) && context_.clones != nullptr &&
           context_.clones->is_block_given_up(volume, block, target.start_time);
  });
}

Task<> SnapshotWorkload::run_operator() {
  const Duration interval = context_.scenario.fault_phase_duration / draw_between(random_, 2, 30) + 100ms;
  const size_t max_target_count = draw_value(random_, {1, 2, 4, 8}) * workloads_.size();
  for (size_t count = draw_between(random_, 1, kMaxOperationCount); count > 0; --count) {
    co_await context_.fault_changed.wait_for(random_.add_jitter(interval));
    co_await sleep_for(context_.simulation, draw_log_uniform(random_, 10us, 200ms));
    for (Workload* workload : workloads_) {
      workload->start_burst(draw_element(random_, context_.cluster.get_gateways()), draw_between(random_, 0, 60), 0.8);
    }
    operation_started_.notify_all();
    const std::vector<Target*> targets = list_remaining_targets();
    if (targets.size() > draw_between(random_, 0, max_target_count)) {
      (co_await delete_snapshot(*draw_element(random_, targets))).IgnoreError();
    } else {
      co_await create_snapshots();
    }
  }
}

Task<> SnapshotWorkload::create_snapshots() {
  proto::CreateSnapshotRequest request;
  request.set_pool_id(to_number(pool_id_));
  request.set_request_id(targets_.size() + 1);
  const std::string name = fmt::format("snapshot-{}", request.request_id());
  std::vector<Target*> targets;
  for (Workload* workload : workloads_) {
    if (!targets.empty() && random_.draw_bool(0.2)) continue;
    targets.push_back(&targets_.emplace_back(Target{workload, name, context_.simulation.get_time()}));
    request.add_targets()->set_volume_name(workload->get_volume().get_name());
    request.mutable_targets()->rbegin()->set_snapshot_name(name);
  }
  consensus::LeaderClient manager = make_manager_client();
  const auto response = co_await manager.call_leader(request, kManagerTimeout);
  log_info("create {}: snapshot_id={} {}", name, response.ok() ? response->snapshot_id() : 0,
           response.status().ToString());
  if (!response.ok()) co_return;
  FEDPOOL_COVER("snapshot.created");
  for (Target* target : targets) target->confirmation_time = context_.simulation.get_time();
}

Task<Status> SnapshotWorkload::delete_snapshot(Target& target) {
  target.may_be_deleted = true;
  proto::DeleteSnapshotRequest request;
  request.set_pool_id(to_number(pool_id_));
  request.set_volume_name(target.workload->get_volume().get_name());
  request.set_snapshot_name(target.name);
  consensus::LeaderClient manager = make_manager_client();
  const Status status = (co_await manager.call_leader(request, kManagerTimeout)).status();
  log_info("delete {}@{}: {}", request.volume_name(), target.name, status.ToString());
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

void SnapshotWorkload::start_readers(SimulatedGateway& gateway) {
  if (random_.draw_bool(0.7)) gateway.get_tasks().spawn(attach_volumes(gateway));
  for (int count = 0; count < 2; ++count) gateway.get_tasks().spawn(run_reader(gateway));
}

// The gateway then runs the tasks of the manager.
Task<> SnapshotWorkload::attach_volumes(SimulatedGateway& gateway) {
  std::vector<client::Volume*> volumes;
  const absl::Cleanup detach_volumes = [&] { std::ranges::for_each(volumes, &client::Volume::remove_connection); };
  for (Workload* workload : workloads_) {
    const Result<client::Volume*> volume =
        co_await gateway.get_open_volume(context_.pools.at(pool_id_).name, workload->get_volume().get_name());
    if (volume.ok()) volumes.emplace_back(*volume)->add_connection();
  }
  co_await sleep_until(context_.simulation, TimePoint::max());
}

Task<> SnapshotWorkload::run_reader(SimulatedGateway& gateway) {
  while (remaining_read_count_ > 0) {
    Condition& trigger = random_.draw_bool(0.5) ? operation_started_ : context_.fault_changed;
    co_await trigger.wait_for(random_.add_jitter(context_.scenario.max_idle_interval));
    co_await sleep_for(gateway.get_process(), draw_log_uniform(random_, 1us, 20ms));
    const std::vector<Target*> targets = list_remaining_targets();
    if (targets.empty()) continue;
    const Target& target = *draw_element(random_, targets);
    const auto snapshot = co_await open_snapshot(gateway, target);
    for (size_t count = draw_between(random_, 1, 20); snapshot.ok() && count > 0 && remaining_read_count_ > 0;
         --count) {
      --remaining_read_count_;
      const BlockRange blocks = draw_element(random_, target.workload->get_hot_ranges());
      const auto request = draw_value(random_, {&SnapshotWorkload::read_blocks, &SnapshotWorkload::read_blocks,
                                                &SnapshotWorkload::read_blocks, &SnapshotWorkload::read_blocks,
                                                &SnapshotWorkload::query_allocation, &SnapshotWorkload::query_changes});
      const Status status = co_await (this->*request)(**snapshot, target, blocks);
      FEDPOOL_CHECK(!absl::IsNotFound(status) || target.may_be_deleted || is_accepted_loss(target, status, blocks),
                    "lost snapshot: {} on {}: {}", target.name, gateway.get_process().get_name(), get_message(status));
      co_await sleep_for(gateway.get_process(), draw_log_uniform(random_, 1us, 5ms));
    }
  }
}

Task<Result<std::shared_ptr<client::Snapshot>>> SnapshotWorkload::open_snapshot(SimulatedGateway& gateway,
                                                                                const Target& target) {
  const auto snapshot = co_await gateway.get_catalog().open_snapshot(
      {context_.pools.at(pool_id_).name, target.workload->get_volume().get_name()}, target.name);
  if (snapshot.ok()) {
    const TimePoint end_time = std::min(target.confirmation_time, context_.simulation.get_time());
    images_.try_emplace((*snapshot)->get_snapshot_id(), Image{target.start_time, end_time});
  }
  co_return snapshot;
}

Task<Status> SnapshotWorkload::read_blocks(client::Snapshot& snapshot, const Target& target, BlockRange blocks) {
  const Result<Buffer> data = co_await snapshot.read(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes);
  if (!data.ok()) co_return data.status();
  FEDPOOL_COVER("snapshot.read");
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    BlockValues values{};
    const Buffer bytes = data->get_slice((block - blocks.begin) * kBlockBytes, kBlockBytes);
    FEDPOOL_CHECK(context_.codec.decode_sectors(block * kSectorsPerBlock, bytes, values),
                  "malformed data: {} has bytes in block={} that no request wrote", target.name, block);
    record_block(snapshot, target, block, values);
  }
  co_return absl::OkStatus();
}

Task<Status> SnapshotWorkload::query_allocation(client::Snapshot& snapshot, const Target& target, BlockRange blocks) {
  const auto extents = co_await snapshot.get_allocation(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes);
  if (!extents.ok()) co_return extents.status();
  for (const client::AllocationExtent& extent : *extents) {
    for (uint64_t count = extent.length / kBlockBytes; count > 0; --count, ++blocks.begin) {
      if (extent.is_zero) record_block(snapshot, target, blocks.begin, {});
    }
  }
  co_return absl::OkStatus();
}

Task<Status> SnapshotWorkload::query_changes(client::Snapshot& snapshot, const Target& target, BlockRange blocks) {
  if (snapshot.list_earlier_snapshots().empty()) co_return absl::OkStatus();
  const client::SnapshotName& base = draw_element(random_, snapshot.list_earlier_snapshots());
  const auto extents =
      co_await snapshot.get_changes(base.snapshot_id, blocks.begin * kBlockBytes, blocks.size() * kBlockBytes);
  const auto is_deleted_base = [&](const Target& other) {
    return other.workload == target.workload && other.name == base.name && other.may_be_deleted;
  };
  if (!extents.ok() && context_.clones != nullptr && context_.clones->may_have_deleted(base.name))
    co_return absl::OkStatus();
  if (!extents.ok()) co_return std::ranges::any_of(targets_, is_deleted_base) ? absl::OkStatus() : extents.status();
  FEDPOOL_COVER("snapshot.changes_listed");
  for (const client::ChangeExtent& extent : *extents) {
    for (uint64_t count = extent.length / kBlockBytes; count > 0; --count, ++blocks.begin) {
      if (extent.is_changed) continue;
      unchanged_blocks_.insert(
          {base.snapshot_id, snapshot.get_snapshot_id(), {target.workload->get_volume().get_name(), blocks.begin}});
    }
  }
  co_return absl::OkStatus();
}

void SnapshotWorkload::record_block(const client::Snapshot& snapshot, const Target& target, uint64_t block,
                                    const BlockValues& values) {
  const std::string& volume_name = target.workload->get_volume().get_name();
  const auto [known, is_new] = images_.at(snapshot.get_snapshot_id()).blocks.try_emplace({volume_name, block}, values);
  if (is_new) log_debug("{}@{} has block={}: {}", volume_name, target.name, block, fmt::join(values, " "));
  FEDPOOL_CHECK(known->second == values, "changed snapshot: {}@{} had {} in block={}, and now has {}", volume_name,
                target.name, fmt::join(known->second, " "), block, fmt::join(values, " "));
}

void SnapshotWorkload::check_unchanged_blocks() const {
  for (const auto& [base_id, snapshot_id, block] : unchanged_blocks_) {
    if (!images_.contains(base_id)) continue;
    const auto& base = images_.at(base_id).blocks;
    const auto& later = images_.at(snapshot_id).blocks;
    FEDPOOL_CHECK(!base.contains(block) || !later.contains(block) || base.at(block) == later.at(block),
                  "unlisted change: block={} of {} differs between snapshot_id={} and snapshot_id={}", block.second,
                  block.first, base_id, snapshot_id);
  }
}

// The instant of a snapshot follows the start of each write that it contains. A read at that instant must have every
// write that had been acknowledged by then, in every volume, which is crash consistency.
void SnapshotWorkload::record_images() {
  check_unchanged_blocks();
  std::map<std::string, CheckedVolume*> volumes;
  for (Workload* workload : workloads_) volumes[workload->get_volume().get_name()] = &workload->get_volume();
  for (const auto& [snapshot_id, image] : images_) {
    TimePoint start_time = image.start_time;
    for (const auto& [block, values] : image.blocks) {
      for (const uint64_t value : values)
        start_time = std::max(start_time, volumes.at(block.first)->get_start_time(value));
    }
    FEDPOOL_CHECK(start_time <= image.end_time, "not linearizable: snapshot_id={} has a write from after its creation",
                  snapshot_id);
    for (const auto& [block, values] : image.blocks) {
      volumes.at(block.first)
          ->add_operation({.first_sector = block.second * kSectorsPerBlock,
                           .values = {values.begin(), values.end()},
                           .start_time = start_time.time_since_epoch().count(),
                           .end_time = image.end_time.time_since_epoch().count(),
                           .client = fmt::format("snapshot_id={}", snapshot_id)});
    }
  }
}

Task<Status> SnapshotWorkload::open_and_read(SimulatedGateway& gateway, const Target& target, BlockRange blocks) {
  const auto snapshot = co_await open_snapshot(gateway, target);
  if (!snapshot.ok()) co_return snapshot.status();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await read_blocks(**snapshot, target, blocks));
  co_return blocks.size() > 1 ? co_await query_changes(**snapshot, target, blocks) : absl::OkStatus();
}

// As for a live block, but for each address that the read needs: the control block, and the snapshot's contents.
// Where the disks show that a clone's snapshot has inherited the block, those lie in its source.
bool must_serve_snapshot_block(RunContext& context, SimulatedGateway& gateway, const CheckedVolume& volume,
                               const std::string& snapshot_name, uint64_t block) {
  const PoolId pool_id = volume.get_pool_id();
  const proto::PoolLayout& pool = context.control_plane.get_layouts().at(pool_id);
  const proto::VolumeLayout layout = *std::ranges::find(pool.volumes(), volume.get_name(), &proto::VolumeLayout::name);
  CopyCountMonitor::BlockAddress address{pool_id, volume.map_block(block).shard_index, VolumeId{layout.volume_id()},
                                         replication::kControlBlockIndex};
  const auto must_serve_address = [&](Version first_skipped) {
    return must_serve_reads(context, gateway, pool_id, address.shard_index,
                            list_servers_with_lost_block(context, gateway, address, first_skipped));
  };
  if (!must_serve_address(kMaxVersion)) return false;
  const auto record = std::ranges::find(layout.snapshots(), snapshot_name, &proto::VolumeSnapshot::name);
  const auto control = replication::ControlBlock::decode(read_newest_copy(context, gateway, address).data);
  if (record == layout.snapshots().end() || !control.ok()) return true;
  const std::span<const replication::Cut> cuts = control->list_read_cuts(record->snapshot_id());
  const uint64_t live_index = volume.map_block(block).blocks.begin;
  using enum replication::EntryKind;
  const auto read_kind = [&](Version first_skipped) {
    return replication::get_entry_kind(read_newest_copy(context, gateway, address, first_skipped).extent);
  };
  const auto must_serve_source = [&] {
    return context.clones == nullptr || context.clones->must_serve_source_block(gateway, volume, block);
  };
  for (const replication::Cut& cut : cuts) {
    address.block = cut.slot * control->get_slot_blocks() + live_index;
    if (const replication::EntryKind kind = read_kind(kMaxVersion); kind != kHole)
      return must_serve_address(kMaxVersion) && (kind != kInherited || must_serve_source());
  }
  address.block = live_index;
  return cuts.empty() || (must_serve_address(cuts.front().version) &&
                          (read_kind(cuts.front().version) != kHole || must_serve_source()));
}

void SnapshotWorkload::check_required_read(SimulatedGateway& gateway, CheckedVolume& volume, uint64_t block) {
  std::vector<Target*> targets = list_remaining_targets();
  std::erase_if(targets, [&](const Target* target) {
    return &target->workload->get_volume() != &volume || target->confirmation_time == TimePoint::max();
  });
  if (targets.empty()) return;
  const Target& target = *draw_element(random_, targets);
  const Status status = context_.cluster.run_task(open_and_read(gateway, target, {block, block + 1}));
  FEDPOOL_COVER("snapshot.majority_read");
  if (status.ok() || target.may_be_deleted || is_accepted_loss(target, status, {block, block + 1}) ||
      !must_serve_snapshot_block(context_, gateway, volume, target.name, block))
    return;
  log_cluster_state(context_);
  FEDPOOL_CHECK(status.ok(), "liveness: unreadable snapshot with a majority: {} block={}: {}", target.name, block,
                status.ToString());
}

void SnapshotWorkload::read_remaining_snapshots() {
  SimulatedGateway& gateway = context_.choose_gateway();
  for (const Target* target : list_remaining_targets()) {
    const BlockRange blocks{0, target->workload->get_volume().get_block_count()};
    Status status = context_.cluster.run_task(open_and_read(gateway, *target, blocks));
    if (absl::IsNotFound(status) && target->confirmation_time == TimePoint::max()) continue;
    if (is_accepted_loss(*target, status, blocks)) {
      FEDPOOL_COVER("exception.snapshot_given_up");
      FEDPOOL_CHECK(!absl::IsNotFound(status) || !context_.cluster.run_task(open_snapshot(gateway, *target)).ok(),
                    "wrong report: {} is ready, but a recovery has given up blocks of it", target->name);
      status = absl::OkStatus();
      for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
        const Status result = context_.cluster.run_task(open_and_read(gateway, *target, {block, block + 1}));
        if (!is_accepted_loss(*target, result, {block, block + 1})) status.Update(result);
      }
    }
    FEDPOOL_CHECK(status.ok(), "lost snapshot: {}@{} in a healthy pool: {}", target->workload->get_volume().get_name(),
                  target->name, status.ToString());
  }
}

void SnapshotWorkload::wait_for_cleanup() {
  const auto is_clean = [](const proto::VolumeLayout& volume) {
    return volume.cleaned_revision() >= volume.removal_revision();
  };
  const auto are_all_clean = [&] {
    return std::ranges::all_of(context_.control_plane.get_layouts().at(pool_id_).volumes(), is_clean);
  };
  context_.cluster.advance_time(1s);
  FEDPOOL_CHECK(context_.cluster.wait_until(are_all_clean, kCleanupTimeout, 100ms),
                "liveness: deleted snapshots are not freed in a healthy pool");
}

void SnapshotWorkload::check_empty_slots() {
  const auto count_slot_bytes = [&]() -> Task<uint64_t> {
    uint64_t byte_count = 0;
    const proto::PoolLayout layout = context_.control_plane.get_layouts().at(pool_id_);
    for (const proto::ShardConfig& config : layout.shards()) {
      for (const proto::ShardMember& replica : config.replicas()) {
        const SimulatedServer& server = context_.control_plane.get_server(replica.server());
        if (!server.is_serving()) continue;
        store::Store& store = server.get_instance()->get_store();
        for (const VolumeId volume_id : store.list_volumes(GrantId{replica.grant_id()})) {
          byte_count +=
              (co_await store.count_data_bytes({GrantId{replica.grant_id()}, volume_id},
                                               {replication::kMinSlotBlocks, replication::kControlBlockIndex}))
                  .value_or(0);
        }
      }
    }
    co_return byte_count;
  };
  // A standby may have stood in for a replica.
  const TimePoint deadline = context_.simulation.get_time() + 2 * kCleanupTimeout;
  while (const uint64_t byte_count = context_.cluster.run_task(count_slot_bytes())) {
    FEDPOOL_CHECK(context_.simulation.get_time() < deadline, "leaked entries: the slots have byte_count={}",
                  byte_count);
    context_.cluster.advance_time(5s);
  }
}

void SnapshotWorkload::check_final_contents() {
  operator_.cancel_all();
  const auto delete_snapshots = [&](double probability) {
    for (Target& target : targets_) {
      if (!random_.draw_bool(probability)) continue;
      // The manager may still be creating it.
      Status status;
      for (int attempt = 0; attempt < 10 && !(status = context_.cluster.run_task(delete_snapshot(target))).ok();
           ++attempt)
        context_.cluster.advance_time(5s);
      FEDPOOL_CHECK(status.ok(), "liveness: failed deletion of a snapshot in a healthy pool: {}", status.ToString());
    }
    wait_for_cleanup();
  };
  read_remaining_snapshots();
  delete_snapshots(0.5);
  read_remaining_snapshots();
  record_images();
  delete_snapshots(1);
}

}  // namespace fedpool::simulation
