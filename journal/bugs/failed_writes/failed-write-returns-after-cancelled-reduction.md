# Failed writes returned after a cancelled reduction of the copy count

**Found by** an independent tester.

**Symptom.** After `pool set --copies 2` and `--copies 3`, blocks that had been read back changed to earlier failed writes.

**Cause.** A cancelled reduction sets `has_dropped_member` for version 0.3.0, which ignores `cancelled_moves`. Later
versions read the flag too, took any majority for the only holders of a write, and so accepted the void version.

**Fix.** `full_history_number` says that the flag has only this reason. It is valid for one config number, so it expires
if an older manager changes the config. Setting the flag only beside members of 0.3.0 was rejected: its gateways need the
flag too, and a manager does not know their version.

**Cost.** One field in the config.

**Test.** `VersionMerge.CancelledMoveToFewerCopiesDoesNotSelectAnEarlierVoidVersion`.
