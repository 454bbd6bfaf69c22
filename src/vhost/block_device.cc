#include "vhost/block_device.h"

#include <array>

#include "base/checksum.h"
#include "base/log.h"
#include "pool/state/retention.h"
#include "replication/writer_record.h"
#include "runtime/scoped_increment.h"

namespace fedpool::vhost {
namespace {

using client::ClaimState;
using proto::ExclusiveState;
using Operation = BlockRequest::Operation;
using WriteKind = client::WriteRequest::Kind;

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kReopenDelay = 1s;
constexpr Duration kSizeCheckInterval = 2s;
// Requests start only if the connection was open this recently. Each check costs a system call.
constexpr Duration kMaxOpenCheckAge = 1ms;
// A larger request runs in consecutive parts.
constexpr uint64_t kMaxPartBytes = 2 * kMiB;
// Estimates of the coroutine frames of a request, and of the cost of a descriptor.
constexpr uint64_t kRequestStateBytes = 4 * kKiB;
constexpr uint64_t kDescriptorBytes = 32;
// Zeroing has no payload, but keeps the state of a write for each shard that it covers.
constexpr uint64_t kZeroingBytesPerStateByte = 256;
// After requests of this total charge, the event loop sends their frames and handles its other input. The I/O threads
// and the servers then work while the rest of a deep queue starts.
constexpr uint64_t kStepBudgetBytes = 256 * kKiB;

bool is_transient(const Status& status) {
  return absl::IsDeadlineExceeded(status) || absl::IsUnavailable(status) || absl::IsResourceExhausted(status) ||
         absl::IsAborted(status);
}

// Returns the bytes of the volume's range per byte of memory.
uint64_t get_length_scale(const BlockRequest& request) {
  return request.operation == Operation::kWriteZeroes ? kZeroingBytesPerStateByte : 1;
}

bool is_holder(ClaimState state) { return state == ClaimState::kHolder || state == ClaimState::kMigrated; }

bool is_deletion(const Status& status) { return absl::IsNotFound(status) || pool::is_retention_error(status); }

Status make_memory_error() {
  return absl::InvalidArgumentError("the front end has truncated a memory file, or its dirty log is too small");
}

}  // namespace

BlockDevice::Queue::Queue(BlockDevice& device, uint32_t index, Virtqueue ring)
    : index(index),
      ring(std::move(ring)),
      interrupt_timer(device.runtime_, [this, &device] { device.send_interrupt(*this); }) {}

BlockDevice::BlockDevice(DeviceContext context, ExportName name, GuestMemory& memory, DeviceTransport& transport)
    : context_(std::move(context)),
      name_(std::move(name)),
      memory_(memory),
      transport_(transport),
      pool_usage_(options_.usage_by_pool.acquire_value(name_.pool_name)),
      memory_account_(options_.memory_limit_bytes, *options_.gateway_usage, *pool_usage_),
      write_account_(options_.memory_limit_bytes, *options_.gateway_usage, *pool_usage_) {
  tasks_.spawn(watch_volume());
}

BlockDevice::~BlockDevice() {
  tasks_.cancel_all();
  admission_tasks_.cancel_all();
  if (!volume_) return;
  volume_->remove_guest(claimant_, /*has_finished=*/!keeps_attachment_ && !expects_reconnection_);
  if (keeps_attachment_) return;
  if (!has_failed_ || expects_reconnection_) volume_->record_interruption();
  volume_->remove_connection();
}

void BlockDevice::fail(const Status& cause) {
  if (std::exchange(has_failed_, true)) return;
  expects_reconnection_ = !cause.ok();
  transport_.close_connection(cause);
}

Task<> BlockDevice::watch_volume() {
  Result<std::shared_ptr<client::Volume>> volume;
  // The first delay lets the transport finish its construction.
  for (Duration delay = 1us; !volume.ok(); delay = std::clamp(2 * delay, kRetryDelay, kReopenDelay)) {
    co_await sleep_for(runtime_, delay);
    volume = co_await context_.open_volume(name_);
    open_error_ = is_transient(volume.status()) ? absl::OkStatus() : volume.status();
    changed_.notify_all();
    if (!volume.ok() && (open_error_.ok() || is_running()) && error_log_.try_acquire(runtime_.get_time()))
      log_warning("cannot open export={} for a guest yet: {}", name_.to_string(), get_message(volume.status()));
    if (is_running() && is_deletion(open_error_)) admission_ = open_error_;
    start_requests();
  }
  volume_ = *std::move(volume);
  name_.unique_id = volume_->get_unique_id();
  admission_.reset();
  volume_->add_connection();
  volume_->update_guest(claimant_);
  position_ = context_.nbd_server.add_position(name_);
  co_await volume_->wait_for_attachment_report();
  co_await position_->wait_before_first_request();
  is_ready_ = true;
  if (is_running() && !awaits_queue()) admit_guest();
  changed_.notify_all();
  start_requests();
  while (true) {
    transport_.handle_size_check();
    // The volumes of a pool share one lookup, because they share the tick. A lookup grows the open volume.
    co_await sleep_until(runtime_, runtime_.get_next_tick(kSizeCheckInterval));
    (co_await context_.open_volume(name_)).IgnoreError();
  }
}

Task<Status> BlockDevice::wait_for_volume() {
  while (!is_ready_ && open_error_.ok()) co_await changed_.wait();
  co_return open_error_;
}

// A reset of the device brings a new record, but the guest keeps its claim.
void BlockDevice::set_guest_record(GuestRecord& record) {
  if (record.guest_id == 0 && record_ != nullptr) {
    record.guest_id = record_->guest_id;
    if (is_holder(record_->claim_state)) record.claim_state = ClaimState::kMigrated;
  }
  record_ = &record;
  claimant_.state = &record.claim_state;
}

bool BlockDevice::has_migrated() const {
  return record_->volume_id.front() == 0 &&
         std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.ring.has_been_used(); });
}

