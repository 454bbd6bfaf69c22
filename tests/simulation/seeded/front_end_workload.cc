#include "simulation/seeded/front_end_workload.h"

#include "simulation/seeded/front_end_client.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

using Type = TenantRequest::Type;
using Requests = std::vector<TenantRequest>;

constexpr size_t kMaxConnectionsPerClient = 24;
constexpr Duration kHealthyTimeout = 60s;
// As in `fedpool gateway run`.
constexpr Duration kShutdownTimeout = 5s;

// Small limits make the server split requests, and stop reading from a connection.
nbd::ServerOptions draw_server_options(Random& random) {
  return {.memory_limit_bytes = draw_value(random, {kGiB, kGiB, 256 * kKiB, 32 * kKiB}),
          .max_in_flight_requests = draw_value<size_t>(random, {16384, 16384, 4, 1})};
}

void issue_credential(RunContext& context, PoolId pool_id) {
  const Result<proto::PoolCredential> credential =
      context.cluster.run_task(context.cluster.get_admin().issue_credential(context.pools.at(pool_id).name, "host"));
  FEDPOOL_CHECK(credential.ok(), "liveness: no credential for a healthy pool: {}", credential.status().ToString());
  context.credentials[pool_id] = *credential;
}

// virtio-blk addresses whole sectors.
FrontEnd draw_front_end(RunContext& context) {
  while (true) {
    const FrontEnd front_end = draw_element(context.random, kFrontEnds);
    if (front_end != FrontEnd::kVhostUser || context.codec.has_aligned_sectors()) return front_end;
  }
}

Ending draw_ending(Random& random) {
  using enum Ending;
  return draw_value(random, {kClose, kKill, kDisconnectAndClose, kDisconnectAndClose, kDisconnectAndWait});
}

// Returns `previous` in half of the cases.
SimulatedGateway& draw_next_gateway(RunContext& context, SimulatedGateway& previous) {
  return context.random.draw_bool(0.5) ? previous : draw_element(context.random, context.cluster.get_gateways());
}

// A client that has reconnected either resends its unanswered writes with new data, or reads their outcome.
void revisit_blocks(FrontEndClient& client, Requests writes, bool overwrites) {
  for (TenantRequest& request : writes) {
    request.type = overwrites ? Type::kWrite : Type::kRead;
    client.start_request(request);
  }
}

// Delays the writes of a connection, or the news of its close. Each obstacle starts and ends by itself.
void start_obstacles(const Fault& fault, const SimulatedProcess& client, TaskScope& obstacles) {
  RunContext& context = fault.context;
  SimulatedProcess& gateway = fault.gateway.get_process();
  const auto draw_start = [&context] {
    return sleep_for(context.simulation, draw_log_uniform(context.random, 1us, 3ms));
  };
  const auto draw_end = [&context, duration = fault.duration] {
    return sleep_for(context.simulation, duration * draw_value(context.random, {1, 2, 4, 4}) / 4);
  };
  const auto cut_links = [&context, &gateway, draw_start, draw_end](ProcessList peers) -> Task<> {
    co_await draw_start();
    const PartitionId partition_id = context.cluster.get_network().partition({&gateway}, peers);
    co_await draw_end();
    context.cluster.get_network().heal(partition_id);
  };
  if (context.random.draw_bool(0.5)) obstacles.spawn([cut_links, &client] { return cut_links({&client}); });
  if (context.random.draw_bool(0.5)) {
    ProcessList servers;
    const double probability = draw_value(context.random, {0.5, 1.0});
    for (const SimulatedServer& server : context.cluster.get_servers()) {
      if (context.random.draw_bool(probability)) servers.push_back(&server.get_process());
    }
    obstacles.spawn([cut_links, servers] { return cut_links(servers); });
  }
  if (context.random.draw_bool(0.3)) {
    obstacles.spawn([&gateway, draw_start, draw_end]() -> Task<> {
      co_await draw_start();
      gateway.pause();
      co_await draw_end();
      gateway.resume();
    });
  }
}

// A client ends its connection with delayed writes, and a client on another host continues on their blocks.
Task<> fail_over_client(Fault fault) {
  RunContext& context = fault.context;
  Random& random = context.random;
  FrontEndClient first(context, fault.workload.get_volume());
  FrontEndClient second(context, fault.workload.get_volume());
  if (!(co_await first.connect(fault.gateway, draw_front_end(context), fault.duration + 1s)).ok()) co_return;
  Requests writes(draw_between(random, 1, 6));
  for (TenantRequest& write : writes) write = fault.workload.draw_request(/*is_write=*/true);
  if (random.draw_bool(0.7)) {
    revisit_blocks(first, writes, random.draw_bool(0.5));
    (co_await first.wait_for_replies(1s)).IgnoreError();
  }

  TaskScope obstacles;
  start_obstacles(fault, first.get_process(), obstacles);
  for (const TenantRequest& write : writes) {
    co_await sleep_for(context.simulation, draw_log_uniform(random, 1us, 1ms));
    first.start_request(write);
  }
  co_await sleep_for(context.simulation, draw_log_uniform(random, 1us, draw_value<Duration>(random, {5ms, 3s})));
  writes = co_await first.end_connection(draw_ending(random));

  if (random.draw_bool(0.2)) co_await sleep_for(context.simulation, fault.duration * 3 / 4);
  const Status status =
      co_await second.connect(draw_next_gateway(context, fault.gateway), draw_front_end(context), fault.duration + 1s);
  if (status.ok()) revisit_blocks(second, writes, random.draw_bool(0.5));
  while (!obstacles.is_empty()) co_await sleep_for(context.simulation, fault.duration / 8);
  if (!status.ok()) co_return;
  // The second delay exceeds the longest retransmission delay.
  for (const Duration delay : {draw_log_uniform(random, 100us, 100ms), draw_log_uniform(random, 100ms, 4s)}) {
    (co_await second.wait_for_replies(1s)).IgnoreError();
    co_await sleep_for(context.simulation, delay);
    revisit_blocks(second, writes, /*overwrites=*/false);
  }
  (co_await second.wait_for_replies(1s)).IgnoreError();
}

