// Random series of snapshots, clones, resizes and rollbacks, between recoveries that give up writes. After each, the
// records and the pool's warnings must tell the truth about every block.

#include <absl/strings/match.h>

#include <iostream>
#include <ranges>

#include "base/log.h"
#include "client/volume/volume_map.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using proto::VolumeSnapshot;

constexpr uint64_t kStepBlocks = 64;
constexpr size_t kMaxVolumeCount = 6;
constexpr int kUnreadable = -1;

// The byte that fills each block, or kUnreadable.
using Contents = std::vector<int>;

class SnapshotsInRecoveries : public testing::TestWithParam<uint64_t> {
 protected:
  struct Image {
    Contents contents;
    bool is_exposed = false;  // One of its shards has lost a server since its creation.
  };
  using SnapshotKey = std::pair<std::string, std::string>;  // The names of the volume and the snapshot.

  void TearDown() override {
    if (!HasFailure()) return;
    const auto events = cluster.run_task(get_admin().list_pool_events("db")).value();
    for (const proto::PoolEvent& event : events) std::cout << event.message() << "\n";
  }

  admin::AdminClient& get_admin() { return cluster.get_admin(); }
  proto::PoolLayout get_layout() { return cluster.get_pool_layout(pool_id); }

  Contents read_contents(client::Volume& volume) {
    Contents contents;
    for (uint64_t offset = 0; offset < volume.get_size_bytes(); offset += kBlockBytes) {
      const Result<Buffer> data = cluster.run_task(volume.read(offset, kBlockBytes));
      EXPECT_TRUE(data.ok() || absl::IsDataLoss(data.status()) || absl::IsNotFound(data.status())) << data.status();
      contents.push_back(data.ok() ? *data->data() : kUnreadable);
    }
    return contents;
  }

  client::Volume& open_volume(const std::string& name) {
    return *cluster.run_task(gateway.open_volume("db", name)).value();
  }

  void write_blocks(const std::string& name) {
    Contents& contents = volumes[name];
    const uint64_t begin = random.draw_below(contents.size());
    const uint64_t count = 1 + random.draw_below(std::min(kStepBlocks, contents.size() - begin));
    const auto byte = static_cast<uint8_t>(1 + random.draw_below(255));
    ASSERT_OK(cluster.run_task(open_volume(name).write(
        begin * kBlockBytes, Buffer::copy_from(std::vector(count * kBlockBytes, byte)), connection)));
    std::fill_n(contents.begin() + static_cast<ptrdiff_t>(begin), count, byte);
  }

  // A command may be refused, but must then change nothing.
  void run_command() {
    const std::string name = std::next(volumes.begin(), random.draw_below(volumes.size()))->first;
    const std::string new_name = fmt::format("{}-name", ++name_count);
    const uint64_t choice = random.draw_below(12);
    log_info("command {} on {}", choice, name);
    if (choice < 4) return write_blocks(name);
    if (choice < 6 || images.empty()) {
      ASSERT_OK(cluster.run_task(get_admin().create_snapshots({{"db", name, "", new_name}}, /*is_expendable=*/true)));
      images[{name, new_name}] = {volumes[name]};
      return;
    }
    const auto [key, image] = *std::next(images.begin(), random.draw_below(images.size()));
    const ExportName snapshot_name{"db", key.first, "", key.second};
    Status status;
    if (choice == 6) {
      status = cluster.run_task(get_admin().delete_snapshot(snapshot_name));
      if (status.ok()) images.erase(key);
    } else if (choice < 9 && volumes.size() < kMaxVolumeCount) {
      status = cluster.run_task(get_admin().clone_volume(snapshot_name, "db", new_name)).status();
      if (status.ok()) volumes[new_name] = image.contents;
    } else if (choice < 10) {
      status = cluster.run_task(get_admin().flatten_volume("db", name, /*waits=*/true));
      if (absl::IsDataLoss(status) && std::ranges::count(volumes[name], kUnreadable) > 0) return;
    } else if (choice == 10) {
      volumes[name].resize(volumes[name].size() + kStepBlocks);
      ASSERT_OK(cluster.run_task(get_admin().resize_volume("db", name, volumes[name].size() * kBlockBytes)));
    } else {
      status = cluster.run_task(get_admin().roll_back_volume(snapshot_name)).status();
      const size_t block_count = volumes[key.first].size();
      if (status.ok()) (volumes[key.first] = image.contents).resize(block_count);
    }
    ASSERT_TRUE(status.ok() || absl::IsFailedPrecondition(status) || absl::IsNotFound(status)) << status;
  }

