#include "nbd/command_executor.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"

namespace fedpool::nbd {
namespace {

constexpr size_t kMaxExtentCount = 16384;
// Zeroing has no payload, but keeps the state of a write for each shard that it covers.
constexpr uint64_t kZeroingBytesPerMiB = 4 * kKiB;
constexpr uint64_t kMaxZeroingBytes = 512 * kKiB;
// A block status request may collect one extent per block.
constexpr uint64_t kStatusBytesPerBlock = 32;
// The magic, and the highest byte of the error or the flags.
constexpr size_t kConstantReplyBytes = 5;

}  // namespace

uint64_t get_buffer_bytes(const Request& request) {
  if (request.command == kCommandRead || request.command == kCommandWrite) return request.length;
  if (request.command == kCommandTrim || request.command == kCommandWriteZeroes) {
    return std::min(request.length / kMiB * kZeroingBytesPerMiB, kMaxZeroingBytes);
  }
  if (request.command != kCommandBlockStatus) return 0;
  return std::max(request.length / kBlockBytes * kStatusBytesPerBlock, kMaxExtentCount * sizeof(ExtentDescriptor));
}

uint64_t get_max_status_length(uint64_t memory_bytes) { return memory_bytes / kStatusBytesPerBlock * kBlockBytes; }

uint64_t get_part_length(const Request& request, uint64_t offset, uint64_t part_bytes) {
  return std::min(round_up(offset + 1, part_bytes), request.offset + request.length) - offset;
}

CommandExecutor::CommandExecutor(Scheduler& scheduler, Channel& channel, Attachment attachment,
                                 const client::RequestOrigin& origin)
    : scheduler_(scheduler), channel_(channel), attachment_(std::move(attachment)), origin_(origin) {
  for (const uint64_t base_id : attachment_.base_snapshot_ids)
    change_listers_.emplace_back(attachment_.get_snapshot(), base_id);
}

std::optional<uint16_t> CommandExecutor::get_permitted_flags(uint16_t command) const {
  switch (command) {
    case kCommandRead:
      return kFlagFua | (attachment_.has_structured_replies ? kFlagDontFragment : 0);
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return kFlagFua;
    case kCommandWriteZeroes:
      // Zeroing is a metadata update, and the pool's grants keep the space provisioned.
      return kFlagFua | kFlagNoHole | kFlagFastZero;
    case kCommandBlockStatus:
      if (attachment_.has_allocation_context || !change_listers_.empty()) return kFlagFua | kFlagOneExtent;
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

ErrorCode CommandExecutor::validate_request(const Request& request) const {
  const uint16_t command = request.command;
  const std::optional<uint16_t> permitted_flags = get_permitted_flags(command);
  if (!permitted_flags || (request.flags & ~*permitted_flags) != 0) return kErrorInvalid;
  if (command == kCommandFlush) return kSuccess;
  if (attachment_.name.is_snapshot() && command != kCommandRead && command != kCommandBlockStatus)
    return kErrorPermission;
  if (request.offset > attachment_.size_bytes || request.length > attachment_.size_bytes - request.offset) {
    return command == kCommandWrite || command == kCommandWriteZeroes ? kErrorNoSpace : kErrorInvalid;
  }
  if (get_buffer_bytes(request) > kMaxPayloadBytes) {
    return command == kCommandRead && attachment_.has_structured_replies ? kErrorOverflow : kErrorInvalid;
  }
  return command == kCommandBlockStatus && request.length == 0 ? kErrorInvalid : kSuccess;
}

Task<bool> CommandExecutor::execute_request(const Request& request, Buffer payload) {
  client::Volume& volume = *attachment_.volume;
  Status status;
  if (request.command == kCommandFlush || request.length == 0) {
    // Every acknowledged write is already durable.
  } else if (request.command == kCommandRead) {
    Result<client::BufferList> data = co_await volume.read_buffers(request.offset, request.length);
    if (data.ok()) {
      send_data_header(request);
      send_data(*std::move(data));
      co_return true;
    }
    status = data.status();
  } else if (request.command == kCommandWrite) {
    status = co_await volume.write(request.offset, std::move(payload), origin_);
  } else if (request.command == kCommandBlockStatus) {
    status = co_await send_block_status(request);
    if (status.ok()) co_return true;
  } else {
    status = co_await volume.write_zeroes(request.offset, request.length, origin_);
  }
  co_return finish_request(request, status);
}

Task<Result<client::BufferList>> CommandExecutor::read_part(const Request& read, uint64_t offset, uint64_t length) {
  return offset == read.offset ? get_volume().read_buffers(offset, length)
                               : get_volume().read_later_part(offset, length);
}

Task<bool> CommandExecutor::execute_read_in_parts(const Request& read, uint64_t part_bytes) {
  const TimePoint no_deadline = TimePoint::max();
  for (uint64_t offset = read.offset; offset < read.offset + read.length;) {
    const uint64_t length = get_part_length(read, offset, part_bytes);
    Result<client::BufferList> data = co_await read_part(read, offset, length);
    if (offset == read.offset) {
      if (!data.ok()) co_return finish_request(read, data.status());
      send_data_header(read);
    } else if (!data.ok()) {
      log_failure(read, data.status());
      co_return false;
    } else {
      attachment_.volume->join_request_part(/*is_write=*/false);
    }
    send_data(*std::move(data));
    co_await channel_.flush_output_until(no_deadline);
    offset += length;
  }
  co_return true;
}

bool CommandExecutor::can_split(const Request& request) const {
  return request.command == kCommandWrite || (request.command == kCommandRead && attachment_.has_structured_replies &&
                                              (request.flags & kFlagDontFragment) == 0);
}

Task<bool> CommandExecutor::execute_part(SplitRequest& whole, uint64_t offset, uint64_t length, Buffer payload) {
  Status status = whole.status;
  if (status.ok() && whole.request.command == kCommandWrite) {
    Task<Status> write = offset == whole.request.offset
                             ? attachment_.volume->write(offset, std::move(payload), origin_)
                             : attachment_.volume->write_later_part(offset, std::move(payload), origin_);
    status = co_await write;
  } else if (status.ok()) {
    Result<client::BufferList> data = co_await read_part(whole.request, offset, length);
    status = data.status();
    if (data.ok()) {
      channel_.write_value(ChunkHeader{.flags = 0,
                                       .type = kChunkData,
                                       .cookie = whole.request.cookie,
                                       .length = static_cast<uint32_t>(sizeof(Big64) + length)});
      channel_.write_value(Big64(offset));
      send_data(*std::move(data));
    }
  }
  if (status.ok() && offset != whole.request.offset)
    attachment_.volume->join_request_part(whole.request.command == kCommandWrite);
  if (absl::IsAborted(status)) co_return finish_request(whole.request, status);
  if (!status.ok()) failure_time_ = scheduler_.get_time();
  whole.status.Update(status);
  whole.unfinished_bytes -= length;
  co_return whole.unfinished_bytes > 0 || finish_request(whole.request, whole.status);
}

bool CommandExecutor::finish_request(const Request& request, const Status& status) {
  if (!status.ok()) {
    failure_time_ = scheduler_.get_time();
    log_failure(request, status);
  }
  if (absl::IsAborted(status)) return false;
  if (absl::IsPermissionDenied(status)) {
    send_completion(request, kErrorPermission, get_message(status));
    return true;
  }
  send_completion(request, status.ok() ? kSuccess : absl::IsResourceExhausted(status) ? kErrorNoSpace : kErrorIo);
  return true;
}

void CommandExecutor::send_completion(const Request& request, ErrorCode error, std::string_view message) {
  const bool returns_data = request.command == kCommandRead || request.command == kCommandBlockStatus;
  if (!std::exchange(requires_chunk_, false) &&
      !((returns_data || !message.empty()) && attachment_.has_structured_replies)) {
    channel_.write_value(SimpleReply{.error = error, .cookie = request.cookie});
  } else if (error == kSuccess) {
    send_chunk_header(request, kChunkNone, 0);
  } else {
    send_chunk_header(request, kChunkError, sizeof(ErrorChunk) + message.size());
    channel_.write_value(ErrorChunk{.error = error, .message_length = static_cast<uint16_t>(message.size())});
    if (!message.empty()) channel_.get_stream().write(Buffer::copy_from(to_bytes(message)));
  }
}

bool CommandExecutor::send_probe() {
  static const SimpleReply kSimpleReply;
  static const ChunkHeader kChunkHeader;
  requires_chunk_ = attachment_.has_structured_replies;
  const ByteSpan reply = requires_chunk_ ? get_object_bytes(kChunkHeader) : get_object_bytes(kSimpleReply);
  return channel_.get_stream().send_probe(reply.first(kConstantReplyBytes));
}

void CommandExecutor::send_chunk_header(const Request& request, ChunkType type, size_t length) {
  channel_.write_value(ChunkHeader{.type = type, .cookie = request.cookie, .length = static_cast<uint32_t>(length)});
}

void CommandExecutor::send_data_header(const Request& request) {
  if (attachment_.has_structured_replies) {
    send_chunk_header(request, kChunkData, sizeof(request.offset) + request.length);
    channel_.write_value(request.offset);
  } else {
    channel_.write_value(SimpleReply{.cookie = request.cookie});
  }
}

void CommandExecutor::send_data(client::BufferList data) {
  for (Buffer& buffer : data) channel_.get_stream().write(std::move(buffer));
}

Task<Result<std::vector<ExtentDescriptor>>> CommandExecutor::list_allocation(const Request& request, size_t max_count) {
  std::vector<ExtentDescriptor> descriptors;
  const auto add_extent = [&](const client::AllocationExtent& extent) {
    descriptors.push_back(
        {.length = static_cast<uint32_t>(extent.length), .flags = extent.is_zero ? kExtentHoleAndZero : 0});
  };
  if (max_count == 1) {
    const auto extent = co_await first_extent_finder_.find_first_extent(request.offset, request.length);
    if (!extent.ok()) co_return extent.status();
    add_extent(*extent);
  } else {
    const auto extents = co_await attachment_.volume->get_allocation(request.offset, request.length);
    if (!extents.ok()) co_return extents.status();
    std::ranges::for_each(*extents | std::views::take(max_count), add_extent);
  }
  co_return descriptors;
}

Task<Status> CommandExecutor::send_block_status(const Request& request) {
  const uint32_t first_id = attachment_.has_allocation_context ? kAllocationContextId : kFirstDirtyContextId;
  const uint32_t end_id = kFirstDirtyContextId + change_listers_.size();
  const size_t max_count = (request.flags & kFlagOneExtent) != 0 ? 1 : kMaxExtentCount / (end_id - first_id);
  std::vector<std::vector<ExtentDescriptor>> lists;
  for (uint32_t context_id = first_id; context_id < end_id; ++context_id) {
    Task<Result<std::vector<ExtentDescriptor>>> query =
        context_id == kAllocationContextId ? list_allocation(request, max_count)
                                           : change_listers_[context_id - kFirstDirtyContextId].list_changes(
                                                 request.offset, request.length, max_count);
    Result<std::vector<ExtentDescriptor>> descriptors = co_await query;
    if (!descriptors.ok()) co_return descriptors.status();
    lists.push_back(*std::move(descriptors));
  }
  for (uint32_t context_id = first_id; context_id < end_id; ++context_id) {
    const std::vector<ExtentDescriptor>& descriptors = lists[context_id - first_id];
    channel_.write_value(
        ChunkHeader{.flags = context_id + 1 == end_id ? kChunkDone : uint16_t{0},
                    .type = kChunkBlockStatus,
                    .cookie = request.cookie,
                    .length = static_cast<uint32_t>(sizeof(Big32) + descriptors.size() * sizeof(ExtentDescriptor))});
    channel_.write_value(Big32(context_id));
    for (const ExtentDescriptor& descriptor : descriptors) channel_.write_value(descriptor);
  }
  co_return absl::OkStatus();
}

void CommandExecutor::log_failure(const Request& request, const Status& status) {
  if (!failure_log_.try_acquire(scheduler_.get_time())) return;
  log_warning("NBD request failed: export={} command={} offset={} length={}: {}", attachment_.name.to_string(),
              request.command.value(), request.offset.value(), request.length.value(), get_message(status));
}

}  // namespace fedpool::nbd
