#include "vhost/connection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>

#include <bit>
#include <cstring>
#include <filesystem>

#include "runtime/linux/socket_stream.h"
#include "vhost/event_signaler.h"

namespace fedpool::vhost {
namespace {

constexpr uint64_t kFeatures = kDeviceFeatures | kFeatureLogAll | kFeatureProtocol;
constexpr uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolSharedLog | kProtocolReplyAck |
                                       kProtocolBackendChannel | kProtocolConfig | kProtocolInflightRegion;
// Covers guest addresses of 47 bits.
constexpr uint64_t kMaxLogBytes = 4 * kGiB;
// The socket, the backend channel, and those of one message.
constexpr size_t kDescriptorsPerSocket = 2 + kMaxRegionCount;
constexpr size_t kDescriptorsPerQueue = 3;

Status make_message_error(const Message& message) {
  return absl::InvalidArgumentError(
      fmt::format("a message with type={} payload_bytes={} descriptor_count={} is invalid or not supported",
                  to_number(message.header.type), message.payload.size(), message.descriptors.size()));
}

// Another kind of file might block the thread, or not support epoll.
bool prepare_event(const FileDescriptor& event) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event.get()), error) == "anon_inode:[eventfd]" &&
         fcntl(event.get(), F_SETFL, O_NONBLOCK) == 0;
}

void signal_event(const FileDescriptor& event) {
  thread_local EventSignaler signaler;
  signaler.signal_event(event);
}

Status replace_charge(PoolQuota::Charge& charge, const PoolQuota& quota, const std::string& pool_name, uint64_t amount,
                      std::string_view resource_name) {
  charge.reset();
  charge = quota.try_charge(pool_name, amount);
  if (charge) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("pool '{}' has its share of this gateway's {}", pool_name, resource_name));
}

// The front ends of a gateway share its address space, which a sparse file could exhaust.
uint64_t get_max_memory_bytes() {
  struct sysinfo system{};
  sysinfo(&system);
  return std::max<uint64_t>(256 * kGiB, 2 * (system.totalram + system.totalswap) * system.mem_unit);
}

}  // namespace

Connection::Connection(const DeviceContext& context, SocketEvent event, std::function<void(Status)> destroy)
    : loop_(dynamic_cast<EventLoop&>(context.runtime)),
      options_(context.options),
      pool_name_(event.attachment->name.pool_name),
      socket_(std::move(event.connection)),
      path_(event.attachment->path),
      keeper_(std::move(event.keeper)),
      destroy_timer_(loop_, [this, destroy = std::move(destroy)] { destroy(close_cause_.value_or(Status())); }),
      device_(context, event.attachment->name, memory_, *this) {
  watch_socket();
  tasks_.spawn(serve_messages());
}

Connection::~Connection() { set_socket_held(false); }

void Connection::keep_attachment() {
  device_.keep_attachment();
  keeper_.reset();
}

bool Connection::is_disconnected() const { return close_cause_ || is_socket_peer_closed(socket_.get()); }

void Connection::close_connection(const Status& cause) {
  close_cause_ = cause;
  destroy_timer_.post();
}

void Connection::send_interrupt(uint32_t queue_index) { signal_event(queues_.at(queue_index).call_event); }

void Connection::report_queue_error(uint32_t queue_index) { signal_event(queues_.at(queue_index).error_event); }

bool Connection::has_pending_queue() const {
  return std::ranges::any_of(
      queues_, [&](const auto& entry) { return entry.second.kick_watch && !device_.is_queue_started(entry.first); });
}

// QEMU reads no config when it reconnects, and ignores this message while its device is stopped. So it is repeated.
void Connection::handle_size_check() {
  const client::Volume* const volume = device_.get_volume();
  if (!backend_channel_.is_open() || !device_.is_running()) return;
  const int message_count = must_force_config_interrupt_ ? 2 : int{volume->get_size_bytes() != reported_volume_bytes_};
  for (int index = 0; index < message_count; ++index)
    send_message(backend_channel_.get(), {kConfigChangeMessage}, {}).IgnoreError();
}

Status Connection::charge_descriptors(PoolQuota::Charge& charge, size_t count) const {
  return replace_charge(charge, options_.descriptor_quota, pool_name_, count, "file descriptors");
}

Status Connection::charge_mapping(PoolQuota::Charge& charge, uint64_t size_bytes) const {
  return replace_charge(charge, options_.mapping_quota, pool_name_, size_bytes, "address space");
}

