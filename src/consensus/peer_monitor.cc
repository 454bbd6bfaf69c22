#include "consensus/peer_monitor.h"

#include <bit>
#include <map>
#include <utility>

#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "consensus/consensus.pb.h"
#include "consensus/raft_config.h"
#include "runtime/condition.h"

namespace fedpool::consensus {
namespace {

// Silence is counted in ticks instead of time, so that a pause of this process does not count against its peers.
constexpr Duration kTickInterval = 400ms;
constexpr uint32_t kMaxMissedTickCount = 3;
// After this many ticks, a silent peer gets a heartbeat only every kSlowHeartbeatTickCount ticks.
constexpr uint32_t kLongSilenceTickCount = 25;
// Also the interval at which a peer whose heartbeats arrive is checked for reachability in the other direction.
constexpr uint32_t kSlowHeartbeatTickCount = 8;
constexpr size_t kRoutineHeartbeatsPerTick = 8;
constexpr uint64_t kMaxRoutineTickCount = 4;
constexpr uint64_t kLargeFleetRoutineTickCount = 20;
// A burst of heartbeats delays block I/O, so more peers than this are divided into groups that get theirs in turn.
constexpr size_t kMaxRoutineGroupSize = 16;
// In the cold start of a large fleet, connections are slow before any round trip has shown it.
constexpr Duration kInitialPeakRoundTrip = 250ms;
constexpr size_t kMaxReportedSilenceCount = 8;
// A silence that another server noticed longer before this one has a different cause, such as a partition.
constexpr Duration kMaxDetectionSkew = 3s;
constexpr Duration kHeartbeatTimeout = 2s;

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
  uint32_t skipped_heartbeat_count = 0;  // Routine ones that a heartbeat from the peer has made unnecessary.
  uint64_t contact_tick = 0;             // When a message from the peer last caused a heartbeat.
  bool is_silent = false;
  bool is_suspected_leader = false;  // Another follower has reported a missed heartbeat.
  bool is_disk_stalled = false;
  bool is_call_pending = false;
  bool is_reachable = false;         // The latest heartbeat to the peer has succeeded.
  bool has_recent_heartbeat = true;  // In either direction, since the previous tick.
  bool has_recent_request = false;
  TaskScope locator;
  TaskScope calls;

