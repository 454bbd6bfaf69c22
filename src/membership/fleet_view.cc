#include "membership/fleet_view.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "membership/membership.h"

namespace fedpool::membership {
namespace {

using proto::ServerRecord;

constexpr size_t kMinSampleSize = 8;
constexpr size_t kTotalSampleSize = 720;
// Each exchange replaces about half of a sample.
constexpr int kResampleCount = 3;
constexpr uint64_t kLargeClockJumpMs = 1000;
// A heartbeat this recent ends a rack's silence without waiting for the next check.
constexpr uint64_t kRecentHeartbeatMs = 3000;
// Several refutations.
constexpr Duration kCloneTimeout = 40s;
constexpr uint64_t kRemovedRecordLifetimeMs = 60'000;
constexpr size_t kSavedSampleSize = 256;  // Over all other racks.

// Whether a server that has only `previous` still finds the directory, and has missed no recovery or upgrade.
bool is_record_usable(const proto::ClusterRecord& previous, const proto::ClusterRecord& current) {
  const auto is_retained = [&](const proto::ServerRef& voter) {
    return std::ranges::any_of(current.directory_voters(),
                               [&](const auto& other) { return is_same_ref(voter, other); });
  };
  return previous.cluster_id() == current.cluster_id() && previous.protocol_version() == current.protocol_version() &&
         current.version() < previous.version() + kMinRecoveryVersionGap &&
         2 * std::ranges::count_if(previous.directory_voters(), is_retained) > current.directory_voters_size();
}

}  // namespace

const ServerRecord* Rack::find_record(ServerId server_id) const {
  const auto entry = records.find(server_id);
  return entry == records.end() ? nullptr : &entry->second;
}

const ServerRecord* Rack::draw_record(Random& random) const {
  return records.empty() ? nullptr : &records.nth(random.draw_below(records.size()))->second;
}

const ServerRecord* Rack::draw_live_record(Random& random, ServerId excluded_id) const {
  const size_t start = records.empty() ? 0 : random.draw_below(records.size());
  for (size_t offset = 0; offset < records.size(); ++offset) {
    const auto& [server_id, record] = *records.nth((start + offset) % records.size());
    if (is_alive(record) && server_id != excluded_id) return &record;
  }
  return nullptr;
}

RecordPointers list_records(const Rack& rack) {
  RecordPointers records;
  records.reserve(rack.records.size());
  for (const auto& [server_id, record] : rack.records) records.push_back(&record);
  return records;
}

FleetView::FleetView(Runtime& runtime, Observer& observer, ServerRecord own_record)
    : runtime_(runtime),
      observer_(observer),
      clock_(runtime),
      own_record_(std::move(own_record)),
      own_rack_(racks_[get_own_rack_name()]) {
  own_rack_.records[get_own_id()] = own_record_;
}

uint64_t FleetView::get_rack_checksum() const {
  if (!rack_checksum_) {
    rack_checksum_ = 0;
    for (const auto& [server_id, record] : own_rack_.records) {
      if (!is_down(record)) *rack_checksum_ += to_number(server_id);
    }
  }
  return *rack_checksum_;
}

std::vector<const Rack*> FleetView::list_other_live_racks() const {
  std::vector<const Rack*> racks;
  racks.reserve(racks_.size());
  for (const auto& [name, rack] : racks_) {
    if (&rack != &own_rack_ && !rack.is_silent() && !rack.records.empty()) racks.push_back(&rack);
  }
  return racks;
}

const Rack* FleetView::find_rack(std::string_view name) const {
  const auto entry = racks_.find(name);
  return entry == racks_.end() ? nullptr : &entry->second;
}

const ServerRecord* FleetView::find_record(ServerId server_id) const {
  if (const ServerRecord* record = own_rack_.find_record(server_id)) return record;
  for (const auto& [name, rack] : racks_) {
    if (const ServerRecord* record = rack.find_record(server_id)) return record;
  }
  return nullptr;
}

bool FleetView::is_listable(const ServerRecord& record) const {
  const RemovalState state = cluster_.get_removed_servers().get_state(get_server_id(record));
  if (!record.is_removed()) return state == RemovalState::kPresent;
  return state != RemovalState::kFenced && record.offer().state() == proto::ServerOffer::DRAINING &&
         get_time() < record.version() + kRemovedRecordLifetimeMs;
}

void FleetView::review_removed_servers() {
  if (own_record_.is_removed() && get_time() >= own_record_.version() + kRemovedRecordLifetimeMs / 4) {
    reissue_own_record(own_record_.version(), false);
  }
  std::vector<ServerId> expired_ids;
  for (const auto& [name, rack] : racks_) {
    for (const auto& [server_id, record] : rack.records) {
      if (record.is_removed() && !is_listable(record)) expired_ids.push_back(server_id);
    }
  }
  for (const ServerId server_id : expired_ids) erase_record(server_id);
}

bool FleetView::is_full(const Rack& rack) const {
  return rack.records.size() >= (&rack == &own_rack_ ? kMaxRackSize : get_sample_limit());
}

proto::RackSummary FleetView::get_own_summary() const {
  if (!own_summary_) own_summary_ = summarize_rack(get_own_rack_name(), list_records(own_rack_));
  own_summary_->set_time(get_time());
  return *own_summary_;
}

void FleetView::update_fleet_size() {
  uint64_t count = 0;
  for (const auto& [name, rack] : racks_) count += std::max<uint64_t>(rack.records.size(), count_servers(rack.summary));
  fleet_size_ = FleetSize(count);
}

size_t FleetView::get_sample_limit() const { return std::max(kMinSampleSize, kTotalSampleSize / racks_.size()); }

void FleetView::set_own_offer(const proto::ServerOffer& offer) {
  if (offer.SerializeAsString() == own_record_.offer().SerializeAsString()) return;
  *own_record_.mutable_offer() = offer;
  reissue_own_record(own_record_.version(), false);
}

void FleetView::set_liveness(ServerId server_id, ServerRecord::Liveness liveness) {
  ServerRecord record = own_rack_.records.at(server_id);
  record.set_liveness(liveness);
  record.set_accuser_id(is_down(record) ? 0 : to_number(get_own_id()));
  store_record(own_rack_, record);
}

void FleetView::reissue_own_record(uint64_t superseded_version, bool is_urgent) {
  own_record_.set_version(std::max(superseded_version + 1, get_time()));
  if (!is_listable(own_record_)) return erase_record(get_own_id());
  store_record(own_rack_, own_record_);
  if (is_urgent) observer_.handle_record_change(own_record_, true);
}

void FleetView::refute_record(const ServerRecord& record) {
  const bool is_other_run = record.incarnation() != own_record_.incarnation();
  if (record.version() < own_record_.version() || (!is_other_run && is_alive(record))) return;
  if (is_other_run && is_alive(record) && record.server().address() != own_record_.server().address()) {
    if (record.incarnation() == clone_record_.incarnation() && record.version() > clone_refutation_version_) {
      clone_activity_time_ = runtime_.get_time();
    }
    // Two running copies of one disk would otherwise refute each other at the speed of the network.
    if (!clone_refutations_.try_acquire(runtime_.get_time())) return;
    clone_record_ = record;
    clone_refutation_version_ = std::max(record.version() + 1, get_time());
    log_warning("this server's identity is also known at address={}; if this repeats, a copy of its disk is running",
                record.server().address());
  }
  FEDPOOL_COVER("membership.refutation");
  reissue_own_record(record.version(), true);
}

void FleetView::merge_record(const ServerRecord& record, Rotation rotation) {
  const ServerId server_id = get_server_id(record);
  const Rack* named_rack = find_rack(record.server().rack());
  const ServerRecord* known = named_rack != nullptr ? named_rack->find_record(server_id) : nullptr;
  if (known == nullptr) known = own_rack_.find_record(server_id);
  if (known == nullptr) {
    if (rotation == Rotation::kKeepSample && named_rack != nullptr && is_full(*named_rack)) return;
    // The server may have moved from another rack. The full sample of a live rack drops the old record by its rotation.
    for (auto entry = racks_.begin(); known == nullptr && entry != racks_.end(); ++entry) {
      const Rack& rack = entry->second;
      if (!rack.is_sampled() || !is_full(rack) || rack.is_silent()) known = rack.find_record(server_id);
    }
  }
  if (known != nullptr && is_newer_record(*known, record)) return;
  if (!is_valid_record(record)) return;
  if (!is_listable(record)) {
    // The drain has ended.
    if (known != nullptr && record.is_removed() && server_id != get_own_id()) erase_record(server_id);
    return;
  }
  if (server_id == get_own_id()) return refute_record(record);
  if (known != nullptr && known->server().rack() != record.server().rack()) {
    if (record.version() == known->version()) return;
    erase_record(server_id);
    known = nullptr;
  }
  Rack* rack = find_or_add_rack(record.server().rack());
  if (rack == nullptr) return;
  if (known == nullptr) {
    add_record(*rack, record, rotation);
  } else if (rack == &own_rack_ && !is_down(*known) && !is_alive(record)) {
    merge_accusation(*known, record);
  } else if (is_newer_record(record, *known)) {
    store_record(*rack, record);
  }
}

// A peer's DOWN is only a suspicion here: the peer may have been on the other side of a partition.
void FleetView::merge_accusation(const ServerRecord& known, ServerRecord accusation) {
  const bool is_confirmed = is_down(accusation);
  accusation.set_liveness(ServerRecord::SUSPECT);
  if (is_newer_record(accusation, known)) store_record(own_rack_, accusation);
  observer_.handle_suspicion(accusation, is_confirmed);
}

void FleetView::add_record(Rack& rack, const ServerRecord& record, Rotation rotation) {
  if (!is_full(rack)) return store_record(rack, record);
  if (!is_alive(record) || rotation == Rotation::kKeepSample || !evict_record(rack)) return;
  if (&rack == &own_rack_) return store_record(rack, record);
  // The rotation of a sample is not reported to the observer.
  rack.records[get_server_id(record)] = record;
}

void FleetView::store_record(Rack& rack, const ServerRecord& record) {
  ServerRecord& stored = rack.records[get_server_id(record)];
  const bool is_known_server = stored.has_server();
  const bool has_new_address = stored.server().address() != record.server().address();
  const bool is_urgent = has_new_address || stored.liveness() != record.liveness() ||
                         stored.accuser_id() != record.accuser_id() || stored.incarnation() != record.incarnation() ||
                         stored.offer().state() != record.offer().state();
  stored = record;
  if (&rack == &own_rack_) {
    own_summary_.reset();
    rack_checksum_.reset();
    if (record.liveness() == ServerRecord::SUSPECT) observer_.handle_suspicion(record, false);
  }
  observer_.handle_record_change(record, is_urgent);
  if (has_new_address) observer_.handle_topology_change(is_known_server);
}

void FleetView::erase_record(ServerId server_id) {
  for (auto& [name, rack] : racks_) rack.records.erase(server_id);
  own_summary_.reset();
  rack_checksum_.reset();
}

// Evicts a server that is down or, from another rack only, a random one.
bool FleetView::evict_record(Rack& rack) {
  auto victim =
      std::find_if(rack.records.begin(), rack.records.end(), [](const auto& item) { return is_down(item.second); });
  if (victim == rack.records.end()) {
    if (&rack == &own_rack_) return false;
    victim = rack.records.nth(runtime_.get_random().draw_below(rack.records.size()));
  }
  rack.records.erase(victim);
  return true;
}

Rack* FleetView::find_or_add_rack(const std::string& name) {
  if (const auto entry = racks_.find(name); entry != racks_.end()) return &entry->second;
  if (racks_.size() >= kMaxRackCount) return nullptr;
  Rack& added = racks_[name];
  added.name_checksum = compute_crc32c(to_bytes(name));
  for (auto& [other_name, rack] : racks_) {
    if (&rack == &own_rack_ || rack.records.size() <= get_sample_limit()) continue;
    while (rack.records.size() > get_sample_limit()) evict_record(rack);
    rack.records.shrink_to_fit();
  }
  return &added;
}

void FleetView::merge_summary(const proto::RackSummary& summary) {
  if (!is_valid_summary(summary) || summary.time() > get_time() || count_servers(summary) == 0) return;
  Rack* rack = find_or_add_rack(summary.rack());
  if (rack != nullptr && rack != &own_rack_ && summary.time() >= rack->summary.time()) rack->summary = summary;
}

void FleetView::merge_heartbeats(const proto::GossipState& state) {
  const uint64_t now = get_time();
  const auto& checksums = state.heartbeat_racks();
  const Rack* sender_rack = find_rack(state.sender().server().rack());
  for (auto& [name, rack] : racks_) {
    const auto index =
        static_cast<int>(std::find(checksums.begin(), checksums.end(), rack.name_checksum) - checksums.begin());
    uint64_t age = index < checksums.size() ? std::min(state.heartbeat_ages(index), state.time()) : state.time();
    if (&rack == sender_rack && is_listable(state.sender())) age = 0;
    rack.heartbeat_time = std::max(rack.heartbeat_time, state.time() - age);
    if (rack.heartbeat_time + kRecentHeartbeatMs > now) rack.missed_check_count = 0;
  }
}

std::vector<const Rack*> FleetView::check_heartbeats(Duration max_age) {
  std::vector<const Rack*> overdue_racks;
  const uint64_t now = get_time();
  for (auto& [name, rack] : racks_) {
    if (&rack == &own_rack_ || rack.heartbeat_time + max_age / 1ms > now) {
      rack.missed_check_count = 0;
    } else if (!rack.is_silent()) {
      ++rack.missed_check_count;
      if (!rack.is_silent()) overdue_racks.push_back(&rack);
    }
  }
  std::erase_if(racks_, [](const auto& item) { return item.second.is_silent() && item.second.records.empty(); });
  return overdue_racks;
}

std::vector<const Rack*> FleetView::take_racks_to_resample(size_t limit) {
  std::vector<const Rack*> racks;
  for (auto& [name, rack] : racks_) {
    if (!rack.is_sampled() || rack.is_silent()) continue;
    if (const uint64_t server_count = count_servers(rack.summary); 4 * server_count > 5 * rack.resampled_server_count) {
      rack.resampled_server_count = server_count;
      rack.remaining_resample_count = kResampleCount;
    }
    if (rack.remaining_resample_count == 0 || racks.size() == limit) continue;
    --rack.remaining_resample_count;
    racks.push_back(&rack);
  }
  return racks;
}

void FleetView::merge_cluster_record(const proto::ClusterRecord& record) {
  if (record.cluster_id() == 0) return;
  const proto::ClusterRecord previous = cluster_.get_record();
  if (!cluster_.merge_record(record)) return;
  // Every server fetches a new record, and a failed rack often has a voter. A burst would add to that failure's load.
  const bool is_large_fleet = get_fleet_size().scale_period(1s) > 1s;
  observer_.handle_cluster_change(!is_large_fleet || !is_record_usable(previous, cluster_.get_record()));
}

size_t FleetView::get_saved_sample_limit() const {
  return std::min<size_t>(get_sample_limit(), divide_rounding_up(kSavedSampleSize, racks_.size()));
}

void FleetView::remove_server(ServerId server_id, RemovalState state) {
  if (!cluster_.add_removed(server_id, state)) return;
  if (server_id == get_own_id()) {
    if (!own_record_.is_removed())
      log_error(
          "this server was removed from the cluster; it exits once it is empty, and can rejoin with an empty disk");
    own_record_.set_is_removed(true);
    reissue_own_record(own_record_.version(), true);
  } else if (const ServerRecord* record = find_record(server_id); record != nullptr && !is_listable(*record)) {
    erase_record(server_id);
  }
  observer_.handle_cluster_change(true);
}

void FleetView::raise_gateway_generation(const std::string& name, uint32_t generation) {
  if (cluster_.raise_gateway_generation(name, generation)) observer_.handle_cluster_change(true);
}

void FleetView::merge_maintenance(const proto::MaintenanceWindow& window) {
  if (cluster_.merge_maintenance(window)) observer_.handle_cluster_change(true);
}

Address FleetView::get_clone_address() const {
  return runtime_.get_time() < clone_activity_time_ + kCloneTimeout ? clone_record_.server().address() : "";
}

Status FleetView::merge_state(const proto::GossipState& state, Rotation rotation) {
  if (!is_valid_record(state.sender()) || state.time() > GossipClock::kMaxTime / 2 ||
      state.heartbeat_racks_size() != state.heartbeat_ages_size()) {
    return absl::InvalidArgumentError("malformed gossip state");
  }
  FEDPOOL_RETURN_IF_ERROR(cluster_.check_cluster_id(state.cluster_id()));
  // No peer opens a link to such a server, so it must not count as running.
  if (state.sender().offer().max_protocol_version() < cluster_.get_record().protocol_version()) {
    return absl::FailedPreconditionError(fmt::format(
        "server {} runs fedpool {}, but the cluster requires protocol version {}; upgrade that server",
        state.sender().server().name(), state.sender().offer().release(), cluster_.get_record().protocol_version()));
  }
  // A version from before the jump would make this server look older than a former identity with its name.
  if (clock_.advance_to(state.time()) > kLargeClockJumpMs) reissue_own_record(own_record_.version(), false);
  merge_cluster_record(state.cluster());
  for (const auto& entry : state.removed_servers()) {
    remove_server(ServerId{entry.server_id()}, entry.is_unfenced() ? RemovalState::kRemoved : RemovalState::kFenced);
  }
  for (const auto& entry : state.gateways()) raise_gateway_generation(entry.name(), entry.generation());
  for (const proto::MaintenanceWindow& window : state.maintenance_windows()) merge_maintenance(window);
  for (const proto::RackSummary& summary : state.summaries()) merge_summary(summary);
  merge_record(state.sender(), rotation);
  for (const ServerRecord& record : state.records()) {
    // Only first-hand records rotate a sample, so that the stale record of a dead server cannot circulate.
    merge_record(record, record.server().rack() == state.sender().server().rack() ? rotation : Rotation::kKeepSample);
  }
  merge_heartbeats(state);
  return absl::OkStatus();
}

proto::GossipState FleetView::make_header() const {
  proto::GossipState state;
  *state.mutable_sender() = own_record_;
  state.set_time(get_time());
  state.set_rack_checksum(get_rack_checksum());
  state.set_live_rack_count(list_other_live_racks().size());
  cluster_.write_header(state);
  return state;
}

void FleetView::write_racks(proto::GossipState& state, size_t sample_limit, std::string_view whole_rack) const {
  *state.add_summaries() = get_own_summary();
  for (const auto& [name, rack] : racks_) {
    if (rack.records.empty()) continue;
    if (count_servers(rack.summary) > 0) *state.add_summaries() = rack.summary;
    // A receiver in another rack keeps the first records, so the order must not favor any server.
    RecordPointers records = list_records(rack);
    std::shuffle(records.begin(), records.end(), runtime_.get_random());
    if (name != whole_rack && records.size() > sample_limit) records.resize(sample_limit);
    for (const ServerRecord* record : records) *state.add_records() = *record;
  }
}

}  // namespace fedpool::membership
