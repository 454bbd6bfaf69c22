#include "simulation/seeded/durability_monitor.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/log.h"
#include "replication/replica_service.h"

namespace fedpool::simulation {

using store::ObjectId;

namespace {

// A later version counts too.
bool has_copy(const store::BlockStore& store, ObjectId object_id, const StoredCopy& copy) {
  uint64_t block_count = 0;
  for (const Extent& extent : store.list_extents(object_id, copy.blocks, {}, SIZE_MAX)) {
    if (extent.version >= copy.version) block_count += extent.blocks.size();
  }
  return block_count == copy.blocks.size();
}

}  // namespace

class DurabilityMonitor::RecordingStore final : public store::BlockStore {
 public:
  RecordingStore(const Simulation& simulation, const DurabilityMonitor& monitor, Disk& disk, store::BlockStore& store)
      : simulation_(simulation),
        codec_(monitor.codec_),
        discard_observer_(monitor.discard_observer_),
        disk_(disk),
        store_(store) {}

  Task<Status> write_blocks(store::BlockWrite write) override {
    StoredWrite record{write.object_id, write.blocks, write.version};
    for (uint64_t sector = 0; codec_.get_offset(sector) < write.data.size(); ++sector) {
      record.sector_values.push_back(SectorCodec::peek_value(write.data.data() + codec_.get_offset(sector)));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_.write_blocks(std::move(write)));
    log_debug("stored grant_id={:016x} blocks [{}, {}) version {:x}.{}: {}", to_number(record.object_id.grant_id),
              record.blocks.begin, record.blocks.end, record.version.epoch, record.version.sequence,
              fmt::join(record.sector_values, " "));
    record.completion_time = simulation_.get_time();
    record.rack = disk_.rack;
    disk_.copies[record.object_id].push_back({record.blocks, record.version});
    disk_.writes.push_back(std::move(record));
    co_return absl::OkStatus();
  }

  Task<Result<store::BlockData>> read_blocks(ObjectId object_id, BlockRange blocks) override {
    Result<store::BlockData> data = co_await store_.read_blocks(object_id, blocks);
    const bool has_failed_reads = absl::StrContains(data.status().message(), "simulated device");
    FEDPOOL_CHECK(disk_.is_corrupt || has_failed_reads || !absl::IsDataLoss(data.status()),
                  "corrupt block: on the intact disk of {}: {}", disk_.server_name, get_message(data.status()));
    co_return data;
  }

  Task<Status> discard_blocks(ObjectId object_id, Version through) override {
    Version& discarded_version = disk_.discarded_versions[object_id];
    discarded_version = std::max(discarded_version, through);
    record_discard(object_id, through);
    const Status status = co_await store_.discard_blocks(object_id, through);
    // The discard also covers the writes that were in progress.
    if (status.ok() && store_.list_extents(object_id, kAllBlocks, {.through = through}, 1).empty()) {
      record_discard(object_id, through);
    }
    co_return status;
  }

  ExtentList list_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                          size_t max_count) const override {
    return store_.list_extents(object_id, blocks, versions, max_count);
  }
  uint64_t get_digest(ObjectId object_id, BlockRange blocks) const override {
    return store_.get_digest(object_id, blocks);
  }
  Task<Result<ExtentList>> read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                        size_t max_count) override {
    return store_.read_extents(object_id, blocks, versions, max_count);
  }
  Task<Result<uint64_t>> read_digest(ObjectId object_id, BlockRange blocks) override {
    return store_.read_digest(object_id, blocks);
  }
  store::ObjectSummary get_summary(ObjectId object_id) const override { return store_.get_summary(object_id); }
  Version get_watermark(ObjectId object_id) const override { return store_.get_watermark(object_id); }
  std::vector<GrantId> list_grants() const override { return store_.list_grants(); }
  std::vector<VolumeId> list_volumes(GrantId grant_id) const override { return store_.list_volumes(grant_id); }
  uint64_t get_capacity_bytes() const override { return store_.get_capacity_bytes(); }
  uint64_t get_used_bytes() const override { return store_.get_used_bytes(); }
  uint64_t get_used_bytes(GrantId grant_id) const override { return store_.get_used_bytes(grant_id); }

 private:
  void record_discard(ObjectId object_id, Version through) {
    std::vector<StoredCopy>& copies = disk_.copies[object_id];
    const auto tail = std::ranges::partition(copies, [&](const StoredCopy& copy) { return copy.version > through; });
    const std::vector<StoredCopy> discarded_copies(tail.begin(), tail.end());
    copies.erase(tail.begin(), tail.end());
    if (discard_observer_) discard_observer_(disk_.server_name, object_id, discarded_copies);
  }

  const Simulation& simulation_;
  const SectorCodec& codec_;
  const DiscardObserver& discard_observer_;
  Disk& disk_;
  store::BlockStore& store_;
};

