// The data path of snapshots in one shard. The seeds of the focus `snapshots` cover the races.

#include <gtest/gtest-spi.h>

#include "client/history/cut_changes.h"
#include "client/quorum/quorum_write.h"
#include "client/snapshot/snapshot_tasks.h"
#include "client/snapshot/striped_snapshot.h"
#include "client/snapshot/volume_inspection.h"
#include "replication/lost_block.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class SnapshotTest : public ShardFixture {
 protected:
  static constexpr uint64_t kBlockCount = kVolumeBytes / kBlockBytes;
  static constexpr uint64_t kBlock = 5;

  SnapshotTest() {
    layout.set_size_bytes(kVolumeBytes);
    layout.set_slot_blocks(replication::kMinSlotBlocks);
    layout.add_segments()->add_shard_indices(0);
  }

  static std::shared_ptr<StripedVolume> share_volume(Gateway& gateway) {
    return {&gateway.volume, [](auto*) {}};
  }

  Status run_task(Gateway& gateway, proto::SnapshotTask::Kind kind, proto::SnapshotTask task = {}) {
    task.set_kind(kind);
    task.set_revision(revision);
    *task.add_volumes() = layout;
    return simulation.run_task(run_snapshot_task(task, {share_volume(gateway)}));
  }

  // Returns the snapshot_id.
  uint64_t create_snapshot(Gateway& gateway) {
    proto::VolumeSnapshot& snapshot = *layout.add_snapshots();
    snapshot.set_snapshot_id(++revision);
    snapshot.set_size_bytes(kVolumeBytes);
    snapshot.set_state(proto::VolumeSnapshot::READY);
    EXPECT_OK(run_task(gateway, proto::SnapshotTask::CUT));
    return revision;
  }

  void delete_snapshot(Gateway& gateway, uint64_t snapshot_id) {
    auto& snapshots = *layout.mutable_snapshots();
    snapshots.erase(std::ranges::find(snapshots, snapshot_id, &proto::VolumeSnapshot::snapshot_id));
    ++revision;
    EXPECT_OK(run_task(gateway, proto::SnapshotTask::CLEANUP));
  }

  // One step of a cleanup.
  Task<Status> run_step(Gateway& gateway, CleanupPosition& position) {
    SnapshotCatalog catalog{revision, layout.slot_blocks()};
    for (const proto::VolumeSnapshot& snapshot : layout.snapshots())
      catalog.snapshot_ids.insert(snapshot.snapshot_id());
    ShardSession& session = **co_await gateway.volume.open_session(0);
    const auto admission = co_await session.admit_history_change(gateway.volume.get_request_deadline());
    co_return (co_await run_cleanup_step(session.open_history(), catalog, position)).status();
  }

  // Writes the value 1 to kBlock, and creates snapshot 1.
  Gateway& prepare_shard(size_t copies, size_t standby_count) {
    create_shard(copies, standby_count);
    Gateway& gateway = add_gateway();
    EXPECT_OK(write_blocks(gateway, kBlock, 1));
    create_snapshot(gateway);
    simulation.advance_time(1s);
    return gateway;
  }

  Result<Buffer> read_snapshot(Gateway& gateway, uint64_t snapshot_id, BlockRange blocks) {
    StripedSnapshot snapshot(share_volume(gateway), layout, snapshot_id);
    return simulation.run_task(snapshot.read(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes));
  }

  // As read_block().
  int read_snapshot_block(Gateway& gateway, uint64_t snapshot_id, uint64_t block) {
    const Result<Buffer> data = read_snapshot(gateway, snapshot_id, {block, block + 1});
    if (!data.ok()) return kFailedRead;
    EXPECT_EQ(std::ranges::count(*data, *data->data()), kBlockBytes);
    return *data->data();
  }

  store::GrantUsage get_usage(size_t server_index) {
    return servers[server_index].instance->store->get_usage(servers[server_index].grant_id);
  }

  double sum_write_units() {
    double units = 0;
    for (Server& server : servers) units += server.device.get_counters().write_units;
    return units;
  }

  // Writes any addresses, past the queue: holes, or else `data`.
  static Task<Status> write_addresses(Gateway& gateway, BlockRange addresses, Buffer data = {}) {
    ShardSession& session = **co_await gateway.volume.open_session(0);
    const auto admission = co_await session.admit_history_change(gateway.volume.get_request_deadline());
    const History::Turn turn(session.open_history(), /*is_exclusive=*/true);
    co_return co_await session.open_history().get_writer().write_blocks(
        addresses, data.empty() ? EntryKind::kHole : EntryKind::kData, data);
  }

  // Acknowledges the value 2 in kBlock, and stops the gateway before its link has reached `server_indices`.
  void write_and_pause(Gateway& gateway, const std::vector<size_t>& server_indices = {0, 1, 2, 3}) {
    gateway.tasks.spawn([&]() -> Task<> {
      gateway.started_write_status = co_await gateway.volume.write(
          kBlock * kBlockBytes, Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 2)), gateway);
      gateway.process.pause();
      cut_links(gateway, server_indices);
    });
    ASSERT_TRUE(simulation.wait_until([&] { return gateway.started_write_status.has_value(); }, 1s));
    simulation.advance_time(1s);
    ASSERT_EQ(get_usage(0).retained_bytes, kBlockBytes);
  }

  // Leaves an entry for kBlock in the first slot.
  void lose_control_block() {
    Gateway& writer = prepare_shard(3, 1);
    ASSERT_OK(write_blocks(writer, kBlock, 2));
    simulation.advance_time(1s);
    const Buffer garbage = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 9));
    ASSERT_OK(simulation.run_task(write_addresses(writer, replication::kControlBlock, garbage)));
    simulation.advance_time(5s);
    for (const size_t index : {0, 1, 2}) corrupt_blocks(index, 9);
  }

  // As a manager does once the volume has no snapshot.
  Status replace_control_block(Gateway& gateway, Version version) {
    layout.clear_snapshots();
    ++revision;
    proto::SnapshotTask task;
    task.add_lost_controls()->set_epoch(version.epoch);
    task.mutable_lost_controls(0)->set_sequence(version.sequence);
    return run_task(gateway, proto::SnapshotTask::CLEANUP, task);
  }

  Version find_lost_version(Gateway& gateway) {
    return simulation.run_task(inspect_volume(gateway.volume, layout)).value().lost_controls.at(0);
  }

  bool has_data(size_t server_index, BlockRange addresses) {
    store::Store& store = *servers[server_index].instance->store;
    return simulation.run_task(store.count_data_bytes({servers[server_index].grant_id, volume_id}, addresses)).value() >
           0;
  }

  proto::VolumeLayout layout;
  uint64_t revision = 0;
};

