#include <gtest/gtest.h>

#include "replication/commit_state.h"

namespace fedpool::replication {
namespace {

CommitState make_state(const AbortedWrites& writes) {
  CommitState state;
  state.add_aborted_writes(writes);
  state.add_seal(writes.versions);
  CommitState received;
  received.merge(state.to_message());
  return received;
}

TEST(AbortedWrites, AbortsOnlyVersionsAboveTheReportedOneOfEachBlock) {
  const CommitState state = make_state({{{5, 10}, {7, 0}}, {{{2, 4}, {5, 12}}, {{9, 10}, {6, 1}}}});
  EXPECT_FALSE(state.aborts_any_block({{5, 10}, {0, 1}}));
  EXPECT_FALSE(state.aborts_any_block({{7, 1}, {0, 1}}));
  EXPECT_FALSE(state.aborts_any_block({{5, 12}, {2, 4}}));
  EXPECT_FALSE(state.aborts_any_block({{5, 13}, {9, 10}}));
  EXPECT_TRUE(state.aborts_any_block({{5, 12}, {2, 5}}));
  EXPECT_TRUE(state.aborts_any_block({{5, 13}, {2, 3}}));
  EXPECT_TRUE(state.aborts_any_block({{5, 11}, {0, 1}}));
}

// Reports one block for each write, with growing gaps between them.
AbortedWrites make_scattered_tail(uint64_t write_count) {
  AbortedWrites writes{{{5, 0}, {6, 0}}};
  for (uint64_t index = 1; index <= write_count; ++index) {
    writes.reported.push_back({{index * index, index * index + 1}, {5, index * 7919 % 5003}});
  }
  return writes;
}

TEST(AbortedWrites, TailOf256WritesTakesBoundedSpace) {
  EXPECT_LT(make_state(make_scattered_tail(256)).to_message().ByteSizeLong(), 3000);
}

TEST(AbortedWrites, LongerTailAbortsExactlyTheUnreportedVersions) {
  const AbortedWrites writes = make_scattered_tail(5000);
  const CommitState state = make_state(writes);
  for (const auto& [blocks, version, is_zero] : writes.reported) {
    ASSERT_FALSE(state.aborts_any_block({version, blocks}));
    ASSERT_TRUE(state.aborts_any_block({{5, version.sequence + 1}, blocks}));
    ASSERT_TRUE(state.aborts_any_block({{5, 1}, {blocks.end, blocks.end + 1}}));
  }
}

TEST(AbortedWrites, FencesWithoutWritesAndRepeatedMergesAddNoElement) {
  CommitState state = make_state({{{5, 10}, {6, 0}}, {{{2, 4}, {5, 12}}}});
  const proto::CommitState first = state.to_message();
  for (uint64_t epoch = 6; epoch < 100; ++epoch) {
    state.merge(make_state({{{epoch, 0}, {epoch + 1, 0}}}).to_message());
    state.merge(first);
  }
  EXPECT_EQ(state.to_message().aborted_writes_size(), 1);
  EXPECT_TRUE(state.aborts_any_block({{99, 1}, {2, 3}}));
  state.drop_seals({100, 0});
  EXPECT_FALSE(state.has_aborted_writes());
}

TEST(AbortedWrites, SealOfAnOlderProgramAbortsNothing) {
  proto::CommitState message = make_state({{{5, 10}, {6, 0}}}).to_message();
  message.clear_aborted_writes();
  CommitState state;
  state.merge(message);
  EXPECT_FALSE(state.aborts_any_block({{5, 11}, kAllBlocks}));
}

}  // namespace
}  // namespace fedpool::replication
