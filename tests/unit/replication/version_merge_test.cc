#include "replication/version_merge.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "replication/epoch.h"
#include "unit/replication/test_configs.h"

namespace fedpool::replication {
namespace {

constexpr uint64_t kEpoch = get_base_epoch(2) + 1;
constexpr Version kLowerVoid{kEpoch - 1, 1};
constexpr Version kEarlier{kEpoch, 1};
constexpr Version kAcknowledged{kEpoch, 2};
constexpr Version kVoid{kEpoch, 3};
constexpr Version kHigherVoid{kEpoch, 4};

// Resolves one block, of which member i reports versions[i]. kLowerVoid and every version above kAcknowledged are void.
MergedExtent resolve_block(const proto::ShardConfig& config, const std::vector<std::optional<Version>>& versions,
                           Version incomplete_version = {}) {
  const ShardQuorum quorum(config);
  CommitState commit_state;
  commit_state.add_seal({Version{}, kLowerVoid});
  commit_state.mark_incomplete(incomplete_version);
  commit_state.add_seal({kAcknowledged, get_config_start(config.number() + 1)});
  std::vector<ExtentList> extents(versions.size());
  VersionReports reports;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (const std::optional<Version>& version = versions[index]) {
      extents[index].push_back({{0, 1}, *version, false});
      reports.add_report(index, extents[index]);
    }
  }
  const MemberSet current = quorum.select_members(
      [&](const proto::ShardMember& member) { return member.joined_number() <= config.converged_number(); });
  return resolve_versions({0, 1}, reports, commit_state, quorum, current).front();
}

proto::ShardConfig make_config_with_falling_copy_count() { return begin_move(make_config(3, 1), make_members(0, 2)); }

TEST(VersionMerge, NewStandbyShowsThePreviousContentsUnlessItHasRebooted) {
  proto::ShardConfig config = set_standbys(make_config(3, 0), make_members(3, 1));
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, kAcknowledged, kAcknowledged}).version, kAcknowledged);

  config = rejoin_server(config, config.standbys(0).server(), Incarnation{2});
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, kAcknowledged, kAcknowledged}).version, kVoid);
}

TEST(VersionMerge, WriteWithoutAQuorumSelectsAVoidVersionOnlyIfItIsAboveTheReportedOne) {
  const proto::ShardConfig config = make_config(3, 1);
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, kAcknowledged, Version{}}, kEarlier).version, kAcknowledged);
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, Version{}, Version{}}, kEarlier).version, kVoid);
}

TEST(VersionMerge, WriteWithoutAQuorumBetweenTwoVoidVersionsSelectsNeither) {
  const ShardQuorum quorum(make_config(3, 0));
  constexpr Version kIncomplete{kEpoch + 1, 1};
  constexpr Version kLaterVoid{kEpoch + 1, 2};
  CommitState commit_state;
  commit_state.add_seal({kAcknowledged, get_epoch_start(kEpoch + 1)});
  commit_state.mark_complete({Version{}, get_epoch_start(kEpoch + 1)});
  commit_state.mark_incomplete(kIncomplete);
  commit_state.add_seal({kIncomplete, get_epoch_start(kEpoch + 2)});
  std::vector<ExtentList> extents;
  for (const Version version : {kVoid, kLaterVoid, kAcknowledged}) extents.push_back({{{0, 1}, version, false}});
  VersionReports reports;
  for (size_t index = 0; index < extents.size(); ++index) reports.add_report(index, extents[index]);
  EXPECT_EQ(resolve_versions({0, 1}, reports, commit_state, quorum, quorum.get_all()).front().version, kAcknowledged);
}

