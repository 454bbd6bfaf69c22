#include "pool/manager/corruption_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/name_list.h"
#include "pool/manager/pool_status.h"
#include "pool/reconciler/salvage_rules.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMaxListedRanges = 8;
constexpr size_t kMaxListedBlocks = 4096;

// Blocks by volume name and by index within the volume.
class VolumeBlocks {
 public:
  // With `selects_entries`, holds the blocks whose snapshot entries are in the ranges, instead of the live ones.
  explicit VolumeBlocks(bool selects_entries = false) : selects_entries_(selects_entries) {}

  void add_range(const VolumeField& volumes, uint32_t shard_index, const proto::CorruptRange& range) {
    const auto volume = std::find_if(volumes.begin(), volumes.end(),
                                     [&](const auto& candidate) { return candidate.volume_id() == range.volume_id(); });
    if (volume == volumes.end()) return;
    for (uint64_t block = range.begin_block(); block < range.end_block() && blocks_.size() < kMaxListedBlocks;
         ++block) {
      const auto address = replication::find_slot_address(volume->slot_blocks(), block);
      const bool is_entry = address && address->slot != 0;
      if (is_entry != selects_entries_) continue;
      if (const auto index = find_volume_block(*volume, shard_index, is_entry ? address->live_index : block))
        blocks_.emplace(volume->name(), *index);
    }
  }

  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }

  [[nodiscard]] std::string format_ranges() const {
    std::vector<std::string> ranges;
    auto block = blocks_.begin();
    while (block != blocks_.end() && ranges.size() < kMaxListedRanges) {
      const auto [name, begin] = *block;
      uint64_t end = begin;
      for (; block != blocks_.end() && *block == std::pair(name, end); ++block) ++end;
      ranges.push_back(
          fmt::format("volume {} offset {} length {}", name, begin * kBlockBytes, (end - begin) * kBlockBytes));
    }
    if (block != blocks_.end() || blocks_.size() == kMaxListedBlocks) ranges.emplace_back("and more");
    return fmt::to_string(fmt::join(ranges, ", "));
  }

 private:
  bool selects_entries_;
  std::set<std::pair<std::string_view, uint64_t>> blocks_;
};

bool has_lost_range(const proto::GrantReport& report, const proto::CorruptRange& range) {
  return std::ranges::any_of(report.corrupt_ranges(), [&](const proto::CorruptRange& other) {
    return other.is_lost() && other.volume_id() == range.volume_id() && other.begin_block() <= range.begin_block() &&
           range.end_block() <= other.end_block();
  });
}

// A member that reports a lost range may lack the answer of a replica that serves it. Each new suspect block empties
// the member's list of answers, so the replicas' own reports count too.
bool is_unreadable(const proto::ShardConfig& config, const Observations& observations, const proto::GrantReport& report,
                   const proto::CorruptRange& range) {
  return range.is_lost() && std::ranges::all_of(config.replicas(), [&](const proto::ShardMember& replica) {
           const proto::GrantReport* other = observations.find_report(replica.server(), GrantId{replica.grant_id()});
           return other == nullptr || has_lost_range(*other, range) ||
                  std::ranges::count(report.searched_grant_ids(), replica.grant_id()) > 0;
         });
}

// Returns the names of the absent members and salvage sources, which may have intact copies of the reported blocks.
std::set<std::string> list_unsearched_servers(const ReplicatedState& state, const Observations& observations,
                                              const proto::GrantReport& report) {
  const proto::ShardRecord& shard = state.get_shards()[static_cast<int>(report.grant().shard_index())];
  std::set<std::string> names;
  for (const proto::GrantRecord& record : shard.grants()) {
    const MemberView& member = observations.get_member(record);
    const bool may_store_blocks =
        record.state() == proto::GrantRecord::ACTIVE || is_salvage_source(shard, observations, record);
    if (may_store_blocks && !member.is_reachable() && !member.peer.is_fenced &&
        std::ranges::count(report.searched_grant_ids(), record.grant().grant_id()) == 0) {
      names.insert(member.peer.server.name());
    }
  }
  return names;
}

}  // namespace

