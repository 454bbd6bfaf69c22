#include "store/store.h"

#include <fmt/core.h>

#include "base/log.h"
#include "base/quantity.h"
#include "store/admission.h"
#include "store/block_reader.h"
#include "store/format/log_label.h"
#include "store/index/index_reader.h"
#include "store/journal/commit_pipeline.h"
#include "store/scrambled_device.h"
#include "store/state_recovery.h"

namespace fedpool::store {
namespace {

Status validate_link(const BlockWrite& write) {
  FEDPOOL_RETURN_IF_ERROR(validate_range(write.blocks, kMaxTransferBlocks));
  uint64_t block_count = 0;
  for (const VersionedRange& source : write.link_sources) {
    FEDPOOL_RETURN_IF_ERROR(validate_range(source.blocks, kMaxTransferBlocks));
    block_count += source.blocks.size();
  }
  if (write.data.empty() && block_count == write.blocks.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "a link with block_count={} must have as many source blocks and no data, but has {} and data_bytes={}",
      write.blocks.size(), block_count, write.data.size()));
}

Status validate_write(const BlockWrite& write) {
  if (!write.link_sources.empty()) FEDPOOL_RETURN_IF_ERROR(validate_link(write));
  const bool has_data = !write.data.empty();
  FEDPOOL_RETURN_IF_ERROR(validate_range(write.blocks, has_data ? kMaxTransferBlocks : kAllBlocks.size()));
  if (has_data &&
      (write.data.size() != to_byte_count(write.blocks.size()) || write.checksums.size() != write.blocks.size())) {
    return absl::InvalidArgumentError(fmt::format("data_bytes={} and checksum_count={} do not match block_count={}",
                                                  write.data.size(), write.checksums.size(), write.blocks.size()));
  }
  if (write.version == Version{} || write.version.sequence > kMaxStoredSequence) {
    return absl::InvalidArgumentError(
        fmt::format("the version with epoch={} sequence={} must be nonzero, with a sequence of at most {}",
                    write.version.epoch, write.version.sequence, kMaxStoredSequence));
  }
  return absl::OkStatus();
}

StoreOptions replace_log_device(StoreOptions options, Device* log_device) {
  options.log_device = log_device;
  return options;
}

static_assert(kMaxLogDeviceBytes <= to_byte_count(kMaxLogBlocks));

class DeviceStore final : public Store {
 public:
  DeviceStore(Scheduler& scheduler, Device& device, const Superblock& superblock, bool is_newly_formatted,
              std::unique_ptr<StoreState> state, StoreOptions options)
      : geometry_(superblock.compute_geometry()),
        server_id_(superblock.server_id),
        is_newly_formatted_(is_newly_formatted),
        keyed_checksum_(superblock.checksum_key),
        state_(std::move(state)),
        devices_(device, options.log_device, superblock),
        pipeline_(scheduler, devices_.get_data_device(), geometry_, superblock, *state_,
                  replace_log_device(std::move(options), devices_.get_log_device())),
        index_reader_(scheduler, state_->index, pipeline_.get_page_loader()) {}

  [[nodiscard]] ServerId get_server_id() const override { return server_id_; }
  [[nodiscard]] bool is_newly_formatted() const override { return is_newly_formatted_; }
  [[nodiscard]] uint64_t get_recovered_position() const override { return state_->recovered_position; }
  void mirror_position(uint64_t* mirror) override { pipeline_.mirror_position(mirror); }
  void mirror_finished_position(uint64_t* mirror) override { pipeline_.mirror_finished_position(mirror); }

  Task<Status> write_blocks(BlockWrite write) override {
    FEDPOOL_CO_RETURN_IF_ERROR(validate_write(write));
    const CompletionPtr completion = start_write(write);
    while (!completion->is_finished) {
      if (completion->is_awaiting_tail && write.handle_durable) write.handle_durable();
      co_await completion->changed.wait();
    }
    co_return std::move(completion->status);
  }

  void expedite_writes() override { pipeline_.expedite_changes(); }

  Task<Status> discard_blocks(ObjectId object_id, Version through) override {
    Status status = co_await pipeline_.submit_change(DiscardRecord{object_id, kAllBlocks, through});
    if (through != kMaxVersion) release_versions(object_id, {.through = through});
    co_return status;
  }

  [[nodiscard]] std::vector<VersionedRange> list_reversible_writes(ObjectId object_id) const override {
    return state_->index.get_object(object_id).undo_log.list_reversible_writes();
  }

  Task<Result<ExtentList>> read_prior_extents(ObjectId object_id, BlockRange blocks, WriteFilter filter) override {
    return index_reader_.read_prior_extents({object_id, blocks}, std::move(filter));
  }

  Task<Result<BlockData>> read_prior_blocks(ObjectId object_id, BlockRange blocks, WriteFilter filter) override {
    return pipeline_.get_block_reader().read_blocks(object_id, blocks, BlockReader::ChecksumType::kCrc32c,
                                                    std::move(filter));
  }

