#include "unit/client/shard_fixture.h"

#include <numeric>

#include "base/checksum.h"
#include "client/cluster_catalog.h"
#include "market/bid.h"
#include "rpc/endpoint_factory.h"
#include "unit/store/scrambled_image.h"

namespace fedpool::client {
namespace {

constexpr PoolId kPoolId{1};
constexpr size_t kServerCount = 8;

Address get_address(const simulation::SimulatedProcess& process) { return process.get_name() + ":1"; }

std::unique_ptr<rpc::Endpoint> make_endpoint(simulation::SimulatedProcess& process, uint32_t protocol_version) {
  auto endpoint = *rpc::create_endpoint(process, {rpc::ClusterSecret("0123456789abcdef"), get_address(process)});
  endpoint->raise_cluster_protocol_version(protocol_version);
  return endpoint;
}

VolumeMap make_volume_map(uint64_t size_bytes) {
  proto::VolumeLayout layout;
  layout.set_size_bytes(size_bytes);
  layout.set_stripe_blocks(64);
  layout.add_segments()->set_row_count(size_bytes / kBlockBytes / layout.stripe_blocks());
  layout.mutable_segments(0)->add_shard_indices(0);
  return *VolumeMap::create(layout);
}

Buffer make_blocks(uint8_t value, uint64_t block_count) {
  return Buffer::copy_from(std::vector<uint8_t>(block_count * kBlockBytes, value));
}

}  // namespace

ShardFixture::Gateway::Gateway(simulation::SimulatedProcess& process, ShardFixture& fixture)
    : process(process),
      endpoint(make_endpoint(process, fixture.protocol_version)),
      context(process, *endpoint),
      pool(std::make_shared<PoolSession>(context, fixture.make_layout(),
                                         [&fixture](const proto::LayoutSelection&) -> Task<Result<proto::PoolLayout>> {
                                           FEDPOOL_CO_RETURN_IF_ERROR(fixture.layout_status);
                                           co_return fixture.make_layout();
                                         })),
      volume_map(make_volume_map(kVolumeBytes)),
      volume(pool, fixture.volume_id, volume_map, /*layout_revision=*/0, kDefaultRequestTimeout) {}

void ShardFixture::create_shard(size_t copies, size_t standby_count) {
  for (size_t index = 0; index < kServerCount; ++index) {
    servers.emplace_back(simulation.add_process("server-" + std::to_string(index)), GrantId{index + 1}, device_bytes);
    start_server(index);
  }
  std::vector<size_t> replicas(copies);
  std::vector<size_t> standbys(standby_count);
  std::iota(replicas.begin(), replicas.end(), 0);
  std::iota(standbys.begin(), standbys.end(), copies);
  commit_config(replication::make_initial_config(kPoolId, 0, make_members(replicas), make_members(standbys)));
}

ShardFixture::Gateway& ShardFixture::add_gateway() {
  return gateways.emplace_back(simulation.add_process("gateway-" + std::to_string(gateways.size())), *this);
}

void ShardFixture::start_server(size_t index, std::optional<Incarnation> incarnation) {
  Server& server = servers[index];
  if (server.process.is_crashed()) server.process.restart();
  Server::Instance& instance = server.instance.emplace();
  instance.incarnation = incarnation.value_or(simulation.get_random().draw_id<Incarnation>());
  instance.endpoint = make_endpoint(server.process, protocol_version);
  instance.shaper = shaper::make_shaper(server.process, server.device, declared_profile);
  instance.shaper->set_share(kPoolId, {50'000, 10ms});
  instance.store = *simulation.run_task(store::open_store(server.process, instance.shaper->get_metered_device(), {}));
  instance.host = replication::make_replica_host(server.process, *instance.endpoint, *instance.store, *instance.store,
                                                 *instance.shaper, instance.incarnation);
  update_grant(server);
}

void ShardFixture::update_grant(Server& server) const {
  const auto is_own = [&](const proto::ShardMember& member) { return GrantId{member.grant_id()} == server.grant_id; };
  const bool is_standby = std::ranges::any_of(config.standbys(), is_own);
  server.instance->host->add_replica(kPoolId, server.grant_id, is_standby ? 0 : kVolumeBytes);
}

void ShardFixture::limit_standby_space(size_t index, uint64_t limit_bytes) {
  replication::ReplicaHost& host = *servers[index].instance->host;
  const auto granted_bytes = static_cast<double>(host.get_standby_space().limit_bytes - limit_bytes);
  host.add_replica(PoolId{99}, GrantId{99}, static_cast<uint64_t>(granted_bytes / (1 + market::kUndoAllowance)));
}

void ShardFixture::stop_server(size_t index) {
  servers[index].process.crash(simulation::CrashKind::kPowerLoss);
  servers[index].instance.reset();
}

void ShardFixture::make_writes_irreversible(size_t index) {
  store::Store& store = *servers[index].instance->store;
  store.release_versions({servers[index].grant_id, volume_id}, {});
  ASSERT_OK(simulation.run_task(store.commit_metadata({{"absent key"}})));
}

bool ShardFixture::has_seal_record(size_t server_index) const {
  return std::ranges::any_of(servers[server_index].instance->store->list_metadata("replication/seals/"),
                             [](const auto& entry) {
                               proto::CommitState stored;
                               EXPECT_TRUE(stored.ParseFromString(entry.second));
                               stored.clear_last_writer();
                               return stored.ByteSizeLong() > 0;
                             });
}

void ShardFixture::rejoin_server(size_t index) {
  start_server(index);
  commit_config(
      replication::rejoin_server(config, make_members({index})[0].server(), servers[index].instance->incarnation));
}

replication::MemberList ShardFixture::make_members(const std::vector<size_t>& indices) const {
  replication::MemberList members;
  for (const size_t index : indices) {
    proto::ShardMember& member = members.emplace_back();
    member.set_grant_id(to_number(servers[index].grant_id));
    member.set_incarnation(to_number(servers[index].instance->incarnation));
    member.mutable_server()->set_server_id(index + 1);
    member.mutable_server()->set_rack("rack-" + std::to_string(index));
    member.mutable_server()->set_address(get_address(servers[index].process));
  }
  return members;
}

void ShardFixture::commit_config(proto::ShardConfig next) {
  config = std::move(next);
  for (Server& server : servers) {
    if (server.instance) update_grant(server);
    if (server.process.is_running()) server.instance->host->apply_config(config);
  }
}

void ShardFixture::converge_shard() {
  const auto get_synced_number = [&](GrantId grant_id) {
    const Server& server = servers[to_number(grant_id) - 1];
    return server.instance ? server.get_status().synced_number : 0;
  };
  ASSERT_TRUE(simulation.wait_until([&] { return replication::can_complete_sync(config, get_synced_number); }, 20s));
  commit_config(replication::complete_sync(config));
}

void ShardFixture::corrupt_blocks(size_t server_index, uint8_t value) {
  simulation::SimulatedDevice& device = servers[server_index].device;
  std::vector<uint8_t> bytes(kBlockBytes);
  size_t corrupted_count = 0;
  const simulation::DiskImage image = store::toggle_scrambling(device.get_image());
  for (const uint64_t block : image.list_nonzero_blocks()) {
    image.read_bytes(block * kBlockBytes, bytes);
    if (std::ranges::count(bytes, value) != kBlockBytes) continue;
    device.corrupt_bytes(block * kBlockBytes, 1);
    ++corrupted_count;
  }
  EXPECT_GT(corrupted_count, 0);
}

void ShardFixture::move_shard(const std::vector<size_t>& server_indices) {
  commit_config(replication::begin_move(config, make_members(server_indices)));
  converge_shard();
}

void ShardFixture::fill_store(size_t server_index, uint64_t free_block_count) {
  std::vector<uint8_t> bytes(kBlockBytes);
  for (uint8_t& byte : bytes) byte = simulation.get_random().draw_id<uint64_t>();
  const Buffer data = Buffer::copy_from(bytes);
  store::Store& store = *servers[server_index].instance->store;
  const auto write_block = [&](Version version) {
    ++filler_block_;
    const BlockRange block{filler_block_, filler_block_ + 1};
    return simulation.run_task(store.write_blocks({kFillerId, block, version, data, {compute_crc32c(data)}})).ok();
  };
  for (uint64_t index = 0; index < free_block_count; ++index) ASSERT_TRUE(write_block({1, 1}));
  while (write_block({2, 1})) continue;
  if (free_block_count > 0) ASSERT_OK(simulation.run_task(store.discard_blocks(kFillerId, {1, 1})));
}

void ShardFixture::free_store(size_t server_index) {
  ASSERT_OK(simulation.run_task(servers[server_index].instance->store->discard_blocks(kFillerId, kMaxVersion)));
}

simulation::PartitionId ShardFixture::cut_links(const Gateway& gateway, const std::vector<size_t>& server_indices) {
  simulation::ProcessList processes;
  for (const size_t index : server_indices) processes.push_back(&servers[index].process);
  return simulation.get_network().partition({&gateway.process}, processes);
}

Status ShardFixture::write_blocks(Gateway& gateway, uint64_t block, uint8_t value, uint64_t block_count) {
  return simulation.run_task(gateway.volume.write(block * kBlockBytes, make_blocks(value, block_count), gateway));
}

void ShardFixture::start_write(Gateway& gateway, uint64_t block, uint8_t value) {
  gateway.tasks.spawn([&gateway, block, value]() -> Task<> {
    gateway.started_write_status = co_await gateway.volume.write(block * kBlockBytes, make_blocks(value, 1), gateway);
  });
}

int ShardFixture::read_block(Gateway& gateway, uint64_t block) {
  const Result<Buffer> data = simulation.run_task(gateway.volume.read(block * kBlockBytes, kBlockBytes));
  if (!data.ok()) return kFailedRead;
  EXPECT_TRUE(std::ranges::equal(*data, make_blocks(*data->data(), 1)));
  return *data->data();
}

proto::PoolLayout ShardFixture::make_layout() const {
  proto::PoolLayout layout;
  layout.set_pool_id(to_number(kPoolId));
  layout.mutable_target()->set_iops(target_iops);
  layout.mutable_target()->set_p99_us(10'000);
  layout.mutable_target()->set_copies(config.copies());
  *layout.add_shards() = config;
  return layout;
}

}  // namespace fedpool::client
