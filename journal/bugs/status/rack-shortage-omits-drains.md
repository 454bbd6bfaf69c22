# A shortage of racks counted drained servers as unreachable

- **Found by:** an independent tester.
- **How it showed:** with one drained and one failed rack of four, the status said that only two racks had a reachable server.
- **Cause:** an auction asks no drained server, and its message assumed that it had asked all.
- **Fix:** the message names both causes, and the cancellation of a drain as a remedy.
- **Test:** `Degradation.RackShortageBesideADrainedRackNamesTheDrain`.
