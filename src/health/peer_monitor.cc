#include "health/peer_monitor.h"

#include <map>
#include <utility>

#include "base/backoff.h"
#include "base/server_ref.h"
#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "base/throttle.h"
#include "health/heartbeat.pb.h"
#include "runtime/condition.h"

namespace fedpool::health {
namespace {

// Silence is counted in ticks instead of time, so that a pause of this process does not count against its peers.
constexpr Duration kTickInterval = 400ms;
constexpr uint32_t kMaxMissedTickCount = 3;
// After this many ticks, a silent peer gets a heartbeat only every kSlowHeartbeatTickCount ticks.
constexpr uint32_t kLongSilenceTickCount = 25;
// Also the interval at which a peer whose heartbeats arrive is checked for reachability in the other direction.
constexpr uint32_t kSlowHeartbeatTickCount = 8;
// Between the heartbeats to a silent peer that refuses connections. Its next process announces itself.
constexpr uint32_t kRefusedHeartbeatTickCount = 4;
constexpr size_t kRoutineHeartbeatsPerTick = 8;
constexpr uint64_t kMaxRoutineTickCount = 4;
// The part of a silence that is blamed on an overload if most other peers are late too, or this one was. A real loss of
// most racks is still repaired, 20 times later.
constexpr double kOverloadDiscount = 0.95;
// The link fails sooner unless the peer is merely late. A repeated call would only queue behind the first.
constexpr Duration kHeartbeatTimeout = 30s;
// A late answer explains a silence of this multiple of its round trip, which covers the handshake of a new link.
constexpr int kExplainedRoundTripCount = 5;
constexpr Duration kMaxExplainedSilence = 1min;
// Bounds the round trip of a datagram. A later one was probably held by a paused process.
constexpr Duration kDatagramTimeout = 30s;
constexpr Duration kMinDatagramInterval = 2s;
constexpr Duration kHostCountInterval = 10s;
constexpr Duration kMinLateRoundTrip = 100ms;
constexpr size_t kMaxReportedSilenceCount = 8;
// A silence that another server noticed longer before this one has a different cause, such as a partition.
constexpr Duration kMaxDetectionSkew = 3s;

Duration compute_explained_silence(Duration round_trip) {
  return round_trip < kMaxMissedTickCount * kTickInterval
             ? 0s
             : std::min(kExplainedRoundTripCount * round_trip, kMaxExplainedSilence);
}

class Watch final : public PeerWatch, public ListHook {
 public:
  Watch(Scheduler& scheduler, const PeerState& state, std::function<void()> listener)
      : state_(state), timer_(scheduler, listener ? std::move(listener) : [] {}) {}

  [[nodiscard]] const PeerState& get_state() const override { return state_; }
  void set_urgent(bool is_urgent) override { is_urgent_ = is_urgent; }
  void set_subscribers(std::vector<Address> addresses) override { subscribers_ = std::move(addresses); }
  [[nodiscard]] const std::vector<Address>& get_subscribers() const { return subscribers_; }
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  void notify_listener() { timer_.post(); }

 private:
  const PeerState& state_;
  Timer timer_;
  bool is_urgent_ = false;
  std::vector<Address> subscribers_;
};

struct Peer {
  PeerState state;
  IntrusiveList<Watch> watches;
  uint32_t missed_tick_count = 0;
  // The ticks of the latest heartbeat from the peer, of the latest one to the peer, and of the latest message
  // from the peer that caused one.
  uint64_t heartbeat_tick = 0;
  uint64_t call_tick = 0;
  uint64_t contact_tick = 0;
  bool is_silent = false;
  bool is_disk_stalled = false;
  bool is_call_pending = false;
  bool is_reachable = false;        // The latest heartbeat to the peer has succeeded.
  bool is_answer_due = false;       // A heartbeat has failed or is pending.
  bool has_failed_at_once = false;  // The latest heartbeat to the peer.
  Duration round_trip{};            // Of the latest answered heartbeat to the peer.
  // A late datagram explains the silence until then. Heartbeats cannot, once the queue outlasts their link's timeouts.
  TimePoint explanation_end_time = TimePoint::min();
  TimePoint next_datagram_time = TimePoint::min();
  TaskScope locator;
  TaskScope calls;