Task<> Connection::serve_messages() {
  if (const Status status = charge_descriptors(socket_charge_, kDescriptorsPerSocket); !status.ok())
    co_return device_.fail(status);
  while (!close_cause_) {
    Result<std::optional<Message>> message = reader_.receive_message(socket_.get());
    if (message.ok() && !message->has_value()) {
      co_await readable_.wait();
      continue;
    }
    set_socket_held(false);
    const Status status = message.ok() ? co_await handle_message(**message) : message.status();
    if (!status.ok()) co_return device_.fail(absl::IsCancelled(status) ? absl::OkStatus() : status);
    // QEMU ends the creation and the stop of a device with these.
    const MessageType type = (*message)->header.type;
    if (!device_.is_running() &&
        (type == MessageType::kGetConfig || type == MessageType::kSetConfig || type == MessageType::kGetRingBase)) {
      set_socket_held(true);
    }
    co_await sleep_for(loop_, 1us);  // The other volumes run between the messages of a burst.
  }
}

// QEMU stops the whole guest while it waits for a reply, so only two kinds of message wait for the cluster.
Task<Status> Connection::handle_message(Message& message) {
  switch (message.header.type) {
    case MessageType::kGetFeatures:
      co_return send_reply(message, get_object_bytes(kFeatures));
    case MessageType::kGetProtocolFeatures:
      co_return send_reply(message, get_object_bytes(kProtocolFeatures));
    case MessageType::kGetQueueCount:
      co_return send_reply(message, get_object_bytes(uint64_t{kMaxQueueCount}));
    case MessageType::kGetConfig:
      FEDPOOL_CO_RETURN_IF_ERROR(co_await device_.wait_for_volume());
      co_return send_config(message);
    case MessageType::kGetRingBase:
      co_return co_await stop_queue(message);
    case MessageType::kGetInflightRegion:
      co_return send_inflight_region(socket_.get(), message);
    case MessageType::kAdoptSocket:
      co_return adopt_socket(message);
    case MessageType::kSetLogBase:
      FEDPOOL_CO_RETURN_IF_ERROR(set_dirty_log(message));
      co_return send_reply(message, get_object_bytes(uint64_t{0}));
    default:
      Status status = apply_setting(message);
      if (status.ok()) status = update_queues();
      // If its device was stopped, QEMU 7.2 reconnects without a handshake, and relies on the earlier one.
      if ((message.header.flags & kFlagNeedsReply) != 0 &&
          (protocol_features_.value_or(kProtocolReplyAck) & kProtocolReplyAck) != 0) {
        status.Update(send_reply(message, get_object_bytes(uint64_t{!status.ok()})));
      }
      co_return status;
  }
}

Status Connection::apply_setting(Message& message) {
  switch (message.header.type) {
    case MessageType::kSetOwner:
    case MessageType::kResetOwner:        // Deprecated.
    case MessageType::kSetLogDescriptor:  // Its signal is optional.
    case MessageType::kSetConfig:         // Only the cache mode is writable, and there is no cache.
      return absl::OkStatus();
    case MessageType::kSetFeatures:
    case MessageType::kSetProtocolFeatures:
      return set_features(message);
    case MessageType::kSetMemoryTable:
      return set_memory_table(message);
    case MessageType::kSetRingSize:
    case MessageType::kSetRingBase:
    case MessageType::kSetRingEnable:
      return set_ring_state(message);
    case MessageType::kSetRingAddresses:
      return set_ring_addresses(message);
    case MessageType::kSetRingKick:
    case MessageType::kSetRingCall:
    case MessageType::kSetRingError:
      return set_ring_event(message);
    case MessageType::kSetBackendChannel:
      if (message.descriptors.size() != 1) return make_message_error(message);
      backend_channel_ = std::move(message.descriptors.front());
      return absl::OkStatus();
    case MessageType::kSetInflightRegion:
      return set_inflight_region(message);
    default:
      return make_message_error(message);
  }
}

Status Connection::send_reply(const Message& request, ByteSpan payload) {
  return vhost::send_reply(socket_.get(), request, payload);
}

Status Connection::send_config(const Message& request) {
  const std::optional header = request.get_value<ConfigHeader>();
  if (!header || uint64_t{header->offset} + header->size_bytes > kMaxConfigBytes) return make_message_error(request);
  reported_volume_bytes_ = device_.get_volume()->get_size_bytes();
  // QEMU 7.2 interrupts the guest only if the capacity differs from QEMU's own, which does not migrate. So one reply
  // has a further sector, and the second message of handle_size_check() corrects that at once.
  if (backend_channel_.is_open() && device_.is_running() && std::exchange(must_force_config_interrupt_, false))
    reported_volume_bytes_ += kSectorBytes;
  virtio_blk_config config = make_device_config(reported_volume_bytes_);
  std::string space(to_text(get_writable_bytes(config)));
  space.resize(kMaxConfigBytes);
  return send_reply(
      request, to_bytes(request.payload.substr(0, sizeof(*header)) + space.substr(header->offset, header->size_bytes)));
}

