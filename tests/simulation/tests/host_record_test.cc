// What the host record shows about a disk after a reboot, and what `--trust-host-record` makes of a match.

#include "base/disk_evidence.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

// A pool with one shard. Gateway 0 has written the value 1 to block 0.
class HostRecordTest : public testing::Test {
 protected:
  HostRecordTest(size_t rack_count, size_t servers_per_rack, uint32_t copy_count, bool trusts_host_record)
      : cluster_({.rack_count = rack_count,
                  .servers_per_rack = servers_per_rack,
                  .gateway_count = 3,
                  .configure_server = [=](size_t, server::ServerOptions& options,
                                          ServerHardware&) { options.trusts_host_record = trusts_host_record; }}),
        pool_id_(cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = copy_count})) {}

  void SetUp() override {
    for (const size_t gateway_index : {2, 1}) ASSERT_EQ(read_value(gateway_index), 0);
    ASSERT_OK(write_value(1));
    cluster_.advance_time(20s);
    const proto::ShardConfig config = get_config();
    for (const auto& replica : config.replicas()) replicas_.push_back(&cluster_.get_server(replica.server().name()));
    for (const auto& standby : config.standbys()) standbys_.push_back(&cluster_.get_server(standby.server().name()));
  }

  proto::ShardConfig get_config() { return cluster_.get_pool_layout(pool_id_).shards(0); }
  Status write_value(uint8_t value) { return cluster_.write_block(pool_id_, 0, make_block(value)); }

  std::optional<int> read_value(size_t gateway_index = 0) {
    const Result<Block> block = cluster_.read_block(pool_id_, 0, gateway_index);
    return block.ok() ? std::optional<int>(block->front()) : std::nullopt;
  }

  ServerList list_servers_except(const ServerList& excluded) {
    ServerList servers;
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (std::ranges::count(excluded, &server) == 0) servers.push_back(&server);
    }
    return servers;
  }

  static void crash_servers(const ServerList& servers, CrashKind kind = CrashKind::kKill) {
    for (SimulatedServer* server : servers) server->crash(kind);
  }

  void start_servers(const ServerList& servers) {
    for (SimulatedServer* server : servers) {
      if (!server->is_serving()) server->start();
    }
    ASSERT_TRUE(cluster_.wait_until([&] { return std::ranges::all_of(servers, &SimulatedServer::is_serving); }, 15s));
  }

  // Returns the evidence after the reboot, with `image` or else the present disk.
  const proto::DiskEvidence& reboot_with_disk(SimulatedServer& server, const std::optional<DiskImage>& image = {}) {
    server.crash(CrashKind::kPowerLoss);
    if (image) server.get_device().restore_image(*image);
    start_servers({&server});
    return server.get_instance()->get_disk_evidence();
  }

  [[nodiscard]] bool wait_for_convergence() {
    cluster_.advance_time(3s);
    return cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 2min);
  }

  uint32_t count_servers_without_record() {
    cluster_.advance_time(5s);
    uint32_t server_count = 0;
    for (const auto& rack : replicas_[1]->get_instance()->get_membership().get_rack_summaries()) {
      server_count += rack.no_host_record_count();
    }
    return server_count;
  }

  LoadedCluster cluster_;
  PoolId pool_id_;
  ServerList replicas_;
  ServerList standbys_;
};

class HostRecord : public HostRecordTest {
 protected:
  HostRecord() : HostRecordTest(3, 2, 3, /*trusts_host_record=*/false) {}

  // Returns a disk of the first replica that lacks the value 2, which is `age` old.
  DiskImage copy_disk_before_write(Duration age = 2s) {
    DiskImage image = replicas_[0]->get_device().get_image();
    EXPECT_OK(write_value(2));
    cluster_.advance_time(age);
    return image;
  }

  // Whether the verdict on an old disk survives a reboot before its catch-up.
  bool is_rollback_remembered() {
    const DiskImage image = copy_disk_before_write();
    cluster_.get_network().isolate({&replicas_[0]->get_process()});
    EXPECT_TRUE(reboot_with_disk(*replicas_[0], image).is_rolled_back());
    cluster_.advance_time(5s);
    return reboot_with_disk(*replicas_[0]).is_rolled_back();
  }

