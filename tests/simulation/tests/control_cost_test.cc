// No control path may grow with the square of a pool, with the fleet, or with the cluster's age.

#include <malloc.h>

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// Returns by how much the heap grows per volume that is created, read in `shard_count` shards and deleted. That
// includes the simulated disks.
int64_t measure_bytes_per_deleted_volume(uint64_t shard_count) {
  constexpr int64_t kVolumeCount = 50;
  constexpr uint64_t kStripeBytes = 64 * kKiB;
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 128 * kMiB, .volume_bytes = 0});
  EXPECT_GE(cluster.get_pool_status(pool_id).shard_count(), shard_count);
  SimulatedGateway& gateway = cluster.get_gateways().front();
  const auto run_round = [&] {
    for (int64_t count = 0; count < kVolumeCount; ++count) {
      EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "disk", 128 * kMiB)));
      for (uint64_t index = 0; index < shard_count; ++index)
        EXPECT_OK(cluster.run_task(gateway.read("db", "disk", index * kStripeBytes, kBlockBytes)));
      gateway.crash();
      gateway.start();
      EXPECT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", "disk", /*is_forced=*/true)));
    }
    cluster.advance_time(2min);
    return static_cast<int64_t>(mallinfo2().uordblks);
  };
  const int64_t initial_bytes = run_round();
  return (run_round() - initial_bytes) / kVolumeCount;
}

TEST(DeletedVolumes, LeaveNoStateInTheMembers) {
  const int64_t narrow_bytes = measure_bytes_per_deleted_volume(1);
  // A VolumeState takes about 350 bytes on each of the four members.
  EXPECT_LT((measure_bytes_per_deleted_volume(16) - narrow_bytes) / 15, 350);
}

// A pool with about as many members as shards, so that the configs are proportional to the members too.
class WidePool {
 public:
  explicit WidePool(size_t servers_per_rack)
      : cluster({.rack_count = 8, .servers_per_rack = servers_per_rack, .gateway_count = 2}),
        pool_id(cluster.create_pool({.capacity_bytes = servers_per_rack * 32 * kMiB, .volume_bytes = kMiB})) {
    EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "other", kMiB)));
    EXPECT_GE(get_member_count(), 5 * servers_per_rack);
  }

  size_t get_member_count() { return cluster.get_pool_status(pool_id).members_size(); }

  LoadedCluster cluster;
  PoolId pool_id;
};

// By operation and sender.
std::map<std::string, double> measure_sent_bytes(size_t servers_per_rack) {
  WidePool pool(servers_per_rack);
  LoadedCluster& cluster = pool.cluster;
  std::map<std::string, double> results;
  const auto measure = [&](const std::string& name, absl::FunctionRef<void()> action) {
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool.pool_id); }, 1min, 500ms));
    cluster.advance_time(62s);  // A large roster is published at most once a minute.
    const SimulatedServer* manager = cluster.find_manager(pool.pool_id);
    const auto member_count = static_cast<double>(pool.get_member_count());
    const auto get_sent_bytes = [&](const SimulatedServer& server) -> uint64_t& {
      return cluster.get_network().get_sent_traffic(server.get_process()).byte_count;
    };
    for (const SimulatedServer& server : cluster.get_servers()) get_sent_bytes(server) = 0;
    action();
    std::vector<uint64_t> byte_counts;
    std::ranges::transform(cluster.get_servers(), std::back_inserter(byte_counts), get_sent_bytes);
    std::ranges::sort(byte_counts);
    results[name + ", median server"] = static_cast<double>(byte_counts[byte_counts.size() / 2]);
    results[name + ", manager per member"] = static_cast<double>(get_sent_bytes(*manager)) / member_count;
  };
  measure("change of the voters", [&] {
    EXPECT_OK(set_drain(cluster, *list_voters(cluster, pool.pool_id).back()));
    cluster.advance_time(200ms);
  });
  measure("volume deletion", [&] { EXPECT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", "other"))); });
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool.pool_id);
  measure("attachment without a quorum", [&] {
    for (SimulatedServer* voter : std::span(voters).first(3)) voter->pause();
    EXPECT_OK(cluster.run_task(cluster.get_gateways().front().open_volume("db", kDefaultVolumeName)));
  });
  return results;
}

