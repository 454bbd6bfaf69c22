#include "simulation/seeded/outage.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/lasting_faults.h"
#include "simulation/seeded/random_choices.h"
#include "simulation/seeded/removals.h"
#include "simulation/seeded/service_checks.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

// Covers the detection of a failure in a large fleet, and an election.
constexpr Duration kReportTimeout = 60s;

class Outage {
 public:
  Outage(RunContext& context, std::list<Workload>& workloads)
      : context_(context),
        workloads_(workloads),
        workload_(draw_element(random_, workloads)),
        shard_index_(workload_.get_volume().map_block(workload_.get_hot_ranges().front().begin).shard_index) {}

  void run_steps() {
    for (Workload& workload : workloads_) workload.start_tenants(gateway_);
    for (const OutageStep step : context_.scenario.outage_steps) {
      run_step(step);
      write_and_wait();
    }
    gateway_.get_tasks().cancel_all();
    if (!list_reachable_servers().empty()) check_service();
    log_info("the outage ends");
    restore_absent_servers(1);
    for (SimulatedServer* server : context_.list_servers()) restore_declaration(context_, *server);
    remove_servers(context_, std::exchange(unremoved_servers_, {}));
    for (const SimulatedServer* server : destroyed_servers_) {
      const auto original = context_.original_options.find(server->get_name());
      cluster_.add_server(original == context_.original_options.end() ? server->get_rack() : original->second.rack);
    }
  }

 private:
  void run_step(OutageStep step) {
    using enum OutageStep;
    if (list_reachable_servers().empty()) restore_absent_servers(1);
    switch (step) {
      case kSilenceServer:
        return silence_servers({&draw_server()});
      case kSilenceReplica:
        return silence_servers({&draw_member(get_config().replicas())});
      case kSilenceSubstitute:
        return silence_servers({&draw_substitute()});
      case kSilenceRack:
        return silence_servers(list_rack(draw_server()));
      case kSilenceRackVoters:
        return silence_servers(select_voters(list_rack(draw_server())));
      case kSilenceOtherVoters:
        return silence_servers(select_voters(list_servers_without_replica()));
      case kDestroyMembers:
        return destroy_reachable_members();
      case kRestoreServers:
        return restore_absent_servers(0.5);
      case kRestartServer:
        return restart_servers({&draw_server()}, draw_value(random_, {CrashKind::kKill, CrashKind::kPowerLoss}));
      case kRestartRack:
        return restart_servers(list_rack(draw_server()),
                               draw_value(random_, {CrashKind::kKill, CrashKind::kPowerLoss}));
      case kRestartFleet:
        return restart_servers(list_reachable_servers(),
                               draw_value(random_, {CrashKind::kKill, CrashKind::kPowerLoss}));
      case kCutPowerAndLoseRack:
        return restart_servers(list_reachable_servers(), CrashKind::kPowerLoss, draw_server().get_rack());
      case kLowerMtu:
        return cluster_.get_network().set_mtu(draw_server().get_process(), kSmallMtu);
      case kEraseDisk:
        return erase_disk_of(draw_server());
      case kCorruptReplica:
        return corrupt_blocks_of(draw_member(get_config().replicas()));
      case kDrainReplica:
        return drain_replica();
      case kCreateVolume:
        return create_volume();
      case kChangeRack:
        return change_rack(context_, draw_server());
      case kChangeName:
        return change_name(context_, draw_server());
      case kLowerResources:
        return lower_resources(context_, draw_server());
      case kDestroyServers:
        return destroy_failure_domains(false);
      case kDestroyRacks:
        return destroy_failure_domains(true);
      case kRemoveServers:
        return try_remove_servers();
    }
  }

  void write_and_wait() {
    for (Workload& workload : workloads_) workload.start_burst(gateway_, draw_between(random_, 2, 12), 0.8);
    const uint64_t last_number = get_config().number() + draw_value(random_, {1, 1, 2, 1000});
    const Duration max_timeout = context_.scenario.max_outage_step_interval;
    const Duration timeout =
        draw_log_uniform(random_, draw_value<Duration>(random_, {10ms, max_timeout / 6}), max_timeout);
    std::ignore = cluster_.wait_until([&] { return get_config().number() >= last_number; }, timeout);
    workload_.start_burst(gateway_, draw_between(random_, 2, 12), 0.8);
    cluster_.advance_time(draw_log_uniform(random_, 1ms, 1s));
  }

  void check_service() {
    cluster_.refresh_join_addresses();
    SimulatedGateway& gateway = context_.choose_gateway();
    const TimePoint report_time = context_.simulation.get_time() + kReportTimeout;
    if (context_.scenario.is_large_fleet) cluster_.advance_time(kReportTimeout);
    check_required_reads(context_, gateway, workloads_);
    cluster_.advance_time(std::max<Duration>(report_time - context_.simulation.get_time(), 1us));
    check_required_reads(context_, gateway, workloads_);
    read_hot_ranges(gateway);
    check_reported_state(context_, gateway, workloads_);
  }