  bool is_rollback_remembered_after_catch_up() {
    EXPECT_TRUE(reboot_with_disk(*replicas_[0], copy_disk_before_write()).is_rolled_back());
    EXPECT_TRUE(wait_for_convergence());
    return reboot_with_disk(*replicas_[0]).is_rolled_back();
  }

  // Cuts the power during several writes of the record. Returns how often that has hidden an old disk.
  // The simulated device tears at most 1 in 16 of them between the header and the checksum, so it takes many rounds.
  int count_rollbacks_hidden_by_torn_writes() {
    int hidden_count = 0;
    for (int round = 0; round < 192; ++round) {
      const DiskImage image = copy_disk_before_write();
      const DeviceCounters& counters = replicas_[0]->get_host_record_device()->get_counters();
      const uint64_t write_count = counters.write_count;
      EXPECT_OK(write_value(3));
      EXPECT_TRUE(cluster_.wait_until([&] { return counters.write_count > write_count; }, 2s, 50us));
      hidden_count += reboot_with_disk(*replicas_[0], image).is_rolled_back() ? 0 : 1;
      EXPECT_TRUE(wait_for_convergence());
      EXPECT_FALSE(reboot_with_disk(*replicas_[0]).is_rolled_back());
      EXPECT_TRUE(wait_for_convergence());
    }
    return hidden_count;
  }
};

TEST_F(HostRecord, DetectsADiskThatLacksOneWriteAfterAReboot) {
  EXPECT_TRUE(reboot_with_disk(*replicas_[0], copy_disk_before_write()).is_rolled_back());
  EXPECT_THAT(replicas_[0]->get_instance()->confirm_disk(), has_error(absl::StatusCode::kFailedPrecondition));
}

TEST_F(HostRecord, DetectsAMissingPeriodicWrite) {
  const auto planted_bug = enable_planted_bug("server.no_periodic_host_record");
  cluster_.advance_time(2s);
  EXPECT_FALSE(reboot_with_disk(*replicas_[0], copy_disk_before_write()).is_rolled_back());
}

TEST_F(HostRecord, CoversTheLastWriteBeforeACleanStop) {
  const auto planted_bug = enable_planted_bug("server.no_periodic_host_record");
  cluster_.advance_time(2s);
  const DiskImage image = copy_disk_before_write(10ms);
  cluster_.run_task(replicas_[0]->get_instance()->prepare_shutdown());
  EXPECT_TRUE(reboot_with_disk(*replicas_[0], image).is_rolled_back());
}

TEST_F(HostRecord, DetectsAnOldDiskAtAnotherPath) {
  replicas_[0]->get_options().device_path = "renamed";
  EXPECT_TRUE(reboot_with_disk(*replicas_[0], copy_disk_before_write()).is_rolled_back());
}

TEST_F(HostRecord, MatchIsNoEvidenceByDefault) {
  const Incarnation incarnation = replicas_[0]->get_instance()->get_incarnation();
  const proto::DiskEvidence& evidence = reboot_with_disk(*replicas_[0]);
  cluster_.advance_time(1min);
  EXPECT_FALSE(evidence.is_rolled_back());
  EXPECT_THAT(evidence.matched_incarnations(), testing::Contains(to_number(incarnation)));
  EXPECT_FALSE(continues_incarnation(evidence, incarnation));
}

TEST_F(HostRecord, KeepsTheVerdictUntilTheCatchUp) { EXPECT_TRUE(is_rollback_remembered()); }

TEST_F(HostRecord, DetectsAVerdictThatIsNotRecorded) {
  const auto planted_bug = enable_planted_bug("server.rollback_not_recorded");
  EXPECT_FALSE(is_rollback_remembered());
}

TEST_F(HostRecord, ErasesTheVerdictAfterTheCatchUp) { EXPECT_FALSE(is_rollback_remembered_after_catch_up()); }

TEST_F(HostRecord, DetectsAVerdictThatIsNeverErased) {
  const auto planted_bug = enable_planted_bug("server.rollback_never_erased");
  EXPECT_TRUE(is_rollback_remembered_after_catch_up());
}

TEST_F(HostRecord, PowerLossAtAnyPointOfTheStartKeepsTheVerdictOnAnOldDisk) {
  const DiskImage image = copy_disk_before_write();
  SimulatedServer& server = *replicas_[0];
  server.crash(CrashKind::kPowerLoss);
  HostImage host = server.copy_host();
  host.disk = image;
  cluster_.get_network().isolate({&server.get_process()});
  for (Duration delay = 100us; delay < 40ms; delay += 200us) {
    server.crash(CrashKind::kPowerLoss);
    server.restore_host(host);
    server.start();
    cluster_.advance_time(delay);
    EXPECT_TRUE(reboot_with_disk(server).is_rolled_back()) << delay / 1us;
  }
}

