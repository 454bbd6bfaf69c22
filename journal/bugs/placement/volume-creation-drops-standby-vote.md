# `volume create` dropped a standby and a voter without a replacement

- **Found by:** an independent tester.
- **How it showed:** a pool with two copies was left with two voters and no standby, and one crash then failed its
  reads.
- **Cause:** [leaving a full server](../space_accounting/small-server-blocks-volumes.md) relied on a count of servers that included a
  stalled one.
- **Fix:** the standby of an even number of copies, and the third voter, stay until they have a successor.
- **Tests:** `tests/reproductions/volume_creation_drops_standby_vote.py`.
