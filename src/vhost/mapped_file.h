#pragma once

#include <memory>

#include "base/intrusive_list.h"
#include "base/status.h"
#include "vhost/guest_memory.h"
#include "vhost/protocol.h"

namespace fedpool::vhost {

// A shared mapping of a front end's file. Create, use and destroy it on one thread.
//
// The front end may truncate the file, or its huge pages may run out. An access then raises SIGBUS, whose handler maps
// a private page at that address and calls GuestMemory::mark_damaged().
class MappedFile : public ListHook {
 public:
  // `memory` must outlive the result.
  static Result<std::unique_ptr<MappedFile>> create(int descriptor, FileRange range, GuestMemory& memory);

  MappedFile(std::span<uint8_t> mapping, std::span<uint8_t> bytes, size_t page_bytes, GuestMemory& memory);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  [[nodiscard]] std::span<uint8_t> get_bytes() const { return bytes_; }
  // For the signal handler. Returns false if `address` is outside the mapping.
  bool replace_page(const void* address);

 private:
  std::span<uint8_t> mapping_;
  std::span<uint8_t> bytes_;
  size_t page_bytes_;
  GuestMemory& memory_;
};

}  // namespace fedpool::vhost
