#pragma once

#include <linux/aio_abi.h>

#include "base/file_descriptor.h"

namespace fedpool::vhost {

// Signals the eventfds of front ends. A write() could block for good, because the front end shares the file's flags and
// can fill its counter. The completion of an asynchronous read signals an eventfd too, and never blocks.
class EventSignaler {
 public:
  EventSignaler();
  EventSignaler(const EventSignaler&) = delete;
  EventSignaler& operator=(const EventSignaler&) = delete;
  ~EventSignaler();

  // Does nothing if `event` is not open. Falls back to write() if the kernel refuses asynchronous I/O.
  void signal_event(const FileDescriptor& event);

 private:
  FileDescriptor empty_file_;
  aio_context_t context_ = 0;
  long pending_count_ = 0;  // Of the completions that have not been collected.
};

}  // namespace fedpool::vhost
