#include "client/transport/delay_prober.h"

#include "replication/wire.h"

namespace fedpool::client {
namespace {

constexpr Duration kProbeInterval = 1ms;

}  // namespace

void DelayProber::maybe_send_probe(rpc::Link& link) {
  const TimePoint now = scheduler_.get_time();
  if (now < next_probe_time_) return;
  LinkState& state = links_[&link];
  if (state.send_time) return;
  state.send_time = now;
  next_probe_time_ = now + kProbeInterval;
  replication::send_request(link, {.type = replication::FrameType::kPing, .request_id = kRequestId});
}

void DelayProber::handle_reply(const rpc::Link& link) {
  const auto entry = links_.find(&link);
  if (entry == links_.end() || !entry->second.send_time) return;
  LinkState& state = entry->second;
  const Duration round_trip = scheduler_.get_time() - *std::exchange(state.send_time, std::nullopt);
  state.min_round_trip = std::min(state.min_round_trip, round_trip);
  Duration target = Duration::max();
  for (const DelayListener& listener : listeners_) target = std::min(target, listener.get_tolerated_delay());
  const double ratio = to_seconds(round_trip - state.min_round_trip) / to_seconds(target);
  for (DelayListener& listener : listeners_) listener.handle_delay_sample(ratio);
}

}  // namespace fedpool::client
