// Interrupts a move, a creation and a deletion at each of their steps.

#include "pool/member.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

enum class Fault { kKill, kPowerLoss, kPause };
enum class Victim { kManager, kSource, kDestination };
enum class MoveStep { kRequested, kIntentCommitted, kAwarded, kStarted, kHalfCopied, kSynchronized, kCompleted };

const auto kFaults = testing::Values(Fault::kKill, Fault::kPowerLoss, Fault::kPause);

// Lasts longer than an election and a grace period.
void interrupt_server(LoadedCluster& cluster, SimulatedServer& server, Fault fault) {
  if (fault == Fault::kPause) {
    server.pause();
  } else {
    server.crash(fault == Fault::kKill ? CrashKind::kKill : CrashKind::kPowerLoss);
  }
  cluster.advance_time(10s);
  fault == Fault::kPause ? server.resume() : server.start();
}

// Drains one replica of a pool that has one shard.
class InterruptedMove : public testing::TestWithParam<std::tuple<Victim, Fault, MoveStep>> {
 protected:
  static constexpr uint64_t kDataBytes = 2 * kMiB;

  uint64_t get_applied_index() {
    return manager_.get_instance()
        ->get_group_host()
        .find_group(consensus::GroupId{to_number(pool_id_)})
        ->get_applied_index();
  }

  // Returns the status of the new replica once a ledger holds its grant.
  std::optional<replication::ReplicaStatus> find_new_replica() {
    for (SimulatedServer& server : cluster_.get_servers()) {
      const auto grants = server.get_instance()->get_ledger().list_movable_grants();
      if (grants.empty() || std::count(initial_.members().begin(), initial_.members().end(), server.get_name()) > 0)
        continue;
      destination_ = &server;
      return server.get_instance()->get_replica_host().get_status(GrantId{grants.front().grant_id()});
    }
    return std::nullopt;
  }

  bool has_reached(MoveStep step) {
    const auto replica = find_new_replica();
    switch (step) {
      case MoveStep::kRequested:
        return true;
      case MoveStep::kIntentCommitted:
        return get_applied_index() > initial_index_;
      case MoveStep::kAwarded:
        return replica.has_value();
      case MoveStep::kStarted:
        return cluster_.get_counters(pool_id_).started_move_count() > 0;
      case MoveStep::kHalfCopied:
        return replica && replica->copied_bytes >= kDataBytes / 2;
      case MoveStep::kSynchronized:
        return replica && replica->synced_number > 0;
      case MoveStep::kCompleted:
        return cluster_.get_counters(pool_id_).completed_move_count() > 0;
    }
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 1, .hardware = kSlowHardware}};
  PoolId pool_id_ = cluster_.create_loaded_pool({.capacity_bytes = kDataBytes, .iops = 20, .p99 = 1s}, kDataBytes);
  proto::PoolStatus initial_ = cluster_.get_pool_status(pool_id_);
  SimulatedServer& manager_ = *cluster_.find_manager(pool_id_);
  SimulatedServer& source_ = cluster_.get_plain_member(pool_id_);
  SimulatedServer* destination_ = nullptr;
  uint64_t initial_index_ = get_applied_index();
};

const auto kStepsWithDestination = testing::Values(MoveStep::kAwarded, MoveStep::kStarted, MoveStep::kHalfCopied,
                                                   MoveStep::kSynchronized, MoveStep::kCompleted);
INSTANTIATE_TEST_SUITE_P(BeforeAward, InterruptedMove,
                         testing::Combine(testing::Values(Victim::kManager, Victim::kSource), kFaults,
                                          testing::Values(MoveStep::kRequested, MoveStep::kIntentCommitted)));
INSTANTIATE_TEST_SUITE_P(AfterAward, InterruptedMove,
                         testing::Combine(testing::Values(Victim::kManager, Victim::kSource, Victim::kDestination),
                                          kFaults, kStepsWithDestination));

TEST_P(InterruptedMove, FinishesAndLeaksNoGrant) {
  const auto [victim, fault, step] = GetParam();
  ASSERT_EQ(initial_.shard_count(), 1);
  ASSERT_OK(set_drain(cluster_, source_));
  ASSERT_TRUE(cluster_.wait_until([&] { return has_reached(step); }, 10s, 0s));
  SimulatedServer& server = victim == Victim::kManager ? manager_ : victim == Victim::kSource ? source_ : *destination_;
  const bool has_other_destination = destination_ != nullptr && destination_ != &server;
  interrupt_server(cluster_, server, fault);
  ASSERT_OK(cluster_.verify_final_state());
  if (!has_other_destination || std::ranges::count(initial_.members(), server.get_name()) > (&server == &source_))
    return;
  // No other replica was on the interrupted server, so nothing is copied twice.
  EXPECT_EQ(cluster_.get_counters(pool_id_).started_move_count(), 1);
  EXPECT_LE(cluster_.get_counters(pool_id_).moved_bytes(), kDataBytes * 11 / 10);
}

