#include "runtime/tls_handshake.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {
namespace {

// Reading from the transport pauses while this much input cannot be processed.
constexpr size_t kMaxBufferedInputBytes = 128 * kKiB;

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

// Stands in for the key of an unknown identity, so that its handshake fails with the same alert as for a wrong key.
std::string make_random_key() {
  std::array<uint8_t, 32> key{};
  FEDPOOL_CHECK(RAND_bytes(key.data(), key.size()) == 1, "cannot generate a key: {}", take_openssl_error());
  return std::string(to_text(key));
}

class TlsHandshake final : private StreamHandler {
 public:
  TlsHandshake(Scheduler& scheduler, std::unique_ptr<Stream> transport, Duration timeout)
      : scheduler_(scheduler),
        transport_(std::move(transport)),
        handshake_deadline_(scheduler.get_time() + timeout),
        handshake_event_(scheduler) {
    static SSL_CTX* const context = create_context();
    static BIO_METHOD* const bio_method = create_bio_method();
    session_.reset(SSL_new(context));
    BIO* bio = BIO_new(bio_method);
    FEDPOOL_CHECK(session_ && bio != nullptr, "cannot create a TLS session: {}", take_openssl_error());
    BIO_set_data(bio, this);
    SSL_set_bio(session_.get(), bio, bio);
    transport_->set_handler(*this);
    transport_->set_reading(true);
  }

  Task<Result<TlsSession>> connect(const TlsClientOptions& options) {
    identity_ = options.identity;
    key_ = options.key;
    SSL_set_connect_state(session_.get());
    return run_handshake();
  }

  Task<Result<TlsSession>> accept(const TlsServerOptions& options) {
    find_key_ = options.find_key;
    excludes_key_lookup_ = options.excludes_key_lookup;
    SSL_set_accept_state(session_.get());
    return run_handshake();
  }

