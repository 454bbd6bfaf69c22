#include "runtime/tls_stream.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/byte_queue.h"
#include "base/check.h"
#include "base/task_scope.h"
#include "runtime/batching_stream.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "runtime/tls_empty_record.h"
#include "runtime/tls_identity.h"

namespace fedpool {
namespace {

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Reading from the transport pauses while this much input cannot be processed.
constexpr size_t kMaxBufferedInputBytes = 128 * kKiB;
// Padding lets a TLS 1.3 record of one byte provide this many probes.
constexpr size_t kPaddedProbeRecordBytes = 8 * kKiB;
constexpr size_t kUnpaddedProbeRecordCount = 2;
// TLS 1.2 sends empty records instead, of 21 or 29 probes each. OpenSSL accepts this many in a row, and GnuTLS 200.
constexpr size_t kEmptyRecordsPerByte = 32;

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

class TlsStream final : public Stream, private StreamHandler {
 public:
  using Session = std::shared_ptr<SSL>;

  TlsStream(Scheduler& scheduler, std::unique_ptr<Stream> transport, Duration handshake_timeout,
            Session session = create_session())
      : scheduler_(scheduler),
        transport_(std::move(transport)),
        session_(std::move(session)),
        handshake_deadline_(scheduler.get_time() + handshake_timeout),
        handshake_event_(scheduler),
        read_timer_(scheduler, [this] { deliver_input(); }),
        write_timer_(scheduler, [this] { encrypt_output(); }) {
    BIO_set_data(SSL_get_rbio(session_.get()), this);
    transport_->set_handler(*this);
    transport_->set_reading(true);
  }

  ~TlsStream() override { maybe_send_close_notify(); }

  Task<Status> connect(const TlsClientOptions& options) {
    identity_ = options.identity;
    key_ = options.key;
    records_per_key_ = options.records_per_key;
    SSL_set_connect_state(session_.get());
    return run_handshake();
  }

  Task<Status> accept(const TlsServerOptions& options) {
    find_key_ = options.find_key;
    excludes_key_lookup_ = options.excludes_key_lookup;
    if (options.allows_tls_1_2) SSL_set_min_proto_version(session_.get(), TLS1_2_VERSION);
    SSL_set_accept_state(session_.get());
    return run_handshake();
  }

  [[nodiscard]] const std::string& get_identity() const { return *identity_; }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    read_timer_.post();
  }
  void set_reading(bool is_enabled) override {
    if (std::exchange(is_reading_, is_enabled) == is_enabled) return;
    transport_->set_reading(is_enabled);
    read_timer_.post();
  }
  void write(Buffer data) override {
    if (plaintext_output_.empty()) schedule_encryption();
    plaintext_output_.push(std::move(data));
  }
  void write_copy(ByteSpan data) override {
    if (plaintext_output_.empty()) schedule_encryption();
    plaintext_output_.push_copy(data);
  }
  [[nodiscard]] size_t get_pending_write_bytes() const override {
    return plaintext_output_.size() + transport_->get_pending_write_bytes();
  }
  [[nodiscard]] bool is_peer_closed() const override { return close_status_ || transport_->is_peer_closed(); }
  [[nodiscard]] std::optional<DeliveryProgress> get_delivery_progress() const override {
    return transport_->get_delivery_progress();
  }

  // Each of `next_bytes` gets its own record, of which each probe sends one byte. The first record is sent whole,
  // because libnbd stops sending if its socket becomes readable between two replies and yields no plaintext.
  bool send_probe(ByteSpan next_bytes) override {
    const bool has_next_byte = probe_.plaintext_bytes < next_bytes.size();
    if (probe_.unsent_ciphertext.empty() && SSL_version(session_.get()) == TLS1_2_VERSION &&
        probe_.plaintext_bytes >= kUnpaddedProbeRecordCount &&
        (probe_.empty_record_count < kEmptyRecordsPerByte || !has_next_byte)) {
      capture_empty_record();
    } else if (probe_.unsent_ciphertext.empty() && has_next_byte) {
      const size_t index = probe_.plaintext_bytes++;
      probe_.empty_record_count = 0;
      probe_.is_capturing = index > 0;
      SSL_set_block_padding(session_.get(), index < kUnpaddedProbeRecordCount ? 0 : kPaddedProbeRecordBytes);
      encrypt_record(next_bytes.subspan(index, 1));
      SSL_set_block_padding(session_.get(), 0);
      probe_.is_capturing = false;
    }
    send_probe_ciphertext(1);
    return true;
  }

