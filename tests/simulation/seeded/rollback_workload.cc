#include "simulation/seeded/rollback_workload.h"

#include <fmt/core.h>

#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/volume_layout.h"
#include "runtime/timeout.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

using Type = TenantRequest::Type;

constexpr Duration kRollbackTimeout = 5min;
constexpr size_t kMaxSnapshotCount = 5;

}  // namespace

RollbackWorkload::RollbackWorkload(RunContext& context, PoolId pool_id) : context_(context), pool_id_(pool_id) {
  SimulatedGateway& gateway = context_.cluster.get_gateways().front();
  for (size_t count = draw_between(random_, 0, 20); count > 0; --count) {
    context_.cluster.advance_time(1us);
    context_.cluster.run_task(volume_.run_request(gateway, draw_request())).IgnoreError();
  }
  context_.cluster.run_task(create_snapshot(context_.cluster.get_admin()));
  recorder_.spawn(record_rollbacks());
  operator_.spawn(run_operator());
}

const proto::VolumeLayout& RollbackWorkload::get_layout() const {
  const auto& volumes = context_.control_plane.get_layouts().at(pool_id_).volumes();
  return *std::ranges::find(volumes, kVolumeName, &proto::VolumeLayout::name);
}

bool RollbackWorkload::has_snapshot(const Image& image) const {
  return std::ranges::any_of(get_layout().snapshots(), [&](const proto::VolumeSnapshot& record) {
    return record.name() == image.name.snapshot_name && record.state() == proto::VolumeSnapshot::READY;
  });
}

TenantRequest RollbackWorkload::draw_request() {
  // Near the stripe boundaries.
  const uint64_t center = 16 * draw_between(random_, 1, volume_.get_block_count() / 16 - 1);
  const BlockRange blocks{center - random_.draw_below(3), center + draw_value(random_, {1, 1, 2, 16})};
  TenantRequest request =
      TenantRequest::cover_blocks(draw_value(random_, {Type::kRead, Type::kRead, Type::kRead, Type::kGetAllocation,
                                                       Type::kWrite, Type::kWrite, Type::kWrite, Type::kWriteZeroes}),
                                  blocks);
  if (random_.draw_bool(0.1)) request.sector_count -= random_.draw_below(kSectorsPerBlock);
  return request;
}

void RollbackWorkload::start_tenants(SimulatedGateway& gateway) {
  for (int count = 0; count < 2; ++count) gateway.get_tasks().spawn(run_tenant(gateway));
  gateway.get_tasks().spawn(run_reader(gateway));
}

Task<> RollbackWorkload::run_tenant(SimulatedGateway& gateway) {
  while (remaining_request_count_ > 0) {
    co_await burst_started_.wait_for(random_.add_jitter(4 * context_.scenario.max_idle_interval));
    for (size_t count = draw_between(random_, 0, 6); count > 0 && remaining_request_count_ > 0; --count) {
      --remaining_request_count_;
      co_await sleep_for(gateway.get_process(), draw_log_uniform(random_, 10us, 20ms));
      (co_await volume_.run_request(gateway, draw_request())).IgnoreError();
    }
  }
}

Task<> RollbackWorkload::run_reader(SimulatedGateway& gateway) {
  while (true) {
    co_await sleep_for(gateway.get_process(), 1ms);
    // The operator appends images meanwhile.
    for (const size_t index : std::views::iota(size_t{0}, images_.size())) {
      if (images_[index].values.empty() && has_snapshot(images_[index]))
        (co_await read_image(gateway, images_[index])).IgnoreError();
    }
    co_await burst_started_.wait();
  }
}

Task<Status> RollbackWorkload::read_image(SimulatedGateway& gateway, Image& image) {
  const auto snapshot =
      co_await gateway.get_catalog().open_snapshot({pool_name_, kVolumeName}, image.name.snapshot_name);
  if (!snapshot.ok()) co_return snapshot.status();
  const Result<Buffer> data = co_await (*snapshot)->read(0, volume_.get_block_count() * kBlockBytes);
  if (!data.ok()) co_return data.status();
  std::vector<uint64_t> values(volume_.get_block_count() * kSectorsPerBlock);
  FEDPOOL_CHECK(context_.codec.decode_sectors(0, *data, values), "malformed data: {} has bytes that no request wrote",
                image.name.snapshot_name);
  if (image.values.empty()) {
    image.values = values;
    volume_.add_operation({.values = values,
                           .start_time = image.start_time.time_since_epoch().count(),
                           .end_time = image.end_time.time_since_epoch().count(),
                           .client = image.name.snapshot_name});
  }
  FEDPOOL_CHECK(image.values == values, "changed snapshot: {}", image.name.to_string());
  co_return absl::OkStatus();
}