  // Returns the servers of a shard that has blocks of a volume.
  std::vector<std::string> draw_holders() {
    const proto::PoolLayout layout = get_layout();
    const auto map = client::VolumeMap::create(layout.volumes(random.draw_below(layout.volumes_size())));
    const uint64_t block = random.draw_below(map->get_size_bytes() / kBlockBytes);
    const proto::ShardConfig& config = layout.shards(map->map_stripe({block, block + 1}).shard_index);
    std::vector<std::string> names;
    for (const auto* members : {&config.replicas(), &config.standbys()}) {
      for (const proto::ShardMember& member : *members) names.push_back(member.server().name());
    }
    return names;
  }

  // With two copies, one replica misses some commands, and then is all that remains of its shard.
  void lose_writes() {
    std::vector<std::string> lost_names = draw_holders();
    SimulatedServer* survivor = nullptr;
    if (copy_count > 1) {
      survivor = &cluster.get_server(lost_names.front());
      lost_names.erase(lost_names.begin());
      ASSERT_OK(cluster.run_task(get_admin().set_maintenance({.names = {survivor->get_name()}}, 1h, true)));
      survivor->crash();
      for (int count = 0; count < 8; ++count) ASSERT_NO_FATAL_FAILURE(run_command());
    }
    const proto::PoolLayout layout = get_layout();
    const auto is_lost = [&](const auto& member) { return std::ranges::count(lost_names, member.server().name()) > 0; };
    for (auto& [key, image] : images) {
      const auto volume = std::ranges::find(layout.volumes(), key.first, &proto::VolumeLayout::name);
      for (const client::ShardRange& range : client::VolumeMap::create(*volume)->map_range({0, image.contents.size()}))
        image.is_exposed |= std::ranges::any_of(layout.shards(range.shard_index).replicas(), is_lost);
    }
    for (const std::string& name : lost_names) cluster.retire_server(cluster.get_server(name));
    if (survivor != nullptr) survivor->start();
    for (const std::string& name : lost_names) cluster.add_server(cluster.get_server(name).get_rack());
    cluster.advance_time(10s);
    ASSERT_OK(remove_and_recover(cluster, lost_names));
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 5min, 1s));
    cluster.advance_time(1min);
    // A gateway may still read an expired source that it has open.
    gateway.crash();
    gateway.start();
    // The loss of live blocks is what the operator has confirmed.
    for (auto& [name, contents] : volumes) contents = read_contents(open_volume(name));
  }

  bool is_named_in_warning(const std::string& topic, const std::string& name) {
    return std::ranges::any_of(cluster.get_pool_status(pool_id).warnings(), [&](const std::string& warning) {
      return absl::StrContains(warning, topic) &&
             (absl::StrContains(warning, name) || absl::StrContains(warning, " more"));
    });
  }

  void check_changes(client::Snapshot& snapshot, const std::string& volume_name, const Contents& contents) {
    for (const client::SnapshotName& base : snapshot.list_earlier_snapshots()) {
      const Contents& earlier = images.at({volume_name, base.name}).contents;
      for (uint64_t block = 0; block < earlier.size(); ++block) {
        if (earlier[block] == contents[block] || earlier[block] == kUnreadable || contents[block] == kUnreadable)
          continue;
        const auto changes = cluster.run_task(snapshot.get_changes(base.snapshot_id, block * kBlockBytes, kBlockBytes));
        ASSERT_TRUE(!changes.ok() || changes->front().is_changed) << "block " << block << " since " << base.name;
      }
    }
  }

  void check_snapshot(const proto::VolumeLayout& volume, const VolumeSnapshot& record) {
    SCOPED_TRACE(volume.name() + "@" + record.name());
    const Image& image = images.at({volume.name(), record.name()});
    // The snapshots are far below their limit, so only a recovery is a reason.
    if (record.state() == VolumeSnapshot::EXPIRED || record.is_damaged()) EXPECT_TRUE(image.is_exposed);
    if (record.state() != VolumeSnapshot::READY) return;
    const auto snapshot =
        cluster.run_task(gateway.get_catalog().open_snapshot({"db", volume.name()}, record.name())).value();
    const Contents contents = read_contents(*snapshot);
    ASSERT_EQ(contents.size(), image.contents.size());
    // A snapshot of a clone may inherit what its source has lost.
    const bool may_fail = record.is_damaged() || (volume.has_source() && has_damaged_source(volume));
    for (uint64_t block = 0; block < contents.size(); ++block) {
      if (contents[block] != kUnreadable || !may_fail) ASSERT_EQ(contents[block], image.contents[block]) << block;
    }
    if (record.is_damaged()) EXPECT_TRUE(is_named_in_warning("given up", volume.name() + "@" + record.name()));
    check_changes(*snapshot, volume.name(), contents);
  }

  bool has_damaged_source(const proto::VolumeLayout& volume) {
    const proto::PoolLayout layout = get_layout();
    const auto source =
        std::ranges::find(layout.volumes(), volume.source().volume_id(), &proto::VolumeLayout::volume_id);
    const auto record =
        std::ranges::find(source->snapshots(), volume.source().snapshot_id(), &VolumeSnapshot::snapshot_id);
    return volume.source().has_lost_blocks() || record == source->snapshots().end() ||
           record->state() != VolumeSnapshot::READY || record->is_damaged() ||
           (source->has_source() && has_damaged_source(*source));
  }

  void check_pool() {
    cluster.advance_time(5s);
    const proto::PoolLayout layout = get_layout();
    for (const proto::VolumeLayout& volume : layout.volumes()) {
      const Contents contents = read_contents(open_volume(volume.name()));
      ASSERT_EQ(contents, volumes.at(volume.name())) << volume.name();
      if (std::ranges::count(contents, kUnreadable) > 0)
        EXPECT_TRUE(is_named_in_warning("fail to read", volume.name())) << volume.name();
      for (const VolumeSnapshot& record : volume.snapshots()) ASSERT_NO_FATAL_FAILURE(check_snapshot(volume, record));
    }
  }

  uint64_t count_slot_bytes() {
    uint64_t byte_count = 0;
    for (SimulatedServer& server : cluster.get_servers()) {
      if (!server.is_serving()) continue;
      for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
        const auto status = server.get_instance()->get_replica_host().get_status(grant_id);
        if (status && !grant.is_standby()) byte_count += status->slot_bytes - status->slot_index_bytes;
      }
    }
    return byte_count;
  }

  uint32_t copy_count = 1 + GetParam() % 2;
  // The voters keep their majority.
  LoadedCluster cluster{{.seed = GetParam(), .rack_count = 7, .servers_per_rack = 1}};
  SimulatedGateway& gateway = cluster.get_gateways().front();
  Random& random = cluster.get_admin_process().get_random();
  PoolId pool_id = cluster.create_pool({.capacity_bytes = 64 * kMiB,
                                        .iops = 100,
                                        .p99 = 10s,
                                        .copy_count = copy_count,
                                        .volume_bytes = 2 * kStepBlocks * kBlockBytes});
  TenantConnection connection;
  std::map<std::string, Contents> volumes{{"disk", Contents(2 * kStepBlocks)}};
  std::map<SnapshotKey, Image> images;
  int name_count = 100;
};

TEST_P(SnapshotsInRecoveries, AreIntactOrReported) {
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 25; ++count) ASSERT_NO_FATAL_FAILURE(run_command());
    ASSERT_NO_FATAL_FAILURE(lose_writes());
    ASSERT_NO_FATAL_FAILURE(check_pool());
  }
  for (int count = 0; count < 25; ++count) ASSERT_NO_FATAL_FAILURE(run_command());
  ASSERT_NO_FATAL_FAILURE(check_pool());
  // The newest volumes first, because they may be clones of the others.
  const proto::PoolLayout layout = get_layout();
  for (const proto::VolumeLayout& volume : std::views::reverse(layout.volumes())) {
    for (const VolumeSnapshot& record : volume.snapshots())
      ASSERT_OK(cluster.run_task(get_admin().delete_snapshot({"db", volume.name(), "", record.name()})));
    if (volume.has_source()) ASSERT_OK(cluster.run_task(get_admin().delete_volume("db", volume.name(), true)));
  }
  for (int count = 0; count < 8; ++count) ASSERT_NO_FATAL_FAILURE(write_blocks("disk"));
  EXPECT_TRUE(cluster.wait_until([&] { return count_slot_bytes() == 0; }, 5min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotsInRecoveries, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace fedpool::simulation