  void disable_send_timeout() override { transport_->disable_send_timeout(); }
  [[nodiscard]] bool is_local() const override { return transport_->is_local(); }
  [[nodiscard]] Address get_peer_address() const override { return transport_->get_peer_address(); }
  [[nodiscard]] int get_descriptor() const override { return transport_->get_descriptor(); }

  DetachedStream detach_connection() override {
    const DetachedStream transport = transport_->detach_connection();
    if (!transport) return nullptr;
    const std::string input(to_text(ciphertext_input_.take_bytes(ciphertext_input_.size())));
    return [transport, input, session = std::move(session_), record_count = sent_record_count_,
            probe = probe_](Runtime& runtime) {
      auto stream = std::make_unique<TlsStream>(runtime, transport(runtime), Duration::zero(), session);
      stream->ciphertext_input_.push_copy(to_bytes(input));
      stream->sent_record_count_ = record_count;
      stream->probe_ = probe;
      return stream;
    };
  }

 private:
  // What send_probe() has encrypted ahead of the next write.
  struct ProbeState {
    size_t plaintext_bytes = 0;
    std::string unsent_ciphertext;
    bool is_capturing = false;      // OpenSSL's output goes to unsent_ciphertext.
    size_t empty_record_count = 0;  // Since the last of plaintext_bytes.
    uint64_t sequence_number = 0;   // Of the last TLS 1.2 record. After the handshake, OpenSSL writes one at a time.
  };

