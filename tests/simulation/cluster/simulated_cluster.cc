#include "simulation/cluster/simulated_cluster.h"

#include <regex>

#include "admin/cluster_recovery.h"
#include "base/server_ref.h"
#include "client/server_task_runner.h"
#include "directory/cluster_record.h"
#include "replication/config_transitions.h"
#include "runtime/parallel.h"
#include "shaper/write_cost.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kMaxJoinAddresses = 16;
constexpr Duration kSetupTimeout = 120s;

std::string make_server_name(size_t server_index) { return fmt::format("server-{}", server_index); }
Address make_server_address(size_t server_index) { return make_server_name(server_index) + ":7000"; }

void check_setup_step(std::string_view step, const Status& status) {
  FEDPOOL_CHECK(status.ok(), "{} failed: {}", step, status.ToString());
}

}  // namespace

proto::PoolTarget PoolOptions::to_target() const {
  proto::PoolTarget target;
  target.set_capacity_bytes(capacity_bytes);
  target.set_iops(iops);
  target.set_p99_us(p99 / 1us);
  target.set_copies(copy_count);
  target.set_is_encrypted(is_encrypted);
  target.set_write_percent(write_percent);
  target.set_request_bytes(shaper::encode_request_bytes(request_bytes));
  return target;
}

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      simulation_(options_.seed),
      secret_("secret of a simulated cluster"),
      admin_process_(simulation_.add_process("admin")),
      admin_endpoint_(rpc::create_endpoint(admin_process_, {.secret = secret_, .uses_small_segments = true}).value()) {
  const size_t server_count = options_.rack_count * options_.servers_per_rack;
  while (join_addresses_.size() < std::min(server_count, kMaxJoinAddresses)) {
    join_addresses_.push_back(make_server_address(join_addresses_.size()));
  }
  admin_.emplace(admin_process_, *admin_endpoint_, join_addresses_);
  while (servers_.size() < server_count) add_server(fmt::format("rack-{}", servers_.size() % options_.rack_count));
  wait_for_servers([&](const membership::Membership& membership) {
    size_t up_count = 0;
    for (const proto::RackSummary& rack : membership.get_rack_summaries()) up_count += rack.up_count();
    return up_count == server_count;
  });
  run_task(run_in_parallel(admin_process_, options_.concurrent_init_count, options_.concurrent_init_count,
                           [this](size_t /*index*/) { return initialize_cluster(); }));
  wait_for_servers([](const auto& membership) { return membership.get_cluster_record().cluster_id() != 0; });
  while (gateways_.size() < options_.gateway_count) add_gateway();
}

Task<> SimulatedCluster::initialize_cluster() {
  const Result<directory::InitResult> initialization = co_await admin_->initialize_cluster();
  check_setup_step("cluster initialization", initialization.status());
  const consensus::GroupId previous_id =
      std::exchange(directory_group_id_, consensus::GroupId{initialization->cluster.cluster_id()});
  FEDPOOL_CHECK(previous_id == consensus::GroupId{} || previous_id == directory_group_id_,
                "two clusters: concurrent initializations disagree");
}

void SimulatedCluster::wait_for_servers(absl::FunctionRef<bool(const membership::Membership&)> is_ready) {
  for (const SimulatedServer& server : servers_) {
    const auto is_server_ready = [&] {
      check_setup_step("server start", server.get_exit_status());
      return server.is_serving() && is_ready(server.get_instance()->get_membership());
    };
    FEDPOOL_CHECK(wait_until(is_server_ready, kSetupTimeout), "gossip did not converge on {}", server.get_name());
  }
}

void SimulatedCluster::retire_server(SimulatedServer& server) {
  server.crash();
  retired_servers_.insert(&server);
  refresh_join_addresses();
}

void SimulatedCluster::refresh_join_addresses() {
  join_addresses_.clear();
  bool has_serving_address = false;
  for (SimulatedServer& server : servers_) {
    const bool is_needed = join_addresses_.size() < kMaxJoinAddresses || (!has_serving_address && server.is_serving());
    if (!is_needed || retired_servers_.contains(&server)) continue;
    join_addresses_.push_back(server.get_options().listen_address);
    has_serving_address |= server.is_serving();
  }
  admin_.emplace(admin_process_, *admin_endpoint_, join_addresses_);
}

