#include "server/server.h"

#include <cmath>

#include "base/names.h"
#include "base/test_hooks.h"
#include "directory/directory_client.h"
#include "directory/directory_service.h"
#include "market/link_share.h"
#include "market/market_service.h"
#include "pool/pool_service.h"
#include "pool/recovery/recovery_service.h"
#include "pool/status_relay.h"
#include "replication/replica_service.h"
#include "server/access_policy.h"
#include "server/gateway_contacts.h"
#include "server/key_ownership.h"
#include "server/name_guard.h"
#include "server/rollback_detector.h"
#include "shaper/store_pacing.h"
#include "shaper/write_cost.h"

namespace fedpool::server {
namespace {

constexpr double kMinPredictedSoldFraction = 0.5;
constexpr Duration kOfferInterval = 1s;
// A rebooted server recovers from its peers for this long before it trusts its host record, which limits the damage
// of a restore that the operator has wrongly excluded.
constexpr Duration kPeerRecoveryTimeout = 10s;
constexpr Duration kCatchUpPollInterval = 50ms;
// The published used_bytes follows the store in steps of this fraction of itself, so that writes cause little gossip.
constexpr uint64_t kUsedBytesResolution = 100;

class DirectoryAdapter final : public pool::PoolDirectory {
 public:
  DirectoryAdapter(Runtime& runtime, rpc::Endpoint& endpoint, const Address& local_address)
      : client_(runtime, endpoint, {local_address}) {}

  Task<Result<proto::PoolRef>> find_pool(std::string pool_name) override {
    return client_.find_pool(std::move(pool_name));
  }
  Task<Result<proto::PoolRef>> find_pool_by_id(PoolId pool_id, bool was_registered,
                                               proto::DirectoryPosition registered_position) override {
    return client_.find_pool_by_id(pool_id, was_registered, std::move(registered_position));
  }
  Task<Result<proto::PoolLayout>> fetch_layout(std::string pool_name) override {
    proto::LayoutSelection selection;
    selection.set_omits_shards(true);
    return client_.fetch_layout(std::move(pool_name), std::move(selection));
  }
  Task<Status> register_pool(proto::PoolRef pool, uint64_t revision, bool was_registered,
                             proto::DirectoryPosition* position) override {
    return client_.register_pool(std::move(pool), revision, was_registered, position);
  }
  Task<Status> unregister_pool(PoolId pool_id) override { return client_.unregister_pool(pool_id); }

 private:
  directory::DirectoryClient client_;
};

ServerOptions fill_defaults(ServerOptions options) {
  if (options.advertised_address.empty()) options.advertised_address = options.listen_address;
  ComponentFactories& factories = options.factories;
  if (!factories.create_endpoint) factories.create_endpoint = rpc::create_endpoint;
  if (!factories.open_store) factories.open_store = store::open_store;
  if (!factories.make_replica_host) factories.make_replica_host = replication::make_replica_host;
  return options;
}

// Each member may refer to those declared before it.
class StorageServer final : public Server {
 public:
  StorageServer(Runtime& runtime, ServerOptions options)
      : runtime_(runtime),
        options_(fill_defaults(std::move(options))),
        incarnation_(runtime.get_random().draw_id<Incarnation>()),
        review_timer_(runtime, [this] { review_periodically(); }) {}

