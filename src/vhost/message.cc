#include "vhost/message.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>

#include "vhost/guest_record.h"

namespace fedpool::vhost {
namespace {

constexpr size_t kMaxPayloadBytes = sizeof(ConfigHeader) + kMaxConfigBytes;
static_assert(kMaxPayloadBytes >= sizeof(MemoryTableHeader) + kMaxRegionCount * sizeof(RegionDescription));

struct alignas(cmsghdr) ControlBuffer : std::array<char, CMSG_SPACE(kMaxRegionCount * sizeof(int))> {};

void take_descriptors(msghdr& message, std::vector<FileDescriptor>& descriptors) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; CMSG_LEN(offset) < control->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(control) + offset, sizeof(descriptor));
      descriptors.emplace_back(descriptor);
    }
  }
}

}  // namespace

// Reads no byte beyond the message, so that the descriptors are its own.
Result<std::optional<Message>> MessageReader::receive_message(int socket) {
  while (true) {
    MessageHeader header;
    if (input_.size() >= sizeof(header)) std::memcpy(&header, input_.data(), sizeof(header));
    if ((header.flags & kVersionMask) != kVersion || header.payload_bytes > kMaxPayloadBytes) {
      return absl::InvalidArgumentError(
          fmt::format("a message has flags={:#x} and payload_bytes={}", header.flags, header.payload_bytes));
    }
    const size_t missing_bytes = sizeof(header) + header.payload_bytes - input_.size();
    if (missing_bytes == 0) {
      return Message{header, std::exchange(input_, {}).substr(sizeof(header)), std::exchange(descriptors_, {})};
    }
    std::array<char, kMaxPayloadBytes> data{};
    ControlBuffer control{};
    iovec vector{data.data(), missing_bytes};
    msghdr message{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
    const ssize_t byte_count = recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (byte_count < 0 && errno == EAGAIN) return std::nullopt;
    if (byte_count <= 0) return absl::CancelledError("the peer has closed the socket");
    input_.append(data.data(), byte_count);
    take_descriptors(message, descriptors_);
    if ((message.msg_flags & MSG_CTRUNC) != 0 || descriptors_.size() > kMaxRegionCount) {
      return absl::InvalidArgumentError("a message has too many file descriptors, or the process has no free one");
    }
  }
}

Status send_message(int socket, MessageHeader header, ByteSpan payload, std::span<const int> descriptors) {
  header.payload_bytes = payload.size();
  std::array vectors{iovec{&header, sizeof(header)}, iovec{const_cast<uint8_t*>(payload.data()), payload.size()}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  ControlBuffer buffer{};
  if (!descriptors.empty()) {
    message.msg_control = &buffer;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* const control = CMSG_FIRSTHDR(&message);
    *control = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  }
  errno = EAGAIN;  // A short write sets no error code.
  if (sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(payload) + ssize_t{sizeof(header)}) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot send a message");
}

Status send_reply(int socket, const Message& request, ByteSpan payload, std::span<const int> descriptors) {
  return send_message(socket, {request.header.type, kVersion | kFlagReply}, payload, descriptors);
}

Status send_inflight_region(int socket, const Message& request) {
  if (!request.get_value<FileRange>())
    return absl::InvalidArgumentError("a request for the inflight region is too short");
  const FileDescriptor file(memfd_create("fedpool-inflight", MFD_CLOEXEC));
  if (!file.is_open() || ftruncate(file.get(), kAnnouncedRegionBytes) != 0) {
    return absl::ErrnoToStatus(errno, "cannot create the inflight region");
  }
  std::string payload = request.payload;
  payload.replace(0, sizeof(FileRange), to_text(get_object_bytes(FileRange{.size_bytes = kAnnouncedRegionBytes})));
  return send_reply(socket, request, to_bytes(payload), std::array{file.get()});
}

}  // namespace fedpool::vhost