rpc::LinkOptions SimulatedCluster::get_link_options(const std::string& process_name, const std::string& rack) {
  std::shared_ptr<rpc::LinkIdleTimes>& idle_times = link_idle_times_by_rack_[rack];
  if (!idle_times) idle_times = std::make_shared<rpc::LinkIdleTimes>();
  rack_by_process_name_[process_name] = rack;
  return {options_.declared_link_bytes_per_second, idle_times, &simulation_, [this, rack](const Address& address) {
            const auto entry = rack_by_process_name_.find(address.substr(0, address.find(':')));
            return entry != rack_by_process_name_.end() && entry->second == rack;
          }};
}

SimulatedServer& SimulatedCluster::add_server(const std::string& rack) {
  constexpr size_t kFirstHostId = 1000;
  const size_t server_index = servers_.size();
  server::ServerOptions options{.name = make_server_name(server_index),
                                .rack = rack,
                                .host = options_.declared_link_bytes_per_second > 0 ? "host-of-" + rack : "",
                                .listen_address = make_server_address(server_index),
                                .join_addresses = join_addresses_,
                                .secret = secret_,
                                .link = get_link_options(make_server_name(server_index), rack),
                                .host_id = static_cast<uint32_t>(kFirstHostId + server_index),
                                .write_cost = options_.write_cost};
  options.factories.make_task_runner = client::make_server_task_runner;
  ServerHardware hardware = options_.hardware;
  if (options_.configure_server) options_.configure_server(server_index, options, hardware);
  SimulatedServer& server = servers_.emplace_back(simulation_, std::move(options), hardware);
  server_by_name_[server.get_name()] = &server;
  log_monitor_.attach_server(server);
  server.start();
  return server;
}

SimulatedGateway& SimulatedCluster::add_gateway() {
  const std::string name = fmt::format("gateway-{}", gateways_.size());
  gateways_
      .emplace_back(simulation_, name, secret_, join_addresses_,
                    get_link_options(name, fmt::format("rack-{}", gateways_.size())), keys_)
      .start();
  return gateways_.back();
}

std::vector<SimulatedServer*> SimulatedCluster::list_rack_servers(std::string_view rack) {
  std::vector<SimulatedServer*> rack_servers;
  for (SimulatedServer& server : servers_) {
    if (server.get_rack() == rack) rack_servers.push_back(&server);
  }
  return rack_servers;
}

PartitionId SimulatedCluster::isolate_rack(std::string_view rack) {
  ProcessList processes;
  for (const SimulatedServer* server : list_rack_servers(rack)) processes.push_back(&server->get_process());
  return get_network().isolate(processes);
}

Status SimulatedCluster::remove_all_identities(const std::string& server_name) {
  const Status status = run_task(admin_->remove_server(server_name));
  const std::string message = get_message(status);
  const std::regex id_pattern(R"(([0-9a-f]{16}) \(rack)");
  std::vector<std::string> ids(std::sregex_token_iterator(message.begin(), message.end(), id_pattern, 1), {});
  for (const SimulatedServer& server : servers_) {
    if (server.is_serving() && server.get_name() != server_name)
      std::erase(ids, format_server_id(server.get_instance()->get_ref()));
  }
  return ids.empty() ? status : run_task(admin_->remove_servers(ids));
}

Result<proto::RecoveryPlan> SimulatedCluster::plan_recovery(const std::string& pool_name) {
  return run_task(admin_->recover_cluster(pool_name));
}

Status SimulatedCluster::recover() {
  const Result<proto::RecoveryPlan> plan = plan_recovery();
  FEDPOOL_RETURN_IF_ERROR(plan.status());
  if (plan->plan_id() != 0) FEDPOOL_RETURN_IF_ERROR(confirm_recovery(*plan));
  FEDPOOL_RETURN_IF_ERROR(admin::check_blocked_recoveries(*plan));
  return plan->plan_id() != 0 ? absl::OkStatus() : absl::FailedPreconditionError("nothing to recover");
}