  Task<Status> start(Device& device) {
    FEDPOOL_CO_RETURN_IF_ERROR(validate_name(options_.name));
    FEDPOOL_CO_RETURN_IF_ERROR(validate_name(options_.rack));
    shaper_ = shaper::make_shaper(runtime_, device, options_.profile, options_.log_device);
    auto store = co_await options_.factories.open_store(runtime_, shaper_->get_metered_device(),
                                                        {.handle_fatal_error = options_.handle_fatal_error,
                                                         .log_device = shaper_->get_metered_log_device(),
                                                         .pacing = shaper::make_store_pacing(*shaper_),
                                                         .is_oversold = [this] { return is_oversold_; },
                                                         .predict_used_bytes = [this] { return predict_used_bytes(); },
                                                         .profile = options_.profile,
                                                         .memory_limit_bytes = options_.memory_limit_bytes});
    FEDPOOL_CO_RETURN_IF_ERROR(store.status());
    store_ = *std::move(store);
    // The measurement of a device formats it before the first start.
    is_first_start_ = store_->list_metadata("").empty();
    // A start that cannot listen must not enter the history. This also waits for the exit of a predecessor.
    FEDPOOL_CO_RETURN_IF_ERROR(runtime_.get_network().listen(options_.listen_address, [](auto&&...) {}).status());
    detector_.emplace(
        runtime_, *store_,
        RollbackDetector::Options{
            options_.name, options_.device_path, options_.advertised_address, options_.host_id, incarnation_,
            options_.open_host_record ? options_.open_host_record(store_->get_server_id()) : nullptr});
    co_await detector_->start();
    // A first start may have ended before this, so a disk is new until its server has run the control plane.
    const bool is_new_disk = store_->list_metadata("membership/").empty() && store_->list_metadata("market/").empty();
    const Result<double> write_surcharge = co_await market::resolve_write_surcharge(
        *store_, options_.write_cost, is_new_disk, options_.log_device != nullptr);
    FEDPOOL_CO_RETURN_IF_ERROR(write_surcharge.status());
    is_oversold_ = shaper::is_overselling(*write_surcharge);
    ref_.set_server_id(to_number(store_->get_server_id()));
    ref_.set_name(options_.name);
    ref_.set_rack(options_.rack);
    ref_.set_address(options_.advertised_address);
    ref_.set_host_id(options_.host_id);
    ref_.set_reboot_time_s(std::chrono::ceil<std::chrono::seconds>(options_.reboot_time).count());
    ref_.set_is_renamed(detector_->is_renamed());
    ref_.set_host_record_id(detector_->get_host_record_id());
    // There is no suspension point from here on, so no peer sees a server with only some of its methods.
    FEDPOOL_CO_RETURN_IF_ERROR(start_data_plane(*write_surcharge));
    co_return start_control_plane(is_new_disk);
  }

  Task<> prepare_shutdown() override {
    co_await group_host_->transfer_leaderships();
    co_await agent_->announce_stop();
    co_await detector_->sync_host_record();
  }

  Task<> wait_for_removal() override { return agent_->wait_for_removal(); }

  Status confirm_disk() override {
    FEDPOOL_RETURN_IF_ERROR(detector_->confirm_disk());
    publish_evidence();
    return absl::OkStatus();
  }

  [[nodiscard]] const proto::DiskEvidence& get_disk_evidence() const override { return detector_->get_evidence(); }
  [[nodiscard]] const proto::ServerRef& get_ref() const override { return ref_; }
  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  [[nodiscard]] const market::Ledger& get_ledger() const override { return *ledger_; }
  rpc::Endpoint& get_endpoint() override { return *endpoint_; }
  store::Store& get_store() override { return *store_; }
  shaper::Shaper& get_shaper() override { return *shaper_; }
  membership::Membership& get_membership() override { return *membership_; }
  consensus::GroupHost& get_group_host() override { return *group_host_; }
  replication::ReplicaHost& get_replica_host() override { return *replica_host_; }

  [[nodiscard]] std::vector<PoolId> list_managed_pools() const override {
    std::vector<PoolId> pool_ids;
    for (const auto& [pool_id, voter] : pool_service_->get_voters()) {
      if (voter->get_manager() != nullptr) pool_ids.push_back(pool_id);
    }
    return pool_ids;
  }

  [[nodiscard]] std::optional<proto::PoolLayout> get_pool_layout(PoolId pool_id) const override {
    const pool::PoolVoter* voter = pool_service_->find_voter(pool_id);
    if (voter == nullptr || voter->needs_recovery()) return std::nullopt;
    proto::PoolLayout layout = voter->make_layout();
    layout.clear_shard_revision();
    return layout;
  }

