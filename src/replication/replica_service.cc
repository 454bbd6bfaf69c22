#include "replication/replica_service.h"

#include <absl/container/flat_hash_map.h>

#include "base/log.h"
#include "replication/config_relay.h"
#include "replication/corruption_repair.h"
#include "replication/owner_requests.h"
#include "replication/replica_sync.h"
#include "replication/resumption.h"
#include "replication/scrub.h"
#include "replication/space_reclaim.h"
#include "replication/standby_hand_off.h"
#include "replication/stored_bytes.h"
#include "replication/sync_requests.h"

namespace fedpool::replication {
namespace {

constexpr Duration kStandbyCheckInterval = 2s;

template <typename Request>
GrantId get_grant_id(const Request& request) {
  if constexpr (requires { request.range(); }) {
    return GrantId{request.range().grant_id()};
  } else {
    return GrantId{request.grant_id()};
  }
}

// `kHandler` applies the request's config, so it gets only the number of one from a gateway.
template <typename Request, auto kHandler>
Task<Result<typename Request::Response>> serve_relay_request(Member& member, Request request, rpc::LinkPtr link) {
  const bool is_gateway = link->get_peer_identity().is_gateway;
  if (is_gateway) {
    proto::ShardConfig config = std::exchange(*request.mutable_config(), {});
    request.mutable_config()->set_number(config.number());
    co_await apply_relayed_config(member, std::move(config));
  }
  Result<typename Request::Response> response;
  if constexpr (std::is_invocable_v<decltype(kHandler), Member&, Request>) {
    response = co_await kHandler(member, std::move(request));
  } else {
    response = co_await kHandler(member, std::move(request), std::move(link));
  }
  if (is_gateway && response.ok() && response->has_newer_config()) {
    sign_config(member.get_context().endpoint, *response->mutable_newer_config());
  }
  co_return response;
}

class ReplicaService final : public ReplicaHost, private rpc::FrameHandler {
 public:
  explicit ReplicaService(MemberContext context) : context_(std::move(context)) {
    context_.endpoint.set_frame_handler(this);
    serve_method<proto::FenceRequest>(serve_relay_request<proto::FenceRequest, serve_fence>);
    serve_method<proto::TurnRequest>(serve_turn);
    serve_method<proto::SealRequest>(serve_seal);
    serve_method<proto::ExchangeConfigRequest>(
        serve_relay_request<proto::ExchangeConfigRequest, serve_exchange_config>);
    serve_method<proto::ExchangeEpochRequest>(serve_exchange_epoch);
    serve_method<proto::StartSyncRequest>(serve_start_sync);
    serve_method<proto::ListExtentsRequest>(serve_list_extents);
    serve_method<proto::ConfirmExtentsRequest>(serve_confirm_extents);
    serve_method<proto::FetchBlocksRequest>(serve_fetch_blocks);
    registrations_.push_back(
        context_.endpoint.serve<proto::GetStoredBytesRequest>([this](proto::GetStoredBytesRequest request) {
          return serve_stored_bytes(std::bind_front(&ReplicaService::find_member, this), std::move(request));
        }));
    tasks_.spawn(check_standbys());
  }

  ~ReplicaService() override { context_.endpoint.set_frame_handler(nullptr); }

  void add_replica(PoolId pool_id, GrantId grant_id, uint64_t capacity_bytes) override {
    context_.space.set_grant(grant_id, capacity_bytes);
    Entry& entry = entries_[grant_id];
    if (entry.member) return;
    entry.member = std::make_shared<Member>(context_, pool_id, grant_id);
    members_by_grant_[grant_id] = entry.member;
    entry.tasks.spawn(run_resumption(*entry.member));
    entry.tasks.spawn(run_replica_sync(*entry.member));
    entry.tasks.spawn(run_space_reclaim(*entry.member));
    entry.tasks.spawn(run_corruption_repair(*entry.member));
    PoolEntry& pool = pools_[pool_id];
    pool.members.push_back(entry.member);
    entry.member->set_volumes(pool.volumes);
  }

  void set_seal_allowance(GrantId grant_id, uint64_t allowance_bytes) override {
    if (const MemberPtr member = find_member(grant_id)) member->get_seal_space().set_allowance(allowance_bytes);
  }

  void set_snapshot_allowance(GrantId grant_id, uint64_t allowance_bytes) override {
    if (const MemberPtr member = find_member(grant_id)) member->get_slot_counter().set_allowance(allowance_bytes);
  }

  Task<> remove_replica(GrantId grant_id) override {
    MemberPtr member = find_member(grant_id);
    if (member) {
      member->deactivate();
      member->get_seal_space().release_reservation();
      members_by_grant_.erase(grant_id);
      entries_.erase(grant_id);
      std::vector<MemberPtr>& pool_members = pools_.at(member->get_pool_id()).members;
      std::erase(pool_members, member);
      if (pool_members.empty()) pools_.erase(member->get_pool_id());
    } else {
      member = std::make_shared<Member>(context_, PoolId{}, grant_id);
    }
    if (context_.fences) context_.fences->erase_grant(grant_id);
    // First, because a member must not resume without its data. Only a failed device makes this fail.
    (co_await member->get_epoch_record().erase_record()).IgnoreError();
    co_await member->get_resumption_record().erase_record();
    co_await member->wait_for_writes();
    for (const VolumeId volume_id : member->list_stored_volumes()) co_await member->delete_volume(volume_id);
    (co_await member->get_suspect_blocks().delete_blocks()).IgnoreError();
    context_.space.remove_grant(grant_id);
  }

