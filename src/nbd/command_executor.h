#pragma once

#include "base/throttle.h"
#include "nbd/first_extent_finder.h"
#include "nbd/negotiation.h"

namespace fedpool::nbd {

// Validates the requests of one connection, runs them on its volume and writes their replies.
class CommandExecutor {
 public:
  CommandExecutor(Scheduler& scheduler, Channel& channel, Attachment attachment, const client::RequestOrigin& origin)
      : scheduler_(scheduler), channel_(channel), attachment_(std::move(attachment)), origin_(origin) {}

  [[nodiscard]] ErrorCode validate_request(const Request& request) const;
  // `request` must be valid. Returns false, without a reply, if its outcome is unknown and the connection must close.
  Task<bool> execute_request(const Request& request, Buffer payload);
  // Sends a reply without data.
  void send_completion(const Request& request, ErrorCode error);

 private:
  [[nodiscard]] std::optional<uint16_t> get_permitted_flags(uint16_t command) const;
  void send_chunk_header(const Request& request, ChunkType type, size_t length);
  void send_data(const Request& request, client::BufferList data);
  void send_extents(const Request& request, std::span<const client::AllocationExtent> extents);
  void log_failure(const Request& request, const Status& status);

  Scheduler& scheduler_;
  Channel& channel_;
  Attachment attachment_;
  const client::RequestOrigin& origin_;
  FirstExtentFinder first_extent_finder_{*attachment_.volume};
  Throttle failure_log_{10s};
};

// Returns an upper bound of the memory that the payload, state or reply of a valid request occupies.
uint64_t get_buffer_bytes(const Request& request);

}  // namespace fedpool::nbd
