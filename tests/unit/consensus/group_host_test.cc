#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/test_hooks.h"
#include "consensus/leader_client.h"
#include "consensus/raft_config.h"
#include "unit/consensus/host_fleet.h"

namespace fedpool::consensus {
namespace {

using simulation::has_error;

constexpr GroupId kGroupId{7};

// Concatenates its commands, and returns the new length.
class TextMachine final : public StateMachine {
 public:
  Result<std::string> apply_command(std::string_view command) override {
    if (command.empty()) return absl::InvalidArgumentError("empty command");
    return std::to_string(text_.append(command).size());
  }
  [[nodiscard]] std::string save_snapshot() const override { return text_; }
  void restore_snapshot(std::string_view snapshot) override { text_ = snapshot; }
  void start_leading(uint64_t /*term*/) override { EXPECT_FALSE(std::exchange(is_leading_, true)); }
  void stop_leading() override { EXPECT_TRUE(std::exchange(is_leading_, false)); }
  ~TextMachine() override { EXPECT_FALSE(is_leading_); }

 private:
  std::string text_;
  bool is_leading_ = false;
};

class GroupHostTest : public HostFleetTest {
 protected:
  std::shared_ptr<void> start_service(TestServer& server) override {
    return server.host->register_kind(GroupKind::kPool,
                                      [](Group& /*group*/) { return std::make_unique<TextMachine>(); });
  }

  void create_group(size_t server_count, size_t rack_count) {
    add_servers(server_count, rack_count);
    ASSERT_OK(simulation.run_task(servers.back().host->create_group(kGroupId, GroupKind::kPool, "", {}, {})));
    append_text("a");
  }

  static Group* find_group(TestServer& server) {
    return server.process.is_running() ? server.host->find_group(kGroupId) : nullptr;
  }

  TestServer& wait_for_leader() {
    auto leader = servers.end();
    const auto has_leader = [&] {
      leader = std::ranges::find_if(servers,
                                    [](auto& server) { return find_group(server) && find_group(server)->is_leader(); });
      return leader != servers.end();
    };
    FEDPOOL_CHECK(simulation.wait_until(has_leader, 20s), "no leader was elected");
    return *leader;
  }

  Group& get_group() { return *find_group(wait_for_leader()); }
  TestServer& get_voter(size_t index) { return get_server(get_group().get_voters().at(index)); }
  bool is_voter(const TestServer& server) {
    return contains_server(get_group().get_voters(), get_server_id(server.reference));
  }
  void append_text(const std::string& text) { ASSERT_OK(simulation.run_task(get_group().propose_command(text))); }

  size_t count_voter_racks() {
    std::set<std::string> racks;
    for (const proto::ServerRef& voter : get_group().get_voters()) racks.insert(voter.rack());
    return racks.size();
  }