  void set_suspended(bool is_suspended) override {
    is_suspended_ = is_suspended;
    suspension_changed_.notify_all();
  }

  void apply_config(const proto::ShardConfig& config) override {
    const auto pool = pools_.find(PoolId{config.pool_id()});
    if (pool == pools_.end()) return;
    for (const MemberPtr& member : pool->second.members) member->apply_config(config);
  }

  void set_volumes(PoolId pool_id, std::shared_ptr<const VolumeSet> volumes) override {
    const auto pool = pools_.find(pool_id);
    if (pool == pools_.end()) return;
    pool->second.volumes = volumes;
    for (const MemberPtr& member : pool->second.members) member->set_volumes(volumes);
  }

  [[nodiscard]] std::optional<ReplicaStatus> get_status(GrantId grant_id) const override {
    const MemberPtr member = find_member(grant_id);
    if (!member) return std::nullopt;
    ReplicaStatus status = member->get_status();
    if (grants_read_only_epochs(*member)) status.read_only_number = member->get_config_number();
    return status;
  }

  void set_layout_recorder(LayoutRecorder recorder) override { context_.record_layout = std::move(recorder); }
  [[nodiscard]] ScrubProgress get_scrub_progress() const override { return scrubber_.get_progress(); }

  void set_fence_memory(std::unique_ptr<FenceMemory> fences) override { context_.fences = std::move(fences); }

  void set_resumption_hooks(const ResumptionHooks& hooks) override { context_.resumption_hooks = hooks; }
  void set_host_record_sync(const HostRecordSync& sync) override { context_.sync_host_record = sync; }

  void set_status_listener(std::function<void(PoolId, GrantId)> listener) override {
    context_.status_listener = std::move(listener);
  }

 private:
  struct Entry {
    MemberPtr member;
    StandbyHandOff hand_off;
    TaskScope tasks;
  };

  struct PoolEntry {
    std::vector<MemberPtr> members;
    std::shared_ptr<const VolumeSet> volumes = std::make_shared<VolumeSet>();
  };

  [[nodiscard]] MemberPtr find_member(GrantId grant_id) const {
    const auto entry = members_by_grant_.find(grant_id);
    return entry == members_by_grant_.end() ? nullptr : entry->second;
  }

  // `Link` is empty or rpc::LinkPtr.
  template <typename Request, typename Response, typename... Link>
  void serve_method(Task<Result<Response>> (*handler)(Member&, Request, Link...)) {
    registrations_.push_back(
        context_.endpoint.serve<Request>([this, handler](Request request, rpc::LinkPtr link) -> Task<Result<Response>> {
          while (is_suspended_) co_await suspension_changed_.wait();
          const MemberPtr member = find_member(get_grant_id(request));
          if (!member) co_return make_inactive_error(get_grant_id(request));
          if constexpr (sizeof...(Link) == 0) {
            co_return co_await handler(*member, std::move(request));
          } else {
            co_return co_await handler(*member, std::move(request), std::move(link));
          }
        }));
  }

  void handle_frame(const rpc::LinkPtr& link, ByteSpan header, Buffer payload) override {
    std::optional<Request> request = parse_request(header, std::move(payload));
    if (!request || is_sent_to_owner(request->header.type)) {
      return log_debug("discarded a malformed data frame with header_bytes={}", header.size());
    }
    if ((request->header.flags & RequestHeader::kPolled) != 0) context_.runtime.record_polled_request();
    const bool is_ping = request->header.type == FrameType::kPing;
    MemberPtr member = is_ping || is_suspended_ ? nullptr : find_member(request->header.grant_id);
    if (member) return tasks_.spawn(serve_frame(std::move(member), link, *std::move(request)));
    send_reply(*link, {.status = is_ping ? ReplyStatus::kOk : ReplyStatus::kUnavailable,
                       .request_id = request->header.request_id});
  }

  void handle_link_close(const rpc::LinkPtr& /*link*/) override {}

  [[nodiscard]] market::StandbySpace get_standby_space() const override { return context_.space.get_standby_space(); }

  Task<> check_standbys() {
    while (true) {
      co_await sleep_until(context_.runtime, context_.runtime.get_next_tick(kStandbyCheckInterval));
      for (auto& [grant_id, entry] : entries_) entry.hand_off.check_standby(*entry.member);
    }
  }

  MemberContext context_;
  bool is_suspended_ = false;
  Condition suspension_changed_{context_.runtime};
  std::map<GrantId, Entry> entries_;
  std::map<PoolId, PoolEntry> pools_;
  // An index of entries_ with fewer cache misses per frame. Never iterated, because its order differs between runs.
  absl::flat_hash_map<GrantId, MemberPtr> members_by_grant_;
  Scrubber scrubber_{context_, [this](GrantId grant_id) { return find_member(grant_id); }};
  std::vector<rpc::Registration> registrations_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<ReplicaHost> make_replica_host(Runtime& runtime, rpc::Endpoint& endpoint, store::BlockStore& store,
                                               store::MetadataStore& metadata, shaper::Shaper& shaper,
                                               Incarnation incarnation) {
  return std::make_unique<ReplicaService>(MemberContext{runtime, endpoint, store, metadata, shaper, incarnation});
}

}  // namespace fedpool::replication
