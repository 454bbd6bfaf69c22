#include "simulation/cluster/nbd_connection.h"

#include <map>

#include "base/check.h"
#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "nbd/channel.h"
#include "simulation/cluster/nbd_messages.h"

namespace fedpool::simulation {
namespace {

using nbd::Big32;
using nbd::Big64;

constexpr Duration kConnectTimeout = 10s;

Status make_closed_error() { return absl::AbortedError("the gateway has closed the connection"); }

class NbdConnection final : public FrontEndConnection {
 public:
  NbdConnection(SimulatedProcess& process, std::unique_ptr<Stream> socket)
      : process_(process),
        socket_(*socket),
        gateway_activity_(watch_peer(*socket)),
        channel_(process),
        replied_(process) {
    channel_.attach_stream(std::move(socket));
  }

  Task<Status> run_handshake(const NbdClientOptions& options) {
    if (!co_await channel_.read_value<nbd::Greeting>()) co_return make_closed_error();
    send_text(nbd::encode_client_flags());
    if (options.tls) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await run_option(nbd::encode_option(nbd::kOptionStartTls)));
      Result<std::unique_ptr<Stream>> stream = co_await connect_tls(process_, channel_.detach_stream(), *options.tls);
      FEDPOOL_CO_RETURN_IF_ERROR(stream.status());
      channel_.attach_stream(*std::move(stream));
    }
    has_structured_replies_ = options.uses_structured_replies;
    if (has_structured_replies_) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await run_option(nbd::encode_option(nbd::kOptionStructuredReply)));
      FEDPOOL_CO_RETURN_IF_ERROR(co_await run_option(nbd::encode_set_meta_context(options.export_name)));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_option(nbd::encode_go(options.export_name)));
    tasks_.spawn(receive_replies());
    co_return absl::OkStatus();
  }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    const uint16_t flags = has_structured_replies_ ? draw_flag(nbd::kFlagDontFragment) : 0;
    const auto exchange = send_request(nbd::kCommandRead, flags, offset, length);
    exchange->data = Buffer::allocate(length);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_reply(*exchange));
    FEDPOOL_CHECK(exchange->received_bytes == length, "malformed NBD reply: received_bytes={} for length={}",
                  exchange->received_bytes, length);
    co_return exchange->data;
  }

  Task<Status> write(uint64_t offset, Buffer data) override {
    const auto exchange = send_request(nbd::kCommandWrite, draw_flag(nbd::kFlagFua), offset, data.size());
    channel_.get_stream().write(std::move(data));
    co_return co_await wait_for_reply(*exchange);
  }

  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override {
    const bool is_trim = process_.get_random().draw_bool(0.5);
    const auto exchange = send_request(is_trim ? nbd::kCommandTrim : nbd::kCommandWriteZeroes, 0, offset, length);
    co_return co_await wait_for_reply(*exchange);
  }

  Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    if (!has_structured_replies_) co_return std::vector{client::AllocationExtent{length, false}};
    const auto exchange = send_request(nbd::kCommandBlockStatus, draw_flag(nbd::kFlagOneExtent), offset, length);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_reply(*exchange));
    FEDPOOL_CHECK(!exchange->extents.empty() && exchange->received_bytes <= length,
                  "malformed NBD reply: extents of {} bytes for length={}", exchange->received_bytes, length);
    co_return exchange->extents;
  }

  void request_disconnect() override { channel_.write_value(nbd::Request{.command = nbd::kCommandDisconnect}); }
  void shut_down_sending() override { simulation::shut_down_sending(socket_); }
  [[nodiscard]] bool is_open() const override { return !tasks_.is_empty(); }
  [[nodiscard]] std::shared_ptr<const PeerActivity> get_gateway_activity() const override { return gateway_activity_; }

 private:
  // A request, and the parts of its reply so far.
  struct Exchange {
    nbd::Request request;
    Buffer data;
    std::vector<client::AllocationExtent> extents;
    uint64_t received_bytes = 0;  // Of `data`, or described by `extents`.
    uint32_t error = nbd::kSuccess;
    bool is_answered = false;
  };

  uint16_t draw_flag(nbd::CommandFlag flag) { return process_.get_random().draw_bool(0.3) ? flag : 0; }

  void send_text(const std::string& text) { channel_.get_stream().write_copy(to_bytes(text)); }

  Task<Status> run_option(std::string option) {
    send_text(option);
    while (const auto reply = co_await channel_.read_value<nbd::OptionReplyHeader>()) {
      const std::optional<Buffer> payload = co_await channel_.read_bytes(reply->length);
      if (!payload) break;
      if (reply->type == nbd::kReplyAck) co_return absl::OkStatus();
      if (reply->type == nbd::kReplyUnknown) co_return absl::NotFoundError(std::string(to_text(*payload)));
      if (reply->type >= nbd::kReplyUnsupported) co_return absl::UnavailableError(std::string(to_text(*payload)));
    }
    co_return make_closed_error();
  }

  std::shared_ptr<Exchange> send_request(nbd::Command command, uint16_t flags, uint64_t offset, uint64_t length) {
    const nbd::Request request{.flags = flags,
                               .command = command,
                               .cookie = ++last_cookie_,
                               .offset = offset,
                               .length = static_cast<uint32_t>(length)};
    channel_.write_value(request);
    return exchanges_[last_cookie_] = std::make_shared<Exchange>(Exchange{.request = request});
  }

  Task<Status> wait_for_reply(const Exchange& exchange) {
    while (!exchange.is_answered && is_open()) co_await replied_.wait();
    if (!exchange.is_answered) co_return make_closed_error();
    if (exchange.error == nbd::kErrorNoSpace) co_return absl::ResourceExhaustedError("the gateway has replied ENOSPC");
    if (exchange.error == nbd::kErrorIo) co_return absl::UnavailableError("the gateway has replied EIO");
    FEDPOOL_CHECK(exchange.error == nbd::kSuccess, "malformed NBD reply: error={} for a valid request", exchange.error);
    co_return absl::OkStatus();
  }

  Task<> receive_replies() {
    while (co_await channel_.fill_input(sizeof(Big32))) {
      const bool is_chunk = channel_.get_input().peek_value<Big32>() == nbd::kChunkMagic;
      if (!co_await (is_chunk ? receive_chunk() : receive_simple_reply())) break;
    }
    replied_.notify_all();
  }

  Exchange& find_exchange(uint64_t cookie) {
    FEDPOOL_CHECK(exchanges_.contains(cookie), "malformed NBD reply: cookie={} is not in flight", cookie);
    return *exchanges_.at(cookie);
  }

  void finish_exchange(Exchange& exchange) {
    exchange.is_answered = true;
    exchanges_.erase(exchange.request.cookie.value());
    replied_.notify_all();
  }

  // These return false at the end of the stream.
  Task<bool> receive_simple_reply() {
    const auto reply = co_await channel_.read_value<nbd::SimpleReply>();
    if (!reply) co_return false;
    FEDPOOL_CHECK(reply->magic == nbd::kSimpleReplyMagic, "malformed NBD reply: magic={:#x}", reply->magic.value());
    Exchange& exchange = find_exchange(reply->cookie);
    exchange.error = reply->error;
    if (exchange.request.command == nbd::kCommandRead && reply->error == nbd::kSuccess) {
      FEDPOOL_CHECK(!has_structured_replies_, "malformed NBD reply: a simple reply to a structured read");
      const std::optional<Buffer> data = co_await channel_.read_bytes(exchange.request.length);
      if (!data) co_return false;
      store_data(exchange, exchange.request.offset, *data);
    }
    finish_exchange(exchange);
    co_return true;
  }

  Task<bool> receive_chunk() {
    const auto header = co_await channel_.read_value<nbd::ChunkHeader>();
    if (!header) co_return false;
    FEDPOOL_CHECK(has_structured_replies_, "malformed NBD reply: a chunk without structured replies");
    const std::optional<Buffer> bytes = co_await channel_.read_bytes(header->length);
    if (!bytes) co_return false;
    ByteQueue payload;
    payload.push(*bytes);
    Exchange& exchange = find_exchange(header->cookie);
    if (header->type == nbd::kChunkData) {
      if ((header->flags & nbd::kChunkDone) == 0) FEDPOOL_COVER("front_end.read_in_chunks");
      const uint64_t offset = payload.take_value<Big64>();
      store_data(exchange, offset, payload.take_bytes(payload.size()));
    } else if (header->type == nbd::kChunkBlockStatus) {
      payload.drop_bytes(sizeof(Big32));
      while (!payload.empty()) {
        const auto extent = payload.take_value<nbd::ExtentDescriptor>();
        exchange.extents.push_back({extent.length, extent.flags == nbd::kExtentHoleAndZero});
        exchange.received_bytes += extent.length;
      }
    } else if (header->type == nbd::kChunkError) {
      exchange.error = payload.take_value<nbd::ErrorChunk>().error;
    } else {
      FEDPOOL_CHECK(header->type == nbd::kChunkNone, "malformed NBD reply: type={}", header->type.value());
    }
    if ((header->flags & nbd::kChunkDone) != 0) finish_exchange(exchange);
    co_return true;
  }

  static void store_data(Exchange& exchange, uint64_t offset, const Buffer& data) {
    const uint64_t first_offset = exchange.request.offset;
    FEDPOOL_CHECK(offset >= first_offset && offset - first_offset + data.size() <= exchange.data.size(),
                  "malformed NBD reply: {} bytes at offset={} are outside the request", data.size(), offset);
    std::ranges::copy(data, exchange.data.data() + (offset - first_offset));
    exchange.received_bytes += data.size();
  }

  SimulatedProcess& process_;
  Stream& socket_;  // Below TLS. channel_ owns it.
  std::shared_ptr<const PeerActivity> gateway_activity_;
  nbd::Channel channel_;
  bool has_structured_replies_ = false;
  uint64_t last_cookie_ = 0;
  std::map<uint64_t, std::shared_ptr<Exchange>> exchanges_;
  Condition replied_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<FrontEndConnection>>> connect_nbd(SimulatedProcess& process, NbdClientOptions options) {
  Result<std::unique_ptr<Stream>> socket = co_await process.get_network().connect(options.address, kConnectTimeout);
  FEDPOOL_CO_RETURN_IF_ERROR(socket.status());
  auto connection = std::make_unique<NbdConnection>(process, *std::move(socket));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await connection->run_handshake(options));
  co_return connection;
}

}  // namespace fedpool::simulation
