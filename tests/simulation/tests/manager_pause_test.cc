// No election lies on the I/O path.

#include "pool/member.pb.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// The parameters are the rack count, and the number of commits between the start of a drain and the pause.
class ManagerPause : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

TEST_P(ManagerPause, CostsOnlyAHedgeWhileMovesStartAndEnd) {
  const auto [rack_count, commit_count] = GetParam();
  LoadedCluster cluster({.seed = commit_count, .rack_count = rack_count, .servers_per_rack = 12 / rack_count});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 128 * kMiB, .iops = 10'000}, 4 * kMiB);
  VerifiedTenant& tenant = cluster.get_tenant(pool_id);
  tenant.stop_traffic();
  tenant.start_traffic(1ms);
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  const consensus::Group& group = *manager.find_group(consensus::GroupId{to_number(pool_id)});
  const uint64_t last_index = group.get_applied_index() + commit_count;
  ASSERT_OK(set_drain(cluster, cluster.get_plain_member(pool_id)));
  std::ignore = cluster.wait_until([&] { return group.get_applied_index() >= last_index; }, 500ms, 0s);
  manager.pause();
  cluster.advance_time(2500ms);
  manager.resume();
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_LT(tenant.get_max_write_latency() / 1ms, 100);
}

INSTANTIATE_TEST_SUITE_P(All, ManagerPause,
                         testing::Combine(testing::Values<size_t>(3, 4, 6), testing::Range<uint64_t>(1, 13)));

// Returns whether a manager that has missed the election of its successor tells a member to release an unknown grant.
bool is_grant_disowned_by_deposed_manager() {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool();
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  proto::ReportMemberRequest request;
  request.set_pool_id(to_number(pool_id));
  request.mutable_report()->add_grants()->mutable_grant()->set_grant_id(1);
  manager.pause();
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (&server != &manager) cluster.get_network().partition({&manager.get_process()}, {&server.get_process()});
  }
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 10s));
  manager.resume();
  const auto response =
      cluster.run_task(cluster.get_admin_endpoint().call(manager.get_options().listen_address, request));
  return response.ok() && !response->disowned_grant_ids().empty();
}

TEST(DeposedManager, DisownsNoGrant) {
  EXPECT_FALSE(is_grant_disowned_by_deposed_manager());
  const auto bug = enable_planted_bug("pool.disown_without_confirmation");
  EXPECT_TRUE(is_grant_disowned_by_deposed_manager());
}

}  // namespace
}  // namespace fedpool::simulation
