#include "roofline/link.h"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"

namespace fedpool::roofline {
namespace {

// A record is its content's length, which is authenticated too, the encrypted content and a tag.
using RecordLength = uint32_t;
constexpr size_t kTagBytes = 16;
constexpr size_t kRecordOverheadBytes = sizeof(RecordLength) + kTagBytes;
constexpr size_t kMaxContentBytes = 16 << 10;
// These keep the bytes of one system call in the processor's cache.
constexpr size_t kSendBytes = 128 << 10;
constexpr size_t kReceiveBytes = 256 << 10;

std::array<uint8_t, 16> make_nonce(uint64_t record_number) {
  std::array<uint8_t, 16> nonce{};
  std::memcpy(nonce.data(), &record_number, sizeof(record_number));
  return nonce;
}

}  // namespace

uint8_t* map_memory(size_t byte_count) {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  FEDPOOL_CHECK(address != MAP_FAILED, "cannot map byte_count={}: {}", byte_count, strerror(errno));
  return static_cast<uint8_t*>(address);
}

Link::Link(int socket) : socket_(socket), cipher_(alloc_mb_mgr(0)) {
  const std::array<uint8_t, 16> key{1};
  init_mb_mgr_auto(cipher_, nullptr);
  IMB_AES128_GCM_PRE(cipher_, key.data(), &key_);
}

uint8_t* Link::append_frame(const Frame& frame) {
  auto* payload = static_cast<uint8_t*>(mempcpy(output_ + output_bytes_, &frame, sizeof(frame)));
  output_bytes_ += sizeof(frame) + frame.payload_bytes;
  return payload;
}

void Link::send_frames() {
  for (size_t offset = 0; offset < output_bytes_;) {
    size_t encrypted_bytes = 0;
    while (offset < output_bytes_ && encrypted_bytes < kSendBytes) {
      const RecordLength length = std::min(output_bytes_ - offset, kMaxContentBytes);
      uint8_t* record = encrypted_output_ + encrypted_bytes;
      auto* content = static_cast<uint8_t*>(mempcpy(record, &length, sizeof(length)));
      IMB_AES128_GCM_ENC(cipher_, &key_, &context_, content, output_ + offset, length,
                         make_nonce(sent_record_count_++).data(), record, sizeof(length), content + length, kTagBytes);
      offset += length;
      encrypted_bytes += length + kRecordOverheadBytes;
    }
    FEDPOOL_CHECK(send(socket_, encrypted_output_, encrypted_bytes, 0) == static_cast<ssize_t>(encrypted_bytes),
                  "send failed: {}", strerror(errno));
  }
  output_bytes_ = 0;
}

void Link::decrypt_records() {
  size_t offset = 0;
  for (RecordLength length = 0; encrypted_input_bytes_ - offset >= sizeof(length);
       offset += length + kRecordOverheadBytes) {
    const uint8_t* record = encrypted_input_ + offset;
    std::memcpy(&length, record, sizeof(length));
    if (encrypted_input_bytes_ - offset < length + kRecordOverheadBytes) break;
    const uint8_t* content = record + sizeof(length);
    std::array<uint8_t, kTagBytes> tag{};
    IMB_AES128_GCM_DEC(cipher_, &key_, &context_, input_ + input_bytes_, content, length,
                       make_nonce(received_record_count_++).data(), record, sizeof(length), tag.data(), kTagBytes);
    FEDPOOL_CHECK(std::memcmp(tag.data(), content + length, kTagBytes) == 0, "record {} has a wrong tag",
                  received_record_count_);
    input_bytes_ += length;
  }
  encrypted_input_bytes_ -= offset;
  std::memmove(encrypted_input_, encrypted_input_ + offset, encrypted_input_bytes_);
}

void Link::receive_frames(const FrameHandler& handle_frame) {
  const ssize_t received_bytes = recv(socket_, encrypted_input_ + encrypted_input_bytes_, kReceiveBytes, MSG_DONTWAIT);
  encrypted_input_bytes_ += std::max<ssize_t>(received_bytes, 0);
  decrypt_records();
  size_t offset = 0;
  for (Frame frame; input_bytes_ - offset >= sizeof(frame); offset += sizeof(frame) + frame.payload_bytes) {
    std::memcpy(&frame, input_ + offset, sizeof(frame));
    if (input_bytes_ - offset < sizeof(frame) + frame.payload_bytes) break;
    handle_frame(*this, frame, input_ + offset + sizeof(frame));
  }
  input_bytes_ -= offset;
  if (offset > 0) std::memmove(input_, input_ + offset, input_bytes_);
}

LinkSet::LinkSet(const std::vector<int>& sockets, Link::FrameHandler handle_frame)
    : epoll_(epoll_create1(0)), handle_frame_(std::move(handle_frame)) {
  for (const int socket : sockets) {
    epoll_event event{EPOLLIN, {.ptr = &links_.emplace_back(socket)}};
    FEDPOOL_CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) == 0, "epoll_ctl failed: {}", strerror(errno));
  }
}

void LinkSet::run_iteration(int64_t timeout_ns) {
  for (Link& link : links_) link.send_frames();
  epoll_event events[64];
  const timespec timeout{timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000};
  const int event_count = epoll_pwait2(epoll_, events, std::size(events), &timeout, nullptr);
  for (int index = 0; index < event_count; ++index) {
    static_cast<Link*>(events[index].data.ptr)->receive_frames(handle_frame_);
  }
}

}  // namespace fedpool::roofline
