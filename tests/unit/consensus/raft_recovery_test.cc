#include "consensus/raft_recovery.h"

#include <gtest/gtest.h>

namespace fedpool::consensus {
namespace {

// Server 1 recovers in a group of servers 1 to 3.
class RaftRecoveryTest : public testing::Test, protected PeerView {
 protected:
  [[nodiscard]] bool is_responsive(ServerId /*server_id*/) const override { return true; }
  [[nodiscard]] bool is_lost(ServerId /*server_id*/) const override { return false; }

  void add_report(uint64_t sender_id, LogPosition position, bool is_recovering) {
    proto::RaftMessage message;
    message.mutable_sender()->set_server_id(sender_id);
    *message.mutable_position() = to_message(position);
    message.set_is_recovering(is_recovering);
    recovery_.add_report(message);
  }

  [[nodiscard]] bool is_log_complete(LogPosition position) const {
    proto::RaftConfig config;
    for (const uint64_t server_id : {1, 2, 3}) config.add_voters()->set_server_id(server_id);
    return recovery_.is_log_complete(position, config);
  }

 private:
  RaftRecovery recovery_{ServerId{1}, *this};
};

TEST_F(RaftRecoveryTest, StopsWaitingForAnEntryThatItsOnlyHolderHasLost) {
  add_report(2, {1, 9}, false);
  add_report(3, {1, 7}, false);
  EXPECT_FALSE(is_log_complete({1, 8}));
  add_report(2, {1, 7}, true);
  EXPECT_TRUE(is_log_complete({1, 8}));
  EXPECT_FALSE(is_log_complete({1, 6}));
}

}  // namespace
}  // namespace fedpool::consensus
