# An unconfirmed pool deletion made `volume list` fail

- **Found by:** an independent tester.
- **How it showed:** the cluster's list exited 1 after 10 s with "no server of pool 'p' answers", although its manager ran.
- **Cause:** the directory [still lists such a pool](unconfirmed-deletion-frees-pool-name.md), but its voters serve no layout.
- **Fix:** the status says that the pool is being deleted. The cluster's list skips it, and a lookup in that pool names the deletion.
- **Cost:** a lookup that fails also asks for the status. The status has a new field.
- **Tests:** `UnconfirmedPoolDeletion.LeavesNoVolumesToList`, `tests/reproductions/unconfirmed_deletion_fails_volume_list.py`.
