#pragma once

#include <optional>

#include "base/random.h"
#include "runtime/network.h"

namespace fedpool {

// Owns a stream and records its callbacks.
struct StreamRecorder : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }

  void handle_data(Buffer data) override { input += to_text(data); }
  void handle_drain() override { ++drain_count; }
  void handle_close(Status status) override { close_status = std::move(status); }

  std::string input;
  int drain_count = 0;
  std::optional<Status> close_status;
  std::unique_ptr<Stream> stream;
};

inline Buffer make_random_buffer(size_t size, uint64_t seed = 1) {
  Random random(seed);
  Buffer buffer = Buffer::allocate(size);
  std::generate_n(buffer.data(), size, [&] { return static_cast<uint8_t>(random()); });
  return buffer;
}

}  // namespace fedpool
