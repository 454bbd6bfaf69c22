#include "runtime/tls_stream.h"

#include "base/byte_queue.h"
#include "runtime/batching_stream.h"
#include "runtime/runtime.h"
#include "runtime/tls_handshake.h"
#include "runtime/tls_record_layer.h"

namespace fedpool {
namespace {

// Padding lets a record of one byte provide this many probes.
constexpr size_t kProbePaddingBytes = 8 * kKiB;
constexpr size_t kUnpaddedProbeRecordCount = 2;

class TlsStream final : public Stream, private StreamHandler {
 public:
  // The part that moves to another thread with the connection.
  struct State {
    TlsRecordLayer records;
    // What send_probe() has encrypted ahead of the next write, and the rest of its last record.
    size_t probe_plaintext_bytes = 0;
    std::string probe_ciphertext;
  };

  TlsStream(Scheduler& scheduler, std::unique_ptr<Stream> transport, std::shared_ptr<State> state, ByteQueue input,
            std::optional<Status> close_status = std::nullopt)
      : transport_(std::move(transport)),
        state_(std::move(state)),
        ciphertext_input_(std::move(input)),
        close_status_(std::move(close_status)),
        read_timer_(scheduler, [this] { deliver_input(); }),
        write_timer_(scheduler, [this] { encrypt_output(); }) {
    transport_->set_reading(false);
    transport_->set_handler(*this);
  }

  ~TlsStream() override { maybe_send_alert(); }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    transport_->set_reading(is_reading_);
    read_timer_.post();
  }
  void set_reading(bool is_enabled) override {
    if (std::exchange(is_reading_, is_enabled) == is_enabled) return;
    transport_->set_reading(is_enabled && handler_ != nullptr);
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
  [[nodiscard]] bool is_peer_gone() const override { return transport_->is_peer_gone(); }
  [[nodiscard]] std::optional<DeliveryProgress> get_delivery_progress() const override {
    return transport_->get_delivery_progress();
  }

  // Each of `next_bytes` gets its own record, of which each probe sends one byte. The first record is sent whole,
  // because libnbd stops sending if its socket becomes readable between two replies and yields no plaintext.
  bool send_probe(ByteSpan next_bytes) override {
    if (state_->probe_ciphertext.empty() && state_->probe_plaintext_bytes < next_bytes.size()) {
      const size_t index = state_->probe_plaintext_bytes++;
      const size_t padding_bytes = index < kUnpaddedProbeRecordCount ? 0 : kProbePaddingBytes;
      state_->probe_ciphertext = to_text(state_->records.encrypt_byte(next_bytes[index], padding_bytes));
      if (index == 0) send_probe_ciphertext(SIZE_MAX);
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
    return [transport, input, state = std::move(state_)](Runtime& runtime) {
      ByteQueue queue;
      queue.push_copy(to_bytes(input));
      return std::make_unique<TlsStream>(runtime, transport(runtime), state, std::move(queue));
    };
  }

 private:
  void handle_data(Buffer data) override {
    ciphertext_input_.push(std::move(data));
    deliver_input();
  }

  void handle_drain() override {
    if (handler_ != nullptr && plaintext_output_.empty()) handler_->handle_drain();
  }

  void handle_close(Status status) override {
    if (!close_status_) close_status_ = std::move(status);
    read_timer_.post();
  }

  // Makes at most one callback, because the handler may destroy this stream.
  void deliver_input() {
    if (handler_ == nullptr || !is_reading_) return;
    Buffer plaintext = state_->records.decrypt_records(ciphertext_input_);
    if (state_->records.get_end_status()) close_status_ = state_->records.get_end_status();
    if (close_status_) {
      transport_->set_reading(false);
      read_timer_.post();
    }
    if (!plaintext.empty()) return handler_->handle_data(std::move(plaintext));
    if (close_status_) std::exchange(handler_, nullptr)->handle_close(*close_status_);
  }

  // Encrypting as late as possible needs the fewest records, and sends them while they are in the processor's cache.
  void schedule_encryption() {
    if (batching_transport_ == nullptr || !batching_transport_->try_call_before_send([this] { encrypt_output(); })) {
      write_timer_.post();
    }
  }

  void encrypt_output() {
    if (plaintext_output_.empty()) return;
    plaintext_output_.drop_bytes(std::exchange(state_->probe_plaintext_bytes, 0));
    send_probe_ciphertext(SIZE_MAX);
    while (!plaintext_output_.empty()) transport_->write(state_->records.encrypt_records(plaintext_output_));
  }

  void send_probe_ciphertext(size_t max_bytes) {
    if (state_->probe_ciphertext.empty()) return;
    transport_->write_copy(to_bytes(std::string_view(state_->probe_ciphertext).substr(0, max_bytes)));
    state_->probe_ciphertext.erase(0, max_bytes);
  }

  // A close_notify states that nothing was truncated, so it is omitted if pending writes are discarded.
  void maybe_send_alert() {
    if (!state_ || batching_transport_ == nullptr || get_pending_write_bytes() > 0) return;
    if (close_status_ && !close_status_->ok() && !state_->records.has_invalid_input()) return;
    send_probe_ciphertext(SIZE_MAX);
    transport_->write(state_->records.encrypt_alert());
    batching_transport_->send_final_output();
  }

  std::unique_ptr<Stream> transport_;
  BatchingStream* batching_transport_ = dynamic_cast<BatchingStream*>(transport_.get());
  std::shared_ptr<State> state_;  // Null after detach_connection().
  ByteQueue ciphertext_input_;
  ByteQueue plaintext_output_;
  StreamHandler* handler_ = nullptr;
  bool is_reading_ = true;
  std::optional<Status> close_status_;
  Timer read_timer_;
  Timer write_timer_;
};

std::unique_ptr<Stream> make_stream(Scheduler& scheduler, TlsSession& session, uint64_t records_per_key) {
  return std::make_unique<TlsStream>(
      scheduler, std::move(session.transport),
      std::make_shared<TlsStream::State>(TlsRecordLayer(session.secrets, records_per_key)), std::move(session.input),
      session.close_status);
}

}  // namespace

Task<Result<AcceptedTlsStream>> accept_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                           TlsServerOptions options) {
  Result<TlsSession> session = co_await run_server_handshake(scheduler, std::move(transport), std::move(options));
  if (!session.ok()) co_return session.status();
  co_return AcceptedTlsStream{make_stream(scheduler, *session, kTlsRecordsPerKey), session->identity};
}

Task<Result<std::unique_ptr<Stream>>> connect_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                                  TlsClientOptions options) {
  Result<TlsSession> session = co_await run_client_handshake(scheduler, std::move(transport), options);
  if (!session.ok()) co_return session.status();
  co_return make_stream(scheduler, *session, options.records_per_key);
}

}  // namespace fedpool
