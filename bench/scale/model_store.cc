#include <xxhash.h>

#include <mutex>

#include "base/check.h"
#include "base/shared_registry.h"
#include "model_server.h"
#include "runtime/condition.h"
#include "store/format/geometry.h"

namespace fedpool::scale {
namespace {

using namespace store;

constexpr size_t kMinSharedValueBytes = 512;

// The servers of a pool store the same rosters, volumes and snapshots. One copy serves them all.
std::shared_ptr<const std::string> share_value(std::string value) {
  struct SharedValue {
    std::once_flag is_set;
    std::string value;
  };
  static const SharedRegistry<std::pair<uint64_t, uint64_t>, SharedValue> registry;
  if (value.size() < kMinSharedValueBytes) return std::make_shared<const std::string>(std::move(value));
  const XXH128_hash_t hash = XXH3_128bits(value.data(), value.size());
  const std::shared_ptr<SharedValue> shared = registry.acquire_value({hash.low64, hash.high64});
  std::call_once(shared->is_set, [&] { shared->value = std::move(value); });
  return {shared, &shared->value};
}

// Has the metadata map of a store. A commit is durable at once, and returns after one device write.
class ModelStore final : public Store {
 public:
  explicit ModelStore(ModelServer& server)
      : server_(server), disk_(server.disk), is_newly_formatted_(disk_.server_id == ServerId{}) {
    if (is_newly_formatted_) disk_.server_id = server.get_random().draw_id<ServerId>();
  }

  [[nodiscard]] uint64_t get_recovered_position() const override { return 0; }
  void mirror_position(uint64_t* /*mirror*/) override {}
  void mirror_finished_position(uint64_t* /*mirror*/) override {}
  Task<Result<uint64_t>> count_index_charge(ObjectId /*object_id*/, BlockRange /*blocks*/) override { co_return 0; }
  [[nodiscard]] uint64_t get_index_charge(GrantId /*grant_id*/) const override { return 0; }

  Task<Status> commit_metadata_for(store::MetadataUse /*use*/, std::vector<MetadataChange> changes) override {
    uint64_t written_bytes = 0;
    for (MetadataChange& change : changes) {
      if (const auto entry = disk_.metadata.extract(change.key)) {
        disk_.metadata_bytes -= entry.key().size() + entry.mapped()->size();
      }
      if (!change.value) continue;
      written_bytes += change.key.size() + change.value->size();
      disk_.metadata.emplace(std::move(change.key), share_value(*std::move(change.value)));
    }
    disk_.metadata_bytes += written_bytes;
    FEDPOOL_CHECK(disk_.metadata_bytes <= get_metadata_capacity_bytes(), "the metadata of {} is full",
                  server_.get_name());
    const DeviceProfile& profile = server_.generation.profile;
    idle_time_ = std::max(idle_time_, server_.get_time()) + profile.get_service_time(written_bytes);
    co_await sleep_until(server_, idle_time_ + profile.latency);
    co_return absl::OkStatus();
  }

  [[nodiscard]] std::optional<std::string> get_metadata(std::string_view key) const override {
    const auto entry = disk_.metadata.find(key);
    return entry == disk_.metadata.end() ? std::nullopt : std::optional(*entry->second);
  }

  [[nodiscard]] std::vector<std::pair<std::string, std::string>> list_metadata(std::string_view prefix) const override {
    std::vector<std::pair<std::string, std::string>> entries;
    for (auto entry = disk_.metadata.lower_bound(prefix);
         entry != disk_.metadata.end() && entry->first.starts_with(prefix); ++entry) {
      entries.emplace_back(entry->first, *entry->second);
    }
    return entries;
  }

  [[nodiscard]] uint64_t get_metadata_capacity_bytes() const override {
    return compute_geometry(get_capacity_bytes()).metadata_capacity_bytes;
  }
  [[nodiscard]] uint64_t get_metadata_used_bytes() const override { return disk_.metadata_bytes; }
  [[nodiscard]] ServerId get_server_id() const override { return disk_.server_id; }
  [[nodiscard]] bool is_newly_formatted() const override { return is_newly_formatted_; }
  [[nodiscard]] uint64_t get_capacity_bytes() const override { return server_.generation.capacity_bytes; }
  [[nodiscard]] uint64_t get_used_bytes() const override { return 0; }

  // Only the production replica host calls the remaining methods.
  [[nodiscard]] store::GrantUsage get_usage(GrantId) const override { std::abort(); }
  Task<Status> write_blocks(BlockWrite) override { std::abort(); }
  void expedite_writes() override { std::abort(); }
  Task<Result<BlockData>> read_blocks(ObjectId, BlockRange) override { std::abort(); }
  Task<Result<ExtentList>> read_extents(ObjectId, BlockRange, VersionRange, size_t) override { std::abort(); }
  Task<Result<uint64_t>> read_digest(ObjectId, BlockRange) override { std::abort(); }
  Task<Result<uint64_t>> count_data_bytes(ObjectId, BlockRange) override { std::abort(); }
  [[nodiscard]] store::ObjectSummary get_summary(ObjectId) const override { std::abort(); }
  [[nodiscard]] Version get_watermark(ObjectId) const override { std::abort(); }
  [[nodiscard]] std::vector<VersionedRange> list_reversible_writes(ObjectId) const override { std::abort(); }
  Task<Result<ExtentList>> read_prior_extents(ObjectId, BlockRange, store::WriteFilter) override { std::abort(); }
  Task<Result<BlockData>> read_prior_blocks(ObjectId, BlockRange, store::WriteFilter) override { std::abort(); }
  Task<Result<Extent>> read_first_prior_extent(ObjectId, BlockRange, store::WriteFilter) override { std::abort(); }
  bool release_versions(ObjectId, VersionRange) override { std::abort(); }
  Task<Status> discard_blocks(ObjectId, Version) override { std::abort(); }
  [[nodiscard]] std::vector<GrantId> list_grants() const override { std::abort(); }
  [[nodiscard]] std::vector<VolumeId> list_volumes(GrantId) const override { std::abort(); }

 private:
  ModelServer& server_;
  ModelDisk& disk_;
  bool is_newly_formatted_;
  TimePoint idle_time_;
};

}  // namespace

std::unique_ptr<Store> make_model_store(ModelServer& server) { return std::make_unique<ModelStore>(server); }

}  // namespace fedpool::scale
