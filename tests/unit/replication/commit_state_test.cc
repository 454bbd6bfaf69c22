#include "replication/commit_state.h"

#include <gtest/gtest.h>

namespace fedpool::replication {
namespace {

TEST(CommitState, SealedVersionsAreVoidBelowTheWatermark) {
  CommitState state;
  state.add_seal({{1, 5}, {2, 0}});
  state.advance_watermark({2, 3});
  EXPECT_TRUE(state.is_settled({1, 5}));
  EXPECT_TRUE(state.is_void({1, 6}));
  EXPECT_TRUE(state.is_settled({2, 3}));
  EXPECT_FALSE(state.is_settled({2, 4}));
  EXPECT_FALSE(state.is_void({2, 4}));
}

TEST(CommitState, AdjacentSealsCoalesce) {
  CommitState state;
  state.add_seal({{2, 0}, {3, 0}});
  state.add_seal({{1, 5}, {2, 0}});
  EXPECT_EQ(state.get_seals(), (std::vector<VersionRange>{{{1, 5}, {3, 0}}}));
}

TEST(CommitState, MergeDoesNotRestoreDroppedSeals) {
  CommitState stale;
  stale.add_seal({{1, 5}, {2, 0}});
  stale.add_seal({{4, 1}, {5, 0}});
  CommitState cleaned;
  cleaned.drop_seals({3, 0});
  cleaned.merge(stale.to_message());
  EXPECT_EQ(cleaned.get_seals(), (std::vector<VersionRange>{{{4, 1}, {5, 0}}}));
}

TEST(CommitState, SealWithoutAWatermarkSettlesTheVersionsBelowIt) {
  CommitState sealed;
  sealed.add_seal({{1, 5}, {2, 0}});
  proto::CommitState stored = sealed.to_message();
  stored.clear_watermark();
  CommitState restarted;
  restarted.merge(stored);
  EXPECT_TRUE(restarted.is_settled({1, 5}));
}

TEST(CommitState, CompleteRangeOutlastsALaterIncompleteWrite) {
  CommitState sealed;
  sealed.mark_incomplete({1, 2});
  sealed.add_seal({{1, 5}, {2, 0}});
  sealed.mark_complete({{1, 2}, {2, 0}});
  CommitState state;
  state.mark_incomplete({2, 1});
  state.merge(sealed.to_message());
  EXPECT_FALSE(state.may_have_incomplete({1, 0}, {{1, 2}, {1, 6}}));
  EXPECT_TRUE(state.may_have_incomplete({1, 0}, {{1, 1}, {1, 6}}));
  EXPECT_TRUE(state.may_have_incomplete({1, 0}, {{1, 2}, {2, 2}}));

  state.drop_seals({3, 0});
  EXPECT_TRUE(state.to_message().complete_ranges().empty());
}

}  // namespace
}  // namespace fedpool::replication
