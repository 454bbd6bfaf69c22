# A slow downlink fails a backup

- **Found by:** an independent tester.
- **How it shows:** `nbdcopy` gets `EIO` through a gateway with a downlink of 10 Mbit/s, also with 0.4.0.
- **Probable cause:** replies wait behind the other reads for longer than the timeout.
- **Attempt** (adb29ad6): the script passed twice. It is reverted, because the other overload scripts and a tester had not checked it.
- **Fix:** [timeouts follow progress](../../progress-timeouts.md).
- **Test:** `SaturationByReads.SlowDownlinkFailsNoRead`.
