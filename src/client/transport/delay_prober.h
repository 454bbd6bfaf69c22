#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/intrusive_list.h"
#include "client/transport/peer_channel.h"

namespace fedpool::client {

class DelayListener : public ListHook {
 public:
  virtual ~DelayListener() = default;

  [[nodiscard]] virtual Duration get_tolerated_delay() const = 0;
  // `ratio` is a sample divided by the lowest tolerated delay of all listeners.
  virtual void handle_delay_sample(double ratio) = 0;
};

// Measures with pings how long a frame queues in this thread, on a link and in a server's event loop. A ping passes no
// disk. Its link's shortest round trip is subtracted.
class DelayProber {
 public:
  // Of the pings. No ReplyReceiver has it.
  static constexpr uint64_t kRequestId = 1;

  explicit DelayProber(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void add_listener(DelayListener& listener) { listeners_.push_back(listener); }
  // May be called at any rate.
  void maybe_send_probe(rpc::Link& link);
  void handle_reply(const rpc::Link& link);
  void forget_link(const rpc::Link& link) { links_.erase(&link); }

 private:
  struct LinkState {
    std::optional<TimePoint> send_time;
    Duration min_round_trip = Duration::max();
  };

  const Scheduler& scheduler_;
  TimePoint next_probe_time_ = TimePoint::min();
  absl::flat_hash_map<const rpc::Link*, LinkState> links_;
  IntrusiveList<DelayListener> listeners_;
};

}  // namespace fedpool::client
