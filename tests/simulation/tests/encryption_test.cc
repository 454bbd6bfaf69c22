// The keys of encrypted volumes, through failures of the key service and of the cluster.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "encryption/volume_key.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using State = encryption::KeyInfo::State;
using testing::ElementsAre;

class Encryption : public testing::Test {
 protected:
  Status open_volume(size_t gateway_index) {
    return cluster_.run_task(cluster_.get_gateways()[gateway_index].open_volume("db", kDefaultVolumeName)).status();
  }
  Status delete_volume(std::optional<Duration> retention = std::nullopt) {
    return cluster_.run_task(admin_.delete_volume("db", kDefaultVolumeName, /*is_forced=*/true, nullptr, retention));
  }
  static void erase_host_record(SimulatedServer& server) {
    server.crash(CrashKind::kPowerLoss);
    HostImage image = server.copy_host();
    image.host_records.clear();
    server.restore_host(image);
  }
  std::vector<State> audit_keys(bool destroys_leftovers = true) {
    const std::vector<encryption::KeyInfo> keys =
        cluster_.run_task(admin_.audit_keys(keys_, destroys_leftovers)).value();
    std::vector<State> states;
    std::ranges::transform(keys, std::back_inserter(states), &encryption::KeyInfo::state);
    return states;
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1, .gateway_count = 2}};
  PoolId pool_id_ = cluster_.create_pool({.is_encrypted = true});
  admin::AdminClient& admin_ = cluster_.get_admin();
  MemoryKeyService& keys_ = cluster_.get_keys();
  directory::DirectoryClient directory_{cluster_.get_admin_process(),
                                        cluster_.get_admin_endpoint(),
                                        {cluster_.get_servers().front().get_options().listen_address}};
};

TEST_F(Encryption, OnlyNewAttachmentsNeedTheKeyService) {
  ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
  keys_.status = absl::UnavailableError("the key service is down");
  EXPECT_THAT(open_volume(1), has_error(StatusCode::kUnavailable, "the key service is down"));
  EXPECT_OK(cluster_.write_block(pool_id_, 1, make_block(2)));
  keys_.status = absl::OkStatus();
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value(), make_block(1));
  EXPECT_EQ(cluster_.read_block(pool_id_, 1, 1).value(), make_block(2));
  EXPECT_EQ(cluster_.read_block(pool_id_, 2, 1).value(), make_block(0));
}

TEST_F(Encryption, OtherKeyIsRefused) {
  ASSERT_OK(open_volume(0));
  keys_.secrets.begin()->second = "other";
  EXPECT_THAT(open_volume(1), has_error(StatusCode::kFailedPrecondition, "another key"));
}

TEST_F(Encryption, MissingKeyIsNotCreatedForLayoutFromBeforeItsRegistration) {
  const proto::PoolLayout stale = cluster_.get_pool_layout(pool_id_);
  ASSERT_OK(open_volume(0));
  keys_.secrets.clear();
  EXPECT_THAT(open_volume(1), has_error(StatusCode::kUnavailable, "there is no key"));
  const auto cipher = cluster_.run_task(encryption::open_cipher(
      cluster_.get_admin_process(), cluster_.get_admin_endpoint(), directory_, &keys_, stale, stale.volumes(0), 10s));
  EXPECT_THAT(cipher.status(), has_error(StatusCode::kUnavailable, "there is no key"));
  EXPECT_TRUE(keys_.secrets.empty());
}

TEST_F(Encryption, OneOfTwoConcurrentKeyServicesWins) {
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  std::array<MemoryKeyService, 2> services;
  services[1].creation_count = 100;
  size_t success_count = 0;
  SimulatedProcess& process = cluster_.get_admin_process();
  cluster_.run_task(run_in_parallel(process, 2, 2, [&](size_t index) -> Task<> {
    const auto cipher = co_await encryption::open_cipher(process, cluster_.get_admin_endpoint(), directory_,
                                                         &services.at(index), layout, layout.volumes(0), 10s);
    success_count += cipher.ok() ? 1 : 0;
  }));
  EXPECT_EQ(services[0].secrets.size() + services[1].secrets.size(), 2);
  EXPECT_EQ(success_count, 1);
}

TEST_F(Encryption, KeyOutlivesRetentionButNotDeletion) {
  ASSERT_OK(open_volume(0));
  ASSERT_OK(delete_volume(1h));
  EXPECT_THAT(audit_keys(), ElementsAre(State::kInUse));
  ASSERT_OK(delete_volume());
  EXPECT_THAT(audit_keys(/*destroys_leftovers=*/false), ElementsAre(State::kLeftover));
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed));
  EXPECT_TRUE(keys_.secrets.empty());
}

