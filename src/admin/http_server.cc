#include "admin/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "admin/json_views.h"
#include "base/log.h"
#include "nbd/peer_prober.h"
#include "runtime/condition.h"

namespace fedpool::admin {
namespace {

namespace http = boost::beast::http;

using RequestParser = http::request_parser<http::string_body>;

constexpr Duration kLingerTimeout = 250ms;
// Every response starts with it.
constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";

HttpResponse make_parse_error_response(boost::beast::error_code error) {
  const unsigned status_code = error == http::error::body_limit ? 413 : error == http::error::header_limit ? 431 : 400;
  return make_error_response(status_code, absl::InvalidArgumentError("invalid HTTP request: " + error.message()));
}

std::string serialize_header(const HttpResponse& response, bool is_keep_alive) {
  http::response_header<> header;
  header.result(response.status_code);
  header.set(http::field::connection, is_keep_alive ? "keep-alive" : "close");
  if (header.result() != http::status::no_content) {
    header.set(http::field::content_type, response.content_type);
    header.set(http::field::content_length, std::to_string(response.body.size()));
  }
  header.set(http::field::cache_control, "no-store");
  header.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  header.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) header.set(name, value);
  return (std::ostringstream() << header).str();
}

}  // namespace

HttpResponse make_error_response(unsigned status_code, const Status& status) {
  const Json error = {{"code", absl::AsciiStrToLower(absl::StatusCodeToString(status.code()))},
                      {"message", get_message(status)}};
  return {status_code, "application/json", serialize_json({{"error", error}})};
}

class HttpServer::Connection final : public StreamHandler {
 public:
  Connection(Runtime& runtime, std::unique_ptr<Stream> stream)
      : runtime_(runtime), stream_(std::move(stream)), changed_(runtime) {
    stream_->set_handler(*this);
  }

  // Answers one request, and returns whether another may follow.
  Task<bool> serve_request(const HttpServer& server) {
    RequestParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
    std::string authorization;
    const boost::beast::error_code error = co_await read_request(parser, authorization);
    if (error == http::error::end_of_stream) co_return false;
    if (error) {
      const HttpResponse refusal = make_parse_error_response(error);
      log_change(parser, refusal);
      co_await write_response(refusal, /*is_keep_alive=*/false, /*has_body=*/true);
      co_await discard_input();
      co_return false;
    }
    const auto& request = parser.get();
    const bool is_head = request.method() == http::verb::head;
    is_idle_ = false;
    const auto admit_tenant = [&](uint64_t tenant_id) {
      if (server.has_room_for_tenant(tenant_id)) tenant_id_ = tenant_id;
      return tenant_id_.has_value();
    };
    Task<HttpResponse> call =
        server.handler_({is_head ? "GET" : request.method_string(), request.target(), authorization, request.body(),
                         stream_->get_peer_address(), [this] { return confirm_client(); }, admit_tenant});
    if (!is_head && request.method() != http::verb::get) call = run_while_connected(std::move(call));
    const HttpResponse response = co_await call;
    log_change(parser, response);
    const bool is_sent = co_await write_response(response, request.keep_alive(), !is_head);
    is_idle_ = true;
    tenant_id_.reset();
    co_return is_sent&& request.keep_alive();
  }

  // Present while a request of a tenant is in progress.
  [[nodiscard]] std::optional<uint64_t> get_tenant_id() const { return tenant_id_; }

  // Returns false if a request is in progress.
  bool close_if_idle() {
    if (!is_idle_ || is_input_closed_) return false;
    handle_close(absl::OkStatus());
    return true;
  }

 private:
  void log_change(const RequestParser& parser, const HttpResponse& response) const {
    const std::string method(parser.get().method_string());
    if (method.empty() || method == "GET" || method == "HEAD") return;
    log_info("audit: caller=http address={} requests: {:.20} {:.300}: status_code={}", stream_->get_peer_address(),
             method, std::string(parser.get().target()), response.status_code);
  }

