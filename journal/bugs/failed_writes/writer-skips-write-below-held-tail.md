# A gateway returned an older value than another one had read

- **Found by:** seed 910054797 of `snapshots`, one of about 6,500, as "not linearizable". No disk or process failed.
- **How it showed:** a sector write reached every replica, and a reset lost one reply. A second gateway read the new value. The writer
  took the shard back, and a read through it returned the old value.
- **Cause:** a read skips the gateway's own unacknowledged writes, which is safe while no other owner has seen them. "Above the
  watermark" stood for that, because a settlement moves the watermark into its epoch. But on a volume with snapshots, the history
  holds the watermark until it has preserved the tail. A version that all members have is not rewritten, so it still matched the write.
  A write of whole blocks gets its new version at once; a partial one reads first, which opens the window.
- **Fix:** a read skips only versions of the present epoch.
- **Test:** `SnapshotTest.WriterDoesNotSkipItsUnacknowledgedWriteThatAnotherGatewayHasRead`.
