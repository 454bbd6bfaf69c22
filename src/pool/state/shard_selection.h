#pragma once

// Chooses the shards over which a volume is striped, as a pure function. See journal/volume-width.md.

#include <climits>
#include <map>
#include <string>
#include <vector>

#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// The IOPS of each member's device. A member without an entry offers only its grants.
using DeviceIops = std::map<ServerId, double>;

// Returns, by shard_index, the part of `free_bytes` over which grow_volume() should spread the `added_bytes` of
// `volume`. That is an equal amount in each of few shards, such that:
// - If the added part gets all of the pool's target IOPS, no server gets more than the pool's grants on it plus a small
//   fraction of its device.
// - The part takes at most half of the free bytes of each, so that later volumes find enough shards too.
// Returns `free_bytes` unchanged if that needs most of the shards, or about one for each stripe.
std::vector<uint64_t> select_volume_shards(const ReplicatedState& state, const DeviceIops& device_iops,
                                           const proto::VolumeLayout& volume, uint64_t added_bytes,
                                           std::vector<uint64_t> free_bytes);

// Returns the names of the volumes that are much too narrow for the present target, by the first rule above. Omits
// those that have too few stripes for a choice of their width, or a limit that they can reach. Examines `max_count`
// volumes of the state, from `first_index` on.
std::vector<std::string> list_narrow_volumes(const ReplicatedState& state, const DeviceIops& device_iops,
                                             int first_index = 0, int max_count = INT_MAX);

}  // namespace fedpool::pool
