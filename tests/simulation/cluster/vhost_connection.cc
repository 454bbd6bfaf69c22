#include "simulation/cluster/vhost_connection.h"

#include "base/test_hooks.h"
#include "nbd/channel.h"
#include "unit/vhost/queue_driver.h"
#include "vhost/block_device.h"

namespace fedpool::simulation {
namespace {

constexpr uint16_t kQueueSize = 8;
constexpr uint64_t kMaxPayloadBytes = 2 * kMiB;
constexpr Duration kConnectTimeout = 10s;
constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kSourceLifetime = 2s;
constexpr uint8_t kSignal = 1;

Status make_closed_error() { return absl::AbortedError("the gateway has closed the connection"); }

}  // namespace

struct VhostGuest {
  explicit VhostGuest(VhostClientOptions options) : options(std::move(options)) { queue.set_memory(memory.get()); }

  VhostClientOptions options;
  vhost::QueueDriver queue{0, kQueueSize, kMaxPayloadBytes};
  // calloc() touches no page.
  std::unique_ptr<uint8_t, decltype(&std::free)> memory{static_cast<uint8_t*>(std::calloc(queue.get_end_address(), 1)),
                                                        std::free};
  std::unique_ptr<vhost::GuestRecord> record = std::make_unique<vhost::GuestRecord>();
};

class VhostListener::Session final : private vhost::DeviceTransport {
 public:
  Session(VhostListener& listener, std::unique_ptr<Stream> socket)
      : listener_(listener), channel_(listener.runtime_), destroy_timer_(listener.runtime_, [this] {
          listener_.sessions_.remove_if([this](const auto& session) { return session.get() == this; });
        }) {
    channel_.attach_stream(std::move(socket));
    tasks_.spawn(serve_guest());
  }

  void keep_attachment() {
    if (device_) device_->keep_attachment();
  }

 private:
  [[nodiscard]] bool is_disconnected() const override {
    return destroy_timer_.is_pending() || channel_.is_peer_closed();
  }
  void send_interrupt(uint32_t /*queue_index*/) override { channel_.write_value(kSignal); }
  void report_queue_error(uint32_t /*queue_index*/) override { FEDPOOL_CHECK(false, "a valid queue has stopped"); }
  void handle_size_check() override {}
  void close_connection(const Status& /*cause*/) override { destroy_timer_.post(); }

  // The first interrupt ends the handshake.
  Task<> start_device() {
    Status status = co_await device_->wait_for_volume();
    if (status.ok() && !is_disconnected())
      status = device_->start_queue(guest_->queue.get_ring_addresses(), kQueueSize, /*has_event_index=*/true);
    if (!status.ok()) device_->fail(status);
  }

  Task<> serve_guest() {
    if (const auto index = co_await channel_.read_value<uint64_t>()) guest_ = listener_.guests_.at(*index).lock();
    if (!guest_) co_return close_connection(absl::OkStatus());
    memory_.set_regions({{.bytes = {guest_->memory.get(), guest_->queue.get_end_address()}}});
    DeviceTransport& transport = *this;
    const vhost::DeviceContext context{listener_.runtime_,
                                       [this](const ExportName& name) { return listener_.catalog_.open_volume(name); },
                                       listener_.nbd_server_, listener_.options_};
    device_.emplace(context, guest_->options.name, memory_, transport);
    device_->set_guest_record(*guest_->record);
    tasks_.spawn(start_device());
    while (co_await channel_.read_value<uint8_t>()) device_->handle_kick(0);
    device_->fail(absl::OkStatus());
  }

