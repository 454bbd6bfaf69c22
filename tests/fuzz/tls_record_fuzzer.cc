// Compares TlsRecordLayer with OpenSSL. Both receive the same records of a client that holds the keys, in any segments.
// An OpenSSL client decrypts what TlsRecordLayer sends.

#include <absl/strings/escaping.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "runtime/tls_record_layer.h"

namespace fedpool {
namespace {

using fuzz::FuzzInput;
using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;
using namespace std::string_view_literals;

// OpenSSL refuses more than 32 empty records in a row, and a fifth warning.
constexpr int kMaxRecordCount = 30;
constexpr int kMaxWarningCount = 4;

TlsSecrets server_secrets;

Session create_session() {
  static SSL_CTX* const context = [] {
    SSL_CTX* result = SSL_CTX_new(TLS_method());
    SSL_CTX_set_ciphersuites(result, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(result, 0);
    SSL_CTX_set_psk_client_callback(result, [](SSL*, const char*, char* identity, unsigned, uint8_t* key, unsigned) {
      std::ranges::copy("client", identity);
      return unsigned{*key = 1};
    });
    SSL_CTX_set_psk_server_callback(result,
                                    [](SSL*, const char*, uint8_t* key, unsigned) { return unsigned{*key = 1}; });
    SSL_CTX_set_keylog_callback(result, [](const SSL*, const char* line) {
      const std::string text = line;
      const std::string secret = absl::HexStringToBytes(text.substr(text.rfind(' ') + 1));
      if (text.starts_with("SERVER_TRAFFIC")) std::ranges::copy(secret, server_secrets.send_secret.begin());
      if (text.starts_with("CLIENT_TRAFFIC")) std::ranges::copy(secret, server_secrets.receive_secret.begin());
    });
    return result;
  }();
  Session session(SSL_new(context), SSL_free);
  SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  return session;
}

void feed_session(SSL& session, std::string_view bytes) {
  BIO_write(SSL_get_rbio(&session), bytes.data(), static_cast<int>(bytes.size()));
}

void step_handshake(SSL& sender, SSL& receiver) {
  SSL_do_handshake(&sender);
  std::string bytes(BIO_ctrl_pending(SSL_get_wbio(&sender)), 0);
  BIO_read(SSL_get_wbio(&sender), bytes.data(), static_cast<int>(bytes.size()));
  feed_session(receiver, bytes);
}

// Appends to `plaintext`, and returns the error that has ended the reading.
int read_session(SSL& session, std::string& plaintext) {
  ERR_clear_error();
  std::string bytes(TlsRecordLayer::kMaxContentBytes, 0);
  for (size_t size = 0; SSL_read_ex(&session, bytes.data(), bytes.size(), &size) == 1;)
    plaintext.append(bytes, 0, size);
  return SSL_get_error(&session, 0);
}

// Encrypts any inner plaintext, with keys that only OpenSSL has derived.
class RecordForger {
 public:
  explicit RecordForger(const TlsSecret& secret) : secret_(secret) {}

  void update_key() {
    secret_ = expand_label<TlsSecret>("traffic upd");
    record_count_ = 0;
  }

  std::string make_record(const std::string& inner_plaintext) {
    std::string record = "\x17\x03\x03.." + inner_plaintext + std::string(AesGcm::kTagBytes, 0);
    const std::span bytes(reinterpret_cast<uint8_t*>(record.data()), record.size());
    boost::endian::store_big_u16(&bytes[3], record.size() - SSL3_RT_HEADER_LENGTH);
    auto nonce = expand_label<AesGcm::Nonce>("iv");
    nonce.back() ^= record_count_++;
    AesGcm::create_with_openssl(expand_label<AesGcm::Key>("key"))
        ->encrypt_message(nonce, bytes.first(SSL3_RT_HEADER_LENGTH), bytes.subspan(SSL3_RT_HEADER_LENGTH));
    return record;
  }

 private:
  template <typename Output>
  Output expand_label(std::string label) {
    static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
    const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function),
                                                                            EVP_KDF_CTX_free);
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    std::string digest = "SHA256";
    std::string prefix = "tls13 ";
    const std::array parameters = {
        OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
        OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret_.data(), secret_.size()),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
        OSSL_PARAM_construct_end()};
    Output output{};
    FEDPOOL_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1, "label={}",
                  label);
    return output;
  }

  TlsSecret secret_;
  uint8_t record_count_ = 0;
};

std::string draw_content(FuzzInput& input, size_t max_record_count) {
  const size_t full_record_bytes =
      input.draw_below(8) == 0 ? (1 + input.draw_below(max_record_count)) * TlsRecordLayer::kMaxContentBytes - 8 : 0;
  return std::string(full_record_bytes, 'x') + input.draw_bytes(16);
}

class Comparison {
 public:
  Comparison(FuzzInput& input, SSL& client, SSL& server) : input_(input), client_(client), server_(server) {}

