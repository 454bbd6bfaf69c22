#pragma once

#include <map>
#include <set>

#include "server/server.h"
#include "simulation/runtime/simulation.h"
#include "simulation/seeded/sector_codec.h"

namespace fedpool::simulation {

// Makes every server store its writes as one without free blocks does.
inline bool are_writes_irreversible = false;

// A write that a store has reported as durable.
struct StoredWrite {
  store::ObjectId object_id;
  BlockRange blocks;
  Version version;
  std::vector<uint32_t> sector_values;  // Empty for zeros.
  TimePoint completion_time;            // On the clock of the Simulation.
  std::string rack;
  Buffer ciphertext;  // The data, if the run has encrypted pools.
};

// A seal that a store has reported as durable.
struct StoredSeal {
  store::ObjectId object_id;
  VersionRange versions;
  TimePoint completion_time;
  std::string rack;
};

// Blocks that a store has reported as durable, or had when it was opened.
struct StoredCopy {
  BlockRange blocks;
  Version version;
};
using StoredCopies = std::map<store::ObjectId, std::vector<StoredCopy>>;

// Copies that a fault has taken from a rack.
struct LostCopies {
  std::string server_name;
  std::string rack;
  StoredCopies copies;
};

// Records what the replication layer of each server stores. Unless the server's disk is corrupt, it checks that each
// reopened store has all that it stored since its disk was last replaced, and that no read finds a corrupt block.
class DurabilityMonitor {
 public:
  // Receives the copies that a server has just discarded.
  using DiscardObserver =
      std::function<void(const std::string& server_name, store::ObjectId, const std::vector<StoredCopy>&)>;

  DurabilityMonitor(const SectorCodec& codec, bool keeps_ciphertext)
      : codec_(codec), keeps_ciphertext_(keeps_ciphertext) {}

  // The monitor must outlive the server.
  void attach_server(server::ServerOptions& options);
  void set_discard_observer(DiscardObserver observer) { discard_observer_ = std::move(observer); }
  // Call before the contents of the disk are replaced or corrupted.
  void record_disk_damage(const std::string& server_name) { disks_.at(server_name).is_damaged = true; }
  void record_corruption(const std::string& server_name) { disks_.at(server_name).is_corrupt = true; }
  // Call these two once the server has stopped.
  void record_replacement(const std::string& server_name, bool is_corrupt);
  void record_rack_change(const std::string& server_name, const std::string& rack);

  [[nodiscard]] bool is_disk_damaged(const std::string& server_name) const { return disks_.at(server_name).is_damaged; }
  // Whether an injected corruption has made a read of only this block fail.
  [[nodiscard]] bool was_block_corrupt(const std::string& server_name, store::ObjectId object_id,
                                       uint64_t block) const {
    return disks_.at(server_name).corrupt_blocks.contains({object_id, block});
  }
  [[nodiscard]] bool had_corrupt_block(const std::string& server_name, GrantId grant_id) const {
    return std::ranges::any_of(disks_.at(server_name).corrupt_blocks,
                               [&](const auto& entry) { return entry.first.grant_id == grant_id; });
  }
  // In the order of completion.
  [[nodiscard]] const std::vector<StoredWrite>& get_writes(const std::string& server_name) const {
    return disks_.at(server_name).writes;
  }
  // In the order of completion. A seal is listed again with each commit that includes it.
  [[nodiscard]] const std::vector<StoredSeal>& get_seals(const std::string& server_name) const {
    return disks_.at(server_name).seals;
  }

  // Empty from the replacement of a disk until its store is opened.
  [[nodiscard]] const StoredCopies& get_copies(const std::string& server_name) const {
    return disks_.at(server_name).copies;
  }
  [[nodiscard]] const std::vector<LostCopies>& get_lost_copies() const { return lost_copies_; }
  // Call when the cluster has recovered.
  void clear_lost_copies() { lost_copies_.clear(); }

 private:
  class RecordingStore;
  class RecordingMetadata;

  struct Disk {
    std::string server_name;
    std::string rack;
    std::vector<StoredWrite> writes;
    std::vector<StoredSeal> seals;
    std::map<store::ObjectId, Version> discarded_versions;
    StoredCopies copies;
    std::set<std::pair<store::ObjectId, uint64_t>> corrupt_blocks;
    bool is_damaged = false;
    bool is_corrupt = false;
    size_t replaced_write_count = 0;  // The first `writes` went to earlier images.
    std::unique_ptr<store::BlockStore> recording_store;
    std::unique_ptr<store::MetadataStore> recording_metadata;
  };

  Task<Result<std::unique_ptr<store::Store>>> open_store(Disk& disk, Runtime& runtime, Device& device,
                                                         store::StoreOptions options);
  void record_recovered_copies(Disk& disk, StoredCopies recovered);
  static void check_recovered_copies(Disk& disk, const StoredCopies& recovered);

  const SectorCodec& codec_;
  bool keeps_ciphertext_;
  std::map<std::string, Disk> disks_;
  std::vector<LostCopies> lost_copies_;
  DiscardObserver discard_observer_;
};

}  // namespace fedpool::simulation
