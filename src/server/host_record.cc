#include "server/host_record.h"

#include <fmt/core.h>

#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "base/quantity.h"
#include "base/test_hooks.h"
#include "runtime/timeout.h"

namespace fedpool::server {
namespace {

constexpr Duration kWriteInterval = 1s;
constexpr Duration kWriteTimeout = 1s;
// Longer than kWriteTimeout, because a server without its record may be a clone, and a boot keeps the device busy.
constexpr Duration kLoadTimeout = 10s;

// A slot has this header, the serialized proto::HostRecord, zeros, and the CRC-32C of those in its last bytes.
struct SlotHeader {
  uint64_t sequence = 0;  // Its parity is the index of the slot.
  uint64_t record_bytes = 0;
};

constexpr size_t kChecksumOffset = kBlockBytes - sizeof(uint32_t);

HostRecordSlot decode_slot(ByteSpan bytes) {
  SlotHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.record_bytes > kChecksumOffset - sizeof(header)) return {};
  const ByteSpan record = bytes.subspan(sizeof(header), header.record_bytes);
  HostRecordSlot slot{header.sequence, std::string(record.begin(), record.end())};
  return std::ranges::equal(bytes, encode_slot(slot)) ? slot : HostRecordSlot();
}

Status make_timeout_error(std::string_view operation, Duration timeout) {
  return absl::DeadlineExceededError(fmt::format("a {} has taken more than {}", operation, format_duration(timeout)));
}

}  // namespace

std::vector<uint8_t> encode_slot(const HostRecordSlot& slot) {
  std::vector<uint8_t> bytes(kBlockBytes);
  const SlotHeader header{slot.sequence, slot.record.size()};
  std::memcpy(bytes.data(), &header, sizeof(header));
  std::ranges::copy(slot.record, bytes.data() + sizeof(header));
  const uint32_t checksum = compute_crc32c(ByteSpan(bytes).first(kChecksumOffset));
  std::memcpy(bytes.data() + kChecksumOffset, &checksum, sizeof(checksum));
  return bytes;
}

HostRecordSlot decode_latest_slot(ByteSpan slots) {
  return std::max(decode_slot(slots.first(kBlockBytes)), decode_slot(slots.subspan(kBlockBytes, kBlockBytes)));
}

HostRecordWriter::HostRecordWriter(Runtime& runtime, std::shared_ptr<Device> device)
    : runtime_(runtime), device_(std::move(device)) {
  if (!device_) status_ = absl::UnimplementedError("the server has no device for a host record");
}

Task<proto::HostRecord> HostRecordWriter::load_record() {
  proto::HostRecord record;
  if (!device_) co_return record;
  const Result<Buffer> slots = (co_await run_with_timeout(runtime_, kLoadTimeout, device_->read(0, kHostRecordBytes)))
                                   .value_or(make_timeout_error("read", kLoadTimeout));
  set_status(slots.status());
  if (!slots.ok()) co_return record;
  stored_slot_ = decode_latest_slot(*slots);
  if (!record.ParseFromString(stored_slot_.record)) record.Clear();
  tasks_.spawn(sync_loaded_slots());
  while (status_.ok() && !is_writable_) co_await sync_ended_.wait();
  co_return record;
}

// A killed process may have left a write in the cache. It must be durable before the other slot is overwritten.
Task<> HostRecordWriter::sync_loaded_slots() {
  Timer timeout(runtime_, [this] { set_status(make_timeout_error("sync", kLoadTimeout)); });
  timeout.start_after(kLoadTimeout);
  const Status status = co_await device_->sync();
  is_writable_ = status.ok();
  if (timeout.is_pending()) set_status(status);
  sync_ended_.notify_all();
}

void HostRecordWriter::start_writes(std::function<proto::HostRecord()> make_record,
                                    std::function<void()> handle_status_change) {
  make_record_ = std::move(make_record);
  handle_status_change_ = std::move(handle_status_change);
  tasks_.spawn(run_writes());
}

Task<> HostRecordWriter::sync_record() {
  const uint64_t sync_count = ++requested_sync_count_;
  if (status_.ok()) sync_requested_.notify_all();
  while (status_.ok() && completed_sync_count_ < sync_count) co_await sync_ended_.wait();
}

Task<> HostRecordWriter::run_writes() {
  while (!is_writable_) co_await sync_ended_.wait();
  while (true) {
    const uint64_t sync_count = requested_sync_count_;
    std::string record = make_record_().SerializeAsString();
    if (record != stored_slot_.record || !status_.ok()) co_await write_record(std::move(record));
    completed_sync_count_ = sync_count;
    sync_ended_.notify_all();
    if (requested_sync_count_ != sync_count && status_.ok()) continue;
    co_await sync_requested_.wait_until(FEDPOOL_PLANTED_BUG("server.no_periodic_host_record")
                                            ? TimePoint::max()
                                            : runtime_.get_next_tick(kWriteInterval));
  }
}

// A write that has timed out is still awaited, so that no later write overtakes it.
Task<> HostRecordWriter::write_record(std::string record) {
  Timer timeout(runtime_, [this] { set_status(make_timeout_error("write", kWriteTimeout)); });
  timeout.start_after(kWriteTimeout);
  HostRecordSlot slot{stored_slot_.sequence + 1, std::move(record)};
  const uint64_t offset = FEDPOOL_PLANTED_BUG("server.host_record_in_one_slot") ? 0 : slot.get_offset();
  const Status status =
      co_await device_->write(offset, Buffer::copy_from(encode_slot(slot)), Device::Durability::kOnCompletion);
  if (status.ok()) stored_slot_ = std::move(slot);
  if (timeout.is_pending()) set_status(status);
}

void HostRecordWriter::set_status(Status status) {
  if (std::exchange(status_, std::move(status)).ok() == status_.ok()) return;
  if (status_.ok()) {
    log_info("the host record is writable again");
  } else {
    FEDPOOL_COVER("server.host_record_failed");
    log_warning("cannot keep the host record, so a reboot hides an old disk: {}", get_message(status_));
  }
  sync_ended_.notify_all();
  if (handle_status_change_) handle_status_change_();
}

}  // namespace fedpool::server