TEST_F(SnapshotTest, KeepsDataAndZerosThroughDeletionsInAnyOrder) {
  Gateway& gateway = prepare_shard(3, 1);
  ASSERT_OK(write_blocks(gateway, kBlock + 1, 2));
  const uint64_t second_id = create_snapshot(gateway);
  ASSERT_OK(write_blocks(gateway, kBlock, 3, 3));
  const uint64_t third_id = create_snapshot(gateway);
  ASSERT_OK(simulation.run_task(gateway.volume.write_zeroes(0, kVolumeBytes, gateway)));
  const auto read_blocks = [&](uint64_t snapshot_id) {
    std::vector<int> values;
    for (uint64_t block = kBlock; block < kBlock + 3; ++block)
      values.push_back(read_snapshot_block(gateway, snapshot_id, block));
    return values;
  };
  EXPECT_THAT(read_blocks(second_id), ElementsAre(1, 2, 0));
  StripedSnapshot deleted(share_volume(gateway), layout, second_id);
  delete_snapshot(gateway, second_id);
  EXPECT_TRUE(absl::IsNotFound(simulation.run_task(deleted.read(0, kVolumeBytes)).status()));
  EXPECT_THAT(read_blocks(1), ElementsAre(1, 0, 0));
  delete_snapshot(gateway, 1);
  EXPECT_THAT(read_blocks(third_id), ElementsAre(3, 3, 3));
  delete_snapshot(gateway, third_id);
  simulation.advance_time(1s);
  EXPECT_EQ(get_usage(0), store::GrantUsage{.data_bytes = kBlockBytes});  // The control block.
}

TEST_F(SnapshotTest, ListsExactlyTheChangedBlocks) {
  Gateway& gateway = prepare_shard(3, 1);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  const uint64_t second_id = create_snapshot(gateway);
  ASSERT_OK(write_blocks(gateway, 100, 3, 2));
  const uint64_t third_id = create_snapshot(gateway);
  ASSERT_OK(write_blocks(gateway, 200, 4));
  const auto list_changes = [&](uint64_t base_id) {
    StripedSnapshot snapshot(share_volume(gateway), layout, third_id);
    return simulation.run_task(snapshot.get_changes(base_id, 0, kVolumeBytes)).value();
  };
  const auto is_extent = [](uint64_t block_count, bool is_changed) {
    return FieldsAre(block_count * kBlockBytes, is_changed);
  };
  EXPECT_THAT(list_changes(second_id),
              ElementsAre(is_extent(100, false), is_extent(2, true), is_extent(kBlockCount - 102, false)));
  delete_snapshot(gateway, second_id);
  EXPECT_THAT(list_changes(1), ElementsAre(is_extent(kBlock, false), is_extent(1, true), is_extent(99 - kBlock, false),
                                           is_extent(2, true), is_extent(kBlockCount - 102, false)));
}

TEST_F(SnapshotTest, EachOf256HasItsOwnBlock) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  for (int value = 0; value < 256; ++value) {
    ASSERT_OK(write_blocks(gateway, kBlock, value));
    create_snapshot(gateway);
  }
  ASSERT_OK(write_blocks(gateway, kBlock, 7, 2));
  Gateway& reader = add_gateway();
  for (int value = 0; value < 256; ++value) ASSERT_EQ(read_snapshot_block(reader, value + 1, kBlock), value);
  EXPECT_EQ(read_snapshot_block(reader, 1, kBlock + 1), 0);
  EXPECT_EQ(reader.context.fence_count, 0);
}

