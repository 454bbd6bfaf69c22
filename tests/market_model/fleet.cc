#include "market_model/fleet.h"

#include <cmath>

#include "market/market_service.h"

namespace fedpool::market {
namespace {

// What the store keeps of a device for block data.
constexpr double kUsableFraction = 0.97;

}  // namespace

class Fleet::DirectEndpoint final : public rpc::Endpoint {
 public:
  explicit DirectEndpoint(Fleet& fleet) : fleet_(fleet) {}

  rpc::LinkPtr get_link(const Address& /*address*/) override { return nullptr; }
  void set_frame_handler(rpc::FrameHandler* /*handler*/) override {}

 private:
  Task<Result<Buffer>> call_method(Address address, uint32_t method_id, std::string body, Duration timeout) override;
  [[nodiscard]] bool has_link(const Address& /*address*/) const override { return true; }
  Scheduler& get_scheduler() override { return fleet_.process_; }
  rpc::Registration register_method(uint32_t method_id, MethodHandler handler) override {
    handlers_[method_id] = std::move(handler);
    return nullptr;
  }

  Fleet& fleet_;
  std::map<uint32_t, MethodHandler> handlers_;
};

struct Fleet::Server {
  Server(Fleet& fleet, const LedgerOptions& options)
      : metadata(fleet.process_),
        shaper(shaper::make_shaper(fleet.process_, fleet.device_, options.profile)),
        ledger(fleet.process_, metadata, *shaper, options),
        endpoint(fleet),
        registrations(serve_market(endpoint, fleet.process_.get_random(), ledger)) {}

  simulation::MemoryMetadataStore metadata;
  std::unique_ptr<shaper::Shaper> shaper;
  Ledger ledger;
  DirectEndpoint endpoint;
  std::vector<rpc::Registration> registrations;
  bool is_failed = false;
  uint64_t complete_bytes = UINT64_MAX;  // The granted capacity at the latest failure of a rack.
};

Task<Result<Buffer>> Fleet::DirectEndpoint::call_method(Address address, uint32_t method_id, std::string body,
                                                        Duration timeout) {
  ++fleet_.call_count_;
  Runtime& runtime = fleet_.process_;
  Server& server = *fleet_.servers_.at(address);
  co_await sleep_for(runtime, server.is_failed ? timeout : runtime.get_random().add_jitter(1ms));
  if (server.is_failed) co_return absl::DeadlineExceededError("no reply from " + address);
  const Result<rpc::SerializedMessage> response =
      co_await server.endpoint.handlers_.at(method_id)(Buffer::copy_from(to_bytes(body)), nullptr);
  co_await sleep_for(runtime, runtime.get_random().add_jitter(1ms));
  if (!response.ok()) co_return response.status();
  co_return Buffer::copy_from(to_bytes(response->prefix));
}

class Fleet::OfferSnapshot final : public membership::Membership {
 public:
  [[nodiscard]] membership::FleetSize get_fleet_size() const override { return membership::FleetSize(records_.size()); }

  void replace_offers(std::vector<proto::Bid> bids) {
    const auto get_weight = [](const proto::Bid& bid) {
      return std::max(1e-4, 1 - get_utilization(bid)) * static_cast<double>(bid.sellable_bytes());
    };
    std::ranges::sort(bids, std::greater(), get_weight);
    records_.clear();
    racks_.clear();
    std::vector<double> weights;
    for (const proto::Bid& bid : bids) {
      *records_.emplace_back().mutable_server() = bid.server();
      proto::ServerOffer& offer = *records_.back().mutable_offer();
      offer.set_advertised_capacity_bytes(
          std::llround(static_cast<double>(bid.sellable_bytes()) / (1 - kCapacityReserve)));
      offer.set_advertised_iops(std::lround(bid.device_iops()));
      offer.set_granted_capacity_bytes(bid.granted_bytes());
      offer.set_granted_iops(std::lround(bid.granted_iops()));
      weights.push_back(get_weight(bid));
      proto::RackSummary& rack = racks_[bid.server().rack()];
      rack.set_rack(bid.server().rack());
      rack.set_up_count(rack.up_count() + 1);
      rack.set_advertised_capacity_bytes(rack.advertised_capacity_bytes() + bid.sellable_bytes());
      rack.set_advertised_iops(rack.advertised_iops() + std::lround(bid.sellable_iops()));
      rack.set_granted_capacity_bytes(rack.granted_capacity_bytes() + bid.granted_bytes());
      rack.set_granted_iops(rack.granted_iops() + std::lround(bid.granted_iops()));
    }
    weighted_index_ = {weights.begin(), weights.end()};
  }

