#pragma once

// A directory that has lost every voter is replaced by a new Raft group of the next generation.
//   group identifier:       cluster_id, whose low 8 bits are zero, plus the generation
//   ClusterRecord.version:  generation (8 bits), the leader's term (40 bits), its count of changes (16 bits)

#include "base/ids.h"
#include "consensus/group_id.h"
#include "membership/membership.pb.h"

namespace fedpool::directory {

inline constexpr uint64_t kGenerationMask = 0xff;
inline constexpr int kGenerationShift = 56;
inline constexpr int kTermShift = 16;

inline consensus::GroupId get_directory_group_id(const proto::ClusterRecord& record) {
  return consensus::GroupId{record.cluster_id() + (record.version() >> kGenerationShift)};
}

// `random_number` becomes the cluster_id if `record` has none.
inline consensus::GroupId get_next_group_id(const proto::ClusterRecord& record, uint64_t random_number) {
  return consensus::GroupId{record.cluster_id() == 0 ? random_number & ~kGenerationMask
                                                     : to_number(get_directory_group_id(record)) + 1};
}

// The result has no voters.
inline proto::ClusterRecord make_cluster_record(consensus::GroupId group_id, uint64_t term, uint16_t change_count) {
  proto::ClusterRecord record;
  record.set_cluster_id(to_number(group_id) & ~kGenerationMask);
  record.set_version(to_number(group_id) << kGenerationShift | term << kTermShift | change_count);
  return record;
}

}  // namespace fedpool::directory