  // A client that has given up repeats its change elsewhere, and may then reuse the name. A half-closed connection
  // looks the same as a closed one.
  Task<HttpResponse> run_while_connected(Task<HttpResponse> call) {
    std::optional<HttpResponse> response;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      Task<HttpResponse> scoped_call = std::move(call);  // Ends with the scope.
      response = co_await scoped_call;
      changed_.notify_all();
    });
    while (!response && !is_input_closed_) {
      stream_->set_reading(input_.size() < kMaxHeaderBytes);
      co_await changed_.wait();
    }
    if (response) co_return *std::move(response);
    co_return make_error_response(
        503, absl::UnavailableError("the client closed its side of the connection, which cancels a change"));
  }

  // A partition can hold back the client's FIN, so only the acknowledgment of a byte of the response is a proof.
  Task<Status> confirm_client() {
    const auto send_probe = [this] {
      if (probe_bytes_ < kResponsePrefix.size())
        stream_->write_copy(to_bytes(kResponsePrefix.substr(probe_bytes_++, 1)));
      return true;
    };
    nbd::PeerProber prober(runtime_, *stream_, send_probe, runtime_.get_time());
    const Status status = co_await prober.wait_for_proof(1, 1, kTransferTimeout);
    if (status.ok() && !stream_->is_peer_closed()) co_return status;
    co_return absl::CancelledError("the client is not known to be connected, which cancels a change; repeat it");
  }

  void handle_data(Buffer data) override {
    input_ += to_text(data);
    // Also defers the end of stream from a half-closed client until the response to a GET is sent.
    stream_->set_reading(false);
    changed_.notify_all();
  }

  void handle_drain() override { changed_.notify_all(); }

  void handle_close(Status status) override {
    is_input_closed_ = true;
    has_failed_ = !status.ok();
    changed_.notify_all();
  }

  Task<bool> wait_for_input(TimePoint deadline) {
    if (is_input_closed_) co_return false;
    stream_->set_reading(true);
    co_return co_await changed_.wait_until(deadline);
  }

  // Returns end_of_stream after a close or a timeout. Stores the header's field in `authorization`, because the parser
  // adds the fields of a trailer to those of the header.
  Task<boost::beast::error_code> read_request(RequestParser& parser, std::string& authorization) {
    const TimePoint deadline = runtime_.get_time() + kTransferTimeout;
    for (size_t header_bytes = 0; !parser.is_done();) {
      const bool was_header_done = parser.is_header_done();
      // The parser's own header_limit covers only one call and no trailer, and it throws for a field of 64 KiB.
      const size_t max_input_bytes = kMaxHeaderBytes - (was_header_done ? 0 : header_bytes);
      const bool is_at_limit = input_.size() >= max_input_bytes;
      boost::beast::error_code error = http::error::need_more;
      size_t consumed_bytes = 0;
      if (!input_.empty()) {
        error = {};
        consumed_bytes = parser.put(boost::asio::buffer(input_, max_input_bytes), error);
        input_.erase(0, consumed_bytes);
        if (!was_header_done) header_bytes += consumed_bytes;
      }
      if (error == http::error::need_more) {
        if (is_at_limit && consumed_bytes == 0) co_return http::error::header_limit;
        if (!is_at_limit && !co_await wait_for_input(deadline)) co_return http::error::end_of_stream;
      } else if (error) {
        co_return error;
      } else if (!was_header_done) {
        authorization = parser.get()[http::field::authorization];
        if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
          stream_->write_copy(to_bytes("HTTP/1.1 100 Continue\r\n\r\n"));
        }
      }
    }
    co_return boost::beast::error_code();
  }

  // Returns whether the whole response was sent.
  Task<bool> write_response(const HttpResponse& response, bool is_keep_alive, bool has_body) {
    if (has_failed_) co_return false;
    stream_->write_copy(to_bytes(serialize_header(response, is_keep_alive).substr(std::exchange(probe_bytes_, 0))));
    if (has_body) stream_->write_copy(to_bytes(response.body));
    const TimePoint deadline = runtime_.get_time() + kTransferTimeout;
    while (stream_->get_pending_write_bytes() > 0) {
      if (has_failed_ || runtime_.get_time() >= deadline) co_return false;
      // A stream reports no drain after its end.
      co_await changed_.wait_until(is_input_closed_ ? runtime_.get_time() + 5ms : deadline);
    }
    co_return true;
  }

  // Closing a socket with unread input resets the connection, which may discard the response at the client.
  Task<> discard_input() {
    const TimePoint deadline = runtime_.get_time() + kLingerTimeout;
    while (runtime_.get_time() < deadline && co_await wait_for_input(deadline)) input_.clear();
  }

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;
  Condition changed_;
  std::string input_;
  size_t probe_bytes_ = 0;  // Of the next response, which have been sent already.
  std::optional<uint64_t> tenant_id_;
  bool is_idle_ = true;
  bool is_input_closed_ = false;
  bool has_failed_ = false;
};

Status HttpServer::listen(const Address& address) {
  auto listener = runtime_.get_network().listen(
      address, [this](std::unique_ptr<Stream> stream) { tasks_.spawn(serve_connection(std::move(stream))); });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

bool HttpServer::has_room_for_tenant(uint64_t tenant_id) const {
  const size_t own_count = std::ranges::count(connections_, std::optional(tenant_id), &Connection::get_tenant_id);
  const size_t total_count =
      connections_.size() - std::ranges::count(connections_, std::optional<uint64_t>(), &Connection::get_tenant_id);
  return own_count + total_count + kReservedConnectionCount < kMaxConnectionCount;
}

Task<> HttpServer::serve_connection(std::unique_ptr<Stream> stream) {
  if (connections_.size() >= kMaxConnectionCount && !std::ranges::any_of(connections_, &Connection::close_if_idle)) {
    co_return;
  }
  Connection connection(runtime_, std::move(stream));
  const auto entry = connections_.insert(connections_.end(), &connection);
  const absl::Cleanup erase_entry = [&] { connections_.erase(entry); };
  while (co_await connection.serve_request(*this)) connections_.splice(connections_.end(), connections_, entry);
}

}  // namespace fedpool::admin
