#include "simulation/seeded/exclusive_workload.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/wire.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

constexpr const char* kVolumeName = "exclusive";
constexpr uint64_t kBlockCount = kSecondVolumeBytes / kBlockBytes;

}  // namespace

ExclusiveWorkload::ExclusiveWorkload(RunContext& context) : context_(context) {
  proto::VolumeSettings settings;
  settings.set_is_exclusive(true);
  SimulatedCluster& cluster = context.cluster;
  const Status status =
      cluster
          .run_task(cluster.get_admin().create_volume(pool_name_, kVolumeName, kSecondVolumeBytes, nullptr, settings))
          .status();
  FEDPOOL_CHECK(status.ok(), "liveness: failed creation of a volume in a healthy pool: {}", status.ToString());
  operator_.spawn(run_operator());
}

void ExclusiveWorkload::start_client(SimulatedGateway& gateway) { gateway.get_tasks().spawn(run_client(gateway)); }

Task<> ExclusiveWorkload::run_client(SimulatedGateway& gateway) {
  SimulatedProcess& process = gateway.get_process();
  const std::string name = process.get_name();
  while (true) {
    co_await sleep_for(process, draw_log_uniform(random_, 1ms, 2s));
    const auto volume = co_await gateway.get_catalog().open_volume({pool_name_, kVolumeName});
    if (!volume.ok()) continue;
    if (random_.draw_bool(0.3)) (co_await read_blocks(**volume)).IgnoreError();
    (*volume)->add_writer("");
    std::optional<uint64_t> previous_number;  // write_count_ at this connection's latest acknowledgment.
    for (uint64_t count = draw_between(random_, 1, 30); count > 0; --count) {
      const auto is_interleaved = [&](const auto& entry) {
        return previous_number && entry.first != name && entry.second > *previous_number;
      };
      const bool has_other_write = std::ranges::any_of(acknowledged_numbers_, is_interleaved);
      if ((co_await write_block(**volume, name)).ok()) {
        FEDPOOL_CHECK(!has_other_write, "interleaved writers: another host has written between two writes of {}", name);
        previous_number = write_count_;
      }
      co_await sleep_for(process, draw_log_uniform(random_, 1ms, 1s));
    }
    (*volume)->remove_writer("", /*has_finished=*/true);
  }
}

Task<Result<uint64_t>> ExclusiveWorkload::write_block(client::Volume& volume, std::string gateway_name) {
  const uint64_t number = ++write_count_;
  Buffer data = Buffer::allocate_zeroed(kBlockBytes);
  std::ranges::copy(get_object_bytes(number), data.data());
  const Status status = co_await volume.write(random_.draw_below(kBlockCount) * kBlockBytes, data, connection_);
  if (release_numbers_.contains(gateway_name) && number > release_numbers_.at(gateway_name)) {
    FEDPOOL_COVER("exclusive.late_write");
    FEDPOOL_CHECK(!status.ok(), "late write: number={} of the released {} is acknowledged", number, gateway_name);
    late_numbers_.insert(number);
    check_late_writes();
  }
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  co_return acknowledged_numbers_[gateway_name] = number;
}

Task<Status> ExclusiveWorkload::read_blocks(client::Volume& volume) {
  const Result<Buffer> data = co_await volume.read(0, kSecondVolumeBytes);
  FEDPOOL_CO_RETURN_IF_ERROR(data.status());
  for (uint64_t offset = 0; offset < data->size(); offset += kBlockBytes)
    read_numbers_.insert(replication::decode_object<uint64_t>(data->get_slice(offset, kBlockBytes)));
  check_late_writes();
  co_return absl::OkStatus();
}

void ExclusiveWorkload::check_late_writes() const {
  for (const uint64_t number : late_numbers_)
    FEDPOOL_CHECK(!read_numbers_.contains(number), "late write: number={} of a released gateway was read", number);
}

Task<> ExclusiveWorkload::run_operator() {
  admin::AdminClient& admin = context_.cluster.get_admin();
  while (true) {
    co_await sleep_for(context_.simulation, draw_log_uniform(random_, 100ms, 10s));
    (co_await release_holder()).IgnoreError();
    co_await sleep_for(context_.simulation, draw_log_uniform(random_, 100ms, 10s));
    const Result<admin::VolumeInfo> volume = co_await admin.get_volume(pool_name_, kVolumeName);
    if (!volume.ok()) continue;
    for (const std::string& name : volume->exclusive->released_gateways())
      (co_await cancel_release(name)).IgnoreError();
  }
}

Task<Status> ExclusiveWorkload::release_holder() {
  admin::AdminClient& admin = context_.cluster.get_admin();
  const Result<admin::VolumeInfo> volume = co_await admin.get_volume(pool_name_, kVolumeName);
  if (!volume.ok() || volume->exclusive->holder().empty()) co_return volume.status();
  const std::string& name = volume->exclusive->holder();
  const Status status = co_await admin.release_volume(pool_name_, kVolumeName, name);
  log_info("release the exclusive volume from {}: {}", name, status.ToString());
  if (status.ok()) release_numbers_.emplace(name, write_count_);
  co_return status;
}

Task<Status> ExclusiveWorkload::cancel_release(std::string gateway_name) {
  release_numbers_.erase(gateway_name);
  log_info("cancel the release from {}", gateway_name);
  return context_.cluster.get_admin().release_volume(pool_name_, kVolumeName, gateway_name, /*is_cancelled=*/true);
}

void ExclusiveWorkload::check_final_contents() {
  SimulatedCluster& cluster = context_.cluster;
  SimulatedGateway& gateway = cluster.add_gateway();
  const Status status = cluster.run_task([&]() -> Task<Status> {
    const Result<client::Volume*> volume = co_await gateway.open_volume(pool_name_, kVolumeName);
    FEDPOOL_CO_RETURN_IF_ERROR(volume.status());
    FEDPOOL_CO_RETURN_IF_ERROR(co_await release_holder());
    FEDPOOL_CO_RETURN_IF_ERROR(co_await read_blocks(**volume));
    co_return (co_await write_block(**volume, gateway.get_process().get_name())).status();
  });
  FEDPOOL_CHECK(status.ok(), "liveness: failed takeover of an exclusive volume in a healthy pool: {}",
                status.ToString());
}

}  // namespace fedpool::simulation
