# A pool was created with a single voter

- **Found by:** the simulator, in 1 of 2,400 seeds of `small_groups`.
- **How it showed:** a pool with one copy lost the disk of its founder. It could not be deleted, and kept its name and grant.
- **Cause:** only a cluster of one server may create a pool with one voter. The founder had just restarted, and its gossip view had
  no other server.
- **Fix:** the directory must have a single voter too.
- **Cost:** the last server of a larger cluster creates no pool until the directory has dropped its other voters.
- **Test:** `SoleVoter.CreatesNoPoolWithAnEmptyViewOfALargerCluster`.
