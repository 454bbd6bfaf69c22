# One lost disk blocked a new shard with two copies

- **Found by:** seed 1242 of `log_devices`, as a leaked grant: the pool could not be deleted without `--force`.
- **Wrong guess:** that two erased disks were a majority of the voters, and the checker lacked that case.
- **Cause:** a second auction placed a replica on the server of the shard's standby, and the first config took both. Such a standby
  does not vote, but the config cannot show that it never did. The loss of that disk thus looked like the loss of a majority, and the
  repair waited for `cluster recover`.
- **Fix:** the first config selects its standbys by the rule of all later ones.
- **Test:** `UnplacedReconciler.FirstConfigHasNoStandbyOnTheServerOfAReplica`.
