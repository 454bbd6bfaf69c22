#include "store/format/superblock.h"

#include <fmt/core.h>

#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "store/device_io.h"
#include "store/store.h"

namespace fedpool::store {
namespace {

constexpr std::array<char, 16> kMagic{"fedpool store\n"};
// Covers the tail slots, and the signatures of partition tables, LVM and the common file systems.
constexpr uint64_t kEmptyPrefixBytes = 128 * kKiB;
constexpr size_t kChecksumOffset = offsetof(Superblock, checksum);

bool has_valid_checksum(const Superblock& superblock, ByteSpan block) {
  Buffer copy = Buffer::copy_from(block);
  std::memset(copy.data() + kChecksumOffset, 0, sizeof(superblock.checksum));
  return compute_crc32c(copy) == superblock.checksum;
}

Status check_size(uint64_t size_bytes) {
  if (size_bytes >= kMinDeviceBytes && size_bytes <= kMaxDeviceBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the device has size_bytes={}, but a store needs from {} to {}",
                                                size_bytes, kMinDeviceBytes, kMaxDeviceBytes));
}

Status check_compatibility(const Superblock& superblock, uint64_t device_bytes) {
  if (superblock.format_version < kMinFormatVersion || superblock.format_version > kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the store has format_version={}, but this program supports only versions {} to {}",
                    superblock.format_version, kMinFormatVersion, kFormatVersion));
  }
  if ((superblock.required_features & ~kSupportedFeatures) != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "the store has required_features={:#x}, which need a later version of fedpool", superblock.required_features));
  }
  if (superblock.device_bytes > device_bytes) {
    return absl::FailedPreconditionError(
        fmt::format("the store was formatted with size_bytes={}, but the device has size_bytes={}",
                    superblock.device_bytes, device_bytes));
  }
  if (superblock.log_block_count > (superblock.format_version >= kMinLogDeviceFormatVersion ? kMaxLogBlocks : 0)) {
    return absl::DataLossError(
        fmt::format("the superblock is corrupt: it names log_block_count={}", superblock.log_block_count));
  }
  return check_size(superblock.device_bytes);
}

}  // namespace

Task<Status> check_empty_prefix(Device& device, std::string device_name, std::string label_name) {
  const Result<Buffer> prefix = co_await device.read(0, kEmptyPrefixBytes);
  FEDPOOL_CO_RETURN_IF_ERROR(prefix.status());
  if (is_all_zeros(*prefix)) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("the {} holds foreign data: it has no fedpool {}, and its first {} KiB are not zeros", device_name,
                  label_name, kEmptyPrefixBytes / kKiB));
}

Buffer encode_superblock(Superblock superblock) {
  superblock.magic = kMagic;
  superblock.checksum = 0;
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  std::ranges::copy(get_object_bytes(superblock), block.data());
  std::ranges::copy(get_object_bytes(compute_crc32c(block)), block.data() + kChecksumOffset);
  return block;
}

Task<Result<std::optional<Superblock>>> read_superblock(Device& device, uint32_t* intact_copy_count) {
  if (device.get_size_bytes() < kMinDeviceBytes) co_return check_size(device.get_size_bytes());
  std::optional<Superblock> latest;
  uint32_t copy_count = 0;
  Status damage;
  for (BlockAddress address = 0; address < kSuperblockCount; ++address) {
    const Result<Buffer> block = co_await read_run(device, {address, 1});
    damage.Update(block.status());
    if (!block.ok()) continue;
    Superblock superblock;
    std::memcpy(&superblock, block->data(), sizeof(superblock));
    if (superblock.magic != kMagic) continue;
    if (!has_valid_checksum(superblock, *block)) {
      damage.Update(absl::DataLossError(fmt::format("the superblock at block_address={} is corrupt", address)));
      continue;
    }
    FEDPOOL_CO_RETURN_IF_ERROR(check_compatibility(superblock, device.get_size_bytes()));
    if (!latest || superblock.revision > latest->revision) latest = superblock;
    ++copy_count;
  }
  if (intact_copy_count != nullptr) *intact_copy_count = copy_count;
  if (!latest) {
    FEDPOOL_CO_RETURN_IF_ERROR(damage);
    FEDPOOL_CO_RETURN_IF_ERROR(check_size(device.get_size_bytes()));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await check_empty_prefix(device, "device", "superblock"));
  } else if (!damage.ok()) {
    log_warning("using the other superblock copy: {}", get_message(damage));
  }
  co_return latest;
}

Task<Status> write_superblock(Device& device, Superblock& superblock) {
  ++superblock.revision;
  const Buffer block = encode_superblock(superblock);
  for (BlockAddress address = 0; address < kSuperblockCount; ++address) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device, address, block));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::store
