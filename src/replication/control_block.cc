#include "replication/control_block.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>

#include "base/check.h"

// The encoding, followed by zeros:
//   varint format, fixed64 revision, varint slot_blocks, varint cut count
//   for each cut, as varints: snapshot_id, epoch, sequence, slot * 4 + state
// snapshot_id and epoch are differences from the previous cut, and so is the sequence within one epoch. The varint of a
// sum is no longer than those of its terms, so the removal of a cut never lengthens the encoding.

namespace fedpool::replication {
namespace {

constexpr uint64_t kFormat = 1;
constexpr uint64_t kStatesPerSlot = 4;

bool is_visible(const Cut& cut) { return cut.state == CutState::kVisible; }

}  // namespace

BlockRange get_slot_blocks(uint64_t slot_blocks, uint32_t slot, BlockRange live_blocks) {
  FEDPOOL_CHECK(slot >= 1 && slot <= count_slots(slot_blocks) && live_blocks.end <= slot_blocks,
                "slot={} or end={} is invalid for slot_blocks={}", slot, live_blocks.end, slot_blocks);
  return {slot * slot_blocks + live_blocks.begin, slot * slot_blocks + live_blocks.end};
}

std::optional<SlotAddress> find_slot_address(uint64_t slot_blocks, uint64_t block_index) {
  const uint32_t slot_count = count_slots(slot_blocks);
  if (slot_count == 0 || block_index / slot_blocks > slot_count) return std::nullopt;
  return SlotAddress{static_cast<uint32_t>(block_index / slot_blocks), block_index % slot_blocks};
}

std::string ControlBlock::encode_fields() const {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.WriteVarint64(kFormat);
    output.WriteLittleEndian64(revision_);
    output.WriteVarint64(slot_blocks_);
    output.WriteVarint64(cuts_.size());
    for (Cut previous; const Cut& cut : cuts_) {
      const uint64_t epoch_difference = cut.version.epoch - previous.version.epoch;
      output.WriteVarint64(cut.snapshot_id - previous.snapshot_id);
      output.WriteVarint64(epoch_difference);
      output.WriteVarint64(cut.version.sequence - (epoch_difference == 0 ? previous.version.sequence : 0));
      output.WriteVarint64(cut.slot * kStatesPerSlot + static_cast<uint64_t>(cut.state));
      previous = cut;
    }
  }
  return bytes;
}

std::vector<uint8_t> ControlBlock::encode() const {
  const std::string bytes = encode_fields();
  FEDPOOL_CHECK(bytes.size() <= kBlockBytes && is_valid(), "invalid control block with revision={} and {} bytes",
                revision_, bytes.size());
  std::vector<uint8_t> block(kBlockBytes);
  std::ranges::copy(bytes, block.begin());
  return block;
}

Result<ControlBlock> ControlBlock::decode(ByteSpan block) {
  const auto make_error = [] { return absl::DataLossError("the control block is malformed, or has a later format"); };
  if (block.size() != kBlockBytes) return make_error();
  ControlBlock control;
  if (std::ranges::count(block, 0) == std::ssize(block)) return control;
  google::protobuf::io::CodedInputStream input(block.data(), static_cast<int>(block.size()));
  bool is_intact = true;
  const auto read_varint = [&] {
    uint64_t value = 0;
    is_intact = is_intact && input.ReadVarint64(&value);
    return value;
  };
  if (read_varint() != kFormat || !input.ReadLittleEndian64(&control.revision_)) return make_error();
  control.slot_blocks_ = read_varint();
  const uint64_t cut_count = read_varint();
  for (Cut cut; is_intact && control.cuts_.size() < cut_count; control.cuts_.push_back(cut)) {
    cut.snapshot_id += read_varint();
    const uint64_t epoch_difference = read_varint();
    cut.version.epoch += epoch_difference;
    cut.version.sequence = read_varint() + (epoch_difference == 0 ? cut.version.sequence : 0);
    const uint64_t slot_and_state = read_varint();
    cut.slot = static_cast<uint32_t>(slot_and_state / kStatesPerSlot);
    cut.state = static_cast<CutState>(slot_and_state % kStatesPerSlot);
  }
  // The comparison refuses truncated values, and bytes after the last cut.
  if (!is_intact || !control.is_valid() || !std::ranges::equal(control.encode(), block)) return make_error();
  return control;
}