TEST(DeposedManager, DoesNotDisownTheGrantsOfItsSuccessor) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool();
  SimulatedServer& manager = *cluster.find_manager(pool_id);
  manager.pause();
  cluster.get_network().isolate({&manager.get_process(), &cluster.get_admin_process()});
  cluster.advance_time(10s);
  manager.resume();
  proto::ReportMemberRequest request;
  request.set_pool_id(to_number(pool_id));
  request.mutable_report()->add_grants()->mutable_grant()->set_grant_id(1);
  EXPECT_THAT(cluster.run_task(cluster.get_admin_endpoint().call(manager.get_options().listen_address, request, 1min)),
              has_error(absl::StatusCode::kUnavailable));
}

TEST(DelayedCreation, DoesNotBringBackADeletedPool) {
  LoadedCluster cluster;
  TaskScope client;
  client.spawn(
      [&]() -> Task<> { EXPECT_OK(co_await cluster.get_admin().create_pool("db", PoolOptions().to_target())); });
  const auto is_creator = [](const SimulatedServer& server) {
    return !server.get_instance()->list_managed_pools().empty();
  };
  ASSERT_TRUE(cluster.wait_until([&] { return std::ranges::any_of(cluster.get_servers(), is_creator); }, 1s, 0s));
  SimulatedServer& creator = *std::ranges::find_if(cluster.get_servers(), is_creator);
  creator.pause();
  ASSERT_TRUE(cluster.wait_until([&] { return client.is_empty(); }, 2min));
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  creator.resume();
  cluster.advance_time(30s);
  EXPECT_TRUE(cluster.run_task(cluster.get_admin().list_pools())->empty());
  EXPECT_OK(cluster.wait_until_settled());
}

// The parameter selects after which callback of the pool's manager the fault occurs.
class InterruptedLifecycle : public testing::TestWithParam<std::tuple<Fault, int>> {
 protected:
  // Returns the outcome of `operation`, which the caller repeats while it is unknown.
  Status run_interrupted(const std::function<Task<Status>()>& operation) {
    SimulatedServer* manager = nullptr;
    int step_count = 0;
    cluster_.get_simulation().set_step_observer([&](SimulatedProcess& process) {
      for (SimulatedServer& server : cluster_.get_servers()) {
        if (&server.get_process() != &process || server.get_instance()->list_managed_pools().empty()) continue;
        manager = &server;
        ++step_count;
      }
    });
    Status status;
    TaskScope client;
    client.spawn([&]() -> Task<> {
      do {
        status = co_await operation();
      } while (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status));
    });
    EXPECT_TRUE(
        cluster_.wait_until([&] { return step_count > std::get<int>(GetParam()) || client.is_empty(); }, 1min, 0s));
    cluster_.get_simulation().set_step_observer({});
    interrupt_server(cluster_, *manager, std::get<Fault>(GetParam()));
    EXPECT_TRUE(cluster_.wait_until([&] { return client.is_empty(); }, 2min));
    return status;
  }

  size_t count_groups() {
    size_t group_count = 0;
    for (const SimulatedServer& server : cluster_.get_servers()) {
      if (server.is_serving()) group_count += server.get_instance()->get_group_host().get_group_count();
    }
    return group_count;
  }

  static constexpr size_t kVoterCount = 6;
  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 1}};
};

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedLifecycle,
                         testing::Combine(kFaults, testing::Values(0, 2, 4, 8, 12, 16, 24, 32, 48, 64, 80, 96, 128)));

TEST_P(InterruptedLifecycle, CreationYieldsExactlyOnePool) {
  ASSERT_OK(run_interrupted([&]() -> Task<Status> {
    co_return (co_await cluster_.get_admin().create_pool("db", PoolOptions().to_target())).status();
  }));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().create_volume("db", kDefaultVolumeName, 64 * kMiB)));
  const PoolId pool_id{cluster_.run_task(cluster_.get_admin().get_pool("db"))->pool_id()};
  ASSERT_OK(cluster_.run_task(cluster_.add_tenant(pool_id, "db", kMiB).write_all_blocks()));
  EXPECT_OK(cluster_.verify_final_state());
  EXPECT_TRUE(cluster_.wait_until([&] { return count_groups() == 2 * kVoterCount; }, 2min)) << count_groups();
}

TEST_P(InterruptedLifecycle, DeletionLeavesNothing) {
  const PoolId pool_id = cluster_.create_loaded_pool();
  cluster_.remove_tenant(pool_id);
  const Status status = run_interrupted([&] { return cluster_.get_admin().delete_pool("db"); });
  EXPECT_TRUE(status.ok() || absl::IsNotFound(status)) << status;
  EXPECT_OK(cluster_.wait_until_settled());
  EXPECT_TRUE(cluster_.wait_until([&] { return count_groups() == kVoterCount; }, 2min)) << count_groups();
  EXPECT_TRUE(cluster_.run_task(cluster_.get_admin().list_pools())->empty());
}

}  // namespace
}  // namespace fedpool::simulation
