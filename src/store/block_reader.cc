#include "store/block_reader.h"

#include <fmt/core.h>

#include <bitset>

#include "base/test_hooks.h"
#include "store/format/packed_block.h"
#include "store/index/index_reader.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

// Retries that have failed for at least this long are not repeated for a multiple of their duration.
constexpr Duration kMinSlowRetryDuration = 1s;
constexpr int kSlowRetryIntervalFactor = 10;

bool contains_run(const RunList& runs, BlockRun part) {
  return std::ranges::any_of(runs, [&](BlockRun run) { return run.contains(part); });
}

uint32_t get_zero_block_checksum() {
  static const uint32_t checksum = compute_crc32c(std::array<uint8_t, kBlockBytes>{});
  return checksum;
}

// Where the data of a read is, on the device and in the result.
struct ReadPlan {
  RunList runs;
  absl::InlinedVector<uint32_t, 2> first_blocks;
  uint32_t block_count = 0;

  void add_block(uint32_t block, BlockAddress address) {
    ++block_count;
    if (!runs.empty() && runs.back().get_end() == address && first_blocks.back() + runs.back().block_count == block) {
      ++runs.back().block_count;
    } else {
      runs.push_back({address, 1});
      first_blocks.push_back(block);
    }
  }
};

// Fills in the extents of `result`, its checksums, and the data of the blocks that need no device read.
ReadPlan plan_read(const BlockIndex& index, const WriteBackCache& cache, ObjectId object_id, BlockRange blocks,
                   const WriteFilter& filter, BlockData& result) {
  std::bitset<kMaxTransferBlocks> is_cached;
  const auto add_cached_block = [&](uint64_t block_index, ByteSpan data) {
    if (result.data.empty()) result.data = Buffer::allocate_zeroed(to_byte_count(blocks.size()));
    std::ranges::copy(data, result.data.data() + to_byte_count(block_index - blocks.begin));
    is_cached.set(block_index - blocks.begin);
  };
  ReadPlan plan;
  const auto add_extent = [&](const StoredExtent& extent) {
    if (extent.has_data()) result.checksums.resize(blocks.size(), get_zero_block_checksum());
    uint32_t block = extent.blocks.begin - blocks.begin;
    for (uint64_t address = extent.address; address < extent.get_run().get_end(); ++address, ++block) {
      result.checksums[block] = extent.get_checksum(blocks.begin + block);
      if (!is_cached[block]) plan.add_block(block, address);
    }
    return append_extent(extent, SIZE_MAX, result.extents);
  };
  if (filter) {
    std::ranges::for_each(index.list_prior_extents({object_id, blocks}, filter), add_extent);
  } else {
    cache.visit_blocks(object_id, blocks, add_cached_block);
    index.visit_extents({object_id, blocks}, add_extent);
  }
  return plan;
}

// Unpacks the blocks of `result`, which begins at `first_block_index`. Returns the index of the first corrupt one.
std::optional<uint64_t> verify_blocks(uint64_t first_block_index, const KeyedChecksum& keyed_checksum,
                                      BlockReader::ChecksumType checksum_type, BlockData& result) {
  for (const Extent& extent : result.extents) {
    for (uint64_t block_index = extent.blocks.begin; block_index < extent.blocks.end && !extent.is_zero;
         ++block_index) {
      const uint64_t block = block_index - first_block_index;
      const std::span bytes(result.data.data() + to_byte_count(block), kBlockBytes);
      const std::optional<uint32_t> crc32c = verify_and_unpack_block(bytes, result.checksums[block], keyed_checksum);
      if (!crc32c) return block_index;
      if (checksum_type == BlockReader::ChecksumType::kCrc32c) result.checksums[block] = *crc32c;
    }
  }
  return std::nullopt;
}

}  // namespace

Status validate_range(BlockRange blocks, uint64_t max_blocks) {
  if (!blocks.empty() && blocks.end <= kAllBlocks.end && blocks.size() <= max_blocks) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the block range with begin={} end={} must have 1 to {} blocks and an end of at most {}",
                  blocks.begin, blocks.end, max_blocks, kAllBlocks.end));
}