  void run_steps() {
    while (input_.has_bytes() && !records_.get_end_status() && record_count_ < kMaxRecordCount) {
      const size_t kind = input_.draw_below(12);
      if (kind < 3) check_sent_records();
      if (kind >= 3 && kind < 8) receive_record(draw_content(input_, 1) + char{SSL3_RT_APPLICATION_DATA});
      if (kind == 8) receive_key_update();
      if (kind == 9 && ++alert_count_ <= kMaxWarningCount) receive_record(input_.draw_bytes(3) + char{SSL3_RT_ALERT});
      if (kind == 10) receive_record(input_.draw_bytes(8));
      if (kind == 11) receive_damaged_record();
    }
    feed_session(client_, to_text(records_.encrypt_alert()));
    std::string plaintext;
    const int error = read_session(client_, plaintext);
    FEDPOOL_CHECK(error == (records_.has_invalid_input() ? SSL_ERROR_SSL : SSL_ERROR_ZERO_RETURN), "error={}", error);
  }

 private:
  void check_sent_records() {
    ++record_count_;
    std::string expected = draw_content(input_, 10);
    ByteQueue queue;
    queue.push_copy(to_bytes(expected));
    while (!queue.empty()) feed_session(client_, to_text(records_.encrypt_records(queue)));
    if (input_.ConsumeBool()) {
      expected += input_.ConsumeIntegral<char>();
      feed_session(client_, to_text(records_.encrypt_byte(expected.back(),
                                                          input_.draw_below(TlsRecordLayer::kMaxContentBytes))));
    }
    std::string plaintext;
    FEDPOOL_CHECK(read_session(client_, plaintext) == SSL_ERROR_WANT_READ && plaintext == expected,
                  "OpenSSL has decrypted {} of {} bytes", plaintext.size(), expected.size());
  }

  void receive_key_update() {
    const std::string message = std::string("\x18\0\0\x01"sv) + static_cast<char>(input_.draw_below(2));
    const size_t first_part_bytes = input_.draw_below(message.size());
    if (first_part_bytes > 0) receive_record(message.substr(0, first_part_bytes) + char{SSL3_RT_HANDSHAKE});
    receive_record(message.substr(first_part_bytes) + char{SSL3_RT_HANDSHAKE});
    forger_.update_key();
  }

  void receive_record(const std::string& content_and_type) {
    receive_bytes(forger_.make_record(content_and_type + std::string(input_.draw_below(4), 0)));
  }

  // The bytes that follow complete a record whose length has grown.
  void receive_damaged_record() {
    std::string record = forger_.make_record(input_.draw_bytes(8) + char{SSL3_RT_APPLICATION_DATA});
    record[input_.draw_below(record.size())] ^= static_cast<char>(1 << input_.draw_below(8));
    const size_t previous_bytes = plaintext_.size();
    receive_bytes(record + std::string(2 * TlsRecordLayer::kMaxContentBytes, 0));
    FEDPOOL_CHECK(records_.has_invalid_input() && plaintext_.size() == previous_bytes, "a damaged record was accepted");
  }

  void receive_bytes(std::string_view bytes) {
    if (records_.get_end_status()) return;
    ++record_count_;
    feed_session(server_, bytes);
    const int error = read_session(server_, expected_plaintext_);
    while (!bytes.empty()) {
      const size_t size = input_.ConsumeBool() ? 1 + input_.draw_below(bytes.size()) : bytes.size();
      ciphertext_.push(Buffer::copy_from(to_bytes(bytes.substr(0, size))));
      bytes.remove_prefix(size);
      plaintext_ += to_text(records_.decrypt_records(ciphertext_));
    }
    FEDPOOL_CHECK(plaintext_ == expected_plaintext_, "{} bytes instead of {}", plaintext_.size(),
                  expected_plaintext_.size());
    const std::optional<Status>& status = records_.get_end_status();
    // OpenSSL awaits the rest of a handshake message before it refuses that.
    const bool is_early = status && get_message(*status).ends_with("no key update");
    const int expected_error = !status ? SSL_ERROR_WANT_READ : status->ok() ? SSL_ERROR_ZERO_RETURN : SSL_ERROR_SSL;
    FEDPOOL_CHECK(error == expected_error || (is_early && error == SSL_ERROR_WANT_READ), "error={} status={}", error,
                  status ? status->ToString() : "open");
  }

  FuzzInput& input_;
  SSL& client_;
  SSL& server_;
  TlsRecordLayer records_{server_secrets, 1 + input_.draw_below(20)};
  RecordForger forger_{server_secrets.receive_secret};
  ByteQueue ciphertext_;
  std::string plaintext_;
  std::string expected_plaintext_;
  int record_count_ = 0;
  int alert_count_ = 0;
};

void run_input(FuzzInput input) {
  const Session client = create_session();
  const Session server = create_session();
  SSL_set_connect_state(client.get());
  SSL_set_accept_state(server.get());
  for (int round = 0; round < 2; ++round) {
    step_handshake(*client, *server);
    step_handshake(*server, *client);
  }
  FEDPOOL_CHECK(SSL_is_init_finished(server.get()) == 1, "the handshake has failed");
  Comparison(input, *client, *server).run_steps();
}

}  // namespace
}  // namespace fedpool

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::run_input({data, size});
  return 0;
}
