#include "runtime/linux/stream_offloader.h"

#include <algorithm>
#include <atomic>

#include "base/test_hooks.h"
#include "runtime/linux/movable_stream.h"

namespace fedpool {
namespace {

// Each this many bytes, a loop reads the clock and updates the counter that it shares with the others.
constexpr size_t kPublishedBytes = 256 * kKiB;
// A payload is counted at one instant, so one whose transfer takes several intervals would distort the rate.
constexpr size_t kMaxCountedPayloadBytes = kMiB;
constexpr Duration kMeasurementInterval = 20ms;
// A stream moves back this long after its last payload.
constexpr Duration kMoveBackDelay = 400ms;
// The measurement ends this long after the last high rate, so that sparse traffic runs no timer.
constexpr Duration kMeasurementTimeout = 400ms;

std::atomic<uint64_t> process_payload_bytes = 0;

}  // namespace

class StreamOffloader::MeteredStream final : public MovableStream {
 public:
  MeteredStream(StreamOffloader& offloader, std::unique_ptr<Stream> stream)
      : MovableStream(offloader.loop_, std::move(stream)), offloader_(offloader) {}
  ~MeteredStream() override {
    if (last_payload_time) std::erase(offloader_.active_streams_, this);
  }

  void write(Buffer data) override {
    offloader_.record_payload(*this, data.size());
    MovableStream::write(std::move(data));
  }
  void record_received_payload(size_t byte_count) override { offloader_.record_payload(*this, byte_count); }

  uint64_t interval_bytes = 0;
  std::optional<TimePoint> last_payload_time;  // Set while the stream is in active_streams_.

 private:
  StreamOffloader& offloader_;
};

StreamOffloader::StreamOffloader(EventLoop& loop, size_t max_thread_count)
    : loop_(loop),
      max_thread_count_(max_thread_count),
      interval_timer_(loop, [this] { interval_flush_.schedule(); }),
      // A stream can move only when it has sent its output.
      interval_flush_(loop, BatchedFlush::Phase::kLast, [this] { finish_interval(); }) {}

std::unique_ptr<Stream> StreamOffloader::wrap_stream(std::unique_ptr<Stream> stream) {
  if (max_thread_count_ == 0 || stream->get_descriptor() < 0) return stream;
  return std::make_unique<MeteredStream>(*this, std::move(stream));
}

void StreamOffloader::record_payload(MeteredStream& stream, size_t byte_count) {
  if (byte_count == 0) return;
  byte_count = std::min(byte_count, kMaxCountedPayloadBytes);
  unpublished_bytes_ += byte_count;
  if (unpublished_bytes_ >= kPublishedBytes || FEDPOOL_TEST_SWITCH("random_offload")) publish_bytes();
  if (!is_measuring_) return;
  if (!std::exchange(stream.last_payload_time, interval_start_time_)) active_streams_.push_back(&stream);
  stream.interval_bytes += byte_count;
}

void StreamOffloader::publish_bytes() {
  const uint64_t byte_count = std::exchange(unpublished_bytes_, 0);
  process_payload_bytes += byte_count;
  const TimePoint now = loop_.get_time();
  const Duration duration = now - std::exchange(publication_time_, now);
  if (!OffloadPolicy::is_saturating_rate(byte_count, duration) && !FEDPOOL_TEST_SWITCH("random_offload")) return;
  measurement_end_time_ = now + kMeasurementTimeout;
  if (!std::exchange(is_measuring_, true)) start_interval();
}

void StreamOffloader::start_interval() {
  interval_start_time_ = loop_.get_time();
  interval_start_wait_time_ = loop_.get_total_wait_time();
  interval_start_cpu_time_ = read_thread_cpu_time();
  interval_start_process_bytes_ = process_payload_bytes;
  interval_timer_.start_after(kMeasurementInterval);
}

void StreamOffloader::finish_interval() {
  uint64_t byte_count = 0;
  for (const MeteredStream* stream : active_streams_) byte_count += stream->interval_bytes;
  const TimePoint now = loop_.get_time();
  const Duration duration = now - interval_start_time_;
  const Duration wait_time = std::max(loop_.get_total_wait_time() - interval_start_wait_time_,
                                      duration - (read_thread_cpu_time() - interval_start_cpu_time_));
  policy_.record_interval(
      {now, duration, wait_time, byte_count, process_payload_bytes - interval_start_process_bytes_});
  is_measuring_ = now < measurement_end_time_;
  if (!is_measuring_) policy_ = {};
  const bool should_offload =
      FEDPOOL_TEST_SWITCH("random_offload") ? loop_.get_random().draw_bool(0.7) : getenv("FORCE") ? is_measuring_ : policy_.should_offload();
  loop_.get_polling_policy().set_pipelined(should_offload && is_measuring_);
  std::ranges::sort(active_streams_, std::greater(), &MeteredStream::interval_bytes);
  for (MeteredStream* stream : active_streams_) {
    if (!is_measuring_ || stream->last_payload_time < interval_start_time_ - kMoveBackDelay)
      stream->last_payload_time.reset();
    if (!should_offload || !stream->last_payload_time) {
      stream->move_back();
    } else if (stream->get_channel() == nullptr && stream->interval_bytes > 0) {
      move_to_least_loaded_thread(*stream);
    }
  }
  for (MeteredStream* stream : active_streams_) stream->interval_bytes = 0;
  std::erase_if(active_streams_, [](const MeteredStream* stream) { return !stream->last_payload_time; });
  if (is_measuring_) start_interval();
}

void StreamOffloader::move_to_least_loaded_thread(MeteredStream& stream) {
  const auto sum_interval_bytes = [&](const std::unique_ptr<IoThread>& thread) {
    uint64_t byte_count = 0;
    for (const MeteredStream* other : active_streams_) {
      if (other->get_channel() == &thread->get_channel()) byte_count += other->interval_bytes;
    }
    return byte_count;
  };
  if (threads_.size() < max_thread_count_ && std::ranges::all_of(threads_, sum_interval_bytes)) {
    if (std::unique_ptr<IoThread> thread = IoThread::start(loop_)) threads_.push_back(std::move(thread));
  }
  if (threads_.empty()) return;
  stream.move_to_thread((*std::ranges::min_element(threads_, {}, sum_interval_bytes))->get_channel());
}

}  // namespace fedpool
