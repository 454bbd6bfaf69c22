#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "pool/state.pb.h"
#include "pool/state/layout_selection.h"

namespace fedpool::pool {

inline constexpr int kMaxEventCount = 128;

// A volume, or the identity of a credential.
using CatalogKey = std::variant<VolumeId, std::string>;

// The committed state of one pool. Deterministic, and performs no I/O.
// Invariant: there is one shard record per entry of the plan, and each member of a config has an ACTIVE grant record.
class ReplicatedState {
 public:
  ReplicatedState() = default;
  explicit ReplicatedState(proto::PoolSnapshot snapshot);

  // Fails with kAborted, and changes nothing, if the command was computed from another revision.
  Status apply_command(const proto::PoolCommand& command);

  [[nodiscard]] const proto::PoolSnapshot& get_snapshot() const { return snapshot_; }
  [[nodiscard]] const proto::PoolHeader& get_header() const { return snapshot_.header(); }
  [[nodiscard]] const proto::PoolTarget& get_target() const { return get_header().target(); }
  [[nodiscard]] const proto::ShardPlan& get_plan() const { return snapshot_.plan(); }
  [[nodiscard]] const auto& get_shards() const { return snapshot_.shards(); }
  [[nodiscard]] PoolId get_pool_id() const { return PoolId{get_header().pool_id()}; }
  [[nodiscard]] proto::PoolHeader::Phase get_phase() const { return get_header().phase(); }

  [[nodiscard]] const proto::VolumeLayout* find_volume(std::string_view name) const;
  [[nodiscard]] const proto::VolumeLayout* find_volume(VolumeId volume_id) const;
  [[nodiscard]] const proto::PoolCredential* find_credential(std::string_view identity) const;
  // Returns the records that were created, changed or deleted after `catalog_revision`, or nullopt if it is too old.
  [[nodiscard]] std::optional<std::set<CatalogKey>> list_catalog_changes(uint64_t catalog_revision) const;
  // Returns the sum of the volume sizes.
  [[nodiscard]] uint64_t get_volume_bytes() const;
  // Returns, by shard_index, how many bytes the volumes can store in the shard.
  [[nodiscard]] const std::vector<uint64_t>& get_allocated_bytes() const { return allocated_bytes_; }
  // Returns, by shard_index, how many volumes have a stripe in the shard.
  [[nodiscard]] const std::vector<uint64_t>& get_object_counts() const { return object_counts_; }
  // Returns the part of get_allocated_bytes() that belongs to volumes with a snapshot that has not expired.
  [[nodiscard]] const std::vector<uint64_t>& get_preserved_volume_bytes() const { return preserved_volume_bytes_; }
  // Returns the metadata space that the volumes and credentials take in a member's catalog.
  [[nodiscard]] uint64_t get_catalog_bytes() const { return catalog_bytes_; }
  // Returns the encoded size of the volumes, the credentials and the shard records, which is most of a snapshot.
  [[nodiscard]] uint64_t get_record_bytes() const { return record_bytes_; }
  // Returns the capacity that a replica of the shard needs for those bytes and objects.
  [[nodiscard]] uint64_t get_min_grant_bytes(uint32_t shard_index) const;
  // Returns the grant, without an identifier, for one replica of the shard: as the plan requires it, or for another
  // share of the traffic.
  [[nodiscard]] proto::Grant make_required_grant(uint32_t shard_index) const;
  [[nodiscard]] proto::Grant make_grant(uint32_t shard_index, double traffic_fraction) const;

  // Returns the layout without voters and shards.
  [[nodiscard]] proto::PoolLayout make_catalog(const proto::LayoutSelection& selection = get_full_selection()) const;
  // Returns the layout without voters.
  [[nodiscard]] proto::PoolLayout make_layout(const proto::LayoutSelection& selection = get_full_selection()) const;

 private:
  void apply_shard(const proto::ShardRecord& shard);
  void apply_volumes(const proto::PoolCommand& command);
  void append_events(const proto::PoolCommand& command);
  void extract_header_credentials();
  void apply_credentials(const proto::PoolCommand& command);
  void record_catalog_change(CatalogKey key);
  // `sign` is -1 for a volume that is deleted or replaced. Requires a compacted volume.
  void index_volume(const proto::VolumeLayout& volume, int sign);
  void count_credential(const proto::PoolCredential& credential, int sign);

  proto::PoolSnapshot snapshot_;
  VolumeNameIndex name_index_;
  std::vector<uint64_t> allocated_bytes_;
  std::vector<uint64_t> object_counts_;
  std::vector<uint64_t> preserved_volume_bytes_;
  uint64_t catalog_bytes_ = 0;
  uint64_t record_bytes_ = 0;
  // Every change of a record after catalog_change_base_, with its revision, oldest first.
  std::deque<std::pair<uint64_t, CatalogKey>> catalog_changes_;
  uint64_t catalog_change_base_ = 0;
};

proto::PoolEvent& add_event(proto::PoolCommand& command, std::string kind, std::string message);

}  // namespace fedpool::pool
