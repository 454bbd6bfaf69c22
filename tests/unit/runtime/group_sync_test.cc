#include "runtime/linux/group_sync.h"

#include <gtest/gtest.h>

#include <atomic>
#include <vector>

namespace fedpool {
namespace {

class GroupSyncTest : public testing::Test {
 protected:
  GroupSync make_counting_member() {
    return {memory_, [this] {
              ++sync_count_;
              return absl::OkStatus();
            }};
  }

  static Status sync_writes(GroupSync& member) { return member.wait_for_sync(member.get_next_sync_number()); }

  HostMemoryPtr memory_ = std::make_shared<HostMemory>();
  std::atomic<int> sync_count_ = 0;
};

TEST_F(GroupSyncTest, OneSyncCoversAllEarlierWrites) {
  std::vector<std::pair<GroupSync, uint64_t>> members;
  for (int index = 0; index < 1000; ++index) {
    const GroupSync member = make_counting_member();
    members.emplace_back(member, member.get_next_sync_number());
  }
  for (auto& [member, sync_number] : members) ASSERT_TRUE(member.wait_for_sync(sync_number).ok());
  EXPECT_EQ(sync_count_, 1);
}

TEST_F(GroupSyncTest, SyncCoversNoWriteAfterItsStart) {
  GroupSync writer = make_counting_member();
  uint64_t sync_number = 0;
  GroupSync first(memory_, [&] {
    sync_number = writer.get_next_sync_number();
    return absl::OkStatus();
  });
  ASSERT_TRUE(sync_writes(first).ok());
  ASSERT_TRUE(writer.wait_for_sync(sync_number).ok());
  EXPECT_EQ(sync_count_, 1);
}

TEST_F(GroupSyncTest, FailedSyncCoversNoWrite) {
  GroupSync writer = make_counting_member();
  const uint64_t sync_number = writer.get_next_sync_number();
  GroupSync failing(memory_, [] { return absl::InternalError("injected"); });
  EXPECT_FALSE(sync_writes(failing).ok());
  ASSERT_TRUE(writer.wait_for_sync(sync_number).ok());
  EXPECT_EQ(sync_count_, 1);
}

TEST_F(GroupSyncTest, PausedMemberBlocksNobodyAndUndoesNoLaterSync) {
  GroupSync writer = make_counting_member();
  uint64_t sync_number = 0;
  GroupSync paused(memory_, [&] {
    sync_number = writer.get_next_sync_number();
    return writer.wait_for_sync(sync_number);
  });
  ASSERT_TRUE(sync_writes(paused).ok());
  ASSERT_TRUE(writer.wait_for_sync(sync_number).ok());
  EXPECT_EQ(sync_count_, 1);
}

// The second offset stands for the clock of another time namespace.
TEST_F(GroupSyncTest, SyncThatADeadMemberHasClaimedIsTakenOver) {
  constexpr size_t kPlannedTimeIndex = 2;
  GroupSync writer = make_counting_member();
  for (const Duration offset : {GroupSync::kSyncInterval, Duration(1000h)}) {
    (*memory_)[kPlannedTimeIndex] = (std::chrono::steady_clock::now().time_since_epoch() + offset).count();
    ASSERT_TRUE(sync_writes(writer).ok());
  }
  EXPECT_EQ(sync_count_, 2);
}

}  // namespace
}  // namespace fedpool
