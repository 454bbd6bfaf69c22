#pragma once

#include "simulation/runtime/process.h"

namespace fedpool::simulation {

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

// What the process at the other end of a connection has done, in simulated time.
struct PeerActivity {
  std::vector<TimePoint> write_times;
  TimePoint close_time = TimePoint::max();
};

// Both require an end of make_stream_pair().
std::shared_ptr<const PeerActivity> watch_peer(Stream& stream);
// As shutdown(SHUT_WR). Discards the pending writes.
void shut_down_sending(Stream& stream);

// Returns both ends of an established connection with the ordering, flow control and retransmission of TCP.
// With a "unix:" address, it has no latency and no faults of the network.
StreamPair make_stream_pair(SimulatedProcess& client, SimulatedProcess& server, const Address& server_address,
                            SegmentSize segment_size);

}  // namespace fedpool::simulation