  [[nodiscard]] std::optional<proto::PoolStatus> get_pool_status(PoolId pool_id) const override {
    const pool::PoolVoter* voter = pool_service_->find_voter(pool_id);
    return voter != nullptr ? std::optional(voter->make_status()) : std::nullopt;
  }

 private:
  Status start_data_plane(double write_surcharge) {
    auto endpoint = options_.factories.create_endpoint(runtime_, {.secret = options_.secret,
                                                                  .listen_address = options_.listen_address,
                                                                  .advertised_address = options_.advertised_address,
                                                                  .encrypts_local_links = options_.encrypts_local_links,
                                                                  .uses_unix_links = options_.uses_unix_links,
                                                                  .access_policy = &access_policy_,
                                                                  .link = options_.link,
                                                                  .version = options_.version});
    FEDPOOL_RETURN_IF_ERROR(endpoint.status());
    endpoint_ = *std::move(endpoint);
    replica_host_ =
        options_.factories.make_replica_host(runtime_, *endpoint_, *store_, *store_, *shaper_, incarnation_);
    // Shared memory that lacks this incarnation may still vouch for another disk. No address matches the cleared one,
    // so the members count as possible clones, and do not resume without a manager.
    proto::ServerRef proven_ref = ref_;
    if (!detector_->has_host_memory()) proven_ref.clear_address();
    replica_host_->set_fence_memory(std::make_unique<replication::FenceMemory>(
        runtime_, detector_->get_fence_memory_key(), std::move(proven_ref), detector_->get_evidence()));
    replica_host_->set_host_record_sync([this] { return detector_->sync_host_record(); });
    ledger_.emplace(runtime_, *store_, *shaper_,
                    market::LedgerOptions{.server = ref_,
                                          .incarnation = incarnation_,
                                          .capacity_bytes = store_->get_capacity_bytes(),
                                          .profile = options_.profile,
                                          .write_surcharge = write_surcharge,
                                          .set_link_share = [this](proto::Bid& bid) {
                                            if (membership_)
                                              market::set_link_share(bid, get_link_rates(), options_.host,
                                                                     *membership_);
                                          }});
    return absl::OkStatus();
  }

