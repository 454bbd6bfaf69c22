# Headroom ignores metadata space

- **Found by:** a review of the reports.
- **How it showed:** in simulation, four racks had headroom although one of them would reject every repair for lack of
  metadata space.
- **Cause:** the offers had only capacity and IOPS.
- **Fix:** they carry the used and the free metadata space, in sixteenths so that they rarely change. The lost rack's
  metadata must fit outside the racks that may hold the other copies, and the unsold part of a full server is not
  usable.
- **Wrong guess:** latency needs no term. A ledger admits a repair whatever its p99, and the copies are restored on a
  disk that is ten times slower than the target.
- **Cost:** two fields per offer and rack summary. The estimate is pessimistic by up to a sixteenth per server. Racks
  with only older servers count as having space.
- **Test:** `Headroom`.