TEST_F(SnapshotTest, FirstOverwriteWritesAsMuchAsAnother) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1, kBlockCount / 2));
  create_snapshot(gateway);
  std::vector<double> units;
  for (const uint8_t value : {2, 3}) {
    simulation.advance_time(5s);
    const double start_units = sum_write_units();
    for (uint64_t block = 0; block < kBlockCount / 2; block += 4) {
      ASSERT_OK(write_blocks(gateway, block, value));
      simulation.advance_time(10ms);
    }
    simulation.advance_time(5s);
    units.push_back(sum_write_units() - start_units);
  }
  EXPECT_LE(units[0], 1.05 * units[1]);
  EXPECT_EQ(read_snapshot_block(add_gateway(), 1, 4), 1);
}

TEST_F(SnapshotTest, ReadOfAWriteWithoutAnEntryDeposesNoGateway) {
  write_and_pause(prepare_shard(3, 1));
  Gateway& reader = add_gateway();
  EXPECT_EQ(read_snapshot_block(reader, 1, kBlock), 1);
  EXPECT_EQ(reader.context.fence_count, 0);
  EXPECT_EQ(read_block(reader, kBlock), 2);
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(reader, 0, 3));
  simulation.advance_time(1s);
  EXPECT_EQ(get_usage(0).retained_bytes, 0);
  EXPECT_EQ(read_snapshot_block(reader, 1, kBlock), 1);
}

// The write is on every replica, so no settlement rewrites it, and the held watermark stays below it.
TEST_F(SnapshotTest, WriterDoesNotSkipItsUnacknowledgedWriteThatAnotherGatewayHasRead) {
  constexpr uint64_t kSectorBytes = 512;
  Gateway& writer = prepare_shard(3, 0);
  Gateway& reader = add_gateway();
  const auto read_first_byte = [&](Gateway& gateway) -> Task<int> {
    const Result<Buffer> data = co_await gateway.volume.read(kBlock * kBlockBytes, kSectorBytes);
    gateway.process.pause();
    co_return data.ok() ? *data->data() : kFailedRead;
  };
  writer.tasks.spawn([&]() -> Task<> {
    writer.started_write_status = co_await writer.volume.write(
        kBlock * kBlockBytes, Buffer::copy_from(std::vector<uint8_t>(kSectorBytes, 2)), writer);
  });
  const auto is_stored = [&] { return get_usage(0).retained_bytes > 0; };
  ASSERT_TRUE(simulation.wait_until(is_stored, 1s, 0s));
  writer.process.pause();
  simulation.advance_time(100ms);
  simulation.get_network().reset_connections(writer.process);

  ASSERT_EQ(simulation.run_task(read_first_byte(reader)), 2);
  ASSERT_FALSE(writer.started_write_status);
  writer.process.resume();
  EXPECT_EQ(simulation.run_task(read_first_byte(writer)), 2);
}

TEST_F(SnapshotTest, EntryGoesToTheStandbyOfADeadReplica) {
  Gateway& gateway = prepare_shard(3, 1);
  stop_server(2);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(1s);
  EXPECT_EQ(get_usage(0).retained_bytes, 0);
  EXPECT_EQ(get_usage(3).data_bytes, 2 * kBlockBytes);
  rejoin_server(2);
  converge_shard();
  corrupt_blocks(0, 1);
  corrupt_blocks(1, 1);
  EXPECT_EQ(read_snapshot_block(add_gateway(), 1, kBlock), 1);
}

TEST_F(SnapshotTest, HandoversWithoutAWriteQuorumRepeatNoRewrite) {
  write_and_pause(prepare_shard(3, 0));
  stop_server(2);
  const std::array readers{&add_gateway(), &add_gateway()};
  for (Gateway* reader : {readers[0], readers[1], readers[0]}) {
    ASSERT_EQ(read_block(*reader, kBlock), 2);
    simulation.advance_time(1s);
  }
  const store::GrantUsage usage = get_usage(0);
  const TimePoint start_time = simulation.get_time();
  for (size_t count = 1; count <= 20; ++count) {
    ASSERT_EQ(read_block(*readers[count % 2], kBlock), 2);
    ASSERT_EQ(read_snapshot_block(*readers[count % 2], 1, kBlock), 1);
  }
  EXPECT_LT(simulation.get_time() - start_time, 5s);
  EXPECT_EQ(get_usage(0), usage);
  rejoin_server(2);
  converge_shard();
  ASSERT_OK(write_blocks(*readers[0], 0, 3));
  simulation.advance_time(10s);
  EXPECT_EQ(get_usage(0).retained_bytes, 0);
  EXPECT_EQ(read_snapshot_block(*readers[1], 1, kBlock), 1);
}

// The parameter enables the planted bug that the test is for.
class SnapshotRule : public SnapshotTest, public testing::WithParamInterface<bool> {
 protected:
  void plant_bug(const std::string& name) {
    if (GetParam()) bug_.emplace(simulation::enable_planted_bug(name));
  }

