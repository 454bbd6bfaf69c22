#include "replication/slot_counter.h"

#include <algorithm>
#include <utility>

#include "replication/control_block.h"
#include "runtime/condition.h"

namespace fedpool::replication {
namespace {

constexpr Duration kCountInterval = 50ms;
constexpr Duration kDecreaseReportInterval = 500ms;

}  // namespace

void SlotCounter::set_volumes(std::shared_ptr<const VolumeSet> volumes) {
  volumes_ = std::move(volumes);
  if (volumes_->slot_blocks.empty() && counts_.empty()) return;
  are_volumes_changed_ = true;
  maybe_start_counting();
}

void SlotCounter::record_write(VolumeId volume_id, BlockRange blocks) {
  if (blocks.end <= kMinSlotBlocks || blocks.begin >= kControlBlockIndex) return;
  const auto slot_blocks = volumes_->slot_blocks.find(volume_id);
  if (slot_blocks == volumes_->slot_blocks.end() || blocks.end <= slot_blocks->second) return;
  // A longer write has no data.
  if (blocks.size() <= store::kMaxTransferBlocks) uncounted_bytes_ += blocks.size() * kBlockBytes;
  changed_ids_.insert(volume_id);
  maybe_start_counting();
}

void SlotCounter::maybe_start_counting() {
  if (!std::exchange(is_counting_, true)) tasks_.spawn(count_changes());
}

Task<> SlotCounter::count_changes() {
  co_await sleep_for(scheduler_, 0s);  // The caller may be changing the volumes.
  while (!changed_ids_.empty() || are_volumes_changed_ || has_unreported_decrease_) {
    if (std::exchange(are_volumes_changed_, false)) apply_volumes();
    const uint64_t counted_bytes = uncounted_bytes_;
    for (const VolumeId volume_id : std::exchange(changed_ids_, {})) {
      const auto count = counts_.find(volume_id);
      if (count == counts_.end()) continue;
      // After a read error, the previous count stays until the next write.
      const BlockRange slots{count->second.slot_blocks, kControlBlockIndex};
      const Result<uint64_t> data_bytes = co_await store_.count_data_bytes({grant_id_, volume_id}, slots);
      Result<uint64_t> index_charge = 0;
      // A manager of release 0.5.0 would count the charge toward the snapshot limit.
      if (endpoint_.is_version_gate_open() && !count->second.is_cleaned)
        index_charge = co_await store_.count_index_charge({grant_id_, volume_id}, slots);
      if (data_bytes.ok() && index_charge.ok()) set_count(count->second, *data_bytes, *index_charge);
    }
    uncounted_bytes_ -= counted_bytes;
    // The manager learns of growth in ever smaller steps as the allowance runs out.
    const uint64_t step_bytes = (allowance_bytes_ - std::min(allowance_bytes_, reported_bytes_)) / 4;
    if (!std::exchange(has_counted_, true) || slot_bytes_ > reported_bytes_ + step_bytes ||
        (has_unreported_decrease_ && scheduler_.get_time() >= report_time_ + kDecreaseReportInterval)) {
      report_count();
    }
    co_await sleep_for(scheduler_, kCountInterval);
  }
  is_counting_ = false;
}

void SlotCounter::apply_volumes() {
  for (auto count = counts_.begin(); count != counts_.end();) {
    if (volumes_->slot_blocks.contains(count->first)) {
      ++count;
    } else {
      set_count(count->second, 0, 0);
      count = counts_.erase(count);
    }
  }
  for (const auto& [volume_id, slot_blocks] : volumes_->slot_blocks) {
    Count& count = counts_[volume_id];
    const bool is_cleaned = volumes_->cleaned_ids.contains(volume_id);
    if (count.slot_blocks != slot_blocks || count.is_cleaned != is_cleaned) changed_ids_.insert(volume_id);
    count.slot_blocks = slot_blocks;
    count.is_cleaned = is_cleaned;
  }
}

void SlotCounter::set_count(Count& count, uint64_t data_bytes, uint64_t index_charge) {
  const uint64_t byte_count = std::max(data_bytes, index_charge);
  index_bytes_ += byte_count - data_bytes - std::exchange(count.index_bytes, byte_count - data_bytes);
  has_unreported_decrease_ |= byte_count < count.byte_count;
  slot_bytes_ += byte_count - std::exchange(count.byte_count, byte_count);
  reported_bytes_ = std::min(reported_bytes_, slot_bytes_);
}

void SlotCounter::report_count() {
  reported_bytes_ = slot_bytes_;
  report_time_ = scheduler_.get_time();
  has_unreported_decrease_ = false;
  request_report_();
}

}  // namespace fedpool::replication