  // Expects that exactly `replica_count` running servers come to store the group, all with `text`.
  void expect_replicas(size_t replica_count, const std::string& text) {
    simulation.advance_time(40s);
    std::vector<std::string> texts;
    for (TestServer& server : servers) {
      if (Group* group = find_group(server)) {
        texts.push_back(group->get_state_machine().save_snapshot());
      } else if (server.process.is_running()) {
        EXPECT_THAT(server.metadata.list_metadata("consensus/2/"), testing::IsEmpty());
      }
    }
    EXPECT_EQ(texts, std::vector(replica_count, text));
  }
};

TEST_F(GroupHostTest, NewGroupHasSixVotersInDistinctRacks) {
  create_group(21, 7);
  EXPECT_EQ(&wait_for_leader(), &servers.back());
  EXPECT_EQ(count_voter_racks(), 6);
  EXPECT_EQ(*simulation.run_task(get_group().propose_command("bc")), "3");
  EXPECT_THAT(simulation.run_task(get_group().propose_command("")), has_error(absl::StatusCode::kInvalidArgument));
  EXPECT_THAT(simulation.run_task(find_group(get_voter(1))->propose_command("d")),
              has_error(absl::StatusCode::kUnavailable));
  expect_replicas(6, "abc");
}

TEST_F(GroupHostTest, IdleGroupWritesNothingAndKeepsItsLeader) {
  create_group(9, 3);
  simulation.advance_time(1s);
  const uint64_t term = get_group().get_term();
  const auto stored_state = get_voter(1).metadata.list_metadata("consensus/");
  simulation.advance_time(5min);
  EXPECT_EQ(get_group().get_term(), term);
  EXPECT_EQ(get_voter(1).metadata.list_metadata("consensus/"), stored_state);
}

TEST_F(GroupHostTest, VotersSpreadAsServersAndRacksArrive) {
  create_group(1, 1);
  add_servers(5, 2);
  expect_replicas(5, "a");
  EXPECT_EQ(count_voter_racks(), 2);
  add_servers(6, 6);
  expect_replicas(6, "a");
  EXPECT_EQ(count_voter_racks(), 6);
}

TEST_F(GroupHostTest, SurvivesTheLargestOfThreeUnevenRacks) {
  add_servers(4, 1);
  create_group(3, 3);
  simulation.advance_time(5s);
  for (TestServer& server : servers) {
    if (server.reference.rack() == "rack-0") server.crash_process();
  }
  append_text("b");
}

TEST_F(GroupHostTest, RegainsTheSixthVoterAsSoonAsItsRackReturns) {
  create_group(6, 3);
  simulation.advance_time(5s);
  add_servers(3, 3);
  const std::vector<TestServer*> rack = {&servers[0], &servers[3], &servers[6]};
  for (TestServer* server : rack) server->crash_process();
  ASSERT_TRUE(simulation.wait_until([&] { return get_group().get_voters().size() == 5; }, 10s));
  simulation.advance_time(3s);
  for (TestServer* server : rack) start_server(*server);
  simulation.advance_time(5s);
  EXPECT_EQ(get_group().get_voters().size(), 6);
  EXPECT_EQ(count_voter_racks(), 3);
}

TEST_F(GroupHostTest, RegainsAVoterAsSoonAsItsDiskReturns) {
  create_group(6, 3);
  TestServer& voter = get_voter(1);
  const uint64_t server_id = voter.reference.server_id();
  const auto entries = voter.metadata.get_entries();
  for (const bool is_mounted : {false, true}) {
    voter.crash_process();
    voter.metadata.restore_entries(is_mounted ? entries : decltype(entries)());
    voter.reference.set_server_id(is_mounted ? server_id : 99);
    start_server(voter);
    simulation.advance_time(6s);
    EXPECT_TRUE(is_voter(voter));
  }
}

TEST_F(GroupHostTest, RegainsAVoterAsSoonAsItsDrainIsCancelled) {
  create_group(6, 3);
  TestServer& voter = get_voter(1);
  for (const bool is_draining : {true, false}) {
    voter.monitor->set_draining(is_draining);
    simulation.advance_time(4s);
    EXPECT_NE(is_voter(voter), is_draining);
  }
}

TEST_F(GroupHostTest, DrainingRackVotesUntilItsDataHasMoved) {
  create_group(6, 3);
  for (const bool has_grants : {true, false}) {
    for (const size_t index : {0, 3}) {
      servers[index].monitor->set_draining(true);
      servers[index].monitor->set_undrained_grants(has_grants);
    }
    simulation.advance_time(10s);
    EXPECT_EQ(count_voter_racks(), has_grants ? 3 : 2);
  }
}

TEST_F(GroupHostTest, DrainBeforeAFailureIsDetectedLeavesARunningMajority) {
  create_group(6, 3);
  simulation.advance_time(1s);
  for (const size_t index : {0, 3}) servers[index].process.pause();
  for (const size_t index : {1, 4}) servers[index].monitor->set_draining(true);
  for (const size_t index : {1, 4}) servers.back().monitor->check_peer(get_server_id(servers[index].reference));
  simulation.advance_time(10s);
  append_text("b");
}

// A joint config would also need a majority of the new voters for the next election.
TEST_F(GroupHostTest, LeaderWithoutAQuorumStartsNoVoterChange) {
  create_group(3, 3);
  TestServer& leader = wait_for_leader();
  TestServer& first_voter = get_voter(1);
  TestServer& second_voter = get_voter(2);
  // The rebooted voter answers, but cannot finish its recovery without the other one.
  second_voter.crash_process();
  first_voter.crash_process();
  start_server(first_voter);
  add_servers(3, 3);
  simulation.advance_time(20s);
  EXPECT_EQ(find_group(leader)->get_voters().size(), 3);

  for (size_t index = 3; index < servers.size(); ++index) servers[index].crash_process();
  start_server(second_voter);
  append_text("b");
}

TEST_F(GroupHostTest, PauseOfAllServersCausesNoElection) {
  create_group(6, 6);
  const uint64_t term = get_group().get_term();
  for (TestServer& server : servers) server.process.pause();
  simulation.advance_time(5s);
  for (TestServer& server : servers) server.process.resume();
  simulation.advance_time(5s);
  EXPECT_EQ(get_group().get_term(), term);
}

TEST_F(GroupHostTest, PausedLeaderIsReplacedAndCannotCommit) {
  create_group(12, 6);
  TestServer& old_leader = wait_for_leader();
  old_leader.process.pause();
  append_text("b");
  simulation.advance_time(5s);
  EXPECT_FALSE(is_voter(old_leader));
  old_leader.process.resume();
  Task<Status> read = find_group(old_leader)->confirm_leadership();
  EXPECT_THAT(simulation.run_task(find_group(old_leader)->propose_command("x")),
              has_error(absl::StatusCode::kUnavailable));
  EXPECT_THAT(simulation.run_task(std::move(read)), has_error(absl::StatusCode::kUnavailable));
  expect_replicas(6, "ab");
}

TEST_F(GroupHostTest, LeaderWithStalledDiskIsReplaced) {
  create_group(7, 7);
  TestServer& old_leader = wait_for_leader();
  old_leader.metadata.set_stalled(true);
  old_leader.is_disk_stalled = true;
  EXPECT_THAT(simulation.run_task(get_group().propose_command("x")), has_error(absl::StatusCode::kUnavailable));
  append_text("b");
  simulation.advance_time(5s);
  EXPECT_FALSE(is_voter(old_leader));
}

TEST_F(GroupHostTest, VoterWithFullMetadataStoreIsReplaced) {
  create_group(7, 7);
  TestServer& voter = get_voter(1);
  voter.metadata.set_capacity_bytes(voter.metadata.get_metadata_used_bytes() + 500);
  append_text(std::string(2000, 'b'));
  simulation.advance_time(25s);
  EXPECT_FALSE(is_voter(voter));
}

TEST_F(GroupHostTest, RefusesCommandThatWouldFillMetadataStore) {
  create_group(6, 6);
  for (TestServer& server : servers) server.metadata.set_capacity_bytes(256 * kKiB);
  EXPECT_THAT(simulation.run_task(get_group().propose_command(std::string(200 * kKiB, 'x'))),
              has_error(absl::StatusCode::kResourceExhausted, "metadata"));
  append_text("b");
  expect_replicas(6, "ab");
}

TEST_F(GroupHostTest, RecoversFromPowerLossWithTwoDeadVotersAndOneOldDisk) {
  create_group(6, 6);
  const auto old_entries = servers[0].metadata.get_entries();
  std::string expected_text = "a";
  for (char letter = 'b'; letter <= 'z'; ++letter) {
    append_text(std::string(500, letter));
    expected_text.append(500, letter);
  }
  for (TestServer& server : servers) server.crash_process();
  servers[0].metadata.restore_entries(old_entries);
  for (size_t index = 0; index < 4; ++index) start_server(servers[index]);
  append_text("!");
  expect_replicas(4, expected_text + "!");
}

TEST_F(GroupHostTest, RecoversAfterEveryVoterChangesItsAddress) {
  create_group(6, 6);
  for (TestServer& server : servers) server.crash_process();
  join_addresses = {"server-0:2"};
  for (TestServer& server : servers) {
    server.reference.set_address(server.reference.name() + ":2");
    start_server(server);
  }
  append_text("b");
  expect_replicas(6, "ab");
  for (const auto& voter : find_group(get_voter(1))->get_voters())
    EXPECT_THAT(voter.address(), testing::EndsWith(":2"));
}

TEST_F(GroupHostTest, AddsAVoterInALargeFleetAfterTheOthersChangeTheirAddresses) {
  bool& is_large_fleet = test_hooks::get_switches().at("large_fleet");
  is_large_fleet = true;
  const absl::Cleanup reset_switch = [&] { is_large_fleet = false; };
  create_group(12, 12);
  const std::array moved_voters{&get_voter(0), &get_voter(1), &get_voter(2), &get_voter(3)};
  TestServer& draining_voter = get_voter(4);
  for (TestServer* server : moved_voters) server->crash_process();
  simulation.advance_time(30s);
  draining_voter.monitor->set_draining(true);
  simulation.advance_time(10s);
  for (TestServer* server : moved_voters) {
    server->reference.set_address(server->reference.name() + ":2");
    start_server(*server);
  }
  append_text("b");
  simulation.advance_time(9s);
  EXPECT_FALSE(is_voter(draining_voter));
}

TEST_F(GroupHostTest, ClonedLeaderDoesNotForkTheGroup) {
  create_group(6, 6);
  TestServer& clone = servers.emplace_back(simulation.add_process("clone"), 0);
  clone.reference = servers[4].reference;
  clone.reference.set_address("clone:1");
  clone.metadata.restore_entries(servers[4].metadata.get_entries());
  start_server(clone);
  simulation.advance_time(20s);
  const uint64_t term = get_group().get_term();
  append_text("b");
  simulation.advance_time(60s);
  EXPECT_EQ(get_group().get_term(), term);
  clone.crash_process();
  expect_replicas(6, "ab");
}

TEST_F(GroupHostTest, ServerWithEmptyDiskReplacesItsOldIdentity) {
  create_group(3, 3);
  TestServer& voter = get_voter(1);
  voter.crash_process();
  voter.metadata.restore_entries({});
  voter.reference.set_server_id(99);
  start_server(voter);
  expect_replicas(3, "a");
  EXPECT_EQ(get_group().get_voters().size(), 3);
}

TEST_F(GroupHostTest, RebootedVoterWaitsForASilentVoterOnlyUntilItsDiskIsReplaced) {
  create_group(3, 3);
  TestServer& rebooted_voter = get_voter(1);
  TestServer& erased_voter = get_voter(2);
  erased_voter.crash_process();
  rebooted_voter.crash_process();
  start_server(rebooted_voter);
  simulation.advance_time(40s);
  EXPECT_TRUE(find_group(rebooted_voter)->is_recovering());

  erased_voter.metadata.restore_entries({});
  erased_voter.reference.set_server_id(99);
  start_server(erased_voter);
  expect_replicas(3, "a");
  ASSERT_FALSE(find_group(rebooted_voter)->is_recovering());
  EXPECT_TRUE(is_voter(erased_voter));
  EXPECT_EQ(get_group().get_voters().size(), 3);
}

TEST_F(GroupHostTest, DrainingLeaderLeavesTheGroup) {
  create_group(7, 7);
  TestServer& old_leader = wait_for_leader();
  old_leader.monitor->set_draining(true);
  expect_replicas(6, "a");
  EXPECT_EQ(old_leader.host->get_group_count(), 0);
}

TEST_F(GroupHostTest, MovesToPreferredServers) {
  create_group(12, 12);
  std::vector<proto::ServerRef> preferred_servers;
  for (const TestServer& server : servers) {
    if (!is_voter(server)) preferred_servers.push_back(server.reference);
  }
  get_group().set_preferred_voters(preferred_servers);
  expect_replicas(6, "a");
  for (const proto::ServerRef& server : preferred_servers) EXPECT_TRUE(is_voter(get_server(server)));
}

TEST_F(GroupHostTest, TransfersLeadershipBeforeShutdown) {
  create_group(6, 6);
  TestServer& old_leader = wait_for_leader();
  simulation.run_task(old_leader.host->transfer_leaderships());
  EXPECT_NE(&wait_for_leader(), &old_leader);
}

TEST_F(GroupHostTest, UnreachableVotersDeleteDestroyedGroupAfterTheyReturn) {
  create_group(6, 6);
  servers[0].crash_process();
  servers[1].process.pause();
  ASSERT_OK(simulation.run_task(get_group().destroy_group()));
  expect_replicas(0, "");
  start_server(servers[0]);
  servers[1].process.resume();
  expect_replicas(0, "");
}

TEST_F(GroupHostTest, RecordedDestructionOutlastsOrdinaryTombstones) {
  add_servers(1, 1);
  GroupHost& host = *servers[0].host;
  ASSERT_OK(simulation.run_task(host.record_destruction(kGroupId)));
  for (uint64_t number = 100; number < 1200; ++number) {
    const GroupId group_id{number};
    ASSERT_OK(simulation.run_task(host.create_group(group_id, GroupKind::kPool, "", {}, {})));
    ASSERT_TRUE(simulation.wait_until([&] { return host.find_group(group_id)->is_leader(); }, 20s));
    ASSERT_OK(simulation.run_task(host.find_group(group_id)->destroy_group()));
  }
  EXPECT_FALSE(host.is_destroyed(GroupId{100}));
  EXPECT_TRUE(host.is_destroyed(kGroupId));
}

TEST_F(GroupHostTest, RebuildsOnlyOnRequestAfterTheLostVotersAreFenced) {
  max_protocol_version = rpc::kGatedProtocolVersion;
  create_group(12, 12);
  simulation.advance_time(1s);
  const std::vector<proto::ServerRef> voters = get_group().get_voters();
  TestServer& survivor = get_server(voters[4]);
  for (size_t index = 0; index < 3; ++index) get_server(voters[index]).crash_process();
  for (size_t index = 0; index < 3; ++index) {
    simulation.advance_time(30s);
    EXPECT_EQ(find_group(survivor)->get_leader(), std::nullopt);
    survivor.membership->remove_server(get_server_id(voters[index]));
  }
  proto::ForgetServersRequest fence;
  fence.set_should_fence(true);
  proto::RebuildGroupRequest rebuild;
  rebuild.set_group_id(to_number(kGroupId));
  for (size_t index = 0; index < 3; ++index) fence.add_server_ids(voters[index].server_id());
  *rebuild.mutable_lost_server_ids() = fence.server_ids();
  const auto call_voter = [&](size_t index, const auto& request) {
    return simulation.run_task(survivor.endpoint->call(voters[index].address(), request)).status();
  };
  EXPECT_THAT(call_voter(3, rebuild), has_error(absl::StatusCode::kFailedPrecondition, "not fenced"));
  ASSERT_OK(call_voter(3, fence));
  simulation.advance_time(30s);
  EXPECT_EQ(find_group(survivor)->get_leader(), std::nullopt);
  for (size_t index = 3; index < 6; ++index) ASSERT_OK(call_voter(index, rebuild));
  append_text("b");
  EXPECT_EQ(get_group().get_rebuild_count(), 0);  // Half of the voters have every commit.
  expect_replicas(6, "ab");
}

TEST_F(GroupHostTest, ProvisionalFounderWithItsFirstDiskImageDoesNotForkTheGroup) {
  add_servers(3, 3);
  TestServer& founder = servers.back();
  TaskScope creation;
  creation.spawn([&]() -> Task<> {
    const Status status =
        co_await founder.host->create_group(kGroupId, GroupKind::kPool, "", {}, {.is_provisional = true});
    EXPECT_OK(status);
  });
  ASSERT_TRUE(simulation.wait_until([&] { return !founder.metadata.list_metadata("consensus/2/").empty(); }, 1s, 0s));
  const auto first_entries = founder.metadata.get_entries();
  EXPECT_FALSE(get_group().is_replicated());
  ASSERT_TRUE(simulation.wait_until([&] { return creation.is_empty(); }, 5s));
  EXPECT_TRUE(get_group().is_replicated());
  append_text("a");
  founder.crash_process();
  founder.metadata.restore_entries(first_entries);
  start_server(founder);
  append_text("b");
  expect_replicas(3, "ab");
}

TEST_F(GroupHostTest, FormerVoterRecreatesTheGroupOnlyAboveItsOldTerms) {
  create_group(7, 7);
  TestServer& former_voter = wait_for_leader();
  former_voter.monitor->set_draining(true);
  expect_replicas(6, "a");
  former_voter.monitor->set_draining(false);
  for (const proto::ServerRef& voter : get_group().get_voters()) {
    get_server(voter).crash_process();
    former_voter.membership->remove_server(get_server_id(voter));
  }
  const auto recreate_group = [&](uint64_t first_position) {
    return simulation.run_task(
        former_voter.host->create_group(kGroupId, GroupKind::kPool, "b", {}, {.first_position = first_position}));
  };
  EXPECT_THAT(recreate_group(1), has_error(absl::StatusCode::kFailedPrecondition, "has left"));
  ASSERT_OK(recreate_group(1000));
  EXPECT_EQ(get_group().get_term(), 1000);
  expect_replicas(1, "b");
}

TEST_F(GroupHostTest, RecreatedGroupAddsAServerOnlyAfterItsUpgrade) {
  add_servers(2, 2);
  max_protocol_version = rpc::kGatedProtocolVersion;
  add_servers(1, 3);
  ASSERT_OK(simulation.run_task(
      servers.back().host->create_group(kGroupId, GroupKind::kPool, "a", {}, {.first_position = 9})));
  expect_replicas(1, "a");
  for (const size_t index : {0, 1}) {
    servers[index].crash_process();
    start_server(servers[index]);
  }
  expect_replicas(3, "a");
}

TEST_F(GroupHostTest, RefusesACommandThatAMajorityCannotStore) {
  create_group(3, 3);
  for (const size_t index : {1, 2}) {
    simulation::MemoryMetadataStore& metadata = get_voter(index).metadata;
    const std::string filler(metadata.get_metadata_capacity_bytes() - 32 * kKiB, 'x');
    ASSERT_OK(simulation.run_task(metadata.commit_metadata({{"filler", filler}})));
  }
  append_text("b");
  simulation.advance_time(1s);
  EXPECT_THAT(simulation.run_task(get_group().propose_command(std::string(40 * kKiB, 'x'))),
              has_error(absl::StatusCode::kResourceExhausted, "metadata"));
  append_text("c");
  expect_replicas(3, "abc");
}

TEST_F(GroupHostTest, CollectsTheVotersOfALeaderlessGroupFromOneOfThem) {
  create_group(3, 3);
  servers[1].crash_process();
  servers[2].crash_process();
  simulation.advance_time(5s);
  const auto voters =
      simulation.run_task(collect_voters(client_process, *client_endpoint, kGroupId, {servers[0].reference}));
  for (const TestServer& server : servers) EXPECT_TRUE(contains_server(voters, get_server_id(server.reference)));
}

TEST_F(GroupHostTest, MonitorReportsANewDiskAtANewAddress) {
  add_servers(3, 3);
  const auto watch = servers[0].monitor->watch_peer(servers[1].reference, {});
  servers[1].crash_process();
  servers[1].metadata.restore_entries({});
  servers[1].reference.set_server_id(99);
  servers[1].reference.set_address("server-1:2");
  start_server(servers[1]);
  EXPECT_TRUE(simulation.wait_until([&] { return watch->get_state().is_replaced; }, 60s));
}

TEST_F(GroupHostTest, MonitorReportsNoReplacementByAServerWithTheSameNameInAnotherRack) {
  add_servers(3, 3);
  const auto watch = servers[0].monitor->watch_peer(servers[1].reference, {});
  servers[1].crash_process();
  servers[1].metadata.restore_entries({});
  servers[1].reference.set_server_id(99);
  servers[1].reference.set_address("server-1:2");
  servers[1].reference.set_rack(servers[2].reference.rack());
  start_server(servers[1]);
  EXPECT_FALSE(simulation.wait_until([&] { return watch->get_state().is_replaced; }, 60s));
}

TEST_F(GroupHostTest, MonitorReportsSilenceAndNewIncarnation) {
  add_servers(2, 2);
  int change_count = 0;
  const auto watch = servers[0].monitor->watch_peer(servers[1].reference, [&] { ++change_count; });
  simulation.advance_time(10s);
  EXPECT_EQ(change_count, 1);
  servers[1].crash_process();
  simulation.advance_time(60s);
  EXPECT_FALSE(watch->get_state().is_responsive);
  EXPECT_EQ(change_count, 2);
  start_server(servers[1]);
  simulation.advance_time(10s);
  EXPECT_TRUE(watch->get_state().is_responsive);
  EXPECT_EQ(watch->get_state().incarnation, servers[1].monitor->get_local_state().incarnation);
}

TEST_F(GroupHostTest, MonitorAdoptsOnlyARecentEarlierDetectionOfASilence) {
  add_servers(4, 4);
  std::vector<std::unique_ptr<health::PeerWatch>> watches;
  const auto watch_peer = [&](size_t index, size_t peer_index) -> const health::PeerState& {
    return watches.emplace_back(servers[index].monitor->watch_peer(servers[peer_index].reference, {}))->get_state();
  };
  watch_peer(1, 0);
  watch_peer(2, 0);
  const health::PeerState& first_state = watch_peer(0, 3);
  simulation.advance_time(5s);
  servers[3].crash_process();
  simulation.advance_time(2s);
  const health::PeerState& second_state = watch_peer(1, 3);
  simulation.advance_time(3s);
  const health::PeerState& late_state = watch_peer(2, 3);
  simulation.advance_time(4s);
  const auto get_silence_s = [&](size_t index, const health::PeerState& state) {
    return to_seconds(servers[index].process.get_time() - state.silent_since);
  };
  EXPECT_NEAR(get_silence_s(1, second_state), get_silence_s(0, first_state), 0.01);
  EXPECT_LE(get_silence_s(1, second_state), 9);
  EXPECT_LE(get_silence_s(2, late_state), 4);
}

}  // namespace
}  // namespace fedpool::consensus