  [[nodiscard]] bool has_bug() const { return bug_.has_value(); }

 private:
  std::optional<decltype(simulation::enable_planted_bug(""))> bug_;
};
INSTANTIATE_TEST_SUITE_P(HasBug, SnapshotRule, testing::Bool());

TEST_P(SnapshotRule, MoveKeepsWhatASealedWriteHasReplaced) {
  plant_bug("snapshot.copy_void_version_as_final");
  write_and_pause(prepare_shard(3, 0));
  stop_server(2);
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kBlock), 2);
  reader.process.pause();
  move_shard({4, 5, 6});
  EXPECT_EQ(read_snapshot_block(add_gateway(), 1, kBlock), GetParam() ? kFailedRead : 1);
}

TEST_P(SnapshotRule, EntryOnOnlyAMajorityGetsItsLastCopyBeforeTheRelease) {
  plant_bug("snapshot.trust_entry_on_majority");
  write_and_pause(prepare_shard(3, 0), {2});
  Gateway& reader = add_gateway();
  const simulation::PartitionId partition = cut_links(reader, {2});
  simulation.advance_time(1s);
  ASSERT_EQ(read_block(reader, kBlock), 2);
  simulation.advance_time(1s);
  simulation.get_network().heal(partition);
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(write_blocks(reader, kBlock, 3));
    simulation.advance_time(15s);  // The watermark of one block may wait 10 s for another packet.
  }
  ASSERT_EQ(get_usage(2).retained_bytes, 0);
  EXPECT_EQ(get_usage(2).data_bytes == get_usage(0).data_bytes, !GetParam());
}

// A read probes the first four slots before the others. The merge moves an entry from the fifth to the fourth.
TEST_P(SnapshotRule, ReadNoticesAMergeBetweenItsProbes) {
  plant_bug("snapshot.merge_without_control_write");
  Gateway& writer = prepare_shard(3, 0);
  for (int count = 0; count < 4; ++count) create_snapshot(writer);
  ASSERT_OK(write_blocks(writer, kBlock, 2));
  create_snapshot(writer);
  ASSERT_OK(write_blocks(writer, kBlock, 3));
  layout.mutable_snapshots()->DeleteSubrange(4, 1);
  ++revision;
  CleanupPosition position;
  ASSERT_OK(simulation.run_task(run_step(writer, position)));
  Gateway& reader = add_gateway();
  StripedSnapshot snapshot(share_volume(reader), layout, 1);
  ASSERT_OK(simulation.run_task(snapshot.read(kBlock * kBlockBytes, kBlockBytes)));
  std::set<int> values;
  for (int count = 0; count < 100; ++count) {
    reader.tasks.spawn([&]() -> Task<> {
      const Result<Buffer> data = co_await snapshot.read(kBlock * kBlockBytes, kBlockBytes);
      values.insert(data.ok() ? *data->data() : kFailedRead);
    });
    simulation.advance_time(20us);
  }
  reader.process.pause();
  ASSERT_OK(simulation.run_task(run_step(writer, position)));
  reader.process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return reader.tasks.is_empty(); }, 10s));
  EXPECT_EQ(values, GetParam() ? (std::set{1, 2}) : std::set{1});
}

// A merge rewrites the control block after each batch.
TEST_F(SnapshotTest, ReadEndsWhileTheControlBlockKeepsChanging) {
  Gateway& writer = prepare_shard(3, 0);
  ASSERT_OK(write_blocks(writer, kBlock, 2));
  simulation.advance_time(1s);
  Gateway& reader = add_gateway();
  StripedSnapshot snapshot(share_volume(reader), layout, 1);
  std::optional<Result<Buffer>> data;
  reader.tasks.spawn([&]() -> Task<> { data = co_await snapshot.read(kBlock * kBlockBytes, kBlockBytes); });
  const auto rewrite_control = [&]() -> Task<Status> {
    ShardSession& session = **co_await writer.volume.open_session(0);
    const auto admission = co_await session.admit_history_change(writer.volume.get_request_deadline());
    const History::Turn turn(session.open_history(), /*is_exclusive=*/true);
    co_return co_await session.open_history().write_control(session.open_history().get_control());
  };
  // No two requests of the reader see the same version.
  for (int count = 0; count < 200 && !data; ++count) {
    reader.process.pause();
    simulation.advance_time(2ms);
    ASSERT_OK(simulation.run_task(rewrite_control()));
    simulation.advance_time(2ms);
    reader.process.resume();
    simulation.advance_time(1us);
  }
  reader.tasks.cancel_all();
  ASSERT_TRUE(data.has_value());
  ASSERT_OK(*data);
  EXPECT_EQ(*(*data)->data(), 1);
}

