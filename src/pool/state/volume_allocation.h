#pragma once

// Stripes volumes over shards. Every list is indexed by shard_index.

#include <span>
#include <vector>

#include "replication/layout.pb.h"

namespace fedpool::pool {

// Returns a power of two: from 64 KiB to 1 MiB, so that 1% of the volume spans each shard several times; less if the
// shards are smaller than a few such stripes.
uint64_t choose_stripe_bytes(uint64_t volume_bytes, uint64_t capacity_bytes, size_t shard_count);

// Appends segments until the volume holds `size_bytes`, a multiple of kBlockBytes, and sets its size. Takes from
// the shards in proportion to `free_bytes`, so that none is left for the last volume alone. The sum of `free_bytes`
// must cover the growth. If it does so only in fragments smaller than a stripe, some shards get less than one stripe
// more than they have free. The number of new segments is at most logarithmic in the size of a shard.
void grow_volume(proto::VolumeLayout& volume, uint64_t size_bytes, std::vector<uint64_t> free_bytes);

// Returns `free_bytes`, lowered to the block addresses that `volume` has left in each shard.
std::vector<uint64_t> limit_to_free_addresses(const proto::VolumeLayout& volume, std::vector<uint64_t> free_bytes);

// Each volume with a stripe in a shard is one object in the stores of its replicas, whose indexes hold one object per
// 64 KiB. Returns the capacity that a grant needs for `object_count`; its first object is free.
uint64_t compute_object_capacity(uint64_t object_count);

// Adds the bytes that each shard stores for the volume once it is fully written.
void add_allocated_bytes(const proto::VolumeLayout& volume, std::span<uint64_t> allocated_bytes);

// Adds the rest of the volume's last stripe, which any growth of the volume takes first.
void add_unused_stripe_bytes(const proto::VolumeLayout& volume, std::span<uint64_t> allocated_bytes);

// Returns how many of the volume's blocks belong to the shard.
uint64_t count_shard_blocks(const proto::VolumeLayout& volume, uint32_t shard_index);

}  // namespace fedpool::pool
