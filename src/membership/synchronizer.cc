#include "membership/synchronizer.h"

#include "base/log.h"
#include "runtime/condition.h"

namespace fedpool::membership {
namespace {

using proto::SyncMembershipRequest;

// A shorter mismatch is usually an update that is still spreading.
constexpr Duration kMinMismatchDuration = 400ms;
constexpr Duration kMinSyncInterval = 200ms;
constexpr Duration kMaxSyncInterval = 20s;
constexpr uint64_t kMaxSilentPeriodCount = 3;

}  // namespace

Synchronizer::Synchronizer(Runtime& runtime, rpc::Endpoint& endpoint, FleetView& view,
                           std::vector<Address> join_addresses)
    : runtime_(runtime),
      endpoint_(endpoint),
      view_(view),
      join_addresses_(std::move(join_addresses)),
      rack_sync_interval_(kMinSyncInterval),
      registration_(endpoint.serve<SyncMembershipRequest>(
          [this](SyncMembershipRequest request) { return handle_sync(std::move(request)); })) {}

void Synchronizer::compare_header(const proto::GossipState& peer) {
  const proto::ServerRef& server = peer.sender().server();
  silent_period_count_ = 0;
  has_received_datagram_ = true;
  if (cluster_sync_.is_empty() && view_.get_cluster().is_behind(peer)) {
    cluster_sync_.spawn(sync_cluster_state(server.address()));
  }
  if (server.rack() != view_.get_own_rack_name()) {
    if (sample_sync_.is_empty() && is_sample_stale(server.rack()))
      sample_sync_.spawn(sync_racks(server.address(), SyncMembershipRequest::SAMPLES));
  } else if (peer.rack_checksum() == view_.get_rack_checksum() &&
             peer.live_rack_count() <= view_.get_racks().size() - 1) {
    mismatch_start_.reset();
  } else if (!mismatch_start_) {
    mismatch_start_ = runtime_.get_time();
  } else if (rack_sync_.is_empty() && runtime_.get_time() >= *mismatch_start_ + kMinMismatchDuration) {
    mismatch_start_.reset();
    rack_sync_.spawn(sync_racks(server.address(), SyncMembershipRequest::RACK));
  }
}

bool Synchronizer::is_sample_stale(const std::string& rack_name) const {
  const Rack* rack = view_.find_rack(rack_name);
  if (rack == nullptr || rack->is_sampled()) return false;
  const auto live_count = std::ranges::count_if(rack->records, [](const auto& item) { return is_alive(item.second); });
  return std::cmp_not_equal(live_count, count_live_servers(rack->summary));
}

// A fenced server must learn of its fence even if its host drops UDP. A new server must not join this way, because it
// would take data without knowing the racks.
void Synchronizer::sync_without_datagrams() {
  if (view_.get_cluster().get_record().cluster_id() == 0) return;
  Random& random = runtime_.get_random();
  const Rack& rack = std::next(view_.get_racks().begin(), random.draw_below(view_.get_racks().size()))->second;
  const proto::ServerRecord* peer = rack.draw_record(random);
  if (peer != nullptr && get_server_id(*peer) != view_.get_own_id()) {
    cluster_sync_.spawn(sync_cluster_state(peer->server().address()));
  } else if (!join_addresses_.empty()) {
    const Address& address = join_addresses_[random.draw_below(join_addresses_.size())];
    if (address != view_.get_own_record().server().address()) cluster_sync_.spawn(sync_cluster_state(address));
  }
}

void Synchronizer::run_period() {
  if (++silent_period_count_ > kMaxSilentPeriodCount && cluster_sync_.is_empty()) sync_without_datagrams();
  if (!sample_sync_.is_empty()) return;
  std::vector<const Rack*> incomplete_racks;
  for (const auto& [name, rack] : view_.get_racks()) {
    const size_t expected_count = std::min<uint64_t>(count_live_servers(rack.summary), view_.get_sample_limit());
    if (!rack.is_silent() && rack.records.size() < expected_count) incomplete_racks.push_back(&rack);
  }
  if (incomplete_racks.empty()) return;
  Random& random = runtime_.get_random();
  const Rack* rack = incomplete_racks[random.draw_below(incomplete_racks.size())];
  if (rack->records.empty())
    rack = &std::next(view_.get_racks().begin(), random.draw_below(view_.get_racks().size()))->second;
  if (const proto::ServerRecord* peer = rack->draw_live_record(random, view_.get_own_id())) {
    sample_sync_.spawn(sync_racks(peer->server().address(), SyncMembershipRequest::SAMPLES));
  }
}

proto::GossipState Synchronizer::make_state(Scope scope) const {
  proto::GossipState state = view_.make_header();
  view_.get_cluster().write_content(state);
  if (scope == SyncMembershipRequest::RACK) view_.write_racks(state, 1, view_.get_own_rack_name());
  if (scope == SyncMembershipRequest::SAMPLES) view_.write_racks(state, view_.get_sample_limit(), "");
  return state;
}

size_t Synchronizer::count_records() const {
  size_t record_count = 0;
  for (const auto& [name, rack] : view_.get_racks()) record_count += rack.records.size();
  return record_count;
}

Task<bool> Synchronizer::exchange_state(Address address, Scope scope) {
  SyncMembershipRequest request;
  *request.mutable_state() =
      make_state(scope == SyncMembershipRequest::SAMPLES ? SyncMembershipRequest::CLUSTER : scope);
  view_.get_cluster().get_removed_servers().write_request(*request.mutable_state());
  request.set_scope(scope);
  // In an overload, false suspicions make the racks differ all the time.
  auto pending_call =
      endpoint_.call(address, request,
                     scope == SyncMembershipRequest::CLUSTER ? rpc::Priority::kForeground : rpc::Priority::kBackground);
  request.clear_state();  // Frees the copy of the view before the response arrives.
  const auto response = co_await pending_call;
  const Status status =
      response.ok() ? view_.merge_state(response->state(), FleetView::Rotation::kKeepSample) : response.status();
  if (!status.ok()) log_debug("membership sync with address={} failed: {}", address, get_message(status));
  co_return status.ok() && response->state().removed_servers_size() >= RemovedServers::kPageServerCount;
}

Task<> Synchronizer::exchange_cluster_state(Address address) {
  const RemovedServers& removed = view_.get_cluster().get_removed_servers();
  for (bool has_more = true; has_more;) {
    const uint64_t previous_checksum = removed.get_checksum();
    has_more = co_await exchange_state(address, SyncMembershipRequest::CLUSTER);
    has_more &= removed.get_checksum() != previous_checksum;
  }
}

Task<> Synchronizer::sync_cluster_state(Address address) {
  co_await exchange_cluster_state(std::move(address));
  co_await sleep_for(runtime_, kMinSyncInterval);
}

Task<> Synchronizer::sync_racks(Address address, Scope scope) {
  const size_t previous_count = count_records();
  co_await exchange_state(std::move(address), scope);
  rack_sync_interval_ =
      count_records() > previous_count ? kMinSyncInterval : std::min(2 * rack_sync_interval_, kMaxSyncInterval);
  co_await sleep_for(runtime_, runtime_.get_random().add_jitter(rack_sync_interval_));
}

Task<Result<SyncMembershipRequest::Response>> Synchronizer::handle_sync(SyncMembershipRequest request) {
  if (get_server_id(request.state().sender()) == view_.get_own_id())
    co_return absl::FailedPreconditionError("the join address is another name for this server");
  // See sync_without_datagrams(). A member may also call the new server.
  if (!has_received_datagram_ && view_.get_cluster().get_record().cluster_id() == 0)
    co_return absl::FailedPreconditionError("the server has no cluster, and has received no datagram");
  FEDPOOL_CO_RETURN_IF_ERROR(view_.merge_state(request.state(), FleetView::Rotation::kKeepSample));
  SyncMembershipRequest::Response response;
  *response.mutable_state() = make_state(request.scope());
  view_.get_cluster().get_removed_servers().write_response(
      request.state(), *response.mutable_state(), runtime_.get_random().draw_below(RemovedServers::kBucketCount));
  co_return response;
}

}  // namespace fedpool::membership
