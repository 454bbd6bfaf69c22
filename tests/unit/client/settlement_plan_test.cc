// Checks the settlement of one block against the promises, for every distribution of its unsettled writes, every fence,
// every outcome of the rewrite, and every later read quorum before and after the next convergence. After a
// rewrite without a write quorum, it also restores each holder to its earlier state and checks the next settlement.

#include "client/ownership/settlement_plan.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "replication/epoch.h"
#include "replication/version_merge.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/replication/test_configs.h"

namespace fedpool::client {
namespace {

using replication::CommitState;
using replication::MemberIndices;
using replication::MemberSet;
using replication::MergedExtent;
using replication::ShardQuorum;

constexpr BlockRange kBlock{0, 1};
// Write i has the sequence i + 1 and the value i. Write 0 is settled and on every replica.
constexpr size_t kMaxWriteCount = 2;
constexpr size_t kRewriteIndex = kMaxWriteCount + 1;

struct ShardShape {
  size_t copies;
  size_t standby_count;
  size_t write_count;
};

std::vector<MemberSet> list_subsets(MemberSet members, const std::function<bool(MemberSet)>& predicate) {
  std::vector<MemberSet> subsets;
  for (uint64_t bits = 0; bits <= members.to_ulong(); ++bits) {
    if ((MemberSet(bits) & ~members).none() && predicate(bits)) subsets.emplace_back(bits);
  }
  return subsets;
}

class SettlementModel {
 public:
  SettlementModel(ShardShape shape, bool is_config_renewed)
      : shape_(shape),
        write_quorum_(replication::make_config(shape.copies, shape.standby_count)),
        quorum_(is_config_renewed ? replication::renew_config(write_quorum_.get_config()) : write_quorum_.get_config()),
        converged_quorum_(replication::complete_sync(
            is_config_renewed ? quorum_.get_config() : replication::renew_config(quorum_.get_config()))),
        is_config_renewed_(is_config_renewed) {}

  // Returns the first broken promise with its history, or an empty string.
  std::string find_violation() {
    State state;
    state.holders[0] = state.delivered[0] = quorum_.get_replicas();
    state.commit_state.advance_watermark(get_version(0));
    distribute_writes(state, 1);
    return violation_;
  }

  [[nodiscard]] size_t get_read_count() const { return read_count_; }

 private:
  struct State {
    std::array<MemberSet, kRewriteIndex + 1> delivered;  // By the writer itself.
    std::array<MemberSet, kRewriteIndex + 1> holders;    // Also by a synchronization.
    MemberSet granted;
    CommitState commit_state;
    size_t rewritten_value = 0;
    bool is_deferred = false;
    std::optional<size_t> read_value;  // Since the settlement.
  };

  [[nodiscard]] Version get_version(size_t write_index) const {
    if (write_index == kRewriteIndex) return {epoch_, 1};
    return {replication::get_base_epoch(write_quorum_.get_config().number()) + 1, write_index + 1};
  }

  // A member retains every version, and reports the highest that is not aborted.
  [[nodiscard]] size_t find_visible_write(const State& state, size_t member_index) const {
    size_t index = kRewriteIndex;
    while (index > 0 &&
           (!state.holders[index][member_index] || state.commit_state.aborts_any_block({get_version(index), kBlock}))) {
      --index;
    }
    return index;
  }

  // The oracle: a client may have seen a write acknowledged, or read it, only if its gateway delivered it to a
  // majority.
  [[nodiscard]] size_t find_last_observable_write(const State& state) const {
    size_t index = kMaxWriteCount;
    while (!write_quorum_.is_majority(state.delivered[index])) --index;
    return index;
  }

  [[nodiscard]] MergedExtent resolve_block(const State& state, const ShardQuorum& quorum, MemberSet members) const {
    std::vector<ExtentList> extents(quorum.get_members().size());
    replication::VersionReports reports;
    for (const size_t member_index : MemberIndices(members)) {
      const size_t index = find_visible_write(state, member_index);
      if (state.holders[index][member_index]) extents[member_index].push_back({kBlock, get_version(index)});
      reports.add_report(member_index, extents[member_index]);
    }
    return resolve_versions(kBlock, reports, state.commit_state, quorum, quorum.get_all()).front();
  }

