#include "rpc/handshake.h"

#include <ranges>

#include "runtime/condition.h"
#include "runtime/tls_stream.h"

namespace fedpool::rpc {
namespace {

using Mac = ClusterSecret::Mac;
using KeyHint = std::array<uint8_t, 4>;

constexpr std::array<char, 7> kMagic{'f', 'e', 'd', 'p', 'o', 'o', 'l'};
// The deadline moves by this multiple of the wait for the peer's Hello, because its further messages take as long.
constexpr int kHelloTimeFactor = 4;
constexpr size_t kMaxBufferedBytes = 64 * kKiB;

// Every wire version starts with this, so that a mismatch can be reported.
struct Preamble {
  std::array<char, 7> magic = kMagic;
  uint8_t wire_version = kWireVersion;
};

struct Hello {
  Preamble preamble;
  SoftwareVersion version;
  uint16_t uses_encryption = 0;
  std::array<uint8_t, 12> nonce{};
  KeyHint key_hint{};  // Of the sender's primary key. If the client's matches no key, the server uses its primary one.
  Mac channel_binding{};
};
static_assert(std::has_unique_object_representations_v<Hello>);

KeyHint compute_key_hint(const SecretKey& key, const Hello& hello) {
  KeyHint hint;
  std::copy_n(key.compute_mac("key hint", {hello.nonce}).begin(), hint.size(), hint.begin());
  return hint;
}

Status make_secret_mismatch_error() { return absl::UnauthenticatedError("the peer has a different cluster secret"); }

class Handshake final : private StreamHandler {
 public:
  Handshake(Runtime& runtime, const EndpointOptions& options, std::unique_ptr<Stream> stream, Duration timeout)
      : runtime_(runtime),
        options_(options),
        key_(options.secret.get_primary_key()),
        start_time_(runtime.get_time()),
        deadline_(start_time_ + timeout),
        stream_event_(runtime),
        stream_(std::move(stream)) {
    stream_->set_handler(*this);
  }

  Task<Result<AuthenticatedStream>> run_client() {
    client_hello_ = make_hello();
    stream_->write_copy(get_object_bytes(client_hello_));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await read_hello(server_hello_));
    if (client_hello_.uses_encryption != 0 || server_hello_.uses_encryption != 0) {
      const std::string identity = options_.secret.get_subject() ? options_.secret.get_subject()->to_string() : "peer";
      co_return finish_tls(co_await connect_tls(runtime_, std::move(stream_),
                                                {identity, compute_tls_key(), deadline_ - runtime_.get_time()}));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await verify_proof("server proof"));
    stream_->write_copy(compute_transcript_mac("client proof"));
    co_return finish_plaintext();
  }

  Task<Result<AuthenticatedStream>> run_server() {
    if (const Status status = co_await read_hello(client_hello_); !status.ok()) {
      if (absl::IsFailedPrecondition(status)) co_await send_refusal();
      co_return status;
    }
    server_hello_ = make_hello();
    if (client_hello_.uses_encryption != 0 || client_hello_.channel_binding != server_hello_.channel_binding) {
      server_hello_.uses_encryption = 1;
    }
    stream_->write_copy(get_object_bytes(server_hello_));
    if (server_hello_.uses_encryption != 0) co_return finish_tls(co_await accept_encrypted_stream());
    select_client_key();
    stream_->write_copy(compute_transcript_mac("server proof"));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await verify_proof("client proof"));
    co_return finish_plaintext();
  }

 private:
  Hello make_hello() {
    // The binding is hashed with a public key: peers with different secrets must not mistake each other for a proxy.
    static const ClusterSecret public_key("");
    Hello hello{
        .version = options_.version,
        .uses_encryption = options_.encrypts_local_links || !stream_->is_local() || options_.secret.get_subject(),
        .channel_binding = public_key.compute_mac("channel", {to_bytes(stream_->get_channel_binding())})};
    runtime_.fill_secure_random(hello.nonce);
    hello.key_hint = compute_key_hint(key_, hello);
    return hello;
  }

  void select_client_key() {
    if (!subject_ && options_.secret.get_keys().size() == 1) return;
    for (const SecretKey& key : std::views::reverse(options_.secret.get_keys())) {
      key_fingerprint_ = key.get_fingerprint();
      key_ = subject_ ? SecretKey(make_gateway_credential(key, *subject_)) : key;
      if (compute_key_hint(key_, client_hello_) == client_hello_.key_hint) return;
    }
  }

  [[nodiscard]] Mac compute_transcript_mac(std::string_view purpose) const {
    return key_.compute_mac(purpose, {get_object_bytes(client_hello_), get_object_bytes(server_hello_)});
  }

