#include "nbd/channel.h"

namespace fedpool::nbd {
namespace {

constexpr size_t kMaxBufferedBytes = 512 * kKiB;
// A smaller slice is copied before it waits, because it keeps a whole receive buffer of 256 KiB alive.
constexpr size_t kMinRetainedSliceBytes = 128 * kKiB;
constexpr size_t kMinQueuedSliceBytes = 32 * kKiB;
// A stream reports no drain after its end, although a peer that closed only its sending side still reads.
constexpr Duration kDrainPollInterval = 1ms;

}  // namespace

void Channel::attach_stream(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  is_paused_ = false;
  stream_->set_handler(*this);
}

std::unique_ptr<Stream> Channel::detach_stream() {
  input_.clear();
  return std::move(stream_);
}

void Channel::allow_offload(Runtime& runtime) {
  stream_ = runtime.allow_offload(std::move(stream_));
  stream_->set_handler(*this);
  if (is_paused_) stream_->set_reading(false);
}

void Channel::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  progress_.notify_all();
  input_changed_.notify_all();
}

Task<bool> Channel::fill_input(size_t byte_count) {
  while (input_.size() < byte_count) {
    if (is_closed_) co_return false;
    if (std::exchange(is_paused_, false)) stream_->set_reading(true);
    if (!co_await input_changed_.wait_until(deadline_)) co_return false;
  }
  co_return true;
}

Buffer Channel::take_bytes(size_t byte_count) {
  if (byte_count == 0 || byte_count >= kMinRetainedSliceBytes) return input_.take_bytes(byte_count);
  // The extra byte avoids the padding of a buffer for direct I/O.
  Buffer result = Buffer::allocate(byte_count + 1).get_slice(0, byte_count);
  input_.peek_bytes({result.data(), byte_count});
  input_.drop_bytes(byte_count);
  return result;
}

Task<std::optional<Buffer>> Channel::read_bytes(size_t byte_count) {
  if (byte_count > 0 && input_.empty() && !co_await fill_input(1)) co_return std::nullopt;
  if (input_.size() >= byte_count) co_return take_bytes(byte_count);
  // Gathering each part on arrival lets the stream reuse one receive buffer, which stays in the processor's cache.
  Buffer result = Buffer::allocate(byte_count);
  for (size_t offset = 0; offset < byte_count;) {
    if (!co_await fill_input(1)) co_return std::nullopt;
    const size_t part_bytes = std::min(input_.size(), byte_count - offset);
    input_.peek_bytes({result.data() + offset, part_bytes});
    input_.drop_bytes(part_bytes);
    offset += part_bytes;
  }
  co_return result;
}

Task<bool> Channel::skip_bytes(uint64_t byte_count) {
  while (byte_count > 0) {
    if (!co_await fill_input(1)) co_return false;
    const size_t part_bytes = std::min(input_.size(), byte_count);
    input_.drop_bytes(part_bytes);
    byte_count -= part_bytes;
  }
  co_return true;
}

Task<bool> Channel::flush_output_until(const TimePoint& deadline) {
  while (stream_->get_pending_write_bytes() > 0) {
    const TimePoint now = scheduler_.get_time();
    if (now >= deadline) co_return false;
    co_await progress_.wait_until(is_closed_ ? now + kDrainPollInterval : deadline);
  }
  co_return true;
}

void Channel::handle_data(Buffer data) {
  if (!input_.empty() && data.size() < kMinQueuedSliceBytes) {
    input_.push_copy(data);
  } else {
    input_.push(std::move(data));
  }
  if (input_.size() >= kMaxBufferedBytes && !std::exchange(is_paused_, true)) stream_->set_reading(false);
  input_changed_.notify_all();
}

void Channel::handle_close(Status /*status*/) {
  // The input stays valid after a reset, which a client causes by closing with unread replies, also after DISC.
  is_closed_ = true;
  progress_.notify_all();
  input_changed_.notify_all();
}

}  // namespace fedpool::nbd
