#include "block_load/vhost_client.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <bit>
#include <thread>

#include "runtime/linux/socket_address.h"

namespace fedpool::block_load {
namespace {

using vhost::MessageType;

constexpr uint64_t kFeatures = 1ULL << VIRTIO_F_VERSION_1 | 1ULL << VIRTIO_RING_F_INDIRECT_DESC |
                               1ULL << VIRTIO_BLK_F_DISCARD | 1ULL << VIRTIO_BLK_F_WRITE_ZEROES |
                               vhost::kFeatureEventIndex | vhost::kFeatureProtocol;

struct MemoryTable {
  vhost::MemoryTableHeader header{.region_count = 1};
  vhost::RegionDescription region;
};

struct Capacity {
  vhost::ConfigHeader header{.size_bytes = sizeof(sector_count)};
  uint8_t sector_count[sizeof(uint64_t)]{};
};

uint32_t get_request_type(Operation operation) {
  if (operation == Operation::kRead) return VIRTIO_BLK_T_IN;
  if (operation == Operation::kWrite) return VIRTIO_BLK_T_OUT;
  return operation == Operation::kTrim ? VIRTIO_BLK_T_DISCARD : VIRTIO_BLK_T_WRITE_ZEROES;
}

}  // namespace

VhostClient::VhostClient(std::string path, const WorkloadOptions& options)
    : path_(std::move(path)),
      is_verified_(options.is_verified),
      has_payload_by_slot_(options.queue_depth),
      queue_(0, std::bit_ceil(options.queue_depth), options.get_max_request_bytes()),
      memory_file_(memfd_create("guest", MFD_CLOEXEC)),
      kick_event_(eventfd(0, EFD_NONBLOCK)),
      call_event_(eventfd(0, EFD_NONBLOCK)) {
  FEDPOOL_CHECK(options.queue_depth <= vhost::kMaxQueueSize, "queue_depth={} exceeds {}", options.queue_depth,
                vhost::kMaxQueueSize);
  FEDPOOL_CHECK(ftruncate(memory_file_.get(), queue_.get_end_address()) == 0, "ftruncate failed: {}", strerror(errno));
  mapping_ = vhost::MappedFile::create(memory_file_.get(), {queue_.get_end_address()}, memory_).value();
  queue_.set_memory(mapping_->get_bytes().data());
  connect_with_retry();
}

void VhostClient::connect_with_retry() {
  const double deadline_s = get_time() + kReplyTimeoutSeconds;
  for (Status status = start_device(); !status.ok(); status = start_device()) {
    FEDPOOL_CHECK(get_time() < deadline_s, "path={}: {}", path_, get_message(status));
    std::this_thread::sleep_for(10ms);
  }
}

Result<vhost::Message> VhostClient::call_device(MessageType type, ByteSpan payload) {
  FEDPOOL_RETURN_IF_ERROR(vhost::send_message(socket_.get(), {type}, payload));
  for (vhost::MessageReader reader;;) {
    pollfd descriptor{socket_.get(), POLLIN, 0};
    wait_for_descriptors({&descriptor, 1}, std::nullopt);
    Result<std::optional<vhost::Message>> reply = reader.receive_message(socket_.get());
    if (!reply.ok()) return reply.status();
    if (std::optional<vhost::Message>& message = *reply) return *std::move(message);
  }
}

Status VhostClient::start_device() {
  const SocketAddress address = parse_numeric_address("unix:" + path_).value().front();
  socket_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(socket_.get(), address.get_pointer(), address.length) != 0) return absl::ErrnoToStatus(errno, "connect");
  Status status;
  const auto send_setting = [&](MessageType type, const auto& payload, std::vector<int> descriptors = {}) {
    status.Update(vhost::send_message(socket_.get(), {type}, get_object_bytes(payload), descriptors));
  };
  send_setting(MessageType::kSetProtocolFeatures, vhost::kProtocolConfig);
  const Result<vhost::Message> config = call_device(MessageType::kGetConfig, get_object_bytes(Capacity()));
  FEDPOOL_RETURN_IF_ERROR(config.status());
  volume_bytes_ = config->get_value<uint64_t>(sizeof(vhost::ConfigHeader)).value_or(0) * vhost::kSectorBytes;
  send_setting(MessageType::kSetFeatures, kFeatures);
  send_setting(MessageType::kSetMemoryTable, MemoryTable{.region = {.size_bytes = queue_.get_end_address()}},
               {memory_file_.get()});
  send_setting(MessageType::kSetRingSize, vhost::RingState{0, queue_.get_size()});
  send_setting(MessageType::kSetRingBase, vhost::RingState{0, queue_.get_used_ring().idx});
  send_setting(MessageType::kSetRingAddresses, queue_.get_ring_addresses());
  send_setting(MessageType::kSetRingCall, uint64_t{0}, {call_event_.get()});
  send_setting(MessageType::kSetRingKick, uint64_t{0}, {kick_event_.get()});
  send_setting(MessageType::kSetRingEnable, vhost::RingState{0, 1});
  status.Update(call_device(MessageType::kGetFeatures, {}).status());
  return status;
}

void VhostClient::run_workload(Workload& workload, uint32_t /*queue_depth*/) {
  for (add_requests(workload); !workload.has_ended(); add_requests(workload)) {
    if (finish_requests(workload)) continue;
    std::array descriptors{pollfd{call_event_.get(), POLLIN, 0}, pollfd{socket_.get(), POLLIN, 0}};
    wait_for_descriptors(descriptors, workload.get_arrival_time());
    eventfd_t count = 0;
    if (descriptors[0].revents != 0) eventfd_read(call_event_.get(), &count);
    if (descriptors[1].revents != 0) connect_with_retry();
    finish_requests(workload);
  }
}

void VhostClient::add_requests(Workload& workload) {
  const double now_s = get_time();
  while (const std::optional<Request> request = workload.start_request(now_s)) {
    if (!request->data.empty() && (is_verified_ || !has_payload_by_slot_[request->slot_index])) {
      std::ranges::copy(request->data, queue_.get_data(request->slot_index, request->length).begin());
      has_payload_by_slot_[request->slot_index] = true;
    }
    queue_.add_request(request->slot_index, get_request_type(request->operation), request->offset, request->length);
  }
  if (queue_.publish_requests()) eventfd_write(kick_event_.get(), 1);
}

bool VhostClient::finish_requests(Workload& workload) {
  std::optional<uint16_t> slot_index = queue_.take_completion();
  const bool has_completion = slot_index.has_value();
  for (; slot_index; slot_index = queue_.take_completion()) {
    FEDPOOL_CHECK(queue_.get_status(*slot_index) == VIRTIO_BLK_S_OK, "a request has status={}",
                  queue_.get_status(*slot_index));
    const Request& request = workload.get_request(*slot_index);
    const uint64_t data_bytes = request.operation == Operation::kRead ? request.length : 0;
    workload.finish_request(*slot_index, queue_.get_data(*slot_index, data_bytes), get_time());
  }
  return has_completion;
}

}  // namespace fedpool::block_load