  VhostListener& listener_;
  nbd::Channel channel_;
  Timer destroy_timer_;
  std::shared_ptr<VhostGuest> guest_;
  vhost::GuestMemory memory_;
  std::optional<vhost::BlockDevice> device_;
  TaskScope tasks_;
};

VhostListener::VhostListener(Runtime& runtime, client::VolumeCatalog& catalog, nbd::Server& nbd_server,
                             nbd::ServerOptions options, const Address& address, const VhostGuestTable& guests)
    : runtime_(runtime), catalog_(catalog), nbd_server_(nbd_server), options_(std::move(options)), guests_(guests) {
  const auto add_session = [this](std::unique_ptr<Stream> socket) {
    sessions_.push_back(std::make_unique<Session>(*this, std::move(socket)));
  };
  listener_ = runtime.get_network().listen(address, add_session).value();
}

VhostListener::~VhostListener() {
  for (const std::unique_ptr<Session>& session : sessions_) session->keep_attachment();
}

namespace {

class VhostConnection final : public FrontEndConnection {
 public:
  VhostConnection(SimulatedProcess& process, VhostGuestTable& guests, VhostClientOptions options)
      : process_(process),
        guest_(std::make_shared<VhostGuest>(std::move(options))),
        guest_index_(guests.size()),
        changed_(process) {
    guests.push_back(guest_);
  }

