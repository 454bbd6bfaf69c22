// Sends arbitrary messages to the vhost-user server, and changes or truncates the guest's memory under its requests.
// MemoryVolume checks every request that gets through.

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "base/log.h"
#include "fuzz/fuzz_input.h"
#include "unit/nbd/memory_catalog.h"
#include "unit/vhost/queue_driver.h"
#include "vhost/server.h"

namespace fedpool::vhost {
namespace {

constexpr size_t kVolumeBytes = 16 * kKiB;
constexpr uint16_t kQueueSize = 8;
// The rings, the descriptors and the headers are within this prefix of the memory.
constexpr size_t kControlBytes = 1200;

class FuzzedFrontEnd {
 public:
  FuzzedFrontEnd(fuzz::FuzzInput& input, FileDescriptor socket) : input_(input), socket_(std::move(socket)) {
    driver_.set_memory(bytes_.data());
    resize_memory(bytes_.size());
  }

  // Each message is valid, or has one changed word.
  void start_device() {
    send_setting(MessageType::kSetFeatures, kFeatureEventIndex);
    send_setting(MessageType::kSetMemoryTable, std::array<uint64_t, 5>{1, 0, bytes_.size(), 0, 0}, {file_.get()});
    send_setting(MessageType::kSetRingSize, RingState{0, kQueueSize});
    send_setting(MessageType::kSetRingAddresses, driver_.get_ring_addresses());
    send_setting(MessageType::kSetRingKick, uint64_t{0}, {event_.get()});
  }

  void run_step() {
    const size_t kind = input_.draw_below(32);
    if (kind == 0) return resize_memory(input_.draw_below(bytes_.size() + 1));
    if (kind == 1) return send_any_message();
    if (kind == 2) return send_setting(MessageType::kSetFeatures, kFeatureLogAll);
    if (kind == 3) return send_setting(MessageType::kSetLogBase, FileRange{64, kControlBytes}, {file_.get()});
    if (kind == 4) return send_setting(MessageType::kGetRingBase, RingState());
    if (kind == 5) return start_device();
    // The file is not mapped here, because it may be truncated.
    const ssize_t byte_count = std::max<ssize_t>(pread(file_.get(), bytes_.data(), kControlBytes, 0), 0);
    if (kind < 12) {
      change_word(std::span(bytes_).first(kControlBytes));
    } else {
      const auto type = input_.PickValueInArray<uint32_t>(
          {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_GET_ID, VIRTIO_BLK_T_WRITE_ZEROES});
      const uint64_t offset = input_.draw_number() * kSectorBytes;
      driver_.add_request(next_slot_index_++ % kQueueSize, type, offset, input_.draw_number() * kSectorBytes);
      driver_.publish_requests();
    }
    FEDPOOL_CHECK(pwrite(file_.get(), bytes_.data(), byte_count, 0) == byte_count, "pwrite failed");
    eventfd_write(event_.get(), 1);
  }

 private:
  void resize_memory(size_t byte_count) { FEDPOOL_CHECK(ftruncate(file_.get(), byte_count) == 0, "ftruncate failed"); }

  void change_word(std::span<uint8_t> bytes) {
    const uint64_t value = input_.draw_number();
    const size_t length = size_t{2} << input_.draw_below(3);
    std::memcpy(&bytes[input_.draw_below(bytes.size() / length) * length], &value, length);
  }

  template <typename Payload>
  void send_setting(MessageType type, Payload payload, const std::vector<int>& descriptors = {}) {
    if (input_.draw_below(16) == 15) change_word(get_writable_bytes(payload));
    send_message(socket_.get(), {type}, get_object_bytes(payload), descriptors).IgnoreError();
  }

  void send_any_message() {
    const MessageHeader header{static_cast<MessageType>(input_.draw_below(40)),
                               input_.ConsumeBool() ? kVersion : kVersion | kFlagNeedsReply};
    std::vector<uint64_t> words(input_.draw_below(6));
    for (uint64_t& word : words) word = input_.draw_number();
    std::vector<int> descriptors(input_.draw_below(3));
    for (int& descriptor : descriptors) descriptor = input_.ConsumeBool() ? file_.get() : event_.get();
    const ByteSpan payload(reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof(uint64_t));
    send_message(socket_.get(), header, payload, descriptors).IgnoreError();
  }

  fuzz::FuzzInput& input_;
  FileDescriptor socket_;
  FileDescriptor file_{memfd_create("guest", MFD_CLOEXEC)};
  FileDescriptor event_{eventfd(0, EFD_CLOEXEC)};
  QueueDriver driver_{0, kQueueSize, kVolumeBytes};
  std::vector<uint8_t> bytes_ = std::vector<uint8_t>(driver_.get_end_address());
  uint16_t next_slot_index_ = 0;
};

Task<> run_input(LinuxRuntime& runtime, fuzz::FuzzInput& input) {
  nbd::MemoryCatalog catalog(runtime, kVolumeBytes);
  nbd::MemoryVolume& volume = *catalog.volume_by_pool["a"];
  volume.read_latency = 1us;
  volume.write_latency = 20us;
  const std::unique_ptr nbd_server = nbd::create_server(runtime, catalog);
  Server server(runtime, catalog, *nbd_server, {.memory_limit_bytes = input.ConsumeBool() ? kVolumeBytes : kMiB});
  const auto attachment = std::make_shared<const Attachment>(Attachment{{"a", "disk"}, "fuzzer"});
  {
    std::array<int, 2> sockets{};
    FEDPOOL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0, "socketpair failed");
    server.handle_event({attachment, FileDescriptor(sockets[0])});
    FuzzedFrontEnd front_end(input, FileDescriptor(sockets[1]));
    front_end.start_device();
    while (input.has_bytes() && attachment.use_count() > 1) {
      front_end.run_step();
      co_await sleep_for(runtime, 2us);
    }
  }
  const TimePoint deadline = runtime.get_time() + 60s;
  while (attachment.use_count() > 1 && runtime.get_time() < deadline) co_await sleep_for(runtime, 2us);
  FEDPOOL_CHECK(attachment.use_count() == 1 && volume.connection_count == 0, "the server keeps a closed connection");
}

}  // namespace
}  // namespace fedpool::vhost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::set_log_level(fedpool::LogLevel::kError);
  const std::unique_ptr runtime = fedpool::LinuxRuntime::create().value();
  fedpool::fuzz::FuzzInput input(data, size);
  runtime->run(fedpool::vhost::run_input(*runtime, input));
  return 0;
}