void DurabilityMonitor::attach_server(server::ServerOptions& options) {
  Disk& disk = disks_[options.name];
  disk.server_name = options.name;
  disk.rack = options.rack;
  options.factories.make_replica_host = [this, &disk](Runtime& runtime, rpc::Endpoint& endpoint,
                                                      store::BlockStore& store, auto&&... arguments) {
    if (!disk.is_corrupt) check_recovered_store(disk, store);
    record_recovered_copies(disk, store);
    const Simulation& simulation = static_cast<SimulatedProcess&>(runtime).get_simulation();
    disk.recording_store = std::make_unique<RecordingStore>(simulation, *this, disk, store);
    return replication::make_replica_host(runtime, endpoint, *disk.recording_store, arguments...);
  };
}

void DurabilityMonitor::record_replacement(const std::string& server_name, bool is_corrupt) {
  Disk& disk = disks_.at(server_name);
  disk.is_corrupt = is_corrupt;
  disk.replaced_write_count = disk.writes.size();
  lost_copies_.push_back({server_name, disk.rack, std::exchange(disk.copies, {})});
}

void DurabilityMonitor::record_rack_change(const std::string& server_name, const std::string& rack) {
  Disk& disk = disks_.at(server_name);
  lost_copies_.push_back({server_name, std::exchange(disk.rack, rack), disk.copies});
}

// A write that a crash interrupted may be durable all the same, and a corrupt journal may have lost any write.
void DurabilityMonitor::record_recovered_copies(Disk& disk, const store::BlockStore& store) {
  if (disk.is_corrupt) lost_copies_.push_back({disk.server_name, disk.rack, disk.copies});
  disk.copies.clear();
  for (const GrantId grant_id : store.list_grants()) {
    for (const VolumeId volume_id : store.list_volumes(grant_id)) {
      for (const Extent& extent : store.list_extents({grant_id, volume_id}, kAllBlocks, {}, SIZE_MAX)) {
        disk.copies[{grant_id, volume_id}].push_back({extent.blocks, extent.version});
      }
    }
  }
  for (LostCopies& lost : lost_copies_) {
    if (lost.server_name != disk.server_name || lost.rack != disk.rack) continue;
    for (auto& [object_id, copies] : lost.copies) {
      std::erase_if(copies, [&](const StoredCopy& copy) { return has_copy(store, object_id, copy); });
    }
  }
}

void DurabilityMonitor::check_recovered_store(Disk& disk, const store::BlockStore& store) {
  for (const StoredWrite& write : std::span(disk.writes).subspan(disk.replaced_write_count)) {
    if (write.version <= disk.discarded_versions[write.object_id]) continue;
    FEDPOOL_CHECK(has_copy(store, write.object_id, {write.blocks, write.version}),
                  "lost durable write: {} lacks version {:x}.{} of blocks [{}, {})", disk.server_name,
                  write.version.epoch, write.version.sequence, write.blocks.begin, write.blocks.end);
  }
}

}  // namespace fedpool::simulation
