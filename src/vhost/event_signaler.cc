#include "vhost/event_signaler.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>

#include "base/log.h"

namespace fedpool::vhost {
namespace {

constexpr long kMaxPendingCount = 64;

}  // namespace

EventSignaler::EventSignaler() : empty_file_(memfd_create("fedpool-empty", MFD_CLOEXEC)) {
  if (syscall(SYS_io_setup, kMaxPendingCount, &context_) != 0)
    log_warning("without io_setup, a faulty vhost-user front end can block this thread: {}", std::strerror(errno));
}

EventSignaler::~EventSignaler() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

void EventSignaler::signal_event(const FileDescriptor& event) {
  if (!event.is_open()) return;
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PREAD;
  request.aio_fildes = empty_file_.get();
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = event.get();
  iocb* requests = &request;
  if (syscall(SYS_io_submit, context_, 1, &requests) != 1) {
    eventfd_write(event.get(), 1);
  } else if (++pending_count_ == kMaxPendingCount) {
    std::array<io_event, kMaxPendingCount> completions{};
    syscall(SYS_io_getevents, context_, 0, kMaxPendingCount, completions.data(), nullptr);
    pending_count_ = 0;
  }
}

}  // namespace fedpool::vhost