// Server 0 has a failed write above the cut, misses its seal, and then reports it as the prior version.
TEST_P(SnapshotRule, AbortedWriteDoesNotCountAsAnEarlierOverwrite) {
  plant_bug("snapshot.prior_version_ignores_seals");
  Gateway& first_writer = prepare_shard(3, 1);
  cut_links(first_writer, {1, 2, 3});
  start_write(first_writer, kBlock, 2);
  simulation.advance_time(10ms);
  first_writer.process.pause();
  Gateway& writer = add_gateway();
  const simulation::PartitionId partition = cut_links(writer, {0});
  ASSERT_OK(write_blocks(writer, 100, 3));
  simulation.get_network().heal(partition);
  simulation.advance_time(1500ms);  // It reconnects before the next fence, which would replace the failed write.
  ASSERT_OK(write_blocks(writer, kBlock, 3));
  simulation.advance_time(15s);
  EXPECT_EQ(read_snapshot_block(writer, 1, kBlock), GetParam() ? kFailedRead : 1);
}

TEST_F(SnapshotTest, DeferredWriteIsDecidedBeforeTheCut) {
  Gateway& writer = prepare_shard(2, 1);
  delete_snapshot(writer, 1);
  cut_links(writer, {1, 2});
  start_write(writer, kBlock + 1, 2);
  simulation.advance_time(100ms);
  writer.process.pause();
  for (const size_t index : {0, 2}) fill_store(index);
  Gateway& owner = add_gateway();
  cut_links(owner, {1});
  ASSERT_EQ(read_block(owner, kBlock), 1);
  for (const size_t index : {0, 2}) free_store(index);
  simulation.advance_time(30s);
  const auto is_stored_again = [&] {
    store::Store& store = *servers[2].instance->store;
    const BlockRange blocks{kBlock + 1, kBlock + 2};
    return !simulation.run_task(store.read_extents({servers[2].grant_id, volume_id}, blocks, {}, 1)).value().empty();
  };
  ASSERT_FALSE(is_stored_again());
  const uint64_t snapshot_id = create_snapshot(owner);
  EXPECT_TRUE(is_stored_again());
  EXPECT_EQ(read_snapshot_block(owner, snapshot_id, kBlock + 1), 2);
}

TEST_P(SnapshotRule, SynchronizationCopiesALongVoidExtentWhole) {
  plant_bug("divide_long_void_extent");
  Gateway& writer = prepare_shard(3, 0);
  const BlockRange blocks{kBlockCount, layout.slot_blocks()};
  cut_links(writer, {2});
  writer.tasks.spawn([&writer, blocks]() -> Task<> { (co_await write_addresses(writer, blocks)).IgnoreError(); });
  simulation.advance_time(10ms);
  writer.process.pause();
  stop_server(2);
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kBlock), 1);
  reader.process.pause();
  commit_config(replication::begin_move(config, make_members({0, 1, 4})));
  const auto is_synced = [&] { return servers[4].get_status().synced_number == config.number(); };
  EXPECT_EQ(simulation.wait_until(is_synced, 1s), !GetParam());
}

TEST_P(SnapshotRule, ReleaseOfEntriesSparesALiveWriteThatArrivesLater) {
  plant_bug("snapshot.release_entries_by_range");
  Gateway& gateway = prepare_shard(3, 0);
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 2));
  const auto send_requests = [&]() -> Task<Status> {
    const auto admission = co_await (*co_await gateway.volume.open_session(0))->admit_history_change(TimePoint::max());
    Ownership& ownership = *admission->ownership;
    UncommittedWrite late_write;
    ownership.start_write(late_write);
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await write_addresses(gateway, {layout.slot_blocks(), layout.slot_blocks() + 1}, data));
    replication::CommitState sealed = ownership.get_state().commit_state;
    const Version skipped = ownership.skip_version();
    sealed.add_seal({{skipped.epoch, skipped.sequence - 1}, skipped});
    FEDPOOL_CO_RETURN_IF_ERROR(co_await seal_members(ownership, sealed, layout.slot_blocks()));
    QuorumWrite write(ownership, {kBlock, kBlock + 1}, data, {gateway.volume.get_request_deadline()}, late_write, {});
    const Status status = co_await write.replicate(QuorumWrite::Goal::kWriteQuorum);
    cut_links(gateway, {0, 1, 2});
    co_return status;
  };
  ASSERT_OK(simulation.run_task(send_requests()));
  simulation.advance_time(1s);
  EXPECT_EQ(get_usage(0).retained_bytes, GetParam() ? 0 : kBlockBytes);
}

TEST_F(SnapshotTest, WriteAfterSkippedSequencesIsJustAboveTheWatermark) {
  Gateway& writer = prepare_shard(3, 0);
  ShardSession& session = *simulation.run_task(writer.volume.open_session(0)).value();
  const auto admission = simulation.run_task(session.admit_history_change(writer.volume.get_request_deadline()));
  Ownership& ownership = *admission->ownership;
  simulation.advance_time(1s);
  for (const EntryKind kind : {EntryKind::kData, EntryKind::kInherited}) {
    ownership.skip_to_kind(kind);
    EXPECT_EQ(ownership.get_state().commit_state.get_watermark().sequence + 1, ownership.get_next_version().sequence);
  }
}