TEST(VersionMerge, AbortedVersionOfAMinorityDoesNotReplaceADeferredOne) {
  const ShardQuorum quorum(make_config(2, 1));
  CommitState commit_state;
  commit_state.add_seal({kAcknowledged, kHigherVoid});
  commit_state.mark_incomplete(kHigherVoid);
  // The higher version is aborted only in block 1.
  commit_state.add_aborted_writes({{kAcknowledged, kHigherVoid}, {{{0, 1}, kHigherVoid}, {{1, 2}, kVoid}}});
  const ExtentList deferred{{{0, 2}, kVoid, false}};
  const ExtentList aborted{{{0, 2}, kHigherVoid, false}};
  VersionReports reports;
  reports.add_report(0, deferred);
  reports.add_report(2, aborted);
  const auto resolve_blocks = [&] { return resolve_versions({0, 2}, reports, commit_state, quorum, quorum.get_all()); };
  // The absent replica may have acknowledged a version between the two.
  EXPECT_TRUE(resolve_blocks().back().is_undecided);
  EXPECT_FALSE(resolve_blocks().back().is_lost);

  reports.add_report(1, deferred);
  const MergedExtents extents = resolve_blocks();
  ASSERT_EQ(extents.size(), 2);
  EXPECT_EQ(extents[0].version, kHigherVoid);
  EXPECT_EQ(extents[1].version, kVoid);
  EXPECT_EQ(extents[1].void_holders, MemberSet(0b011));
  EXPECT_FALSE(extents[1].is_lost || extents[1].is_undecided);
}

TEST(VersionMerge, VoidVersionBelowAReportedVersionHidesNothing) {
  EXPECT_EQ(resolve_block(make_config(2, 1), {kAcknowledged, kVoid, kLowerVoid}).version, kAcknowledged);
}

TEST(VersionMerge, WaitsForAnAbsentMemberThatMayHaveAVersionBetweenTwoVoidOnes) {
  EXPECT_TRUE(resolve_block(make_config(2, 1), {kVoid, kLowerVoid, std::nullopt}).is_undecided);
  // No such version lies within one seal.
  EXPECT_FALSE(resolve_block(make_config(2, 1), {kVoid, kHigherVoid, std::nullopt}).is_undecided);
}

TEST(VersionMerge, WaitsForAnAbsentMemberThatMayHaveAVersionAboveEveryIncompleteOne) {
  EXPECT_TRUE(resolve_block(make_config(3, 0), {kVoid, kVoid, std::nullopt}, kEarlier).is_undecided);
}

TEST(VersionMerge, CancelledMoveToFewerCopiesDoesNotSelectAnEarlierVoidVersion) {
  proto::ShardConfig config = renew_config(cancel_move(make_config_with_falling_copy_count()));
  EXPECT_EQ(resolve_block(config, {kVoid, kHigherVoid, kAcknowledged, Version{}}).version, kAcknowledged);

  config.set_has_dropped_member(true);
  EXPECT_EQ(resolve_block(config, {kVoid, kHigherVoid, kAcknowledged, Version{}}).version, kHigherVoid);
}

TEST(VersionMerge, LaterMoveToFewerCopiesDoesNotSelectAVoidVersion) {
  const proto::ShardConfig config = make_config_with_falling_copy_count();
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, kAcknowledged, Version{}}).version, kAcknowledged);
}

TEST(VersionMerge, LaterCancelledMoveDoesNotSelectAVoidVersionThatItsDestinationCopied) {
  MemberList next_replicas = make_members(0, 2);
  next_replicas.push_back(make_members(4, 1).front());
  const proto::ShardConfig config = cancel_move(begin_move(make_config(3, 1), next_replicas));
  EXPECT_EQ(resolve_block(config, {kVoid, kVoid, kAcknowledged, Version{}, kVoid}).version, kAcknowledged);
}

TEST(VersionMerge, SelectsAVoidVersionOnAWriteQuorumOfItsOwnConfig) {
  const proto::ShardConfig moving = make_config_with_falling_copy_count();
  const Version version{get_base_epoch(moving.number()) + 1, 1};
  for (const proto::ShardConfig& config : {moving, renew_config(moving), cancel_move(moving)}) {
    EXPECT_EQ(resolve_block(config, {version, version, kAcknowledged, Version{}}).version, version);
  }
}

TEST(VersionMerge, ReportsTheHoldersOfDifferentVoidVersions) {
  const proto::ShardConfig config = make_config_with_falling_copy_count();
  EXPECT_EQ(resolve_block(config, {kVoid, kHigherVoid, kAcknowledged, Version{}}).void_holders, MemberSet(0b11));

  const MergedExtent without_standby = resolve_block(config, {kVoid, kHigherVoid, kAcknowledged, std::nullopt});
  EXPECT_TRUE(without_standby.is_undecided);
  EXPECT_EQ(without_standby.void_holders, MemberSet(0b11));
}

}  // namespace
}  // namespace fedpool::replication
