#pragma once

#include "runtime/network.h"

namespace fedpool {

// A stream that collects writes until its turn to send. A layer above it can thus encode each batch in one piece.
class BatchingStream : public Stream {
 public:
  // Schedules a send, and calls `produce_output` just before it, which may write to the stream but not destroy it.
  // Returns false, and does neither, while the peer accepts no data.
  virtual bool try_call_before_send(std::function<void()> produce_output) = 0;
  // Sends what the connection accepts now, and ends all callbacks. For the last bytes before the destruction.
  virtual void send_final_output() = 0;
};

}  // namespace fedpool