Task<> shut_down_gateway(Fault fault) {
  SimulatedGateway& gateway = fault.gateway;
  gateway.shut_down_front_ends(kShutdownTimeout);
  const TimePoint deadline = fault.context.simulation.get_time() + 2 * kShutdownTimeout;
  while (gateway.get_connection_count() > 0 && fault.context.simulation.get_time() < deadline) {
    co_await sleep_for(fault.context.simulation, 10ms);
  }
  gateway.crash();
  co_await fault.wait_for_end();
  restart_gateway(gateway);
}

Task<Status> use_healthy_volume(FrontEndClient& client, SimulatedGateway& gateway, FrontEnd front_end,
                                BlockRange blocks) {
  const Requests writes = {TenantRequest::cover_blocks(Type::kWrite, blocks)};
  FEDPOOL_CO_RETURN_IF_ERROR(co_await client.connect(gateway, front_end, kHealthyTimeout));
  revisit_blocks(client, writes, /*overwrites=*/true);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await client.wait_for_replies(kHealthyTimeout));
  // The gateway then finds the write, the disconnect request and the close together.
  gateway.get_process().pause();
  revisit_blocks(client, writes, /*overwrites=*/true);
  // TCP may discard the requests of a closed socket.
  if (front_end == FrontEnd::kNbdUnix) client.require_completion();
  co_await client.end_connection(Ending::kDisconnectAndClose);
  co_await sleep_for(gateway.get_process().get_simulation(), 100ms);
  gateway.get_process().resume();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await client.connect(gateway, front_end, kHealthyTimeout));
  revisit_blocks(client, writes, /*overwrites=*/false);
  co_return co_await client.wait_for_replies(kHealthyTimeout);
}

}  // namespace

void start_front_ends(RunContext& context) {
  for (SimulatedGateway& gateway : context.cluster.get_gateways()) {
    gateway.start_front_ends(draw_server_options(context.random));
  }
  for (const auto& [pool_id, pool] : context.pools) issue_credential(context, pool_id);
}

Task<> run_front_end_client(RunContext& context, Workload& workload) {
  Random& random = context.random;
  FrontEndClient client(context, workload.get_volume());
  SimulatedGateway* gateway = &draw_element(random, context.cluster.get_gateways());
  const Duration timeout = draw_value<Duration>(random, {20ms, 1s, 1s, 60s});
  const double write_probability = draw_value(random, {0.3, 0.8});
  const Duration max_idle_duration = context.scenario.fault_phase_duration / 10 + 1ms;
  Requests unanswered_writes;
  for (size_t count = 0; count < kMaxConnectionsPerClient; ++count) {
    while (!(co_await client.connect(*gateway, draw_front_end(context), timeout + 1s)).ok()) {
      co_await sleep_for(context.simulation, draw_log_uniform(random, 100ms, 3s));
      gateway = &draw_next_gateway(context, *gateway);
    }
    revisit_blocks(client, unanswered_writes, random.draw_bool(0.5));
    for (size_t round = draw_between(random, 1, 4); round > 0; --round) {
      if (!(co_await client.wait_for_replies(timeout)).ok()) break;
      co_await context.fault_changed.wait_for(draw_log_uniform(random, 10us, max_idle_duration));
      client.get_process().resume();
      for (size_t request_count = draw_between(random, 1, 6); request_count > 0; --request_count) {
        client.start_request(workload.draw_request(random.draw_bool(write_probability)));
      }
      co_await sleep_for(context.simulation, draw_log_uniform(random, 1us, 3ms));
      if (!random.draw_bool(0.1)) continue;
      client.get_process().pause();
      co_await sleep_for(context.simulation, draw_log_uniform(random, 1ms, context.scenario.max_fault_duration));
      if (round > 1) client.get_process().resume();
    }
    unanswered_writes = co_await client.end_connection(draw_ending(random));
    gateway = &draw_next_gateway(context, *gateway);
  }
}

std::vector<FaultKind> list_front_end_faults() {
  return {{"client_failover", FaultScope::kGateway, fail_over_client, 5},
          {"gateway_shutdown", FaultScope::kGateway, shut_down_gateway}};
}

void check_front_ends(RunContext& context, Workload& workload) {
  SimulatedGateway& gateway = context.choose_gateway();
  if (!gateway.has_front_ends()) gateway.start_front_ends({});
  for (const FrontEnd front_end : kFrontEnds) {
    FrontEndClient client(context, workload.get_volume());
    const Status status =
        context.cluster.run_task(use_healthy_volume(client, gateway, front_end, workload.get_hot_ranges().front()));
    FEDPOOL_CHECK(status.ok(), "liveness: {} does not serve a healthy pool: {}", gateway.get_address(front_end),
                  status.ToString());
  }
  for (const SimulatedGateway& other : context.cluster.get_gateways()) {
    FEDPOOL_CHECK(context.cluster.wait_until([&] { return other.get_connection_count() == 0; }, kHealthyTimeout, 10ms),
                  "liveness: {} keeps a connection that its client has closed", other.get_process().get_name());
  }
}

}  // namespace fedpool::simulation