  [[nodiscard]] size_t get_write_index(Version version) const {
    return version.epoch == epoch_ ? kRewriteIndex : version.sequence - 1;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  void distribute_writes(State state, size_t index) {
    if (index > shape_.write_count) {
      for (const MemberSet granted : majorities_) settle_block(state, granted);
      return;
    }
    const auto accept_all = [](MemberSet) { return true; };
    for (const MemberSet delivered : list_subsets(quorum_.get_all(), accept_all)) {
      // A new config starts a synchronization, which may copy a write to any replica.
      const MemberSet copiers =
          is_config_renewed_ && delivered.any() ? quorum_.get_replicas() & ~delivered : MemberSet();
      for (const MemberSet copied : list_subsets(copiers, accept_all)) {
        state.delivered[index] = delivered;
        state.holders[index] = delivered | copied;
        distribute_writes(state, index + 1);
      }
    }
  }

  void settle_block(State state, MemberSet granted) {
    if (!violation_.empty()) return;
    state.granted = granted;
    FenceReports fence{granted, granted, std::vector<ExtentList>(quorum_.get_members().size()), true};
    for (const size_t member_index : MemberIndices(granted)) {
      if (const size_t index = find_visible_write(state, member_index); index > 0) {
        fence.tails[member_index].push_back({kBlock, get_version(index)});
      }
    }
    const std::vector<VersionRange> committed_versions;
    const SettlementPlan plan = plan_settlement({quorum_, epoch_, fence, state.commit_state, committed_versions});
    const auto seal_block = [&](State next, const RewriteResult& rewrites) {
      const SettlementInput input{quorum_, epoch_, fence, next.commit_state, committed_versions};
      if (std::optional<CommitState> sealed = plan_seals(input, plan, rewrites)) next.commit_state = *std::move(sealed);
      next.commit_state.advance_watermark({epoch_, rewrites.write_count});
      check_later_reads(next);
      if (rewrites.write_count > 0 && !quorum_.is_write_quorum(next.holders[kRewriteIndex])) check_restored_hosts(next);
    };
    if (plan.rewrite_ranges.empty()) return seal_block(state, {});

    std::set<size_t> values;
    for (const MemberSet members : majorities_)
      values.insert(get_write_index(resolve_block(state, quorum_, members).version));
    for (const size_t value : values) {
      for (const MemberSet holders : majorities_) {
        State next = state;
        next.rewritten_value = value;
        next.holders[kRewriteIndex] = holders;
        if (!quorum_.is_write_quorum(holders)) next.commit_state.mark_incomplete(get_version(kRewriteIndex));
        seal_block(next, {.write_count = 1, .stored_ranges = {kBlock}});
      }
    }
    state.is_deferred = true;
    seal_block(state, {.deferred_ranges = plan.rewrite_ranges});
  }

  // The majorities that return the block without storing it again must agree on it.
  void check_restored_hosts(const State& settled) {
    for (const size_t restored_index : MemberIndices(settled.holders[kRewriteIndex])) {
      for (const MemberSet granted : majorities_) {
        State state = settled;
        state.holders[kRewriteIndex].reset(restored_index);
        FenceReports fence{granted, granted, std::vector<ExtentList>(quorum_.get_members().size()), true};
        for (const size_t member_index : MemberIndices(granted)) {
          const size_t index = find_visible_write(state, member_index);
          if (state.holders[index][member_index]) fence.tails[member_index].push_back({kBlock, get_version(index)});
        }
        const std::vector<VersionRange> committed_versions;
        const SettlementInput input{quorum_, epoch_ + 1, fence, state.commit_state, committed_versions};
        state.commit_state = plan_seals(input, plan_settlement(input), {}).value_or(state.commit_state);
        std::set<Version> versions;
        for (const MemberSet members : majorities_) {
          const MergedExtent extent = resolve_block(state, quorum_, members);
          if (!state.commit_state.find_unreadable_blocks(extent)) versions.insert(extent.version);
        }
        if (versions.size() > 1 && violation_.empty()) {
          violation_ = fmt::format("a block alternates: member {} of holders={:b} is restored before granted={:b}",
                                   restored_index, settled.holders[kRewriteIndex].to_ulong(), granted.to_ulong());
        }
      }
    }
  }

  // Returns the state after a read of `members`.
  State check_read(State state, const ShardQuorum& quorum, MemberSet members) {
    ++read_count_;
    const MergedExtent extent = resolve_block(state, quorum, members);
    const size_t index = get_write_index(extent.version);
    const size_t value = index == kRewriteIndex ? state.rewritten_value : index;
    const bool is_void = state.commit_state.is_void(extent.version);
    const auto expect = [&](bool condition, std::string_view promise) {
      if (condition || !violation_.empty()) return;
      violation_ = fmt::format("{}: members={:b} of config {} read value={} after granted={:b} is_deferred={}", promise,
                               members.to_ulong(), quorum.get_config().number(), value, state.granted.to_ulong(),
                               state.is_deferred);
      for (size_t write_index = 1; write_index <= kRewriteIndex; ++write_index) {
        violation_ += fmt::format(", delivered={:b} holders={:b}", state.delivered[write_index].to_ulong(),
                                  state.holders[write_index].to_ulong());
      }
    };
    expect(!extent.is_lost, "a block is lost");
    // Only a deferred block that no read has decided may need another rewrite, or an absent member.
    expect(!is_void || (state.is_deferred && !state.read_value), "a majority cannot read");
    expect(value >= find_last_observable_write(state), "an acknowledged or read write is rolled back");
    expect(value == state.read_value.value_or(value), "two reads differ");
    if (is_void) return state;
    state.read_value = value;
    if (std::optional<CommitState> sealed = plan_deferred_aborts(state.commit_state, {extent})) {
      state.commit_state = *std::move(sealed);
    }
    return state;
  }

  // Each replica has merged a majority, before the fence if that explains its versions, and the standby discards the
  // versions of earlier configs.
  [[nodiscard]] State converge_shard(State state) const {
    const size_t copied_index = get_write_index(resolve_block(state, quorum_, quorum_.get_all()).version);
    for (const size_t member_index : MemberIndices(quorum_.get_replicas())) {
      const bool is_synced = is_config_renewed_ && state.holders[find_last_observable_write(state)][member_index];
      if (!is_synced) state.holders[copied_index].set(member_index);
    }
    for (size_t index = 1; index < kRewriteIndex + (is_config_renewed_ ? 0 : 1); ++index) {
      state.holders[index] &= ~quorum_.get_standbys();
    }
    return state;
  }

  void check_later_reads(const State& settled) {
    // Reads change the state only for a deferred block, so any first read represents the others.
    for (const MemberSet first_members : majorities_) {
      const State state = check_read(settled, quorum_, first_members);
      const State converged = converge_shard(state);
      for (const MemberSet members : majorities_) {
        check_read(state, quorum_, members);
        check_read(converged, converged_quorum_, members);
      }
      if (!settled.is_deferred) break;
    }
  }

  ShardShape shape_;
  ShardQuorum write_quorum_;  // Of the unsettled writes.
  ShardQuorum quorum_;        // Of the settlement.
  ShardQuorum converged_quorum_;
  bool is_config_renewed_;
  uint64_t epoch_ = replication::get_base_epoch(quorum_.get_config().number()) + 3;
  std::vector<MemberSet> majorities_ =
      list_subsets(quorum_.get_all(), [this](MemberSet members) { return quorum_.is_majority(members); });
  std::string violation_;
  size_t read_count_ = 0;
};

using SettlementOfOneBlock = testing::TestWithParam<std::tuple<ShardShape, bool>>;
INSTANTIATE_TEST_SUITE_P(ShapesAndRenewal, SettlementOfOneBlock,
                         testing::Combine(testing::Values(ShardShape{1, 0, 2}, ShardShape{1, 1, 2}, ShardShape{2, 0, 2},
                                                          ShardShape{2, 1, 2}, ShardShape{3, 0, 2}, ShardShape{3, 1, 2},
                                                          ShardShape{4, 1, 1}, ShardShape{5, 0, 1}),
                                          testing::Bool()));

TEST_P(SettlementOfOneBlock, KeepsThePromises) {
  SettlementModel model(std::get<ShardShape>(GetParam()), std::get<bool>(GetParam()));
  EXPECT_EQ(model.find_violation(), "");
  EXPECT_GT(model.get_read_count(), 0);
  RecordProperty("read_count", std::to_string(model.get_read_count()));
}

using SettlementWithPlantedBug = testing::TestWithParam<const char*>;
INSTANTIATE_TEST_SUITE_P(Names, SettlementWithPlantedBug,
                         testing::Values("no_seal", "count_standby_of_earlier_config", "abort_write_of_standby"));

TEST_P(SettlementWithPlantedBug, BreaksAPromise) {
  const auto planted_bug = simulation::enable_planted_bug(GetParam());
  const std::string violation = SettlementModel({2, 1, 1}, /*is_config_renewed=*/true).find_violation();
  EXPECT_NE(violation, "");
  RecordProperty("violation", violation);
}

TEST(SettlementAfterARestoredHost, DetectsIncompleteBlocksThatAreNotChecked) {
  const auto planted_bug = simulation::enable_planted_bug("trust_incomplete_blocks");
  EXPECT_TRUE(
      SettlementModel({3, 0, 1}, /*is_config_renewed=*/false).find_violation().starts_with("a block alternates"));
}

}  // namespace
}  // namespace fedpool::client
