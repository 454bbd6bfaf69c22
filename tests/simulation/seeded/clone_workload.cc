#include "simulation/seeded/clone_workload.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/timeout.h"
#include "simulation/seeded/random_choices.h"
#include "simulation/seeded/snapshot_workload.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kFlattenTimeout = 10min;

Task<> attach_volume(SimulatedGateway& gateway, std::string pool_name, std::string volume_name) {
  const Result<client::Volume*> volume = co_await gateway.get_open_volume(pool_name, volume_name);
  if (!volume.ok()) co_return;
  (*volume)->add_connection();
  const absl::Cleanup detach_volume = [&] { (*volume)->remove_connection(); };
  co_await sleep_until(gateway.get_process(), TimePoint::max());
}

void check_setup(const Status& status) {
  FEDPOOL_CHECK(status.ok(), "liveness: failed cloning in a healthy pool: {}", status.ToString());
}

}  // namespace

CloneWorkload::CloneWorkload(RunContext& context, std::list<Workload>& workloads)
    : context_(context), pool_id_(workloads.back().get_volume().get_pool_id()) {
  std::vector<Workload*> sources{&workloads.back()};
  while (clones_.size() < context_.scenario.clone_count) {
    add_clone(workloads, *(random_.draw_bool(0.7) ? sources.back() : draw_element(random_, sources)));
    sources.push_back(&workloads.back());
  }
  operator_.spawn(run_operator());
}

void CloneWorkload::add_clone(std::list<Workload>& workloads, Workload& source) {
  SimulatedCluster& cluster = context_.cluster;
  SimulatedGateway& gateway = cluster.get_gateways().front();
  CheckedVolume& volume = source.get_volume();
  const auto run_request = [&](TenantRequest request) {
    cluster.advance_time(1us);
    check_setup(cluster.run_task(volume.run_request(gateway, request)));
  };
  for (size_t count = clones_.empty() ? 6 : 1; count > 0; --count) {
    const uint64_t begin = random_.draw_below(volume.get_block_count());
    run_request(TenantRequest::cover_blocks(TenantRequest::Type::kWrite,
                                            {begin, std::min(begin + 32, volume.get_block_count())}));
  }
  for (size_t count = draw_between(random_, 0, 12); count > 0; --count) run_request(source.draw_request(true));
  run_request(TenantRequest::cover_blocks(TenantRequest::Type::kRead, {0, volume.get_block_count()}));

  const std::string name = fmt::format("clone-{}", clones_.size());
  const ExportName snapshot_name{.pool_name = pool_name_, .volume_name = volume.get_name(), .snapshot_name = name};
  admin::AdminClient& admin = cluster.get_admin();
  check_setup(cluster.run_task(admin.create_snapshots({snapshot_name}, /*is_expendable=*/false)).status());
  const uint64_t size_bytes = random_.draw_bool(0.3) ? kMaxCloneBytes : volume.get_block_count() * kBlockBytes;
  // Only the last clone can be in another pool, because it cannot be a source before it is flattened.
  const bool is_foreign = context_.scenario.has_foreign_clone && clones_.size() + 1 == context_.scenario.clone_count;
  const PoolId pool_id = std::ranges::find_if(context_.pools, [&](const auto& entry) {
                           return (entry.first != pool_id_) == is_foreign;
                         })->first;
  check_setup(
      cluster.run_task(admin.clone_volume(snapshot_name, context_.pools.at(pool_id).name, name, size_bytes)).status());
  const auto is_listed = [&] {
    return std::ranges::count(context_.control_plane.get_layouts().at(pool_id).volumes(), name,
                              &proto::VolumeLayout::name) > 0;
  };
  check_setup(cluster.wait_until(is_listed, 1s, 0s) ? Status() : absl::NotFoundError("the layout lacks the clone"));
  CheckedVolume& clone = workloads.emplace_back(context_, pool_id, name).get_volume();
  clone.inherit_last_read(volume);
  clones_.push_back({&workloads.back(), &clone, &volume, snapshot_name, context_.pools.at(pool_id).name,
                     /*may_be_flattened=*/is_foreign, context_.simulation.get_time()});
}

