#include "pool/agent/staged_catalog.h"

#include "replication/volume_layout.h"

namespace fedpool::pool {

void VolumeIndex::add_volume(const proto::VolumeLayout& volume) {
  const VolumeId volume_id{volume.volume_id()};
  volumes->live_ids.insert(volume_id);
  if (volume.slot_blocks() != 0) volumes->slot_blocks[volume_id] = volume.slot_blocks();
  volumes->cleaned_ids.erase(volume_id);
  if (volume.slot_blocks() != 0 && volume.snapshots().empty() && volume.cleaned_revision() >= volume.removal_revision())
    volumes->cleaned_ids.insert(volume_id);
  volumes->holders.erase(volume_id);
  if (volume.has_exclusive()) volumes->holders[volume_id] = volume.exclusive().holder();
  volumes->holder_identities.erase(volume_id);
  if (volume.exclusive().has_identity()) volumes->holder_identities[volume_id] = volume.exclusive().identity();
  volumes->rollbacks.erase(volume_id);
  if (volume.has_rollback()) volumes->rollbacks[volume_id] = volume.rollback();
  volumes->retained_ids.erase(volume_id);
  if (volume.has_retention()) volumes->retained_ids.insert(volume_id);
}

void VolumeIndex::count_objects(const proto::VolumeLayout& volume, int sign) {
  for (const uint32_t shard_index : replication::list_volume_shards(volume)) object_counts[shard_index] += sign;
}

void erase_volume(replication::VolumeSet& volumes, VolumeId volume_id) {
  volumes.live_ids.erase(volume_id);
  volumes.slot_blocks.erase(volume_id);
  volumes.cleaned_ids.erase(volume_id);
  volumes.holders.erase(volume_id);
  volumes.holder_identities.erase(volume_id);
  volumes.rollbacks.erase(volume_id);
  volumes.retained_ids.erase(volume_id);
}

void StagedCatalog::add_page(proto::PoolLayout page) {
  for (const proto::VolumeLayout& volume : page.volumes()) {
    erase_volume(VolumeId{volume.volume_id()});
    index.count_objects(volume, 1);
    index.add_volume(volume);
  }
  records.take_records(page);
  header = page;  // A copy, because a cleared message keeps its memory.
}

void StagedCatalog::erase_volume(VolumeId volume_id) {
  if (!index.volumes->live_ids.contains(volume_id)) return;
  index.count_objects(records.extract_volume(volume_id), -1);
  pool::erase_volume(*index.volumes, volume_id);
}

}  // namespace fedpool::pool