TEST_F(SnapshotTest, EntryWhoseDataARepairUndoesIsAHole) {
  Gateway& writer = prepare_shard(3, 0);
  const BlockRange entry = replication::get_slot_blocks(layout.slot_blocks(), 1, {kBlock, kBlock + 1});
  // Without skipped sequences, these versions would have every kind.
  for (uint64_t count = 0; count < replication::kZeroKindCount; ++count) {
    ASSERT_OK(
        simulation.run_task(write_addresses(writer, entry, Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 1)))));
    Extent undone =
        simulation.run_task(servers[0].instance->store->read_extents({servers[0].grant_id, volume_id}, entry, {}, 1))
            ->front();
    undone.is_zero = true;
    EXPECT_EQ(replication::get_entry_kind(undone), EntryKind::kHole);
  }
}

TEST_P(SnapshotRule, LastCleanupClearsTheEntriesOfALostControlBlock) {
  plant_bug("snapshot.keep_unlisted_entries");
  lose_control_block();
  Gateway& gateway = add_gateway();
  ASSERT_OK(replace_control_block(gateway, find_lost_version(gateway)));
  EXPECT_EQ(has_data(0, {layout.slot_blocks(), replication::kControlBlockIndex}), GetParam());
}

// The survivor of a recovery has missed both the deletion of the snapshot and a resize over its slot.
TEST_F(SnapshotTest, CutThatARecoveryBringsBackChangesNoLiveBlock) {
  Gateway& gateway = prepare_shard(3, 1);
  const BlockRange grown = replication::get_slot_blocks(layout.slot_blocks(), 1, {kBlock, kBlock + 1});
  layout.set_slot_blocks(4 * layout.slot_blocks());
  proto::ShardConfig next = replication::renew_config(config);
  next.set_loss_revision(++revision);
  commit_config(next);
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(1s);
  EXPECT_FALSE(has_data(0, grown));
  ASSERT_OK(
      simulation.run_task(write_addresses(gateway, grown, Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 4)))));
  delete_snapshot(gateway, 1);
  EXPECT_TRUE(has_data(0, grown));
  create_snapshot(gateway);
}

// As above, but the survivor has an entry, at an address that the volume has never written.
TEST_F(SnapshotTest, KnownIssueEntryThatARecoveryBringsBackIsReadAsALiveBlock) {
  Gateway& gateway = prepare_shard(3, 1);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(1s);
  const BlockRange grown = replication::get_slot_blocks(layout.slot_blocks(), 1, {kBlock, kBlock + 1});
  layout.set_slot_blocks(4 * layout.slot_blocks());
  proto::ShardConfig next = replication::renew_config(config);
  next.set_loss_revision(++revision);
  commit_config(next);
  delete_snapshot(gateway, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_data(0, grown)), "has_data");
}

TEST_F(SnapshotTest, OutdatedCleanupClearsNoBlockThatAResizeHasMadeLive) {
  Gateway& gateway = prepare_shard(3, 1);
  delete_snapshot(gateway, 1);
  const replication::VolumeAddresses resized{2 * layout.slot_blocks(), 4 * layout.slot_blocks()};
  for (Server& server : servers) {
    server.instance->host->set_layout_recorder([resized](proto::ShardConfig, VolumeId, BlockRange blocks,
                                                         bool is_zero) -> Task<Result<replication::VolumeAddresses>> {
      if (resized.admits_write(blocks, is_zero)) co_return resized;
      co_return absl::UnavailableError("the catalog lacks the blocks");
    });
  }
  const BlockRange live{layout.slot_blocks(), layout.slot_blocks() + 1};
  ASSERT_OK(
      simulation.run_task(write_addresses(gateway, live, Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 4)))));
  EXPECT_FALSE(run_task(gateway, proto::SnapshotTask::CLEANUP).ok());
  EXPECT_TRUE(has_data(0, live));
}

// The block is corrupt on servers 0 and 1, and server 2 with the intact copy is absent while it is overwritten.
class AbsentIntactCopy : public SnapshotRule {
 protected:
  Gateway& hide_intact_copy() {
    Gateway& gateway = prepare_shard(3, 1);
    simulation.advance_time(5s);
    for (const size_t index : {0, 1}) corrupt_blocks(index, 1);
    servers[2].process.pause();
    return gateway;
  }

  // As a manager does.
  void replace_absent_server() {
    const proto::ShardMember source = make_members({2}).front();
    commit_config(replication::begin_move(config, make_members({0, 1, 4})));
    ASSERT_TRUE(simulation.wait_until([&] { return servers[4].get_status().synced_number == config.number(); }, 1min));
    simulation.advance_time(10s);
    ASSERT_GT(servers[4].get_status().corrupt_block_count, 0);
    proto::ShardConfig next = replication::complete_sync(config);
    *next.add_salvage_sources() = source;
    commit_config(next);
    simulation.advance_time(1s);
  }

  void restart_absent_server() {
    stop_server(2);
    rejoin_server(2);
  }

  bool has_entry(size_t server_index, uint32_t slot) {
    return has_data(server_index, replication::get_slot_blocks(layout.slot_blocks(), slot, {kBlock, kBlock + 1}));
  }