  Task<Result<Extent>> read_first_prior_extent(ObjectId object_id, BlockRange blocks, WriteFilter filter) override {
    return index_reader_.read_first_prior_extent({object_id, blocks}, std::move(filter));
  }

  bool release_versions(ObjectId object_id, VersionRange versions) override {
    return pipeline_.defer_release({object_id, versions});
  }

  Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks) override {
    return pipeline_.get_block_reader().read_blocks(object_id, blocks, BlockReader::ChecksumType::kCrc32c);
  }

  Task<Result<ExtentList>> read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                        size_t max_count) override {
    return index_reader_.read_extents(object_id, blocks, versions, max_count);
  }

  Task<Result<uint64_t>> read_digest(ObjectId object_id, BlockRange blocks) override {
    const Result<ExtentSummary> summary = co_await index_reader_.read_summary(object_id, blocks);
    if (!summary.ok()) co_return summary.status();
    co_return summary->digest;
  }

  Task<Result<uint64_t>> count_data_bytes(ObjectId object_id, BlockRange blocks) override {
    const Result<ExtentSummary> summary = co_await index_reader_.read_summary(object_id, blocks);
    if (!summary.ok()) co_return summary.status();
    co_return to_byte_count(summary->data_block_count);
  }

  Task<Result<uint64_t>> count_index_charge(ObjectId object_id, BlockRange blocks) override {
    const Result<ExtentSummary> summary = co_await index_reader_.read_summary(object_id, blocks);
    if (!summary.ok()) co_return summary.status();
    co_return summary->index_charge;
  }

  [[nodiscard]] ObjectSummary get_summary(ObjectId object_id) const override {
    const BlockIndex::Object& object = state_->index.get_object(object_id);
    const ExtentSummary& summary = object.leaves.get_summary();
    if (summary.empty()) return {};
    return {summary.digest, summary.version_bound, object.end_block, to_byte_count(summary.data_block_count)};
  }

  [[nodiscard]] Version get_watermark(ObjectId object_id) const override {
    return state_->index.get_object(object_id).watermark;
  }

  [[nodiscard]] std::vector<GrantId> list_grants() const override {
    std::vector<GrantId> grant_ids;
    const BlockIndex::ObjectMap& objects = state_->index.get_objects();
    for (auto object = objects.begin(); object != objects.end();
         object = objects.upper_bound({grant_ids.back(), VolumeId{UINT32_MAX}})) {
      grant_ids.push_back(object->first.grant_id);
    }
    return grant_ids;
  }

  [[nodiscard]] std::vector<VolumeId> list_volumes(GrantId grant_id) const override {
    std::vector<VolumeId> volume_ids;
    const BlockIndex::ObjectMap& objects = state_->index.get_objects();
    for (auto object = objects.lower_bound(ObjectId{grant_id});
         object != objects.end() && object->first.grant_id == grant_id; ++object) {
      volume_ids.push_back(object->first.volume_id);
    }
    return volume_ids;
  }

  [[nodiscard]] uint64_t get_capacity_bytes() const override { return to_byte_count(geometry_.capacity_blocks); }
  [[nodiscard]] uint64_t get_used_bytes() const override { return to_byte_count(state_->index.get_data_block_count()); }

  [[nodiscard]] GrantUsage get_usage(GrantId grant_id) const override { return state_->index.get_usage(grant_id); }
  [[nodiscard]] uint64_t get_index_charge(GrantId grant_id) const override {
    return state_->index.get_charge(grant_id);
  }

  Task<Status> commit_metadata_for(MetadataUse use, std::vector<MetadataChange> changes) override {
    return pipeline_.submit_change(MetadataRecord{std::move(changes), use});
  }

  Task<Status> confirm_commits() override {
    return pipeline_.submit_change(MetadataRecord{}, /*needs_confirmation=*/true);
  }

  [[nodiscard]] std::optional<std::string> get_metadata(std::string_view key) const override {
    const MetadataMap::EntryMap& entries = state_->metadata.get_entries();
    const auto entry = entries.find(key);
    return entry == entries.end() ? std::nullopt : std::optional(entry->second);
  }

  [[nodiscard]] std::vector<std::pair<std::string, std::string>> list_metadata(std::string_view prefix) const override {
    const MetadataMap::EntryMap& entries = state_->metadata.get_entries();
    const auto first = entries.lower_bound(prefix);
    return {first,
            std::find_if(first, entries.end(), [&](const auto& entry) { return !entry.first.starts_with(prefix); })};
  }

  [[nodiscard]] uint64_t get_metadata_capacity_bytes() const override { return geometry_.metadata_capacity_bytes; }
  [[nodiscard]] uint64_t get_metadata_space_bytes() const override {
    return compute_metadata_space(*state_, geometry_);
  }
  [[nodiscard]] uint64_t get_max_commit_bytes() const override { return pipeline_.get_max_record_bytes(); }
  [[nodiscard]] uint64_t get_metadata_used_bytes() const override { return state_->metadata.get_encoded_bytes(); }
  void reserve_metadata(const std::string& owner, uint64_t byte_count) override {
    state_->metadata.set_reservation(owner, byte_count);
  }
  [[nodiscard]] uint64_t get_metadata_reserved_bytes() const override { return state_->metadata.get_reserved_bytes(); }

 private:
  // Moves the data out of `write`. If it were inlined, its variables would enlarge the coroutine frame of its caller.
  [[gnu::noinline]] CompletionPtr start_write(BlockWrite& write) {
    Change change{.data = std::move(write.data),
                  .is_deferrable = write.is_deferrable,
                  .link_sources = std::move(write.link_sources)};
    auto& record = std::get<WriteRecord>(change.record);
    record.object_id = write.object_id;
    record.blocks = write.blocks;
    record.version = write.version;
    record.watermark = write.watermark;
    record.is_repair = write.is_repair;
    record.is_reversible = write.is_reversible && !write.is_repair;
    record.priority = write.priority;
    record.is_link = !change.link_sources.empty();
    record.checksums = std::move(write.checksums);
    record.checksums.resize(change.data.size() / kBlockBytes);
    for (size_t index = 0; uint32_t& checksum : record.checksums) {
      checksum = keyed_checksum_.compute_checksum(ByteSpan(change.data).subspan(to_byte_count(index++), kBlockBytes),
                                                  checksum);
    }
    return pipeline_.start_change(std::move(change), write.is_only_copy);
  }

  const Geometry geometry_;
  const ServerId server_id_;
  const bool is_newly_formatted_;
  const KeyedChecksum keyed_checksum_;
  const std::unique_ptr<StoreState> state_;
  ScrambledDevices devices_;
  CommitPipeline pipeline_;
  IndexReader index_reader_;
};

}  // namespace