bool BlockDevice::awaits_queue() const {
  return record_->started_queues.count() > queues_.size() || (has_migrated() && transport_.has_pending_queue());
}

// By the time of a reconnection or a migration, the socket may belong to another volume, or a rollback may have
// invalidated the guest's caches.
void BlockDevice::admit_guest() {
  std::string volume_id = name_.unique_id;
  volume_id.resize(record_->volume_id.size());
  if ((record_->volume_id.front() != 0 && !std::ranges::equal(record_->volume_id, volume_id)) || !are_rings_valid())
    return fail(absl::FailedPreconditionError("the running guest has used another volume than this socket has"));
  if (has_migrated()) {
    record_->has_migrated = 1;
    transport_.handle_migration();
  }
  mark_stale_guest();
  bind_rings();
  if (admission_) return;
  if (record_->has_stale_memory != 0) {
    admission_ = absl::DataLossError(
        "the guest's caches are outdated, or its memory lacks data because a gateway stopped during its migration; "
        "restart the guest");
  } else {
    admission_ = absl::OkStatus();
    start_writer();
    set_activity(ExclusiveState::RUNNING);
    if (record_->has_migrated != 0) admission_tasks_.spawn(learn_rollback_id());
  }
  std::ranges::copy(volume_id, record_->volume_id.begin());
  for (const auto& [index, queue] : queues_) handle_kick(index);
}

bool BlockDevice::are_rings_valid() const {
  const uint64_t served_id = std::max<uint64_t>(record_->served_rollback_id, 1) - 1;
  const std::array<uint64_t, 3> rollback_ids{0, volume_->get_known_rollback().rollback_id, served_id};
  return std::ranges::all_of(queues_, [&](const auto& entry) {
    const auto is_bound_to = [&](uint64_t id) { return entry.second.ring.is_bound_to(name_.unique_id, id); };
    return !entry.second.ring.is_bound() || std::ranges::any_of(rollback_ids, is_bound_to);
  });
}

// While a rollback refuses a gateway, the rings tell the later guests from that gateway's after a migration. Otherwise
// they name no rollback, so that saved memory can be restored together with a snapshot of its time.
void BlockDevice::bind_rings() {
  const client::KnownRollback rollback = volume_->get_known_rollback();
  const bool has_seen_rollback = record_->served_rollback_id == 0
                                     ? record_->has_migrated == 0
                                     : record_->served_rollback_id == rollback.rollback_id + 1;
  for (auto& [index, queue] : queues_) {
    if (has_seen_rollback || !queue.ring.is_bound())
      queue.ring.bind_volume(name_.unique_id, has_seen_rollback && rollback.refuses_gateway ? rollback.rollback_id : 0);
  }
}

