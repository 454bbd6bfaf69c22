#include "simulation/seeded/durability_monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/log.h"
#include "replication/replica_service.h"
#include "replication/replication.pb.h"
#include "replication/wire.h"
#include "simulation/cluster/forwarding_store.h"

namespace fedpool::simulation {

using store::ObjectId;

namespace {

// A later version counts too. The copies of each object in `recovered` are sorted and disjoint.
bool has_copy(const StoredCopies& recovered, ObjectId object_id, const StoredCopy& copy) {
  const auto object = recovered.find(object_id);
  if (object == recovered.end()) return false;
  uint64_t block_count = 0;
  for (auto other = std::ranges::upper_bound(object->second, copy.blocks.begin, {},
                                             [](const StoredCopy& stored) { return stored.blocks.end; });
       other != object->second.end() && other->blocks.overlaps(copy.blocks); ++other) {
    if (other->version >= copy.version) block_count += other->blocks.intersect(copy.blocks).size();
  }
  return block_count == copy.blocks.size();
}

Task<Result<StoredCopies>> read_copies(store::BlockStore& store) {
  StoredCopies copies;
  for (const GrantId grant_id : store.list_grants()) {
    for (const VolumeId volume_id : store.list_volumes(grant_id)) {
      const Result<ExtentList> extents = co_await store.read_extents({grant_id, volume_id}, kAllBlocks, {}, SIZE_MAX);
      FEDPOOL_CO_RETURN_IF_ERROR(extents.status());
      for (const Extent& extent : *extents) copies[{grant_id, volume_id}].push_back({extent.blocks, extent.version});
    }
  }
  co_return copies;
}

}  // namespace

class DurabilityMonitor::RecordingStore final : public ForwardingStore {
 public:
  RecordingStore(const Simulation& simulation, const DurabilityMonitor& monitor, Disk& disk, store::BlockStore& store)
      : ForwardingStore(store),
        simulation_(simulation),
        codec_(monitor.codec_),
        keeps_ciphertext_(monitor.keeps_ciphertext_),
        discard_observer_(monitor.discard_observer_),
        disk_(disk) {}

  Task<Status> write_blocks(store::BlockWrite write) override {
    if (are_writes_irreversible) write.is_reversible = false;
    StoredWrite record{write.object_id, write.blocks, write.version};
    for (uint64_t sector = 0; codec_.get_offset(sector) < write.data.size(); ++sector) {
      record.sector_values.push_back(SectorCodec::peek_value(write.data.data() + codec_.get_offset(sector)));
    }
    if (keeps_ciphertext_ && !write.data.empty()) record.ciphertext = Buffer::copy_from(write.data);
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
    return check_read(object_id, blocks, store_.read_blocks(object_id, blocks));
  }
  Task<Result<store::BlockData>> read_prior_blocks(ObjectId object_id, BlockRange blocks,
                                                   store::WriteFilter filter) override {
    return check_read(object_id, blocks, store_.read_prior_blocks(object_id, blocks, std::move(filter)));
  }

  Task<Status> discard_blocks(ObjectId object_id, Version through) override {
    Version& discarded_version = disk_.discarded_versions[object_id];
    discarded_version = std::max(discarded_version, through);
    record_discard(object_id, through);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_.discard_blocks(object_id, through));
    // The discard also covers the writes that were in progress.
    const Result<ExtentList> remaining = co_await store_.read_extents(object_id, kAllBlocks, {.through = through}, 1);
    if (!remaining.ok() || remaining->empty()) record_discard(object_id, through);
    co_return absl::OkStatus();
  }

 private:
  Task<Result<store::BlockData>> check_read(ObjectId object_id, BlockRange blocks,
                                            Task<Result<store::BlockData>> read) {
    Result<store::BlockData> data = co_await read;
    FEDPOOL_CHECK(disk_.is_corrupt || !absl::IsDataLoss(data.status()), "corrupt block: on the intact disk of {}: {}",
                  disk_.server_name, get_message(data.status()));
    if (absl::IsDataLoss(data.status()) && blocks.size() == 1) disk_.corrupt_blocks.emplace(object_id, blocks.begin);
    co_return data;
  }

  void record_discard(ObjectId object_id, Version through) {
    std::vector<StoredCopy>& copies = disk_.copies[object_id];
    const auto tail = std::ranges::partition(copies, [&](const StoredCopy& copy) { return copy.version > through; });
    const std::vector<StoredCopy> discarded_copies(tail.begin(), tail.end());
    copies.erase(tail.begin(), tail.end());
    if (discard_observer_) discard_observer_(disk_.server_name, object_id, discarded_copies);
  }

  const Simulation& simulation_;
  const SectorCodec& codec_;
  bool keeps_ciphertext_;
  const DiscardObserver& discard_observer_;
  Disk& disk_;
};

class DurabilityMonitor::RecordingMetadata final : public store::MetadataStore {
 public:
  RecordingMetadata(const Simulation& simulation, Disk& disk, store::MetadataStore& store)
      : simulation_(simulation), disk_(disk), store_(store) {}