  void expect_salvage(Gateway& gateway, uint64_t snapshot_id = 1) {
    simulation.advance_time(20s);
    EXPECT_EQ(read_block(gateway, kBlock), 2);
    if (servers[2].process.is_paused()) servers[2].process.resume();
    simulation.advance_time(1min);
    EXPECT_EQ(read_block(gateway, kBlock), 2);
    EXPECT_EQ(read_snapshot_block(gateway, snapshot_id, kBlock), has_bug() ? kFailedRead : 1);
  }
};
class AbsentIntactCopyRule : public AbsentIntactCopy {};
INSTANTIATE_TEST_SUITE_P(HasBug, AbsentIntactCopyRule, testing::Bool());

TEST_F(AbsentIntactCopy, ReachesTheSnapshotIfItsServerIsStillAReplica) {
  Gateway& gateway = hide_intact_copy();
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(20s);
  servers[2].process.resume();
  simulation.advance_time(20s);
  EXPECT_EQ(read_snapshot_block(gateway, 1, kBlock), 1);
}

// The links are sent before the gateway notices the failure, and reach only the corrupt copies.
TEST_P(AbsentIntactCopyRule, ReachesTheSnapshotAfterARestartOfItsServer) {
  plant_bug("snapshot.keep_deferred_link");
  Gateway& gateway = hide_intact_copy();
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(5s);
  ASSERT_TRUE(has_entry(0, 1));
  restart_absent_server();
  expect_salvage(gateway);
}

TEST_F(AbsentIntactCopy, ReachesTheSnapshotIfItsServerIsReplacedBeforeTheWrite) {
  Gateway& gateway = hide_intact_copy();
  replace_absent_server();
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(20s);
  // Otherwise the manager would release the salvage source.
  EXPECT_GT(servers[4].get_status().corrupt_block_count, 0);
  expect_salvage(gateway);
  EXPECT_EQ(servers[4].get_status().corrupt_block_count, 0);
}

TEST_F(AbsentIntactCopy, ReachesTheSnapshotIfItsServerIsReplacedAfterTheWrite) {
  Gateway& gateway = hide_intact_copy();
  ASSERT_OK(write_blocks(gateway, 100, 2));
  simulation.advance_time(5s);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(5s);
  replace_absent_server();
  expect_salvage(gateway);
}

TEST_P(AbsentIntactCopyRule, ReachesASnapshotFromAfterTheReplacement) {
  plant_bug("snapshot.link_suspect_block");
  Gateway& gateway = hide_intact_copy();
  replace_absent_server();
  ASSERT_OK(write_blocks(gateway, 100, 2));
  const uint64_t snapshot_id = create_snapshot(gateway);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  expect_salvage(gateway, snapshot_id);
}

// The takeover seals the write, and the members list it as uncommitted until a later fence drops that seal.
TEST_F(AbsentIntactCopy, LeavesNoSuspectBlockBelowASealedWrite) {
  Gateway& writer = hide_intact_copy();
  replace_absent_server();
  ASSERT_OK(write_blocks(writer, kBlock, 2));
  writer.process.pause();
  Gateway& owner = add_gateway();
  ASSERT_EQ(read_block(owner, kBlock), 2);
  servers[2].process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return has_entry(4, 1); }, 10s, 10ms));
  simulation.advance_time(500ms);
  owner.process.pause();
  simulation.advance_time(10s);
  EXPECT_EQ(servers[4].get_status().corrupt_block_count, 0);
}

TEST_F(AbsentIntactCopy, StopsNoWriteOnceItsServerIsGivenUp) {
  Gateway& gateway = hide_intact_copy();
  replace_absent_server();
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  proto::ShardConfig next = replication::renew_config(config);
  next.clear_salvage_sources();
  commit_config(next);
  for (uint64_t block = 100; block < 100 + 2 * kMaxTailWriteCount; ++block) ASSERT_OK(write_blocks(gateway, block, 2));
  EXPECT_EQ(read_snapshot_block(gateway, 1, kBlock), kFailedRead);
}

// Two owners whose settlements outlast the takeover timeout would keep deposing each other.
TEST_F(AbsentIntactCopy, OfALongLinkDelaysASettlementOnlyBriefly) {
  create_shard(2, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 0, 1, 64));
  create_snapshot(writer);
  simulation.advance_time(5s);
  corrupt_blocks(0, 1);
  servers[1].process.pause();
  ASSERT_OK(write_blocks(writer, 0, 2, 64));
  simulation.advance_time(5s);
  ASSERT_TRUE(has_entry(0, 1));
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(read_block(add_gateway(), kBlock), 2);
  EXPECT_LT(simulation.get_time() - start_time, 3s);
}

