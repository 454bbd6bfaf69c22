#include "pool/reconciler/config_pacer.h"

#include <gmock/gmock.h>

namespace fedpool::pool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr double kIdleContention = 0.3;
constexpr double kExtremeContention = 1000;

// A pool with five members in one rack of 400 servers.
uint32_t estimate_server_count(uint64_t silent_count, uint32_t down_count) {
  Observations observations;
  for (uint64_t number = 0; number < 5; ++number) {
    health::PeerState& peer = observations.members[ServerId{number}].peer;
    peer.server.set_rack("rack-0");
    peer.is_responsive = number >= silent_count;
  }
  proto::RackSummary rack;
  rack.set_rack("rack-0");
  rack.set_up_count(400 - down_count);
  rack.set_down_count(down_count);
  return estimate_disruption(observations, std::array{rack}).server_count;
}

TEST(Disruption, MembersAreASampleOfTheirRackUntilGossipKnowsMore) {
  EXPECT_EQ(estimate_server_count(/*silent_count=*/0, /*down_count=*/7), 0);
  EXPECT_EQ(estimate_server_count(/*silent_count=*/1, /*down_count=*/0), 1);
  EXPECT_EQ(estimate_server_count(/*silent_count=*/3, /*down_count=*/0), 200);
  EXPECT_EQ(estimate_server_count(/*silent_count=*/5, /*down_count=*/0), 400);
  EXPECT_EQ(estimate_server_count(/*silent_count=*/1, /*down_count=*/400), 400);
}

TEST(ConfigSpread, GrowsWithTheFailureAndTheContentionUpToABound) {
  EXPECT_EQ(compute_config_spread(1, kExtremeContention), 0s);
  EXPECT_LT(compute_config_spread(40, 1), compute_config_spread(40, 2));
  EXPECT_LT(compute_config_spread(40, 1), compute_config_spread(400, 1));
  EXPECT_LE(compute_config_spread(40, kExtremeContention), 25s);
  EXPECT_LE(compute_config_spread(400, kExtremeContention), 75s);
}

TEST(ConfigPacer, RepairsWaitOnlyOnContendedHostsAfterTheFailureOfSeveralServers) {
  const auto get_pacing = [](uint32_t server_count, double contention) {
    ConfigPacer pacer(PoolId{1});
    pacer.record_load(TimePoint(), {.server_count = server_count, .shard_count = 10}, contention);
    return pacer.get_pacing();
  };
  EXPECT_EQ(get_pacing(1, kExtremeContention), ConfigPacing::kNone);
  EXPECT_EQ(get_pacing(400, kIdleContention), ConfigPacing::kSynchronizations);
  EXPECT_EQ(get_pacing(400, compute_contention(1ms, 0s)), ConfigPacing::kAll);
  EXPECT_EQ(get_pacing(400, compute_contention(0s, 5ms)), ConfigPacing::kAll);
}

TEST(ConfigPacer, OnlyALastingChangeOfTheContentionChangesThePacing) {
  ConfigPacer pacer(PoolId{1});
  TimePoint now;
  const auto record_contention = [&](double contention, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms)
      pacer.record_load(now, {.server_count = 40, .shard_count = 10}, contention);
    return pacer.get_pacing();
  };
  EXPECT_EQ(record_contention(kIdleContention, 1s), ConfigPacing::kSynchronizations);
  EXPECT_EQ(record_contention(2, 100ms), ConfigPacing::kSynchronizations);
  EXPECT_EQ(record_contention(2, 2s), ConfigPacing::kAll);
  EXPECT_EQ(record_contention(kIdleContention, 1s), ConfigPacing::kAll);
  EXPECT_EQ(record_contention(kIdleContention, 5s), ConfigPacing::kSynchronizations);
}

TEST(ConfigPacer, TurnsFollowTheOrderOfTheRequestsAndEndWithinTheSpread) {
  ConfigPacer pacer(PoolId{500});
  pacer.record_load(TimePoint(), {.server_count = 40, .shard_count = 3}, kExtremeContention);
  for (const uint32_t shard_index : {7, 2, 7, 5}) pacer.request_turn(shard_index, TimePoint());
  EXPECT_THAT(pacer.take_turns(TimePoint()), IsEmpty());
  for (const uint32_t shard_index : {7, 2, 5}) {
    EXPECT_LE(pacer.get_next_turn_time(), TimePoint() + compute_config_spread(40, kExtremeContention));
    EXPECT_THAT(pacer.take_turns(pacer.get_next_turn_time()), ElementsAre(shard_index));
  }
  EXPECT_EQ(pacer.get_next_turn_time(), TimePoint::max());
}

TEST(ConfigPacer, UnusedTurnDelaysNoOtherShard) {
  ConfigPacer pacer(PoolId{500});
  pacer.record_load(TimePoint(), {.server_count = 40, .shard_count = 2}, kExtremeContention);
  for (const uint32_t shard_index : {0, 1}) pacer.request_turn(shard_index, TimePoint());
  const TimePoint now = pacer.get_next_turn_time();
  EXPECT_THAT(pacer.take_turns(now), ElementsAre(0));
  pacer.refund_turn();
  EXPECT_THAT(pacer.take_turns(now), ElementsAre(1));
}

TEST(ConfigPacer, WidePoolTakesItsTurnsInBatches) {
  ConfigPacer pacer(PoolId{500});
  pacer.record_load(TimePoint(), {.server_count = 4, .shard_count = 300}, 1);
  for (uint32_t shard_index = 0; shard_index < 300; ++shard_index) pacer.request_turn(shard_index, TimePoint());
  EXPECT_THAT(pacer.take_turns(pacer.get_next_turn_time()), SizeIs(10));
}

}  // namespace
}  // namespace fedpool::pool
