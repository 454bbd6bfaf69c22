#include "simulation/history/closed_connections.h"

#include "simulation/runtime/status_matchers.h"

namespace fedpool::simulation {
namespace {

using enum HistoryOperation::Kind;

// The first connection is open throughout. kClosed ends at time 10, and kLater opens at time 11.
enum : size_t { kEarlier, kClosed, kLater };

class ClosedConnection : public testing::Test {
 protected:
  // kClosed has sent the value 1 through the gateway "a", without a reply.
  bool is_permitted(std::vector<HistoryOperation> history) {
    history.push_back({kIndeterminateWrite, 0, {1}, 5, kNoEndTime, "a", kClosed});
    return check_connection_order(history, connections).ok();
  }

  // `request` is followed by a read that returns the unanswered write.
  bool may_take_effect_after(const HistoryOperation& request) {
    return is_permitted({request, {kRead, 0, {1}, 90, 91, "a", kEarlier}});
  }

  std::vector<ConnectionHistory> connections{{}, {.close_time = 10, .expiry_time = 10}, {.open_time = 11}};
};

TEST_F(ClosedConnection, WriteReplacesNoLaterWrite) {
  EXPECT_FALSE(may_take_effect_after({kWrite, 0, {2}, 20, 21, "a", kEarlier}));
  EXPECT_FALSE(may_take_effect_after({kWrite, 0, {2}, 20, 21, "b", kLater}));
  EXPECT_TRUE(may_take_effect_after({kWrite, 0, {2}, 9, 21, "b", kEarlier}));
}

TEST_F(ClosedConnection, WriteFollowsOnlyReadsOfEarlierConnections) {
  EXPECT_TRUE(may_take_effect_after({kRead, 0, {0}, 20, 21, "a", kEarlier}));
  EXPECT_FALSE(may_take_effect_after({kRead, 0, {0}, 20, 21, "b", kLater}));
  connections[kClosed].release_time = 19;
  EXPECT_FALSE(may_take_effect_after({kRead, 0, {0}, 20, 21, "a", kEarlier}));
}

TEST_F(ClosedConnection, WriteMayTakeEffectWhileItsSuccessorWaits) {
  std::vector<HistoryOperation> history{{kWrite, 0, {2}, 20, 40, "b", kLater},
                                        {kRead, 0, {0}, 25, 26, "a", kEarlier},
                                        {kRead, 0, {1}, 30, 31, "a", kEarlier}};
  EXPECT_TRUE(is_permitted(history));
  history[1].values = {2};
  EXPECT_FALSE(is_permitted(history));
}

TEST_F(ClosedConnection, DisconnectRequestOrdersOnlyWritesAndItsGatewayUntilItExpires) {
  connections[kClosed].expiry_time = 50;
  EXPECT_FALSE(may_take_effect_after({kRead, 0, {0}, 20, 21, "a", kLater}));
  EXPECT_TRUE(may_take_effect_after({kRead, 0, {0}, 20, 21, "b", kLater}));
  EXPECT_FALSE(may_take_effect_after({kWrite, 0, {2}, 20, 21, "b", kLater}));
  EXPECT_FALSE(may_take_effect_after({kWrite, 0, {2}, 60, 61, "b", kLater}));
}

TEST_F(ClosedConnection, WriteMayBeLostUnlessItMustComplete) {
  const HistoryOperation read{kRead, 0, {0}, 20, 21, "a", kLater};
  EXPECT_TRUE(is_permitted({read}));
  connections[kClosed].requires_completion = true;
  EXPECT_FALSE(is_permitted({read}));
}

}  // namespace
}  // namespace fedpool::simulation
