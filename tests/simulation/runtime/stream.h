#pragma once

#include "simulation/runtime/process.h"

namespace fedpool::simulation {

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

// Returns both ends of an established connection with the ordering, flow control and retransmission of TCP.
StreamPair make_stream_pair(SimulatedProcess& client, SimulatedProcess& server, const Address& server_address,
                            SegmentSize segment_size);

}  // namespace fedpool::simulation
