#include "simulation/seeded/guest_workload.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kMaxRoundCount = 60;

VhostEndpoint draw_endpoint(RunContext& context) {
  SimulatedGateway& gateway = draw_element(context.random, context.cluster.get_gateways());
  return {gateway.get_address(FrontEnd::kVhostUser), &gateway.get_vhost_guests()};
}

}  // namespace

void GuestWorkload::start_guests(std::list<Workload>& shared_workloads) {
  guests_.spawn(run_guest(sole_workload_));
  for (Workload& workload : shared_workloads) {
    for (size_t count = draw_between(context_.random, 1, 2); count > 0; --count) guests_.spawn(run_guest(workload));
  }
}

Task<> GuestWorkload::run_guest(Workload& workload) {
  Random& random = context_.random;
  CheckedVolume& volume = workload.get_volume();
  SimulatedProcess& process = context_.simulation.add_process(fmt::format("client-{}", context_.client_count++));
  const double migration_probability = draw_value(random, {0.0, 0.1, 0.5});
  VhostClientOptions options{.name = {context_.pools.at(volume.get_pool_id()).name, volume.get_name()},
                             .resends_writes = true,
                             .reconnects_source = random.draw_bool(0.5)};
  for (const uint64_t block : volume.list_first_blocks_of_shards())
    options.shard_indices.push_back(volume.map_block(block).shard_index);
  options.choose_destination = [&] {
    return random.draw_bool(migration_probability) ? std::optional(draw_endpoint(context_)) : std::nullopt;
  };
  // The source of a migration is another client, which has the same requests.
  const bool is_sole_writer =
      &workload == &sole_workload_ && (migration_probability == 0 || !options.reconnects_source);

  const TimePoint open_time = context_.simulation.get_time();
  Result<std::unique_ptr<FrontEndConnection>> connection;
  while (!connection.ok()) {
    co_await sleep_for(context_.simulation, draw_log_uniform(random, 1ms, 300ms));
    const VhostEndpoint endpoint = draw_endpoint(context_);
    options.address = endpoint.address;
    connection = co_await connect_vhost(process, *endpoint.guests, options);
  }
  ConnectionRecord& record = volume.add_connection({.gateway_name = process.get_name(),
                                                    .open_time = open_time,
                                                    .gateway_activity = std::make_shared<PeerActivity>()});
  const absl::Cleanup record_close = [&] { record.close_time = context_.simulation.get_time(); };

  Condition request_finished(context_.simulation);
  const auto run_request = [&](TenantRequest request) -> Task<> {
    const Status status = co_await volume.run_request(**connection, record, request);
    // A part of a block must be read first, which fails if the block is lost.
    const bool has_whole_blocks = (request.first_sector | request.sector_count) % kSectorsPerBlock == 0;
    if (request.is_write() && !status.ok()) FEDPOOL_COVER("guest.failed_write");
    FEDPOOL_CHECK(status.ok() || !is_sole_writer || !request.is_write() || !has_whole_blocks,
                  "sole writer: the write of first_sector={} by {} has failed", request.first_sector,
                  process.get_name());
    request_finished.notify_all();
  };
  TaskScope requests;
  for (size_t round = 0; round < kMaxRoundCount; ++round) {
    co_await context_.fault_changed.wait_for(
        draw_log_uniform(random, 100us, context_.scenario.fault_phase_duration / 10 + 1ms));
    for (size_t count = draw_between(random, 1, 6); count > 0; --count)
      requests.spawn(run_request(workload.draw_request(random.draw_bool(0.7))));
    if (random.draw_bool(0.6)) {
      co_await sleep_for(context_.simulation, draw_log_uniform(random, 10us, 5ms));
      (*connection)->shut_down_sending();  // The device ends as in a crash, and the guest connects again.
      workload.start_burst(draw_element(random, context_.cluster.get_gateways()), draw_between(random, 2, 10), 0.5);
    }
    while (!requests.is_empty()) {
      if (!co_await request_finished.wait_for(draw_log_uniform(random, 10ms, 10s))) (*connection)->shut_down_sending();
    }
    co_await sleep_for(context_.simulation, 1us);
  }
}

}  // namespace fedpool::simulation