  Task<Status> commit_metadata_for(store::MetadataUse use, std::vector<store::MetadataChange> changes) override {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_.commit_metadata_for(use, changes));
    for (const store::MetadataChange& change : changes) {
      if (change.value && change.key.starts_with("replication/seals/")) record_seals(change.key, *change.value);
    }
    co_return absl::OkStatus();
  }

  Task<Status> confirm_commits() override { return store_.confirm_commits(); }
  std::optional<std::string> get_metadata(std::string_view key) const override { return store_.get_metadata(key); }
  std::vector<std::pair<std::string, std::string>> list_metadata(std::string_view prefix) const override {
    return store_.list_metadata(prefix);
  }
  uint64_t get_metadata_capacity_bytes() const override { return store_.get_metadata_capacity_bytes(); }
  uint64_t get_metadata_space_bytes() const override { return store_.get_metadata_space_bytes(); }
  uint64_t get_metadata_used_bytes() const override { return store_.get_metadata_used_bytes(); }
  void reserve_metadata(const std::string& owner, uint64_t byte_count) override {
    store_.reserve_metadata(owner, byte_count);
  }
  uint64_t get_metadata_reserved_bytes() const override { return store_.get_metadata_reserved_bytes(); }
  uint64_t get_max_commit_bytes() const override { return store_.get_max_commit_bytes(); }

 private:
  void record_seals(const std::string& key, const std::string& value) {
    const std::vector<std::string> parts = absl::StrSplit(key, '/');
    uint64_t grant_number = 0;
    uint32_t volume_number = 0;
    proto::CommitState state;
    FEDPOOL_CHECK(parts.size() == 4 && absl::SimpleHexAtoi(parts[2], &grant_number) &&
                      absl::SimpleAtoi(parts[3], &volume_number) && state.ParseFromString(value),
                  "malformed seal with key={}", key);
    for (const VersionRange versions : replication::decode_array<std::vector<VersionRange>>(to_bytes(state.seals()))) {
      disk_.seals.push_back(
          {{GrantId{grant_number}, VolumeId{volume_number}}, versions, simulation_.get_time(), disk_.rack});
    }
  }

  const Simulation& simulation_;
  Disk& disk_;
  store::MetadataStore& store_;
};

void DurabilityMonitor::attach_server(server::ServerOptions& options) {
  Disk& disk = disks_[options.name];
  disk.server_name = options.name;
  disk.rack = options.rack;
  options.factories.open_store = std::bind_front(&DurabilityMonitor::open_store, this, std::ref(disk));
  options.factories.make_replica_host = [this, &disk](Runtime& runtime, rpc::Endpoint& endpoint,
                                                      store::BlockStore& store, store::MetadataStore& metadata,
                                                      auto&&... arguments) {
    const Simulation& simulation = static_cast<SimulatedProcess&>(runtime).get_simulation();
    disk.recording_store = std::make_unique<RecordingStore>(simulation, *this, disk, store);
    disk.recording_metadata = std::make_unique<RecordingMetadata>(simulation, disk, metadata);
    return replication::make_replica_host(runtime, endpoint, *disk.recording_store, *disk.recording_metadata,
                                          arguments...);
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

Task<Result<std::unique_ptr<store::Store>>> DurabilityMonitor::open_store(Disk& disk, Runtime& runtime, Device& device,
                                                                          store::StoreOptions options) {
  // Half of the servers flush their small indexes to pages, and keep no page in memory.
  if (disk.server_name.back() % 2 == 0) options.memory_limit_bytes = 1;
  Result<std::unique_ptr<store::Store>> store = co_await store::open_store(runtime, device, std::move(options));
  FEDPOOL_CO_RETURN_IF_ERROR(store.status());
  Result<StoredCopies> recovered = co_await read_copies(**store);
  FEDPOOL_CO_RETURN_IF_ERROR(recovered.status());
  if (!disk.is_corrupt) check_recovered_copies(disk, *recovered);
  record_recovered_copies(disk, *std::move(recovered));
  co_return store;
}

// A write that a crash interrupted may be durable all the same, and a corrupt journal may have lost any write.
void DurabilityMonitor::record_recovered_copies(Disk& disk, StoredCopies recovered) {
  if (disk.is_corrupt) lost_copies_.push_back({disk.server_name, disk.rack, disk.copies});
  disk.copies = std::move(recovered);
  for (LostCopies& lost : lost_copies_) {
    if (lost.server_name != disk.server_name || lost.rack != disk.rack) continue;
    for (auto& [object_id, copies] : lost.copies) {
      std::erase_if(copies, [&](const StoredCopy& copy) { return has_copy(disk.copies, object_id, copy); });
    }
  }
}

void DurabilityMonitor::check_recovered_copies(Disk& disk, const StoredCopies& recovered) {
  for (const StoredWrite& write : std::span(disk.writes).subspan(disk.replaced_write_count)) {
    if (write.version <= disk.discarded_versions[write.object_id]) continue;
    FEDPOOL_CHECK(has_copy(recovered, write.object_id, {write.blocks, write.version}),
                  "lost durable write: {} lacks version {:x}.{} of blocks [{}, {})", disk.server_name,
                  write.version.epoch, write.version.sequence, write.blocks.begin, write.blocks.end);
  }
}

}  // namespace fedpool::simulation