Task<Result<std::optional<StoreLabel>>> read_label(Device& device) {
  uint32_t intact_copy_count = 0;
  const Result<std::optional<Superblock>> superblock = co_await read_superblock(device, &intact_copy_count);
  FEDPOOL_CO_RETURN_IF_ERROR(superblock.status());
  if (!*superblock) co_return std::nullopt;
  co_return StoreLabel{(*superblock)->server_id, (*superblock)->device_bytes, intact_copy_count < kSuperblockCount,
                       to_byte_count(compute_geometry((*superblock)->device_bytes).data.address)};
}

Task<Result<std::unique_ptr<Store>>> open_store(Runtime& runtime, Device& device, StoreOptions options) {
  Result<std::optional<Superblock>> existing = co_await read_superblock(device);
  FEDPOOL_CO_RETURN_IF_ERROR(existing.status());
  const uint64_t device_bytes = *existing ? (*existing)->device_bytes : device.get_size_bytes();
  if (device_bytes < device.get_size_bytes()) {
    log_warning(
        "the device has grown to {}, but the server keeps its size of {}; to use all, drain it and erase its data",
        format_size(device.get_size_bytes()), format_size(device_bytes));
  }

  Superblock superblock = existing->value_or(Superblock{.device_bytes = device_bytes});
  FEDPOOL_CO_RETURN_IF_ERROR(co_await check_log_device(options.log_device, superblock));
  Result<std::unique_ptr<StoreState>> state;
  if (existing->has_value()) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await scramble_pending_chunk(device, options.log_device, superblock));
    *existing = superblock;
    ScrambledDevices devices(device, options.log_device, superblock);
    state = co_await recover_state(runtime, devices.get_data_device(), devices.get_log_device(), superblock,
                                   options.memory_limit_bytes);
    FEDPOOL_CO_RETURN_IF_ERROR(state.status());
  } else {
    state = std::make_unique<StoreState>(compute_geometry(device_bytes), options.memory_limit_bytes);
    superblock.server_id = runtime.get_random().draw_id<ServerId>();
  }
  if (options.log_device != nullptr && superblock.log_block_count == 0) {
    superblock.log_block_count =
        std::min({options.log_device->get_size_bytes(), device_bytes, kMaxLogDeviceBytes}) / kBlockBytes -
        kLogLabelCount;
  }
  // The new key invalidates whatever the previous run wrote past the end of its journal.
  runtime.fill_secure_random(superblock.journal_key);
  if ((superblock.required_features & kKeyedChecksumsFeature) == 0) superblock.checksum_key = superblock.journal_key;
  if (!existing->has_value()) superblock.scrambling_key = superblock.journal_key;
  if (superblock.scrambling_key == SecretKey{}) start_scrambling(superblock);
  superblock.format_version = kFormatVersion;
  superblock.required_features = kSupportedFeatures;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_labels(device, options.log_device, superblock, *existing));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await scramble_plain_chunks(device, options.log_device, superblock));
  co_return std::make_unique<DeviceStore>(runtime, device, superblock, !existing->has_value(), *std::move(state),
                                          std::move(options));
}

}  // namespace fedpool::store
