#pragma once

#include "runtime/tls_record_layer.h"
#include "runtime/tls_stream.h"

// OpenSSL's TLS 1.3 handshake with a pre-shared key. runtime/tls_stream.h has the errors.

namespace fedpool {

struct TlsSession {
  // Still has the handler of the handshake, which no longer exists. Replace it before the event loop continues.
  std::unique_ptr<Stream> transport;
  std::string identity;
  TlsSecrets secrets;
  // What has followed the handshake on the transport.
  ByteQueue input;
  std::optional<Status> close_status;
};

Task<Result<TlsSession>> run_server_handshake(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                              TlsServerOptions options);
Task<Result<TlsSession>> run_client_handshake(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                              TlsClientOptions options);

// Returns the first identity in the body of a pre_shared_key extension (RFC 8446, section 4.2.11). OpenSSL's key
// callback cannot be suspended, so the server finds the identity ahead of it.
std::optional<std::string> parse_psk_identity(ByteSpan extension);

}  // namespace fedpool
