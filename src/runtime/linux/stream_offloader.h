#pragma once

#include <vector>

#include "runtime/linux/io_thread.h"
#include "runtime/linux/offload_policy.h"

namespace fedpool {

// Moves the streams that carry payloads to I/O threads while they saturate an event loop. Lighter traffic stays on the
// loop, because a second thread costs each request two wake-ups. Threads start on first use.
class StreamOffloader {
 public:
  StreamOffloader(EventLoop& loop, size_t max_thread_count);

  // As Runtime::allow_offload(). This object must outlive the result.
  std::unique_ptr<Stream> wrap_stream(std::unique_ptr<Stream> stream);

 private:
  class MeteredStream;

  void record_payload(MeteredStream& stream, size_t byte_count);
  // Adds unpublished_bytes_ to the bytes of the process, and starts an interval if they arrived fast enough.
  void publish_bytes();
  void start_interval();
  void finish_interval();
  void move_to_least_loaded_thread(MeteredStream& stream);

  EventLoop& loop_;
  size_t max_thread_count_;
  OffloadPolicy policy_;
  std::vector<std::unique_ptr<IoThread>> threads_;
  std::vector<MeteredStream*> active_streams_;  // They had a payload recently. Empty between the measurements.

  uint64_t unpublished_bytes_ = 0;
  TimePoint publication_time_;
  bool is_measuring_ = false;
  TimePoint measurement_end_time_;
  TimePoint interval_start_time_;
  Duration interval_start_wait_time_{};
  Duration interval_start_cpu_time_{};
  uint64_t interval_start_process_bytes_ = 0;
  Timer interval_timer_;
  BatchedFlush interval_flush_;
};

}  // namespace fedpool
