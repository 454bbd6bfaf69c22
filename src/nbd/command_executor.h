#pragma once

#include "base/throttle.h"
#include "nbd/change_lister.h"
#include "nbd/first_extent_finder.h"
#include "nbd/negotiation.h"

namespace fedpool::nbd {

struct SplitRequest {
  Request request;
  uint64_t unfinished_bytes = request.length;
  Status status;
};

// Validates the requests of one connection, runs them on its volume and writes their replies.
class CommandExecutor {
 public:
  CommandExecutor(Scheduler& scheduler, Channel& channel, Attachment attachment, const client::RequestOrigin& origin);

  client::Volume& get_volume() { return *attachment_.volume; }
  [[nodiscard]] ErrorCode validate_request(const Request& request) const;
  // `request` must be valid. Returns false, without a reply, if its outcome is unknown and the connection must close.
  Task<bool> execute_request(const Request& request, Buffer payload);
  // Runs `read` with at most `part_bytes` in memory. No other reply may be sent meanwhile. Returns as
  // execute_request(); a failure after the first part closes the connection, because the reply has begun.
  Task<bool> execute_read_in_parts(const Request& read, uint64_t part_bytes);
  // Whether the parts of `request` can run independently: true for a write, and for a read whose reply has chunks.
  [[nodiscard]] bool can_split(const Request& request) const;
  // The last part to finish completes the reply. Returns as execute_request().
  Task<bool> execute_part(SplitRequest& whole, uint64_t offset, uint64_t length, Buffer payload);
  // When a request or a part last failed.
  [[nodiscard]] TimePoint get_failure_time() const { return failure_time_; }
  // Sends a reply without data. Only a structured reply has the `message`.
  void send_completion(const Request& request, ErrorCode error, std::string_view message = {});
  // Calls Stream::send_probe() with the bytes that all replies start with. No reply may be partly written.
  bool send_probe();

 private:
  [[nodiscard]] std::optional<uint16_t> get_permitted_flags(uint16_t command) const;
  Task<Result<client::BufferList>> read_part(const Request& read, uint64_t offset, uint64_t length);
  void send_chunk_header(const Request& request, ChunkType type, size_t length);
  bool finish_request(const Request& request, const Status& status);
  void send_data_header(const Request& request);
  void send_data(client::BufferList data);
  // Describes a nonempty prefix of the request's range with at most `max_count` extents.
  Task<Result<std::vector<ExtentDescriptor>>> list_allocation(const Request& request, size_t max_count);
  // Sends the reply only if it succeeds.
  Task<Status> send_block_status(const Request& request);
  void log_failure(const Request& request, const Status& status);

  Scheduler& scheduler_;
  Channel& channel_;
  Attachment attachment_;
  const client::RequestOrigin& origin_;
  bool requires_chunk_ = false;  // A probe may have begun the next reply as a structured one.
  FirstExtentFinder first_extent_finder_{*attachment_.volume};
  std::vector<ChangeLister> change_listers_;  // One per Attachment::base_snapshot_ids.
  TimePoint failure_time_ = TimePoint::min();
  Throttle failure_log_{10s};
};

// Returns an upper bound of the memory that the payload, state or reply of a valid request occupies.
uint64_t get_buffer_bytes(const Request& request);
// Returns the length up to which a block status request needs at most about `memory_bytes`.
uint64_t get_max_status_length(uint64_t memory_bytes);
// Returns the length of the part of `request` from `offset` to the next multiple of `part_bytes`.
uint64_t get_part_length(const Request& request, uint64_t offset, uint64_t part_bytes);

}  // namespace fedpool::nbd
