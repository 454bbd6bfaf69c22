#include "membership/failure_detector.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "base/log.h"
#include "base/test_hooks.h"

namespace fedpool::membership {
namespace {

using proto::GossipDatagram;
using proto::ServerRecord;

constexpr Duration kDirectTimeout = 200ms;
constexpr Duration kIndirectTimeout = 300ms;
constexpr int kRelayCount = 3;
constexpr int kMaxTimeoutMultiplier = 4;
// In a large rack, a false suspicion and its refutation cost a burst from every server.
constexpr int kMaxLateAckTimeoutMultiplier = 16;

constexpr Duration kMinSuspicionTimeout = 1500ms;
constexpr double kUnconfirmedTimeoutFactor = 4;
constexpr size_t kExpectedConfirmationCount = 2;

constexpr Duration kRackProbeTimeout = 600ms;
// Paces the probes of a whole rack, so that the acknowledgments fit the receive buffer of the socket.
constexpr size_t kProbeBatchSize = 32;
constexpr Duration kProbeBatchInterval = 3ms;

}  // namespace

void FailureDetector::run_period() {
  expire_suspicions();
  if (probe_order_.empty()) {
    probe_order_ = list_probe_targets();
    std::shuffle(probe_order_.begin(), probe_order_.end(), runtime_.get_random());
  }
  if (probe_order_.empty()) return;
  tasks_.spawn(probe_server(probe_order_.back()));
  probe_order_.pop_back();
}

Task<> FailureDetector::probe_rack() {
  const TimePoint start = runtime_.get_time();
  if (rack_probes_.try_acquire(start)) {
    size_t probe_count = 0;
    for (const ServerId server_id : list_probe_targets()) {
      if (++probe_count % kProbeBatchSize == 0) co_await sleep_for(runtime_, kProbeBatchInterval);
      tasks_.spawn(probe_server(server_id));
    }
  }
  while (!probes_.empty()) {
    if (!co_await probe_finished_.wait_until(start + kRackProbeTimeout)) break;
  }
}

Task<std::optional<Duration>> FailureDetector::measure_round_trip(proto::ServerRef server, Duration timeout) {
  const TimePoint start_time = runtime_.get_time();
  Probe probe(runtime_);
  const std::pair key(ServerId{server.server_id()}, probe.sequence);
  measurements_[key] = &probe.answered;
  const absl::Cleanup remove_measurement = [&] { measurements_.erase(key); };
  GossipDatagram ping;
  ping.set_sequence(probe.sequence);
  ping.set_is_sample(true);
  sender_.send_datagram(server, std::move(ping));
  if (!co_await probe.answered.wait_for(timeout)) co_return std::nullopt;
  co_return runtime_.get_time() - start_time;
}

std::vector<ServerId> FailureDetector::list_probe_targets() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, record] : view_.get_own_rack().records) {
    if (server_id != view_.get_own_id() && !is_down(record)) server_ids.push_back(server_id);
  }
  return server_ids;
}

const ServerRecord* FailureDetector::find_target(ServerId server_id) const {
  const ServerRecord* record = view_.get_own_rack().find_record(server_id);
  return record == nullptr || is_down(*record) ? nullptr : record;
}

Task<> FailureDetector::probe_server(ServerId server_id) {
  const ServerRecord* target = find_target(server_id);
  if (target == nullptr || probes_.contains(server_id)) co_return;
  const uint64_t version = target->version();
  const TimePoint start_time = runtime_.get_time();
  Probe& probe = probes_.try_emplace(server_id, runtime_).first->second;
  sender_.send_ping(target, probe.sequence);
  bool is_answered = co_await probe.answered.wait_for(kDirectTimeout * timeout_multiplier_);
  target = find_target(server_id);
  if (!is_answered && target != nullptr) {
    sender_.send_ping(target, probe.sequence);
    const bool has_relays = request_indirect_pings(target->server(), probe.sequence);
    is_answered = co_await probe.answered.wait_for(kIndirectTimeout * timeout_multiplier_);
    if (!is_answered && has_relays && !probe.has_relay_answered) {
      timeout_multiplier_ += timeout_multiplier_ < kMaxTimeoutMultiplier ? 1 : 0;
    }
    target = find_target(server_id);
  }
  if (is_answered) {
    timeout_multiplier_ = std::max(timeout_multiplier_ - 1, 1);
    if (runtime_.get_time() > start_time + kDirectTimeout / 2) record_late_ack();
  } else if (target != nullptr && target->version() == version) {
    view_.set_liveness(server_id, ServerRecord::SUSPECT);
  }
  probes_.erase(server_id);
  if (probes_.empty()) probe_finished_.notify_all();
}

bool FailureDetector::request_indirect_pings(const proto::ServerRef& target, uint64_t sequence) {
  RecordPointers peers = list_records(view_.get_own_rack());
  std::erase_if(peers, [&](const ServerRecord* peer) {
    return !is_alive(*peer) || get_server_id(*peer) == view_.get_own_id() ||
           peer->server().server_id() == target.server_id();
  });
  RecordPointers relays;
  std::sample(peers.begin(), peers.end(), std::back_inserter(relays), kRelayCount, runtime_.get_random());
  GossipDatagram request;
  request.set_kind(GossipDatagram::PING_REQUEST);
  request.set_sequence(sequence);
  *request.mutable_target() = target;
  for (const ServerRecord* relay : relays) sender_.send_datagram(relay->server(), request);
  return !relays.empty();
}

