#include "admin/fleet_summary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "membership/server_record.h"

namespace fedpool::admin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each server has 100 GiB and 1,000 IOPS. The single pool has three copies and only writes.
ClusterStatus make_status(const std::vector<uint32_t>& rack_sizes, uint64_t pool_bytes, uint64_t pool_iops) {
  ClusterStatus status;
  for (const uint32_t server_count : rack_sizes) {
    proto::RackSummary& rack = status.racks.emplace_back();
    rack.set_rack("rack-" + std::to_string(status.racks.size()));
    rack.set_up_count(server_count);
    rack.set_advertised_capacity_bytes(server_count * 100 * kGiB);
    rack.set_advertised_iops(server_count * 1000);
  }
  TargetChange fields;
  fields.set_capacity_bytes(pool_bytes);
  fields.set_iops(pool_iops);
  fields.set_write_percent(100);
  *status.pools.emplace_back().mutable_target() = make_target(fields);
  return status;
}

TEST(RackLoss, IsAbsorbedIfTheTargetsFitInTheOtherRacks) {
  const RackLossAssessment assessment = assess_rack_loss(make_status({1, 5, 1, 1}, 90 * kGiB, 900));
  EXPECT_EQ(assessment.rack, "rack-2");
  EXPECT_THAT(assessment.shortfalls, IsEmpty());
}

TEST(RackReserve, RefusesTheIopsThatARepairNeedsUnlessAServerOversells) {
  ClusterStatus status = make_status(std::vector<uint32_t>(10, 6), kGiB, 8550);
  for (proto::RackSummary& rack : status.racks) rack.set_write_surcharge(1);
  proto::PoolTarget target = status.pools.front().target();
  target.set_iops(8549);  // 85% of the fleet.
  EXPECT_EQ(check_rack_reserve(status.racks, target), "");
  const proto::PoolTarget held_target = target;
  target.set_iops(9000);
  EXPECT_THAT(check_rack_reserve(status.racks, target),
              testing::ContainsRegex("short of 2,70[01] device IOPS.*lower --iops to 85(49|50)"));
  status.racks.front().set_granted_iops(6 * held_target.iops());
  EXPECT_THAT(check_rack_reserve(status.racks, target, held_target), testing::HasSubstr("short of 2,70"));
  EXPECT_EQ(check_rack_reserve(status.racks, held_target, held_target), "");
  status.racks.back().clear_write_surcharge();
  EXPECT_EQ(check_rack_reserve(status.racks, target), "");
}

TEST(RackLoss, NamesEachShortfall) {
  EXPECT_THAT(assess_rack_loss(make_status({1, 5, 1, 1}, 100 * kGiB, 1000)).shortfalls,
              ElementsAre("30 GiB of capacity", "300 IOPS"));
  EXPECT_THAT(assess_rack_loss(make_status({1, 1, 1, 0}, kGiB, 1)).shortfalls, ElementsAre("1 rack"));
  EXPECT_THAT(assess_rack_loss(make_status({0}, kGiB, 1)).shortfalls, ElementsAre("running servers"));
}

TEST(RackLoss, CountsAnUnmetTargetWithItsGrants) {
  ClusterStatus status = make_status({1, 1, 1, 1}, 10 * kGiB, 100);
  proto::PoolStatus& pool = status.pools.front();
  pool.set_granted_bytes(30 * kGiB);
  pool.set_granted_iops(300);
  pool.set_min_copy_count(3);
  pool.mutable_target()->set_capacity_bytes(40 * kTiB);
  pool.mutable_target()->set_iops(2'000'000);
  pool.mutable_target()->set_copies(5);
  EXPECT_THAT(assess_rack_loss(status).shortfalls, IsEmpty());
  pool.set_granted_bytes(300 * kGiB);
  EXPECT_THAT(assess_rack_loss(status).shortfalls, ElementsAre("30 GiB of capacity"));
}

TEST(RackLoss, CountsOneCopyPerRack) {
  EXPECT_THAT(assess_rack_loss(make_status({4, 4, 4, 1}, 200 * kGiB, 1)).shortfalls,
              ElementsAre("110 GiB of capacity"));
}

TEST(RackLoss, AssessesTheLargestRackOfEachResource) {
  ClusterStatus status = make_status({5, 1, 1, 1, 1}, kGiB, 1250);
  status.racks[0].set_advertised_iops(1000);
  status.racks[1].set_advertised_iops(1300);
  const RackLossAssessment assessment = assess_rack_loss(status);
  EXPECT_EQ(assessment.rack, "rack-2");
  EXPECT_THAT(assessment.shortfalls, ElementsAre("150 IOPS"));
}

TEST(RackLoss, DoesNotCountDrainedServers) {
  ClusterStatus status = make_status({1, 1, 1, 1}, 100 * kGiB, 1);
  proto::ServerRecord record;
  record.mutable_offer()->set_advertised_capacity_bytes(100 * kGiB);
  record.mutable_offer()->set_state(proto::ServerOffer::DRAINED);
  status.racks.push_back(membership::summarize_rack("drained", {&record}));
  EXPECT_THAT(assess_rack_loss(status).shortfalls, ElementsAre("30 GiB of capacity"));
}

}  // namespace
}  // namespace fedpool::admin