TEST_F(HostRecord, PowerLossAtAnyPointOfTheStartKeepsTheMatch) {
  cluster_.get_network().isolate({&replicas_[0]->get_process()});
  for (Duration delay = 100us; delay < 40ms; delay += 200us) {
    const Incarnation incarnation = replicas_[0]->get_instance()->get_incarnation();
    reboot_server(*replicas_[0]);
    cluster_.advance_time(delay);
    EXPECT_THAT(reboot_with_disk(*replicas_[0]).matched_incarnations(), testing::Contains(to_number(incarnation)));
  }
}

TEST_F(HostRecord, TornWriteLeavesThePreviousRecord) { EXPECT_EQ(count_rollbacks_hidden_by_torn_writes(), 0); }

TEST_F(HostRecord, DetectsARecordInOneSlot) {
  const auto planted_bug = enable_planted_bug("server.host_record_in_one_slot");
  EXPECT_GT(count_rollbacks_hidden_by_torn_writes(), 0);
}

TEST_F(HostRecord, IdleServerWritesNoRecord) {
  cluster_.advance_time(1min);
  const DeviceCounters& counters = replicas_[0]->get_host_record_device()->get_counters();
  const uint64_t write_count = counters.write_count;
  cluster_.advance_time(1min);
  EXPECT_LE(counters.write_count - write_count, 2);
}

TEST_F(HostRecord, StalledSystemDiskDelaysNoWriteAndIsReportedUntilItRecovers) {
  replicas_[0]->get_host_record_device()->set_stalled(true);
  for (int count = 0; count < 50; ++count) {
    const TimePoint start_time = cluster_.get_simulation().get_time();
    ASSERT_OK(write_value(2));
    EXPECT_LT(cluster_.get_simulation().get_time() - start_time, 5ms);
    cluster_.advance_time(100ms);
  }
  EXPECT_EQ(count_servers_without_record(), 1);
  replicas_[0]->get_host_record_device()->set_stalled(false);
  EXPECT_EQ(count_servers_without_record(), 0);
  EXPECT_FALSE(reboot_with_disk(*replicas_[0]).matched_incarnations().empty());
}

TEST_F(HostRecord, StalledSyncAtTheStartHidesNoOldDisk) {
  const DiskImage image = copy_disk_before_write();
  SimulatedServer& server = *replicas_[0];
  const auto& device = server.get_host_record_device();
  server.crash(CrashKind::kPowerLoss);
  server.get_device().restore_image(image);
  const uint64_t sync_count = device->get_counters().sync_count;
  server.start();
  ASSERT_TRUE(cluster_.wait_until([&] { return device->get_counters().sync_count > sync_count; }, 5s, 10us));
  device->set_stalled(true);
  ASSERT_TRUE(cluster_.wait_until([&] { return server.is_serving(); }, 15s));
  EXPECT_TRUE(server.get_instance()->get_disk_evidence().is_rolled_back());
  EXPECT_EQ(count_servers_without_record(), 1);
  device->set_stalled(false);
  EXPECT_EQ(count_servers_without_record(), 0);
}

