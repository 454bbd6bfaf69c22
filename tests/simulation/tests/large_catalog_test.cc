// The pages of a large catalog add up to one catalog.

#include "simulation/tests/large_catalog_support.h"

namespace fedpool::simulation {
namespace {

constexpr int kLabelCount = 40;

class LargeCatalog : public testing::Test {
 protected:
  std::vector<SimulatedServer*> list_plain_members() {
    const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
    std::vector<SimulatedServer*> members;
    for (SimulatedServer& server : cluster.get_servers()) {
      if (std::ranges::count(voters, &server) == 0 && !server.get_instance()->get_ledger().get_grants().empty())
        members.push_back(&server);
    }
    return members;
  }

  // Returns the encoded volumes and credentials.
  static std::string encode_records(const proto::PoolLayout& layout) {
    proto::PoolLayout records;
    *records.mutable_volumes() = layout.volumes();
    *records.mutable_credentials() = layout.credentials();
    return records.SerializeAsString();
  }

  bool has_current_catalog(SimulatedServer& server) {
    proto::GetLayoutPartRequest request;
    request.set_pool_id(to_number(pool_id));
    request.set_server_id(server.get_instance()->get_ref().server_id());
    const auto response =
        cluster.run_task(cluster.get_admin_endpoint().call(server.get_options().listen_address, request));
    return encode_records(response.value().part().catalog()) == encode_records(cluster.get_pool_layout(pool_id));
  }

  LoadedCluster cluster{{.rack_count = 3, .servers_per_rack = 4, .hardware = kLargeHardware}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 2 * kGiB, .p99 = 200ms, .volume_bytes = kMiB});
  admin::AdminClient& admin = cluster.get_admin();
};

TEST_F(LargeCatalog, NewMembersGetTheChangesThatHappenDuringTheirTransfers) {
  constexpr size_t kVolumeCount = 1500;
  ASSERT_OK(create_filler_volumes(cluster, kVolumeCount, kLabelCount));
  for (int index = 0; index < 100; ++index)
    ASSERT_OK(cluster.run_task(admin.issue_credential("db", std::to_string(index))));
  ASSERT_OK(set_capacity(cluster, 200 * kGiB));
  const uint64_t initial_page_count = count_catalog_pages();
  cluster.run_task(run_in_parallel(cluster.get_admin_process(), 100, 100, [&](size_t index) -> Task<> {
    co_await sleep_for(cluster.get_admin_process(), static_cast<int64_t>(index) * 2ms);
    // The first and the last volumes, so that each transfer has passed some and not others.
    const std::string name = make_filler_name(index % 2 == 0 ? index : kVolumeCount - index);
    EXPECT_OK(co_await (index % 4 < 2 ? admin.delete_volume("db", name, /*is_forced=*/true)
                                      : admin.resize_volume("db", name, kMiB)));
    if (index % 2 == 0) EXPECT_OK(co_await admin.revoke_credential("db", std::to_string(index)));
  }));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 2min, 1s));
  EXPECT_GT(count_catalog_pages(), initial_page_count + 50);
  ASSERT_FALSE(list_plain_members().empty());
  for (SimulatedServer* member : list_plain_members()) EXPECT_TRUE(has_current_catalog(*member)) << member->get_name();
}

TEST_F(LargeCatalog, MemberFetchesThePagesFromAPeerWithoutAManager) {
  ASSERT_OK(set_capacity(cluster, 200 * kGiB));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 2min, 1s));
  cluster.advance_time(1min);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  SimulatedServer& member = *list_plain_members().at(0);
  ASSERT_OK(cluster.run_task(admin.set_maintenance({.names = {member.get_name()}}, 1h, /*is_forced=*/true)));
  // Only the manager misses the member.
  cluster.get_network().partition({&voters.front()->get_process()}, {&member.get_process()});
  cluster.advance_time(10s);
  ASSERT_OK(create_filler_volumes(cluster, 300, kLabelCount));
  ASSERT_OK(cluster.run_task(admin.issue_credential("db", "host")));
  ASSERT_OK(cluster.run_task(admin.create_volume("db", "wide", 100 * kGiB)));
  ASSERT_FALSE(has_current_catalog(member));
  for (uint64_t index = 0; index < 256; ++index)
    ASSERT_OK(cluster.run_task(
        cluster.get_gateways().front().write("db", "wide", index * kMiB, Buffer::copy_from(make_block(1)))));
  cluster.advance_time(1s);
  EXPECT_TRUE(has_current_catalog(member));
}

TEST_F(LargeCatalog, ListingOutlastsItsServerAndKeepsItsOrder) {
  constexpr size_t kVolumeCount = 1000;
  ASSERT_OK(create_filler_volumes(cluster, kVolumeCount, kLabelCount));
  const std::vector<admin::VolumeInfo> page =
      cluster.run_task(admin.list_volumes("db", make_filler_name(9), 200)).value();
  ASSERT_EQ(page.size(), 200);
  EXPECT_EQ(page.front().volume_name, make_filler_name(10));
  EXPECT_EQ(page.back().volume_name, make_filler_name(209));

  directory::DirectoryClient directory(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                                       {cluster.get_servers().front().get_options().listen_address});
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  std::vector<std::string> names;
  size_t page_count = 0;
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  ASSERT_OK(cluster.run_task(directory.visit_current_layout("db", selection, [&](const proto::PoolLayout& layout) {
    std::ranges::transform(layout.volumes(), std::back_inserter(names), &proto::VolumeLayout::name);
    if (++page_count == 2) cluster.get_simulation().schedule_callback(0s, [&] { manager.crash(); });
  })));
  EXPECT_GT(page_count, 10);
  ASSERT_EQ(names.size(), kVolumeCount + 1);
  for (size_t index = 0; index < kVolumeCount; ++index) ASSERT_EQ(names[index + 1], make_filler_name(index));
}

}  // namespace
}  // namespace fedpool::simulation