  Status start_control_plane(bool is_new_disk) {
    runtime_.reset_longest_step();  // No request has waited for the recovery of the store.
    auto membership = membership::start_membership(runtime_, *endpoint_, *store_, options_.secret,
                                                   {.server = ref_,
                                                    .incarnation = incarnation_,
                                                    .offer = make_offer(),
                                                    .listen_address = options_.listen_address,
                                                    .join_addresses = options_.join_addresses});
    FEDPOOL_RETURN_IF_ERROR(membership.status());
    membership_ = *std::move(membership);
    // A manager of 0.5.0 would suspend a possible clone, and ignore its confirmation.
    if (options_.trusts_host_record || !endpoint_->is_version_gate_open()) detector_->match_at_any_address();
    monitor_ = health::start_peer_monitor(runtime_, *endpoint_, *membership_,
                                          {.server = ref_, .incarnation = incarnation_, .is_disk_stalled = [this] {
                                             return shaper_->get_device_health().is_stalled;
                                           }});
    group_host_ =
        consensus::start_group_host(runtime_, *endpoint_, *store_, *membership_, *monitor_, detector_->get_evidence());
    key_ownership_.emplace(runtime_, *endpoint_, *membership_, *store_,
                           KeyOwnership::Options{store_->get_server_id(), detector_->get_host_record_id(),
                                                 !is_new_disk && !detector_->has_lost_host_record()});
    directory_service_ = directory::start_directory_service(runtime_, *endpoint_, *membership_, *group_host_, *store_,
                                                            options_.join_addresses,
                                                            [this] { return key_ownership_->claim_ownership(); });
    directory_.emplace(runtime_, *endpoint_, options_.advertised_address);
    auction_.emplace(runtime_, *endpoint_, *membership_);
    context_.emplace(runtime_, *endpoint_, *membership_, *monitor_, *group_host_, *auction_, *directory_,
                     detector_->get_evidence(), store_->get_metadata_capacity_bytes(),
                     is_first_start_ ? TimePoint::min() : runtime_.get_time());
    if (options_.factories.make_task_runner) task_runner_ = options_.factories.make_task_runner(runtime_, options_);
    context_->task_runner = task_runner_.get();
    agent_.emplace(*context_, *ledger_, *replica_host_, *shaper_, *store_);
    FEDPOOL_RETURN_IF_ERROR(agent_->start(is_first_start_, [this] { publish_offer(); }));
    pool_service_.emplace(*context_, *agent_);
    recovery_service_.emplace(*context_, *agent_, *pool_service_, *store_);
    status_relay_ = pool::serve_status_relay(runtime_, *endpoint_);
    market_registrations_ = market::serve_market(*endpoint_, runtime_.get_random(), *ledger_);
    server_registrations_ =
        rpc::serve_methods<proto::SetGatewayGenerationRequest, proto::ListGatewaysRequest, proto::AnnounceStopRequest>(
            *endpoint_, [this](auto request) { return handle_request(std::move(request)); });
    name_guard_.emplace(runtime_, *endpoint_, *membership_,
                        NameGuardOptions{ref_, [this] { return agent_->is_empty(); }, options_.handle_fatal_error});
    confirm_registration_ = endpoint_->serve<proto::ConfirmDiskRequest>(
        [this](proto::ConfirmDiskRequest request) -> rpc::ResponseTask<proto::ConfirmDiskRequest> {
          if (request.server_id() != ref_.server_id())
            co_return absl::NotFoundError("another disk runs at its address");
          if (!(request.skips_recovered_disk() && get_disk_evidence().is_rolled_back() && has_caught_up()))
            FEDPOOL_CO_RETURN_IF_ERROR(confirm_disk());
          co_return proto::ConfirmDiskRequest::Response();
        });
    publish_offer();
    review_timer_.start_at(runtime_.get_next_tick(kOfferInterval));
    if (detector_->has_recorded_rollback()) tasks_.spawn(erase_rollback_after_catch_up());
    if (options_.trusts_host_record) tasks_.spawn(trust_host_record_after_delay());
    return absl::OkStatus();
  }

  [[nodiscard]] bool are_grants_current() const {
    return std::ranges::all_of(ledger_->get_grants(), [this](const auto& grant) {
      return replica_host_->get_status(grant.first).value_or(replication::ReplicaStatus()).is_current;
    });
  }

  [[nodiscard]] bool has_caught_up() const {
    return are_grants_current() &&
           std::ranges::none_of(group_host_->list_replicas(), &proto::GroupReplicaState::is_recovering);
  }

  [[nodiscard]] bool is_directory_recovering() const {
    return std::ranges::any_of(group_host_->list_replicas(), [](const proto::GroupReplicaState& replica) {
      return replica.is_recovering() && replica.group_kind() == static_cast<uint32_t>(consensus::GroupKind::kDirectory);
    });
  }

  // A permanent verdict would prevent the resumption and `server confirm` after every later reboot. Until its replica
  // of the directory has recovered, the disk may know no other server. A replica of a deleted pool may never recover,
  // and needs no verdict, because no confirmation covers its state from before the rollback.
  Task<> erase_rollback_after_catch_up() {
    while (!are_grants_current() || is_directory_recovering() || FEDPOOL_PLANTED_BUG("server.rollback_never_erased")) {
      co_await sleep_for(runtime_, kCatchUpPollInterval);
    }
    co_await detector_->erase_recorded_rollback();
  }

  Task<> trust_host_record_after_delay() {
    co_await sleep_for(runtime_, kPeerRecoveryTimeout);
    if (!detector_->has_untrusted_match()) co_return;
    detector_->trust_host_record();
    publish_evidence();
  }

  void publish_evidence() {
    group_host_->handle_evidence_change();
    agent_->schedule_reports();
  }

  rpc::ResponseTask<proto::AnnounceStopRequest> handle_request(proto::AnnounceStopRequest request) {
    context_->stop_announcements.add_server(ServerId{request.server_id()}, Incarnation{request.incarnation()},
                                            runtime_.get_time());
    co_return proto::AnnounceStopRequest::Response();
  }