// The former helper keeps its copy until the reply. This gateway's gets one only afterwards, because two helpers would
// both pass the socket to the next gateway.
Status Connection::adopt_socket(Message& message) {
  if (message.descriptors.empty() || protocol_features_) return make_message_error(message);
  socket_watch_.reset();
  const FileDescriptor helper_socket = std::exchange(socket_, std::move(message.descriptors.front()));
  if (message.descriptors.size() > 1) backend_channel_ = std::move(message.descriptors[1]);
  struct stat attributes{};
  if (fstat(socket_.get(), &attributes) != 0 || !S_ISSOCK(attributes.st_mode)) return make_message_error(message);
  watch_socket();
  FEDPOOL_RETURN_IF_ERROR(vhost::send_reply(helper_socket.get(), message, {}));
  set_socket_held(true);
  return absl::OkStatus();
}

void Connection::watch_socket() {
  socket_watch_
      .emplace(loop_, socket_.get(),
               [this](uint32_t events) { events == EPOLLIN ? readable_.notify_all() : device_.fail(absl::OkStatus()); })
      .set_events(EPOLLIN | EPOLLRDHUP | EPOLLET);
}

void Connection::set_socket_held(bool is_held) {
  if (!keeper_ || std::exchange(is_socket_held_, is_held) == is_held) return;
  is_held ? keeper_->hold_socket(get_id(), path_, socket_, backend_channel_) : keeper_->release_socket(get_id());
}

// The file of a guest that has started under 0.5.0 grows too.
Status Connection::set_inflight_region(const Message& message) {
  const std::optional range = message.get_value<FileRange>();
  if (!range || message.descriptors.size() != 1 || device_.is_running()) return make_message_error(message);
  const int descriptor = message.descriptors.front().get();
  if (range->size_bytes != kAnnouncedRegionBytes || range->offset != 0)
    return absl::FailedPreconditionError("the running guest has used another kind of back end on this socket");
  if (lseek(descriptor, 0, SEEK_END) < off_t{sizeof(GuestRecord)} && ftruncate(descriptor, sizeof(GuestRecord)) != 0)
    return absl::ErrnoToStatus(errno, "cannot extend the inflight region");
  Result<std::unique_ptr<MappedFile>> file = MappedFile::create(descriptor, {sizeof(GuestRecord)}, memory_);
  FEDPOOL_RETURN_IF_ERROR(file.status());
  device_.set_guest_record(*reinterpret_cast<GuestRecord*>((*file)->get_bytes().data()));
  inflight_file_ = *std::move(file);
  return absl::OkStatus();
}

Task<Status> Connection::stop_queue(const Message& request) {
  const std::optional state = request.get_value<RingState>();
  if (!state || state->index >= kMaxQueueCount) co_return make_message_error(request);
  QueueSettings& queue = queues_[state->index];
  // The queue has run on an earlier connection. After an empty reply, QEMU takes the index from the guest's memory.
  if (!protocol_features_ && !queue.addresses) co_return send_reply(request, {});
  queue.kick_watch.reset();
  if (device_.is_queue_started(state->index)) queue.base_index = co_await device_.stop_queue(state->index);
  if (close_cause_) co_return absl::CancelledError("the requests were cancelled");
  co_return send_reply(request, get_object_bytes(RingState{state->index, queue.base_index}));
}

// QEMU also passes on the guest's features that only QEMU implements, so unknown ones are no error.
Status Connection::set_features(const Message& message) {
  const std::optional features = message.get_value<uint64_t>();
  if (!features) return make_message_error(message);
  (message.header.type == MessageType::kSetFeatures ? features_ : protocol_features_.emplace()) = *features;
  if ((features_ & (1ULL << VIRTIO_F_RING_PACKED | 1ULL << VIRTIO_F_ACCESS_PLATFORM)) != 0) {
    return absl::InvalidArgumentError(fmt::format("features={:#x} include packed rings or an IOMMU", features_));
  }
  memory_.set_logging((features_ & kFeatureLogAll) != 0);
  return absl::OkStatus();
}

Status Connection::set_memory_table(const Message& message) {
  const std::optional header = message.get_value<MemoryTableHeader>();
  if (!header || header->region_count != message.descriptors.size()) return make_message_error(message);
  std::vector<std::unique_ptr<MappedFile>> files;
  std::vector<MemoryRegion> regions;
  const uint64_t max_bytes = get_max_memory_bytes();
  uint64_t free_bytes = max_bytes;
  for (size_t index = 0; index < header->region_count; ++index) {
    const auto region = message.get_value<RegionDescription>(sizeof(*header) + index * sizeof(RegionDescription));
    if (!region || region->size_bytes > UINT64_MAX - region->guest_address) return make_message_error(message);
    if (region->size_bytes > std::exchange(free_bytes, free_bytes - region->size_bytes))
      return absl::InvalidArgumentError(fmt::format("the guest's memory exceeds {} bytes", max_bytes));
    auto file =
        MappedFile::create(message.descriptors[index].get(), {region->size_bytes, region->file_offset}, memory_);
    FEDPOOL_RETURN_IF_ERROR(file.status());
    regions.push_back(
        {region->guest_address, region->front_end_address, files.emplace_back(*std::move(file))->get_bytes()});
  }
  FEDPOOL_RETURN_IF_ERROR(charge_mapping(region_charge_, max_bytes - free_bytes));
  memory_.set_regions(std::move(regions));
  region_files_ = std::move(files);
  return absl::OkStatus();
}

