#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "base/byte_queue.h"
#include "base/status.h"
#include "runtime/aes_gcm.h"

namespace fedpool {

using TlsSecret = std::array<uint8_t, 32>;

// The application traffic secrets of one end, with which no record has been protected yet.
struct TlsSecrets {
  TlsSecret send_secret{};
  TlsSecret receive_secret{};
};

// The records of TLS 1.3 with TLS_AES_128_GCM_SHA256 after the handshake (RFC 8446, sections 4.6.3 and 5 to 7):
// application data, alerts and key updates. Performs no I/O and holds no Buffer, so it may change threads. The records
// must be sent in the order in which they were returned.
class TlsRecordLayer {
 public:
  static constexpr size_t kMaxContentBytes = 16384;

  // The send key changes after about `records_per_key` records.
  TlsRecordLayer(const TlsSecrets& secrets, uint64_t records_per_key)
      : sender_(secrets.send_secret), receiver_(secrets.receive_secret), records_per_key_(records_per_key) {}

  // Removes a nonempty prefix of the nonempty `plaintext`, and returns its records.
  Buffer encrypt_records(ByteQueue& plaintext);
  // Returns a record with one byte of application data. Requires padding_bytes < kMaxContentBytes.
  Buffer encrypt_byte(uint8_t byte, size_t padding_bytes);
  // Returns the last record: the alert for an invalid input, or else close_notify.
  Buffer encrypt_alert();

  // Removes the complete records from `ciphertext`, and returns their application data up to the end of the input.
  Buffer decrypt_records(ByteQueue& ciphertext);
  // Is set once the input has ended: OK after close_notify, and kUnavailable after another alert or an invalid record.
  [[nodiscard]] const std::optional<Status>& get_end_status() const { return end_status_; }
  [[nodiscard]] bool has_invalid_input() const { return alert_description_ != 0; }

 private:
  // The key of one direction.
  struct TrafficKey {
    explicit TrafficKey(const TlsSecret& secret);
    AesGcm::Nonce take_nonce();

    std::unique_ptr<AesGcm> cipher;
    AesGcm::Nonce initialization_vector;
    TlsSecret next_secret;
    uint64_t record_count = 0;
  };

  // Returns a buffer of `record_bytes`, preceded by a key update if one is due.
  Buffer allocate_records(size_t record_bytes);
  // `record` has the size of the whole record, and its content after the header.
  void seal_record(std::span<uint8_t> record, uint8_t content_type, size_t padding_bytes = 0);
  // Returns how many bytes of application data it has written to `output`.
  size_t open_record(ByteSpan record, uint8_t* output);
  void receive_handshake_bytes(ByteSpan content);
  void receive_alert(ByteSpan content);
  void reject_input(uint8_t alert_description, std::string_view reason);

  TrafficKey sender_;
  TrafficKey receiver_;
  uint64_t records_per_key_;
  bool is_update_requested_ = false;
  std::string handshake_bytes_;  // The start of a key update that spans records.
  size_t key_update_count_ = 0;  // In this call of decrypt_records().
  std::optional<Status> end_status_;
  uint8_t alert_description_ = 0;
};

}  // namespace fedpool