std::string describe_hidden_blocks(const VolumeField& volumes, const Observations& observations) {
  VolumeBlocks blocks;
  for (const auto& [server_id, member] : observations.members) {
    for (const auto& [grant_id, report] : member.grants) {
      if (report.hidden_range().is_lost() && member.is_reachable())
        blocks.add_range(volumes, report.grant().shard_index(), report.hidden_range());
    }
  }
  if (blocks.is_empty()) return "";
  return fmt::format(
      "reads fail where a failed write hides blocks, such as {}; overwrite those blocks, or restart the absent servers "
      "or, {}",
      blocks.format_ranges(), kRecoveryRemedy);
}

std::string describe_corrupt_blocks(const proto::PoolLayout& layout, const Observations& observations) {
  VolumeBlocks blocks;
  for (const proto::ShardConfig& config : layout.shards()) {
    const replication::ShardQuorum quorum(config);
    for (const proto::ShardMember* member : quorum.get_members()) {
      const proto::GrantReport* report = observations.find_report(member->server(), GrantId{member->grant_id()});
      if (report == nullptr) continue;
      for (const proto::CorruptRange& range : report->corrupt_ranges()) {
        if (is_unreadable(config, observations, *report, range))
          blocks.add_range(layout.volumes(), config.shard_index(), range);
      }
    }
  }
  return blocks.is_empty() ? "" : "corrupt blocks have no intact copy within reach: " + blocks.format_ranges();
}

