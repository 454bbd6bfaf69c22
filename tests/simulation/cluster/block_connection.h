#pragma once

#include "client/volume.h"
#include "simulation/runtime/stream.h"

namespace fedpool::simulation {

// Sends requests to one volume through one gateway. The methods behave as those of client::Volume.
class BlockConnection {
 public:
  virtual ~BlockConnection() = default;

  virtual Task<Result<Buffer>> read(uint64_t offset, uint64_t length) = 0;
  virtual Task<Status> write(uint64_t offset, Buffer data) = 0;
  virtual Task<Status> write_zeroes(uint64_t offset, uint64_t length) = 0;
  virtual Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) = 0;
};

// How a client reaches a gateway. A further protocol needs a value here, a listener in
// SimulatedGateway::start_front_ends(), and a FrontEndConnection.
enum class FrontEnd { kNbdUnix, kNbdTls, kVhostUser };

inline constexpr std::array kFrontEnds{FrontEnd::kNbdUnix, FrontEnd::kNbdTls, FrontEnd::kVhostUser};

// A client's end of a connection to a front end. A request fails with kAborted if the connection ends before its
// reply, and stays in flight if it is cancelled. Destruction closes the socket, and must follow the end or the
// cancellation of all requests. A malformed reply aborts the program.
class FrontEndConnection : public BlockConnection {
 public:
  // Asks the gateway to complete the requests in flight, even if the socket closes. No request may follow.
  virtual void request_disconnect() = 0;
  // As shutdown(SHUT_WR). Bytes that the kernel has not accepted are lost.
  virtual void shut_down_sending() = 0;
  [[nodiscard]] virtual bool is_open() const = 0;
  // The result is updated after this object's destruction too.
  [[nodiscard]] virtual std::shared_ptr<const PeerActivity> get_gateway_activity() const = 0;
};

}  // namespace fedpool::simulation