  [[nodiscard]] bool is_urgent() const { return std::ranges::any_of(watches, &Watch::is_urgent); }
  [[nodiscard]] bool has_subscribers() const {
    return std::ranges::any_of(watches, [](const Watch& watch) { return !watch.get_subscribers().empty(); });
  }
  [[nodiscard]] bool needs_every_tick() const {
    return !has_recent_heartbeat || !is_reachable || is_call_pending || is_urgent();
  }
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
              suspect_leader(ServerId{request.server_id()});
              co_return proto::CheckPeerRequest::Response();
            })) {
    local_.state.server = std::move(options.server);
    local_.state.incarnation = options.incarnation;
    endpoint.get_round_trip().raise_peak(kInitialPeakRoundTrip, runtime.get_time());
  }

  std::unique_ptr<PeerWatch> watch_peer(const proto::ServerRef& server, std::function<void()> listener) override {
    Peer& peer = server.server_id() == local_.state.server.server_id() ? local_ : add_peer(server);
    auto watch = std::make_unique<Watch>(runtime_, peer.state, std::move(listener));
    peer.watches.push_back(*watch);
    resume_ticks();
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
    if (entry == peers_.end() || entry->second.needs_every_tick()) return;
    entry->second.has_recent_heartbeat = entry->second.has_recent_request = false;
    start_heartbeat(entry->second, entry->second.state.server.address());
  }

  void set_draining(bool is_draining) override { update_field(local_, local_.state.is_draining, is_draining); }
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

  void suspect_leader(ServerId server_id) {
    if (const auto entry = peers_.find(server_id); entry != peers_.end()) entry->second.is_suspected_leader = true;
    check_peer(server_id);
  }

  void resume_ticks() {
    if (std::exchange(are_ticks_skipped_, false)) tick_timer_.start_at(runtime_.get_next_tick(kTickInterval));
  }

  void schedule_tick() {
    are_ticks_skipped_ = true;
    if (peers_.empty() && local_.watches.empty()) return;
    tick_timer_.start_at(routine_time_);
    const auto needs_every_tick = [](const auto& entry) { return entry.second.needs_every_tick(); };
    if (!membership_.is_large_fleet() || std::ranges::any_of(peers_, needs_every_tick)) resume_ticks();
  }

  // Returns whether some peers that are not urgent get a heartbeat in this tick: those of is_in_routine_group().
  bool try_start_routine_tick() {
    if (!membership_.is_large_fleet()) {
      const uint64_t tick_count = std::bit_ceil(divide_rounding_up(peers_.size(), kRoutineHeartbeatsPerTick));
      return tick_count_ % std::min(tick_count, kMaxRoutineTickCount) == 0;
    }
    if (runtime_.get_time() < routine_time_) return false;
    if (++routine_group_index_ >= routine_group_count_) {
      routine_group_index_ = 0;
      routine_group_count_ = std::min<uint64_t>(1 + peers_.size() / kMaxRoutineGroupSize, kLargeFleetRoutineTickCount);
      while (kLargeFleetRoutineTickCount % routine_group_count_ != 0) --routine_group_count_;
    }
    routine_time_ = runtime_.get_next_tick(kTickInterval * (kLargeFleetRoutineTickCount / routine_group_count_));
    return true;
  }

  [[nodiscard]] bool is_in_routine_group(ServerId server_id) const {
    return to_number(server_id) % routine_group_count_ == routine_group_index_ || !membership_.is_large_fleet();
  }

  // In an overload, false alarms add to the load, so the timeouts grow with this.
  [[nodiscard]] Duration estimate_round_trip() const {
    const rpc::RoundTripEstimator& round_trip = endpoint_.get_round_trip();
    return membership_.is_large_fleet() ? round_trip.get_peak(runtime_.get_time()) : round_trip.get_median();
  }

  [[nodiscard]] uint32_t get_missed_tick_limit() const {
    return kMaxMissedTickCount + rpc::kTimeoutRoundTripCount * estimate_round_trip() / kTickInterval;
  }

  void handle_tick() {
    std::erase_if(peers_, [](const auto& entry) { return entry.second.watches.empty(); });
    const bool is_slow_tick = ++tick_count_ % kSlowHeartbeatTickCount == 0;
    const bool is_routine_tick = try_start_routine_tick();
    recently_silent_ids_.clear();
    for (auto& [server_id, peer] : peers_) {
      if (!peer.needs_every_tick()) {
        if (!is_routine_tick || !is_in_routine_group(server_id)) continue;
        if (membership_.is_large_fleet() && std::exchange(peer.has_recent_request, false) &&
            ++peer.skipped_heartbeat_count % kSlowHeartbeatTickCount != 0) {
          continue;
        }
      }
      peer.missed_tick_count = std::exchange(peer.has_recent_heartbeat, false) ? 0 : peer.missed_tick_count + 1;
      const bool is_leader = peer.is_suspected_leader || peer.is_urgent();
      const Duration allowance = is_leader ? 0s : membership_.get_policy().member_silence_allowance;
      peer.is_silent |= peer.missed_tick_count >= get_missed_tick_limit() + allowance / kTickInterval;
      if (peer.missed_tick_count == 1) notify_subscribers(peer);
      update_liveness(peer);
      if (peer.is_silent && peer.missed_tick_count <= kLongSilenceTickCount &&
          recently_silent_ids_.size() < kMaxReportedSilenceCount) {
        recently_silent_ids_.push_back(server_id);
      }
      // Subscribers would be told of a skipped heartbeat as of a missed one.
      const bool is_redundant = std::exchange(peer.has_recent_request, false) && !peer.has_subscribers();
      const bool is_slow = is_redundant || peer.missed_tick_count > kLongSilenceTickCount;
      if (!peer.is_call_pending && (is_slow_tick || !is_slow)) start_heartbeat(peer, peer.state.server.address());
      if (peer.is_silent && !peer.state.is_removed && peer.locator.is_empty()) peer.locator.spawn(locate_peer(peer));
    }
    local_.is_disk_stalled = get_local_heartbeat().is_disk_stalled();
    update_liveness(local_);
    schedule_tick();
  }

  void notify_subscribers(Peer& peer) {
    // In an overload, heartbeats are late everywhere, and these calls need new connections.
    if (get_missed_tick_limit() > 2 * kMaxMissedTickCount) return;
    proto::CheckPeerRequest request;
    request.set_server_id(peer.state.server.server_id());
    for (const Watch& watch : peer.watches) {
      for (const Address& address : watch.get_subscribers()) {
        peer.calls.spawn([this, address, request]() -> Task<> {
          (co_await endpoint_.call(address, request, kHeartbeatTimeout)).IgnoreError();
        });
      }
    }
  }

  Task<Result<proto::HeartbeatRequest::Response>> handle_heartbeat(proto::HeartbeatRequest request) {
    proto::HeartbeatRequest::Response response;
    *response.mutable_state() = get_local_heartbeat();
    if (request.recipient_id() != local_.state.server.server_id()) {
      response.set_name(local_.state.server.name());
    } else if (const auto entry = peers_.find(ServerId{request.sender().server_id()}); entry != peers_.end()) {
      Peer& peer = entry->second;
      const Incarnation incarnation{request.sender().incarnation()};
      if (peer.is_reachable && !peer.is_call_pending && incarnation == peer.state.incarnation) {
        peer.has_recent_request = true;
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
    resume_ticks();
    if (!peer.state.is_removed) peer.calls.spawn(send_heartbeat(peer, address));
  }

  Task<> send_heartbeat(Peer& peer, Address address) {
    proto::HeartbeatRequest request;
    request.set_recipient_id(peer.state.server.server_id());
    *request.mutable_sender() = get_local_heartbeat();
    request.set_sender_address(local_.state.server.address());
    peer.is_call_pending |= address == peer.state.server.address();
    const TimePoint start_time = runtime_.get_time();
    const Duration timeout = kHeartbeatTimeout + (membership_.is_large_fleet() ? 4 * estimate_round_trip() : 0s);
    const auto response = co_await endpoint_.call(address, request, timeout);
    const bool is_answered = response.ok() && response->state().server_id() == request.recipient_id();
    const bool is_successor = response.ok() && !is_answered && response->name() == peer.state.server.name();
    if (address != peer.state.server.address()) {
      if (is_successor && peer.is_silent) update_field(peer, peer.state.is_replaced, true);
      if (!is_answered || (peer.is_reachable && !peer.is_silent)) co_return;
      FEDPOOL_COVER("consensus.peer_address_changed");
      update_field(peer, *peer.state.server.mutable_address(), address);
    }
    peer.is_call_pending = false;
    peer.is_reachable = is_answered;
    if (!response.ok()) co_return;
    endpoint_.get_round_trip().add_sample(address, runtime_.get_time() - start_time, runtime_.get_time());
    if (is_answered || is_successor) update_field(peer, peer.state.is_replaced, is_successor);
    if (is_answered) accept_heartbeat(peer, response->state());
  }

  void accept_heartbeat(Peer& peer, const proto::HeartbeatState& heartbeat) {
    peer.has_recent_heartbeat = true;
    peer.missed_tick_count = 0;
    peer.is_silent = peer.is_suspected_leader = false;
    peer.is_disk_stalled = heartbeat.is_disk_stalled();
    update_field(peer, peer.state.incarnation, Incarnation{heartbeat.incarnation()});
    update_field(peer, peer.state.is_draining, heartbeat.is_draining());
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
    const membership::FleetPolicy& policy = membership_.get_policy();
    if (policy.first_locate_delay > 0s)
      co_await sleep_for(runtime_, runtime_.get_random().add_jitter(policy.first_locate_delay));
    for (Duration interval = policy.min_locate_interval; peer.is_silent && !peer.state.is_removed;
         interval = std::min(2 * interval, policy.max_locate_interval)) {
      const auto record = co_await membership_.locate_server(peer.state.server);
      if (record.ok() && record->server().address() != peer.state.server.address()) {
        start_heartbeat(peer, record->server().address());
      }
      // The server may have both a new disk and a new address.
      const auto successor = membership_.find_server_by_name(peer.state.server.name());
      if (successor && successor->server().server_id() != peer.state.server.server_id() && !peer.state.is_replaced) {
        start_heartbeat(peer, successor->server().address());
      }
      co_await sleep_for(runtime_, runtime_.get_random().add_jitter(interval));
    }
  }

  void update_liveness(Peer& peer) {
    PeerState& state = peer.state;
    if (membership_.is_forgotten(get_server_id(state.server))) update_field(peer, state.is_removed, true);
    if (state.is_responsive) state.silent_since = runtime_.get_time() - peer.missed_tick_count * kTickInterval;
    update_field(peer, state.is_responsive, !state.is_removed && !peer.is_disk_stalled && !peer.is_silent);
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
    heartbeat.set_is_disk_stalled(is_disk_stalled_ && is_disk_stalled_());
    heartbeat.set_is_draining(local_.state.is_draining);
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
  uint64_t routine_group_count_ = 1;
  uint64_t routine_group_index_ = 0;
  TimePoint routine_time_;  // In a large fleet, of the next heartbeats to the peers that are not urgent.
  bool are_ticks_skipped_ = true;
  Timer tick_timer_;
  rpc::Registration registration_;
  rpc::Registration check_registration_;
};

}  // namespace

std::unique_ptr<PeerMonitor> start_peer_monitor(Runtime& runtime, rpc::Endpoint& endpoint,
                                                membership::Membership& membership, PeerMonitorOptions options) {
  return std::make_unique<HeartbeatMonitor>(runtime, endpoint, membership, std::move(options));
}

}  // namespace fedpool::consensus
