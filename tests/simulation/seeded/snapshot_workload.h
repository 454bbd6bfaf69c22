#pragma once

#include <list>

#include "consensus/leader_client.h"
#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// An operator who creates and deletes snapshots of the volumes of one pool, and readers of them on every gateway.
// Checks that a snapshot never changes, that it has the contents of one instant during its creation in all its volumes,
// that it exists until it is deleted, and that its space is freed afterwards.
class SnapshotWorkload {
 public:
  // Uses those of `workloads` that are in the pool. They must outlive this object.
  SnapshotWorkload(RunContext& context, std::list<Workload>& workloads, PoolId pool_id);

  // The readers run in gateway.get_tasks().
  void start_readers(SimulatedGateway& gateway);
  // Adds what the snapshots have returned to the histories of their volumes, as reads. Call before those are checked.
  void record_images();
  // Requires that a snapshot can return `block`, which `gateway` has just read from `volume`.
  void check_required_read(SimulatedGateway& gateway, CheckedVolume& volume, uint64_t block);
  // Requires a healthy pool. Reads every snapshot whole, and deletes them all.
  void check_final_contents();
  // Requires that the pool has no snapshot.
  void check_empty_slots();

 private:
  // One name in one volume.
  struct Target {
    Workload* workload = nullptr;
    std::string name;
    TimePoint start_time;
    TimePoint confirmation_time = TimePoint::max();
    bool may_be_deleted = false;
  };

  using BlockValues = std::array<uint64_t, kSectorsPerBlock>;

  // What is known of the snapshots with one snapshot_id.
  struct Image {
    TimePoint start_time;
    TimePoint end_time;
    std::map<std::pair<std::string, uint64_t>, BlockValues> blocks;  // By volume name and block index.
  };

  // A block that a snapshot has listed as unchanged.
  struct UnchangedBlock {
    uint64_t base_id = 0;
    uint64_t snapshot_id = 0;
    std::pair<std::string, uint64_t> block;

    auto operator<=>(const UnchangedBlock&) const = default;
  };

  Task<> run_operator();
  Task<> create_snapshots();
  Task<Status> delete_snapshot(Target& target);
  Task<> attach_volumes(SimulatedGateway& gateway);
  Task<> run_reader(SimulatedGateway& gateway);
  Task<Result<std::shared_ptr<client::Snapshot>>> open_snapshot(SimulatedGateway& gateway, const Target& target);
  // Each records its result in the image.
  Task<Status> read_blocks(client::Snapshot& snapshot, const Target& target, BlockRange blocks);
  Task<Status> query_allocation(client::Snapshot& snapshot, const Target& target, BlockRange blocks);
  Task<Status> query_changes(client::Snapshot& snapshot, const Target& target, BlockRange blocks);
  Task<Status> open_and_read(SimulatedGateway& gateway, const Target& target, BlockRange blocks);
  void record_block(const client::Snapshot& snapshot, const Target& target, uint64_t block, const BlockValues& values);
  void check_unchanged_blocks() const;
  void read_remaining_snapshots();
  void wait_for_cleanup();
  [[nodiscard]] bool is_accepted_loss(const Target& target, const Status& status, BlockRange blocks) const;
  [[nodiscard]] std::vector<Target*> list_remaining_targets();
  [[nodiscard]] consensus::LeaderClient make_manager_client() const;

  RunContext& context_;
  Random& random_ = context_.random;
  PoolId pool_id_;
  std::vector<Workload*> workloads_;
  std::deque<Target> targets_;
  std::map<uint64_t, Image> images_;  // By snapshot_id.
  std::set<UnchangedBlock> unchanged_blocks_;
  size_t remaining_read_count_;
  Condition operation_started_{context_.simulation};
  TaskScope operator_;
};

// Whether a confirmed recovery has taken `block` from the snapshot, after the destruction of disks that may have been a
// write quorum: of the block's shard if the snapshot is still READY, and otherwise of any shard of the volume.
bool is_snapshot_block_given_up(const RunContext& context, const CheckedVolume& volume,
                                const std::string& snapshot_name, uint64_t block);
bool must_serve_snapshot_block(RunContext& context, SimulatedGateway& gateway, const CheckedVolume& volume,
                               const std::string& snapshot_name, uint64_t block);

}  // namespace fedpool::simulation
