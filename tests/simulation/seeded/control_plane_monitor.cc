#include "simulation/seeded/control_plane_monitor.h"

#include <set>

#include "base/log.h"

namespace fedpool::simulation {
namespace {

using MemberField = google::protobuf::RepeatedPtrField<proto::ShardMember>;

void check_ledger(SimulatedServer& server, const proto::Bid& first_bid) {
  constexpr double kRoundingTolerance = 1e-6;
  uint64_t granted_bytes = 0;
  uint64_t sold_bytes = 0;
  double granted_iops = 0;
  for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
    if (grant.is_standby()) continue;
    granted_bytes += grant.capacity_bytes();
    if (!grant.may_borrow_capacity()) sold_bytes += grant.capacity_bytes();
    granted_iops += market::get_charged_iops(first_bid, grant);
  }
  const uint64_t limit_bytes =
      std::min(market::get_capacity_limit(first_bid, true), server.get_instance()->get_store().get_capacity_bytes());
  const double limit_iops = std::min(market::get_iops_limit(first_bid), server.get_options().profile.iops);
  FEDPOOL_CHECK(granted_bytes <= limit_bytes && granted_iops <= limit_iops + kRoundingTolerance,
                "overcommit: {} has granted {} of {} bytes and {} of {} IOPS", server.get_name(), granted_bytes,
                limit_bytes, granted_iops, limit_iops);
  FEDPOOL_CHECK(sold_bytes <= first_bid.sellable_bytes(),
                "overcommit: {} has granted {} of {} bytes without may_borrow_capacity", server.get_name(), sold_bytes,
                first_bid.sellable_bytes());
}

std::string describe_members(const MemberField& members) {
  std::string text;
  for (const proto::ShardMember& member : members) {
    text += fmt::format("{}{}@{}", text.empty() ? "" : ",", member.server().name(), member.joined_number());
  }
  return text;
}

std::set<GrantId> list_grant_ids(const proto::ShardConfig& config) {
  std::set<GrantId> grant_ids;
  for (const MemberField* members :
       {&config.replicas(), &config.next_replicas(), &config.standbys(), &config.salvage_sources()}) {
    for (const proto::ShardMember& member : *members) grant_ids.insert(GrantId{member.grant_id()});
  }
  return grant_ids;
}

}  // namespace

size_t get_copy_count(const proto::ShardConfig& config) {
  return config.next_replicas().empty() ? config.copies() : config.next_replicas_size();
}

std::string describe_config(const proto::ShardConfig& config) {
  return fmt::format("pool_id={:016x} shard_index={} number={} converged_number={} replicas={} next={} standbys={}",
                     config.pool_id(), config.shard_index(), config.number(), config.converged_number(),
                     describe_members(config.replicas()), describe_members(config.next_replicas()),
                     describe_members(config.standbys()));
}

ControlPlaneMonitor::ControlPlaneMonitor(SimulatedCluster& cluster)
    : cluster_(cluster), config_committed_(cluster.get_simulation()) {
  cluster.get_simulation().set_step_observer([this](SimulatedProcess& process) {
    SimulatedServer* server = cluster_.find_server(process.get_name());
    if (server != nullptr && server->is_serving()) check_server(*server);
  });
}

ControlPlaneMonitor::~ControlPlaneMonitor() { cluster_.get_simulation().set_step_observer({}); }

void ControlPlaneMonitor::add_pool(PoolId pool_id) { record_layout(cluster_.get_pool_layout(pool_id)); }

const replication::ShardQuorum* ControlPlaneMonitor::find_config(PoolId pool_id, uint32_t shard_index,
                                                                 uint64_t number) const {
  const auto position = configs_.find({pool_id, shard_index, number});
  return position == configs_.end() ? nullptr : &position->second;
}

const replication::ShardQuorum& ControlPlaneMonitor::get_latest_config(PoolId pool_id, uint32_t shard_index) const {
  return std::prev(configs_.upper_bound({pool_id, shard_index, UINT64_MAX}))->second;
}

std::vector<const replication::ShardQuorum*> ControlPlaneMonitor::list_unconverged_configs(
    const proto::ShardConfig& last) const {
  const PoolId pool_id{last.pool_id()};
  std::vector<const replication::ShardQuorum*> configs;
  const auto end = configs_.upper_bound({pool_id, last.shard_index(), last.number()});
  for (auto entry = configs_.lower_bound({pool_id, last.shard_index(), last.converged_number()}); entry != end;
       ++entry) {
    configs.push_back(&entry->second);
  }
  return configs;
}

size_t ControlPlaneMonitor::get_min_copy_count(PoolId pool_id, uint32_t shard_index, uint64_t first_number) const {
  size_t copy_count = replication::kMaxCopies;
  const auto end = configs_.upper_bound({pool_id, shard_index, UINT64_MAX});
  for (auto entry = configs_.lower_bound({pool_id, shard_index, first_number}); entry != end; ++entry) {
    copy_count = std::min(copy_count, get_copy_count(entry->second.get_config()));
  }
  return copy_count;
}

