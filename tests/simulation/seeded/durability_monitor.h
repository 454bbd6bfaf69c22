#pragma once

#include <map>
#include <set>

#include "server/server.h"
#include "simulation/runtime/simulation.h"
#include "simulation/seeded/sector_codec.h"

namespace fedpool::simulation {

// A write that a store has reported as durable.
struct StoredWrite {
  store::ObjectId object_id;
  BlockRange blocks;
  Version version;
  std::vector<uint32_t> sector_values;  // Empty for zeros.
  TimePoint completion_time;            // On the clock of the Simulation.
};

// Blocks that a store has reported as durable, or had when it was opened.
struct StoredCopy {
  BlockRange blocks;
  Version version;
};
using StoredCopies = std::map<store::ObjectId, std::vector<StoredCopy>>;

// Records what the replication layer of each server stores. Unless the server's disk is corrupt, it checks that each
// reopened store has all that it stored since its disk was last replaced, and that no read finds a corrupt block.
class DurabilityMonitor {
 public:
  // Receives the copies that a server has just discarded, unless a fault had already damaged their object.
  using DiscardObserver =
      std::function<void(const std::string& server_name, store::ObjectId, const std::vector<StoredCopy>&)>;

  explicit DurabilityMonitor(const SectorCodec& codec) : codec_(codec) {}

  // The monitor must outlive the server.
  void attach_server(server::ServerOptions& options);
  void set_discard_observer(DiscardObserver observer) { discard_observer_ = std::move(observer); }
  // Call before the contents of the disk are replaced or corrupted.
  void record_disk_damage(const std::string& server_name);
  void record_corruption(const std::string& server_name) { disks_.at(server_name).is_corrupt = true; }
  // Call once the server has stopped.
  void record_replacement(const std::string& server_name, bool is_corrupt);

  [[nodiscard]] bool is_disk_damaged(const std::string& server_name) const { return disks_.at(server_name).is_damaged; }
  // In the order of completion.
  [[nodiscard]] const std::vector<StoredWrite>& get_writes(const std::string& server_name) const {
    return disks_.at(server_name).writes;
  }

  // Includes the copies that a fault has destroyed.
  [[nodiscard]] const StoredCopies& get_undiscarded_copies(const std::string& server_name) const {
    return disks_.at(server_name).copies;
  }

 private:
  class RecordingStore;

  struct Disk {
    std::string server_name;
    std::vector<StoredWrite> writes;
    std::map<store::ObjectId, Version> discarded_versions;
    StoredCopies copies;
    std::set<store::ObjectId> damaged_objects;
    bool is_damaged = false;
    bool is_corrupt = false;
    size_t replaced_write_count = 0;  // The first `writes` went to earlier images.
    std::unique_ptr<store::BlockStore> recording_store;
  };

  static void record_recovered_copies(Disk& disk, const store::BlockStore& store);
  static void check_recovered_store(Disk& disk, const store::BlockStore& store);

  const SectorCodec& codec_;
  std::map<std::string, Disk> disks_;
  DiscardObserver discard_observer_;
};

}  // namespace fedpool::simulation
