#include "replication/commit_state.h"

#include <xxhash.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/version_merge.h"
#include "replication/version_ranges.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

// Reads add no element to a longer list.
constexpr size_t kMaxAbortedWritesCount = 256;

bool aborts_every_block(std::span<const AbortedWrites> list, VersionedRange write) {
  while (!write.blocks.empty()) {
    const uint64_t block = write.blocks.begin;
    const auto writes = std::ranges::find_if(
        list, [&](const AbortedWrites& other) { return other.aborts_any_block({write.version, {block, block + 1}}); });
    if (writes == list.end()) return false;
    write.blocks.begin = find_extent(writes->reported, block).blocks.end;
  }
  return true;
}

}  // namespace

Version CommitState::skip_void_versions(Version version) const {
  const VersionRange* seal = find_range(seals_, version);
  return seal != nullptr ? seal->after : version;
}

bool CommitState::aborts_any_block(VersionedRange write) const {
  return std::ranges::any_of(aborted_writes_,
                             [&](const AbortedWrites& writes) { return writes.aborts_any_block(write); });
}

bool CommitState::aborts_all_blocks(VersionedRange write) const { return aborts_every_block(aborted_writes_, write); }

BlockRange CommitState::find_uniform_prefix(BlockRange blocks) const {
  for (const AbortedWrites& writes : aborted_writes_) {
    blocks.end = std::min(blocks.end, find_extent(writes.reported, blocks.begin).blocks.end);
  }
  return blocks;
}

bool CommitState::may_be_deferred(Version version) const {
  return std::ranges::any_of(aborted_writes_, [&](const AbortedWrites& writes) {
    return writes.has_deferred_blocks && writes.versions.contains(version);
  });
}

std::vector<BlockRange> CommitState::list_deferred_ranges() const {
  std::vector<BlockRange> ranges;
  for (const AbortedWrites& writes : aborted_writes_) {
    if (writes.has_deferred_blocks)
      std::ranges::transform(writes.reported, std::back_inserter(ranges), &Extent::blocks);
  }
  return ranges;
}

bool CommitState::is_awaiting_read(VersionedRange write) const {
  // Each rewrite that fails adds an element, so half of the list remains for find_bypassed_writes().
  return aborted_writes_.size() < kMaxAbortedWritesCount / 2 && may_be_deferred(write.version) &&
         !aborts_any_block(write);
}

bool CommitState::is_rewrite_after_abort(Version version, VersionedRange write) const {
  return std::ranges::any_of(aborted_writes_, [&](const AbortedWrites& writes) {
    return write.version.epoch < version.epoch && version.epoch == writes.last_rewrite.epoch &&
           version <= writes.last_rewrite && aborts_every_block({&writes, 1}, write);
  });
}

std::vector<AbortedWrites> CommitState::find_bypassed_writes(const Extent& extent) const {
  std::vector<AbortedWrites> bypassed;
  if (aborted_writes_.size() >= kMaxAbortedWritesCount) return bypassed;
  for (const AbortedWrites& writes : aborted_writes_) {
    const auto is_bypassed = [&](const Extent& reported) {
      return reported.version > extent.version && writes.versions.contains(reported.version) &&
             !aborts_every_block(aborted_writes_, {reported.version, reported.blocks.intersect(extent.blocks)});
    };
    if (!writes.has_deferred_blocks || std::ranges::none_of(writes.reported, is_bypassed)) continue;
    bypassed.push_back({{std::max(writes.versions.after, extent.version), writes.versions.through}});
    for (const BlockRange others :
         {BlockRange{0, extent.blocks.begin}, BlockRange{extent.blocks.end, kAllBlocks.end}}) {
      if (!others.empty()) bypassed.back().reported.push_back({others, writes.versions.through});
    }
  }
  return bypassed;
}

bool CommitState::may_have_incomplete(Version converged_through, VersionRange versions) const {
  const auto is_covering = [&](VersionRange range) {
    return range.after <= versions.after && versions.through <= range.through;
  };
  return incomplete_through_ >= converged_through && incomplete_through_ > versions.after &&
         versions.through > complete_through_ && std::ranges::none_of(complete_ranges_, is_covering);
}

void CommitState::set_incomplete_blocks(uint64_t epoch, ExtentList extents) {
  if (epoch <= incomplete_blocks_epoch_) return;
  incomplete_blocks_epoch_ = epoch;
  incomplete_blocks_ = std::move(extents);
}

bool CommitState::has_incomplete_rewrite(VersionedRange write) const {
  for (uint64_t block = write.blocks.begin; block < write.blocks.end;) {
    const Extent incomplete = find_extent(incomplete_blocks_, block);
    if (incomplete.version <= write.version) return false;
    block = incomplete.blocks.end;
  }
  return !aborts_any_block(write);
}

std::optional<BlockRange> CommitState::find_unreadable_blocks(const Extent& extent) const {
  if (is_void(extent.version)) return extent.blocks;
  if (incomplete_blocks_.empty() || FEDPOOL_PLANTED_BUG("trust_incomplete_blocks")) return std::nullopt;
  for (uint64_t block = extent.blocks.begin; block < extent.blocks.end;) {
    const Extent incomplete = find_extent(incomplete_blocks_, block);
    if (incomplete.version > extent.version) return incomplete.blocks.intersect(extent.blocks);
    block = incomplete.blocks.end;
  }
  return std::nullopt;
}