// The record does not migrate. A rollback may have become known since the admission.
void BlockDevice::mark_stale_guest() {
  const uint64_t rollback_id = record_->served_rollback_id;
  Status status;
  if (rollback_id != 0) {
    status = volume_->resume_client(rollback_id - 1);
  } else if (record_->has_migrated != 0) {
    const uint64_t known_id = volume_->get_known_rollback().rollback_id;
    const auto has_seen_rollback = [&](const auto& entry) {
      return entry.second.ring.is_bound_to(name_.unique_id, known_id);
    };
    status = volume_->resume_migrated_client(std::ranges::any_of(queues_, has_seen_rollback) ? known_id : 0);
  }
  if (!status.ok()) record_->has_stale_memory = 1;
  if (record_->has_stale_memory == 0) return;
  for (auto& [index, queue] : queues_) queue.ring.mark_stale();
}

void BlockDevice::start_writer() {
  // A guest from a gateway of 0.5.0 may be the holder.
  if (record_->guest_id == 0 && record_->volume_id.front() != 0) record_->claim_state = ClaimState::kMigrated;
  claimant_.id = record_->guest_id;
  if (claimant_.id <= replication::kNbdClaimantId)
    claimant_.id = record_->guest_id = runtime_.get_random().draw_id<uint64_t>() | (replication::kNbdClaimantId + 1);
  claimant_.state = &record_->claim_state;
  writer_.emplace(runtime_, record_->writer_state, claimant_.id);
  if (has_migrated()) {
    uint16_t writer_tag = 0;
    for (const auto& [index, queue] : queues_) writer_tag = std::max(writer_tag, queue.ring.get_next_writer_tag());
    writer_->mark_migrated(writer_tag);
    if (std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.ring.is_holder(); }))
      record_->claim_state = ClaimState::kMigrated;
  }
  if (std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.ring.has_inherited_chain(); })) {
    std::vector<uint16_t> indices;
    for (const auto& [index, queue] : queues_) {
      indices.resize(std::max<size_t>(indices.size(), index + 1));
      indices[index] = queue.ring.get_used_index();
    }
    writer_->set_ring_digest(
        compute_crc32c({reinterpret_cast<const uint8_t*>(indices.data()), indices.size() * sizeof(uint16_t)}) | 1);
  }
  is_recovering_ = true;
  advance_recovery();
  admission_tasks_.spawn(volume_->register_writer(*writer_));
}

// A write that passed a started one of the same block would lie between two effects of that.
void BlockDevice::advance_recovery() {
  bool has_started_chain = false;
  is_recovering_ = false;
  for (const auto& [index, queue] : queues_) {
    has_started_chain |= !queue.is_broken && queue.ring.get_next_writer_tag() != 0;
    is_recovering_ |= !queue.is_broken && queue.ring.has_inherited_chain();
  }
  if (std::exchange(has_started_chain_, has_started_chain) && !has_started_chain) {
    for (const auto& [index, queue] : queues_) handle_kick(index);
  }
  if (!is_recovering_ && writer_) writer_->finish_recovery();
}

// The gateway's record can be outdated until it has fenced a shard. A guest that has migrated may send no request.
Task<> BlockDevice::learn_rollback_id() {
  for (; record_->served_rollback_id == 0; co_await sleep_for(runtime_, kReopenDelay)) {
    if ((co_await volume_->get_allocation(0, kBlockBytes)).ok()) co_return record_rollback_id();
  }
}

void BlockDevice::record_rollback_id() {
  if (record_->served_rollback_id != 0) return;
  if (const std::optional<uint64_t> rollback_id = volume_->get_served_rollback_id())
    record_->served_rollback_id = *rollback_id + 1;
  bind_rings();
}

void BlockDevice::set_activity(ExclusiveState::Activity activity) {
  claimant_.activity = activity;
  if (claimant_.id != 0) volume_->update_guest(claimant_);
}

