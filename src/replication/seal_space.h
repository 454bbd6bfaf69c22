#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// The seal records of one grant, and the metadata space that is reserved for them: twice an allowance.
// Seals grow only after writes, so a shortage refuses the writes and not the seals that reads need.
// Invariant: after an admitted write to a sealed volume, at least one allowance is reserved and unused, less the last
// writer of each record.
class SealSpace {
 public:
  SealSpace(store::MetadataStore& metadata, GrantId grant_id);

  // See market::compute_seal_allowance().
  void set_allowance(uint64_t allowance_bytes);
  void release_reservation();
  // Extends the reservation with unsold space if the invariant needs that. Returns false if there is none.
  [[nodiscard]] bool admit_write(VolumeId volume_id);

  [[nodiscard]] std::optional<std::string> load_record(VolumeId volume_id) const;
  [[nodiscard]] std::vector<VolumeId> list_volumes() const;
  [[nodiscard]] bool has_space(VolumeId volume_id, const std::optional<std::string>& record) const;
  // nullopt deletes the record.
  Task<Status> store_record(VolumeId volume_id, std::optional<std::string> record);

 private:
  [[nodiscard]] std::string make_key(VolumeId volume_id) const;
  [[nodiscard]] uint64_t get_record_bytes(VolumeId volume_id, const std::optional<std::string>& record) const;
  [[nodiscard]] uint64_t compute_growth(VolumeId volume_id, const std::optional<std::string>& record) const;
  [[nodiscard]] store::MetadataUse get_use(uint64_t growth_bytes) const;
  [[nodiscard]] uint64_t get_write_limit_bytes() const { return std::max(allowance_bytes_, admitted_bytes_); }
  [[nodiscard]] uint64_t get_unused_bytes() const;
  void count_record(VolumeId volume_id, const std::optional<std::string>& record);
  void update_reservation();

  store::MetadataStore& metadata_;
  std::string key_prefix_;
  std::map<VolumeId, uint64_t> record_bytes_;  // Includes the running commits.
  uint64_t used_bytes_ = 0;                    // The sum of record_bytes_.
  uint64_t admitted_bytes_ = 0;                // The lowest used_bytes_ since the last extension or the start.
  uint64_t allowance_bytes_ = 0;
};

}  // namespace fedpool::replication