Status SimulatedCluster::confirm_recovery(const proto::RecoveryPlan& plan, const std::string& pool_name) {
  log_monitor_.permit_rebuild(consensus::GroupId{plan.directory().group_id()});
  for (const proto::PoolRecovery& pool : plan.pools())
    log_monitor_.permit_rebuild(consensus::GroupId{pool.group().group_id()});
  const Status status = run_task(admin_->recover_cluster(pool_name, plan.plan_id())).status();
  for (const SimulatedServer& server : servers_) {
    if (!server.is_serving()) continue;
    const proto::ClusterRecord& record = server.get_instance()->get_membership().get_cluster_record();
    directory_group_id_ = std::max(directory_group_id_, directory::get_directory_group_id(record));
  }
  return status;
}

PoolId SimulatedCluster::create_pool(const PoolOptions& options) {
  check_setup_step("pool creation", run_task(admin_->create_pool(options.name, options.to_target())).status());
  if (const uint64_t size_bytes = options.volume_bytes.value_or(options.capacity_bytes)) {
    check_setup_step("volume creation",
                     run_task(admin_->create_volume(options.name, kDefaultVolumeName, size_bytes)).status());
  }
  const Result<proto::PoolStatus> status = run_task(admin_->get_pool(options.name));
  check_setup_step("pool lookup", status.status());
  const PoolId pool_id{status->pool_id()};
  pool_names_[pool_id] = options.name;
  FEDPOOL_CHECK(wait_until([&] { return is_pool_converged(pool_id); }, kSetupTimeout),
                "new pool {} did not become healthy", options.name);
  return pool_id;
}

SimulatedServer* SimulatedCluster::find_server(const std::string& name) {
  const auto position = server_by_name_.find(name);
  return position == server_by_name_.end() ? nullptr : position->second;
}

SimulatedServer* SimulatedCluster::find_leader(consensus::GroupId group_id) {
  SimulatedServer* leader = nullptr;
  uint64_t highest_term = 0;
  for (SimulatedServer& server : servers_) {
    if (!server.is_serving()) continue;
    const consensus::Group* group = server.find_group(group_id);
    if (group == nullptr || !group->is_leader() || group->get_term() < highest_term) continue;
    leader = &server;
    highest_term = group->get_term();
  }
  return leader;
}

proto::PoolStatus SimulatedCluster::get_pool_status(PoolId pool_id) {
  const SimulatedServer* manager = find_manager(pool_id);
  if (manager == nullptr) return {};
  return manager->get_instance()->get_pool_status(pool_id).value_or(proto::PoolStatus());
}

proto::PoolLayout SimulatedCluster::get_pool_layout(PoolId pool_id) {
  proto::PoolLayout newest;
  for (const SimulatedServer& server : servers_) {
    if (server.get_instance() == nullptr) continue;
    std::optional<proto::PoolLayout> layout = server.get_instance()->get_pool_layout(pool_id);
    if (layout && layout->revision() > newest.revision()) newest = *std::move(layout);
  }
  return newest;
}

bool SimulatedCluster::is_pool_converged(PoolId pool_id) {
  const proto::PoolStatus status = get_pool_status(pool_id);
  if (status.state() != proto::POOL_STATE_HEALTHY || status.move_count() != 0) return false;
  const proto::PoolLayout layout = get_pool_layout(pool_id);
  return std::none_of(layout.shards().begin(), layout.shards().end(), replication::is_sync_pending);
}

Status SimulatedCluster::write_block(PoolId pool_id, uint64_t block_index, const Block& block, size_t gateway_index) {
  SimulatedGateway& gateway = gateways_.at(gateway_index);
  return run_task(
      gateway.write(pool_names_.at(pool_id), kDefaultVolumeName, block_index * kBlockBytes, Buffer::copy_from(block)));
}

Result<Block> SimulatedCluster::read_block(PoolId pool_id, uint64_t block_index, size_t gateway_index) {
  SimulatedGateway& gateway = gateways_.at(gateway_index);
  const Result<Buffer> data =
      run_task(gateway.read(pool_names_.at(pool_id), kDefaultVolumeName, block_index * kBlockBytes, kBlockBytes));
  if (!data.ok()) return data.status();
  return Block(data->begin(), data->end());
}

}  // namespace fedpool::simulation