Status BlockDevice::start_queue(const RingAddresses& addresses, uint16_t size, bool has_event_index) {
  Virtqueue ring(memory_, size, has_event_index);
  FEDPOOL_RETURN_IF_ERROR(ring.map_rings(addresses));
  ring.recover_chains();
  // QEMU discards the dirty log when a connection ends.
  if (!std::exchange(has_started_queue_, true)) memory_.mark_all_dirty();
  if (record_ == nullptr) set_guest_record(*(own_record_ = std::make_unique<GuestRecord>()));
  if (record_->volume_id.front() == 0 && ring.has_unsynchronized_log()) record_->has_stale_memory = 1;
  if (record_->has_stale_memory != 0) ring.mark_stale();
  if (!memory_.is_logging()) ring.end_logging();
  queues_.try_emplace(addresses.index, *this, addresses.index, std::move(ring));
  record_->started_queues.set(addresses.index);
  if (is_ready_ && (admission_ || !awaits_queue())) admit_guest();
  transport_.send_interrupt(addresses.index);  // An earlier gateway may have ended between a completion and its signal.
  handle_kick(addresses.index);
  return absl::OkStatus();
}

Status BlockDevice::remap_queue(const RingAddresses& addresses) {
  Virtqueue& ring = queues_.at(addresses.index).ring;
  FEDPOOL_RETURN_IF_ERROR(ring.map_rings(addresses));
  if (!memory_.is_logging()) ring.end_logging();
  return absl::OkStatus();
}

void BlockDevice::set_queue_enabled(uint32_t index, bool is_enabled) {
  queues_.at(index).is_enabled = is_enabled;
  handle_kick(index);
}

Task<uint16_t> BlockDevice::stop_queue(uint32_t index) {
  Queue& queue = queues_.at(index);
  queue.is_enabled = false;
  if (is_ready_ && queue.has_request()) admit_guest();  // No further queue starts.
  while (queue.request_count > 0 || queue.has_request()) co_await changed_.wait();
  if (writer_) {
    mark_stale_guest();
    bind_rings();
    queue.ring.set_holder(is_holder(record_->claim_state));
    if (record_->claim_state == ClaimState::kRefused) queue.ring.mark_stale();
  }
  queue.ring.end_logging();
  send_interrupt(queue);
  const uint16_t next_index = queue.ring.get_next_available_index();
  std::erase(scheduled_queues_, &queue);
  queues_.erase(index);
  record_->started_queues.reset(index);
  if (!is_running()) {
    admission_.reset();
    admission_tasks_.cancel_all();
    writer_.reset();
    is_recovering_ = has_started_chain_ = false;
    set_activity(memory_.is_logging() ? ExclusiveState::MIGRATING : ExclusiveState::STOPPED);
  }
  co_return next_index;
}

void BlockDevice::handle_kick(uint32_t index) {
  const auto queue = queues_.find(index);
  if (queue == queues_.end()) return;
  if (!std::exchange(queue->second.is_scheduled, true)) scheduled_queues_.push_back(&queue->second);
  if (!start_timer_.is_pending()) start_timer_.post();
}

void BlockDevice::start_requests() {
  if (!admission_ || has_failed_) return;
  if (const TimePoint now = runtime_.get_time(); now >= next_open_check_time_) {
    next_open_check_time_ = now + kMaxOpenCheckAge;
    if (transport_.is_disconnected()) return fail(absl::OkStatus());
  }
  for (uint64_t step_bytes = 0; !scheduled_queues_.empty() && !has_failed_;) {
    if (step_bytes >= kStepBudgetBytes) return start_timer_.start_after(1us);
    // The next completion resumes this loop.
    if (request_count_ >= options_.max_in_flight_requests) return;
    if (request_count_ > 0 && !memory_account_.can_add_bytes(kRequestStateBytes + kBlockBytes)) return;
    Queue& queue = *scheduled_queues_.front();
    scheduled_queues_.pop_front();
    queue.is_scheduled = queue.has_request() && (!has_started_chain_ || queue.ring.get_next_writer_tag() != 0);
    if (queue.is_scheduled) {
      scheduled_queues_.push_back(&queue);
      step_bytes += start_request(queue);
      if (is_recovering_) advance_recovery();
    }
    if (memory_.is_damaged()) fail(make_memory_error());
  }
}