  rpc::ResponseTask<proto::SetGatewayGenerationRequest> handle_request(proto::SetGatewayGenerationRequest request) {
    FEDPOOL_CO_RETURN_IF_ERROR(validate_name(request.name()));
    membership_->raise_gateway_generation(request.name(), request.generation());
    proto::SetGatewayGenerationRequest::Response response;
    response.set_generation(membership_->get_gateway_generation(request.name()));
    response.set_closed_link_count(endpoint_->review_links().closed_count);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await membership_->wait_for_cluster_save());
    co_return response;
  }

  rpc::ResponseTask<proto::ListGatewaysRequest> handle_request(proto::ListGatewaysRequest /*request*/) {
    co_return gateway_contacts_.list_contacts(runtime_.get_time());
  }

  [[nodiscard]] std::string get_pool_name(PoolId pool_id) const {
    const pool::PoolVoter* voter = pool_service_->find_voter(pool_id);
    return voter != nullptr ? voter->get_state().get_header().name() : fmt::format("{:016x}", to_number(pool_id));
  }

  [[nodiscard]] market::LinkRates get_link_rates() const {
    return {.host = options_.link.bytes_per_second, .rack = options_.rack_link_bytes_per_second};
  }

  [[nodiscard]] proto::ServerOffer make_offer() const {
    const proto::Bid& bid = ledger_->get_totals();
    proto::ServerOffer offer;
    offer.set_host(options_.host);
    offer.set_release(rpc::format_release(options_.version));
    offer.set_min_protocol_version(options_.version.min_protocol_version);
    offer.set_max_protocol_version(options_.version.max_protocol_version);
    if (ledger_->is_draining()) {
      offer.set_state(agent_->is_drained() ? proto::ServerOffer::DRAINED : proto::ServerOffer::DRAINING);
    }
    offer.set_advertised_capacity_bytes(store_->get_capacity_bytes());
    offer.set_advertised_iops(static_cast<uint64_t>(bid.device_iops()));
    offer.set_granted_capacity_bytes(bid.granted_bytes());
    offer.set_granted_iops(static_cast<uint64_t>(std::ceil(bid.granted_iops())));
    offer.set_write_surcharge(bid.write_surcharge());
    offer.set_link_rate(static_cast<uint64_t>(options_.link.bytes_per_second));
    if (get_link_rates().is_declared()) offer.set_granted_link_rate(static_cast<uint64_t>(bid.granted_link_rate()));
    offer.set_has_log_device(options_.log_device != nullptr);
    offer.set_latency_us(bid.device_latency_us());
    if (reviewed_keys_.size() > 1) {
      for (const rpc::SecretKey& key : reviewed_keys_) offer.add_secret_fingerprints(key.get_fingerprint());
    }
    offer.set_secondary_secret_peer(secondary_secret_peer_);
    offer.set_disk_condition(agent_ ? agent_->get_disk_condition() : proto::DISK_CONDITION_NORMAL);
    if (offer.disk_condition() == proto::DISK_CONDITION_CLONED)
      offer.set_clone_address(membership_->get_clone_address().substr(0, kMaxNameLength));
    offer.set_lacks_host_record(!detector_->has_host_record());
    offer.set_used_bytes(published_used_bytes_);
    const auto [used_metadata_bytes, free_metadata_bytes] = ledger_->get_metadata_usage();
    offer.set_used_metadata_bytes(used_metadata_bytes);
    offer.set_free_metadata_bytes(free_metadata_bytes);
    const replication::ScrubProgress scrub = replica_host_->get_scrub_progress();
    offer.set_scrub_percent(scrub.percent);
    offer.set_scrub_completion_time_s(scrub.completion_time_s);
    const LongestStep step = runtime_.get_longest_step();
    offer.set_longest_step_ms(std::chrono::ceil<std::chrono::milliseconds>(step.elapsed_time).count());
    offer.set_longest_step_cpu_ms(std::chrono::ceil<std::chrono::milliseconds>(step.cpu_time).count());
    return offer;
  }