uint64_t CommitState::compute_exception_digest() const {
  return XXH3_64bits_withSeed(seals_.data(), seals_.size() * sizeof(VersionRange), incomplete_blocks_epoch_);
}

void CommitState::mark_complete(VersionRange versions) {
  if (versions.after == Version{}) complete_through_ = std::max(complete_through_, versions.through);
  complete_ranges_.push_back(versions);
  normalize_seals();
}

void CommitState::add_seal(VersionRange seal) {
  seals_.push_back(seal);
  normalize_seals();
}

void CommitState::add_aborted_writes(AbortedWrites writes) {
  aborted_writes_.push_back(std::move(writes));
  normalize_seals();
}

void CommitState::drop_seals(Version floor) {
  seal_floor_ = std::max(seal_floor_, floor);
  normalize_seals();
}

void CommitState::discard_unconfirmed_seals() {
  for (VersionRange& seal : seals_) seal.through = std::min(seal.through, watermark_);
  std::erase_if(aborted_writes_, [&](const AbortedWrites& writes) { return writes.versions.after >= watermark_; });
  for (AbortedWrites& writes : aborted_writes_) writes.versions.through = std::min(writes.versions.through, watermark_);
  normalize_seals();
}

void CommitState::merge(const proto::CommitState& other) {
  advance_watermark(decode_object<Version>(to_bytes(other.watermark())));
  mark_incomplete(decode_object<Version>(to_bytes(other.incomplete_through())));
  complete_through_ = std::max(complete_through_, decode_object<Version>(to_bytes(other.complete_through())));
  std::ranges::copy(decode_array<std::vector<VersionRange>>(to_bytes(other.complete_ranges())),
                    std::back_inserter(complete_ranges_));
  std::ranges::copy(decode_array<std::vector<VersionRange>>(to_bytes(other.seals())), std::back_inserter(seals_));
  std::ranges::transform(other.aborted_writes(), std::back_inserter(aborted_writes_), AbortedWrites::from_message);
  const uint64_t epoch = other.incomplete_blocks_epoch();
  const std::span values(other.incomplete_blocks().data(), other.incomplete_blocks().size());
  set_incomplete_blocks(epoch, parse_extent_values(values, epoch).value_or(ExtentList()));
  drop_seals(decode_object<Version>(to_bytes(other.seal_floor())));
  const proto::LastWriter& writer = other.last_writer();
  merge_last_writer({{writer.epoch(), writer.sequence()},
                     writer.writer_id(),
                     writer.has_earlier_writes(),
                     {writer.migration_epoch(), writer.migration_sequence()},
                     {writer.ring_digest(), static_cast<uint16_t>(writer.ring_writer_tag()), writer.is_ring_migrated()},
                     writer.zeroing_epoch()});
}

proto::CommitState make_last_writer_message(const LastWriter& record) {
  proto::CommitState message;
  if (!record.exists()) return message;
  proto::LastWriter& writer = *message.mutable_last_writer();
  writer.set_epoch(record.version.epoch);
  writer.set_sequence(record.version.sequence);
  writer.set_writer_id(record.writer_id);
  writer.set_has_earlier_writes(record.has_earlier_writes);
  writer.set_migration_epoch(record.migration_version.epoch);
  writer.set_migration_sequence(record.migration_version.sequence);
  writer.set_ring_digest(record.ring.digest);
  writer.set_ring_writer_tag(record.ring.writer_tag);
  writer.set_is_ring_migrated(record.ring.is_migrated);
  writer.set_zeroing_epoch(record.zeroing_epoch);
  return message;
}

proto::CommitState CommitState::to_message() const {
  proto::CommitState message = make_last_writer_message(last_writer_);
  *message.mutable_watermark() = to_text(get_object_bytes(watermark_));
  *message.mutable_seal_floor() = to_text(get_object_bytes(seal_floor_));
  *message.mutable_seals() = to_text(get_array_bytes(seals_));
  *message.mutable_incomplete_through() = to_text(get_object_bytes(incomplete_through_));
  *message.mutable_complete_through() = to_text(get_object_bytes(complete_through_));
  *message.mutable_complete_ranges() = to_text(get_array_bytes(complete_ranges_));
  for (const AbortedWrites& writes : aborted_writes_) *message.add_aborted_writes() = writes.to_message();
  append_extent_values(incomplete_blocks_, incomplete_blocks_epoch_, *message.mutable_incomplete_blocks());
  message.set_incomplete_blocks_epoch(incomplete_blocks_epoch_);
  return message;
}

void CommitState::normalize_seals() {
  for (VersionRange& seal : seals_) seal.after = std::max(seal.after, seal_floor_);
  merge_ranges(seals_);
  std::erase_if(complete_ranges_,
                [&](VersionRange range) { return range.through <= complete_through_ || !is_void(range.through); });
  merge_ranges(complete_ranges_);
  std::erase_if(aborted_writes_, [&](const AbortedWrites& writes) { return writes.versions.through <= seal_floor_; });
  merge_aborted_writes(aborted_writes_);
}

}  // namespace fedpool::replication