Task<Result<BlockData>> BlockReader::read_blocks(ObjectId object_id, BlockRange blocks, ChecksumType checksum_type,
                                                 WriteFilter filter) {
  FEDPOOL_CO_RETURN_IF_ERROR(validate_range(blocks, kMaxTransferBlocks));
  if (filter) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_prior_range({object_id, blocks}));
  } else if (!index_.is_loaded({object_id, blocks})) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await loader_.load_range({object_id, blocks}));
  }
  BlockData result;
  const ReadPlan plan = plan_read(index_, cache_, object_id, blocks, filter, result);

  if (RetriedRun* retried = find_retried_run(plan.runs)) {
    co_await retried->finished.wait();
    co_return co_await read_blocks(object_id, blocks, checksum_type, std::move(filter));
  }
  if (has_unreadable_run(plan.runs)) co_return absl::DataLossError("the device has recently failed to read the blocks");

  const BlockReclaimer::ReadGuard guard(reclaimer_);
  if (!plan.runs.empty() && plan.runs[0].block_count == blocks.size()) {
    Result<Buffer> data = co_await read_run(device_, plan.runs[0]);
    if (!data.ok()) {
      const Result<std::vector<Buffer>> contents = co_await retry_reads(plan.runs, data.status());
      FEDPOOL_CO_RETURN_IF_ERROR(contents.status());
      data = contents->front();
    }
    result.data = *std::move(data);
  } else if (!plan.runs.empty()) {
    Result<std::vector<Buffer>> contents = co_await read_runs(scheduler_, device_, plan.runs);
    if (!contents.ok()) contents = co_await retry_reads(plan.runs, contents.status());
    FEDPOOL_CO_RETURN_IF_ERROR(contents.status());
    if (plan.block_count == blocks.size()) result.data = Buffer::allocate(to_byte_count(blocks.size()));
    if (result.data.empty()) result.data = Buffer::allocate_zeroed(to_byte_count(blocks.size()));
    for (size_t index = 0; index < contents->size(); ++index) {
      const Buffer& run_data = (*contents)[index];
      std::copy(run_data.begin(), run_data.end(), result.data.data() + to_byte_count(plan.first_blocks[index]));
    }
  }
  if (!plan.runs.empty()) outage_timer_ = {};
  if (const std::optional<uint64_t> block_index = verify_blocks(blocks.begin, keyed_checksum_, checksum_type, result)) {
    FEDPOOL_COVER("store.corrupt_block_read");
    co_return absl::DataLossError(fmt::format("checksum mismatch in grant_id={:016x} volume_id={} block_index={}",
                                              to_number(object_id.grant_id), to_number(object_id.volume_id),
                                              *block_index));
  }
  co_return result;
}

void BlockReader::handle_freed_runs(std::span<const BlockRun> runs) {
  const auto is_freed = [&](BlockRun failed) {
    return std::ranges::any_of(
        runs, [&](BlockRun run) { return run.address < failed.get_end() && failed.address < run.get_end(); });
  };
  for (RetriedRun& retried : retried_runs_) retried.is_freed |= is_freed(retried.run);
  std::erase_if(unreadable_runs_, [&](const UnreadableRun& entry) { return is_freed(entry.run); });
}

BlockReader::RetriedRun* BlockReader::find_retried_run(const RunList& runs) {
  for (RetriedRun& retried : retried_runs_) {
    if (contains_run(runs, retried.run)) return &retried;
  }
  return nullptr;
}

bool BlockReader::has_unreadable_run(const RunList& runs) {
  std::erase_if(unreadable_runs_,
                [&](const UnreadableRun& entry) { return entry.expiry_time <= scheduler_.get_time(); });
  return std::ranges::any_of(unreadable_runs_,
                             [&](const UnreadableRun& entry) { return contains_run(runs, entry.run); });
}

Task<Result<std::vector<Buffer>>> BlockReader::retry_reads(RunList runs, Status error) {
  // read_runs() would also read the gaps between the runs, which may hold the unreadable block.
  std::vector<Buffer> contents;
  for (const BlockRun run : runs) {
    RetriedRun retried(scheduler_, run);
    retried_runs_.push_back(retried);
    const TimePoint start_time = scheduler_.get_time();
    const JoinedDevice::Location location = device_.locate_offset(to_byte_count(run.address));
    Result<std::optional<Buffer>> data = co_await retry_read(
        location.device, {location.offset / kBlockBytes, run.block_count}, error, failed_check_count_);
    if (!data.ok()) {
      if (outage_timer_.record_failure(scheduler_.get_time())) handle_device_failure_(error);
      co_return error;
    }
    if (!*data) {
      FEDPOOL_COVER("store.unreadable_data_block");
      const Duration duration = scheduler_.get_time() - start_time;
      if (duration >= kMinSlowRetryDuration && !retried.is_freed) {
        unreadable_runs_.push_back({run, scheduler_.get_time() + kSlowRetryIntervalFactor * duration});
      }
      co_return absl::DataLossError(error.message());
    }
    contents.push_back(**std::move(data));
  }
  co_return contents;
}

}  // namespace fedpool::store
