#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/task_scope.h"
#include "pool/member.pb.h"
#include "pool/state/layout_selection.h"
#include "runtime/condition.h"
#include "store/metadata_store.h"

namespace fedpool::pool {

// Volumes and credentials, encoded for the metadata map.
class CatalogRecords {
 public:
  explicit CatalogRecords(PoolId pool_id) : pool_id_(pool_id) {}

  // Adds or replaces the records of `catalog`, and clears them there.
  void take_records(proto::PoolLayout& catalog);
  // Requires that volume.
  proto::VolumeLayout extract_volume(VolumeId volume_id);
  void erase_credential(std::string_view identity);

 private:
  friend class LayoutStore;

  PoolId pool_id_;
  std::map<std::string, std::optional<std::string>> values_;  // By key.
};

// The layout parts of one member. Reads see a change at once; a roster or config becomes durable within about a second,
// so that a burst of changes costs one device write. A convergence is not delayed. A crash leaves an older but
// consistent part.
class LayoutStore {
 public:
  LayoutStore(Scheduler& scheduler, store::MetadataStore& metadata) : scheduler_(scheduler), metadata_(metadata) {}

  // Call before any other method for a pool that an earlier release may have stored.
  void convert_legacy_catalog(PoolId pool_id);
  // Each ignores a value that is older than the stored one.
  void save_catalog(proto::PoolLayout catalog);
  void save_catalog(const proto::PoolLayout& header, CatalogRecords records);
  void save_roster(PoolId pool_id, const proto::PoolRoster& roster);
  void save_config(const proto::ShardConfig& config);
  // `changes` has only the volumes and credentials that differ from the stored ones. The time does not depend on the
  // others.
  void save_catalog_changes(proto::PoolLayout changes, std::span<const uint32_t> deleted_ids);
  // `changes` has only the members that differ from `base`. Does nothing unless the stored roster is that base.
  void save_roster_changes(PoolId pool_id, proto::PoolRoster changes, const proto::RosterBase& base);
  // Call before save_catalog_changes(), and without a suspension point in between.
  void erase_credential(PoolId pool_id, std::string_view identity);
  void erase_config(PoolId pool_id, uint32_t shard_index);
  void erase_pool(PoolId pool_id);
  // Keeps space for the pool's first catalog, until save_catalog() or erase_pool().
  void reserve_catalog(PoolId pool_id, uint64_t byte_count);
  // Makes the changes so far durable without the delay. Fails only if those of `pool_id` do.
  Task<Status> flush(PoolId pool_id);

  // These return an empty message if none is stored.
  [[nodiscard]] proto::PoolLayout load_catalog(PoolId pool_id,
                                               const proto::LayoutSelection& selection = get_full_selection()) const;
  [[nodiscard]] proto::VolumeLayout load_volume(PoolId pool_id, VolumeId volume_id) const;
  // Omits the members.
  [[nodiscard]] proto::PoolRoster load_roster(PoolId pool_id) const;
  [[nodiscard]] proto::ShardConfig load_config(PoolId pool_id, uint32_t shard_index) const;
  // Has neither volumes nor credentials.
  [[nodiscard]] proto::PoolLayout load_catalog_header(PoolId pool_id) const;
  // The catalog has no records unless its revision is above `known_revision`.
  [[nodiscard]] proto::LayoutPart load_part(PoolId pool_id, uint64_t known_revision = 0, bool has_roster_members = true,
                                            const proto::LayoutSelection& selection = get_full_selection()) const;
  [[nodiscard]] std::set<PoolId> list_pools() const;
  // Returns by how much the catalogs may grow.
  [[nodiscard]] uint64_t get_free_bytes() const {
    return metadata_.get_metadata_free_bytes(store::MetadataUse::kGrowth);
  }

 private:
  [[nodiscard]] std::optional<std::string> load_value(const std::string& key) const;
  template <typename Message>
  [[nodiscard]] Message load_message(const std::string& key) const;
  [[nodiscard]] std::set<std::string> list_keys(const std::string& prefix) const;
  [[nodiscard]] proto::PoolRoster load_whole_roster(PoolId pool_id) const;
  // Returns nullptr if a volume is malformed.
  [[nodiscard]] const VolumeNameIndex* find_name_index(PoolId pool_id) const;
  void set_value(std::string key, std::optional<std::string> value);
  void start_flushes();
  void request_flush();
  Task<> run_flushes();
  Task<std::map<PoolId, Status>> commit_each_pool();
  Task<Status> commit_pending_changes(std::string prefix);
  Task<Status> commit_first_changes(std::string prefix, size_t max_count);

  Scheduler& scheduler_;
  store::MetadataStore& metadata_;
  std::map<std::string, std::optional<std::string>> pending_changes_;
  mutable std::map<PoolId, proto::PoolRoster> roster_cache_;  // The results of load_roster().
  // Built by the first lookup by name, or of a page, which a member gets only from a peer or without a voter.
  mutable std::map<PoolId, VolumeNameIndex> name_indexes_;
  uint64_t started_flush_count_ = 0;
  uint64_t finished_flush_count_ = 0;
  bool is_flush_requested_ = false;
  std::map<PoolId, Status> flush_errors_;  // Of the latest flush.
  Condition flush_requested_{scheduler_};
  Condition flush_finished_{scheduler_};
  TaskScope flush_;
};

}  // namespace fedpool::pool
