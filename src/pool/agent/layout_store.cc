#include "pool/agent/layout_store.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/check.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "pool/roster.h"
#include "replication/stored_config.h"
#include "replication/volume_layout.h"
#include "runtime/condition.h"

namespace fedpool::pool {
namespace {

constexpr std::string_view kKeyPrefix = "pool/";
constexpr std::string_view kHeaderSuffix = "volume_header";  // Sorts after the keys of the volumes and credentials.
constexpr std::string_view kLegacyCatalogSuffix = "volume_catalog";
constexpr size_t kPoolIdDigitCount = 16;
constexpr Duration kFlushDelay = 500ms;
constexpr Duration kFlushRetryDelay = 30s;
constexpr size_t kMaxCommitBytes = 32 * kKiB;
constexpr size_t kMaxCopiedChangeCount = 512;
constexpr int kLastCommitRank = 3;

std::string make_key(PoolId pool_id, std::string_view suffix) {
  return fmt::format("{}{:016x}/{}", kKeyPrefix, to_number(pool_id), suffix);
}

std::string make_config_key(PoolId pool_id, uint32_t shard_index) {
  return make_key(pool_id, fmt::format("config/{}", shard_index));
}

std::string make_volume_key(PoolId pool_id, uint32_t volume_id) {
  return make_key(pool_id, fmt::format("volume/{}", volume_id));
}

std::string make_credential_key(PoolId pool_id, std::string_view identity) {
  return make_key(pool_id, fmt::format("credential/{}", identity));
}

// The catalog without its volumes and credentials. It has every stored volume below its next_volume_id.
std::string make_header_key(PoolId pool_id) { return make_key(pool_id, kHeaderSuffix); }

// A header declares the volumes deleted that are not stored, so it is written after them, and erased before them.
// Deletions precede the header too, which would otherwise revive their volumes. Within a rank, the keys decide.
int get_commit_rank(std::string_view key, bool has_value) {
  if (has_value) return 2;
  if (key.ends_with(kHeaderSuffix)) return 0;
  return key.ends_with(kLegacyCatalogSuffix) ? kLastCommitRank : 1;
}

PoolId parse_pool_id(const std::string& key) {
  uint64_t number = 0;
  return PoolId{absl::SimpleHexAtoi(key.substr(kKeyPrefix.size(), kPoolIdDigitCount), &number) ? number : 0};
}

// The size of all but the volumes and credentials is bounded by the number of grants.
store::MetadataUse get_metadata_use(const std::vector<store::MetadataChange>& changes) {
  const auto is_record = [](const auto& change) {
    return change.value && (absl::StrContains(change.key, "/volume/") || absl::StrContains(change.key, "/credential/"));
  };
  return std::ranges::any_of(changes, is_record) ? store::MetadataUse::kOverflow : store::MetadataUse::kEssential;
}

}  // namespace

void CatalogRecords::take_records(proto::PoolLayout& catalog) {
  for (proto::VolumeLayout& volume : *catalog.mutable_volumes()) {
    replication::compact_volume(volume);
    values_[make_volume_key(pool_id_, volume.volume_id())] = volume.SerializeAsString();
  }
  for (const proto::PoolCredential& credential : catalog.credentials())
    values_[make_credential_key(pool_id_, credential.identity())] = credential.SerializeAsString();
  catalog.clear_volumes();
  catalog.clear_credentials();
}

proto::VolumeLayout CatalogRecords::extract_volume(VolumeId volume_id) {
  const auto record = values_.extract(make_volume_key(pool_id_, to_number(volume_id)));
  proto::VolumeLayout volume;
  FEDPOOL_CHECK(record && volume.ParseFromString(*record.mapped()), "volume_id={} has no record", to_number(volume_id));
  return volume;
}

void CatalogRecords::erase_credential(std::string_view identity) {
  values_.erase(make_credential_key(pool_id_, identity));
}

std::optional<std::string> LayoutStore::load_value(const std::string& key) const {
  const auto pending = pending_changes_.find(key);
  return pending != pending_changes_.end() ? pending->second : metadata_.get_metadata(key);
}

template <typename Message>
Message LayoutStore::load_message(const std::string& key) const {
  const std::optional<std::string> value = load_value(key);
  Message message;
  if (value && !message.ParseFromString(*value)) message.Clear();
  if constexpr (std::is_same_v<Message, proto::ShardConfig>) replication::convert_stored_config(message);
  return message;
}

// Up to release 0.4.1, the header listed the identifiers of its volumes.
void LayoutStore::convert_legacy_catalog(PoolId pool_id) {
  const std::string key = make_key(pool_id, kLegacyCatalogSuffix);
  auto catalog = load_message<proto::PoolLayout>(key);
  for (proto::VolumeLayout& volume : *catalog.mutable_volumes())
    volume = load_volume(pool_id, VolumeId{volume.volume_id()});
  catalog.set_revocation_revision(catalog.revision());
  // A catalog without one of its volumes would declare that volume deleted.
  if (catalog.revision() > 0 && std::ranges::all_of(catalog.volumes(), &proto::VolumeLayout::segments_size))
    save_catalog(std::move(catalog));
  set_value(key, std::nullopt);
}

void LayoutStore::save_catalog(proto::PoolLayout catalog) {
  CatalogRecords records(PoolId{catalog.pool_id()});
  records.take_records(catalog);
  save_catalog(catalog, std::move(records));
}

void LayoutStore::save_catalog(const proto::PoolLayout& header, CatalogRecords records) {
  const PoolId pool_id{header.pool_id()};
  if (header.revision() < load_catalog_header(pool_id).revision()) return;
  reserve_catalog(pool_id, 0);
  name_indexes_.erase(pool_id);
  for (const std::string& prefix : {make_key(pool_id, "volume/"), make_credential_key(pool_id, "")}) {
    for (const std::string& key : list_keys(prefix)) {
      auto record = records.values_.extract(key);
      set_value(key, record ? std::move(record.mapped()) : std::nullopt);
    }
  }
  // The remaining records are new. The merge copies none of them, and leaves those with a pending deletion.
  pending_changes_.merge(records.values_);
  for (auto& [key, value] : records.values_) set_value(key, std::move(value));
  set_value(make_header_key(pool_id), header.SerializeAsString());
  start_flushes();
  request_flush();
}

void LayoutStore::save_catalog_changes(proto::PoolLayout changes, std::span<const uint32_t> deleted_ids) {
  const PoolId pool_id{changes.pool_id()};
  const auto name_index = name_indexes_.find(pool_id);
  for (const uint32_t volume_id : deleted_ids) {
    if (name_index != name_indexes_.end()) name_index->second.erase(load_volume(pool_id, VolumeId{volume_id}).name());
    set_value(make_volume_key(pool_id, volume_id), std::nullopt);
  }
  for (const proto::VolumeLayout& volume : changes.volumes()) {
    if (name_index != name_indexes_.end()) name_index->second[volume.name()] = VolumeId{volume.volume_id()};
  }
  CatalogRecords records(pool_id);
  records.take_records(changes);
  for (auto& [key, value] : records.values_) set_value(key, std::move(value));
  set_value(make_header_key(pool_id), changes.SerializeAsString());
  request_flush();
}

void LayoutStore::save_roster(PoolId pool_id, const proto::PoolRoster& roster) {
  if (roster.term() < load_roster(pool_id).term()) return;
  set_value(make_key(pool_id, "roster"), roster.SerializeAsString());
  roster_cache_.erase(pool_id);
}

void LayoutStore::save_roster_changes(PoolId pool_id, proto::PoolRoster changes, const proto::RosterBase& base) {
  const proto::PoolRoster stored = load_whole_roster(pool_id);
  if (stored.members_digest() != base.members_digest()) return;
  apply_roster_base(changes, base, stored);
  save_roster(pool_id, changes);
}

void LayoutStore::save_config(const proto::ShardConfig& config) {
  std::string key = make_config_key(PoolId{config.pool_id()}, config.shard_index());
  const auto stored = load_message<proto::ShardConfig>(key);
  if (config.number() <= stored.number()) return;
  set_value(std::move(key), config.SerializeAsString());
  // A member that has applied this config cannot resume under an earlier one.
  if (stored.number() > 0) request_flush();
}

void LayoutStore::erase_credential(PoolId pool_id, std::string_view identity) {
  set_value(make_credential_key(pool_id, identity), std::nullopt);
}

void LayoutStore::erase_config(PoolId pool_id, uint32_t shard_index) {
  set_value(make_config_key(pool_id, shard_index), std::nullopt);
}

void LayoutStore::reserve_catalog(PoolId pool_id, uint64_t byte_count) {
  metadata_.reserve_metadata(make_header_key(pool_id), byte_count);
}

void LayoutStore::erase_pool(PoolId pool_id) {
  reserve_catalog(pool_id, 0);
  for (const std::string& key : list_keys(make_key(pool_id, ""))) set_value(key, std::nullopt);
  roster_cache_.erase(pool_id);
  name_indexes_.erase(pool_id);
}

proto::PoolLayout LayoutStore::load_catalog_header(PoolId pool_id) const {
  return load_message<proto::PoolLayout>(make_header_key(pool_id));
}

proto::PoolLayout LayoutStore::load_catalog(PoolId pool_id, const proto::LayoutSelection& selection) const {
  proto::PoolLayout catalog = load_catalog_header(pool_id);
  auto& volumes = *catalog.mutable_volumes();
  if (selection.has_all_volumes() && !is_paged(selection)) {
    for (const std::string& key : list_keys(make_key(pool_id, "volume/"))) {
      auto volume = load_message<proto::VolumeLayout>(key);
      if (volume.segments().empty()) return {};
      if (volume.volume_id() < catalog.next_volume_id()) volumes.Add(std::move(volume));
    }
    std::sort(volumes.pointer_begin(), volumes.pointer_end(),
              [](const auto* first, const auto* second) { return first->volume_id() < second->volume_id(); });
  } else if (catalog.revision() > 0 && (selection.has_all_volumes() || !selection.volume_names().empty())) {
    const VolumeNameIndex* name_index = find_name_index(pool_id);
    if (name_index == nullptr) return {};
    add_indexed_volumes(catalog, *name_index, selection,
                        [&](VolumeId volume_id) { return load_volume(pool_id, volume_id); });
  }
  std::set<std::string> keys;
  if (selection.has_all_credentials()) keys = list_keys(make_credential_key(pool_id, ""));
  for (const std::string_view identity : select_identities(selection))
    keys.insert(make_credential_key(pool_id, identity));
  PageBudget budget(selection);
  for (auto key = keys.upper_bound(make_credential_key(pool_id, selection.after_name()));
       key != keys.end() && !budget.is_spent(); ++key) {
    auto credential = load_message<proto::PoolCredential>(*key);
    if (!credential.key().empty()) budget.add_record(*catalog.add_credentials() = std::move(credential));
  }
  return catalog;
}

const VolumeNameIndex* LayoutStore::find_name_index(PoolId pool_id) const {
  if (const auto cached = name_indexes_.find(pool_id); cached != name_indexes_.end()) return &cached->second;
  const uint32_t next_volume_id = load_catalog_header(pool_id).next_volume_id();
  VolumeNameIndex name_index;
  for (const std::string& key : list_keys(make_key(pool_id, "volume/"))) {
    const auto volume = load_message<proto::VolumeName>(key);
    if (volume.volume_id() == 0) return nullptr;
    if (volume.volume_id() < next_volume_id) name_index[volume.name()] = VolumeId{volume.volume_id()};
  }
  return &(name_indexes_[pool_id] = std::move(name_index));
}

proto::VolumeLayout LayoutStore::load_volume(PoolId pool_id, VolumeId volume_id) const {
  return load_message<proto::VolumeLayout>(make_volume_key(pool_id, to_number(volume_id)));
}

proto::PoolRoster LayoutStore::load_roster(PoolId pool_id) const {
  if (const auto cached = roster_cache_.find(pool_id); cached != roster_cache_.end()) return cached->second;
  proto::PoolRoster roster = load_whole_roster(pool_id);
  if (roster.members().empty()) return roster;
  roster.clear_members();
  return roster_cache_[pool_id] = roster;  // A copy, because a cleared message keeps its memory.
}

proto::PoolRoster LayoutStore::load_whole_roster(PoolId pool_id) const {
  auto roster = load_message<proto::PoolRoster>(make_key(pool_id, "roster"));
  roster.set_members_digest(compute_members_digest(roster));
  return roster;
}

proto::ShardConfig LayoutStore::load_config(PoolId pool_id, uint32_t shard_index) const {
  return load_message<proto::ShardConfig>(make_config_key(pool_id, shard_index));
}

proto::LayoutPart LayoutStore::load_part(PoolId pool_id, uint64_t known_revision, bool has_roster_members,
                                         const proto::LayoutSelection& selection) const {
  proto::LayoutPart part;
  proto::PoolLayout catalog = load_catalog_header(pool_id);
  if (catalog.revision() > known_revision) catalog = load_catalog(pool_id, selection);
  if (catalog.revision() > 0) *part.mutable_catalog() = std::move(catalog);
  *part.mutable_roster() = has_roster_members ? load_whole_roster(pool_id) : load_roster(pool_id);
  for (const std::string& key : list_keys(make_key(pool_id, "config/"))) {
    *part.add_configs() = load_message<proto::ShardConfig>(key);
  }
  return part;
}

std::set<PoolId> LayoutStore::list_pools() const {
  std::set<PoolId> pool_ids;
  for (const std::string& key : list_keys(std::string(kKeyPrefix))) pool_ids.insert(parse_pool_id(key));
  return pool_ids;
}

std::set<std::string> LayoutStore::list_keys(const std::string& prefix) const {
  std::set<std::string> keys;
  for (auto& [key, value] : metadata_.list_metadata(prefix)) keys.insert(std::move(key));
  for (auto change = pending_changes_.lower_bound(prefix);
       change != pending_changes_.end() && change->first.starts_with(prefix); ++change) {
    if (change->second) {
      keys.insert(change->first);
    } else {
      keys.erase(change->first);
    }
  }
  return keys;
}

void LayoutStore::set_value(std::string key, std::optional<std::string> value) {
  if (!pending_changes_.contains(key) && metadata_.get_metadata(key) == value) return;
  pending_changes_[std::move(key)] = std::move(value);
  start_flushes();
}

void LayoutStore::start_flushes() {
  if (!pending_changes_.empty() && flush_.is_empty()) flush_.spawn(run_flushes());
}

void LayoutStore::request_flush() {
  if (pending_changes_.empty() || FEDPOOL_PLANTED_BUG("pool.write_before_layout")) return;
  is_flush_requested_ = true;
  flush_requested_.notify_all();
}

Task<Status> LayoutStore::flush(PoolId pool_id) {
  if (pending_changes_.empty()) co_return absl::OkStatus();
  const uint64_t flush_number = started_flush_count_ + 1;
  request_flush();
  while (finished_flush_count_ < flush_number && !pending_changes_.empty()) co_await flush_finished_.wait();
  co_return flush_errors_.contains(pool_id) ? flush_errors_.at(pool_id) : absl::OkStatus();
}

Task<> LayoutStore::run_flushes() {
  while (!pending_changes_.empty()) {
    const Duration delay = flush_errors_.empty() ? kFlushDelay : kFlushRetryDelay;
    co_await flush_requested_.wait_for(is_flush_requested_ ? 0s : delay);
    is_flush_requested_ = false;
    ++started_flush_count_;
    std::map<PoolId, Status> errors;
    const Status status = co_await commit_pending_changes(std::string(kKeyPrefix));
    if (!status.ok()) errors = co_await commit_each_pool();
    if (flush_errors_.empty() && !errors.empty()) {
      log_warning("cannot store the layouts of this server's pools: {}", get_message(status));
    }
    flush_errors_ = std::move(errors);
    ++finished_flush_count_;
    flush_finished_.notify_all();
  }
}

// A layout that does not fit must not fail the writes of other pools. Returns the errors.
Task<std::map<PoolId, Status>> LayoutStore::commit_each_pool() {
  std::map<PoolId, Status> errors;
  for (const auto& [key, value] : pending_changes_) errors.try_emplace(parse_pool_id(key));
  for (auto& [pool_id, status] : errors) status = co_await commit_pending_changes(make_key(pool_id, ""));
  std::erase_if(errors, [](const auto& entry) { return entry.second.ok(); });
  co_return errors;
}

Task<Status> LayoutStore::commit_pending_changes(std::string prefix) {
  // No step copies a whole catalog. The last one takes all that remains, so later changes cannot starve a header.
  for (size_t count = pending_changes_.size(); count > kMaxCopiedChangeCount; count -= kMaxCopiedChangeCount)
    FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_first_changes(prefix, kMaxCopiedChangeCount));
  co_return co_await commit_first_changes(std::move(prefix), SIZE_MAX);
}

Task<Status> LayoutStore::commit_first_changes(std::string prefix, size_t max_count) {
  std::vector<store::MetadataChange> changes;
  for (int rank = 0; rank <= kLastCommitRank; ++rank) {
    for (const auto& [key, value] : pending_changes_) {
      if (changes.size() == max_count) break;
      if (get_commit_rank(key, value.has_value()) == rank && key.starts_with(prefix)) changes.push_back({key, value});
    }
  }
  for (auto next = changes.begin(); next != changes.end();) {
    std::vector<store::MetadataChange> batch;
    for (size_t byte_count = 0; next != changes.end() && byte_count < kMaxCommitBytes; ++next) {
      byte_count += next->key.size() + (next->value ? next->value->size() : 0);
      batch.push_back(std::move(*next));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata_for(get_metadata_use(batch), batch));
    for (const store::MetadataChange& change : batch) {
      if (pending_changes_.at(change.key) == change.value) pending_changes_.erase(change.key);
    }
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::pool