  [[nodiscard]] bool was_answer_late() const { return round_trip > kTickInterval; }
  // Returns for how long the peer may be silent because it is overloaded, even if no other server is.
  [[nodiscard]] Duration get_explained_silence() const { return compute_explained_silence(round_trip); }
  // After a pause of the peer, the next heartbeat ends that allowance.
  [[nodiscard]] bool is_urgent() const {
    return get_explained_silence() > 0s || std::ranges::any_of(watches, &Watch::is_urgent);
  }
};

// Counts the peers that owe an answer. Unlike the round trips, this shows an overload before any late answer arrives.
class OverduePeers {
 public:
  explicit OverduePeers(const std::map<ServerId, Peer>& peers) {
    if (std::ranges::none_of(peers, [](const auto& entry) { return entry.second.is_answer_due; })) return;
    for (const auto& [server_id, peer] : peers) {
      if (peer.state.is_removed || peer.state.is_replaced) continue;
      const int vote = peer.is_answer_due || peer.was_answer_late() ? 1 : -1;
      balance_ += vote;
      balances_by_rack_[peer.state.server.rack()] += vote;
    }
  }

  // Whether most peers outside `rack` are late, by a margin that two single failures do not reach.
  [[nodiscard]] bool is_widespread(const std::string& rack) const {
    const auto entry = balances_by_rack_.find(rack);
    return balance_ - (entry == balances_by_rack_.end() ? 0 : entry->second) > 1;
  }

 private:
  int balance_ = 0;
  std::map<std::string, int> balances_by_rack_;
};

class HeartbeatMonitor final : public PeerMonitor {
 public:
  HeartbeatMonitor(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                   PeerMonitorOptions options)
      : runtime_(runtime),
        endpoint_(endpoint),
        membership_(membership),
        is_disk_stalled_(std::move(options.is_disk_stalled)),
        tick_timer_(runtime, [this] { handle_tick(); }),
        registration_(endpoint.serve<proto::HeartbeatRequest>(
            [this](proto::HeartbeatRequest request) { return handle_heartbeat(std::move(request)); })),
        check_registration_(endpoint.serve<proto::CheckPeerRequest>(
            [this](proto::CheckPeerRequest request) -> Task<Result<proto::CheckPeerRequest::Response>> {
              check_peer(ServerId{request.server_id()});
              co_return proto::CheckPeerRequest::Response();
            })) {
    local_.state.server = std::move(options.server);
    local_.state.incarnation = options.incarnation;
  }

  std::unique_ptr<PeerWatch> watch_peer(const proto::ServerRef& server, std::function<void()> listener) override {
    Peer& peer = server.server_id() == local_.state.server.server_id() ? local_ : add_peer(server);
    auto watch = std::make_unique<Watch>(runtime_, peer.state, std::move(listener));
    peer.watches.push_back(*watch);
    if (!tick_timer_.is_pending()) schedule_tick();
    return watch;
  }

  [[nodiscard]] const PeerState* find_state(ServerId server_id) const override {
    if (server_id == get_server_id(local_.state.server)) return &local_.state;
    const auto peer = peers_.find(server_id);
    return peer == peers_.end() ? nullptr : &peer->second.state;
  }

  void report_contact(const proto::ServerRef& server, Incarnation incarnation) override {
    if (const auto peer = peers_.find(get_server_id(server)); peer != peers_.end()) {
      if (incarnation == peer->second.state.incarnation) update_labels(peer->second, server);
      handle_contact(peer->second, server.address(), incarnation);
    }
  }

  void check_peer(ServerId server_id) override {
    const auto entry = peers_.find(server_id);
    if (entry == peers_.end() || entry->second.is_answer_due) return;
    start_heartbeat(entry->second, entry->second.state.server.address());
  }

  void set_draining(bool is_draining) override { update_field(local_, local_.state.is_draining, is_draining); }
  void set_undrained_grants(bool has_grants) override {
    update_field(local_, local_.state.has_undrained_grants, has_grants);
  }
  [[nodiscard]] const PeerState& get_local_state() const override { return local_.state; }

