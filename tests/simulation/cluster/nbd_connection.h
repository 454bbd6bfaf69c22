#pragma once

#include "runtime/tls_stream.h"
#include "simulation/cluster/block_connection.h"

namespace fedpool::simulation {

struct NbdClientOptions {
  Address address;
  std::string export_name;
  std::optional<TlsClientOptions> tls;
  // Without them, get_allocation() reports all bytes as data.
  bool uses_structured_replies = true;
};

// Runs the handshake in `process`, and waits for the gateway without a timeout.
Task<Result<std::unique_ptr<FrontEndConnection>>> connect_nbd(SimulatedProcess& process, NbdClientOptions options);

}  // namespace fedpool::simulation
