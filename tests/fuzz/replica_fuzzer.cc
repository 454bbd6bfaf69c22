// Sends arbitrary data frames and replication calls to a replica on a real store, and parses arbitrary replies.

#include "fuzz/fuzz_input.h"
#include "replication/config_transitions.h"
#include "replication/epoch.h"
#include "replication/replica_service.h"
#include "replication/replication.pb.h"
#include "replication/wire.h"
#include "rpc/endpoint_factory.h"
#include "simulation/runtime/device.h"
#include "store/store.h"

namespace fedpool::replication {
namespace {

constexpr const char* kAddress = "server-1:7000";
// The identifier of the pool, and of the server, incarnation and grant of the replica under test.
constexpr uint64_t kId = 1;

proto::ShardConfig draw_config(fuzz::FuzzInput& input) {
  MemberList replicas(1 + input.draw_below(3));
  for (uint64_t id = kId; id <= replicas.size(); ++id) {
    proto::ShardMember& member = replicas[id - 1];
    member.set_grant_id(id);
    member.set_incarnation(id);
    member.mutable_server()->set_server_id(id);
    member.mutable_server()->set_rack(fmt::format("rack-{}", id));
    member.mutable_server()->set_address(fmt::format("server-{}:7000", id));
  }
  return make_initial_config(PoolId{kId}, 0, replicas, {});
}

class ReplicaFuzzer final : private rpc::FrameHandler {
 public:
  explicit ReplicaFuzzer(fuzz::FuzzInput& input) : input_(input) {
    shaper_->set_share(PoolId{kId}, {.iops = 10'000, .p99 = 10ms});
    host_->add_replica(PoolId{kId}, GrantId{kId}, kMiB);
    host_->set_volumes(PoolId{kId},
                       std::make_shared<replication::VolumeSet>(replication::VolumeSet{{VolumeId{1}}, VolumeId{3}}));
    host_->apply_config(config_);
    client_->set_frame_handler(this);
  }

  void run_input() {
    while (input_.has_bytes()) {
      if (input_.ConsumeBool()) {
        send_data_frame();
      } else {
        send_other_message();
      }
      simulation_.advance_time(input_.PickValueInArray<Duration>({0us, 300us, 20ms}));
    }
    simulation_.advance_time(200ms);
  }

 private:
  void handle_frame(const rpc::LinkPtr& /*link*/, ByteSpan header, Buffer payload) override {
    FEDPOOL_CHECK(parse_reply(header, payload) || parse_request(header, payload), "the replica sent a malformed frame");
  }
  void handle_link_close(const rpc::LinkPtr& /*link*/) override {}

  Version draw_version() { return {get_base_epoch(config_.number()) + input_.draw_number(), input_.draw_number()}; }

  void send_data_frame() {
    RequestHeader header{.type = FrameType{static_cast<uint8_t>(input_.draw_number())},
                         .flags = static_cast<uint8_t>(input_.draw_number()),
                         .volume_id = static_cast<VolumeId>(input_.draw_number()),
                         .grant_id = GrantId{kId},
                         .owner_id = input_.draw_number(),
                         .version = draw_version(),
                         .watermark = draw_version(),
                         .blocks = {input_.draw_number(), input_.draw_number()}};
    header.blocks.end += header.blocks.begin;
    const Buffer data = Buffer::allocate_zeroed(input_.ConsumeBool() ? header.blocks.size() % 300 * kBlockBytes : 0);
    send_request(*client_->get_link(kAddress), header, compute_block_checksums(data), data);
  }

  void send_other_message() {
    switch (input_.draw_below(9)) {
      case 0:
        return start_call<proto::FenceRequest>();
      case 1:
        return start_call<proto::SealRequest>();
      case 2:
        return start_call<proto::ExchangeConfigRequest>();
      case 3:
        return start_call<proto::StartSyncRequest>();
      case 4:
        return start_call<proto::ListExtentsRequest>();
      case 5:
        return start_call<proto::FetchBlocksRequest>();
      case 6:
        return start_call<proto::ExchangeEpochRequest>();
      case 7:
        config_ = renew_config(config_);
        return;
      default:
        const std::string header = input_.draw_bytes(128);
        const Buffer payload = Buffer::allocate_zeroed(input_.draw_number() % (4 * kBlockBytes));
        if (const auto reply = parse_reply(to_bytes(header), payload)) is_intact(reply->blocks, {0, 2});
        client_->get_link(kAddress)->send_frame(to_bytes(header), payload);
    }
  }

  template <typename Message>
  void start_call() {
    Message request;
    if constexpr (requires { request.range(); }) {
      proto::SyncRange& range = *request.mutable_range();
      range.set_grant_id(kId);
      range.set_config_number(config_.number());
      range.set_volume_id(1);
      range.set_begin_block(input_.draw_number());
      range.set_end_block(input_.draw_number());
    } else {
      request.set_grant_id(kId);
    }
    if constexpr (requires { request.config(); }) *request.mutable_config() = input_.mutate_message(config_);
    if constexpr (requires { request.epoch(); }) {
      request.set_volume_id(1);
      request.set_epoch(draw_version().epoch);
      request.mutable_commit_state()->set_watermark(std::string(to_text(get_object_bytes(draw_version()))));
      request.mutable_commit_state()->set_seals(
          std::string(to_text(get_object_bytes(VersionRange{draw_version(), draw_version()}))));
    }
    calls_.spawn([this, request = input_.mutate_message(request)]() -> Task<> {
      (co_await client_->call(kAddress, request, 1s)).IgnoreError();
    });
  }

  fuzz::FuzzInput& input_;
  proto::ShardConfig config_ = draw_config(input_);
  rpc::ClusterSecret secret_{"secret of the test cluster"};
  simulation::Simulation simulation_;
  simulation::SimulatedProcess& process_ = simulation_.add_process("server-1");
  simulation::SimulatedDevice device_{process_, {.size_bytes = store::kMinDeviceBytes}};
  std::unique_ptr<shaper::Shaper> shaper_ = shaper::make_shaper(process_, device_, {20'000, kGiB, 100us});
  std::unique_ptr<store::Store> store_ =
      simulation_.run_task(store::open_store(process_, shaper_->get_metered_device(), {})).value();
  std::unique_ptr<rpc::Endpoint> server_ = rpc::create_endpoint(process_, {secret_, kAddress}).value();
  std::unique_ptr<ReplicaHost> host_ =
      make_replica_host(process_, *server_, *store_, *store_, *shaper_, Incarnation{kId});
  std::unique_ptr<rpc::Endpoint> client_ = rpc::create_endpoint(simulation_.add_process("client"), {secret_}).value();
  TaskScope calls_;
};

}  // namespace
}  // namespace fedpool::replication

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::fuzz::FuzzInput input(data, size);
  fedpool::replication::ReplicaFuzzer(input).run_input();
  return 0;
}
