#include "pool/state/replicated_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "market/demand.h"
#include "pool/state/slo_history.h"
#include "pool/state/usage.h"
#include "pool/state/volume_allocation.h"
#include "replication/stored_config.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

constexpr size_t kMaxCatalogChangeCount = 4096;

// A volume's key in the metadata map, and the overhead of that entry.
constexpr uint64_t kCatalogEntryBytes = 56;

// Returns the first of the sorted `volumes` whose identifier is at least `volume_id`.
auto find_volume_position(auto& volumes, uint32_t volume_id) {
  return std::partition_point(volumes.begin(), volumes.end(),
                              [&](const proto::VolumeLayout& volume) { return volume.volume_id() < volume_id; });
}

// Returns the first of the sorted `credentials` whose identity is at least `identity`.
auto find_credential_position(auto& credentials, std::string_view identity) {
  return std::partition_point(credentials.begin(), credentials.end(), [&](const proto::PoolCredential& credential) {
    return credential.identity() < identity;
  });
}

void convert_stored_shard(proto::ShardRecord& shard) {
  if (shard.has_config()) replication::convert_stored_config(*shard.mutable_config());
}

void add_counters(proto::PoolCounters& total, const proto::PoolCounters& added) {
  total.set_started_move_count(total.started_move_count() + added.started_move_count());
  total.set_completed_move_count(total.completed_move_count() + added.completed_move_count());
  total.set_cancelled_move_count(total.cancelled_move_count() + added.cancelled_move_count());
  total.set_moved_bytes(total.moved_bytes() + added.moved_bytes());
  total.set_rejected_award_count(total.rejected_award_count() + added.rejected_award_count());
  total.set_unused_grant_count(total.unused_grant_count() + added.unused_grant_count());
  total.set_max_repair_grant_ms(std::max(total.max_repair_grant_ms(), added.max_repair_grant_ms()));
}

}  // namespace

ReplicatedState::ReplicatedState(proto::PoolSnapshot snapshot)
    : snapshot_(std::move(snapshot)),
      allocated_bytes_(snapshot_.shards_size()),
      object_counts_(snapshot_.shards_size()),
      preserved_volume_bytes_(snapshot_.shards_size()),
      catalog_change_base_(snapshot_.catalog_revision()) {
  for (proto::VolumeLayout& volume : *snapshot_.mutable_volumes()) {
    replication::compact_volume(volume);
    index_volume(volume, 1);
  }
  for (proto::ShardRecord& shard : *snapshot_.mutable_shards()) {
    convert_stored_shard(shard);
    record_bytes_ += shard.ByteSizeLong();
  }
  for (const proto::PoolCredential& credential : snapshot_.credentials()) count_credential(credential, 1);
  if (snapshot_.has_header()) extract_header_credentials();
}

Status ReplicatedState::apply_command(const proto::PoolCommand& command) {
  if (command.base_revision() != snapshot_.revision()) {
    return absl::AbortedError(fmt::format("the command has base_revision={}, but the pool has revision={}",
                                          command.base_revision(), snapshot_.revision()));
  }
  snapshot_.set_revision(snapshot_.revision() + command.skipped_revision_count() + 1);
  const bool has_volume_change = !command.volumes().empty() || !command.deleted_volume_ids().empty();
  if (has_volume_change || command.has_header()) {
    snapshot_.set_catalog_revision(snapshot_.revision());
    snapshot_.set_layout_revision(snapshot_.revision());
  }
  if (command.has_header()) {
    *snapshot_.mutable_header() = command.header();
    extract_header_credentials();
    apply_credentials(command);
  }
  if (command.has_plan()) {
    *snapshot_.mutable_plan() = command.plan();
    for (int index = snapshot_.shards_size(); index < command.plan().capacity_bytes_size(); ++index) {
      snapshot_.add_shards()->set_shard_index(index);
      record_bytes_ += snapshot_.shards(index).ByteSizeLong();
    }
    allocated_bytes_.resize(snapshot_.shards_size());
    object_counts_.resize(snapshot_.shards_size());
    preserved_volume_bytes_.resize(snapshot_.shards_size());
  }
  for (const proto::ShardRecord& shard : command.shards()) apply_shard(shard);
  if (has_volume_change) apply_volumes(command);
  // The members may have applied the lost commits.
  if (command.skipped_revision_count() > 0) catalog_change_base_ = snapshot_.revision();
  for (const proto::GatewaySession& session : command.gateway_sessions()) {
    auto& sessions = *snapshot_.mutable_gateway_sessions();
    const auto stored = std::ranges::find(sessions, session.session_id(), &proto::GatewaySession::session_id);
    if (stored != sessions.end()) sessions.erase(stored);
    if (!session.connection_counts().empty()) *sessions.Add() = session;
  }
  apply_usage(snapshot_, command);
  append_events(command);
  if (command.has_slo()) append_slo_history(*snapshot_.mutable_slo(), command.slo());
  add_counters(*snapshot_.mutable_counters(), command.counters());
  return absl::OkStatus();
}

