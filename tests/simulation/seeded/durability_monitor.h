#pragma once

#include <map>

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

// Records what the replication layer of each server stores. Unless the server's disk was damaged, it checks that each
// reopened store still has all of that, and that no read finds a corrupt block.
class DurabilityMonitor {
 public:
  explicit DurabilityMonitor(const SectorCodec& codec) : codec_(codec) {}

  // The monitor must outlive the server.
  void attach_server(server::ServerOptions& options);
  // Call before the contents of the disk are replaced or corrupted.
  void record_disk_damage(const std::string& server_name);

  // In the order of completion.
  [[nodiscard]] const std::vector<StoredWrite>& get_writes(const std::string& server_name) const {
    return disks_.at(server_name).writes;
  }

 private:
  class RecordingStore;

  struct Disk {
    std::string server_name;
    std::vector<StoredWrite> writes;
    std::map<store::ObjectId, Version> discarded_versions;
    bool is_damaged = false;
    std::unique_ptr<store::BlockStore> recording_store;
  };

  static void check_recovered_store(Disk& disk, const store::BlockStore& store);

  const SectorCodec& codec_;
  std::map<std::string, Disk> disks_;
};

}  // namespace fedpool::simulation
