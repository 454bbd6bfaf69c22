# Full disks at a write cost of 1 collapsed after a rack failure

- **Found by:** the acceptance run of `full_disk_repair.json`.
- **How it showed:** requests took up to 69 s, and the repair did not end.
- **Cause:** write-backs left repair 2% of each disk. A saturated disk first fragmented itself with strays, and from 85% full made its commits wait for write-backs.
- **Fix:** such a disk either suspends its log or keeps it, by the fill that it will reach. Repair has a share of the write-backs' time, and 10% of an overloaded disk.
  [The decision](../../full-disk-overload.md) has the measurements.
- **Cost:** a suspension fragments the disk, so large reads cost about twice as much until the load leaves time for defragmentation.
- **Tests:** `full_disks_repair_without_collapse_seed_*`, `StoreCostTest.*Oversold*`, `Shaper.RepairGets*`.
