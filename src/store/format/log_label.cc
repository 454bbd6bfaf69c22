#include "store/format/log_label.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/store.h"

namespace fedpool::store {
namespace {

constexpr std::array<char, 16> kMagic{"fedpool log\n"};
constexpr std::string_view kLossAdvice = "; if the right one is lost, erase the disk, and its pools restore the data";

// It lies within one sector, so a write of it cannot be torn.
struct LogLabel {
  std::array<char, 16> magic = kMagic;
  ServerId server_id{};
  JournalKey journal_key{};
  // Differs from journal_key only while the superblock may still have this one. Zero until the device is first used.
  JournalKey previous_key{};
  uint64_t checksum = 0;

  [[nodiscard]] uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(LogLabel, checksum)));
  }
};

// Returns the first intact copy. Fails with kNotFound if there is no copy, and with kDataLoss if all are corrupt.
Task<Result<LogLabel>> read_log_label(Device& log_device) {
  if (log_device.get_size_bytes() < kMinLogDeviceBytes) {
    co_return absl::InvalidArgumentError(fmt::format("the log device has size_bytes={}, but needs at least {}",
                                                     log_device.get_size_bytes(), kMinLogDeviceBytes));
  }
  Status damage;
  for (BlockAddress address = 0; address < kLogLabelCount; ++address) {
    const Result<Buffer> block = co_await read_run(log_device, {address, 1});
    damage.Update(block.status());
    if (!block.ok()) continue;
    LogLabel label;
    std::memcpy(&label, block->data(), sizeof(label));
    if (label.magic != kMagic) continue;
    if (label.checksum == label.compute_checksum()) co_return label;
    damage.Update(absl::DataLossError(fmt::format("the label of the log device is corrupt{}", kLossAdvice)));
  }
  co_return damage.ok() ? absl::NotFoundError("the log device has no label") : damage;
}

Task<Status> write_log_label(Device& log_device, LogLabel label) {
  label.checksum = label.compute_checksum();
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  std::ranges::copy(get_object_bytes(label), block.data());
  co_return co_await write_durably(log_device, 0, repeat_block(block, kLogLabelCount));
}

Task<Status> check_unused_log_device(Device& log_device, Result<LogLabel> label) {
  if (absl::IsNotFound(label.status())) co_return co_await check_empty_prefix(log_device, "log device", "log label");
  if (!label.ok() || label->previous_key == JournalKey{}) co_return label.status();
  co_return absl::FailedPreconditionError(
      fmt::format("the log device belongs to the disk with server_id={:016x}; erase it if that disk is gone",
                  to_number(label->server_id)));
}

}  // namespace

Task<Result<bool>> has_log_label(Device& log_device) {
  const Status status = (co_await read_log_label(log_device)).status();
  if (!status.ok() && !absl::IsNotFound(status) && !absl::IsDataLoss(status)) co_return status;
  co_return !absl::IsNotFound(status);
}

Task<Status> check_log_device(Device* log_device, const Superblock& superblock) {
  const auto make_error = [](const std::string& cause) {
    return absl::FailedPreconditionError(fmt::format("{}{}", cause, kLossAdvice));
  };
  if (log_device == nullptr) {
    co_return superblock.log_block_count == 0 ? absl::OkStatus() : make_error("the disk needs its --log-device");
  }
  const Result<LogLabel> label = co_await read_log_label(*log_device);
  if (superblock.log_block_count == 0) co_return co_await check_unused_log_device(*log_device, label);

  if (absl::IsNotFound(label.status())) co_return make_error("the log device has no label, so it is not this disk's");
  FEDPOOL_CO_RETURN_IF_ERROR(label.status());
  if (label->server_id != superblock.server_id) {
    co_return make_error(fmt::format("the log device belongs to the disk with server_id={:016x}, not {:016x}",
                                     to_number(label->server_id), to_number(superblock.server_id)));
  }
  if (label->journal_key != superblock.journal_key && label->previous_key != superblock.journal_key) {
    FEDPOOL_COVER("store.stale_log_device_refused");
    co_return make_error("the log device and the disk are from different starts of the server");
  }
  const uint64_t min_bytes = to_byte_count(kLogLabelCount + superblock.log_block_count);
  if (log_device->get_size_bytes() >= min_bytes) co_return absl::OkStatus();
  co_return make_error(
      fmt::format("the log device has size_bytes={}, but the disk uses {}", log_device->get_size_bytes(), min_bytes));
}

Task<Status> write_labels(Device& data_device, Device* log_device, Superblock& superblock,
                          std::optional<Superblock> previous) {
  if (log_device == nullptr) co_return co_await write_superblock(data_device, superblock);
  LogLabel label{.server_id = superblock.server_id, .journal_key = superblock.journal_key};
  if (previous && previous->log_block_count > 0) {
    // It may be a failed write in a cache. The label is about to lose the key of the durable superblock.
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(data_device, *previous));
    superblock.revision = previous->revision;
    label.previous_key = previous->journal_key;
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_log_label(*log_device, label));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(data_device, superblock));
  label.previous_key = label.journal_key;
  co_return co_await write_log_label(*log_device, label);
}

}  // namespace fedpool::store
