#include "store/recovery_device.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/device_io.h"

namespace fedpool::store {
namespace {

constexpr size_t kMaxUnreadableBlocks = 256;
// Zeros would mean that the block was never written.
constexpr uint8_t kFillByte = 0xA5;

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

// A block is unreadable only if it fails both before and after a successful read of another block.
Task<Result<Buffer>> RecoveryDevice::read_block(uint64_t offset) {
  if (!unreadable_offsets_.contains(offset)) {
    Result<Buffer> block = co_await device_.read(offset, kBlockBytes);
    if (block.ok() || !co_await is_superblock_readable(device_)) co_return block;
    block = co_await device_.read(offset, kBlockBytes);
    if (block.ok() || unreadable_offsets_.size() >= kMaxUnreadableBlocks) co_return block;
    FEDPOOL_COVER("store.unreadable_block");
    log_warning("treating block_address={} as corrupt: {}", offset / kBlockBytes, get_message(block.status()));
    unreadable_offsets_.insert(offset);
  }
  Buffer replacement = Buffer::allocate(kBlockBytes);
  std::ranges::fill(replacement, kFillByte);
  co_return replacement;
}

Task<bool> is_superblock_readable(Device& device) {
  for (BlockAddress address = 0; address < kSuperblockCount; ++address) {
    if ((co_await read_run(device, {address, 1})).ok()) co_return true;
  }
  co_return false;
}

}  // namespace fedpool::store
