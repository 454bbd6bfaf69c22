#include "pool/agent/layout_store.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "pool/roster.h"
#include "replication/stored_config.h"
#include "replication/volume_layout.h"
#include "runtime/condition.h"

namespace fedpool::pool {
namespace {

constexpr std::string_view kKeyPrefix = "pool/";
constexpr size_t kPoolIdDigitCount = 16;
constexpr Duration kFlushDelay = 500ms;
constexpr Duration kFlushRetryDelay = 30s;
constexpr size_t kMaxCommitBytes = 32 * kKiB;

std::string make_key(PoolId pool_id, std::string_view suffix) {
  return fmt::format("{}{:016x}/{}", kKeyPrefix, to_number(pool_id), suffix);
}

std::string make_config_key(PoolId pool_id, uint32_t shard_index) {
  return make_key(pool_id, fmt::format("config/{}", shard_index));
}

std::string make_volume_key(PoolId pool_id, uint32_t volume_id) {
  return make_key(pool_id, fmt::format("volume/{}", volume_id));
}

// Changes are committed in key order, and this key sorts after those of the volumes that it lists.
std::string make_catalog_key(PoolId pool_id) { return make_key(pool_id, "volume_catalog"); }

PoolId parse_pool_id(const std::string& key) {
  uint64_t number = 0;
  return PoolId{absl::SimpleHexAtoi(key.substr(kKeyPrefix.size(), kPoolIdDigitCount), &number) ? number : 0};
}

// The size of all but the volumes is bounded by the number of grants.
store::MetadataUse get_metadata_use(const std::vector<store::MetadataChange>& changes) {
  const auto is_volume = [](const auto& change) { return change.value && absl::StrContains(change.key, "/volume/"); };
  return std::ranges::any_of(changes, is_volume) ? store::MetadataUse::kOverflow : store::MetadataUse::kEssential;
}

}  // namespace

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

void LayoutStore::save_catalog(proto::PoolLayout catalog) {
  const PoolId pool_id{catalog.pool_id()};
  if (catalog.revision() < load_catalog_index(pool_id).revision()) return;
  reserve_catalog(pool_id, 0);
  std::set<std::string> deleted_keys = list_keys(make_key(pool_id, "volume/"));
  for (proto::VolumeLayout& volume : *catalog.mutable_volumes()) {
    const uint32_t volume_id = volume.volume_id();
    deleted_keys.erase(make_volume_key(pool_id, volume_id));
    save_volume(pool_id, volume);
    volume.Clear();
    volume.set_volume_id(volume_id);
  }
  for (const std::string& key : deleted_keys) set_value(key, std::nullopt);
  set_value(make_catalog_key(pool_id), catalog.SerializeAsString());
  request_flush();
}

proto::PoolLayout LayoutStore::save_catalog_changes(proto::PoolLayout changes, const std::set<uint32_t>& deleted_ids) {
  const PoolId pool_id{changes.pool_id()};
  proto::PoolLayout index = load_catalog_index(pool_id);
  auto& entries = *index.mutable_volumes();
  for (const proto::VolumeLayout& volume : changes.volumes()) {
    save_volume(pool_id, volume);
    if (volume.volume_id() >= index.next_volume_id()) entries.Add()->set_volume_id(volume.volume_id());
  }
  for (const uint32_t volume_id : deleted_ids) set_value(make_volume_key(pool_id, volume_id), std::nullopt);
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](const auto& entry) { return deleted_ids.contains(entry.volume_id()); }),
                entries.end());
  changes.mutable_volumes()->Swap(&entries);
  set_value(make_catalog_key(pool_id), changes.SerializeAsString());
  request_flush();
  return changes;
}

void LayoutStore::save_volume(PoolId pool_id, proto::VolumeLayout volume) {
  replication::compact_volume(volume);
  set_value(make_volume_key(pool_id, volume.volume_id()), volume.SerializeAsString());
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

void LayoutStore::erase_config(PoolId pool_id, uint32_t shard_index) {
  set_value(make_config_key(pool_id, shard_index), std::nullopt);
}

void LayoutStore::reserve_catalog(PoolId pool_id, uint64_t byte_count) {
  metadata_.reserve_metadata(make_catalog_key(pool_id), byte_count);
}

void LayoutStore::erase_pool(PoolId pool_id) {
  reserve_catalog(pool_id, 0);
  for (const std::string& key : list_keys(make_key(pool_id, ""))) set_value(key, std::nullopt);
  roster_cache_.erase(pool_id);
}

proto::PoolLayout LayoutStore::load_catalog_index(PoolId pool_id) const {
  return load_message<proto::PoolLayout>(make_catalog_key(pool_id));
}

proto::PoolLayout LayoutStore::load_catalog(PoolId pool_id) const {
  proto::PoolLayout catalog = load_catalog_index(pool_id);
  for (proto::VolumeLayout& volume : *catalog.mutable_volumes()) {
    volume = load_message<proto::VolumeLayout>(make_volume_key(pool_id, volume.volume_id()));
    // A catalog without one of its volumes would declare that volume deleted.
    if (volume.segments().empty()) return {};
  }
  return catalog;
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

proto::LayoutPart LayoutStore::load_part(PoolId pool_id, uint64_t known_revision, bool has_roster_members) const {
  proto::LayoutPart part;
  proto::PoolLayout catalog = load_catalog_index(pool_id);
  catalog.clear_volumes();
  if (catalog.revision() > known_revision) catalog = load_catalog(pool_id);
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
  if (flush_.is_empty()) flush_.spawn(run_flushes());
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
    // The stored catalog may list a volume that is to be deleted, so only a full store deletes first.
    const Status status = co_await commit_pending_changes(std::string(kKeyPrefix), /*deletes_first=*/false);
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
  for (auto& [pool_id, status] : errors)
    status = co_await commit_pending_changes(make_key(pool_id, ""), /*deletes_first=*/true);
  std::erase_if(errors, [](const auto& entry) { return entry.second.ok(); });
  co_return errors;
}

Task<Status> LayoutStore::commit_pending_changes(std::string prefix, bool deletes_first) {
  std::vector<store::MetadataChange> changes;
  changes.reserve(pending_changes_.size());
  for (const bool has_value : {!deletes_first, deletes_first}) {
    for (const auto& [key, value] : pending_changes_) {
      if (value.has_value() == has_value && key.starts_with(prefix)) changes.push_back({key, value});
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