bool ControlBlock::is_valid() const {
  std::vector<bool> is_slot_listed(count_slots(slot_blocks_) + 1);
  bool has_visible_cut = false;
  for (Cut previous; const Cut& cut : cuts_) {
    has_visible_cut = has_visible_cut || is_visible(cut);
    const CutState deleted_state = has_visible_cut ? CutState::kHidden : CutState::kDead;
    if (cut.snapshot_id <= previous.snapshot_id || cut.snapshot_id > revision_ || cut.version < previous.version ||
        cut.slot == 0 || cut.slot >= is_slot_listed.size() || is_slot_listed[cut.slot] ||
        (!is_visible(cut) && cut.state != deleted_state))
      return false;
    is_slot_listed[cut.slot] = true;
    previous = cut;
  }
  return true;
}

void ControlBlock::mark_dead_cuts() {
  for (auto cut = cuts_.begin(); cut != cuts_.end() && !is_visible(*cut); ++cut) cut->state = CutState::kDead;
}

bool ControlBlock::apply_catalog(uint64_t revision, const SnapshotIds& snapshot_ids) {
  if (revision <= revision_) return false;
  revision_ = revision;
  for (Cut& cut : cuts_) {
    if (is_visible(cut) && !snapshot_ids.contains(cut.snapshot_id)) cut.state = CutState::kHidden;
  }
  mark_dead_cuts();
  return true;
}

Status ControlBlock::add_cut(uint64_t snapshot_id, Version version, uint64_t slot_blocks,
                             const SnapshotIds& snapshot_ids) {
  ControlBlock changed = *this;
  if (!changed.apply_catalog(snapshot_id, snapshot_ids))
    return absl::AbortedError(
        fmt::format("snapshot_id={} is not above the applied revision={}", snapshot_id, revision_));
  if (!cuts_.empty() && version < cuts_.back().version) {
    return absl::AbortedError(fmt::format("the cut of snapshot_id={} is below that of snapshot_id={}", snapshot_id,
                                          cuts_.back().snapshot_id));
  }
  if (!cuts_.empty() && slot_blocks != slot_blocks_) {
    return absl::FailedPreconditionError(
        fmt::format("slot_blocks={} differs from the slot_blocks={} of the listed cuts", slot_blocks, slot_blocks_));
  }
  std::set<uint32_t> listed_slots;
  for (const Cut& cut : cuts_) listed_slots.insert(cut.slot);
  uint32_t slot = 1;
  while (listed_slots.contains(slot)) ++slot;
  changed.slot_blocks_ = slot_blocks;
  changed.cuts_.push_back({snapshot_id, version, slot});
  if (slot > count_slots(slot_blocks) || changed.encode_fields().size() > kBlockBytes) {
    return absl::ResourceExhaustedError(fmt::format(
        "a shard has no room for a cut beyond its {}; delete snapshots, or wait until the deleted ones are freed",
        cuts_.size()));
  }
  *this = std::move(changed);
  return absl::OkStatus();
}

bool ControlBlock::hide_cut(uint64_t snapshot_id) {
  const auto cut = std::ranges::find(cuts_, snapshot_id, &Cut::snapshot_id);
  if (cut == cuts_.end() || !is_visible(*cut)) return false;
  cut->state = CutState::kHidden;
  mark_dead_cuts();
  return true;
}

bool ControlBlock::remove_cut(uint64_t snapshot_id) {
  return std::erase_if(cuts_, [&](const Cut& cut) { return cut.snapshot_id == snapshot_id && !is_visible(cut); }) > 0;
}

std::span<const Cut> ControlBlock::list_read_cuts(uint64_t snapshot_id) const {
  const auto cut = std::ranges::find(cuts_, snapshot_id, &Cut::snapshot_id);
  return cut != cuts_.end() && is_visible(*cut) ? std::span(cut, cuts_.end()) : std::span<const Cut>();
}

std::span<const Cut> ControlBlock::list_write_cuts() const {
  const auto cut = std::find_if(cuts_.rbegin(), cuts_.rend(), is_visible);
  return cut != cuts_.rend() ? std::span(std::prev(cut.base()), cuts_.end()) : std::span<const Cut>();
}

}  // namespace fedpool::replication
