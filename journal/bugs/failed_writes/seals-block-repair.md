# Seals took the metadata space of repairs and of other pools

- **Found by:** an independent tester, as a consequence of [an earlier fix](seals-fill-metadata.md).
- **How it showed:** after one tenant had read 1,000 volumes with a server down, writes of another pool failed with `ENOSPC`,
  and no repair started.
- **Cause:** seals and the grants of repairs stopped at the same limit, and only a repair lets the seals be dropped.
- **Fix:** seals stop at 11/16 of the space, those of a grant's first eight volumes at 12/16, and repairs at 13/16.
- **Cost:** a pool with many volumes has a sixteenth of the space less for its seals.
- **Left:** at that limit, a pool's further volumes that are attached anew accept no writes until the repair has ended.
- **Tests:** `MetadataSpace.SealsLeaveRoomForOtherPoolsAndRepairs`, `tests/reproductions/seals_block_repair.py`.
