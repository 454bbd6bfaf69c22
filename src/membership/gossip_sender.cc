#include "membership/gossip_sender.h"

#include "rpc/datagram_authentication.h"

namespace fedpool::membership {
namespace {

constexpr int kUrgentTransmissionCount = 10;
constexpr int kRoutineTransmissionCount = 4;
constexpr int kBurstRoundCount = 5;
constexpr Duration kBurstInterval = 60ms;

// The content of a digest.
constexpr size_t kSummaryCount = 6;
constexpr int kOfferCount = 3;
constexpr size_t kSampleRecordCount = 12;

}  // namespace

// Appends to the state of a datagram whatever still fits kMaxDatagramBytes.
class GossipSender::Builder {
 public:
  explicit Builder(proto::GossipDatagram& datagram)
      : state_(*datagram.mutable_state()),
        byte_count_(datagram.ByteSizeLong() + rpc::kDatagramOverheadBytes + 3 * kFieldHeaderBytes) {}

  // Returns false if the record does not fit.
  bool add_record(const proto::ServerRecord* record) {
    if (record == nullptr || get_server_id(*record) == get_server_id(state_.sender())) return true;
    if (!reserve_bytes(kFieldHeaderBytes + record->ByteSizeLong())) return false;
    *state_.add_records() = *record;
    return true;
  }

  void add_summary(const proto::RackSummary& summary) {
    if (reserve_bytes(kFieldHeaderBytes + summary.ByteSizeLong())) *state_.add_summaries() = summary;
  }

  void add_heartbeat(const Rack& rack) {
    const uint64_t age = state_.time() - rack.heartbeat_time;
    if (!reserve_bytes(sizeof(uint32_t) + google::protobuf::io::CodedOutputStream::VarintSize64(age))) return;
    state_.add_heartbeat_racks(rack.name_checksum);
    state_.add_heartbeat_ages(age);
  }

 private:
  // A tag and a two-byte length.
  static constexpr size_t kFieldHeaderBytes = 3;

  bool reserve_bytes(size_t byte_count) {
    if (byte_count_ + byte_count > kMaxDatagramBytes) return false;
    byte_count_ += byte_count;
    return true;
  }

  proto::GossipState& state_;
  size_t byte_count_;
};

void GossipSender::send_datagram(const proto::ServerRef& recipient, proto::GossipDatagram datagram,
                                 const proto::ServerRecord* extra_record) {
  *datagram.mutable_state() = view_.make_header();
  Builder builder(datagram);
  builder.add_record(extra_record);
  if (recipient.rack() == view_.get_own_rack_name()) {
    add_updates(builder, rack_updates_);
  } else if (datagram.is_sample()) {
    // Digests alone spread a summary in a time that grows with the number of racks.
    builder.add_summary(view_.get_own_summary());
    for (size_t index = 0; index < kSampleRecordCount; ++index) {
      builder.add_record(view_.get_own_rack().draw_record(runtime_.get_random()));
    }
  } else {
    add_digest(builder, recipient);
  }
  const std::string bytes = rpc::sign_datagram(secret_, to_bytes(datagram.SerializeAsString()));
  // Only an oversized field that a peer asked to have echoed can exceed the limit.
  if (bytes.size() <= kMaxDatagramBytes) socket_->send_to(recipient.address(), to_bytes(bytes));
}

void GossipSender::send_ping(const proto::ServerRecord* recipient, uint64_t sequence) {
  if (recipient == nullptr) return;
  proto::GossipDatagram ping;
  ping.set_sequence(sequence);
  // A recipient that is believed to have failed gets that record, so that its reply can refute it.
  send_datagram(recipient->server(), std::move(ping), is_alive(*recipient) ? nullptr : recipient);
}

void GossipSender::ping_other_rack() {
  const std::vector<const Rack*> racks = view_.list_other_live_racks();
  Random& random = runtime_.get_random();
  if (!racks.empty()) send_ping(racks[random.draw_below(racks.size())]->draw_live_record(random));
}

void GossipSender::add_updates(Builder& builder, UpdateQueue& queue) {
  queue.transmit_updates([&](ServerId server_id) { return builder.add_record(view_.find_record(server_id)); });
}

void GossipSender::add_digest(Builder& builder, const proto::ServerRef& recipient) {
  Random& random = runtime_.get_random();
  builder.add_summary(view_.get_own_summary());
  // Introduces a new server to its rack, and merges groups of one rack that do not know each other.
  if (const Rack* rack = view_.find_rack(recipient.rack())) {
    builder.add_record(rack->draw_live_record(random, ServerId{recipient.server_id()}));
    // Only the rack itself can refute a wrong verdict.
    const proto::ServerRecord* record = rack->draw_record(random);
    if (record != nullptr && !is_alive(*record)) builder.add_record(record);
  }
  std::vector<const Rack*> racks = view_.list_other_live_racks();
  std::shuffle(racks.begin(), racks.end(), random);
  racks.resize(std::min(racks.size(), kHeartbeatsPerDigest));
  for (const Rack* rack : racks) builder.add_heartbeat(*rack);
  for (int index = 0; index < kOfferCount; ++index) builder.add_record(view_.get_own_rack().draw_record(random));
  add_updates(builder, fleet_updates_);
  // Two racks whose servers all have new addresses can learn these only from a third one.
  if (!racks.empty() && !racks.front()->is_sampled()) builder.add_record(racks.front()->draw_live_record(random));
  racks.resize(std::min(racks.size(), kSummaryCount));
  for (const Rack* rack : racks) builder.add_summary(rack->summary);
}

void GossipSender::spread_record(const proto::ServerRecord& record, bool is_urgent) {
  const int transmission_count = is_urgent ? kUrgentTransmissionCount : kRoutineTransmissionCount;
  const Rack& rack = *view_.find_rack(record.server().rack());
  if (&rack == &view_.get_own_rack()) {
    rack_updates_.push(get_server_id(record), transmission_count);
    if (is_urgent) start_burst(rack_burst_round_count_);
  }
  // Changes in a large running rack stay inside it, which keeps a server's traffic independent of the size of the
  // fleet.
  if (rack.is_silent() ||
      std::max<uint64_t>(rack.records.size(), count_servers(rack.summary)) <= view_.get_sample_limit()) {
    fleet_updates_.push(get_server_id(record), transmission_count);
    if (is_urgent) start_burst(fleet_burst_round_count_);
  }
}

void GossipSender::spread_header() {
  start_burst(rack_burst_round_count_);
  start_burst(fleet_burst_round_count_);
}

void GossipSender::start_burst(int& remaining_round_count) {
  remaining_round_count = kBurstRoundCount;
  if (!burst_timer_.is_pending()) burst_timer_.post();
}

void GossipSender::run_burst_round() {
  if (rack_burst_round_count_ == 0 && fleet_burst_round_count_ == 0) return;
  // At the start of a large fleet, every server hears of hundreds of urgent changes.
  if (!burst_budget_.try_consume(to_seconds(view_.get_fleet_size().scale_period(1s)), runtime_.get_time())) return;
  if (rack_burst_round_count_ > 0) {
    --rack_burst_round_count_;
    send_ping(view_.get_own_rack().draw_live_record(runtime_.get_random(), view_.get_own_id()));
  }
  if (fleet_burst_round_count_ > 0) {
    --fleet_burst_round_count_;
    ping_other_rack();
  }
  burst_timer_.start_after(kBurstInterval);
}

}  // namespace fedpool::membership