void ReplicatedState::apply_shard(const proto::ShardRecord& shard) {
  proto::ShardRecord& stored = snapshot_.mutable_shards()->at(static_cast<int>(shard.shard_index()));
  const bool is_config_changed = stored.config().number() != shard.config().number();
  record_bytes_ -= stored.ByteSizeLong();
  convert_stored_shard(stored = shard);
  if (is_config_changed) {
    stored.set_config_revision(snapshot_.revision());
    snapshot_.set_layout_revision(snapshot_.revision());
  }
  record_bytes_ += stored.ByteSizeLong();
}

void ReplicatedState::apply_volumes(const proto::PoolCommand& command) {
  auto& volumes = *snapshot_.mutable_volumes();
  for (const uint32_t volume_id : command.deleted_volume_ids()) {
    const auto stored = find_volume_position(volumes, volume_id);
    if (stored == volumes.end() || stored->volume_id() != volume_id) continue;
    index_volume(*stored, -1);
    volumes.erase(stored);
    record_catalog_change(VolumeId{volume_id});
  }
  for (const proto::VolumeLayout& volume : command.volumes()) {
    const auto position = find_volume_position(volumes, volume.volume_id());
    proto::VolumeLayout& stored = position != volumes.end() ? *position : *volumes.Add();
    FEDPOOL_CHECK(stored.volume_id() == 0 || stored.volume_id() == volume.volume_id(),
                  "the new volume_id={} is below volume_id={}", volume.volume_id(), stored.volume_id());
    index_volume(stored, -1);
    replication::compact_volume(stored = volume);
    index_volume(stored, 1);
    record_catalog_change(VolumeId{volume.volume_id()});
  }
}

void ReplicatedState::extract_header_credentials() {
  proto::PoolHeader& header = *snapshot_.mutable_header();
  if (header.omits_credentials()) return;
  auto& credentials = *snapshot_.mutable_credentials();
  for (const proto::PoolCredential& credential : credentials) count_credential(credential, -1);
  credentials.Swap(header.mutable_credentials());
  header.clear_credentials();
  header.set_omits_credentials(true);
  std::sort(credentials.pointer_begin(), credentials.pointer_end(),
            [](const auto* first, const auto* second) { return first->identity() < second->identity(); });
  for (const proto::PoolCredential& credential : credentials) count_credential(credential, 1);
  snapshot_.set_revocation_revision(snapshot_.catalog_revision());  // The list may omit an earlier credential.
  catalog_change_base_ = std::max(catalog_change_base_, snapshot_.revision());
}

