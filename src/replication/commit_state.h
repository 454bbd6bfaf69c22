#pragma once

#include <optional>
#include <vector>

#include "replication/aborted_writes.h"
#include "replication/last_writer.h"
#include "replication/replication.pb.h"
#include "store/block_store.h"

namespace fedpool::replication {

// What is known about the outcome of the writes to one volume within one shard. Every field is a fact that stays true,
// so states merge in any order.
//
// A version within a seal is void: its write was either stored again under a later epoch, or never acknowledged or
// read, or else it counts as incomplete. Any other version up to the watermark is settled: a majority holds it or a
// higher one.
class CommitState {
 public:
  [[nodiscard]] Version get_watermark() const { return watermark_; }
  // The watermark, or the start of a later seal, which is stored without it. Unlike the watermark, this must not be
  // sent without the seals, because they may not be on a majority yet.
  [[nodiscard]] Version get_settled_through() const {
    return seals_.empty() ? watermark_ : std::max(watermark_, seals_.back().after);
  }
  // Sorted and disjoint.
  [[nodiscard]] const std::vector<VersionRange>& get_seals() const { return seals_; }
  [[nodiscard]] bool is_void(Version version) const { return skip_void_versions(version) != version; }
  // Returns the highest version up to `version` that is not void.
  [[nodiscard]] Version skip_void_versions(Version version) const;
  [[nodiscard]] bool is_settled(Version version) const { return version <= get_settled_through() && !is_void(version); }
  // Whether `version` is never aborted, even if this state lacks some seals.
  [[nodiscard]] bool is_committed(Version version) const {
    return store::get_committed_versions(watermark_).contains(version);
  }
  // An aborted block of a write was never acknowledged or read.
  [[nodiscard]] bool aborts_any_block(VersionedRange write) const;
  [[nodiscard]] bool aborts_all_blocks(VersionedRange write) const;
  // Returns a nonempty prefix of `blocks` in which each block has the same aborted versions.
  [[nodiscard]] BlockRange find_uniform_prefix(BlockRange blocks) const;
  // Whether a read may still abort `version`.
  [[nodiscard]] bool may_be_deferred(Version version) const;
  // Whether `write` may be deferred, and no read has returned a lower version of any of its blocks.
  [[nodiscard]] bool is_awaiting_read(VersionedRange write) const;
  // Whether `version` is a rewrite by a settlement that has aborted all of `write`. If it is still the version of those
  // blocks, no read can have returned `write` under its own version, and no tenant has overwritten it.
  [[nodiscard]] bool is_rewrite_after_abort(Version version, VersionedRange write) const;
  // Returns what aborts the deferred versions above `extent`, the result of a read. Empty if they are aborted already.
  [[nodiscard]] std::vector<AbortedWrites> find_bypassed_writes(const Extent& extent) const;
  // Returns the blocks of which a version may be deferred, in any order.
  [[nodiscard]] std::vector<BlockRange> list_deferred_ranges() const;
  [[nodiscard]] bool has_aborted_writes() const { return !aborted_writes_.empty(); }

  // No settled version above this one lacks a write quorum, and no void one above it was left without a rewrite.
  [[nodiscard]] Version get_incomplete_through() const { return incomplete_through_; }
  // Whether a settled version within `versions` and since the last convergence may lack a write quorum.
  [[nodiscard]] bool may_have_incomplete(Version converged_through, VersionRange versions) const;

  // The blocks whose settled version may lack a write quorum, so that a restored host can leave it on a minority. Each
  // extent has a version from which on the blocks have the settled contents. The list of the latest epoch counts.
  [[nodiscard]] const ExtentList& get_incomplete_blocks() const { return incomplete_blocks_; }
  void set_incomplete_blocks(uint64_t epoch, ExtentList extents);
  // Whether no block of `write` is aborted, and a higher incomplete version has replaced each.
  [[nodiscard]] bool has_incomplete_rewrite(VersionedRange write) const;
  // Returns the first blocks of `extent`, the result of a read, that must be stored again before they are returned:
  // their version is void, or below the incomplete one.
  [[nodiscard]] std::optional<BlockRange> find_unreadable_blocks(const Extent& extent) const;
  // Whether the watermark is misleading without the seals and the incomplete blocks.
  [[nodiscard]] bool has_exceptions() const { return !seals_.empty() || !incomplete_blocks_.empty(); }
  [[nodiscard]] bool has_same_exceptions(const CommitState& other) const {
    return seals_ == other.seals_ && incomplete_blocks_ == other.incomplete_blocks_;
  }
  [[nodiscard]] uint64_t compute_exception_digest() const;

  [[nodiscard]] const LastWriter& get_last_writer() const { return last_writer_; }
  void merge_last_writer(const LastWriter& record) { last_writer_.merge(record); }

  // Requires !may_have_incomplete(..., versions). Keeps that result when higher versions become incomplete.
  void mark_complete(VersionRange versions);
  void mark_incomplete(Version version) { incomplete_through_ = std::max(incomplete_through_, version); }
  void advance_watermark(Version watermark) { watermark_ = std::max(watermark_, watermark); }
  // Requires that every version up to seal.after is settled or void.
  void add_seal(VersionRange seal);
  // Requires that each aborted version that a member has not overwritten is void, or below one of a majority.
  void add_aborted_writes(AbortedWrites writes);
  // Requires that a majority has overwritten every void version up to `floor` that any member holds.
  void drop_seals(Version floor);
  // Removes the seals and aborted writes above the watermark, which may not be on a majority.
  void discard_unconfirmed_seals();

  void merge(const proto::CommitState& other);
  [[nodiscard]] proto::CommitState to_message() const;

 private:
  void normalize_seals();

  Version watermark_;
  Version seal_floor_;
  Version incomplete_through_;
  Version complete_through_;
  std::vector<VersionRange> complete_ranges_;  // Sorted and disjoint. Each ends within a seal.
  std::vector<VersionRange> seals_;
  std::vector<AbortedWrites> aborted_writes_;
  ExtentList incomplete_blocks_;
  uint64_t incomplete_blocks_epoch_ = 0;
  LastWriter last_writer_;
};

// Returns a state that has only `record`.
proto::CommitState make_last_writer_message(const LastWriter& record);

}  // namespace fedpool::replication
