# More than one object per 64 KiB fills the block index (open)

- **Found by:** the developers, as the rest of [an earlier fix](bug-index-full-with-few-volumes.md).
- **How it showed:** on a disk of 32 MiB, the first write to the 933rd volume of 4 KiB got `ENOSPC`.
- **Cause:** each object takes resident index space, which no grant reserves.
- **Not fixed.** Charging each object 64 KiB of its shard would refuse volumes that fit a pool's capacity today. An object count
  in the grants needs a protocol change, and was not built.
- **Test:** `tests/reproductions/small_objects_fill_index.py`, expected to fail.