TEST_F(Encryption, KeyStaysUntilAsManyRacksAsCopiesHaveTheDeletion) {
  ASSERT_OK(open_volume(0));
  SimulatedServer& absent = *list_voters(cluster_, pool_id_).back();
  absent.crash();
  ASSERT_OK(delete_volume());
  EXPECT_THAT(audit_keys(), ElementsAre(State::kUnknown));
  absent.start();
  cluster_.advance_time(30s);
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed));
}

TEST_F(Encryption, DeletionOfPoolDestroysOnlyItsKeys) {
  ASSERT_OK(open_volume(0));
  keys_.secrets["ffffffffffffffff-1"] = keys_.secrets["readme"] = "of another cluster";
  ASSERT_OK(cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)));
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed, State::kUnknown, State::kUnknown));
}

TEST_F(Encryption, KeysOfAPoolStayUntilEveryRackHasItsTombstone) {
  ASSERT_OK(open_volume(0));
  SimulatedServer& absent = *list_voters(cluster_, pool_id_).back();
  absent.crash();
  ASSERT_OK(cluster_.run_task(admin_.delete_pool("db", /*is_forced=*/true)));
  cluster_.advance_time(5min);
  EXPECT_THAT(audit_keys(), ElementsAre(State::kUnknown));
  absent.start();
  cluster_.advance_time(1min);
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed));
}

TEST_F(Encryption, ClusterWithoutItsHostRecordsDestroysKeysOnlyAfterTheAdoption) {
  ASSERT_OK(open_volume(0));
  for (SimulatedServer& server : cluster_.get_servers()) erase_host_record(server);
  for (SimulatedServer& server : cluster_.get_servers()) server.start();
  // Neither a further start nor a new voter restores the ownership.
  cluster_.add_server("rack-3");
  cluster_.advance_time(1min);
  for (SimulatedServer& server : cluster_.get_servers()) restart_server(server);
  cluster_.advance_time(1min);
  ASSERT_OK(delete_volume());
  EXPECT_THAT(audit_keys(), ElementsAre(State::kLeftover));
  ASSERT_OK(cluster_.run_task(admin_.adopt_keys()));
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed));
}

TEST_F(Encryption, HostsThatLoseTheirRecordsOneByOneKeepTheOwnership) {
  ASSERT_OK(open_volume(0));
  for (SimulatedServer& server : cluster_.get_servers()) {
    cluster_.advance_time(30s);
    erase_host_record(server);
    server.start();
  }
  cluster_.advance_time(30s);
  ASSERT_OK(delete_volume());
  EXPECT_THAT(audit_keys(), ElementsAre(State::kDestroyed));
}

TEST_F(Encryption, EmptyKeyServiceGetsNoKeyWhileAnotherPoolHasOne) {
  cluster_.create_pool({.name = "other", .is_encrypted = true});
  ASSERT_OK(cluster_.run_task(cluster_.get_gateways()[0].open_volume("other", kDefaultVolumeName)));
  const auto secrets = std::exchange(keys_.secrets, {});
  EXPECT_THAT(open_volume(0), has_error(StatusCode::kFailedPrecondition, "lists no key"));
  EXPECT_TRUE(keys_.secrets.empty());
  keys_.secrets = secrets;
  EXPECT_OK(open_volume(0));
}

TEST_F(Encryption, UnusedVolumeDropsItsKeyWhileNoManagerTakesItsClaimBack) {
  proto::VolumeSettings settings;
  settings.set_is_exclusive(true);
  ASSERT_OK(cluster_.run_task(admin_.set_volume("db", kDefaultVolumeName, settings)));
  SimulatedGateway& gateway = cluster_.get_gateways()[0];
  {
    const auto volume = cluster_.run_task(gateway.get_catalog().open_volume({"db", kDefaultVolumeName})).value();
    volume->add_writer("");
    const TenantConnection connection;
    ASSERT_OK(cluster_.run_task(volume->write(0, Buffer::copy_from(make_block(1)), connection)));
    cluster_.get_network().isolate({&gateway.get_process()});
    volume->remove_writer("", /*has_finished=*/true);
  }
  cluster_.advance_time(2min);
  cluster_.get_network().heal_all();
  keys_.status = absl::UnavailableError("the key service is down");
  EXPECT_THAT(open_volume(0), has_error(StatusCode::kUnavailable, "the key service is down"));
}

TEST_F(Encryption, KeyOfUnassignedVolumeStays) {
  keys_.secrets[make_unique_volume_id(pool_id_, VolumeId{99})] = "of a volume that a recovery has lost";
  EXPECT_THAT(audit_keys(), ElementsAre(State::kUnknown));
}

}  // namespace
}  // namespace fedpool::simulation