TEST(PoolTraffic, IsLinearInTheMembers) {
  const std::map<std::string, double> small = measure_sent_bytes(6);
  for (const auto& [name, byte_count] : measure_sent_bytes(24)) {
    EXPECT_LT(byte_count, 1.3 * small.at(name) + 300) << name;
  }
}

TEST(PoolTraffic, OfConcurrentVolumeCreationsIsShared) {
  WidePool pool(4);
  pool.cluster.advance_time(20s);
  const auto count_calls = [&](size_t volume_count) {
    const uint64_t initial_count = test_hooks::get_coverage_counts().at("pool.catalog_awaited");
    pool.cluster.run_task(
        run_in_parallel(pool.cluster.get_admin_process(), volume_count, volume_count, [&](size_t index) -> Task<> {
          EXPECT_OK(
              co_await pool.cluster.get_admin().create_volume("db", fmt::format("v{}-{}", volume_count, index), kMiB));
        }));
    return test_hooks::get_coverage_counts().at("pool.catalog_awaited") - initial_count;
  };
  const uint64_t single_count = count_calls(1);
  EXPECT_EQ(single_count, pool.get_member_count());
  EXPECT_LT(count_calls(32), 4 * single_count);
}

TEST(MemberReports, FollowNewDataButNotOverwrites) {
  WidePool pool(4);
  LoadedCluster& cluster = pool.cluster;
  const auto write_volume = [&] {
    Buffer data = Buffer::allocate(kMiB);
    std::ranges::generate(data, std::ref(cluster.get_admin_process().get_random()));
    return cluster.run_task(cluster.get_gateways().front().write("db", "other", 0, data));
  };
  cluster.advance_time(20s);
  ASSERT_OK(write_volume());
  cluster.advance_time(8s);
  EXPECT_EQ(cluster.get_pool_status(pool.pool_id).used_bytes(), kMiB);

  const uint64_t initial_count = test_hooks::get_coverage_counts().at("pool.member_report");
  for (int second = 0; second < 120; ++second) {
    ASSERT_OK(write_volume());
    cluster.advance_time(1s);
  }
  // The routine reports have an interval of 30 s.
  const proto::PoolStatus status = cluster.get_pool_status(pool.pool_id);
  std::set<std::string> names(status.members().begin(), status.members().end());
  names.insert(status.standbys().begin(), status.standbys().end());
  EXPECT_LT(test_hooks::get_coverage_counts().at("pool.member_report") - initial_count, 6 * names.size());
}

TEST(LayoutLookup, CallsNoMemberDuringAnElection) {
  WidePool pool(4);
  pool.cluster.advance_time(20s);
  ASSERT_OK(pool.cluster.write_block(pool.pool_id, 0, make_block(1)));
  const uint64_t collection_count = test_hooks::get_coverage_counts().at("pool.layout_without_manager");
  pool.cluster.find_manager(pool.pool_id)->pause();
  pool.cluster.advance_time(500ms);
  for (const size_t gateway_index : {0, 1})
    EXPECT_EQ(pool.cluster.read_block(pool.pool_id, 0, gateway_index).value(), make_block(1));
  EXPECT_EQ(test_hooks::get_coverage_counts().at("pool.layout_without_manager"), collection_count);
}