  // Runs after each change of the ledger, and periodically for the values that have no change notification.
  void publish_offer() {
    const auto [low_bytes, high_bytes] = std::minmax({store_->get_used_bytes(), published_used_bytes_});
    if (high_bytes - low_bytes > high_bytes / kUsedBytesResolution) published_used_bytes_ = store_->get_used_bytes();
    const proto::ServerOffer offer = make_offer();
    membership_->publish_offer(offer);
    const uint64_t capacity_bytes = offer.advertised_capacity_bytes();
    agent_->check_device(static_cast<double>(store_->get_used_bytes()) / static_cast<double>(capacity_bytes));
  }

  // Nothing else starts review_timer_, so no event can postpone a revocation.
  // Assumes that further replicas, up to the sale of all capacity or IOPS, are as full as the present ones.
  [[nodiscard]] uint64_t predict_used_bytes() const {
    if (!agent_) return 0;
    proto::Bid bid = ledger_->get_bid();
    bid.clear_overhead_iops();  // Repairs ignore it.
    const double sold_fraction = std::clamp(market::get_utilization(bid), kMinPredictedSoldFraction, 1.0);
    const uint64_t replica_bytes = std::max(store_->get_used_bytes(), bid.standby_bytes()) - bid.standby_bytes();
    return std::llround(static_cast<double>(replica_bytes + bid.backfill_bytes()) / sold_fraction);
  }

  void review_periodically() {
    review_timer_.start_at(runtime_.get_next_tick(kOfferInterval));
    reviewed_keys_ = options_.secret.get_keys();
    secondary_secret_peer_ = endpoint_->review_links().secondary_key_peer.substr(0, kMaxNameLength);
    publish_offer();
  }

  Runtime& runtime_;
  ServerOptions options_;
  Incarnation incarnation_;
  proto::ServerRef ref_;
  uint64_t published_used_bytes_ = 0;
  std::string secondary_secret_peer_;
  std::vector<rpc::SecretKey> reviewed_keys_;  // The keys for which secondary_secret_peer_ was determined.
  GatewayContacts gateway_contacts_;
  ServerAccessPolicy access_policy_{
      [this](const std::string& name) { return membership_->get_gateway_generation(name); },
      [this](PoolId pool_id) { return get_pool_name(pool_id); },
      [this](const rpc::Link& link) { gateway_contacts_.record_contact(link, runtime_.get_time()); }};
  bool is_oversold_ = false;
  std::unique_ptr<shaper::Shaper> shaper_;
  std::unique_ptr<store::Store> store_;
  std::optional<RollbackDetector> detector_;
  bool is_first_start_ = false;
  std::unique_ptr<rpc::Endpoint> endpoint_;
  std::unique_ptr<replication::ReplicaHost> replica_host_;
  std::optional<market::Ledger> ledger_;
  std::unique_ptr<membership::Membership> membership_;
  std::unique_ptr<health::PeerMonitor> monitor_;
  std::unique_ptr<pool::TaskRunner> task_runner_;
  std::unique_ptr<consensus::GroupHost> group_host_;
  std::optional<KeyOwnership> key_ownership_;
  std::unique_ptr<directory::DirectoryService> directory_service_;
  std::optional<DirectoryAdapter> directory_;
  std::optional<market::Auction> auction_;
  std::optional<pool::ServerContext> context_;
  std::optional<pool::MemberAgent> agent_;
  std::optional<pool::PoolService> pool_service_;
  std::optional<pool::RecoveryService> recovery_service_;
  std::vector<rpc::Registration> market_registrations_;
  rpc::Registration status_relay_;
  std::vector<rpc::Registration> server_registrations_;
  std::optional<NameGuard> name_guard_;
  rpc::Registration confirm_registration_;
  Timer review_timer_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<Server>>> start_server(Runtime& runtime, Device& device, ServerOptions options) {
  auto server = std::make_unique<StorageServer>(runtime, std::move(options));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await server->start(device));
  co_return std::move(server);
}

}  // namespace fedpool::server
