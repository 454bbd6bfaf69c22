#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/scheduler.h"

// TLS 1.3 with pre-shared keys over any Stream. Both handshake functions replace the handler of `transport` and enable
// reading when they are awaited, and close `transport` if they fail. The resulting stream delivers no data until
// set_handler() is called. Errors: kUnauthenticated (unknown identity, wrong key or no common parameters),
// kDeadlineExceeded, and kUnavailable if the peer disconnects.

namespace fedpool {

// A sender changes its key after this many records. RFC 8446, section 5.5, allows 2^24.5 for AES-GCM.
inline constexpr uint64_t kTlsRecordsPerKey = 1 << 22;

struct TlsServerOptions {
  // Returns the raw key of `identity`, which is not yet authenticated. Called at most once per handshake.
  std::function<Task<Result<std::string>>(std::string identity)> find_key;
  // Covers the whole handshake, including find_key.
  Duration timeout = 10s;
  // Extends `timeout` by the duration of find_key, which must then have its own.
  bool excludes_key_lookup = false;
};

struct TlsClientOptions {
  std::string identity;
  std::string key;  // Raw bytes, at most 64.
  Duration timeout = 10s;
  uint64_t records_per_key = kTlsRecordsPerKey;
};

struct AcceptedTlsStream {
  std::unique_ptr<Stream> stream;
  std::string identity;  // The client has proved that it holds the key of this identity.
};

Task<Result<AcceptedTlsStream>> accept_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                           TlsServerOptions options);

Task<Result<std::unique_ptr<Stream>>> connect_tls(Scheduler& scheduler, std::unique_ptr<Stream> transport,
                                                  TlsClientOptions options);

}  // namespace fedpool