 private:
  Peer& add_peer(const proto::ServerRef& server) {
    const auto [entry, is_new] = peers_.try_emplace(get_server_id(server));
    Peer& peer = entry->second;
    if (!is_new) return peer;
    peer.state.server = server;
    update_liveness(peer);
    start_heartbeat(peer, server.address());
    return peer;
  }

  void schedule_tick() {
    tick_time_ = runtime_.get_next_tick(kTickInterval);
    tick_timer_.start_at(tick_time_);
  }

  // Returns the number of ticks between two heartbeats of a peer that is not urgent.
  [[nodiscard]] uint64_t get_routine_tick_count() const {
    const uint64_t tick_count =
        std::clamp<uint64_t>(divide_rounding_up(peers_.size(), kRoutineHeartbeatsPerTick), 1, kMaxRoutineTickCount);
    return membership_.get_fleet_size().scale_period(tick_count * kTickInterval) / kTickInterval;
  }

  void handle_tick() {
    std::erase_if(peers_, [](const auto& entry) { return entry.second.watches.empty(); });
    ++tick_count_;
    recently_silent_ids_.clear();
    const OverduePeers overdue_peers(peers_);
    const uint64_t routine_tick_count = get_routine_tick_count();
    // A burst of heartbeats delays block I/O. The limit spreads the peers over the ticks.
    size_t remaining_count = std::max(2 * kRoutineHeartbeatsPerTick, 2 * peers_.size() / routine_tick_count);
    for (auto& [server_id, peer] : peers_) {
      if (peer.is_answer_due) {
        count_missed_tick(peer, overdue_peers.is_widespread(peer.state.server.rack()));
      } else if (peer.is_urgent()) {
        start_heartbeat(peer, peer.state.server.address());
      } else if (remaining_count > 0 && is_heartbeat_due(peer, routine_tick_count)) {
        --remaining_count;
        update_liveness(peer);
        peer.missed_tick_count = tick_count_ == peer.heartbeat_tick + routine_tick_count + 1 ? 1 : 0;
        start_heartbeat(peer, peer.state.server.address());
      }
      update_liveness(peer);
    }
    local_.is_disk_stalled = get_local_heartbeat().is_disk_stalled();
    update_liveness(local_);
    if (!peers_.empty() || !local_.watches.empty()) schedule_tick();
  }

  // Keeps the maximum, because the gossip takes the servers of a congested host for down.
  void count_host_servers() {
    const uint32_t host_id = local_.state.server.host_id();
    uint32_t count = 1;
    membership_.visit_rack_peers(
        [&](const proto::ServerRecord& peer) { count += host_id != 0 && peer.server().host_id() == host_id ? 1 : 0; });
    local_.state.host_server_count = std::max(local_.state.host_server_count, count);
  }

  // Of two servers that watch each other, the one that was called last waits a tick longer, and so keeps being called.
  [[nodiscard]] bool is_heartbeat_due(const Peer& peer, uint64_t period) const {
    if (peer.call_tick > peer.heartbeat_tick || peer.was_answer_late()) return tick_count_ >= peer.call_tick + period;
    return tick_count_ > peer.heartbeat_tick + period ||
           tick_count_ >= peer.call_tick + kSlowHeartbeatTickCount * period;
  }

