#include <numeric>
#include <sstream>

#include "base/random.h"
#include "simulation/history/block_search.h"
#include "simulation/history/history_file.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::simulation {
namespace {

using enum HistoryOperation::Kind;
using History = std::vector<HistoryOperation>;

TEST(Linearizability, RejectsKnownBadHistories) {
  const std::map<std::string, History> histories{
      {"lost write", {{kWrite, 0, {1}, 0, 1}, {kRead, 0, {0}, 8, 9}}},
      {"stale read", {{kWrite, 0, {1}, 0, 1}, {kWrite, 0, {2}, 2, 3}, {kRead, 0, {1}, 8, 9}}},
      {"value never written", {{kRead, 0, {7}, 8, 9}}},
      {"value of another sector", {{kWrite, 1, {1}, 0, 1}, {kRead, 0, {1}, 8, 9}}},
      {"read before write", {{kRead, 0, {1}, 8, 9}, {kWrite, 0, {1}, 10, 11}}},
      {"new then old", {{kWrite, 0, {1}, 0, 20}, {kRead, 0, {1}, 1, 2}, {kRead, 0, {0}, 8, 9}}},
      {"undone trim", {{kWrite, 0, {1}, 0, 1}, {kWrite, 0, {0}, 2, 3}, {kRead, 0, {1}, 8, 9}}},
      {"torn block", {{kWrite, 0, {1, 1}, 0, 20}, {kRead, 0, {1, 0}, 8, 9}}},
      {"lost partial write", {{kWrite, 0, {1}, 0, 3}, {kWrite, 1, {2}, 0, 3}, {kRead, 0, {0, 2}, 8, 9}}},
      {"observed write disappears", {{kIndeterminateWrite, 0, {1}, 0}, {kRead, 0, {1}, 1, 2}, {kRead, 0, {0}, 8, 9}}},
      {"write after its bound", {{kIndeterminateWrite, 0, {1}, 0, 1}, {kRead, 0, {0}, 2, 3}, {kRead, 0, {1}, 8, 9}}},
      {"write applied twice",
       {{kIndeterminateWrite, 0, {1}, 0}, {kRead, 0, {1}, 1, 2}, {kWrite, 0, {2}, 3, 4}, {kRead, 0, {1}, 8, 9}}},
  };
  for (const auto& [name, history] : histories) {
    EXPECT_THAT(check_linearizability(history), has_error(absl::StatusCode::kDataLoss, "ends at time 9")) << name;
  }
}

TEST(Linearizability, AcceptsWriteThatIsNotAtomicAcrossBlocks) {
  EXPECT_OK(check_linearizability(History{{kIndeterminateWrite, 7, {1, 1}, 0}, {kRead, 7, {0, 1}, 8, 9}}));
}

TEST(Linearizability, DecidesManyConcurrentWrites) {
  History history;
  for (uint64_t value = 1; value <= 200; ++value) history.push_back({kWrite, 0, {value}, 0, 1});
  history.push_back({kRead, 0, {100}, 2, 3});
  EXPECT_OK(check_linearizability(history));
  history.push_back({kRead, 0, {101}, 4, 5});
  EXPECT_THAT(check_linearizability(history), has_error(absl::StatusCode::kDataLoss));
}

// The definition of linearizability, without reductions.
bool search_exhaustively(const History& history, const BlockValues& block) {
  for (size_t index = 0; index < history.size(); ++index) {
    const HistoryOperation& first = history[index];
    if (std::ranges::any_of(history, [&](const auto& other) { return other.end_time < first.start_time; })) continue;
    History remainder = history;
    remainder.erase(remainder.begin() + index);
    BlockValues next_block = block;
    std::ranges::copy(first.values, next_block.begin() + first.first_sector);
    if ((first.kind != kRead || next_block == block) && search_exhaustively(remainder, next_block)) return true;
    if (first.kind == kIndeterminateWrite && search_exhaustively(remainder, block)) return true;
  }
  return history.empty();
}

// Returns a sequential execution whose times are then perturbed, so that it may or may not be linearizable.
History draw_history(Random& random) {
  constexpr uint64_t kSectorCount = 3;
  History history;
  BlockValues block{};
  for (uint64_t index = 1; index <= 8; ++index) {
    HistoryOperation operation{.kind = static_cast<HistoryOperation::Kind>(random.draw_below(3)),
                               .first_sector = random.draw_below(kSectorCount),
                               .start_time = static_cast<int64_t>(index + random.draw_below(8))};
    operation.end_time = operation.start_time + static_cast<int64_t>(random.draw_below(4));
    const auto sectors =
        std::span(block).subspan(operation.first_sector, 1 + random.draw_below(kSectorCount - operation.first_sector));
    if (operation.kind != kRead) std::ranges::fill(sectors, random.draw_bool(0.4) ? random.draw_below(2) : index);
    operation.values.assign(sectors.begin(), sectors.end());
    history.push_back(operation);
  }
  return history;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  Random random(1);
  std::map<bool, int> count_by_result;
  for (int round = 0; round < 30'000; ++round) {
    const History history = draw_history(random);
    const bool is_linearizable = search_exhaustively(history, {});
    ASSERT_EQ(check_linearizability(history).ok(), is_linearizable) << "round=" << round;
    ++count_by_result[is_linearizable];
  }
  EXPECT_GT(std::min(count_by_result[false], count_by_result[true]), 2000);
}

TEST(HistoryFile, ReadsOperationsAndNamesMalformedLine) {
  std::istringstream input(
      R"({"volume": "db/disk", "kind": "indeterminate_write", "first_sector": 8, "values": [5], "start_time": 1})"
      "\r\n\n"
      R"({"kind": "read", "first_sector": 8, "values": [5], "start_time": 1})");
  HistoryByVolume histories;
  EXPECT_THAT(read_history(input, histories), has_error(absl::StatusCode::kInvalidArgument, "line 3"));
  ASSERT_EQ(histories["db/disk"].size(), 1);
  EXPECT_EQ(histories["db/disk"][0].end_time, kNoEndTime);
}

}  // namespace
}  // namespace fedpool::simulation