uint64_t BlockDevice::start_request(Queue& queue) {
  WriteKind kind = queue.ring.has_inherited_chain() ? WriteKind::kQueued : WriteKind::kNew;
  if (queue.ring.get_next_writer_tag() != 0) kind = WriteKind::kStarted;
  Result<DescriptorChain> chain = queue.ring.take_chain();
  if (!chain.ok()) {
    break_queue(queue, chain.status());
    return kRequestStateBytes;
  }
  BlockRequest request = parse_request(*std::move(chain), memory_, volume_ ? volume_->get_size_bytes() : 0);
  if (!admission_->ok()) {
    log_failure(request, *admission_);
    request = {.chain = std::move(request.chain), .status_address = request.status_address};
    request.status = VIRTIO_BLK_S_IOERR;
  }
  const uint64_t state_bytes = kRequestStateBytes + request.chain.descriptor_count * kDescriptorBytes;
  const uint64_t cost_bytes = state_bytes + std::min(request.length / get_length_scale(request), kMaxPartBytes);
  const TimePoint now = runtime_.get_time();
  if (serial_detector_.record_request(now, request_count_ > 0))
    runtime_.poll_until(now + options_.serial_poll_duration);
  ++request_count_;
  ++queue.request_count;
  memory_account_.set_held_bytes(request_bytes_ += state_bytes, 0);
  tasks_.spawn(run_request(queue, std::move(request), kind, state_bytes));
  return cost_bytes;
}

Task<> BlockDevice::wait_for_write_memory() {
  const ScopedIncrement waiting(write_waiter_count_);
  const Mutex::Guard lock = co_await write_queue_.lock();
  while (!has_write_memory()) co_await write_finished_.wait();
}

Task<> BlockDevice::run_request(Queue& queue, BlockRequest request, WriteKind kind, uint64_t state_bytes) {
  std::optional<client::WriteRequest> write;
  if (request.operation == Operation::kWrite || request.operation == Operation::kWriteZeroes) {
    write.emplace(*writer_, request.offset, request.length, kind);
    if (write->has_predecessor()) co_await write->wait_for_predecessors();
    if (write_waiter_count_ > 0 || !has_write_memory()) co_await wait_for_write_memory();
    queue.ring.mark_started(request.chain.head, writer_->get_tag());
  }
  nbd::MemoryAccount& account = write ? write_account_ : memory_account_;
  uint64_t& held_bytes = write ? write_bytes_ : request_bytes_;
  uint64_t buffer_bytes = std::min(request.length / get_length_scale(request), kMaxPartBytes);
  const uint64_t max_buffer_bytes =
      account.can_add_bytes(buffer_bytes) ? kMaxPartBytes : account.get_guaranteed_bytes();
  const uint64_t part_bytes = max_buffer_bytes * get_length_scale(request);
  buffer_bytes = std::min(buffer_bytes, max_buffer_bytes);
  account.set_held_bytes(held_bytes += buffer_bytes, 0);
  if (request.operation == Operation::kRead && !has_started_read_) {
    co_await position_->wait_before_first_read();
    has_started_read_ = true;
  }
  const uint64_t end = request.offset + request.length;
  for (uint64_t offset = request.offset; offset < end && request.status == VIRTIO_BLK_S_OK && !has_failed_;) {
    // Parts end at block boundaries, so that each block is updated atomically.
    const uint64_t length = end - offset <= part_bytes ? end - offset : part_bytes - offset % kBlockBytes;
    // The guest may change its buffer, so all replicas and checksums use this copy.
    Buffer data = request.operation == Operation::kWrite ? Buffer::allocate(length) : Buffer();
    bool is_copied = request.chain.readable.read_bytes(memory_, data);
    Status status;
    while (is_copied && !has_failed_) {
      if (request.operation == Operation::kRead) {
        Task<Result<client::BufferList>> read = offset == request.offset && status.ok()
                                                    ? volume_->read_buffers(offset, length)
                                                    : volume_->read_later_part(offset, length);
        const Result<client::BufferList> buffers = co_await read;
        status = buffers.status();
        is_copied = !status.ok() || std::ranges::all_of(*buffers, [&](const Buffer& buffer) {
          return !has_failed_ && request.chain.writable.write_bytes(memory_, buffer);
        });
      } else {
        status = co_await volume_->write_part(*write, offset, length, data, transport_);
      }
      if (status.ok() || !should_retry(request, status)) break;
      co_await sleep_for(runtime_, kRetryDelay);
    }
    if (!is_copied || !status.ok()) request.status = VIRTIO_BLK_S_IOERR;
    if (is_copied && status.ok() && !has_failed_ && offset != request.offset &&
        (request.operation == Operation::kRead || !data.empty()))
      volume_->join_request_part(request.operation == Operation::kWrite);
    offset += length;
    // A part may complete at once, and must not keep the event loop from the other volumes.
    if (offset < end) co_await sleep_for(runtime_, 1us);
  }
  if (!has_failed_) {
    finish_request(queue, request);
    if (write) write->mark_completed();
  }
  account.set_held_bytes(held_bytes -= buffer_bytes, 0);
  if (write && write_waiter_count_ > 0) write_finished_.notify_all();
  write.reset();
  --request_count_;
  memory_account_.set_held_bytes(request_bytes_ -= state_bytes, 0);
  if (--queue.request_count == 0) changed_.notify_all();
  if (!scheduled_queues_.empty() && !start_timer_.is_pending()) start_timer_.start_after(1us);
}