  Task<Status> start() {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await connect_socket());
    tasks_.spawn(receive_interrupts());
    co_return absl::OkStatus();
  }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    Buffer data = Buffer::allocate(length);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_request(VIRTIO_BLK_T_IN, offset, length, data));
    co_return data;
  }
  Task<Status> write(uint64_t offset, Buffer data) override {
    return run_request(VIRTIO_BLK_T_OUT, offset, data.size(), data);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override {
    const uint32_t type = process_.get_random().draw_bool(0.5) ? VIRTIO_BLK_T_DISCARD : VIRTIO_BLK_T_WRITE_ZEROES;
    return run_request(type, offset, length, {});
  }
  Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t /*offset*/, uint64_t length) override {
    co_return std::vector{client::AllocationExtent{length, false}};
  }

  void request_disconnect() override { FEDPOOL_CHECK(false, "vhost-user has no disconnect request"); }
  void shut_down_sending() override { simulation::shut_down_sending(channel_->get_stream()); }
  [[nodiscard]] bool is_open() const override { return !tasks_.is_empty(); }
  [[nodiscard]] std::shared_ptr<const PeerActivity> get_gateway_activity() const override { return gateway_activity_; }

 private:
  struct Exchange {
    Buffer read_data;
    uint64_t payload_bytes = 0;
    std::optional<uint8_t> status;
  };

  Task<Status> connect_socket() {
    auto socket = co_await process_.get_network().connect(guest_->options.address, kConnectTimeout);
    FEDPOOL_CO_RETURN_IF_ERROR(socket.status());
    gateway_activity_ = watch_peer(**socket);
    channel_ = std::make_unique<nbd::Channel>(process_);
    channel_->attach_stream(*std::move(socket));
    channel_->write_value(guest_index_);
    co_return co_await channel_->read_value<uint8_t>() ? absl::OkStatus() : make_closed_error();
  }

  Task<Status> run_request(uint32_t type, uint64_t offset, uint64_t length, Buffer data) {
    FEDPOOL_CHECK(data.size() <= kMaxPayloadBytes, "length={} exceeds a slot", length);
    const auto find_free_slot = [this] { return std::ranges::find(exchanges_, nullptr) - exchanges_.begin(); };
    while (is_open() && find_free_slot() == kQueueSize) co_await changed_.wait();
    if (!is_open()) co_return make_closed_error();
    const uint16_t slot_index = find_free_slot();
    const auto exchange = exchanges_[slot_index] = std::make_shared<Exchange>();
    exchange->payload_bytes = data.size();
    if (type == VIRTIO_BLK_T_IN) exchange->read_data = data;
    if (type == VIRTIO_BLK_T_OUT) std::ranges::copy(data, guest_->queue.get_data(slot_index, length).begin());
    guest_->queue.add_request(slot_index, type, offset, length);
    if (guest_->queue.publish_requests()) channel_->write_value(kSignal);
    while (!exchange->status && is_open()) co_await changed_.wait();
    if (!exchange->status) co_return make_closed_error();
    if (exchange->status == VIRTIO_BLK_S_IOERR) co_return absl::UnavailableError("the request has an I/O error");
    FEDPOOL_CHECK(exchange->status == VIRTIO_BLK_S_OK, "a valid request has status={}", *exchange->status);
    co_return absl::OkStatus();
  }

  void take_completions() {
    while (const std::optional<uint16_t> slot_index = guest_->queue.take_completion()) {
      const std::shared_ptr<Exchange> exchange = std::move(exchanges_[*slot_index]);
      FEDPOOL_CHECK(exchange != nullptr, "slot_index={} has completed twice", *slot_index);
      exchange->status = guest_->queue.get_status(*slot_index);
      std::ranges::copy(guest_->queue.get_data(*slot_index, exchange->read_data.size()), exchange->read_data.begin());
      FEDPOOL_COVER("front_end.vhost_completion");
    }
    changed_.notify_all();
  }

  [[nodiscard]] bool is_registered(VhostGuest& guest) const {
    if (guest.record->writer_state.front() == 0) return false;
    const client::PersistentWriter writer(process_, guest.record->writer_state, /*new_id=*/0);
    return std::ranges::all_of(guest_->options.shard_indices,
                               [&](uint32_t index) { return writer.is_registered(index); });
  }

  void migrate_guest(const VhostEndpoint& destination) {
    FEDPOOL_COVER("guest.migration");
    take_completions();
    const std::shared_ptr<VhostGuest> source = std::exchange(guest_, std::make_shared<VhostGuest>(guest_->options));
    guest_->options.address = destination.address;
    guest_->queue = source->queue;
    guest_->queue.set_memory(guest_->memory.get());
    std::copy(source->memory.get(), source->queue.get_data(0, 0).data(), guest_->memory.get());
    for (uint16_t index = 0; index < kQueueSize; ++index) {
      if (!exchanges_[index]) continue;
      std::ranges::copy(source->queue.get_data(index, exchanges_[index]->payload_bytes),
                        guest_->queue.get_data(index, 0).data());
    }
    const uint64_t source_index = std::exchange(guest_index_, destination.guests->size());
    destination.guests->push_back(guest_);
    if (source->options.reconnects_source) sources_.spawn(reconnect_source(source, source_index, guest_));
  }

  Task<> reconnect_source(std::shared_ptr<VhostGuest> source, uint64_t source_index,
                          std::shared_ptr<VhostGuest> destination) {
    do {
      co_await sleep_for(process_, process_.get_random().add_jitter(kSourceLifetime) / 8);
    } while (!is_registered(*destination));
    auto socket = co_await process_.get_network().connect(source->options.address, kConnectTimeout);
    if (!socket.ok()) co_return;
    FEDPOOL_COVER("guest.source_reconnected");
    nbd::Channel channel(process_);
    channel.attach_stream(*std::move(socket));
    channel.write_value(source_index);
    co_await sleep_for(process_, kSourceLifetime);
  }

  Task<> receive_interrupts() {
    while (true) {
      take_completions();
      if (co_await channel_->read_value<uint8_t>()) continue;
      if (!guest_->options.resends_writes) co_return changed_.notify_all();
      if (guest_->options.choose_destination && is_registered(*guest_)) {
        if (const std::optional<VhostEndpoint> destination = guest_->options.choose_destination())
          migrate_guest(*destination);
      }
      while (!(co_await connect_socket()).ok()) co_await sleep_for(process_, kReconnectDelay);
    }
  }

  SimulatedProcess& process_;
  std::shared_ptr<VhostGuest> guest_;
  uint64_t guest_index_;
  std::unique_ptr<nbd::Channel> channel_;
  std::shared_ptr<const PeerActivity> gateway_activity_;
  std::array<std::shared_ptr<Exchange>, kQueueSize> exchanges_;  // By slot index. Null if the slot is free.
  Condition changed_;
  TaskScope sources_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<FrontEndConnection>>> connect_vhost(SimulatedProcess& process, VhostGuestTable& guests,
                                                                VhostClientOptions options) {
  auto connection = std::make_unique<VhostConnection>(process, guests, std::move(options));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await connection->start());
  co_return connection;
}

}  // namespace fedpool::simulation
