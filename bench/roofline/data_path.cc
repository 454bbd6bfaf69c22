#include "roofline/data_path.h"

#include <isa-l/crc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstring>
#include <numeric>

#include "base/check.h"
#include "base/random.h"
#include "roofline/link.h"

// libxxhash exports this vectorized form, and Debian installs no header for it.
extern "C" uint64_t XXH3_64bits_dispatch(const void* data, size_t size);  // NOLINT(readability-identifier-naming)

namespace fedpool::roofline {
namespace {

constexpr size_t kDeviceBytes = 512 * kMiB;
constexpr int64_t kIdleTimeoutNs = 1'000'000'000;

// A gateway computes a CRC-32C of each block, and a server a keyed hash too.
uint32_t compute_checksums(const uint8_t* data, size_t byte_count, bool is_server) {
  uint32_t checksum = 0;
  for (size_t offset = 0; offset < byte_count; offset += kBlockBytes) {
    checksum ^= crc32_iscsi(const_cast<uint8_t*>(data + offset), kBlockBytes, ~0U);
    if (is_server) checksum ^= XXH3_64bits_dispatch(data + offset, kBlockBytes);
  }
  return checksum;
}

}  // namespace

int64_t get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }

void run_server(const Options& options, const std::vector<int>& sockets, Counters& counters) {
  struct IndexEntry {
    uint64_t version;
    uint32_t device_block;
    uint32_t checksum;
  };
  std::vector<IndexEntry> index(kDeviceBytes / kBlockBytes);
  const int device = memfd_create("device", 0);
  uint8_t* commit = map_memory(Link::kBufferBytes);
  for (size_t offset = 0; offset < kDeviceBytes; offset += kMiB) {
    FEDPOOL_CHECK(write(device, commit, kMiB) > 0, "cannot fill the device: {}", strerror(errno));
  }
  size_t commit_bytes = 0;
  size_t log_offset = 0;

  LinkSet links(sockets, [&](Link& link, const Frame& frame, const uint8_t* payload) {
    IndexEntry& entry = index[frame.block_index];
    const uint32_t reply_bytes = frame.type == FrameType::kRead ? options.request_bytes : 0;
    uint8_t* data = link.append_frame({frame.type, frame.slot_index, reply_bytes, entry.checksum, entry.version});
    if (frame.type == FrameType::kRead) {
      FEDPOOL_CHECK(pread(device, data, reply_bytes, frame.block_index * kBlockBytes) > 0, "pread failed");
      entry.checksum = compute_checksums(data, reply_bytes, true);
    } else if (frame.type == FrameType::kWrite) {
      entry = {entry.version + 1, static_cast<uint32_t>((log_offset + commit_bytes) / kBlockBytes),
               compute_checksums(payload, frame.payload_bytes, true)};
      std::memcpy(commit + commit_bytes, payload, frame.payload_bytes);
      commit_bytes += frame.payload_bytes;
    }
  });
  counters.is_ready = true;
  for (;; commit_bytes = 0) {
    links.run_iteration(kIdleTimeoutNs);
    if (commit_bytes == 0) continue;
    commit_bytes += kBlockBytes;
    if (log_offset + commit_bytes > kDeviceBytes) log_offset = 0;
    FEDPOOL_CHECK(pwrite(device, commit, commit_bytes, log_offset) > 0, "pwrite failed: {}", strerror(errno));
    log_offset += commit_bytes;
  }
}

void run_gateway(const Options& options, const std::vector<int>& sockets, Counters& counters) {
  struct Request {
    int64_t scheduled_time_ns;
    uint32_t pending_reply_count;
  };
  const size_t request_bytes = options.request_bytes;
  const uint32_t reply_count = options.is_write ? options.copy_count : options.copy_count / 2 + 1;
  std::vector<uint8_t> tenant_memory(options.queue_depth * request_bytes, 1);
  std::vector<uint8_t> private_copy(request_bytes);
  std::vector<Request> requests(options.queue_depth);
  std::vector<uint32_t> free_slot_indices(options.queue_depth);
  std::iota(free_slot_indices.begin(), free_slot_indices.end(), 0);
  Random random(getpid());
  uint64_t request_count = 0;
  uint64_t latency_ns = 0;

  LinkSet links(sockets, [&](Link& /*link*/, const Frame& frame, const uint8_t* payload) {
    compute_checksums(payload, frame.payload_bytes, false);
    std::memcpy(&tenant_memory[frame.slot_index * request_bytes], payload, frame.payload_bytes);
    Request& request = requests[frame.slot_index];
    if (--request.pending_reply_count > 0) return;
    ++request_count;
    latency_ns += get_time_ns() - request.scheduled_time_ns;
    free_slot_indices.push_back(frame.slot_index);
  });
  const auto send_request = [&](uint32_t slot_index) {
    Frame frame{.slot_index = slot_index, .block_index = random() % ((kDeviceBytes - request_bytes) / kBlockBytes)};
    if (options.is_write) {
      // A tenant may change its buffer in flight, so the checksum is that of a copy.
      std::memcpy(private_copy.data(), &tenant_memory[slot_index * request_bytes], request_bytes);
      frame.type = FrameType::kWrite;
      frame.payload_bytes = request_bytes;
      frame.checksum = compute_checksums(private_copy.data(), request_bytes, false);
    }
    const size_t first_server_index = random() % sockets.size();
    for (size_t index = 0; index < reply_count; ++index) {
      uint8_t* payload = links.get_link(first_server_index + index).append_frame(frame);
      std::memcpy(payload, private_copy.data(), frame.payload_bytes);
      if (!options.is_write) frame.type = FrameType::kProbe;
    }
  };

  const bool is_open_loop = options.request_rate > 0;
  counters.is_ready = true;
  for (int64_t arrival_time_ns = get_time_ns();;) {
    const int64_t now_ns = get_time_ns();
    for (; !free_slot_indices.empty() && arrival_time_ns <= now_ns; free_slot_indices.pop_back()) {
      requests[free_slot_indices.back()] = {is_open_loop ? arrival_time_ns : now_ns, reply_count};
      send_request(free_slot_indices.back());
      if (is_open_loop) arrival_time_ns += std::exponential_distribution(options.request_rate)(random) * 1e9;
    }
    links.run_iteration(free_slot_indices.empty() ? kIdleTimeoutNs : arrival_time_ns - now_ns);
    counters.request_count.store(request_count, std::memory_order_relaxed);
    counters.latency_ns.store(latency_ns, std::memory_order_relaxed);
  }
}

}  // namespace fedpool::roofline
