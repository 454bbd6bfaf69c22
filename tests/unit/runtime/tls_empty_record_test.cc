#include "runtime/tls_empty_record.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>

namespace fedpool {
namespace {

using namespace std::string_view_literals;

unsigned copy_key(uint8_t* key) { return static_cast<unsigned>(std::ranges::copy("the key"sv, key).out - key); }

std::string take_output(SSL& session) {
  std::string output(BIO_ctrl_pending(SSL_get_wbio(&session)), '\0');
  BIO_read(SSL_get_wbio(&session), output.data(), static_cast<int>(output.size()));
  return output;
}

// Also advances the handshake.
std::string decrypt_records(SSL& session, std::string_view records) {
  BIO_write(SSL_get_rbio(&session), records.data(), static_cast<int>(records.size()));
  std::string plaintext;
  for (char byte = 0; SSL_read(&session, &byte, 1) == 1;) plaintext += byte;
  return plaintext;
}

struct TlsEmptyRecord : testing::TestWithParam<const char*> {
  void SetUp() override {
    SSL_set_psk_server_callback(server.get(), [](SSL*, const char*, uint8_t* key, unsigned) { return copy_key(key); });
    SSL_set_psk_client_callback(client.get(), [](SSL*, const char*, char* identity, unsigned, uint8_t* key, unsigned) {
      std::ranges::copy("tenant", identity);
      return copy_key(key);
    });
    for (SSL* session : {client.get(), server.get()}) {
      SSL_set_max_proto_version(session, TLS1_2_VERSION);
      SSL_set_security_level(session, 1);
      ASSERT_EQ(SSL_set_cipher_list(session, GetParam()), 1);
      SSL_set_bio(session, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    }
    SSL_set_connect_state(client.get());
    SSL_set_accept_state(server.get());
    for (int round = 0; round < 3; ++round) {
      decrypt_records(*client, take_output(*server));
      decrypt_records(*server, take_output(*client));
    }
    ASSERT_EQ(SSL_is_init_finished(client.get()), 1);
  }

  [[nodiscard]] std::string encrypt_record(std::string_view plaintext) const {
    SSL_write(server.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    return take_output(*server);
  }

  std::shared_ptr<SSL_CTX> context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> client{SSL_new(context.get()), SSL_free};
  std::shared_ptr<SSL> server{SSL_new(context.get()), SSL_free};
};

// Debian's OpenSSL lacks DHE-PSK-AES128-GCM-SHA256. The plain PSK suite has the same records.
INSTANTIATE_TEST_SUITE_P(Ciphers, TlsEmptyRecord,
                         testing::Values("ECDHE-PSK-CHACHA20-POLY1305", "PSK-AES128-GCM-SHA256"));

TEST_P(TlsEmptyRecord, ReplacesARecordAndKeepsTheSequence) {
  // The Finished message has the sequence number 0.
  for (uint64_t sequence_number = 1; sequence_number < 300; sequence_number += 2) {
    const std::string record =
        make_empty_record(*server, sequence_number, to_bytes("x"sv), encrypt_record("x")).value_or("");
    ASSERT_EQ(decrypt_records(*client, record + encrypt_record("reply")), "reply")
        << "sequence_number=" << sequence_number;
  }
}

TEST_P(TlsEmptyRecord, RefusesAWrongSequenceNumber) {
  EXPECT_FALSE(make_empty_record(*server, 2, to_bytes("x"sv), encrypt_record("x")));
}

}  // namespace
}  // namespace fedpool
