#include "block_load/nbd_client.h"

#include <sys/socket.h>

#include <climits>
#include <cstring>

#include "base/check.h"

namespace fedpool::block_load {
namespace {

// Replies are handled, and new requests sent, after at most this many bytes, so that the server does not run idle.
constexpr size_t kMinInputBytes = 128 * kKiB;
constexpr int kSendBufferBytes = 2 * kMiB;

nbd::Command get_command(Operation operation) {
  if (operation == Operation::kRead) return nbd::kCommandRead;
  if (operation == Operation::kWrite) return nbd::kCommandWrite;
  return operation == Operation::kTrim ? nbd::kCommandTrim : nbd::kCommandWriteZeroes;
}

}  // namespace

NbdClient::NbdClient(const std::string& uri) : handle_(nbd_create(), nbd_close), input_(kMinInputBytes) {
  nbd_set_request_structured_replies(handle_.get(), false);
  FEDPOOL_CHECK(nbd_connect_uri(handle_.get(), uri.c_str()) == 0, "uri={}: {}", uri, nbd_get_error());
  FEDPOOL_CHECK(nbd_get_tls_negotiated(handle_.get()) == 0, "uri={} must not use TLS", uri);
  socket_ = nbd_aio_get_fd(handle_.get());
  setsockopt(socket_, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
}

void NbdClient::run_workload(Workload& workload, uint32_t queue_depth) {
  headers_.resize(queue_depth);
  for (queue_requests(workload); !workload.has_ended(); queue_requests(workload)) {
    send_requests();
    if (!receive_replies(workload)) wait_for_socket(workload.get_arrival_time());
  }
}

void NbdClient::queue_requests(Workload& workload) {
  const double now_s = get_time();
  while (const std::optional<Request> request = workload.start_request(now_s)) {
    nbd::Request& header = headers_[request->slot_index];
    header = {.command = get_command(request->operation),
              .cookie = request->slot_index,
              .offset = request->offset,
              .length = request->length};
    output_.push_back({&header, sizeof(header)});
    if (!request->data.empty()) output_.push_back({const_cast<uint8_t*>(request->data.data()), request->data.size()});
  }
}

void NbdClient::send_requests() {
  if (output_.empty()) return;
  const msghdr message{.msg_iov = output_.data(), .msg_iovlen = std::min<size_t>(output_.size(), IOV_MAX)};
  const ssize_t result = sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  FEDPOOL_CHECK(result >= 0 || errno == EAGAIN, "sendmsg failed: {}", strerror(errno));
  auto unsent = output_.begin();
  for (size_t sent_bytes = std::max<ssize_t>(result, 0); sent_bytes > 0;) {
    const size_t part_bytes = std::min(sent_bytes, unsent->iov_len);
    *unsent = {static_cast<uint8_t*>(unsent->iov_base) + part_bytes, unsent->iov_len - part_bytes};
    sent_bytes -= part_bytes;
    if (unsent->iov_len == 0) ++unsent;
  }
  output_.erase(output_.begin(), unsent);
}

bool NbdClient::receive_replies(Workload& workload) {
  const ssize_t result = recv(socket_, &input_[input_bytes_], input_.size() - input_bytes_, MSG_DONTWAIT);
  if (result < 0 && errno == EAGAIN) return false;
  FEDPOOL_CHECK(result > 0, "recv failed: {}", result == 0 ? "the server closed the connection" : strerror(errno));
  input_bytes_ += result;

  const double now_s = get_time();
  size_t offset = 0;
  size_t reply_bytes = 0;
  for (nbd::SimpleReply header; input_bytes_ - offset >= sizeof(header); offset += reply_bytes) {
    std::memcpy(&header, &input_[offset], sizeof(header));
    FEDPOOL_CHECK(uint32_t{header.magic} == nbd::kSimpleReplyMagic && uint32_t{header.error} == 0,
                  "a reply has magic={:#x} and error={}", uint32_t{header.magic}, uint32_t{header.error});
    const Request& request = workload.get_request(header.cookie);
    reply_bytes = sizeof(header) + (request.operation == Operation::kRead ? request.length : 0);
    if (input_bytes_ - offset < reply_bytes) break;
    workload.finish_request(request.slot_index, ByteSpan(input_).subspan(offset, reply_bytes).subspan(sizeof(header)),
                            now_s);
  }
  input_bytes_ -= offset;
  if (offset > 0) std::memmove(input_.data(), input_.data() + offset, input_bytes_);
  input_.resize(std::max(input_.size(), reply_bytes));
  return true;
}

void NbdClient::wait_for_socket(std::optional<double> deadline_s) const {
  pollfd descriptor{socket_, static_cast<short>(POLLIN | (output_.empty() ? 0 : POLLOUT)), 0};
  wait_for_descriptors({&descriptor, 1}, deadline_s);
}

}  // namespace fedpool::block_load