void CloneWorkload::attach_clones(SimulatedGateway& gateway) {
  for (const Clone& clone : clones_) {
    if (random_.draw_bool(0.4))
      gateway.get_tasks().spawn(attach_volume(gateway, clone.pool_name, clone.volume->get_name()));
  }
}

std::vector<const CloneWorkload::Clone*> CloneWorkload::list_inheriting_clones(const CheckedVolume& volume,
                                                                               uint64_t block, TimePoint time) const {
  std::vector<const Clone*> clones;
  for (const Clone& clone : std::views::reverse(clones_)) {
    if (clone.volume != (clones.empty() ? &volume : clones.back()->source)) continue;
    // A recovery of the clone's own shard may have given up the earlier writes.
    const PoolId pool_id = clone.volume->get_pool_id();
    TimePoint kept_time;
    if (context_.recovery_times.contains(pool_id) &&
        context_.permitted_losses.contains({pool_id, clone.volume->map_block(block).shard_index}))
      kept_time = *context_.recovery_times.at(pool_id).rbegin();
    if (block >= clone.source->get_block_count() || clone.volume->has_acknowledged_write(block, kept_time, time) ||
        (kept_time <= clone.flattened_time && clone.flattened_time < time))
      break;
    clones.push_back(&clone);
    time = clone.snapshot_time;
  }
  return clones;
}

bool CloneWorkload::must_serve_source_block(SimulatedGateway& gateway, const CheckedVolume& volume,
                                            uint64_t block) const {
  const auto clone = std::ranges::find(clones_, &volume, &Clone::volume);
  return clone == clones_.end() || block >= clone->source->get_block_count() ||
         must_serve_snapshot_block(context_, gateway, *clone->source, clone->snapshot_name.snapshot_name, block);
}

bool CloneWorkload::may_lack_source(SimulatedGateway& gateway, const CheckedVolume& volume, uint64_t block,
                                    TimePoint time) const {
  return std::ranges::any_of(list_inheriting_clones(volume, block, time), [&](const Clone* clone) {
    return !must_serve_snapshot_block(context_, gateway, *clone->source, clone->snapshot_name.snapshot_name, block);
  });
}

bool CloneWorkload::is_block_given_up(const CheckedVolume& volume, uint64_t block, TimePoint time) const {
  return std::ranges::any_of(list_inheriting_clones(volume, block, time), [&](const Clone* clone) {
    return is_snapshot_block_given_up(context_, *clone->source, clone->snapshot_name.snapshot_name, block);
  });
}

bool CloneWorkload::has_given_up_block(const CheckedVolume& volume, BlockRange blocks, TimePoint time) const {
  return std::ranges::any_of(std::views::iota(blocks.begin, blocks.end),
                             [&](uint64_t block) { return is_block_given_up(volume, block, time); });
}

Status CloneWorkload::read_remaining_blocks(SimulatedGateway& gateway, CheckedVolume& volume, BlockRange blocks) {
  const auto read_blocks = [&](BlockRange range) {
    return context_.cluster.run_task(
        volume.run_request(gateway, TenantRequest::cover_blocks(TenantRequest::Type::kRead, range)));
  };
  const TimePoint start_time = context_.simulation.get_time();
  Status status = read_blocks(blocks);
  if (!absl::IsDataLoss(status) || !has_given_up_block(volume, blocks, start_time)) return status;
  FEDPOOL_COVER("exception.source_given_up");
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (!is_block_given_up(volume, block, start_time)) FEDPOOL_RETURN_IF_ERROR(read_blocks({block, block + 1}));
  }
  const auto is_reported = [&] {
    const proto::PoolStatus report = context_.cluster.get_pool_status(volume.get_pool_id());
    return report.manager().empty() || std::ranges::any_of(report.warnings(), [&](const std::string& warning) {
             return warning.find("fail to read") != std::string::npos &&
                    warning.find(volume.get_name()) != std::string::npos;
           });
  };
  // A clone in another pool is reported once its flattening has met the blocks.
  return context_.cluster.wait_until(is_reported, kFlattenTimeout, 1s) ? absl::OkStatus() : status;
}

