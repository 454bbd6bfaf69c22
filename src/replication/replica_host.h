#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "market/space_budget.h"
#include "replication/control_block.h"
#include "replication/fence_memory.h"
#include "replication/layout.pb.h"
#include "replication/volume_set.h"
#include "store/extent.h"

namespace fedpool::replication {

// Blocks that a member cannot read, and has failed to repair.
struct CorruptRange {
  VolumeId volume_id{};
  BlockRange blocks;
  bool is_lost = false;  // No majority of the members that answered can read them either.

  bool operator==(const CorruptRange&) const = default;
};

struct ReplicaStatus {
  static constexpr size_t kMaxCorruptRanges = 16;

  uint64_t config_number = 0;     // 0 until a config names this incarnation.
  uint64_t synced_number = 0;     // The latest config under which this replica has synchronized. 0 on a standby.
  uint64_t read_only_number = 0;  // The config under which it grants only read-only epochs.
  bool is_current = false;        // Counts in read quorums.
  bool needs_sync = false;        // Asks for renew_config(): a standby has writes to hand off or space to free.
  bool is_superseded = false;     // See replication/resumption_record.h.
  bool lacks_seal_space = false;  // The metadata map has refused a seal since the last synchronization.
  uint64_t used_bytes = 0;
  uint64_t slot_bytes = 0;  // The space of the slots of snapshots. See SlotCounter.
  uint64_t slot_index_bytes = 0;
  bool has_uncounted_slots = false;
  uint64_t copied_bytes = 0;                 // Fetched from peers since the process started.
  uint64_t corrupt_block_count = 0;          // Detected and not yet repaired.
  std::vector<CorruptRange> corrupt_ranges;  // The first of those.
  // A failed write hides these blocks, so the synchronization waits. With `is_lost`, reads wait too.
  std::optional<CorruptRange> hidden_range;
  std::vector<GrantId> searched_grant_ids;  // Members and salvage sources that can repair none of those.
  std::vector<GrantId> retained_grant_ids;  // Those of them that may do so later, as when a sector recovers.
  // Both are 0 unless the config requests a comparison, and describe the member when it received that config.
  uint64_t block_digest = 0;  // Of the versions in all volumes; 0 if there are none.
  uint64_t seal_digest = 0;   // Of their commit states without the watermarks; 0 if the member cannot be compared.

  bool operator==(const ReplicaStatus&) const = default;
};

// The addresses that a catalog gives a volume within one shard.
struct VolumeAddresses {
  uint64_t block_count = 0;
  uint64_t slot_blocks = 0;  // See proto::VolumeLayout.

  // The cleared slots from before a resize may lie anywhere.
  [[nodiscard]] bool admits_write(BlockRange blocks, bool is_zero) const {
    return blocks.end <= block_count ||
           (slot_blocks != 0 && (blocks.begin >= slot_blocks || (is_zero && blocks.end > kMinSlotBlocks)));
  }
};

// Makes `config`, and a catalog that admits the write, durable on this server.
using LayoutRecorder =
    std::function<Task<Result<VolumeAddresses>>(proto::ShardConfig config, VolumeId, BlockRange blocks, bool is_zero)>;

// Returns once a rollback of any commit that has completed would be detected after a reboot too.
using HostRecordSync = std::function<Task<>()>;

// What a member that resumes without a manager asks of the control plane. Either may be empty.
struct ResumptionHooks {
  // Returns the server's address according to gossip, or else the given one.
  std::function<Task<Address>(proto::ServerRef)> locate_server;
  // Returns whether the disks of other servers prove that no later config was committed before the call.
  std::function<Task<bool>(proto::ShardConfig)> verify_config;
};

struct ScrubProgress {
  uint32_t percent = 0;            // Of the pass in progress.
  uint64_t completion_time_s = 0;  // The Unix time at which the previous pass ended; 0 in the first pass.
};

// The control plane's view of the replicas and standbys on one server. It stores no configs: after a restart the caller
// adds each grant again, and the manager issues configs with rejoin_server(). All methods are idempotent.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  // Call before the award is acknowledged, because gateways and peers may deliver the first config.
  // `capacity_bytes` is 0 for a standby.
  virtual void add_replica(PoolId pool_id, GrantId grant_id, uint64_t capacity_bytes) = 0;
  // Reserves metadata space for the seals of an added grant, until its removal. See SealSpace.
  virtual void set_seal_allowance(GrantId /*grant_id*/, uint64_t /*allowance_bytes*/) {}
  // Sets the part of that capacity which is for the slots of snapshots.
  virtual void set_snapshot_allowance(GrantId /*grant_id*/, uint64_t /*allowance_bytes*/) {}
  // Stops serving the grant at once, and returns when its data is durably deleted. Free the grant in the ledger after.
  virtual Task<> remove_replica(GrantId grant_id) = 0;
  // While set, every data frame fails, and the other requests of gateways and peers wait.
  virtual void set_suspended(bool is_suspended) = 0;
  // Delivers a committed config to the local members that it names. An older config is ignored.
  virtual void apply_config(const proto::ShardConfig& config) = 0;
  // Deletes, and refuses I/O to, the deleted `volumes` while the pool has a replica here. Call it again after each
  // deletion from `volumes`.
  virtual void set_volumes(PoolId pool_id, std::shared_ptr<const VolumeSet> volumes) = 0;

  [[nodiscard]] virtual std::optional<ReplicaStatus> get_status(GrantId grant_id) const = 0;
  [[nodiscard]] virtual market::StandbySpace get_standby_space() const = 0;
  [[nodiscard]] virtual ScrubProgress get_scrub_progress() const = 0;
  // `listener` runs when a status changes in a field other than a byte count. It must not call this object's mutators.
  virtual void set_status_listener(std::function<void(PoolId, GrantId)> listener) = 0;
  // No block is stored before `recorder` has covered it, so each copy of a block has the metadata that finds it.
  virtual void set_layout_recorder(LayoutRecorder recorder) = 0;
  // Lets the members resume under the configs of earlier incarnations. Call before add_replica().
  virtual void set_fence_memory(std::unique_ptr<FenceMemory> fences) = 0;
  virtual void set_resumption_hooks(const ResumptionHooks& /*hooks*/) {}
  virtual void set_host_record_sync(const HostRecordSync& /*sync*/) {}
};

}  // namespace fedpool::replication
