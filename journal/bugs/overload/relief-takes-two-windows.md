# The relief of a write overload took up to 25 s

- **Found by:** CI. `write_overload_is_relieved` had passed with its one seed, and failed after a protocol change.
- **How it showed:** seven of eight seeds of `write_cost.json` missed the second window, with requests of up to 8.6 s (simulated).
- **Cause:** the moves started late, all at once, and read from the saturated disks. They could also go to disks that were nearly overloaded.
- **Fix:** earlier detection, a few moves at a time, and sources and destinations that have idle time. See [overload-relief](../../overload-relief.md).
- **Cost:** an oversold fleet makes more moves. An overloaded server asks about 64 peers at most for bids, once a second at most.
- **Test:** `write_overload_is_relieved` with three seeds, `OverheadMeterTest.OverloadIsDetectedAfterTwoSeconds`,
  `AuctionTest.MoveForLatencyLeavesItsDestinationBelowAnOverload` and `Shaper.MaintenanceSaturatesTheDeviceButRepairDoesNot`.