void ReplicatedState::apply_credentials(const proto::PoolCommand& command) {
  auto& credentials = *snapshot_.mutable_credentials();
  for (const std::string& identity : command.revoked_identities()) {
    FEDPOOL_CHECK(find_credential(identity) != nullptr, "the revoked identity={} has no credential", identity);
    const auto stored = find_credential_position(credentials, identity);
    count_credential(*stored, -1);
    credentials.erase(stored);
    snapshot_.set_revocation_revision(snapshot_.revision());
    record_catalog_change(identity);
  }
  for (const proto::PoolCredential& credential : command.credentials()) {
    FEDPOOL_CHECK(find_credential(credential.identity()) == nullptr, "identity={} has a credential",
                  credential.identity());
    const auto index = find_credential_position(credentials, credential.identity()) - credentials.begin();
    *credentials.Add() = credential;
    std::rotate(credentials.pointer_begin() + index, credentials.pointer_end() - 1, credentials.pointer_end());
    count_credential(credential, 1);
    record_catalog_change(credential.identity());
  }
}

const proto::PoolCredential* ReplicatedState::find_credential(std::string_view identity) const {
  const auto credential = find_credential_position(snapshot_.credentials(), identity);
  return credential != snapshot_.credentials().end() && credential->identity() == identity ? &*credential : nullptr;
}

void ReplicatedState::record_catalog_change(CatalogKey key) {
  catalog_changes_.emplace_back(snapshot_.revision(), std::move(key));
  if (catalog_changes_.size() <= kMaxCatalogChangeCount) return;
  catalog_change_base_ = std::max(catalog_change_base_, catalog_changes_.front().first);
  catalog_changes_.pop_front();
}

std::optional<std::set<CatalogKey>> ReplicatedState::list_catalog_changes(uint64_t catalog_revision) const {
  if (catalog_revision == 0 || catalog_revision < catalog_change_base_) return std::nullopt;
  std::set<CatalogKey> keys;
  for (auto change = catalog_changes_.rbegin(); change != catalog_changes_.rend() && change->first > catalog_revision;
       ++change) {
    keys.insert(change->second);
  }
  return keys;
}

void ReplicatedState::append_events(const proto::PoolCommand& command) {
  auto& events = *snapshot_.mutable_events();
  for (proto::PoolEvent event : command.events()) {
    event.set_sequence(events.empty() ? 1 : events.rbegin()->sequence() + 1);
    events.Add(std::move(event));
  }
  if (events.size() > kMaxEventCount) events.DeleteSubrange(0, events.size() - kMaxEventCount);
}

void ReplicatedState::index_volume(const proto::VolumeLayout& volume, int sign) {
  if (volume.volume_id() == 0) return;
  if (sign > 0) {
    name_index_[volume.name()] = VolumeId{volume.volume_id()};
  } else {
    name_index_.erase(volume.name());
  }
  const uint64_t encoded_bytes = volume.ByteSizeLong();
  record_bytes_ += sign * encoded_bytes;
  catalog_bytes_ += sign * (kCatalogEntryBytes + encoded_bytes);
  std::vector<uint64_t> volume_bytes(allocated_bytes_.size());
  add_allocated_bytes(volume, volume_bytes);
  const bool is_preserved = replication::has_unexpired_snapshot(volume);
  for (size_t index = 0; index < volume_bytes.size(); ++index) {
    if (is_preserved) preserved_volume_bytes_[index] += sign * volume_bytes[index];
    allocated_bytes_[index] += sign * volume_bytes[index];
    object_counts_[index] += volume_bytes[index] > 0 ? sign : 0;
  }
}

void ReplicatedState::count_credential(const proto::PoolCredential& credential, int sign) {
  const uint64_t encoded_bytes = credential.ByteSizeLong();
  record_bytes_ += sign * encoded_bytes;
  // The key of its entry repeats the identity.
  catalog_bytes_ += sign * (kCatalogEntryBytes + credential.identity().size() + encoded_bytes);
}

uint64_t ReplicatedState::get_min_grant_bytes(uint32_t shard_index) const {
  return std::max(allocated_bytes_[shard_index], compute_object_capacity(object_counts_[shard_index]));
}

