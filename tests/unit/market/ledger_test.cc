#include "market/ledger.h"

#include <cmath>

#include "market/write_cost_setting.h"
#include "shaper/write_cost.h"
#include "simulation/runtime/device.h"
#include "simulation/runtime/memory_metadata_store.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::market {
namespace {

using absl::StatusCode;
using simulation::has_error;
using testing::ElementsAre;

constexpr uint64_t kServerId = 7;
constexpr uint64_t kPoolId = 9;

proto::Grant make_grant(uint64_t grant_id, uint64_t capacity_mib, double iops, Duration p99 = 1s) {
  proto::Grant grant;
  grant.set_grant_id(grant_id);
  grant.set_pool_id(kPoolId);
  grant.set_capacity_bytes(capacity_mib * kMiB);
  grant.set_iops(iops);
  grant.set_write_iops(iops);
  grant.set_p99_us(p99 / 1us);
  return grant;
}

template <typename Request>
Request make_request(uint64_t term, uint64_t log_index) {
  Request request;
  request.set_server_id(kServerId);
  request.set_pool_id(kPoolId);
  request.mutable_stamp()->set_term(term);
  request.mutable_stamp()->set_log_index(log_index);
  return request;
}

proto::AwardRequest make_award(const std::vector<proto::Grant>& grants, uint64_t term = 1, uint64_t log_index = 1) {
  auto request = make_request<proto::AwardRequest>(term, log_index);
  request.mutable_grants()->Add(grants.begin(), grants.end());
  return request;
}

proto::ReleaseRequest make_release(uint64_t grant_id, uint64_t log_index) {
  auto request = make_request<proto::ReleaseRequest>(1, log_index);
  request.add_grant_ids(grant_id);
  return request;
}

// The ledger sells 98 MiB and 950 IOPS.
class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { EXPECT_OK(restart_ledger()); }

  Status restart_ledger() {
    LedgerOptions options{.capacity_bytes = 100 * kMiB, .profile = profile, .write_surcharge = write_surcharge};
    options.server.set_server_id(kServerId);
    return ledger.emplace(process, metadata, *shaper, options).load();
  }

  std::vector<std::string> get_rejections(const proto::AwardRequest& request) {
    const auto response = simulation.run_task(ledger->award_grants(request)).value();
    return {response.rejection_reasons().begin(), response.rejection_reasons().end()};
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::SimulatedDevice device{process};
  simulation::MemoryMetadataStore metadata{process};
  DeviceProfile profile{1000, 100.0 * kMiB, 1ms};
  double write_surcharge = 0;
  std::unique_ptr<shaper::Shaper> shaper = shaper::make_shaper(process, device, profile);
  std::optional<Ledger> ledger;
  TaskScope tasks;
};

TEST_F(LedgerTest, AdmitsOnlyWhatFitsAndNamesTheResource) {
  EXPECT_THAT(get_rejections(make_award(
                  {make_grant(1, 60, 500), make_grant(2, 39, 1), make_grant(3, 1, 451), make_grant(4, 38, 450)})),
              ElementsAre("", "short of capacity", "short of IOPS", ""));
}

TEST_F(LedgerTest, RefusesAReleaseForAnotherRackOrFromBeforeARebuild) {
  ASSERT_THAT(get_rejections(make_award({make_grant(1, 1, 1)})), ElementsAre(""));
  proto::ReleaseRequest release = make_release(1, 2);
  release.set_rack("former-rack");
  EXPECT_THAT(simulation.run_task(ledger->release_grants(release)), has_error(StatusCode::kAborted, "rack"));
  ASSERT_OK(simulation.run_task(ledger->release_grants(make_request<proto::ReleaseRequest>(1 << 20, 0))));
  EXPECT_THAT(simulation.run_task(ledger->release_grants(make_release(1, 2))),
              has_error(StatusCode::kAborted, "rebuilt"));
  EXPECT_EQ(ledger->get_grants().size(), 1);
}

TEST_F(LedgerTest, OverheadIsSoldOnlyForRepairsAndReads) {
  ledger->set_hooks({.complete_bid = [](proto::Bid& bid) { bid.set_overhead_iops(300); }});
  EXPECT_THAT(get_rejections(make_award({make_grant(1, 1, 650), make_grant(2, 1, 1)})),
              ElementsAre("", "short of IOPS"));
  proto::Grant raised = make_grant(1, 1, 700);
  EXPECT_THAT(get_rejections(make_award({raised})), ElementsAre("short of IOPS"));
  raised.set_write_iops(650);
  EXPECT_THAT(get_rejections(make_award({raised})), ElementsAre(""));
  proto::AwardRequest repair = make_award({make_grant(3, 1, 250)});
  repair.set_priority(proto::GRANT_PRIORITY_REPAIR);
  EXPECT_THAT(get_rejections(repair), ElementsAre(""));
}

TEST_F(LedgerTest, ConcurrentAwardsDoNotOvercommit) {
  for (uint64_t grant_id = 1; grant_id <= 50; ++grant_id) {
    tasks.spawn([this, grant_id]() -> Task<> {
      EXPECT_OK(co_await ledger->award_grants(make_award({make_grant(grant_id, 10, 1)})));
    });
  }
  simulation.advance_time(1s);
  ASSERT_OK(restart_ledger());
  EXPECT_EQ(ledger->get_bid().granted_bytes(), 90 * kMiB);
}

TEST_F(LedgerTest, RepeatedAndShrinkingAwardsSucceedOnADrainingServer) {
  ASSERT_THAT(get_rejections(make_award({make_grant(1, 90, 900)})), ElementsAre(""));
  ASSERT_OK(simulation.run_task(ledger->set_draining(true)));
  ASSERT_OK(restart_ledger());
  EXPECT_THAT(get_rejections(make_award({make_grant(1, 90, 900), make_grant(2, 1, 1)})),
              ElementsAre("", "draining or slow"));
  EXPECT_THAT(get_rejections(make_award({make_grant(1, 50, 100)})), ElementsAre(""));
  EXPECT_EQ(ledger->get_bid().granted_iops(), 100);
}

TEST_F(LedgerTest, RestartWithFewerIopsReducesTheGrants) {
  ASSERT_THAT(get_rejections(make_award({make_grant(1, 1, 600), make_grant(2, 1, 200)})), ElementsAre("", ""));
  profile.iops = 400;
  ASSERT_OK(restart_ledger());
  EXPECT_EQ(ledger->get_bid().granted_iops(), 392);
  EXPECT_EQ(ledger->get_grants().at(GrantId{2}).iops(), 98);
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 1, 200)})), ElementsAre("short of IOPS"));

  ASSERT_OK(simulation.run_task(ledger->release_grants(make_release(1, 1))));
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 1, 200)})), ElementsAre(""));
  EXPECT_EQ(ledger->get_bid().granted_iops(), 200);
}