TEST_F(HostRecord, StalledSystemDiskBlocksNoReadFromABareMajority) {
  for (SimulatedServer* server : replicas_) server->get_host_record_device()->set_stalled(true);
  cluster_.get_gateways()[0].crash();
  crash_servers(list_servers_except({replicas_[0], replicas_[1]}));
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(HostRecord, ServerStartsWithAnUnreadableRecordAndIsNoCloneAtItsNextReboot) {
  replicas_[0]->get_host_record_device()->get_options().fails_reads = true;
  reboot_with_disk(*replicas_[0]);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(count_servers_without_record(), 1);
  replicas_[2]->crash();
  reboot_with_disk(*replicas_[0]);
  EXPECT_EQ(read_value(), 1);
}

TEST_F(HostRecord, DiskWithoutARecordIsNoCloneAtItsFirstStartWithOne) {
  SimulatedServer& server = *replicas_[0];
  const auto open_host_record = std::exchange(server.get_options().open_host_record, nullptr);
  reboot_with_disk(server);
  ASSERT_TRUE(wait_for_convergence());
  replicas_[2]->crash();
  server.crash(CrashKind::kPowerLoss);
  server.restore_host({server.get_device().get_image()});
  server.get_options().open_host_record = open_host_record;
  start_servers({&server});
  EXPECT_EQ(read_value(), 1);
  EXPECT_EQ(count_servers_without_record(), 0);
}

// The replicas A, B and C are in three racks. A read has seen a value while only B and C ran. B then reboots with a
// disk from before that read, and A replaces C. The parameter is the number of copies: with two, C is the voting
// standby.
class BareMajority : public HostRecordTest, public testing::WithParamInterface<uint32_t> {
 protected:
  BareMajority() : HostRecordTest(GetParam(), 3, GetParam(), /*trusts_host_record=*/false) {}

  void SetUp() override {
    HostRecordTest::SetUp();
    server_a_ = replicas_[0];
    server_b_ = replicas_[1];
    server_c_ = GetParam() == 3 ? replicas_[2] : standbys_[0];
    // Two copies have a majority without a write quorum only in one rack.
    if (server_a_->get_rack() == server_c_->get_rack()) std::swap(server_a_, server_b_);
    // Only the requested syncs remain, so every rollback is shorter than the lag of the record.
    test_hooks::get_planted_bugs().at("server.no_periodic_host_record") = true;
    cluster_.advance_time(2s);
    image_ = server_b_->copy_host();
  }

  void TearDown() override { test_hooks::get_planted_bugs().at("server.no_periodic_host_record") = false; }

  // Gateway 0 sends the value 2, which reaches only `holders`. Afterwards only B and C run.
  void start_write(const ServerList& holders) {
    ProcessList unreached;
    for (const SimulatedServer* server : list_servers_except(holders)) unreached.push_back(&server->get_process());
    cluster_.get_network().partition({&cluster_.get_gateways()[0].get_process()}, unreached);
    crash_servers(list_servers_except({server_b_, server_c_, holders[0]}));
    SimulatedGateway& gateway = cluster_.get_gateways()[0];
    client::Volume* volume = cluster_.run_task(gateway.get_open_volume("db", kDefaultVolumeName)).value();
    gateway.get_tasks().spawn([this, volume]() -> Task<> {
      (co_await volume->write(0, Buffer::copy_from(make_block(2)), connection_)).IgnoreError();
    });
    cluster_.advance_time(400ms);
    server_a_->crash();
  }

  void read_write_of_crashed_gateway() {
    start_write({server_b_, server_c_});
    cluster_.get_gateways()[0].crash();
    ASSERT_EQ(read_value(1), 2);
  }

  void read_pending_write_of_closed_connection() {
    start_write({server_b_, server_c_});
    connection_.is_closed = true;
    ASSERT_EQ(read_value(), 2);
  }

  void read_beside_failed_write() {
    // The handovers deliver a watermark, so the next owner has nothing to store again.
    for (const size_t gateway_index : {1, 0}) ASSERT_EQ(read_value(gateway_index), 1);
    start_write({server_a_});
    cluster_.get_gateways()[0].crash(CrashKind::kPowerLoss);
    ASSERT_EQ(read_value(1), 1);
  }

  std::optional<int> read_after_rollback(bool restores_host = false) {
    for (const size_t index : {0, 1}) cluster_.get_gateways()[index].crash();
    server_c_->crash();
    server_b_->crash(CrashKind::kPowerLoss);
    server_b_->get_device().restore_image(image_.disk);
    if (restores_host) server_b_->restore_host(image_);
    start_servers(list_servers_except({server_c_}));
    return read_value(2);
  }

  void expect_value_after_rollback(int value) {
    EXPECT_EQ(read_after_rollback().value_or(value), value);
    start_servers({server_c_});
    EXPECT_EQ(read_value(2), value);
    ASSERT_TRUE(wait_for_convergence());
    EXPECT_EQ(read_value(2), value);
  }

  TenantConnection connection_;
  SimulatedServer* server_a_ = nullptr;
  SimulatedServer* server_b_ = nullptr;
  SimulatedServer* server_c_ = nullptr;
  HostImage image_;
};

INSTANTIATE_TEST_SUITE_P(CopyCount, BareMajority, testing::Values(2, 3));

TEST_P(BareMajority, RewrittenValueSurvivesAnOldDisk) {
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  expect_value_after_rollback(2);
}

TEST_P(BareMajority, PendingValueSurvivesAnOldDisk) {
  ASSERT_NO_FATAL_FAILURE(read_pending_write_of_closed_connection());
  expect_value_after_rollback(2);
}

TEST_P(BareMajority, SealedWriteStaysVoidAfterAnOldDisk) {
  ASSERT_NO_FATAL_FAILURE(read_beside_failed_write());
  expect_value_after_rollback(1);
}

TEST_P(BareMajority, DetectsAnIgnoredRecord) {
  const auto planted_bug = enable_planted_bug("server.ignore_host_record");
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  EXPECT_EQ(read_after_rollback(), 1);
}

TEST_P(BareMajority, DetectsAReadBeforeTheSyncOfTheRecords) {
  const auto planted_bug = enable_planted_bug("read_without_host_record");
  ASSERT_NO_FATAL_FAILURE(read_pending_write_of_closed_connection());
  EXPECT_EQ(read_after_rollback(), 1);
}

TEST_P(BareMajority, DetectsASealBeforeTheSyncOfTheRecords) {
  const auto planted_bug = enable_planted_bug("seal_without_host_record");
  ASSERT_NO_FATAL_FAILURE(read_beside_failed_write());
  EXPECT_EQ(read_after_rollback(), 2);
}

// Assumption A1 of docs/guarantees.md: the reachable servers are as after a plain reboot, and so must serve.
TEST_P(BareMajority, RestoredHostPassesForAReboot) {
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  EXPECT_EQ(read_after_rollback(/*restores_host=*/true), 1);
}

// B's host is restored whole, and recovers from A while C is cut off from the other servers. Assumption A1 lets the
// outcome of the write change, but only once.
class RestoredHost : public BareMajority {
 protected:
  using Values = std::vector<std::optional<int>>;

  void cut_off_from_servers(SimulatedServer* server) {
    ProcessList others;
    for (const SimulatedServer* other : list_servers_except({server})) others.push_back(&other->get_process());
    cluster_.get_network().partition({&server->get_process()}, others);
  }

  std::optional<int> read_without(const SimulatedServer* server, size_t gateway_index, uint64_t block_index = 0) {
    SimulatedNetwork& network = cluster_.get_network();
    const PartitionId partition_id =
        network.partition({&server->get_process()}, {&cluster_.get_gateways()[gateway_index].get_process()});
    const Result<Block> block = cluster_.read_block(pool_id_, block_index, gateway_index);
    network.heal(partition_id);
    return block.ok() ? std::optional<int>(block->front()) : std::nullopt;
  }

  // Gateway 1 sends requests to A under the epoch that A has missed, and then crashes.
  void use_absent_replica() {
    start_servers({server_a_});
    ASSERT_EQ(read_without(server_c_, 1, /*block_index=*/1), 0);
    cluster_.advance_time(200ms);
    cluster_.get_gateways()[1].crash();
  }

  void restore_host() {
    cut_off_from_servers(server_c_);
    server_b_->crash(CrashKind::kPowerLoss);
    server_b_->restore_host(image_);
  }

  // Gateway 1 hands over the epoch of its seal after B's restore. No gateway that knows the seal survives.
  Values read_after_late_handover() {
    restore_host();
    start_servers({server_b_});
    cluster_.advance_time(2s);
    EXPECT_EQ(read_without(server_b_, 2), std::nullopt);
    for (const size_t index : {1, 2}) cluster_.get_gateways()[index].crash();
    cluster_.get_gateways()[2].start();
    return read_from_changing_majorities(2);
  }

  Values read_after_restore(size_t gateway_index) {
    restore_host();
    return read_from_changing_majorities(gateway_index);
  }

  Values read_from_changing_majorities(size_t gateway_index) {
    start_servers(list_servers_except({server_c_}));
    Values values;
    for (const SimulatedServer* absent : {server_c_, server_a_, server_c_})
      values.push_back(read_without(absent, gateway_index));
    // A fence with every member merges all seals.
    cluster_.advance_time(10s);
    values.push_back(read_without(server_a_, gateway_index));
    return values;
  }
};

INSTANTIATE_TEST_SUITE_P(CopyCount, RestoredHost, testing::Values(3));

TEST_P(RestoredHost, ValueThatHasDisappearedDoesNotReturn) {
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  EXPECT_EQ(read_after_restore(1), Values({1, 1, 1, 1}));
}

TEST_P(RestoredHost, DetectsIncompleteBlocksThatAreNotChecked) {
  const auto planted_bug = enable_planted_bug("trust_incomplete_blocks");
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  EXPECT_THAT(read_after_restore(1), testing::ElementsAre(1, 2, 1, testing::_));
}

TEST_P(RestoredHost, ValueDoesNotReturnThroughAnotherGateway) {
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  ASSERT_NO_FATAL_FAILURE(use_absent_replica());
  EXPECT_EQ(read_after_restore(2), Values({1, 1, 1, 1}));
}

TEST_P(RestoredHost, DetectsAWatermarkWithoutItsSeal) {
  const auto planted_bug = enable_planted_bug("watermark_without_seal");
  ASSERT_NO_FATAL_FAILURE(read_write_of_crashed_gateway());
  ASSERT_NO_FATAL_FAILURE(use_absent_replica());
  EXPECT_THAT(read_after_restore(2), testing::ElementsAre(1, 2, testing::_, testing::_));
}

TEST_P(RestoredHost, FailedWriteThatTakesEffectLateStays) {
  ASSERT_NO_FATAL_FAILURE(read_beside_failed_write());
  EXPECT_EQ(read_after_late_handover(), Values({2, 2, 2, 2}));
}

TEST_P(RestoredHost, DetectsAWatermarkFromBeforeTheRestore) {
  const auto planted_bug = enable_planted_bug("accept_outdated_release");
  ASSERT_NO_FATAL_FAILURE(read_beside_failed_write());
  EXPECT_THAT(read_after_late_handover(), testing::ElementsAre(2, testing::_, testing::_, 1));
}

// Two copies on six servers in six racks, which are all voters.
class TrustedHostRecord : public HostRecordTest {
 protected:
  TrustedHostRecord() : HostRecordTest(6, 1, 2, /*trusts_host_record=*/true) {}

  // Only the first replica and the standby of the shard return.
  void cycle_power_and_lose_second_replica() {
    crash_servers(list_servers_except({}), CrashKind::kPowerLoss);
    start_servers(list_servers_except({replicas_[1]}));
  }

  // The manager readmits both members as unverified. All other servers stop before the records are trusted.
  void cycle_power_and_lose_manager() {
    const ServerList members{replicas_[0], standbys_[0]};
    cycle_power_and_lose_second_replica();
    const auto is_readmitted = [&](const SimulatedServer* server) {
      const GrantId grant_id = server->get_instance()->get_ledger().get_grants().begin()->first;
      return server->get_instance()->get_replica_host().get_status(grant_id)->config_number != 0;
    };
    ASSERT_TRUE(cluster_.wait_until([&] { return std::ranges::all_of(members, is_readmitted); }, 9s));
    crash_servers(list_servers_except(members));
  }

  // Returns a disk of the first replica without the value 2, which only the two replicas store.
  HostImage write_to_replicas_only() {
    HostImage image = replicas_[0]->copy_host();
    standbys_[0]->crash();
    EXPECT_OK(write_value(2));
    cluster_.get_gateways()[0].crash();
    replicas_[1]->crash();
    start_servers(standbys_);
    cluster_.advance_time(1200ms);
    return image;
  }

  // The host of the first replica loses its record of the value 2, and a later reboot matches the new record.
  std::optional<int> read_after_unverified_start() {
    SimulatedServer& server = *replicas_[0];
    HostImage image = server.copy_host();
    server.crash();
    start_servers({&server});
    EXPECT_TRUE(wait_for_convergence());
    write_to_replicas_only();
    server.crash(CrashKind::kPowerLoss);
    server.restore_host(image);
    start_servers({&server});
    cluster_.advance_time(20s);
    reboot_with_disk(server);
    return read_value(1);
  }

  // The record fails, and the disk then loses the value 2.
  std::optional<int> read_after_rollback_beside_failed_record() {
    replicas_[0]->get_host_record_device()->get_options().fails_writes = true;
    EXPECT_OK(write_value(1));
    cluster_.advance_time(5s);
    const HostImage image = write_to_replicas_only();
    replicas_[0]->crash(CrashKind::kPowerLoss);
    replicas_[0]->restore_host(image);
    replicas_[0]->get_host_record_device()->get_options().fails_writes = false;
    start_servers({replicas_[0]});
    return read_value(1);
  }
};

TEST_F(TrustedHostRecord, PowerCycleWithALostReplicaNeedsNoOperator) {
  cycle_power_and_lose_second_replica();
  EXPECT_EQ(read_value(), 1);
  EXPECT_OK(write_value(2));
  EXPECT_TRUE(wait_for_convergence());
}

TEST_F(TrustedHostRecord, SameCycleWaitsWithoutTheFlag) {
  for (SimulatedServer& server : cluster_.get_servers()) server.get_options().trusts_host_record = false;
  cycle_power_and_lose_second_replica();
  EXPECT_EQ(read_value(), std::nullopt);
}

TEST_F(TrustedHostRecord, RepeatedPowerCyclesNeedNoOperator) {
  for (const Duration uptime : {10ms, 3000ms, 8000ms}) {
    cycle_power_and_lose_second_replica();
    cluster_.advance_time(uptime);
  }
  restart_server(*replicas_[0]);
  EXPECT_EQ(read_value(), 1);
}

TEST_F(TrustedHostRecord, MembersServeWithoutAnyOtherServer) {
  crash_servers(list_servers_except({}), CrashKind::kPowerLoss);
  start_servers({replicas_[0], standbys_[0]});
  EXPECT_EQ(read_value(), 1);
  EXPECT_OK(write_value(2));
}

TEST_F(TrustedHostRecord, MembersServeIfTheManagerVanishesWithinTheDelay) {
  ASSERT_NO_FATAL_FAILURE(cycle_power_and_lose_manager());
  EXPECT_EQ(read_value(), 1);
  reboot_with_disk(*replicas_[0]);
  EXPECT_EQ(read_value(), 1);
}

TEST_F(TrustedHostRecord, ConfirmationServesIfTheManagerHasVanished) {
  for (SimulatedServer& server : cluster_.get_servers()) server.get_options().trusts_host_record = false;
  ASSERT_NO_FATAL_FAILURE(cycle_power_and_lose_manager());
  EXPECT_EQ(read_value(), std::nullopt);
  for (SimulatedServer* server : {replicas_[0], standbys_[0]}) ASSERT_OK(server->get_instance()->confirm_disk());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(TrustedHostRecord, DetectsTrustThatNeedsAManager) {
  const auto planted_bug = enable_planted_bug("verification_needs_manager");
  ASSERT_NO_FATAL_FAILURE(cycle_power_and_lose_manager());
  EXPECT_EQ(read_value(), std::nullopt);
}

TEST_F(TrustedHostRecord, OldDiskIsNotTrusted) {
  reboot_with_disk(*replicas_[0], write_to_replicas_only().disk);
  EXPECT_EQ(read_value(1), std::nullopt);
  start_servers({replicas_[1]});
  EXPECT_EQ(read_value(1), 2);
}

TEST_F(TrustedHostRecord, RestoredHostCatchesUpFromAPeerThatReturnsWithinTheDelay) {
  const HostImage image = write_to_replicas_only();
  replicas_[0]->crash(CrashKind::kPowerLoss);
  replicas_[0]->restore_host(image);
  start_servers({replicas_[0]});
  cluster_.advance_time(5s);
  start_servers({replicas_[1]});
  cluster_.advance_time(4s);
  replicas_[1]->crash();
  EXPECT_EQ(read_value(1), 2);
}

TEST_F(TrustedHostRecord, MatchDoesNotRepairAnUnverifiedDisk) {
  EXPECT_EQ(read_after_unverified_start(), std::nullopt);
}

TEST_F(TrustedHostRecord, DetectsAMatchThatRepairsAnUnverifiedDisk) {
  const auto planted_bug = enable_planted_bug("host_record_repairs_unverified_disk");
  EXPECT_EQ(read_after_unverified_start(), 1);
}

TEST_F(TrustedHostRecord, FailedRecordIsNotTrusted) {
  EXPECT_EQ(read_after_rollback_beside_failed_record(), std::nullopt);
}

TEST_F(TrustedHostRecord, DetectsTrustInAFailedRecord) {
  const auto planted_bug = enable_planted_bug("server.trust_stale_host_record");
  EXPECT_EQ(read_after_rollback_beside_failed_record(), 1);
}

}  // namespace
}  // namespace fedpool::simulation
