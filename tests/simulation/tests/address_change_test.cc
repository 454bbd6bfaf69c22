// Two of three servers restart at new addresses, while the third, their only valid join address, is down.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class AllAddressesChange : public testing::Test {
 protected:
  // Reads through a new gateway that has the present addresses.
  Result<Block> read_after_restarts(bool updates_join_address) {
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(5s);
    SimulatedServer& absent =
        cluster_.get_server(cluster_.get_pool_layout(pool_id_).shards(0).replicas(0).server().name());
    Address previous_address;
    for (SimulatedServer& server : cluster_.get_servers()) server.crash();
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (&server == &absent) continue;
      server::ServerOptions& options = server.get_options();
      if (updates_join_address && !previous_address.empty()) options.join_addresses = {previous_address};
      previous_address = options.listen_address = server.get_name() + ":7001";
      server.start();
    }
    cluster_.advance_time(30s);
    cluster_.refresh_join_addresses();
    cluster_.add_gateway();
    return cluster_.read_block(pool_id_, 0, /*gateway_index=*/1);
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .copy_count = 2});
};

TEST_F(AllAddressesChange, KnownIssueServersThatKnowNoPresentAddressServeNoRead) {
  EXPECT_THAT(read_after_restarts(/*updates_join_address=*/false), has_error(absl::StatusCode::kUnavailable));
}

TEST_F(AllAddressesChange, OneValidJoinAddressRestoresTheReads) {
  EXPECT_EQ(read_after_restarts(/*updates_join_address=*/true).value(), make_block(1));
}

}  // namespace
}  // namespace fedpool::simulation
