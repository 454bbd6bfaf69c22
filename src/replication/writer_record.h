#pragma once

#include <string_view>

#include "replication/layout.pb.h"

namespace fedpool::replication {

// See proto::HolderIdentity. In a record without a holder, it names no client.
inline constexpr uint64_t kNbdClaimantId = 1;

// The upper half of an NBD client's identifier is a checksum of its name. A guest's lower half is never kNbdClaimantId.
inline bool is_nbd_claimant(uint64_t claimant_id) { return static_cast<uint32_t>(claimant_id) == kNbdClaimantId; }

inline bool may_be_same_gateway(const proto::HolderIdentity& holder, uint64_t persistent_id) {
  return holder.persistent_id() == persistent_id || holder.persistent_id() == 0 || persistent_id == 0;
}

// `volume` is from the pool's state, layout or catalog of `revision`.
inline proto::WriterRecord make_writer_record(uint64_t revision, const proto::VolumeLayout& volume) {
  proto::WriterRecord record;
  record.set_revision(revision);
  if (volume.has_exclusive()) record.set_holder(volume.exclusive().holder());
  if (volume.exclusive().has_identity()) *record.mutable_identity() = volume.exclusive().identity();
  record.set_is_retained(volume.has_retention());
  if (volume.has_rollback()) *record.mutable_rollback() = volume.rollback();
  return record;
}

inline void merge_writer_record(proto::WriterRecord& known, const proto::WriterRecord& reported) {
  if (reported.revision() >= known.revision()) known = reported;
}

inline bool admits_writer(const proto::WriterRecord& record, std::string_view gateway_name) {
  if (record.is_retained()) return false;
  return !record.has_holder() || (!gateway_name.empty() && record.holder() == gateway_name);
}

}  // namespace fedpool::replication
