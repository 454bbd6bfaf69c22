// Known issues of README.md: faults of single links that stall a repair or falsify the status.

#include <gtest/gtest-spi.h>

#include "simulation/runtime/shared_resources.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// A pool with one shard on eight servers. `replicas_` are two of its replicas that are not its manager.
class SingleLink : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(20s);
    manager_ = cluster_.find_manager(pool_id_);
    const proto::ShardConfig config = get_config();
    for (const proto::ShardMember& replica : config.replicas()) {
      SimulatedServer& server = cluster_.get_server(replica.server().name());
      if (&server != manager_ && replicas_.size() < 2) replicas_.push_back(&server);
    }
  }

  proto::ShardConfig get_config() { return cluster_.get_pool_layout(pool_id_).shards(0); }

  bool wait_for_replacement(const SimulatedServer& server) {
    const auto is_replaced = [&] {
      if (cluster_.find_manager(pool_id_) == nullptr) return false;
      const proto::ShardConfig config = get_config();
      return std::ranges::none_of(config.replicas(), [&](const proto::ShardMember& replica) {
        return replica.server().name() == server.get_name();
      });
    };
    return cluster_.wait_until(is_replaced, 1min, 100ms);
  }

  SharedLink slow_link_{1e9};
  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 5s});
  SimulatedServer* manager_ = nullptr;
  std::vector<SimulatedServer*> replicas_;
};

TEST_F(SingleLink, SlowLinkOfAReplicaDelaysNoRepair) {
  slow_link_.delay = 150ms;
  replicas_[1]->get_process().set_link(&slow_link_);
  cluster_.advance_time(20s);
  replicas_[0]->crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(wait_for_replacement(*replicas_[0]));
}

TEST_F(SingleLink, KnownIssueSlowLinkOfTheManagerStopsARepair) {
  slow_link_.delay = 150ms;
  manager_->get_process().set_link(&slow_link_);
  cluster_.advance_time(20s);
  replicas_[0]->crash(CrashKind::kPowerLoss);
  const bool is_repaired = wait_for_replacement(*replicas_[0]);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

TEST_F(SingleLink, KnownIssueRepairKeepsADestinationThatIsCutOffFromASource) {
  const proto::ShardConfig old_config = get_config();
  replicas_[0]->crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster_.wait_until([&] { return !get_config().next_replicas().empty(); }, 1min, 100us));
  const proto::ShardConfig config = get_config();
  const auto destination = std::ranges::find_if(config.next_replicas(), [&](const proto::ShardMember& member) {
    return std::ranges::count(old_config.replicas(), member.grant_id(), &proto::ShardMember::grant_id) == 0;
  });
  ASSERT_NE(destination, config.next_replicas().end());
  cluster_.get_network().partition({&cluster_.get_server(destination->server().name()).get_process()},
                                   {&replicas_[1]->get_process()});
  const bool is_repaired = wait_for_replacement(*replicas_[0]);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

TEST_F(SingleLink, KnownIssueManagerThatIsCutOffFromTwoReplicasReportsAnOutage) {
  cluster_.get_network().partition({&manager_->get_process()},
                                   {&replicas_[0]->get_process(), &replicas_[1]->get_process()});
  cluster_.advance_time(1min);
  ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(2)));
  ASSERT_EQ(cluster_.read_block(pool_id_, 0).value_or(Block()), make_block(2));
  const bool is_available = cluster_.get_pool_status(pool_id_).state() != proto::POOL_STATE_UNAVAILABLE;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_available), "is_available");
}

}  // namespace
}  // namespace fedpool::simulation