  std::vector<proto::ServerRecord> sample_candidates(const membership::CandidateQuery& query) override {
    const bool is_weighted =
        policy == SamplingPolicy::kWeighted ||
        (policy == SamplingPolicy::kAsRequested && query.weighting != membership::CandidateQuery::Weighting::kUniform);
    std::vector<proto::ServerRecord> sample;
    std::set<size_t> sampled_indices;
    const auto try_add = [&](size_t index) {
      const proto::ServerRecord& record = records_[index];
      if ((!query.is_rack_permitted || query.is_rack_permitted(record.server().rack())) &&
          (!query.is_server_permitted || query.is_server_permitted(record)) && sampled_indices.insert(index).second) {
        sample.push_back(record);
      }
    };
    const size_t draw_count = policy == SamplingPolicy::kEmptiestFirst ? 0 : 64 * query.count;
    for (size_t draw = 0; draw < draw_count && sample.size() < query.count; ++draw) {
      try_add(is_weighted ? weighted_index_(random_) : random_.draw_below(records_.size()));
    }
    for (size_t index = 0; index < records_.size() && sample.size() < query.count; ++index) try_add(index);
    return sample;
  }

  [[nodiscard]] std::vector<proto::RackSummary> get_rack_summaries() const override {
    std::vector<proto::RackSummary> summaries;
    summaries.reserve(racks_.size());
    for (const auto& [name, rack] : racks_) summaries.push_back(rack);
    return summaries;
  }

  SamplingPolicy policy = SamplingPolicy::kAsRequested;

 private:
  // The auction uses none of these.
  void publish_offer(const proto::ServerOffer& /*offer*/) override {}
  [[nodiscard]] std::optional<proto::ServerRecord> find_server(ServerId /*server_id*/) const override { return {}; }
  [[nodiscard]] std::optional<proto::ServerRecord> find_server_by_name(std::string_view /*name*/) const override {
    return {};
  }
  Task<Result<proto::ServerRecord>> locate_server(proto::ServerRef server) override {
    co_return absl::NotFoundError(server.name());
  }
  [[nodiscard]] bool is_in_maintenance(const proto::ServerRef& /*server*/) const override { return false; }
  [[nodiscard]] Address get_clone_address() const override { return {}; }
  [[nodiscard]] uint32_t get_gateway_generation(const std::string& /*name*/) const override { return 0; }
  void raise_gateway_generation(const std::string& /*name*/, uint32_t /*generation*/) override {}
  void remove_server(ServerId /*server_id*/) override {}
  [[nodiscard]] std::vector<ServerId> list_unfenced_removals() const override { return {}; }
  [[nodiscard]] bool is_fenced(ServerId /*server_id*/) const override { return false; }
  [[nodiscard]] bool is_removed(ServerId /*server_id*/) const override { return false; }
  [[nodiscard]] const proto::ClusterRecord& get_cluster_record() const override {
    return proto::ClusterRecord::default_instance();
  }
  [[nodiscard]] std::vector<proto::ServerRecord> list_known_servers() const override { return records_; }
  Task<Status> save_known_servers() override { co_return absl::OkStatus(); }
  Task<Status> wait_for_cluster_save() override { co_return absl::OkStatus(); }
  Status publish_cluster_record(const proto::ClusterRecord& /*record*/) override { return absl::OkStatus(); }