TEST_F(LedgerTest, ChargesWritesByTheirSizeAndReadsOnce) {
  write_surcharge = shaper::kStoreWriteSurcharge;
  ASSERT_OK(restart_ledger());
  proto::Grant grant = make_grant(1, 1, 600);
  EXPECT_THAT(get_rejections(make_award({grant})), ElementsAre("short of IOPS"));
  grant.set_request_bytes(kBlockBytes);
  grant.set_write_iops(500);
  EXPECT_THAT(get_rejections(make_award({grant})), ElementsAre(""));
  EXPECT_NEAR(ledger->get_bid().granted_iops(), 100 + 500 * store::bound_write_units(kBlockBytes), 0.01);
  grant.clear_request_bytes();
  EXPECT_THAT(get_rejections(make_award({grant})), ElementsAre("short of IOPS"));
  ASSERT_OK(simulation.run_task(ledger->release_grants(make_release(1, 1))));
  EXPECT_EQ(ledger->get_bid().granted_iops(), 0);
  EXPECT_THAT(ledger->get_bid().latency_classes(), testing::IsEmpty());
}

TEST_F(LedgerTest, RestartWithAHigherWriteCostReducesTheGrants) {
  std::vector<proto::Grant> grants;
  for (uint64_t grant_id = 1; grant_id <= 27; ++grant_id) grants.push_back(make_grant(grant_id, 1, 35));
  ASSERT_THAT(get_rejections(make_award(grants)), testing::Each(""));
  write_surcharge = 1.3;
  ASSERT_OK(restart_ledger());
  EXPECT_THAT(ledger->get_bid().granted_iops(), testing::AllOf(testing::Le(980), testing::Gt(979)));
  EXPECT_NEAR(ledger->get_grants().at(GrantId{1}).write_iops(), 980.0 / 27 / 2.3, 0.01);
  EXPECT_THAT(get_rejections(make_award({grants.front()})), ElementsAre("short of IOPS"));
}

