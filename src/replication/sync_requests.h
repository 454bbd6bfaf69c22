#pragma once

// The methods by which one member reads another's blocks: the handlers, and their callers.

#include "replication/member.h"
#include "replication/replication.pb.h"

namespace fedpool::replication {

// Returns the end of a range that starts at block 0, covers the member's blocks and is aligned to digest regions.
uint64_t get_sync_end_block(Member& member, VolumeId volume_id);

// Estimates for MemberContext::sync_steps.
inline constexpr Duration kLookupCpuTime = 2us;
inline constexpr Duration kListingCpuTime = 100us;
constexpr Duration estimate_transfer_cpu_time(uint64_t block_count) {
  return 5us + 2us * static_cast<int64_t>(block_count);
}

Task<Result<proto::StartSyncRequest::Response>> serve_start_sync(Member& member, proto::StartSyncRequest request);
Task<Result<proto::ListExtentsRequest::Response>> serve_list_extents(Member& member, proto::ListExtentsRequest request);
Task<Result<proto::ConfirmExtentsRequest::Response>> serve_confirm_extents(Member& member,
                                                                           proto::ConfirmExtentsRequest request);
Task<Result<rpc::WithAttachedData<proto::FetchBlocksRequest::Response>>> serve_fetch_blocks(
    Member& member, proto::FetchBlocksRequest request, rpc::LinkPtr link);

struct ExtentListing {
  bool is_equal = false;
  bool has_too_many_extents = false;
  ExtentList extents;  // Empty if either flag is set.
  std::vector<Version> reversible_versions;
};

// The other members of a shard under one config. For fetch_blocks(), the salvage sources follow the members.
class PeerMembers {
 public:
  PeerMembers(rpc::Endpoint& endpoint, std::shared_ptr<const ShardQuorum> quorum, MemberSet unverified = {},
              Version first_skipped = kMaxVersion)
      : endpoint_(endpoint), quorum_(std::move(quorum)), unverified_(unverified), first_skipped_(first_skipped) {}

  [[nodiscard]] const proto::ShardMember& get_peer(size_t member_index) const;
  Task<Result<proto::StartSyncRequest::Response>> start_sync(size_t member_index, uint64_t min_epoch,
                                                             const proto::Resumptions& resumptions = {},
                                                             bool preserves_comparison = false);
  Task<Result<ExtentListing>> list_extents(size_t member_index, VolumeId volume_id, BlockRange blocks, uint64_t digest,
                                           const CommitState& commit_state);
  Task<Result<proto::ConfirmExtentsRequest::Response>> confirm_extents(size_t member_index, VolumeId volume_id,
                                                                       const ExtentList& extents);
  // Waits for the pacer of `receiver`, and verifies the checksums.
  Task<Result<store::BlockData>> fetch_blocks(Member& receiver, size_t member_index, VolumeId volume_id,
                                              BlockRange blocks);

 private:
  [[nodiscard]] const Address& get_address(size_t member_index) const;
  [[nodiscard]] proto::SyncRange make_range(size_t member_index, VolumeId volume_id, BlockRange blocks) const;

  rpc::Endpoint& endpoint_;
  std::shared_ptr<const ShardQuorum> quorum_;
  MemberSet unverified_;
  Version first_skipped_;  // See VolumeView.
};

// Returns the write that stores `extent` of `data`, which was fetched for `fetched_blocks`.
store::BlockWrite make_extent_write(store::ObjectId object_id, const store::BlockData& data, BlockRange fetched_blocks,
                                    const Extent& extent);

}  // namespace fedpool::replication
