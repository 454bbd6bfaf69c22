#pragma once

#include <list>

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

// A tree of clones below one volume, each with the tenants of an ordinary volume, and an operator who flattens them and
// tries to delete their sources. The history of a clone starts with the contents that its source had, so the check of
// linearizability proves that it equals its source plus its writes.
class CloneWorkload {
 public:
  // Adds the clones of the last of `workloads` to them. They must outlive this object.
  CloneWorkload(RunContext& context, std::list<Workload>& workloads);

  // The gateway may then run the flattening.
  void attach_clones(SimulatedGateway& gateway);
  // Whether `gateway` must be able to read `block` of the source of `volume`. True if it has no such source.
  [[nodiscard]] bool must_serve_source_block(SimulatedGateway& gateway, const CheckedVolume& volume,
                                             uint64_t block) const;
  // These two concern `block` as `volume` had it at `time`, and are false if that was not inherited.
  // Whether a read may need a shard of a source that `gateway` need not be able to read.
  [[nodiscard]] bool may_lack_source(SimulatedGateway& gateway, const CheckedVolume& volume, uint64_t block,
                                     TimePoint time) const;
  // Whether a confirmed recovery has given up the shard of a source that holds the block, after the destruction of
  // disks that may have been its write quorum.
  [[nodiscard]] bool is_block_given_up(const CheckedVolume& volume, uint64_t block, TimePoint time) const;
  // Reads `blocks`. If that fails because some are given up, reads each of the others, and requires the pool's warning.
  Status read_remaining_blocks(SimulatedGateway& gateway, CheckedVolume& volume, BlockRange blocks);
  [[nodiscard]] bool may_have_deleted(const std::string& snapshot_name) const;
  // Requires a healthy pool, and that the clones have no snapshots but the sources. Flattens the clones, and deletes
  // their sources. Returns false if a recovery has prevented that.
  bool remove_sources();

 private:
  struct Clone {
    Workload* workload = nullptr;
    CheckedVolume* volume = nullptr;
    CheckedVolume* source = nullptr;
    ExportName snapshot_name;
    std::string pool_name;
    bool may_be_flattened = false;
    TimePoint snapshot_time;
    TimePoint flattened_time = TimePoint::max();
  };

  void add_clone(std::list<Workload>& workloads, Workload& source);
  // Returns `volume` if it may have inherited `block` at `time`, then its source if that may have, and so on.
  [[nodiscard]] std::vector<const Clone*> list_inheriting_clones(const CheckedVolume& volume, uint64_t block,
                                                                 TimePoint time) const;
  [[nodiscard]] bool has_given_up_block(const CheckedVolume& volume, BlockRange blocks, TimePoint time) const;
  Task<> run_operator();
  Task<Status> flatten_clone(admin::AdminClient& admin, Clone& clone);
  Task<Status> delete_source(admin::AdminClient& admin, Clone& clone);

  RunContext& context_;
  Random& random_ = context_.random;
  PoolId pool_id_;
  std::string pool_name_ = context_.pools.at(pool_id_).name;
  std::deque<Clone> clones_;  // Each follows the clone that is its source.
  TaskScope operator_;
};

}  // namespace fedpool::simulation