TEST_F(LedgerTest, TailAndRequestSizeLimitGrowthButNoRepairAndNoOversellingServer) {
  proto::Grant small_window = make_grant(1, 1, 190, 5ms);
  small_window.set_tail_class(proto::TAIL_CLASS_SMALL_WINDOW);
  proto::Grant large_requests = make_grant(1, 1, 10, 10ms);
  large_requests.set_request_bytes(64 * kKiB);
  for (const proto::Grant& grant : {small_window, large_requests}) {
    proto::Bid bid = ledger->get_bid();
    EXPECT_EQ(check_admission(bid, grant, proto::GRANT_PRIORITY_GROWTH), Rejection::kNone);
    bid.set_write_surcharge(1);
    EXPECT_EQ(check_admission(bid, grant, proto::GRANT_PRIORITY_GROWTH), Rejection::kLatency);
    EXPECT_EQ(check_admission(bid, grant, proto::GRANT_PRIORITY_REPAIR), Rejection::kNone);
    proto::Grant changed = grant;
    changed.set_p99_us(find_admissible_p99(bid, grant) / 1us);
    EXPECT_EQ(check_admission(bid, changed, proto::GRANT_PRIORITY_GROWTH), Rejection::kNone);
  }
}

TEST_F(LedgerTest, GrowthKeepsTheTailOfASmallPoolWithTheSameP99) {
  write_surcharge = 1;
  ASSERT_OK(restart_ledger());
  proto::Grant small_window = make_grant(1, 1, 5, 10ms);
  const proto::Grant other = make_grant(2, 1, 335, 10ms);
  ASSERT_EQ(check_admission(ledger->get_bid(), other, proto::GRANT_PRIORITY_GROWTH), Rejection::kNone);
  small_window.set_tail_class(proto::TAIL_CLASS_SMALL_WINDOW);
  EXPECT_THAT(get_rejections(make_award({small_window, other})), ElementsAre("", "unable to keep the p99 latency"));
}

TEST_F(LedgerTest, DiskKeepsItsWriteCostUntilTheOperatorChangesIt) {
  const auto start = [&](std::optional<WriteCostSetting> setting, bool is_new_disk = false) {
    return simulation.run_task(resolve_write_surcharge(metadata, setting, is_new_disk)).value();
  };
  EXPECT_EQ(start(std::nullopt), 0);
  EXPECT_EQ(start(std::nullopt, /*is_new_disk=*/true), shaper::kStoreWriteSurcharge);
  EXPECT_EQ(start(std::nullopt), shaper::kStoreWriteSurcharge);
  EXPECT_EQ(start(WriteCostSetting{1.5}), 0.5);
  EXPECT_EQ(start(std::nullopt), 0.5);
  EXPECT_EQ(start(WriteCostSetting{1}), 0);
  EXPECT_EQ(start(std::nullopt), 0);
}

TEST(WriteCost, DefaultCoversTheBoundOfEachSizeUpToTheDeclaredOne) {
  for (uint64_t declared_bytes = kBlockBytes; declared_bytes <= kMiB; declared_bytes += kBlockBytes) {
    for (uint64_t byte_count = kBlockBytes; byte_count <= declared_bytes; byte_count += kBlockBytes) {
      ASSERT_GE(shaper::get_write_cost(shaper::kStoreWriteSurcharge, declared_bytes) + 1e-9,
                store::bound_write_units(byte_count) / count_io_units(byte_count));
    }
  }
}

TEST(WriteCost, ParserRefusesOtherValuesThanAutoAndAFactorInRange) {
  EXPECT_EQ(parse_write_cost("Auto")->factor, std::nullopt);
  EXPECT_EQ(parse_write_cost("1.5")->factor, 1.5);
  for (const char* text : {"0", "0.99", "17", "nan", "inf", "1,5", "high"})
    EXPECT_FALSE(parse_write_cost(text).ok()) << text;
}

TEST_F(LedgerTest, RejectedResizeKeepsTheOldAmounts) {
  get_rejections(make_award({make_grant(1, 50, 100)}));
  EXPECT_THAT(get_rejections(make_award({make_grant(1, 99, 100), make_grant(2, 49, 1)})),
              ElementsAre("short of capacity", "short of capacity"));
  EXPECT_EQ(ledger->get_bid().granted_bytes(), 50 * kMiB);
}

TEST_F(LedgerTest, LateAwardDoesNotResurrectAReleasedGrant) {
  ASSERT_OK(simulation.run_task(ledger->release_grants(make_release(1, 6))));
  ASSERT_OK(restart_ledger());
  EXPECT_THAT(simulation.run_task(ledger->award_grants(make_award({make_grant(1, 1, 1)}, 1, 5))),
              has_error(StatusCode::kAborted));
  EXPECT_TRUE(ledger->get_grants().empty());
}

