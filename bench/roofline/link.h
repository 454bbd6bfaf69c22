#pragma once

#define LINUX  // intel-ipsec-mb.h selects its declarations by these two macros.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

namespace fedpool::roofline {

enum class FrameType : uint32_t { kRead, kWrite, kProbe };

// The header of a request or reply, with the size of fedpool's.
struct Frame {
  FrameType type = FrameType::kRead;
  uint32_t slot_index = 0;
  uint32_t payload_bytes = 0;
  uint32_t checksum = 0;
  uint64_t block_index = 0;
  uint64_t padding[5] = {};
};

// Returns zeroed memory that occupies no pages until it is written. It is never freed.
uint8_t* map_memory(size_t byte_count);

// Frames over a blocking TCP socket, in AES-128-GCM records of up to 16 KiB. The key is fixed and not secret.
class Link {
 public:
  using FrameHandler = std::function<void(Link& link, const Frame& frame, const uint8_t* payload)>;

  // The frames that are queued or unread at one time must fit into this size.
  static constexpr size_t kBufferBytes = 256 << 20;

  explicit Link(int socket);

  // Returns the address to which the caller must write frame.payload_bytes.
  uint8_t* append_frame(const Frame& frame);
  void send_frames();
  void receive_frames(const FrameHandler& handle_frame);

 private:
  void decrypt_records();

  int socket_;
  IMB_MGR* cipher_;
  gcm_key_data key_{};
  gcm_context_data context_{};
  uint64_t sent_record_count_ = 0;
  uint64_t received_record_count_ = 0;
  uint8_t* output_ = map_memory(kBufferBytes);
  uint8_t* encrypted_output_ = map_memory(kBufferBytes);
  uint8_t* encrypted_input_ = map_memory(kBufferBytes);
  uint8_t* input_ = map_memory(kBufferBytes);
  size_t output_bytes_ = 0;
  size_t encrypted_input_bytes_ = 0;
  size_t input_bytes_ = 0;
};

// The links of one process, and its event loop.
class LinkSet {
 public:
  LinkSet(const std::vector<int>& sockets, Link::FrameHandler handle_frame);

  Link& get_link(size_t index) { return links_[index % links_.size()]; }
  // Sends all queued frames, and then handles those that arrive first within `timeout_ns`.
  void run_iteration(int64_t timeout_ns);

 private:
  int epoll_;
  std::deque<Link> links_;
  Link::FrameHandler handle_frame_;
};

}  // namespace fedpool::roofline