bool CloneWorkload::may_have_deleted(const std::string& snapshot_name) const {
  return std::ranges::any_of(clones_, [&](const Clone& clone) {
    return clone.snapshot_name.snapshot_name == snapshot_name && clone.may_be_flattened;
  });
}

Task<> CloneWorkload::run_operator() {
  // The cluster replaces its own client when the join addresses change.
  std::vector<Address> addresses;
  for (SimulatedServer* server : context_.list_servers()) addresses.push_back(server->get_options().listen_address);
  admin::AdminClient admin(context_.cluster.get_admin_process(), context_.cluster.get_admin_endpoint(), addresses);
  const Duration interval = context_.scenario.fault_phase_duration / draw_between(random_, 2, 12) + 100ms;
  for (size_t count = draw_between(random_, 0, 12); count > 0; --count) {
    co_await context_.fault_changed.wait_for(random_.add_jitter(interval));
    co_await sleep_for(context_.simulation, draw_log_uniform(random_, 10us, 200ms));
    Clone& clone = draw_element(random_, clones_);
    if (!clone.may_be_flattened && random_.draw_bool(0.4)) {
      std::ignore = co_await run_with_timeout(context_.simulation, interval, flatten_clone(admin, clone));
    }
    (co_await delete_source(admin, clone)).IgnoreError();
  }
}

Task<Status> CloneWorkload::flatten_clone(admin::AdminClient& admin, Clone& clone) {
  clone.may_be_flattened = true;
  for (SimulatedGateway& gateway : context_.cluster.get_gateways())
    clone.workload->start_burst(gateway, draw_between(random_, 0, 80), 0.6);
  const Status status = co_await admin.flatten_volume(clone.pool_name, clone.volume->get_name(), /*waits=*/true);
  log_info("flatten {}: {}", clone.volume->get_name(), status.ToString());
  if (status.ok()) clone.flattened_time = std::min(clone.flattened_time, context_.simulation.get_time());
  co_return status;
}

Task<Status> CloneWorkload::delete_source(admin::AdminClient& admin, Clone& clone) {
  const Status status = co_await admin.delete_snapshot(clone.snapshot_name);
  log_info("delete {}: {}", clone.snapshot_name.to_string(), status.ToString());
  if (status.ok()) FEDPOOL_COVER("clone.source_deleted");
  FEDPOOL_CHECK(!status.ok() || clone.may_be_flattened || context_.recovery_times.contains(pool_id_),
                "lost source: {} was deleted before its clone was flattened", clone.snapshot_name.to_string());
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

bool CloneWorkload::remove_sources() {
  bool is_complete = true;
  operator_.cancel_all();
  SimulatedCluster& cluster = context_.cluster;
  admin::AdminClient& admin = cluster.get_admin();
  for (Clone& clone : std::views::reverse(clones_)) {
    const TimePoint start_time = context_.simulation.get_time();
    const Status status =
        cluster.run_task(run_with_timeout(context_.simulation, kFlattenTimeout, flatten_clone(admin, clone)))
            .value_or(absl::DeadlineExceededError("it has not ended"));
    FEDPOOL_CHECK(status.ok() || (absl::IsDataLoss(status) &&
                                  has_given_up_block(*clone.volume, {0, clone.volume->get_block_count()}, start_time)),
                  "liveness: failed flattening in a healthy pool: {}", status.ToString());
    is_complete &= status.ok();
    if (!status.ok()) continue;
    const Status deletion = cluster.run_task(delete_source(admin, clone));
    FEDPOOL_CHECK(deletion.ok() || !is_complete, "liveness: failed deletion of a source in a healthy pool: {}",
                  deletion.ToString());
  }
  return is_complete;
}

}  // namespace fedpool::simulation
