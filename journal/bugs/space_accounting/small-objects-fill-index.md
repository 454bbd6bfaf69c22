# More than one object per 64 KiB fills the block index

- **Found by:** the developers, as the rest of [an earlier fix](index-full-with-few-volumes.md).
- **How it showed:** on a disk of 32 MiB, the first write to the 933rd volume of 4 KiB got `ENOSPC`.
- **Cause:** each object takes resident index space, which no grant reserves.
- **Failed attempt** (bd4a5af6): at most one volume per 64 KiB of a pool. The script passed, but small pools on large disks lost volumes
  that work today (`MetadataSpace.RefusesVolumesThatDoNotFit` failed). The limit belongs to a server, not to a pool.
- **Not built:** an object count in the bids and grants, which repairs and moves would have to obey too.
- **Test:** `tests/reproductions/small_objects_fill_index.py`, expected to fail.

[Reserved space](../../reserved-space.md) has since replaced these rules and their tests.
