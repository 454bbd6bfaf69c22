# A namesake let a failed write take effect

- **Found by:** the developers, by reading, and then shown in simulation.
- **How it showed:** a failed write hid a block, whose previous contents were on a stopped replica. A new server on another host took
  that replica's name and rack. The next read returned the failed write, and the stopped replica's return did not undo that.
- **Cause:** the manager marked a member as replaced for any namesake in its rack. The
  [rule for a replaced disk](namesake-on-another-host.md) had missed this use.
- **Fix:** the mark requires the same host.
- **Cost:** after another host takes a dead server's name, such a block waits for `server remove`.
- **Tests:** `StateWithHiddenBlock.WaitsBesideANamesakeOfTheAbsentReplica` and `DoesNotWaitForAReplacedDisk`.
