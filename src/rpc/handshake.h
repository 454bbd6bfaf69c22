#pragma once

#include <memory>

#include "base/byte_queue.h"
#include "rpc/endpoint_factory.h"

// Mutual authentication of a peer link.
//
//   client -> server   Hello
//   server -> client   Hello
//   with encryption:   a TLS 1.3 handshake whose pre-shared key is a MAC of both Hello messages
//   without:           the server and then the client send a MAC of both Hello messages
//
// A Hello has the sender's SoftwareVersion, which the MACs therefore protect against a downgrade.
// Encryption is used if either side asks for it, or if the channel bindings differ. The latter keeps a local process
// from relaying the handshake between two peers and then injecting frames. A client with a gateway credential always
// asks for it, and sends the credential's subject as its TLS identity.

namespace fedpool::rpc {

inline constexpr Duration kHandshakeTimeout = 5s;

enum class HandshakeRole { kClient, kServer };

struct AuthenticatedStream {
  // The caller must set its handler before returning to the event loop.
  std::unique_ptr<Stream> stream;
  // Bytes that followed the handshake.
  Buffer early_input;
  LinkVersion version;
  // Of the key in EndpointOptions::secret on which the authentication rests. 0 within a process.
  uint32_t key_fingerprint = 0;
  // Present if the peer has proved only that it holds this gateway credential.
  std::optional<CredentialSubject> subject;
};

// A late Hello extends `timeout`, at most fivefold.
// Errors: kUnauthenticated (another secret), kFailedPrecondition (another protocol, or no common version),
// kUnavailable.
Task<Result<AuthenticatedStream>> authenticate_stream(Runtime& runtime, const EndpointOptions& options,
                                                      HandshakeRole role, std::unique_ptr<Stream> stream,
                                                      Duration timeout = kHandshakeTimeout);

}  // namespace fedpool::rpc