void FailureDetector::handle_datagram(const GossipDatagram& datagram) {
  if (datagram.kind() == GossipDatagram::ACK) {
    handle_ack(datagram);
  } else if (datagram.kind() == GossipDatagram::PING) {
    send_ack(datagram);
  } else if (datagram.kind() == GossipDatagram::PING_REQUEST && is_valid_server(datagram.target())) {
    // This acknowledgment has the role of Lifeguard's nack, and needs no timer in the relay.
    send_ack(datagram);
    GossipDatagram ping;
    ping.set_sequence(datagram.sequence());
    *ping.mutable_requester() = datagram.state().sender().server();
    sender_.send_datagram(datagram.target(), std::move(ping));
  }
}

// Replies go to the authenticated address of the sender, so a replayed datagram cannot direct them elsewhere.
void FailureDetector::send_ack(const GossipDatagram& request) {
  GossipDatagram ack;
  ack.set_kind(GossipDatagram::ACK);
  ack.set_sequence(request.sequence());
  ack.set_is_sample(request.is_sample());
  if (request.has_requester()) *ack.mutable_requester() = request.requester();
  const ServerRecord& peer = request.state().sender();
  if (view_.get_cluster().get_removed_servers().get_state(get_server_id(peer)) == RemovalState::kFenced)
    ack.set_fenced_server_id(peer.server().server_id());
  const ServerRecord* known = view_.find_record(get_server_id(peer));
  const bool needs_refutation = known != nullptr && (!is_alive(*known) || known->incarnation() != peer.incarnation());
  sender_.send_datagram(peer.server(), std::move(ack), needs_refutation ? known : nullptr);
}

void FailureDetector::handle_ack(const GossipDatagram& ack) {
  const ServerRecord& peer = ack.state().sender();
  if (ServerId{ack.fenced_server_id()} == view_.get_own_id())
    view_.remove_server(view_.get_own_id(), RemovalState::kFenced);
  if (is_valid_server(ack.requester())) {
    GossipDatagram forwarded;
    forwarded.set_kind(GossipDatagram::ACK);
    forwarded.set_sequence(ack.sequence());
    *forwarded.mutable_target() = peer.server();
    return sender_.send_datagram(ack.requester(), std::move(forwarded), &peer);
  }
  if (const auto entry = measurements_.find({get_server_id(peer), ack.sequence()}); entry != measurements_.end())
    return entry->second->notify_all();
  const auto is_match = [&](const auto& entry) { return entry.second.sequence == ack.sequence(); };
  if (ack.sequence() != 0 && !ack.is_sample() && std::ranges::none_of(probes_, is_match)) record_late_ack();
  for (auto& [server_id, probe] : probes_) {
    if (probe.sequence != ack.sequence()) continue;
    if (server_id == get_server_id(peer) || server_id == ServerId{ack.target().server_id()}) {
      probe.answered.notify_all();
    } else {
      probe.has_relay_answered = true;
    }
  }
}

// Dead servers send no acknowledgments, so a late one shows an overload.
void FailureDetector::record_late_ack() {
  constexpr int kServersPerIncrease = 16;
  const int increase =
      std::min(static_cast<int>(view_.get_own_rack().records.size()) / kServersPerIncrease, kMaxTimeoutMultiplier);
  timeout_multiplier_ = std::min(timeout_multiplier_ + increase, kMaxLateAckTimeoutMultiplier);
}

void FailureDetector::add_suspicion(const ServerRecord& record, bool is_confirmed) {
  const auto [entry, is_new] = suspicions_.try_emplace(get_server_id(record));
  Suspicion& suspicion = entry->second;
  if (is_new || suspicion.version != record.version()) {
    suspicion = {.version = record.version(), .start = runtime_.get_time()};
  }
  suspicion.is_confirmed |= is_confirmed;
  if (record.accuser_id() != 0 && suspicion.accuser_ids.size() <= kExpectedConfirmationCount) {
    suspicion.accuser_ids.insert(record.accuser_id());
  }
}

// Falls logarithmically with the number of confirmations, from kUnconfirmedTimeoutFactor times the minimum.
Duration FailureDetector::get_timeout(const Suspicion& suspicion) const {
  const uint64_t live_count = std::max<uint64_t>(1, count_live_servers(view_.get_own_summary()));
  const double min_seconds = to_seconds(kMinSuspicionTimeout) * std::max(1.0, std::log10(live_count));
  const size_t expected_count = std::min<size_t>(kExpectedConfirmationCount, live_count - 1);
  if (suspicion.is_confirmed || suspicion.accuser_ids.size() > expected_count || expected_count == 0) {
    return from_seconds(min_seconds);
  }
  const double progress = std::log(std::max<size_t>(1, suspicion.accuser_ids.size())) / std::log(expected_count + 1);
  return from_seconds(min_seconds * std::lerp(kUnconfirmedTimeoutFactor, 1.0, progress));
}

void FailureDetector::expire_suspicions() {
  std::erase_if(suspicions_, [&](const auto& item) {
    const ServerRecord* record = find_target(item.first);
    return record == nullptr || is_alive(*record);
  });
  for (const auto& [server_id, suspicion] : suspicions_) {
    if (runtime_.get_time() < suspicion.start + get_timeout(suspicion)) continue;
    FEDPOOL_COVER("membership.server_down");
    log_debug("server={} is down", find_target(server_id)->server().name());
    view_.set_liveness(server_id, ServerRecord::DOWN);
  }
}

}  // namespace fedpool::membership