  void count_missed_tick(Peer& peer, bool is_widespread) {
    // In an overload, false alarms add to the load, so the limit grows with the round trips.
    const int64_t limit =
        kMaxMissedTickCount + 2 * rpc::kTimeoutRoundTripCount * endpoint_.get_round_trip().get_median() / kTickInterval;
    peer.is_silent |= ++peer.missed_tick_count >= limit;
    if (peer.missed_tick_count == 1) notify_subscribers(peer);
    const bool is_explained = is_widespread || peer.missed_tick_count * kTickInterval < peer.get_explained_silence() ||
                              runtime_.get_time() < peer.explanation_end_time;
    const double overload = std::max(endpoint_.get_round_trip().get_saturation(), is_explained ? kOverloadDiscount : 0);
    peer.state.unobserved_time += runtime_.get_time() - tick_time_ + from_seconds(to_seconds(kTickInterval) * overload);
    const bool is_recent = peer.missed_tick_count <= kLongSilenceTickCount + peer.state.unobserved_time / kTickInterval;
    if (peer.is_silent && is_recent && recently_silent_ids_.size() < kMaxReportedSilenceCount) {
      recently_silent_ids_.push_back(get_server_id(peer.state.server));
    }
    const bool is_refused =
        peer.is_silent && peer.state.is_refusing && tick_count_ < peer.call_tick + kRefusedHeartbeatTickCount;
    if (!peer.is_call_pending && (is_recent ? !is_refused : tick_count_ % kSlowHeartbeatTickCount == 0)) {
      start_heartbeat(peer, peer.state.server.address());
    }
    if (is_recent && peer.missed_tick_count > 1 && runtime_.get_time() >= peer.next_datagram_time)
      peer.calls.spawn(measure_delay(peer));
    if (peer.is_silent && !peer.state.is_fenced && peer.locator.is_empty()) peer.locator.spawn(locate_peer(peer));
  }

  // A prompt acknowledgment explains nothing: the peer then refuses or loses connections, and counts as failed.
  Task<> measure_delay(Peer& peer) {
    peer.next_datagram_time = runtime_.get_time() + 3 * peer.missed_tick_count * kTickInterval;
    const std::optional<Duration> delay = co_await membership_.measure_round_trip(peer.state.server, kDatagramTimeout);
    if (!delay || !peer.is_answer_due) co_return;
    const TimePoint now = runtime_.get_time();
    peer.explanation_end_time = now + compute_explained_silence(*delay);
    peer.next_datagram_time = now + std::max(2 * *delay, kMinDatagramInterval);
    if (peer.explanation_end_time == now) co_return;
    const Duration explained_time = from_seconds(kOverloadDiscount * to_seconds(now - peer.state.silent_since));
    peer.state.unobserved_time = std::max(peer.state.unobserved_time, explained_time);
  }

  void notify_subscribers(Peer& peer) {
    proto::CheckPeerRequest request;
    request.set_server_id(peer.state.server.server_id());
    for (const Watch& watch : peer.watches) {
      for (const Address& address : watch.get_subscribers()) {
        peer.calls.spawn([this, address, request]() -> Task<> {
          (co_await endpoint_.call(address, request, rpc::Priority::kBackground)).IgnoreError();
        });
      }
    }
  }

  Task<Result<proto::HeartbeatRequest::Response>> handle_heartbeat(proto::HeartbeatRequest request) {
    if (host_count_throttle_.try_acquire(runtime_.get_time())) count_host_servers();
    proto::HeartbeatRequest::Response response;
    *response.mutable_state() = get_local_heartbeat();
    if (request.recipient_id() != local_.state.server.server_id()) {
      response.set_name(local_.state.server.name());
    } else if (const auto entry = peers_.find(ServerId{request.sender().server_id()}); entry != peers_.end()) {
      Peer& peer = entry->second;
      const Incarnation incarnation{request.sender().incarnation()};
      if (peer.is_reachable && !peer.is_call_pending && incarnation == peer.state.incarnation) {
        peer.heartbeat_tick = tick_count_;
        accept_heartbeat(peer, request.sender());
      } else {
        handle_contact(peer, request.sender_address(), incarnation);
      }
    }
    co_return response;
  }

  static void update_labels(Peer& peer, const proto::ServerRef& server) {
    if (FEDPOOL_PLANTED_BUG("consensus.ignore_changed_rack")) return;
    update_field(peer, *peer.state.server.mutable_name(), server.name());
    update_field(peer, *peer.state.server.mutable_rack(), server.rack());
  }

  void handle_contact(Peer& peer, const Address& address, Incarnation incarnation) {
    if (incarnation == peer.state.incarnation && !peer.is_silent) return;
    // Without this limit, two servers that cannot accept each other's heartbeats would exchange them without a pause.
    if (std::exchange(peer.contact_tick, tick_count_) != tick_count_) start_heartbeat(peer, address);
  }

  void start_heartbeat(Peer& peer, const Address& address) {
    if (!peer.state.is_fenced) peer.calls.spawn(send_heartbeat(peer, address));
  }