  // A read that need not succeed must not return a wrong value either.
  void read_hot_ranges(SimulatedGateway& gateway) {
    for (const BlockRange range : workload_.get_hot_ranges()) {
      cluster_.run_task(run_in_parallel(context_.simulation, range.size(), range.size(), [&](size_t index) -> Task<> {
        const BlockRange blocks{range.begin + index, range.begin + index + 1};
        const TenantRequest request = TenantRequest::cover_blocks(TenantRequest::Type::kRead, blocks);
        (co_await workload_.get_volume().run_request(gateway, request)).IgnoreError();
      }));
    }
  }

  [[nodiscard]] const proto::ShardConfig& get_config() const {
    return context_.control_plane.get_latest_config(workload_.get_volume().get_pool_id(), shard_index_).get_config();
  }

  [[nodiscard]] ServerList list_reachable_servers() const {
    ServerList servers = context_.list_servers();
    std::erase_if(servers, [&](const auto* server) { return std::ranges::count(absent_servers_, server) > 0; });
    return servers;
  }

  [[nodiscard]] ServerList list_rack(const SimulatedServer& server) const {
    ServerList servers = list_reachable_servers();
    std::erase_if(servers, [&](const SimulatedServer* other) { return other->get_rack() != server.get_rack(); });
    return servers;
  }

  [[nodiscard]] ServerList list_servers_without_replica() const {
    ServerList servers = list_reachable_servers();
    for (const proto::ShardMember& replica : get_config().replicas()) {
      std::erase(servers, &context_.control_plane.get_server(replica.server()));
    }
    return servers;
  }

  [[nodiscard]] ServerList select_voters(ServerList servers) const {
    const auto& voters = context_.control_plane.get_layouts().at(workload_.get_volume().get_pool_id()).voters();
    std::erase_if(servers, [&](const SimulatedServer* server) {
      return std::none_of(voters.begin(), voters.end(),
                          [&](const auto& voter) { return &context_.control_plane.get_server(voter) == server; });
    });
    return servers;
  }

  // Returns any reachable server if none of `members` is one.
  SimulatedServer& draw_member(const google::protobuf::RepeatedPtrField<proto::ShardMember>& members) {
    ServerList servers = list_reachable_servers();
    std::ranges::shuffle(servers, random_);
    for (SimulatedServer* server : servers) {
      for (const proto::ShardMember& member : members) {
        if (&context_.control_plane.get_server(member.server()) == server) return *server;
      }
    }
    return *servers.front();
  }

  SimulatedServer& draw_server() {
    return random_.draw_bool(0.7) ? draw_member(get_config().replicas()) : draw_member({});
  }

  // Returns a member that stores writes in place of a replica.
  SimulatedServer& draw_substitute() {
    auto members = get_config().standbys();
    if (!get_config().next_replicas().empty()) *members.Add() = *get_config().next_replicas().rbegin();
    return draw_member(members);
  }

  void silence_servers(const ServerList& servers) {
    for (SimulatedServer* server : servers) {
      if (const auto partition_id = silence_server(context_, *server)) partitions_[server->get_name()] = *partition_id;
      absent_servers_.push_back(server);
    }
  }

  void restore_absent_servers(double probability) {
    std::erase_if(absent_servers_, [&](SimulatedServer* server) {
      if (!random_.draw_bool(probability)) return false;
      log_info("restoring {}", server->get_name());
      if (const auto entry = partitions_.extract(server->get_name())) cluster_.get_network().heal(entry.mapped());
      server->resume();
      restart_server(*server);
      return true;
    });
  }

  // The servers stop one after another, so the last ones react to the failure of the first ones.
  void restart_servers(ServerList servers, CrashKind kind, const std::string& absent_rack = "") {
    const Duration max_interval = draw_value<Duration>(random_, {1ms, 500ms, 2s});
    std::ranges::shuffle(servers, random_);
    for (SimulatedServer* server : servers) {
      log_info("stopping {} by a {}", server->get_name(), kind == CrashKind::kKill ? "kill" : "power loss");
      server->crash(kind);
      workload_.start_burst(gateway_, 3, 1);
      cluster_.advance_time(context_.simulation.draw_duration(0s, max_interval));
    }
    cluster_.advance_time(draw_log_uniform(random_, 100ms, 15s));
    std::ranges::shuffle(servers, random_);
    for (SimulatedServer* server : servers) {
      if (server->get_rack() == absent_rack) {
        absent_servers_.push_back(server);
        continue;
      }
      restart_server(*server);
      cluster_.advance_time(context_.simulation.draw_duration(0s, max_interval));
    }
  }

