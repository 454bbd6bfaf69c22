#include "store/journal/commit_encoder.h"

#include "base/test_hooks.h"
#include "store/format/packed_block.h"

namespace fedpool::store {
namespace {

// In a larger commit, the tail is a small part of the cost.
constexpr size_t kMaxPackedChanges = 8;

// Calls `visitor` with each run of the changes with data, and with the data and the first checksum for it.
template <typename Visitor>
void visit_runs(std::span<Change> changes, Visitor visitor) {
  for (Change& change : changes) {
    if (change.data.empty()) continue;
    uint32_t first_block = 0;
    auto& write = std::get<WriteRecord>(change.record);
    for (BlockRun& run : write.runs) {
      visitor(run, slice_blocks(change.data, first_block, run.block_count), write.checksums[first_block]);
      first_block += run.block_count;
    }
  }
}

bool shares_request(BlockRun run, std::span<Change> changes) {
  bool has_neighbor = false;
  visit_runs(changes, [&](BlockRun other, const Buffer& /*data*/, uint32_t /*checksum*/) {
    has_neighbor |= other.get_end() == run.address || run.get_end() == other.address;
  });
  return has_neighbor;
}

}  // namespace

std::optional<DeviceWrite> CommitEncoder::pack_block(std::span<Change> changes) {
  if (changes.size() > kMaxPackedChanges || !allocator_.should_pack_block()) return std::nullopt;
  scratch_.clear();
  for (const Change& change : changes) encode_journal_record(change.record, scratch_);
  if (scratch_.size() > journal_.get_max_fragment_bytes()) return std::nullopt;

  std::optional<DeviceWrite> packed;
  visit_runs(changes, [&](BlockRun& run, const Buffer& data, uint32_t checksum) {
    if (packed || run.block_count > 1 || shares_request(run, changes)) return;
    std::optional<Buffer> block = start_packed_block(data, checksum, scratch_.size());
    if (block && allocator_.try_move_to_tail_area(run.address)) packed = {run.address, *std::move(block)};
  });
  return packed;
}

CommitLayout CommitEncoder::encode_commit(std::span<Change> changes, Options options,
                                          std::vector<DeviceWrite>& writes) {
  absl::InlinedVector<WriteRecord*, kMaxTransferBlocks> records;
  for (Change& change : changes) {
    if (!change.data.empty()) records.push_back(&std::get<WriteRecord>(change.record));
  }
  CommitLayout layout{.confirmed_number = journal_.get_durable_commit().number};
  if (!records.empty()) layout.inline_tail = allocator_.allocate_commit(records, options.are_overwrites_temporary);
  std::optional<DeviceWrite> packed;
  if (layout.inline_tail == kNoAddress && !records.empty() && options.may_pack) packed = pack_block(changes);

  visit_runs(changes, [&](BlockRun run, Buffer data, uint32_t /*checksum*/) {
    if (!packed || run.address != packed->address) writes.push_back({run.address, std::move(data)});
  });
  for (const Change& change : changes) journal_.append_record(change.record);
  if (packed) {
    FEDPOOL_COVER("store.block_packed");
    layout.mark = journal_.commit_packed(*packed, writes);
    if (!FEDPOOL_PLANTED_BUG("store.packed_block_confirms")) layout.confirmed_number.reset();
  } else if (layout.inline_tail != kNoAddress) {
    layout.mark = journal_.commit_inline(layout.inline_tail, writes);
  } else {
    if (!records.empty()) allocator_.renew_tail_areas(options.are_overwrites_temporary && !options.is_defragmenting);
    layout.mark = journal_.commit_to_slot(allocator_.list_tail_areas(), writes);
  }
  layout.needs_confirmation = packed || writes.size() > 1;
  coalesce_writes(writes);
  return layout;
}

}  // namespace fedpool::store
