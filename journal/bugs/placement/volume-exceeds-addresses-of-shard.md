# A resize beyond 16 TiB in one shard made a volume unreadable

**Found by** a model-run tester, with [a shard that grew in small steps](small-raises-grow-one-shard.md). The resize succeeded, and
every gateway then refused the volume as invalid.

**Cause.** An object has 2^32 block addresses. The manager checked that only for volumes that had had a snapshot.

**Fix.** A creation or a resize takes from each shard only what the volume can address there.

No gateway has ever accepted such a layout, so nothing was written beyond its longest valid prefix. Gateways now serve that prefix,
which needs no change of the catalog. A resize, also to the same size, first cuts the layout to the prefix and then allocates the rest again.
On real processes, a volume of 18.4 TB from release 0.5.0 was served with 16 TiB, and with its full size after that resize.

**Rejected.** A repair by the manager alone. It needs capacity beyond the pool's target while the old shard still holds its own.

**Tests.** `VolumeAllocation.NoVolumeExceedsTheAddressesOfAShard`, `ResizeRepairsAVolumeThatExceedsTheAddressesOfAShard`,
`VolumeMap.ServesWhatHasAddressesOfAVolumeWithOver16TiBInOneShard`.
