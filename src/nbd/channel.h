#pragma once

#include <memory>
#include <optional>

#include "base/byte_queue.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace fedpool::nbd {

// Lets one coroutine read from a Stream, with a bounded input buffer. A read fails if it needs more input after the
// stream has closed or the deadline has passed.
class Channel final : private StreamHandler {
 public:
  explicit Channel(Scheduler& scheduler) : scheduler_(scheduler), input_changed_(scheduler), progress_(scheduler) {}

  void attach_stream(std::unique_ptr<Stream> stream);
  // Discards buffered input. The caller must replace the stream's handler at once.
  std::unique_ptr<Stream> detach_stream();
  // See Runtime::allow_offload().
  void allow_offload(Runtime& runtime);
  Stream& get_stream() { return *stream_; }

  void set_deadline(TimePoint deadline);
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Unlike is_closed(), also true if unread input precedes the end of the stream.
  [[nodiscard]] bool is_peer_closed() const { return is_closed_ || stream_->is_peer_closed(); }

  ByteQueue& get_input() { return input_; }
  // Waits until get_input() holds `byte_count` bytes.
  Task<bool> fill_input(size_t byte_count);
  // Requires that get_input() holds `byte_count` bytes. The result keeps little other memory alive.
  Buffer take_bytes(size_t byte_count);
  // As fill_input() and take_bytes(), with at most one copy.
  Task<std::optional<Buffer>> read_bytes(size_t byte_count);
  Task<bool> skip_bytes(uint64_t byte_count);

  template <typename Value>
  Task<std::optional<Value>> read_value() {
    if (!co_await fill_input(sizeof(Value))) co_return std::nullopt;
    co_return input_.take_value<Value>();
  }

  template <typename Value>
  void write_value(const Value& value) {
    stream_->write_copy(get_object_bytes(value));
  }

  // Waits until all output is sent. Returns false at the deadline.
  Task<bool> flush_output() { return flush_output_until(deadline_); }
  // `deadline` must outlive the task.
  Task<bool> flush_output_until(const TimePoint& deadline);

  // Notified when the output has drained, the stream has closed or the deadline has changed.
  Condition& get_progress_condition() { return progress_; }

 private:
  void handle_data(Buffer data) override;
  void handle_drain() override { progress_.notify_all(); }
  void handle_close(Status status) override;

  Scheduler& scheduler_;
  ByteQueue input_;
  TimePoint deadline_ = TimePoint::max();
  bool is_paused_ = false;
  bool is_closed_ = false;
  Condition input_changed_;
  Condition progress_;
  std::unique_ptr<Stream> stream_;
};

}  // namespace fedpool::nbd
