#include "membership/peer_discovery.h"

#include <fmt/format.h>

#include <cmath>

#include "base/log.h"
#include "membership/view_queries.h"

namespace fedpool::membership {
namespace {

constexpr Duration kFirstJoinInterval = 50ms;
constexpr Duration kMaxIsolatedJoinInterval = 1s;
// Once connected, the whole fleet sends each join address one datagram in this time.
constexpr Duration kJoinIntervalPerServer = 3s;
constexpr uint64_t kMaxCountedServers = 100'000;
constexpr uint64_t kMaxEagerServerCount = 200;
constexpr size_t kMaxFanOut = 8;
constexpr uint32_t kPeriodsPerDigest = 2;
// A server lowers its rate of digests with that of its probes once it has had this many periods to learn the racks.
constexpr uint64_t kLearningPeriodCount = 30;
constexpr uint64_t kSilentProbesPerWarning = 15;

}  // namespace

PeerDiscovery::PeerDiscovery(Runtime& runtime, FleetView& view, GossipSender& sender,
                             std::vector<Address> join_addresses)
    : runtime_(runtime),
      view_(view),
      sender_(sender),
      join_addresses_(std::move(join_addresses)),
      join_interval_(kFirstJoinInterval),
      join_timer_(runtime, [this] { ping_join_addresses(); }) {
  std::erase(join_addresses_, view_.get_own_record().server().address());
  std::shuffle(join_addresses_.begin(), join_addresses_.end(), runtime_.get_random());
  if (!join_addresses_.empty()) join_timer_.post();
}

void PeerDiscovery::record_contact() {
  has_contact_ = true;
  silent_period_count_ = 0;
  if (std::exchange(is_isolated_, false)) log_info("another server answers again");
}

void PeerDiscovery::maybe_warn_of_isolation() {
  if (++silent_period_count_ < kSilentProbesPerWarning * view_.get_periods_per_probe()) return;
  if ((join_addresses_.empty() && !has_contact_) || std::exchange(is_isolated_, true)) return;
  log_warning("no other server answers (join={}); check that they run, have the same secret, and can send UDP to {}",
              fmt::to_string(fmt::join(join_addresses_, ",")), view_.get_own_record().server().address());
}

void PeerDiscovery::run_period() {
  maybe_warn_of_isolation();
  ping_overdue_racks();
  resample_racks();
  if (++period_count_ % get_periods_per_digest() == 0) {
    sender_.ping_other_rack();
  } else if (period_count_ % get_periods_per_digest() == 1) {
    ping_failed_peers();
  }
}

uint32_t PeerDiscovery::get_periods_per_digest() const {
  return kPeriodsPerDigest * (period_count_ > kLearningPeriodCount ? view_.get_periods_per_probe() : 1);
}

void PeerDiscovery::resample_racks() {
  proto::GossipDatagram ping;
  ping.set_is_sample(true);
  for (const Rack* rack : view_.take_racks_to_resample(2 * kMaxFanOut)) {
    if (const auto* record = rack->draw_live_record(runtime_.get_random()))
      sender_.send_datagram(record->server(), ping);
  }
}

void PeerDiscovery::ping_join_addresses() {
  // In a cold start, all servers would flood the same few addresses. Most of them try their known peers first.
  if (join_interval_ < kMaxIsolatedJoinInterval &&
      runtime_.get_random().draw_below(view_.get_fleet_size().get_server_count()) >= kMaxEagerServerCount) {
    return join_timer_.start_after(draw_join_delay());
  }
  const auto batch_end = join_addresses_.begin() + std::min<ptrdiff_t>(std::ssize(join_addresses_), kMaxFanOut);
  std::for_each(join_addresses_.begin(), batch_end, [&](const Address& address) {
    proto::ServerRef recipient;
    recipient.set_address(address);
    sender_.send_datagram(recipient, {});
  });
  std::rotate(join_addresses_.begin(), batch_end, join_addresses_.end());
  join_timer_.start_after(draw_join_delay());
}

Duration PeerDiscovery::draw_join_delay() {
  Random& random = runtime_.get_random();
  if (!has_contact_ || join_interval_ < kMaxIsolatedJoinInterval) {
    join_interval_ = std::min(2 * join_interval_, kMaxIsolatedJoinInterval);
    return random.add_jitter(join_interval_);
  }
  uint64_t server_count = 1;
  for (const proto::RackSummary& summary : summarize_racks(view_)) server_count += count_live_servers(summary);
  // The range starts at zero, so that a fleet that started at once leaves no long gap.
  const Duration mean_delay = kJoinIntervalPerServer * std::min(server_count, kMaxCountedServers);
  return from_seconds(2 * to_seconds(mean_delay) * random.draw_fraction());
}

// A heartbeat reaches all racks in a time that is logarithmic in their number. A rack whose heartbeat is older than
// that is asked directly before it counts as silent.
void PeerDiscovery::ping_overdue_racks() {
  Random& random = runtime_.get_random();
  const auto rack_count = static_cast<double>(view_.get_racks().size());
  const double digests_per_heartbeat = std::max(1.0, rack_count / kHeartbeatsPerDigest);
  for (const Rack* rack : view_.check_heartbeats(
           from_seconds(get_periods_per_digest() * (1 + std::log2(rack_count)) * digests_per_heartbeat))) {
    sender_.send_ping(rack->draw_live_record(random));
    for (int retry = 1; retry < rack->missed_check_count; ++retry) sender_.send_ping(rack->draw_record(random));
  }
}

// The probabilities limit the traffic to failed peers to about what they would receive if they were running.
void PeerDiscovery::ping_failed_peers() {
  Random& random = runtime_.get_random();
  const auto ping_one_of = [&](const RecordPointers& failed, size_t total_count) {
    if (!failed.empty() && random.draw_below(std::max<size_t>(1, total_count - failed.size())) < failed.size()) {
      sender_.send_ping(failed[random.draw_below(failed.size())]);
    }
  };
  RecordPointers down_servers = list_records(view_.get_own_rack());
  std::erase_if(down_servers, [](const proto::ServerRecord* record) { return !is_down(*record); });
  ping_one_of(down_servers, view_.get_own_rack().records.size());

  RecordPointers silent_rack_servers;
  for (const auto& [name, rack] : view_.get_racks()) {
    if (rack.is_silent()) silent_rack_servers.push_back(rack.draw_record(random));
  }
  ping_one_of(silent_rack_servers, view_.get_racks().size());
}

}  // namespace fedpool::membership