  static SSL_CTX* create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    // X25519 comes first because a handshake with P-384, which some systems prefer, takes milliseconds of CPU.
    // The key callbacks imply SHA-256 in TLS 1.3. The TLS 1.2 suites all have forward secrecy.
    FEDPOOL_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521") == 1 &&
                      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") == 1 &&
                      SSL_CTX_set_cipher_list(context, "ECDHE-PSK-CHACHA20-POLY1305:DHE-PSK-AES128-GCM-SHA256") == 1,
                  "cannot configure OpenSSL: {}", take_openssl_error());
    SSL_CTX_set_dh_auto(context, 1);
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_client_hello_cb(context, inspect_client_hello, nullptr);
    SSL_CTX_set_psk_server_callback(context, provide_server_key);
    SSL_CTX_set_psk_client_callback(context, provide_client_key);
    return context;
  }

  // Connects OpenSSL to ciphertext_input_ and transport_. A memory BIO would clear and copy every byte once more.
  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }

  static int read_ciphertext(BIO* bio, char* output, size_t capacity, size_t* byte_count) {
    TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
    *byte_count = std::min(capacity, stream.readable_bytes_);
    stream.ciphertext_input_.peek_bytes({reinterpret_cast<uint8_t*>(output), *byte_count});
    stream.ciphertext_input_.drop_bytes(*byte_count);
    stream.readable_bytes_ -= *byte_count;
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) BIO_set_retry_read(bio);
    return *byte_count > 0;
  }

  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* byte_count) {
    TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
    ++stream.probe_.sequence_number;
    if (stream.probe_.is_capturing) {
      stream.probe_.unsent_ciphertext.append(data, size);
    } else {
      stream.send_probe_ciphertext(SIZE_MAX);
      stream.transport_->write_copy(to_bytes({data, size}));
    }
    *byte_count = size;
    return 1;
  }

  static Session create_session() {
    static SSL_CTX* const context = create_context();
    static BIO_METHOD* const bio_method = create_bio_method();
    Session session(SSL_new(context), SSL_free);
    BIO* bio = BIO_new(bio_method);
    FEDPOOL_CHECK(session && bio != nullptr, "cannot create a TLS session: {}", take_openssl_error());
    SSL_set_bio(session.get(), bio, bio);
    return session;
  }

  static TlsStream& get_stream(SSL* session) { return *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(session))); }

  // Suspends the handshake once the identity of a TLS 1.3 client is known.
  static int inspect_client_hello(SSL* session, int* /*alert*/, void* /*argument*/) {
    TlsStream& stream = get_stream(session);
    const uint8_t* extension = nullptr;
    size_t size = 0;
    if (stream.identity_ || SSL_client_hello_get0_ext(session, TLSEXT_TYPE_psk, &extension, &size) != 1) {
      return SSL_CLIENT_HELLO_SUCCESS;
    }
    stream.identity_ = parse_psk_extension_identity({extension, size});
    return stream.identity_ ? SSL_CLIENT_HELLO_RETRY : SSL_CLIENT_HELLO_SUCCESS;
  }

  static unsigned provide_server_key(SSL* session, const char* identity, uint8_t* key, unsigned key_capacity) {
    TlsStream& stream = get_stream(session);
    return identity != nullptr && stream.identity_ == identity ? stream.copy_key({key, key_capacity}) : 0;
  }

  static unsigned provide_client_key(SSL* session, const char* /*hint*/, char* identity, unsigned identity_capacity,
                                     uint8_t* key, unsigned key_capacity) {
    TlsStream& stream = get_stream(session);
    if (stream.identity_->size() >= identity_capacity) return 0;
    std::copy_n(stream.identity_->c_str(), stream.identity_->size() + 1, identity);
    return stream.copy_key({key, key_capacity});
  }

  unsigned copy_key(std::span<uint8_t> output) {
    if (!key_ || key_->empty() || key_->size() > output.size()) return 0;
    std::ranges::copy(*key_, output.begin());
    return key_->size();
  }

  Task<Status> run_handshake() {
    while (true) {
      if (identity_ && !key_) FEDPOOL_CO_RETURN_IF_ERROR(co_await load_key());
      ERR_clear_error();
      const int error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
      if (error == SSL_ERROR_NONE) break;
      if (error == SSL_ERROR_WANT_CLIENT_HELLO_CB) continue;
      if (error != SSL_ERROR_WANT_READ) co_return co_await fail_handshake();
      FEDPOOL_CO_RETURN_IF_ERROR(co_await read_handshake_record());
    }
    probe_.sequence_number = 0;
    // A TLS 1.3 server may ignore the key and present a certificate, which proves nothing here.
    if (SSL_is_server(session_.get()) == 0 && SSL_session_reused(session_.get()) == 0) {
      co_return absl::UnauthenticatedError("TLS handshake failed: the server did not use the pre-shared key");
    }
    co_return absl::OkStatus();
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
    std::vector<uint8_t> record(size);
    ciphertext_input_.peek_bytes(record);
    if (!identity_) identity_ = parse_key_exchange_identity(record);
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
    if (handler_ != nullptr) {
      ciphertext_input_.push(std::move(data));
      return deliver_input();
    }
    // The copy keeps a slow, unauthenticated peer from holding a large allocation with each byte.
    ciphertext_input_.push_copy(data);
    if (ciphertext_input_.size() >= kMaxBufferedInputBytes) transport_->set_reading(false);
    handshake_event_.notify_all();
  }

  void handle_drain() override {
    handshake_event_.notify_all();
    if (handler_ != nullptr && plaintext_output_.empty()) handler_->handle_drain();
  }

  void handle_close(Status status) override {
    if (!close_status_) close_status_ = std::move(status);
    handshake_event_.notify_all();
    read_timer_.post();
  }

  // Makes at most one callback, because the handler may destroy this stream.
  void deliver_input() {
    if (handler_ == nullptr || !is_reading_) return;
    transport_->set_reading(true);
    Buffer plaintext = decrypt_input();
    if (close_status_) read_timer_.post();
    if (!plaintext.empty()) return handler_->handle_data(std::move(plaintext));
    if (close_status_) std::exchange(handler_, nullptr)->handle_close(*close_status_);
  }

  Buffer decrypt_input() {
    if (ciphertext_input_.empty()) return {};
    // The session may hold the first part of one record.
    Buffer plaintext = Buffer::allocate(ciphertext_input_.size() + SSL3_RT_MAX_PACKET_SIZE);
    readable_bytes_ = ciphertext_input_.size();
    size_t size = 0;
    size_t read_bytes = 0;
    while (SSL_read_ex(session_.get(), plaintext.data() + size, plaintext.size() - size, &read_bytes) == 1) {
      size += read_bytes;
    }
    const int error = SSL_get_error(session_.get(), 0);
    ciphertext_input_.drop_bytes(std::exchange(readable_bytes_, 0));  // What follows an error.
    if (error == SSL_ERROR_ZERO_RETURN) {
      handle_close(absl::OkStatus());
    } else if (error != SSL_ERROR_WANT_READ) {
      handle_close(absl::UnavailableError("cannot decrypt a TLS record: " + take_openssl_error()));
    }
    return plaintext.get_slice(0, size);
  }

  // Encrypting as late as possible needs the fewest records, and sends them while they are in the processor's cache.
  void schedule_encryption() {
    if (batching_transport_ == nullptr || !batching_transport_->try_call_before_send([this] { encrypt_output(); })) {
      write_timer_.post();
    }
  }

  void encrypt_output() {
    if (!plaintext_output_.empty()) plaintext_output_.drop_bytes(std::exchange(probe_.plaintext_bytes, 0));
    while (!plaintext_output_.empty()) {
      encrypt_record(plaintext_output_.take_bytes(std::min(plaintext_output_.size(), kMaxRecordBytes)));
    }
  }

  void encrypt_record(ByteSpan plaintext) {
    maybe_update_key();
    if (SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
      plaintext_output_.clear();
      handle_close(absl::UnavailableError("cannot encrypt a TLS record: " + take_openssl_error()));
    }
  }

  void capture_empty_record() {
    static constexpr std::array<uint8_t, 1> kPlaceholder{};
    probe_.is_capturing = true;
    encrypt_record(kPlaceholder);
    probe_.is_capturing = false;
    ++probe_.empty_record_count;
    probe_.unsent_ciphertext =
        make_empty_record(*session_, probe_.sequence_number, kPlaceholder, probe_.unsent_ciphertext).value_or("");
    if (probe_.unsent_ciphertext.empty()) {
      handle_close(absl::UnavailableError("cannot encrypt an empty TLS record: " + take_openssl_error()));
    }
  }

  void send_probe_ciphertext(size_t max_bytes) {
    if (probe_.unsent_ciphertext.empty()) return;
    transport_->write_copy(to_bytes(std::string_view(probe_.unsent_ciphertext).substr(0, max_bytes)));
    probe_.unsent_ciphertext.erase(0, max_bytes);
  }

  void maybe_update_key() {
    if (++sent_record_count_ % records_per_key_ == 0 && SSL_version(session_.get()) >= TLS1_3_VERSION) {
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
  }

  // The alert states that nothing was truncated, so it is omitted if pending writes are discarded.
  void maybe_send_close_notify() {
    if (!session_ || batching_transport_ == nullptr || SSL_is_init_finished(session_.get()) == 0 ||
        get_pending_write_bytes() > 0 || (close_status_ && !close_status_->ok())) {
      return;
    }
    SSL_shutdown(session_.get());
    ERR_clear_error();
    batching_transport_->send_final_output();
  }

  Scheduler& scheduler_;
  std::unique_ptr<Stream> transport_;
  BatchingStream* batching_transport_ = dynamic_cast<BatchingStream*>(transport_.get());
  Session session_;  // Null after detach_connection().
  ByteQueue ciphertext_input_;
  size_t readable_bytes_ = 0;  // How much of it OpenSSL may read: one record at a time during the handshake.
  ByteQueue plaintext_output_;
  ProbeState probe_;
  uint64_t sent_record_count_ = 0;
  uint64_t records_per_key_ = kTlsRecordsPerKey;

  TimePoint handshake_deadline_;
  decltype(TlsServerOptions::find_key) find_key_;
  bool excludes_key_lookup_ = false;
  std::optional<std::string> identity_;
  std::optional<std::string> key_;  // Random if find_key_ failed with key_status_.
  Status key_status_;

  StreamHandler* handler_ = nullptr;
  bool is_reading_ = true;
  std::optional<Status> close_status_;
  Condition handshake_event_;
  Timer read_timer_;
  Timer write_timer_;
};

}  // namespace

Task<Result<AcceptedTlsStream>> accept_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                           TlsServerOptions options) {
  auto stream = std::make_unique<TlsStream>(scheduler, std::move(transport), options.timeout);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await stream->accept(options));
  std::string identity = stream->get_identity();
  co_return AcceptedTlsStream{std::move(stream), std::move(identity)};
}

Task<Result<std::unique_ptr<Stream>>> connect_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                                  TlsClientOptions options) {
  auto stream = std::make_unique<TlsStream>(scheduler, std::move(transport), options.timeout);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await stream->connect(options));
  co_return std::move(stream);
}

}  // namespace fedpool