 private:
  static SSL_CTX* create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    // X25519 comes first because a handshake with P-384, which some systems prefer, takes milliseconds of CPU.
    // Every TLS 1.3 implementation has this cipher suite (RFC 8446, section 9.1).
    FEDPOOL_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521") == 1 &&
                      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
                  "cannot configure OpenSSL: {}", take_openssl_error());
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    // A ticket would take the first nonce of the application traffic key.
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_client_hello_cb(context, inspect_client_hello, nullptr);
    SSL_CTX_set_psk_server_callback(context, provide_server_key);
    SSL_CTX_set_psk_client_callback(context, provide_client_key);
    SSL_CTX_set_keylog_callback(context, store_traffic_secret);
    return context;
  }

  // Connects OpenSSL to ciphertext_input_ and transport_.
  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }

  static int read_ciphertext(BIO* bio, char* output, size_t capacity, size_t* byte_count) {
    TlsHandshake& handshake = *static_cast<TlsHandshake*>(BIO_get_data(bio));
    *byte_count = std::min(capacity, handshake.readable_bytes_);
    handshake.ciphertext_input_.peek_bytes({reinterpret_cast<uint8_t*>(output), *byte_count});
    handshake.ciphertext_input_.drop_bytes(*byte_count);
    handshake.readable_bytes_ -= *byte_count;
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) BIO_set_retry_read(bio);
    return *byte_count > 0;
  }

  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* byte_count) {
    TlsHandshake& handshake = *static_cast<TlsHandshake*>(BIO_get_data(bio));
    handshake.transport_->write_copy(to_bytes({data, size}));
    *byte_count = size;
    return 1;
  }

  static TlsHandshake& get_handshake(const SSL* session) {
    return *static_cast<TlsHandshake*>(BIO_get_data(SSL_get_rbio(session)));
  }

  // Suspends the handshake once the identity of the client is known.
  static int inspect_client_hello(SSL* session, int* /*alert*/, void* /*argument*/) {
    TlsHandshake& handshake = get_handshake(session);
    const uint8_t* extension = nullptr;
    size_t size = 0;
    if (handshake.identity_ || SSL_client_hello_get0_ext(session, TLSEXT_TYPE_psk, &extension, &size) != 1) {
      return SSL_CLIENT_HELLO_SUCCESS;
    }
    handshake.identity_ = parse_psk_identity({extension, size});
    return handshake.identity_ ? SSL_CLIENT_HELLO_RETRY : SSL_CLIENT_HELLO_SUCCESS;
  }

  static unsigned provide_server_key(SSL* session, const char* identity, uint8_t* key, unsigned key_capacity) {
    TlsHandshake& handshake = get_handshake(session);
    return identity != nullptr && handshake.identity_ == identity ? handshake.copy_key({key, key_capacity}) : 0;
  }

  static unsigned provide_client_key(SSL* session, const char* /*hint*/, char* identity, unsigned identity_capacity,
                                     uint8_t* key, unsigned key_capacity) {
    TlsHandshake& handshake = get_handshake(session);
    if (handshake.identity_->size() >= identity_capacity) return 0;
    std::copy_n(handshake.identity_->c_str(), handshake.identity_->size() + 1, identity);
    return handshake.copy_key({key, key_capacity});
  }

  // OpenSSL 3.0 has no other way to export them. `line` has a label, the client's random value and the secret.
  static void store_traffic_secret(const SSL* session, const char* line) {
    TlsHandshake& handshake = get_handshake(session);
    const std::string_view text = line;
    const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    const std::string secret = absl::HexStringToBytes(std::string(text.substr(text.rfind(' ') + 1)));
    FEDPOOL_CHECK(secret.size() == sizeof(TlsSecret), "secret_bytes={}", secret.size());
    std::ranges::copy(secret,
                      (is_client_secret ? handshake.client_secret_ : handshake.server_secret_).emplace().begin());
  }

  unsigned copy_key(std::span<uint8_t> output) {
    if (!key_ || key_->empty() || key_->size() > output.size()) return 0;
    std::ranges::copy(*key_, output.begin());
    return key_->size();
  }

  Task<Result<TlsSession>> run_handshake() {
    while (true) {
      if (identity_ && !key_) FEDPOOL_CO_RETURN_IF_ERROR(co_await load_key());
      ERR_clear_error();
      const int error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
      if (error == SSL_ERROR_NONE) break;
      if (error == SSL_ERROR_WANT_CLIENT_HELLO_CB) continue;
      if (error != SSL_ERROR_WANT_READ) co_return co_await fail_handshake();
      FEDPOOL_CO_RETURN_IF_ERROR(co_await read_handshake_record());
    }
    // A server may ignore the key and present a certificate, which proves nothing here.
    if (SSL_session_reused(session_.get()) == 0)
      co_return absl::UnauthenticatedError("TLS handshake failed: the server did not use the pre-shared key");
    if (SSL_SESSION_get_max_fragment_length(SSL_get_session(session_.get())) != TLSEXT_max_fragment_length_DISABLED)
      co_return absl::FailedPreconditionError("TLS handshake failed: max_fragment_length is not supported");
    FEDPOOL_CHECK(client_secret_ && server_secret_, "OpenSSL has not reported both traffic secrets");
    const TlsSecrets secrets = SSL_is_server(session_.get()) != 0 ? TlsSecrets{*server_secret_, *client_secret_}
                                                                  : TlsSecrets{*client_secret_, *server_secret_};
    co_return TlsSession{std::move(transport_), *identity_, secrets, std::move(ciphertext_input_), close_status_};
  }

  // Whether OpenSSL's last error is one that either end gets from a wrong pre-shared key.
  static bool is_key_error() {
    constexpr std::array kReasons = {SSL_R_BINDER_DOES_NOT_VERIFY,          SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER,
                                     SSL_R_TLSV1_ALERT_DECRYPT_ERROR,       SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC,
                                     SSL_R_SSLV3_ALERT_BAD_RECORD_MAC,      SSL_R_PSK_IDENTITY_NOT_FOUND,
                                     SSL_R_TLSV1_ALERT_UNKNOWN_PSK_IDENTITY};
    return std::ranges::count(kReasons, ERR_GET_REASON(ERR_peek_error())) > 0;
  }

  // Waits until the alert is sent, because closing the transport would discard it.
  Task<Status> fail_handshake() {
    const auto code = is_key_error() || !key_status_.ok() ? absl::StatusCode::kUnauthenticated
                                                          : absl::StatusCode::kFailedPrecondition;
    std::string reason = take_openssl_error();
    while (transport_->get_pending_write_bytes() > 0 && (co_await wait_for_transport()).ok()) {
    }
    if (!key_status_.ok()) reason = get_message(key_status_);
    co_return Status(code, "TLS handshake failed: " + reason);
  }

  Task<Status> load_key() {
    const Duration remaining_time = handshake_deadline_ - scheduler_.get_time();
    if (excludes_key_lookup_) handshake_deadline_ = TimePoint::max();
    TaskScope lookup;
    lookup.spawn([this]() -> Task<> {
      const Result<std::string> key = co_await find_key_(*identity_);
      key_status_ = key.status();
      key_ = key.ok() ? *key : make_random_key();
      handshake_event_.notify_all();
    });
    while (!key_) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_transport());
    if (excludes_key_lookup_) handshake_deadline_ = scheduler_.get_time() + remaining_time;
    co_return absl::OkStatus();
  }

  Task<Status> read_handshake_record() {
    using RecordHeader = std::array<uint8_t, SSL3_RT_HEADER_LENGTH>;
    while (ciphertext_input_.size() < sizeof(RecordHeader)) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_transport());
    const auto header = ciphertext_input_.peek_value<RecordHeader>();
    if (header[1] != SSL3_VERSION_MAJOR) co_return absl::FailedPreconditionError("the peer did not send a TLS record");
    const size_t size = sizeof(header) + boost::endian::load_big_u16(&header[3]);
    while (ciphertext_input_.size() < size) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_transport());
    readable_bytes_ = size;
    co_return absl::OkStatus();
  }

  Task<Status> wait_for_transport() {
    if (close_status_) co_return absl::UnavailableError("the peer disconnected during the TLS handshake");
    transport_->set_reading(ciphertext_input_.size() < kMaxBufferedInputBytes);
    if (co_await handshake_event_.wait_until(handshake_deadline_)) co_return absl::OkStatus();
    co_return absl::DeadlineExceededError("the TLS handshake timed out");
  }

  void handle_data(Buffer data) override {
    // The copy keeps a slow, unauthenticated peer from holding a large allocation with each byte.
    ciphertext_input_.push_copy(data);
    if (ciphertext_input_.size() >= kMaxBufferedInputBytes) transport_->set_reading(false);
    handshake_event_.notify_all();
  }

  void handle_drain() override { handshake_event_.notify_all(); }

  void handle_close(Status status) override {
    close_status_ = std::move(status);
    handshake_event_.notify_all();
  }

  Scheduler& scheduler_;
  std::unique_ptr<Stream> transport_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_{nullptr, SSL_free};
  ByteQueue ciphertext_input_;
  size_t readable_bytes_ =
      0;  // How much of it OpenSSL may read: one record at a time, and so none after the handshake.
  std::optional<Status> close_status_;
  TimePoint handshake_deadline_;
  Condition handshake_event_;

  decltype(TlsServerOptions::find_key) find_key_;
  bool excludes_key_lookup_ = false;
  std::optional<std::string> identity_;
  std::optional<std::string> key_;  // Random if find_key_ failed with key_status_.
  Status key_status_;
  std::optional<TlsSecret> client_secret_;
  std::optional<TlsSecret> server_secret_;
};

}  // namespace

Task<Result<TlsSession>> run_server_handshake(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                              TlsServerOptions options) {
  TlsHandshake handshake(scheduler, std::move(transport), options.timeout);
  co_return co_await handshake.accept(options);
}

Task<Result<TlsSession>> run_client_handshake(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                              TlsClientOptions options) {
  TlsHandshake handshake(scheduler, std::move(transport), options.timeout);
  co_return co_await handshake.connect(options);
}

std::optional<std::string> parse_psk_identity(ByteSpan extension) {
  // The lengths of the list and of its first entry precede the identity.
  constexpr size_t kIdentityOffset = 4;
  if (extension.size() < kIdentityOffset) return std::nullopt;
  const size_t length = boost::endian::load_big_u16(&extension[2]);
  if (length > extension.size() - kIdentityOffset || length > PSK_MAX_IDENTITY_LEN) return std::nullopt;
  return std::string(to_text(extension.subspan(kIdentityOffset, length)));
}

}  // namespace fedpool