TEST(PoolCredentials, CostTheSameAtAnyCountAndOutlastTheVoters) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1, .hardware = {.device_bytes = 16 * kGiB}});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  admin::AdminClient& admin = cluster.get_admin();
  const auto issue_credential = [&](const std::string& label) {
    return cluster.run_task(admin.issue_credential("db", label)).value().key();
  };
  const auto find_key = [&](const std::string& label) {
    return cluster.run_task(cluster.get_gateways().front().get_catalog().get_credential_key("db", "db+" + label));
  };
  std::vector<uint64_t> byte_counts;
  size_t credential_count = 0;
  for (const size_t expected_count : {50, 2000}) {
    for (; credential_count < expected_count; ++credential_count)
      issue_credential(fmt::format("guest-{}", credential_count));
    // The minimum excludes snapshots and gossip.
    uint64_t& min_bytes = byte_counts.emplace_back(UINT64_MAX);
    for (int sample = 0; sample < 5; ++sample) {
      std::vector<TrafficCounters*> counters;
      for (const SimulatedServer& server : cluster.get_servers())
        counters.push_back(&(cluster.get_network().get_sent_traffic(server.get_process()) = {}));
      const std::string key = issue_credential("revoked");
      EXPECT_EQ(find_key("revoked").value().key, key);
      ASSERT_OK(cluster.run_task(admin.revoke_credential("db", "revoked")));
      uint64_t byte_count = 0;
      for (const TrafficCounters* traffic : counters) byte_count += traffic->byte_count;
      min_bytes = std::min(min_bytes, byte_count);
    }
  }
  EXPECT_LT(byte_counts.back(), byte_counts.front() * 5 / 4);

  const std::string key = issue_credential("guest-1234");
  const auto expect_credentials = [&] {
    cluster.get_gateways().front().crash();
    cluster.get_gateways().front().start();
    EXPECT_EQ(find_key("guest-1234").value().key, key);
    EXPECT_FALSE(find_key("revoked").ok());
    EXPECT_EQ(cluster.run_task(admin.list_credentials("db")).value().size(), credential_count);
  };
  // The members answer from their disks.
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  std::vector<std::string> lost_names;
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  for (SimulatedServer* server : voters) {
    const auto get_name = [](const proto::ShardMember& member) { return member.server().name(); };
    if (std::ranges::count(config.replicas(), server->get_name(), get_name) == 0)
      lost_names.push_back(server->get_name());
  }
  for (SimulatedServer& server : cluster.get_servers()) {
    if (std::ranges::count(lost_names, server.get_name()) == 0) server.start();
  }
  cluster.advance_time(20s);
  ASSERT_EQ(cluster.find_manager(pool_id), nullptr);
  expect_credentials();
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  expect_credentials();
}

TEST(GatewayCredential, CallsOnlyTheDirectoryAndRemainsRevocable) {
  for (const size_t servers_per_rack : {2, 8}) {
    LoadedCluster cluster({.rack_count = 8, .servers_per_rack = servers_per_rack});
    const rpc::ClusterSecret secret = cluster.get_servers().front().get_options().secret;
    const auto count_servers_with = [&](absl::FunctionRef<bool(uint32_t)> predicate) {
      return std::ranges::count_if(cluster.get_servers(), [&](const SimulatedServer& server) {
        return predicate(server.get_instance()->get_membership().get_gateway_generation("host"));
      });
    };
    ASSERT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("host")));
    cluster.advance_time(3min);  // The links close.
    const TrafficCounters& traffic = cluster.get_network().get_sent_traffic(cluster.get_admin_process());
    const uint64_t initial_count = traffic.connection_count;
    ASSERT_OK(cluster.run_task(cluster.get_admin().issue_gateway_credential("host", secret)));
    EXPECT_LE(traffic.connection_count - initial_count, 8);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return count_servers_with([](uint32_t generation) { return generation != 2; }) == 0; }, 10s));

    // Only the voters know the next credential when they fall silent.
    ASSERT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("host")));
    ProcessList voters;
    for (const SimulatedServer* voter : list_voters(cluster, cluster.get_directory_group_id()))
      voters.push_back(&voter->get_process());
    ProcessList voter_side = voters;
    voter_side.push_back(&cluster.get_admin_process());
    cluster.get_network().isolate(voter_side);
    admin::AdminClient client(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                              {voters.front()->get_name() + ":7000"});
    ASSERT_OK(cluster.run_task(client.issue_gateway_credential("host", secret)));
    cluster.get_network().heal_all();
    cluster.get_network().isolate(voters);
    ASSERT_EQ(count_servers_with([](uint32_t generation) { return generation == 4; }), voters.size());
    std::vector<Address> addresses;
    for (SimulatedServer& server : cluster.get_servers()) addresses.push_back(server.get_options().listen_address);
    admin::AdminClient revoker(cluster.get_admin_process(), cluster.get_admin_endpoint(), addresses);
    ASSERT_OK(cluster.run_task(revoker.revoke_gateway("host")));
    cluster.get_network().heal_all();
    const auto admits_credential = [](uint32_t generation) { return generation <= 4; };
    EXPECT_TRUE(cluster.wait_until([&] { return count_servers_with(admits_credential) == 0; }, 30s));
  }
}

}  // namespace
}  // namespace fedpool::simulation