TEST_P(AbsentIntactCopyRule, OfAnEntrySurvivesAMerge) {
  plant_bug("snapshot.keep_deferred_link");
  Gateway& gateway = prepare_shard(3, 1);
  create_snapshot(gateway);
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(15s);
  for (const size_t index : {0, 1}) corrupt_blocks(index, 1);
  layout.mutable_snapshots()->RemoveLast();
  ++revision;
  CleanupPosition position;
  ASSERT_OK(simulation.run_task(run_step(gateway, position)));
  servers[2].process.pause();
  gateway.tasks.spawn([&]() -> Task<> { (co_await run_step(gateway, position)).IgnoreError(); });
  simulation.advance_time(5s);
  ASSERT_TRUE(has_entry(0, 1));
  restart_absent_server();
  expect_salvage(gateway);
  EXPECT_OK(run_task(gateway, proto::SnapshotTask::CLEANUP));
  EXPECT_EQ(read_snapshot_block(gateway, 1, kBlock), has_bug() ? kFailedRead : 1);
}

class LostSnapshotBlock : public SnapshotTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasDeadReplica, LostSnapshotBlock, testing::Bool());

TEST_P(LostSnapshotBlock, FailsAloneAndStopsNoWrite) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 3, 16));
  ASSERT_OK(write_blocks(gateway, kBlock, 1));
  create_snapshot(gateway);
  simulation.advance_time(5s);
  for (const size_t index : {0, 1, 2}) corrupt_blocks(index, 1);
  if (GetParam()) stop_server(2);
  ASSERT_OK(write_blocks(gateway, 0, 2, 16));
  simulation.advance_time(5s);
  if (GetParam()) rejoin_server(2);
  for (uint64_t block = 100; block < 100 + 2 * kMaxTailWriteCount; ++block) ASSERT_OK(write_blocks(gateway, block, 2));
  EXPECT_EQ(read_block(gateway, kBlock), 2);
  EXPECT_EQ(read_snapshot_block(gateway, 1, kBlock), kFailedRead);
  for (const uint64_t block : {kBlock - 1, kBlock + 1}) EXPECT_EQ(read_snapshot_block(gateway, 1, block), 3);
}

TEST_F(SnapshotTest, LostControlBlockIsReplacedOnlyInTheVersionThatACleanupNames) {
  lose_control_block();
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 100, 3));
  simulation.advance_time(1min);
  const Version version = find_lost_version(gateway);
  EXPECT_FALSE(replace_control_block(gateway, {version.epoch, version.sequence - 1}).ok());
  ASSERT_EQ(find_lost_version(gateway), version);
  ASSERT_OK(replace_control_block(gateway, version));
  for (uint64_t block = 100; block < 100 + 2 * kMaxTailWriteCount; ++block) ASSERT_OK(write_blocks(gateway, block, 3));
  // The slot of the lost snapshot is reused, and its entry must not return.
  const uint64_t snapshot_id = create_snapshot(gateway);
  write_and_pause(gateway);
  EXPECT_EQ(read_snapshot_block(add_gateway(), snapshot_id, kBlock), 2);
}

TEST_F(SnapshotTest, ControlBlockThatIsOnlyUnreachableIsKept) {
  Gateway& writer = prepare_shard(3, 1);
  const Extent extent{replication::kControlBlock,
                      simulation
                          .run_task(servers[0].instance->store->read_extents({servers[0].grant_id, volume_id},
                                                                             replication::kControlBlock, {}, 1))
                          ->front()
                          .version};
  writer.process.pause();
  servers[2].process.pause();
  for (const size_t index : {0, 1}) {
    const store::ObjectId object_id{servers[index].grant_id, volume_id};
    const Buffer marker = replication::make_lost_block_marker(object_id);
    ASSERT_OK(
        simulation.run_task(servers[index].instance->store->write_blocks({.object_id = object_id,
                                                                          .blocks = extent.blocks,
                                                                          .version = extent.version,
                                                                          .data = marker,
                                                                          .checksums = compute_block_checksums(marker),
                                                                          .is_repair = true})));
  }
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, kBlock, 2));
  simulation.advance_time(1min);
  servers[2].process.resume();
  simulation.advance_time(10s);
  EXPECT_EQ(read_snapshot_block(gateway, 1, kBlock), 1);
}

TEST_F(SnapshotTest, LongTrimRetainsLittleAtATime) {
  create_shard(3, 1);
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1, kBlockCount));
  create_snapshot(gateway);
  std::optional<Status> status;
  gateway.tasks.spawn([&]() -> Task<> { status = co_await gateway.volume.write_zeroes(0, kVolumeBytes, gateway); });
  uint64_t max_unlinked_bytes = 0;
  const auto is_finished = [&] {
    max_unlinked_bytes = std::max(max_unlinked_bytes, kVolumeBytes - std::min(kVolumeBytes, get_usage(0).data_bytes));
    return status.has_value() && get_usage(0).retained_bytes == 0;
  };
  ASSERT_TRUE(simulation.wait_until(is_finished, 10s, 10us));
  EXPECT_OK(*status);
  EXPECT_LE(max_unlinked_bytes, 4 * kMiB);
  EXPECT_EQ(read_block(gateway, kBlockCount - 1), 0);
  EXPECT_EQ(std::ranges::count(read_snapshot(gateway, 1, {0, kBlockCount}).value(), 1), kVolumeBytes);
}

}  // namespace
}  // namespace fedpool::client