  Random random_{1};
  std::vector<proto::ServerRecord> records_;  // Emptiest first.
  std::discrete_distribution<size_t> weighted_index_;
  std::map<std::string, proto::RackSummary> racks_;
};

Fleet::Fleet(uint64_t seed)
    : simulation_(seed),
      process_(simulation_.add_process("fleet")),
      device_(process_),
      offers_(std::make_unique<OfferSnapshot>()),
      endpoint_(std::make_unique<DirectEndpoint>(*this)),
      auction_(std::make_unique<Auction>(process_, *endpoint_, *offers_)) {}

Fleet::~Fleet() = default;

proto::ServerRef Fleet::add_server(const Generation& generation, const std::string& rack) {
  LedgerOptions options{
      .incarnation = Incarnation{1},
      .capacity_bytes = static_cast<uint64_t>(static_cast<double>(generation.capacity_bytes) * kUsableFraction),
      .profile = {generation.iops, generation.iops * kIoUnitBytes, generation.latency}};
  options.server.set_server_id(servers_.size() + 1);
  options.server.set_name(fmt::format("server-{}", servers_.size()));
  options.server.set_address(options.server.name());
  options.server.set_rack(rack);
  Server& server = *(servers_[options.server.address()] = std::make_unique<Server>(*this, options));
  Ledger& ledger = server.ledger;
  ledger.set_hooks(
      {.on_change =
           [&ledger] {
             const proto::Bid bid = ledger.get_bid();
             FEDPOOL_CHECK(bid.granted_bytes() <= bid.sellable_bytes() + bid.lendable_bytes() &&
                               bid.granted_iops() < bid.device_iops(),
                           "overcommitted ledger: granted_bytes={} granted_iops={}", bid.granted_bytes(),
                           bid.granted_iops());
           },
       .on_eviction_request =
           [this](const proto::Grant& grant) {
             if (on_eviction_request) on_eviction_request(grant, std::nullopt);
           },
       .on_repacking_request =
           [this](const proto::Grant& grant, const proto::ServerRef& destination) {
             if (on_eviction_request) on_eviction_request(grant, destination);
           },
       .complete_bid =
           [&server](proto::Bid& bid) {
             bid.set_backfill_bytes(bid.granted_bytes() - std::min(bid.granted_bytes(), server.complete_bytes));
           },
       .describe_grant = [this](proto::MovableGrant& listing) { return !describe_grant || describe_grant(listing); }});
  return options.server;
}

void Fleet::fail_rack(const std::string& rack) {
  for (auto& [address, server] : servers_) {
    server->is_failed |= server->ledger.get_totals().server().rack() == rack;
    server->complete_bytes = server->ledger.get_totals().granted_bytes();
  }
}

std::vector<proto::Bid> Fleet::list_live_bids() const {
  std::vector<proto::Bid> bids;
  for (const auto& [address, server] : servers_) {
    if (!server->is_failed) bids.push_back(server->ledger.get_bid());
  }
  return bids;
}

void Fleet::publish_offers() { offers_->replace_offers(list_live_bids()); }

double Fleet::get_max_iops_utilization() const {
  double highest = 0;
  for (const proto::Bid& bid : list_live_bids()) highest = std::max(highest, bid.granted_iops() / bid.sellable_iops());
  return highest;
}

void Fleet::set_sampling_policy(SamplingPolicy policy) { offers_->policy = policy; }
membership::Membership& Fleet::get_membership() { return *offers_; }
Ledger& Fleet::get_ledger(const proto::ServerRef& server) { return servers_.at(server.address())->ledger; }

proto::Bid Fleet::get_totals() const {
  proto::Bid totals;
  for (const proto::Bid& bid : list_live_bids()) {
    totals.set_sellable_bytes(totals.sellable_bytes() + bid.sellable_bytes());
    totals.set_sellable_iops(totals.sellable_iops() + bid.sellable_iops());
    totals.set_granted_bytes(totals.granted_bytes() + bid.granted_bytes());
    totals.set_granted_iops(totals.granted_iops() + bid.granted_iops());
  }
  return totals;
}

}  // namespace fedpool::market
