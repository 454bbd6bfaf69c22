# The snapshot checker had two exemptions

- **Found by:** a review of the checker's changes since 0.5.0.
- **The first** excused `NotFound` for a list of changes whose base a recovery had given up. The gateway offered a `damaged`
  snapshot as a base, against the manual, so a backup failed in its middle. It no longer offers one, and the exemption is deleted.
- **The second** excused a failed read of a clone's snapshot if the tenants' history allowed that the block was inherited. The
  checker now reads the slot entry or the live block from the disks. Only where that is inherited does it apply its rule to the source.
- **Tests:** `--focus snapshots`, `--focus clones`, `OutdatedSurvivor.ListsNoChangesSinceADamagedSource`.
