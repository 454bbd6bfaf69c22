#pragma once

#include <map>

#include "pool/agent/layout_store.h"
#include "replication/volume_set.h"

namespace fedpool::pool {

// What a member derives from the volumes of a catalog.
struct VolumeIndex {
  // Adds the volume to `volumes`, or updates it.
  void add_volume(const proto::VolumeLayout& volume);
  // `sign` is -1 for a volume that is deleted or replaced.
  void count_objects(const proto::VolumeLayout& volume, int sign);

  // Shared with the replicas.
  std::shared_ptr<replication::VolumeSet> volumes = std::make_shared<replication::VolumeSet>();
  std::map<uint32_t, uint32_t> object_counts;  // By shard_index.
};

void erase_volume(replication::VolumeSet& volumes, VolumeId volume_id);

// A catalog that arrives in pages. It has no effect until the member adopts all of it.
struct StagedCatalog {
  explicit StagedCatalog(PoolId pool_id) : records(pool_id) {}

  // Adds or replaces the records of `page`, and takes its header.
  void add_page(proto::PoolLayout page);
  void erase_volume(VolumeId volume_id);

  proto::PoolLayout header;
  VolumeIndex index;
  CatalogRecords records;
};

}  // namespace fedpool::pool
