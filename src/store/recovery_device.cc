#include "store/recovery_device.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/device_io.h"

namespace fedpool::store {
namespace {

constexpr size_t kMaxUnreadableBlocks = 256;
// Zeros would mean that the block was never written.
constexpr uint8_t kFillByte = 0xA5;
// On a device that fails intermittently, a few failures may well alternate with successful reads of other blocks.
constexpr int kReadRetryCount = 6;

Task<bool> is_any_readable(Device& device, std::vector<uint64_t> addresses) {
  for (const uint64_t address : addresses) {
    if ((co_await device.read(to_byte_count(address), kBlockBytes)).ok()) co_return true;
  }
  co_return false;
}

// The superblocks alone do not tell, because a cache in front of the failed medium is likely to hold them.
Task<bool> is_device_readable(Device& device, uint64_t failed_check_count) {
  const uint64_t block_count = device.get_size_bytes() / kBlockBytes;
  // The probed blocks may be defective themselves, so each failed check moves two of them.
  const auto choose_address = [&](uint64_t first_address) {
    constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
    if (failed_check_count == 0) return first_address;
    return kSuperblockCount + (failed_check_count * kHashMultiplier >> 16) % (block_count - kSuperblockCount);
  };
  // The superblocks are adjacent, so one defect can cover both, and the used blocks after them.
  if (!co_await is_any_readable(device, {0, 1, choose_address(block_count / 8 * 7)})) co_return false;
  co_return co_await is_any_readable(device, {block_count - 1, choose_address(block_count / 4 * 3)});
}

}  // namespace

Task<Result<Buffer>> RecoveryDevice::read(uint64_t offset, size_t length) {
  if (Result<Buffer> whole = co_await device_.read(offset, length); whole.ok()) co_return whole;
  Buffer blocks = Buffer::allocate(length);
  for (size_t position = 0; position < length; position += kBlockBytes) {
    const Result<Buffer> block = co_await read_block(offset + position);
    FEDPOOL_CO_RETURN_IF_ERROR(block.status());
    std::ranges::copy(*block, blocks.data() + position);
  }
  co_return blocks;
}

Task<Result<Buffer>> RecoveryDevice::read_block(uint64_t offset) {
  if (!unreadable_offsets_.contains(offset)) {
    Result<Buffer> block = co_await device_.read(offset, kBlockBytes);
    if (block.ok()) co_return block;
    const Result<std::optional<Buffer>> retried =
        co_await retry_read(device_, {offset / kBlockBytes, 1}, block.status(), failed_check_count_);
    if (retried.ok() && *retried) co_return **retried;
    if (!retried.ok() || unreadable_offsets_.size() >= kMaxUnreadableBlocks) co_return block;
    FEDPOOL_COVER("store.unreadable_block");
    log_warning("treating block_address={} as corrupt: {}", offset / kBlockBytes, get_message(block.status()));
    unreadable_offsets_.insert(offset);
  }
  Buffer replacement = Buffer::allocate(kBlockBytes);
  std::ranges::fill(replacement, kFillByte);
  co_return replacement;
}

Task<Result<std::optional<Buffer>>> retry_read(Device& device, BlockRun run, Status error,
                                               uint64_t& failed_check_count) {
  for (int retry_index = 0; retry_index < kReadRetryCount; ++retry_index) {
    if (!co_await is_device_readable(device, failed_check_count)) {
      ++failed_check_count;
      co_return error;
    }
    if (Result<Buffer> blocks = co_await read_run(device, run); blocks.ok()) co_return *std::move(blocks);
  }
  co_return std::nullopt;
}

}  // namespace fedpool::store
