// A memoized depth-first search that linearizes an access only when some access ends (just-in-time linearization).
// These reductions preserve the result, and keep the search near linear time if values are unique:
// 1. A pending read is linearized as soon as the block matches it.
// 2. A value with one writer is not overwritten before all its readers are linearized.
// 3. A write that no read observes is linearized right before any write that covers it; if indeterminate, never.
// 4. An indeterminate write is linearized only if it changes the block.
// 5. Of several pending writes with the same effect, the one that ends first is linearized first.

#include "simulation/history/block_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>

namespace fedpool::simulation {
namespace {

constexpr size_t kMaxExtraStates = 2'000'000;

class BlockSearch {
 public:
  explicit BlockSearch(std::span<const BlockAccess> accesses) : accesses_(accesses), is_observed_(accesses.size()) {
    index_values();
    for (uint32_t index = 0; index < accesses.size(); ++index) {
      const BlockAccess& access = accesses[index];
      for (size_t sector = access.begin; sector < access.end; ++sector) {
        if (get_usage(sector, access.values).last_read_start) is_observed_[index] = true;
      }
      if (is_indeterminate(index) && !is_observed_[index]) continue;
      events_.push_back({access.operation->start_time, false, index});
      events_.push_back({access.operation->end_time, true, index});
    }
    std::sort(events_.begin(), events_.end());
  }

  Result<bool> run_search() {
    absl::flat_hash_set<State> visited;
    for (stack_.emplace_back(); !stack_.empty();) {
      State state = std::move(stack_.back());
      stack_.pop_back();
      if (!advance_to_pending_end(state)) return true;
      if (visited.insert(state).second) push_successors(state);
      if (visited.size() > events_.size() + kMaxExtraStates) {
        return absl::ResourceExhaustedError(fmt::format("undecided after state_count={}", visited.size()));
      }
    }
    return false;
  }

 private:
  struct Event {
    int64_t time;
    bool is_end;
    uint32_t access_index;

    auto operator<=>(const Event&) const = default;
  };

  struct State {
    size_t event_index = 0;
    BlockValues values{};
    // The accesses that have started and are not linearized, by end time.
    absl::InlinedVector<uint32_t, 6> pending;

    bool operator==(const State&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const State& state) {
      return Hash::combine(std::move(hash), state.event_index, state.values, state.pending);
    }
  };

  struct ValueUsage {
    size_t writer_count = 0;
    std::optional<int64_t> last_read_start;
  };

  void index_values() {
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) get_usage(sector, {}).writer_count = 1;
    for (const BlockAccess& access : accesses_) {
      for (size_t sector = access.begin; sector < access.end; ++sector) {
        ValueUsage& usage = get_usage(sector, access.values);
        if (access.is_read()) {
          usage.last_read_start = std::max(usage.last_read_start, {access.operation->start_time});
        } else {
          ++usage.writer_count;
        }
      }
    }
  }

  ValueUsage& get_usage(size_t sector, const BlockValues& values) { return usage_[{sector, values[sector]}]; }

  [[nodiscard]] bool is_indeterminate(uint32_t index) const {
    return accesses_[index].operation->kind == HistoryOperation::Kind::kIndeterminateWrite;
  }

  static bool has_values(const BlockAccess& access, const BlockValues& values) {
    return std::equal(values.begin() + access.begin, values.begin() + access.end, access.values.begin() + access.begin);
  }

  template <typename Predicate>
  static void erase_pending(State& state, Predicate predicate) {
    state.pending.erase(std::remove_if(state.pending.begin(), state.pending.end(), predicate), state.pending.end());
  }

  // Returns false if the history ends first.
  bool advance_to_pending_end(State& state) const {
    const auto get_end_time = [&](uint32_t index) { return accesses_[index].operation->end_time; };
    for (; state.event_index < events_.size(); ++state.event_index) {
      const auto [time, is_end, index] = events_[state.event_index];
      if (is_end && std::ranges::count(state.pending, index) != 0) return true;
      if (is_end || (accesses_[index].is_read() && has_values(accesses_[index], state.values))) continue;
      state.pending.insert(std::ranges::upper_bound(state.pending, get_end_time(index), {}, get_end_time), index);
    }
    return false;
  }

  // The successor that is pushed last is explored first.
  void push_successors(const State& state) {
    for (auto candidate = state.pending.rbegin(); candidate != state.pending.rend(); ++candidate) {
      const auto is_equivalent = [&](uint32_t earlier) { return has_same_effect(earlier, *candidate); };
      if (can_apply_write(state, *candidate) && std::none_of(candidate + 1, state.pending.rend(), is_equivalent)) {
        stack_.push_back(apply_write(state, *candidate));
      }
    }
    const uint32_t ending_index = events_[state.event_index].access_index;
    if (is_indeterminate(ending_index)) {
      erase_pending(stack_.emplace_back(state), [&](uint32_t index) { return index == ending_index; });
    }
  }

  [[nodiscard]] bool has_same_effect(uint32_t left_index, uint32_t right_index) const {
    const BlockAccess& left = accesses_[left_index];
    const BlockAccess& right = accesses_[right_index];
    return left.operation->kind == right.operation->kind && left.begin == right.begin && left.end == right.end &&
           (has_values(left, right.values) || (!is_observed_[left_index] && !is_observed_[right_index]));
  }

  bool can_apply_write(const State& state, uint32_t index) {
    const BlockAccess& write = accesses_[index];
    if (write.is_read()) return false;
    if (has_values(write, state.values)) return !is_indeterminate(index);
    for (size_t sector = write.begin; sector < write.end; ++sector) {
      if (is_value_needed(state, sector)) return false;
    }
    return true;
  }

  bool is_value_needed(const State& state, size_t sector) {
    const ValueUsage& usage = get_usage(sector, state.values);
    if (usage.writer_count > 1) return false;
    return usage.last_read_start > events_[state.event_index].time ||
           std::ranges::any_of(state.pending, [&](uint32_t index) {
             const BlockAccess& access = accesses_[index];
             return access.is_read() && access.begin <= sector && sector < access.end &&
                    access.values[sector] == state.values[sector];
           });
  }

  [[nodiscard]] State apply_write(State state, uint32_t write_index) const {
    const BlockAccess& write = accesses_[write_index];
    std::copy(write.values.begin() + write.begin, write.values.begin() + write.end, state.values.begin() + write.begin);
    erase_pending(state, [&](uint32_t index) {
      const BlockAccess& access = accesses_[index];
      if (access.is_read()) return has_values(access, state.values);
      return index == write_index || (!is_observed_[index] && write.begin <= access.begin && access.end <= write.end);
    });
    return state;
  }

  std::span<const BlockAccess> accesses_;
  std::vector<bool> is_observed_;
  absl::flat_hash_map<std::pair<size_t, uint64_t>, ValueUsage> usage_;
  std::vector<Event> events_;
  std::vector<State> stack_;
};

}  // namespace

Result<bool> find_linearization(std::span<const BlockAccess> accesses) { return BlockSearch(accesses).run_search(); }

}  // namespace fedpool::simulation