Status Connection::set_dirty_log(const Message& message) {
  const std::optional range = message.get_value<FileRange>();
  if (!range || range->size_bytes > kMaxLogBytes || message.descriptors.size() != 1) return make_message_error(message);
  FEDPOOL_RETURN_IF_ERROR(charge_mapping(log_charge_, range->size_bytes));
  Result<std::unique_ptr<MappedFile>> file = MappedFile::create(message.descriptors.front().get(), *range, memory_);
  FEDPOOL_RETURN_IF_ERROR(file.status());
  log_file_ = *std::move(file);
  memory_.set_dirty_log(log_file_->get_bytes());
  return update_queues();
}

Status Connection::set_ring_state(const Message& message) {
  const std::optional state = message.get_value<RingState>();
  if (!state || state->index >= kMaxQueueCount) return make_message_error(message);
  QueueSettings& queue = queues_[state->index];
  if (message.header.type == MessageType::kSetRingEnable) {
    queue.is_enabled = state->value != 0;
  } else if (device_.is_queue_started(state->index)) {
    return absl::InvalidArgumentError(fmt::format("queue_index={} is reconfigured while it runs", state->index));
  } else if (message.header.type == MessageType::kSetRingBase) {
    queue.base_index =
        state->value;  // A started queue takes it from the rings, because this value ignores requests in flight.
  } else if (std::has_single_bit(state->value) && state->value <= kMaxQueueSize) {
    queue.size = state->value;
  } else {
    return absl::InvalidArgumentError(
        fmt::format("queue_size={} is no power of two up to {}", state->value, kMaxQueueSize));
  }
  return absl::OkStatus();
}

Status Connection::set_ring_addresses(const Message& message) {
  const std::optional addresses = message.get_value<RingAddresses>();
  if (!addresses || addresses->index >= kMaxQueueCount) return make_message_error(message);
  queues_[addresses->index].addresses = addresses;
  return absl::OkStatus();
}

Status Connection::set_ring_event(Message& message) {
  const std::optional value = message.get_value<uint64_t>();
  const bool is_kick = message.header.type == MessageType::kSetRingKick;
  const bool has_event = is_kick || (value.value_or(0) & kFlagNoDescriptor) == 0;
  if (!value || message.descriptors.size() != (has_event ? 1 : 0)) return make_message_error(message);
  FileDescriptor event = has_event ? std::move(message.descriptors.front()) : FileDescriptor();
  if (has_event && !prepare_event(event)) return absl::InvalidArgumentError("the descriptor of a ring is no eventfd");
  const uint32_t index = *value % kMaxQueueCount;
  QueueSettings& queue = queues_[index];
  if (!queue.event_charge) FEDPOOL_RETURN_IF_ERROR(charge_descriptors(queue.event_charge, kDescriptorsPerQueue));
  if (is_kick) {
    queue.kick_watch.reset();
    queue.kick_event = std::move(event);
    // Each write to an eventfd is an edge, so the counter needs no read.
    queue.kick_watch.emplace(loop_, queue.kick_event.get(), [this, index](uint32_t) { device_.handle_kick(index); })
        .set_events(EPOLLIN | EPOLLET);
  } else if (message.header.type == MessageType::kSetRingCall) {
    queue.call_event = std::move(event);
    if (device_.is_queue_started(index)) send_interrupt(index);
  } else {
    queue.error_event = std::move(event);
  }
  return absl::OkStatus();
}

Status Connection::update_queues() {
  for (const auto& [index, queue] : queues_) {
    const bool is_enabled = (queue.is_enabled || (features_ & kFeatureProtocol) == 0) && !memory_.lacks_dirty_log();
    if (!queue.kick_watch || !queue.addresses || queue.size == 0) continue;
    if (device_.is_queue_started(index)) {
      FEDPOOL_RETURN_IF_ERROR(device_.remap_queue(*queue.addresses));
      device_.set_queue_enabled(index, is_enabled);
    } else if (is_enabled) {
      FEDPOOL_RETURN_IF_ERROR(device_.start_queue(*queue.addresses, queue.size, (features_ & kFeatureEventIndex) != 0));
    }
  }
  return absl::OkStatus();
}

}  // namespace fedpool::vhost
