#include "replication/hidden_block_check.h"

#include "base/test_hooks.h"
#include "replication/member_calls.h"
#include "replication/sync_requests.h"
#include "replication/tail.h"
#include "replication/version_merge.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr Duration kPeerTimeout = 1s;
// Bounds the calls of one check.
constexpr size_t kMaxCheckedExtentCount = 64;

Task<std::vector<CorruptRange>> list_void_ranges(Member& member) {
  std::vector<CorruptRange> ranges;
  for (const VolumeId volume_id : member.list_volumes_with_void_versions()) {
    const Result<ExtentList> tail = co_await read_tail(member, volume_id, 0);
    for (const Extent& extent : tail.value_or(ExtentList())) {
      if (!member.get_volume_state(volume_id)->commit_state.is_void(extent.version)) continue;
      ranges.push_back({volume_id, extent.blocks.intersect({0, extent.blocks.begin + kMaxListedExtents})});
      if (ranges.size() == kMaxCheckedExtentCount) co_return ranges;
    }
  }
  co_return ranges;
}

// Resolves versions as a read would, from the members that serve gateways.
class HiddenBlockCheck {
 public:
  explicit HiddenBlockCheck(Member& member)
      : member_(member),
        quorum_(member.get_quorum()),
        own_index_(member.get_index()),
        peers_(member.get_context().endpoint, quorum_) {
    current_[own_index_] = member.is_current();
  }

  Task<std::optional<CorruptRange>> find_hidden_range() {
    const std::vector<CorruptRange> void_ranges = co_await list_void_ranges(member_);
    if (void_ranges.empty()) co_return std::nullopt;
    for (const CorruptRange& range : void_ranges) {
      commit_states_.try_emplace(range.volume_id, member_.get_volume_state(range.volume_id)->commit_state);
    }
    co_await contact_peers();
    if (!quorum_->is_read_quorum(MemberSet(serving_peers_).set(own_index_), current_)) co_return std::nullopt;
    for (const CorruptRange& range : void_ranges) {
      const MergedExtents extents = co_await resolve_range(range.volume_id, range.blocks);
      const CommitState& commit_state = commit_states_.at(range.volume_id);
      // A read stores a deferred version, or the original of an incomplete rewrite, again.
      const auto* hidden = std::ranges::find_if(extents, [&](const MergedExtent& extent) {
        const VersionedRange write{extent.version, extent.blocks};
        return extent.is_lost || (extent.is_undecided && !commit_state.is_awaiting_read(write) &&
                                  !commit_state.has_incomplete_rewrite(write));
      });
      if (hidden == extents.end()) continue;
      FEDPOOL_COVER("replication.hidden_block_found");
      co_return CorruptRange{range.volume_id, hidden->blocks, /*is_lost=*/true};
    }
    co_return std::nullopt;
  }

 private:
  Task<> contact_peers() {
    Runtime& runtime = member_.get_context().runtime;
    MemberCalls calls(runtime, quorum_->get_all().reset(own_index_), [&](size_t index) -> Task<> {
      const auto response = co_await peers_.start_sync(index, /*min_epoch=*/0);
      if (!response.ok() || response->has_newer_config() || response->is_unverified()) co_return;
      serving_peers_.set(index);
      current_[index] = response->is_current();
      for (const proto::StartSyncRequest::Volume& volume : response->volumes()) {
        const auto entry = commit_states_.find(VolumeId{volume.volume_id()});
        if (entry != commit_states_.end()) entry->second.merge(volume.commit_state());
      }
    });
    co_await calls.wait_until([] { return false; }, runtime.get_time() + kPeerTimeout);
  }

  // Returns nothing if a member fails to list its versions.
  Task<MergedExtents> resolve_range(VolumeId volume_id, BlockRange blocks) {
    const Result<uint64_t> digest = co_await member_.get_view(volume_id).read_digest(blocks);
    const Result<ExtentList> local_extents = co_await member_.read_extents(volume_id, blocks);
    if (!digest.ok() || !local_extents.ok()) co_return MergedExtents();
    std::vector<ExtentList> extents(quorum_->get_members().size(), *local_extents);
    VersionReports reports;
    reports.add_report(own_index_, extents[own_index_]);
    for (const size_t index : MemberIndices(serving_peers_)) {
      Result<ExtentListing> listing =
          co_await peers_.list_extents(index, volume_id, blocks, *digest, commit_states_.at(volume_id));
      if (!listing.ok()) co_return MergedExtents();
      if (!listing->is_equal) extents[index] = std::move(listing->extents);
      reports.add_report(index, extents[index]);
    }
    co_return resolve_versions(blocks, reports, commit_states_.at(volume_id), *quorum_, current_);
  }

  Member& member_;
  std::shared_ptr<const ShardQuorum> quorum_;
  size_t own_index_;
  PeerMembers peers_;
  MemberSet serving_peers_;
  MemberSet current_;
  std::map<VolumeId, CommitState> commit_states_;
};

}  // namespace

// The check repeats while there are void versions, because any peer may fall silent.
Task<> run_hidden_block_check(Member& member) {
  while (true) {
    co_await sleep_for(member.get_context().runtime, kCheckInterval);
    if (!member.is_active()) co_return;
    if (member.list_volumes_with_void_versions().empty()) {
      member.set_unreadable_range(std::nullopt);
      co_await member.get_void_condition().wait();
    } else if (!member.is_unverified()) {
      member.set_unreadable_range(co_await HiddenBlockCheck(member).find_hidden_range());
    }
  }
}

}  // namespace fedpool::replication