const proto::VolumeLayout* ReplicatedState::find_volume(VolumeId volume_id) const {
  const auto volume = find_volume_position(snapshot_.volumes(), to_number(volume_id));
  return volume != snapshot_.volumes().end() && volume->volume_id() == to_number(volume_id) ? &*volume : nullptr;
}

const proto::VolumeLayout* ReplicatedState::find_volume(std::string_view name) const {
  const auto entry = name_index_.find(std::string(name));
  return entry == name_index_.end() ? nullptr : find_volume(entry->second);
}

uint64_t ReplicatedState::get_volume_bytes() const {
  return std::reduce(allocated_bytes_.begin(), allocated_bytes_.end());
}

proto::Grant ReplicatedState::make_required_grant(uint32_t shard_index) const {
  return make_grant(shard_index, get_plan().traffic_fractions(shard_index));
}

proto::Grant ReplicatedState::make_grant(uint32_t shard_index, double traffic_fraction) const {
  const uint64_t capacity_bytes =
      std::max(get_plan().capacity_bytes(shard_index), compute_object_capacity(object_counts_[shard_index]));
  const uint64_t snapshot_bytes = get_shards()[static_cast<int>(shard_index)].snapshot_bytes();
  proto::Grant grant = market::make_replica_grant(get_pool_id(), shard_index, get_target(),
                                                  capacity_bytes + snapshot_bytes, traffic_fraction);
  grant.set_snapshot_bytes(snapshot_bytes);
  return grant;
}

proto::PoolLayout ReplicatedState::make_catalog(const proto::LayoutSelection& selection) const {
  proto::PoolLayout catalog;
  catalog.set_pool_id(get_header().pool_id());
  catalog.set_name(get_header().name());
  catalog.set_revision(snapshot_.catalog_revision());
  *catalog.mutable_target() = get_target();
  if (get_header().has_previous_target()) *catalog.mutable_previous_target() = get_header().previous_target();
  if (get_header().has_registered_position())
    *catalog.mutable_registered_position() = get_header().registered_position();
  if (selection.has_all_volumes() && !is_paged(selection)) {
    *catalog.mutable_volumes() = snapshot_.volumes();
  } else {
    add_indexed_volumes(catalog, name_index_, selection,
                        [this](VolumeId volume_id) -> const auto& { return *find_volume(volume_id); });
  }
  catalog.set_shard_count(snapshot_.shards_size());
  catalog.set_next_volume_id(get_header().next_volume_id());
  catalog.set_revocation_revision(snapshot_.revocation_revision());
  if (selection.has_all_credentials()) {
    const auto& credentials = snapshot_.credentials();
    auto next = std::ranges::upper_bound(credentials, selection.after_name(), {}, &proto::PoolCredential::identity);
    for (PageBudget budget(selection); next != credentials.end() && !budget.is_spent(); ++next)
      budget.add_record(*catalog.add_credentials() = *next);
  }
  for (const std::string_view identity : select_identities(selection)) {
    if (const proto::PoolCredential* credential = find_credential(identity)) *catalog.add_credentials() = *credential;
  }
  return catalog;
}

proto::PoolLayout ReplicatedState::make_layout(const proto::LayoutSelection& selection) const {
  proto::PoolLayout layout = make_catalog(selection);
  layout.set_revision(snapshot_.layout_revision());
  if (selection.omits_shards()) return layout;
  layout.set_shard_revision(layout.revision());
  for (const proto::ShardRecord& shard : snapshot_.shards()) {
    if (shard.has_config() && !is_config_known(shard.config(), snapshot_, selection))
      *layout.add_shards() = shard.config();
  }
  return layout;
}

proto::PoolEvent& add_event(proto::PoolCommand& command, std::string kind, std::string message) {
  proto::PoolEvent& event = *command.add_events();
  event.set_kind(std::move(kind));
  event.set_message(std::move(message));
  return event;
}

}  // namespace fedpool::pool
