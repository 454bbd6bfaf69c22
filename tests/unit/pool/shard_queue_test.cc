#include "pool/manager/shard_queue.h"

#include <gmock/gmock.h>

namespace fedpool::pool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ShardQueue, ShardThatChangesAgainWaitsForTheNextRound) {
  ShardQueue queue;
  queue.add_in_rotation(3, 3);
  EXPECT_THAT(queue.take_shards({}, 2), ElementsAre(0, 1));
  EXPECT_FALSE(queue.is_round_complete());
  queue.add_shard(0);
  EXPECT_THAT(queue.take_shards({}, 2), ElementsAre(2));
  EXPECT_TRUE(queue.is_round_complete());
  EXPECT_THAT(queue.take_shards({}, 2), ElementsAre(0));
}

TEST(ShardQueue, CheckTimeReplacesThePreviousOne) {
  ShardQueue queue;
  queue.set_check_time(7, TimePoint(1s));
  queue.set_check_time(7, TimePoint(3s));
  EXPECT_THAT(queue.take_shards(TimePoint(2s), 1), IsEmpty());
  EXPECT_THAT(queue.take_shards(TimePoint(3s), 1), ElementsAre(7));
  EXPECT_EQ(queue.get_next_check_time(), TimePoint::max());
}

}  // namespace
}  // namespace fedpool::pool