TEST_F(LedgerTest, DeposedManagerCannotResize) {
  get_rejections(make_award({make_grant(1, 50, 1)}, 2, 3));
  EXPECT_THAT(simulation.run_task(ledger->award_grants(make_award({make_grant(1, 1, 1)}, 1, 9))),
              has_error(StatusCode::kAborted));
}

TEST_F(LedgerTest, FreesAGrantOnlyAfterItsDataIsDeleted) {
  get_rejections(make_award({make_grant(1, 90, 1)}));
  ledger->set_hooks({.on_release = [&](proto::Grant /*grant*/) -> Task<> { co_await sleep_for(process, 1s); }});
  tasks.spawn([&]() -> Task<> { EXPECT_OK(co_await ledger->release_grants(make_release(1, 1))); });
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 90, 1)})), ElementsAre("short of capacity"));
  simulation.advance_time(2s);
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 90, 1)})), ElementsAre(""));
}

TEST_F(LedgerTest, OnlyARepairMayPutLatencyAtRisk) {
  ASSERT_THAT(get_rejections(make_award({make_grant(1, 1, 800, 20ms)})), ElementsAre(""));
  // This grant would meet its own target, but delay the first beyond 20 ms.
  proto::AwardRequest request = make_award({make_grant(2, 1, 140, 10ms)});
  EXPECT_THAT(get_rejections(request), ElementsAre("unable to keep the p99 latency"));
  request.set_priority(proto::GRANT_PRIORITY_REPAIR);
  EXPECT_THAT(get_rejections(request), ElementsAre(""));
}

TEST_F(LedgerTest, GrowthYieldsToAPendingRepair) {
  get_rejections(make_award({make_grant(1, 1, 1)}));
  ledger->request_eviction(GrantId{1});
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 1, 1)})), ElementsAre("reserved for a pending repair"));
  simulation.advance_time(10s);
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 1, 1)})), ElementsAre(""));
}

TEST_F(LedgerTest, OldDiskRejectsAForgottenGrantWhoseSpaceWasSoldAgain) {
  const auto old_entries = metadata.get_entries();
  get_rejections(make_award({make_grant(1, 90, 1)}));
  metadata.restore_entries(old_entries);
  ASSERT_OK(restart_ledger());
  EXPECT_THAT(get_rejections(make_award({make_grant(2, 90, 1), make_grant(1, 90, 1)})),
              ElementsAre("", "short of capacity"));
}

TEST_F(LedgerTest, InvalidOrFailedAwardChangesNothing) {
  const auto award = [&](const proto::AwardRequest& request) {
    return simulation.run_task(ledger->award_grants(request));
  };
  EXPECT_THAT(award(make_award({make_grant(1, 1, 1), make_grant(2, 1, NAN)})),
              has_error(StatusCode::kInvalidArgument, "iops=nan"));
  EXPECT_THAT(award(make_award({make_grant(1, 1, 1), make_grant(1, 1, 1)})),
              has_error(StatusCode::kInvalidArgument, "repeated"));
  proto::AwardRequest request = make_award({make_grant(1, 1, 1)});
  metadata.set_commit_error(absl::ResourceExhaustedError("metadata is full"));
  EXPECT_THAT(award(request), has_error(StatusCode::kResourceExhausted));
  request.set_server_id(kServerId + 1);
  EXPECT_THAT(award(request), has_error(StatusCode::kNotFound));
  EXPECT_EQ(ledger->get_bid().granted_bytes(), 0);
  EXPECT_TRUE(ledger->get_grants().empty());
}

TEST_F(LedgerTest, BoundsTheStampsOfFormerPools) {
  proto::ReleaseRequest request = make_release(1, 1);
  for (uint64_t pool_id = 1; pool_id <= 1000; ++pool_id) {
    request.set_pool_id(pool_id);
    ASSERT_OK(simulation.run_task(ledger->release_grants(request)));
  }
  EXPECT_EQ(metadata.get_entries().size(), 256);
}

TEST_F(LedgerTest, RejectsGrowthWhoseBidIsStale) {
  std::vector<proto::Grant> grants = {make_grant(1, 1, 300), make_grant(2, 1, 300)};
  for (proto::Grant& grant : grants) grant.set_max_utilization(0.5);
  EXPECT_THAT(get_rejections(make_award(grants)), ElementsAre("", "more utilized than when it bid"));
  proto::AwardRequest repair = make_award(grants);
  repair.set_priority(proto::GRANT_PRIORITY_REPAIR);
  EXPECT_THAT(get_rejections(repair), ElementsAre("", ""));
  EXPECT_THAT(get_rejections(make_award(grants)), ElementsAre("", ""));
}

}  // namespace
}  // namespace fedpool::market