  void erase_disk_of(SimulatedServer& server) {
    if (has_lost_data_ || !try_erase_disk(context_, server)) return;
    has_lost_data_ = true;
    restart_server(server);
  }

  void corrupt_blocks_of(SimulatedServer& server) {
    if (has_lost_data_ || !try_record_corruption(context_, server)) return;
    has_lost_data_ = true;
    corrupt_tenant_blocks(context_, server, kAllBlocks);
  }

  void drain_replica() {
    const std::string name = draw_member(get_config().replicas()).get_options().name;
    log_info("drain {}: {}", name, cluster_.run_task(cluster_.get_admin().set_drain(name, true)).ToString());
  }

  // Once a write is acknowledged, the creation and the resize that it depends on must be as durable as that write.
  void create_volume() {
    constexpr uint64_t kSizeBytes = 48 * kBlockBytes;
    const PoolId pool_id = workload_.get_volume().get_pool_id();
    const std::string& pool_name = context_.pools.at(pool_id).name;
    const std::string name = fmt::format("late-{}", workloads_.size());
    admin::AdminClient& admin = cluster_.get_admin();
    if (!cluster_.run_task(admin.create_volume(pool_name, name, draw_value(random_, {kBlockBytes, kSizeBytes}))).ok() ||
        !cluster_.run_task(admin.resize_volume(pool_name, name, kSizeBytes)).ok()) {
      return;
    }
    Workload& workload = workloads_.emplace_back(context_, pool_id, name);
    const BlockRange last_block{kSizeBytes / kBlockBytes - 1, kSizeBytes / kBlockBytes};
    const TenantRequest write = TenantRequest::cover_blocks(TenantRequest::Type::kWrite, last_block);
    if (!cluster_.run_task(workload.get_volume().run_request(gateway_, write)).ok()) return workloads_.pop_back();
    FEDPOOL_COVER("outage.volume_created");
    log_info("created and wrote the volume {}", name);
    workload.start_tenants(gateway_);
  }

  // Destroys disks in fewer racks than any pool has copies, so each acknowledged write keeps a copy.
  void destroy_failure_domains(bool destroys_racks) {
    const size_t max_count = get_tolerated_loss_count(context_);
    if (max_count == 0 || !context_.original_options.empty() || std::exchange(has_lost_data_, true)) return;
    for (size_t count = random_.draw_bool(0.7) ? max_count : 1; count > 0 && !list_reachable_servers().empty();
         --count) {
      SimulatedServer& replica = draw_member(get_config().replicas());
      for (SimulatedServer* server : context_.list_servers()) {
        if (destroys_racks ? server->get_rack() == replica.get_rack() : server == &replica) lose_server(*server);
      }
    }
  }

  void destroy_reachable_members() {
    const replication::ShardQuorum placement(get_config());
    for (const proto::ShardMember* member : placement.get_members()) {
      SimulatedServer& server = context_.control_plane.get_server(member->server());
      if (std::ranges::count(list_reachable_servers(), &server) > 0) lose_server(server);
    }
  }

  void lose_server(SimulatedServer& server) {
    destroy_server(context_, server);
    std::erase(absent_servers_, &server);
    destroyed_servers_.push_back(&server);
    unremoved_servers_.push_back(&server);
  }

  // The command may fail while other servers are absent.
  void try_remove_servers() {
    std::erase_if(unremoved_servers_, [&](const SimulatedServer* server) {
      const Status status = cluster_.remove_all_identities(server->get_name());
      log_info("remove {}: {}", server->get_name(), status.ToString());
      return status.ok();
    });
    if (context_.scenario.loses_writes() || destroyed_servers_.empty() || random_.draw_bool(0.3)) return;
    if (find_permitted_operator_step(context_) >= OperatorStep::kConfirmation && !context_.scenario.trusts_host_records)
      confirm_intact_disks(context_);
    run_recovery(context_);
  }

  RunContext& context_;
  SimulatedCluster& cluster_ = context_.cluster;
  Random& random_ = context_.random;
  std::list<Workload>& workloads_;
  Workload& workload_;
  uint32_t shard_index_;
  SimulatedGateway& gateway_ = context_.choose_gateway();
  ServerList absent_servers_;
  ServerList destroyed_servers_;
  ServerList unremoved_servers_;
  std::map<std::string, PartitionId> partitions_;
  bool has_lost_data_ = false;
};

}  // namespace

void run_outage(RunContext& context, std::list<Workload>& workloads) { Outage(context, workloads).run_steps(); }

}  // namespace fedpool::simulation