std::optional<std::pair<PoolId, uint32_t>> ControlPlaneMonitor::find_shard(GrantId grant_id) const {
  const auto position = shard_by_grant_.find(grant_id);
  return position == shard_by_grant_.end() ? std::nullopt : std::optional(position->second);
}

void ControlPlaneMonitor::check_server(SimulatedServer& server) {
  server::Server& instance = *server.get_instance();
  ServerView& view = view_by_process_[server.get_process().get_index()];
  if (view.incarnation != instance.get_incarnation()) {
    view = {.incarnation = instance.get_incarnation(), .first_bid = instance.get_ledger().get_bid()};
    view.first_bid.clear_standby_bytes();  // That space is only occupied for a while, and may be granted later.
    server_by_id_[instance.get_ref().server_id()] = &server;
  }
  check_ledger(server, view.first_bid);
  if (const auto* group = server.find_group(cluster_.get_directory_group_id())) check_leadership(*group, server);
  for (const auto& [pool_id, newest_layout] : layouts_) {
    consensus::Group* group = server.find_group(consensus::GroupId{to_number(pool_id)});
    if (group == nullptr) continue;
    check_leadership(*group, server);
    const uint64_t applied_index = group->get_applied_index();
    if (std::exchange(view.applied_indices[pool_id], applied_index) == applied_index) continue;
    if (std::optional<proto::PoolLayout> layout = instance.get_pool_layout(pool_id)) record_layout(*std::move(layout));
  }
}

void ControlPlaneMonitor::check_leadership(const consensus::Group& group, const SimulatedServer& server) {
  if (!group.is_leader()) return;
  const auto* leader = leader_by_term_.try_emplace({group.get_id(), group.get_term()}, &server).first->second;
  FEDPOOL_CHECK(leader == &server, "two leaders: {} and {} in term={}", leader->get_name(), server.get_name(),
                group.get_term());
}

bool ControlPlaneMonitor::has_distinct_racks(const MemberField& members) const {
  std::set<std::string_view> racks;
  return std::all_of(members.begin(), members.end(), [&](const proto::ShardMember& member) {
    const SimulatedServer& server = get_server(member.server());
    return has_changed_rack(server) || racks.insert(server.get_rack()).second;
  });
}

void ControlPlaneMonitor::record_layout(proto::PoolLayout layout) {
  for (const proto::ShardConfig& config : layout.shards()) record_config(config);
  proto::PoolLayout& newest = layouts_[PoolId{layout.pool_id()}];
  if (layout.revision() <= newest.revision()) return;
  newest = std::move(layout);
  layout_committed_.notify_all();
}

const std::string& ControlPlaneMonitor::get_rack_at_release(const SimulatedServer& server, GrantId grant_id) const {
  const auto entry = racks_at_release_.find({grant_id, &server});
  return entry == racks_at_release_.end() ? server.get_rack() : entry->second;
}

void ControlPlaneMonitor::record_releases(const proto::ShardConfig& previous, const proto::ShardConfig& config) {
  const std::set<GrantId> retained_ids = list_grant_ids(config);
  for (const GrantId grant_id : list_grant_ids(previous)) {
    if (!retained_ids.contains(grant_id)) left_numbers_[grant_id] = config.number();
  }
  std::erase_if(left_numbers_, [&](const auto& entry) {
    const auto [grant_id, left_number] = entry;
    if (find_shard(grant_id) != std::pair(PoolId{config.pool_id()}, config.shard_index())) return false;
    const bool is_immediate = left_number == config.number() && !config.has_dropped_member();
    if (!is_immediate && config.converged_number() < left_number) return false;
    for (const SimulatedServer& server : cluster_.get_servers())
      racks_at_release_[{grant_id, &server}] = server.get_rack();
    return true;
  });
}

void ControlPlaneMonitor::record_config(const proto::ShardConfig& config) {
  const auto [position, is_new] =
      configs_.try_emplace({PoolId{config.pool_id()}, config.shard_index(), config.number()}, config);
  if (is_new) {
    log_info("committed {}", describe_config(config));
    FEDPOOL_CHECK(has_distinct_racks(config.replicas()) && has_distinct_racks(config.next_replicas()),
                  "replicas share a rack: {}", describe_config(config));
    for (const proto::ShardMember* member : position->second.get_members()) {
      shard_by_grant_[GrantId{member->grant_id()}] = {PoolId{config.pool_id()}, config.shard_index()};
    }
    if (position != configs_.lower_bound({PoolId{config.pool_id()}, config.shard_index(), 0})) {
      record_releases(std::prev(position)->second.get_config(), config);
    }
    config_committed_.notify_all();
  } else {
    const proto::ShardConfig& known = position->second.get_config();
    FEDPOOL_CHECK(known.SerializeAsString() == config.SerializeAsString(), "diverging configs: {} and {}",
                  describe_config(known), describe_config(config));
  }
}

}  // namespace fedpool::simulation