bool BlockDevice::should_retry(const BlockRequest& request, const Status& status) {
  if (transport_.is_disconnected()) fail(absl::OkStatus());
  if (has_failed_) return false;
  log_failure(request, status);
  return is_transient(status);
}

void BlockDevice::log_failure(const BlockRequest& request, const Status& status) {
  if (!error_log_.try_acquire(runtime_.get_time())) return;
  log_warning("{} a vhost-user request to export={} at offset={}: {}", is_transient(status) ? "retrying" : "failing",
              name_.to_string(), request.offset, get_message(status));
}

void BlockDevice::finish_request(Queue& queue, BlockRequest& request) {
  uint64_t written_bytes = request.operation == Operation::kRead ? request.length : 0;
  if (request.operation == Operation::kGetId) {
    // The end of a longer ID distinguishes the volumes of a pool.
    std::array<uint8_t, VIRTIO_BLK_ID_BYTES> id{};
    std::ranges::copy(to_bytes(name_.unique_id).last(std::min(name_.unique_id.size(), id.size())), id.begin());
    written_bytes = std::min<uint64_t>(id.size(), request.chain.writable.get_size_bytes());
    if (!request.chain.writable.write_bytes(memory_, ByteSpan(id).first(written_bytes))) {
      request.status = VIRTIO_BLK_S_IOERR;
    }
  }
  if (request.status == VIRTIO_BLK_S_OK) record_rollback_id();
  if (writer_) queue.ring.set_holder(is_holder(record_->claim_state));
  if (!memory_.write_bytes(request.status_address, get_object_bytes(request.status))) {
    return break_queue(queue, absl::InvalidArgumentError("the status byte of a request is outside the memory table"));
  }
  queue.ring.complete_chain(request.chain.head, (request.status == VIRTIO_BLK_S_OK ? written_bytes : 0) + 1);
  if (!queue.interrupt_timer.is_pending()) queue.interrupt_timer.post();
}

void BlockDevice::break_queue(Queue& queue, const Status& cause) {
  if (memory_.is_damaged()) return fail(make_memory_error());
  if (error_log_.try_acquire(runtime_.get_time())) {
    log_warning("queue_index={} of export={} stops until the guest resets the device: {}", queue.index,
                name_.to_string(), get_message(cause));
  }
  queue.is_broken = true;
  if (is_recovering_) advance_recovery();
  transport_.report_queue_error(queue.index);
  changed_.notify_all();
}

void BlockDevice::send_interrupt(Queue& queue) {
  if (has_failed_) return;
  if (queue.ring.take_interrupt()) transport_.send_interrupt(queue.index);
  if (memory_.is_damaged()) fail(make_memory_error());
}

}  // namespace fedpool::vhost
