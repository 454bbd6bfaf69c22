# Namesakes on other hosts ended the guard against deletions

- **Found by:** an independent tester, in the fix for [a namesake](namesake-on-another-host.md).
- **How it showed:** a shard's majority served behind a partition, and new servers took its names. `volume delete` succeeded
  without `--force`.
- **Cause:** the confirmation of changes still took any namesake in the rack for an empty disk.
- **Fix:** it requires the same host too.
- **The same mistake,** found later by reading and by an independent tester: `pool delete` took a replica with a namesake for a stopped one, without probing its
  address. With a namesake for each replica, it succeeded while all served behind a partition
  (`ThreeCopies.NamesakesOfAllReplicasPermitNoUnforcedPoolDeletion`, `tests/reproductions/namesake_ends_pool_delete_guard.py`).
- **Cost:** after a majority is replaced by other hosts, changes are unconfirmed until `server remove`.
- **Tests:** `ThreeCopies.NamesakesOfASilentMajorityPermitNoUnforcedDeletion`, `tests/reproductions/namesake_ends_delete_guard.py`.