  Task<> send_heartbeat(Peer& peer, Address address) {
    proto::HeartbeatRequest request;
    request.set_recipient_id(peer.state.server.server_id());
    *request.mutable_sender() = get_local_heartbeat();
    request.set_sender_address(local_.state.server.address());
    if (address == peer.state.server.address()) {
      if (!peer.is_answer_due && peer.state.is_responsive) peer.state.was_only_late = true;
      peer.is_call_pending = peer.is_answer_due = true;
      peer.call_tick = tick_count_;
    }
    const TimePoint start_time = runtime_.get_time();
    const auto response = co_await endpoint_.call(address, request, kHeartbeatTimeout);
    const bool is_answered = response.ok() && response->state().server_id() == request.recipient_id();
    const bool is_successor = response.ok() && !is_answered && response->name() == peer.state.server.name() &&
                              !response->state().is_renamed();
    if (address != peer.state.server.address()) {
      if (is_successor && peer.is_silent) record_successor(peer, address, response->state());
      if (!is_answered || (peer.is_reachable && !peer.is_silent)) co_return;
      FEDPOOL_COVER("consensus.peer_address_changed");
      update_field(peer, *peer.state.server.mutable_address(), address);
    }
    peer.is_call_pending = false;
    peer.is_reachable = is_answered;
    if (!is_answered) peer.state.was_only_late = false;
    // One call may have joined a connection that was about to time out.
    const bool has_failed_at_once = !is_answered && runtime_.get_time() < start_time + kTickInterval;
    update_field(peer, peer.state.is_refusing,
                 std::exchange(peer.has_failed_at_once, has_failed_at_once) && has_failed_at_once);
    if (!response.ok()) co_return;
    peer.round_trip = runtime_.get_time() - start_time;
    endpoint_.get_round_trip().add_sample(address, peer.round_trip);
    update_field(peer, peer.state.is_late, peer.round_trip >= kMinLateRoundTrip);
    if (is_successor) record_successor(peer, address, response->state());
    if (!is_answered) co_return;
    update_field(peer, peer.state.is_replaced, false);
    update_field(peer, peer.state.is_disk_lost, false);
    accept_heartbeat(peer, response->state());
  }

  static void record_successor(Peer& peer, const Address& address, const proto::HeartbeatState& heartbeat) {
    proto::ServerRef successor = peer.state.server;
    successor.set_server_id(heartbeat.server_id());
    successor.set_address(address);
    successor.set_host_id(heartbeat.host_id());
    update_field(peer, peer.state.is_replaced, true);
    if (has_replaced_disk(successor, peer.state.server)) update_field(peer, peer.state.is_disk_lost, true);
  }

  void accept_heartbeat(Peer& peer, const proto::HeartbeatState& heartbeat) {
    peer.missed_tick_count = 0;
    peer.state.unobserved_time = {};
    peer.explanation_end_time = TimePoint::min();
    peer.is_silent = peer.is_answer_due = false;
    peer.is_disk_stalled = heartbeat.is_disk_stalled();
    if (peer.is_disk_stalled) peer.state.was_only_late = false;
    peer.state.server.set_host_id(heartbeat.host_id());  // These change only with the incarnation.
    peer.state.server.set_host_record_id(heartbeat.host_record_id());
    peer.state.server.set_reboot_time_s(heartbeat.reboot_time_s());
    peer.state.host_server_count = heartbeat.host_server_count();
    update_field(peer, peer.state.incarnation, Incarnation{heartbeat.incarnation()});
    update_field(peer, peer.state.is_draining, heartbeat.is_draining());
    update_field(peer, peer.state.has_undrained_grants, heartbeat.has_undrained_grants());
    update_liveness(peer);
    for (const proto::PeerSilence& silence : heartbeat.silences()) merge_silence(silence);
  }

  // Routine heartbeats and elections delay the detection. With the earliest one, all grace periods start together.
  void merge_silence(const proto::PeerSilence& silence) {
    const auto entry = peers_.find(ServerId{silence.server_id()});
    if (entry == peers_.end() || !entry->second.is_silent) return;
    Peer& peer = entry->second;
    const Duration duration = std::chrono::microseconds(silence.duration_us());
    if (duration > peer.missed_tick_count * kTickInterval + kMaxDetectionSkew) return;
    update_field(peer, peer.state.silent_since, std::min(peer.state.silent_since, runtime_.get_time() - duration));
  }