std::vector<CorruptionReason> list_corruption_reasons(const ReplicatedState& state, const Observations& observations) {
  const VolumeField& volumes = state.get_snapshot().volumes();
  std::vector<CorruptionReason> reasons;
  VolumeBlocks lost_blocks;
  VolumeBlocks salvageable_blocks;
  std::set<std::string> unsearched_servers;
  std::set<std::string> awaited_servers;
  std::set<std::string> faulty_servers;
  std::set<std::string> lost_control_volumes;
  VolumeBlocks hidden_blocks;
  VolumeBlocks lost_entries(/*selects_entries=*/true);
  for (const auto& [server_id, member] : observations.members) {
    if (!member.is_reachable()) continue;
    uint64_t corrupt_count = 0;
    VolumeBlocks repairable_blocks;
    for (const auto& [grant_id, report] : member.grants) {
      if (report.has_hidden_range() && !report.hidden_range().is_lost())
        hidden_blocks.add_range(volumes, report.grant().shard_index(), report.hidden_range());
      corrupt_count += report.corrupt_block_count();
      for (const proto::CorruptRange& range : report.corrupt_ranges()) {
        VolumeBlocks* blocks = &repairable_blocks;
        const int shard_index = static_cast<int>(report.grant().shard_index());
        if (shard_index >= state.get_shards().size()) continue;
        const proto::ShardConfig& config = state.get_shards()[shard_index].config();
        const proto::VolumeLayout* volume = state.find_volume(VolumeId{range.volume_id()});
        if (volume != nullptr && replication::has_unexpired_snapshot(*volume) && !config.salvage_sources().empty()) {
          awaited_servers.merge(list_unsearched_servers(state, observations, report));
          for (const proto::ShardMember& source : config.salvage_sources()) {
            if (!awaited_servers.contains(source.server().name())) faulty_servers.insert(source.server().name());
          }
        }
        if (is_unreadable(config, observations, report, range)) {
          if (volume != nullptr && range.end_block() > replication::kControlBlockIndex)
            lost_control_volumes.insert(volume->name());
          std::set<std::string> names = list_unsearched_servers(state, observations, report);
          blocks = names.empty() ? &lost_blocks : &salvageable_blocks;
          unsearched_servers.merge(names);
          lost_entries.add_range(volumes, report.grant().shard_index(), range);
        }
        blocks->add_range(volumes, report.grant().shard_index(), range);
      }
    }
    if (corrupt_count == 0) continue;
    std::string text =
        fmt::format("{} corrupt blocks on {} are not repaired yet", corrupt_count, member.peer.server.name());
    if (!repairable_blocks.is_empty()) text += ": " + repairable_blocks.format_ranges();
    reasons.push_back({proto::POOL_STATE_DEGRADED, std::move(text)});
  }
  if (!lost_blocks.is_empty()) {
    reasons.push_back(
        {proto::POOL_STATE_UNAVAILABLE,
         "blocks with no intact copy fail reads until they are overwritten: " + lost_blocks.format_ranges()});
  }
  if (!salvageable_blocks.is_empty()) {
    reasons.push_back(
        {proto::POOL_STATE_UNAVAILABLE,
         fmt::format("corrupt blocks fail reads, but absent servers may have intact copies; restart {}: {}",
                     format_name_list(unsearched_servers, kMaxListedRanges), salvageable_blocks.format_ranges())});
  }
  if (!awaited_servers.empty()) {
    reasons.push_back({proto::POOL_STATE_DEGRADED,
                       fmt::format("writes to volumes with snapshots may wait for the only intact copy of a corrupt "
                                   "block; restart {} or, {}",
                                   format_name_list(awaited_servers, kMaxListedRanges), kRecoveryRemedy)});
  }
  if (!faulty_servers.empty()) {
    reasons.push_back(
        {proto::POOL_STATE_DEGRADED,
         fmt::format("writes to volumes with snapshots may wait for the last copy of a corrupt block on {}; "
                     "end that disk fault, delete those snapshots, or stop the servers and, {}",
                     format_name_list(faulty_servers, kMaxListedRanges), kRecoveryRemedy)});
  }
  if (!lost_control_volumes.empty()) {
    reasons.push_back({proto::POOL_STATE_UNAVAILABLE,
                       fmt::format("writes wait and snapshots fail reads, because a shard's list of snapshots has no "
                                   "intact copy; end the disk fault, or delete every snapshot of these volumes, the "
                                   "sources of clones last and with --force: {}",
                                   format_name_list(lost_control_volumes, kMaxListedRanges))});
  }
  if (!lost_entries.is_empty()) {
    reasons.push_back(
        {proto::POOL_STATE_DEGRADED,
         "snapshots fail reads of overwritten blocks with no reachable intact copy; delete those that do: " +
             lost_entries.format_ranges()});
  }
  if (std::string text = describe_hidden_blocks(volumes, observations); !text.empty()) {
    reasons.push_back({proto::POOL_STATE_UNAVAILABLE, std::move(text)});
  }
  if (!hidden_blocks.is_empty()) {
    reasons.push_back(
        {proto::POOL_STATE_DEGRADED, fmt::format("a repair or move waits because a failed write hides {}; read or "
                                                 "overwrite that range, or restart the absent servers or, {}",
                                                 hidden_blocks.format_ranges(), kRecoveryRemedy)});
  }
  return reasons;
}

std::optional<uint64_t> find_volume_block(const proto::VolumeLayout& volume, uint32_t shard_index,
                                          uint64_t shard_block) {
  uint64_t row_index = shard_block / volume.stripe_blocks();
  uint64_t first_stripe_index = 0;
  for (const proto::VolumeSegment& segment : volume.segments()) {
    const std::vector<uint32_t> shard_indices = replication::list_shard_indices(segment);
    const size_t column_count = shard_indices.size();
    for (size_t column_index = 0; column_index < column_count; ++column_index) {
      if (shard_indices[column_index] != shard_index) continue;
      if (row_index < segment.row_count()) {
        const uint64_t stripe_index = first_stripe_index + row_index * column_count + column_index;
        return stripe_index * volume.stripe_blocks() + shard_block % volume.stripe_blocks();
      }
      row_index -= segment.row_count();
    }
    first_stripe_index += segment.row_count() * column_count;
  }
  return std::nullopt;
}

}  // namespace fedpool::pool
