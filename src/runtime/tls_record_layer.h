#pragma once

#include <memory>

#include "base/byte_queue.h"
#include "base/status.h"

namespace fedpool {

// The records of TLS 1.3 with TLS_AES_128_GCM_SHA256 after the handshake (RFC 8446, sections 5 and 7). Unlike
// OpenSSL 3.0 it uses the processor's vector AES instructions and copies no data.
// It supports what links between fedpool processes use: application data and unfragmented key updates.
class TlsRecordLayer {
 public:
  // Below the limit of RFC 8446, section 5.5.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 24;

  // The secrets are the application traffic secrets. Returns null unless libipsec-mb supports the processor.
  static std::unique_ptr<TlsRecordLayer> create(ByteSpan send_secret, ByteSpan receive_secret,
                                                uint64_t records_per_key);

  virtual ~TlsRecordLayer() = default;

  // Removes a nonempty prefix of the nonempty `plaintext`, and returns its records.
  virtual Buffer encrypt_records(ByteQueue& plaintext) = 0;
  // Removes the complete records from `ciphertext`, and returns the data of those that precede the first invalid one.
  virtual Buffer decrypt_records(ByteQueue& ciphertext) = 0;
  // Fails from the first invalid record on. All further input is discarded.
  [[nodiscard]] virtual const Status& get_input_status() const = 0;
};

}  // namespace fedpool