  [[nodiscard]] std::string compute_tls_key() const { return std::string(to_text(compute_transcript_mac("TLS key"))); }

  Task<Status> read_hello(Hello& hello) {
    while (input_.size() < sizeof(Preamble)) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_stream());
    const auto preamble = input_.peek_value<Preamble>();
    if (preamble.magic != kMagic) co_return absl::FailedPreconditionError("the peer does not use the fedpool protocol");
    if (preamble.wire_version != kWireVersion)
      co_return make_wire_version_error(options_.version, preamble.wire_version);
    while (input_.size() < sizeof(Hello)) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_stream());
    hello = input_.take_value<Hello>();
    deadline_ += kHelloTimeFactor * (runtime_.get_time() - start_time_);
    const Result<uint16_t> protocol_version = negotiate_protocol_version(options_.version, hello.version);
    version_ = {hello.version, protocol_version.value_or(0)};
    co_return protocol_version.status();
  }

  // Tells an incompatible client the versions of this server. One of another wire version reads only the Preamble.
  Task<> send_refusal() {
    stream_->write_copy(get_object_bytes(Hello{.version = options_.version}));
    while (stream_->get_pending_write_bytes() > 0 && (co_await wait_for_stream()).ok()) {
    }
  }

  Task<Status> verify_proof(std::string_view purpose) {
    while (input_.size() < sizeof(Mac)) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_stream());
    if (!is_same_mac(input_.take_value<Mac>(), compute_transcript_mac(purpose))) co_return make_secret_mismatch_error();
    co_return absl::OkStatus();
  }

  Task<Result<std::unique_ptr<Stream>>> accept_encrypted_stream() {
    const auto find_key = [this](std::string identity) -> Task<Result<std::string>> {
      subject_ = parse_credential_subject(identity);
      select_client_key();
      co_return compute_tls_key();
    };
    auto accepted = co_await accept_tls(runtime_, std::move(stream_), {find_key, deadline_ - runtime_.get_time()});
    if (!accepted.ok()) co_return accepted.status();
    co_return std::move(accepted->stream);
  }

  Result<AuthenticatedStream> finish_tls(Result<std::unique_ptr<Stream>> stream) {
    if (stream.ok()) return AuthenticatedStream{*std::move(stream), {}, version_, key_fingerprint_, subject_};
    if (absl::IsUnauthenticated(stream.status())) return make_secret_mismatch_error();
    if (absl::IsFailedPrecondition(stream.status())) return stream.status();
    return absl::UnavailableError(stream.status().message());
  }

  Result<AuthenticatedStream> finish_plaintext() {
    FEDPOOL_RETURN_IF_ERROR(close_error_);
    stream_->set_reading(true);
    return AuthenticatedStream{std::move(stream_), input_.take_bytes(input_.size()), version_, key_fingerprint_};
  }

  Task<Status> wait_for_stream() {
    FEDPOOL_CO_RETURN_IF_ERROR(close_error_);
    if (co_await stream_event_.wait_until(deadline_)) co_return absl::OkStatus();
    co_return absl::UnavailableError("the handshake timed out");
  }

  void handle_data(Buffer data) override {
    input_.push(std::move(data));
    if (input_.size() > kMaxBufferedBytes) stream_->set_reading(false);
    stream_event_.notify_all();
  }
  void handle_drain() override { stream_event_.notify_all(); }
  void handle_close(Status /*status*/) override {
    close_error_ = absl::UnavailableError("the peer disconnected during the handshake");
    stream_event_.notify_all();
  }

  Runtime& runtime_;
  const EndpointOptions& options_;
  SecretKey key_;
  uint32_t key_fingerprint_ = key_.get_fingerprint();
  std::optional<CredentialSubject> subject_;  // Of the client, on the server side.
  TimePoint start_time_;
  TimePoint deadline_;
  Hello client_hello_;
  Hello server_hello_;
  LinkVersion version_;
  ByteQueue input_;
  Status close_error_;
  Condition stream_event_;
  std::unique_ptr<Stream> stream_;
};

}  // namespace

Task<Result<AuthenticatedStream>> authenticate_stream(Runtime& runtime, const EndpointOptions& options,
                                                      HandshakeRole role, std::unique_ptr<Stream> stream,
                                                      Duration timeout) {
  Handshake handshake(runtime, options, std::move(stream), timeout);
  Result<AuthenticatedStream> result =
      co_await (role == HandshakeRole::kClient ? handshake.run_client() : handshake.run_server());
  if (result.ok()) result->stream = runtime.allow_offload(std::move(result->stream));
  co_return result;
}

}  // namespace fedpool::rpc