Task<> RollbackWorkload::create_snapshot(admin::AdminClient& admin) {
  const ExportName name{pool_name_, kVolumeName, "", fmt::format("image-{}", ++snapshot_count_)};
  const TimePoint start_time = context_.simulation.get_time();
  const Status status = (co_await admin.create_snapshots({name}, /*is_expendable=*/false)).status();
  log_info("create {}: {}", name.to_string(), status.ToString());
  if (status.ok()) images_.push_back({name, start_time, context_.simulation.get_time()});
}

Task<> RollbackWorkload::run_operator() {
  // The cluster replaces its own client when the join addresses change.
  std::vector<Address> addresses;
  for (SimulatedServer* server : context_.list_servers()) addresses.push_back(server->get_options().listen_address);
  admin::AdminClient admin(context_.cluster.get_admin_process(), context_.cluster.get_admin_endpoint(), addresses);
  const Duration interval = context_.scenario.fault_phase_duration / draw_between(random_, 2, 20) + 100ms;
  for (size_t count = draw_between(random_, 1, 12); count > 0; --count) {
    co_await sleep_for(context_.simulation, random_.add_jitter(interval));
    burst_started_.notify_all();
    co_await sleep_for(context_.simulation, draw_log_uniform(random_, 1ms, 200ms));
    if (images_.empty() || (snapshot_count_ < kMaxSnapshotCount && random_.draw_bool(0.3))) {
      co_await create_snapshot(admin);
      continue;
    }
    const Image& image = draw_element(random_, images_);
    if (image.values.empty()) continue;
    const auto rollback =
        co_await admin.roll_back_volume(image.name, {.discards_newer = random_.draw_bool(0.2), .waits = false});
    log_info("roll back to {}: {}", image.name.to_string(), rollback.status().ToString());
  }
}

Task<> RollbackWorkload::record_rollbacks() {
  proto::VolumeRollback known;
  while (true) {
    co_await context_.control_plane.get_layout_condition().wait();
    const proto::VolumeRollback& rollback = get_layout().rollback();
    if (rollback.rollback_id() == known.rollback_id() && rollback.state() == known.state()) continue;
    known = rollback;
    log_info("rollback_id={} to {} is {}", known.rollback_id(), known.snapshot_name(),
             admin::format_rollback_state(known));
    burst_started_.notify_all();
    if (known.state() != proto::VolumeRollback::FINISHED) continue;
    FEDPOOL_COVER("rollback.finished");
    const Image& image =
        *std::ranges::find(images_, known.snapshot_name(), [](const Image& other) { return other.name.snapshot_name; });
    const int64_t time = context_.simulation.get_time().time_since_epoch().count();
    volume_.add_operation({.kind = HistoryOperation::Kind::kWrite,
                           .values = image.values,
                           .start_time = time,
                           .end_time = time,
                           .client = "rollback"});
  }
}

void RollbackWorkload::check_final_contents() {
  SimulatedCluster& cluster = context_.cluster;
  // A confirmed recovery expires the snapshots of a volume whose writes it gives up. Its rollback can only be aborted.
  const auto has_lost_target = [&] {
    return replication::is_in_progress(get_layout().rollback()) && context_.recovery_times.contains(pool_id_) &&
           !replication::has_unexpired_snapshot(get_layout());
  };
  // The manager may still be preparing the last request.
  cluster.advance_time(1min);
  const bool has_ended =
      cluster.wait_until([&] { return !replication::is_in_progress(get_layout().rollback()) || has_lost_target(); },
                         kRollbackTimeout, 100ms);
  if (!has_ended) log_cluster_state(context_);
  FEDPOOL_CHECK(has_ended, "liveness: unfinished rollback in a healthy pool");
  const auto check_status = [](const Status& status) {
    FEDPOOL_CHECK(status.ok(), "liveness: failed request after a rollback in a healthy pool: {}", status.ToString());
  };
  if (has_lost_target()) {
    const ExportName name{pool_name_, kVolumeName, "", get_layout().rollback().snapshot_name()};
    check_status(cluster.run_task(cluster.get_admin().roll_back_volume(name, {.aborts = true})).status());
  } else {
    cluster.advance_time(1s);
    SimulatedGateway& gateway = context_.choose_gateway();
    check_status(cluster.run_task(
        volume_.run_request(gateway, TenantRequest::cover_blocks(Type::kRead, {0, volume_.get_block_count()}))));
    for (Image& image : images_) {
      if (has_snapshot(image)) check_status(cluster.run_task(read_image(gateway, image)));
    }
  }
  recorder_.cancel_all();
  volume_.check_history();
  const proto::VolumeLayout layout = get_layout();
  for (const proto::VolumeSnapshot& record : layout.snapshots())
    check_status(cluster.run_task(cluster.get_admin().delete_snapshot({pool_name_, kVolumeName, "", record.name()})));
}

}  // namespace fedpool::simulation