  Task<> locate_peer(Peer& peer) {
    for (uint32_t attempt_count = 0;; ++attempt_count) {
      // Hundreds of servers may look for the same peer.
      const Duration delay =
          membership_.get_fleet_size().scale_period(compute_backoff(kTickInterval, 8s, attempt_count));
      co_await sleep_for(runtime_, runtime_.get_random().add_jitter(delay));
      if (!peer.is_silent || peer.state.is_fenced) co_return;
      const auto record = co_await membership_.locate_server(peer.state.server);
      if (record.ok() && record->server().address() != peer.state.server.address()) {
        start_heartbeat(peer, record->server().address());
      }
      // The server may have both a new disk and a new address.
      const auto successor = membership_.find_server_by_name(peer.state.server.name());
      if (successor && successor->server().server_id() != peer.state.server.server_id() &&
          successor->server().rack() == peer.state.server.rack() && !peer.state.is_replaced) {
        start_heartbeat(peer, successor->server().address());
      }
    }
  }

  void update_liveness(Peer& peer) {
    PeerState& state = peer.state;
    if (membership_.is_removed(get_server_id(state.server))) update_field(peer, state.is_removed, true);
    if (state.is_removed) update_field(peer, state.is_fenced, membership_.is_fenced(get_server_id(state.server)));
    if (state.is_responsive && peer.missed_tick_count == 0) state.silent_since = runtime_.get_time();
    update_field(peer, state.is_responsive, !state.is_fenced && !peer.is_disk_stalled && !peer.is_silent);
  }

  template <typename Value>
  static void update_field(Peer& peer, Value& field, const Value& value) {
    if (field == value) return;
    field = value;
    for (Watch& watch : peer.watches) watch.notify_listener();
  }

  [[nodiscard]] proto::HeartbeatState get_local_heartbeat() const {
    proto::HeartbeatState heartbeat;
    heartbeat.set_server_id(local_.state.server.server_id());
    heartbeat.set_incarnation(to_number(local_.state.incarnation));
    heartbeat.set_host_id(local_.state.server.host_id());
    heartbeat.set_host_record_id(local_.state.server.host_record_id());
    heartbeat.set_is_renamed(local_.state.server.is_renamed());
    heartbeat.set_reboot_time_s(local_.state.server.reboot_time_s());
    heartbeat.set_host_server_count(local_.state.host_server_count);
    heartbeat.set_is_disk_stalled(is_disk_stalled_ && is_disk_stalled_());
    heartbeat.set_is_draining(local_.state.is_draining);
    heartbeat.set_has_undrained_grants(local_.state.has_undrained_grants);
    for (const ServerId server_id : recently_silent_ids_) {
      const Peer& peer = peers_.at(server_id);
      if (!peer.is_silent) continue;
      proto::PeerSilence& silence = *heartbeat.add_silences();
      silence.set_server_id(to_number(server_id));
      silence.set_duration_us(std::min<int64_t>((runtime_.get_time() - peer.state.silent_since) / 1us, UINT32_MAX));
    }
    return heartbeat;
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
  std::function<bool()> is_disk_stalled_;
  Peer local_;
  std::map<ServerId, Peer> peers_;
  std::vector<ServerId> recently_silent_ids_;  // Keys of peers_, as of the last tick.
  uint64_t tick_count_ = 1;
  TimePoint tick_time_;
  Throttle host_count_throttle_{kHostCountInterval};
  Timer tick_timer_;
  rpc::Registration registration_;
  rpc::Registration check_registration_;
};

}  // namespace

std::unique_ptr<PeerMonitor> start_peer_monitor(Runtime& runtime, rpc::Endpoint& endpoint,
                                                membership::Membership& membership, PeerMonitorOptions options) {
  return std::make_unique<HeartbeatMonitor>(runtime, endpoint, membership, std::move(options));
}

}  // namespace fedpool::health
