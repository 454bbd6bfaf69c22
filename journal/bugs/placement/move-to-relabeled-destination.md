# A move starts to a server that has changed its rack

- **Found by:** the simulator, in seed 82 of `declarations`.
- **How it showed:** a move ended with two replicas in one rack, and released the copy in a third.
- **Cause:** the destination had restarted in another rack since its bid, and the manager checked the rack of the bid.
- **Fix:** it checks the present rack, which the config then records.
- **Cost:** none.
- **Test:** `Reconciler.DestinationThatHasRestartedInTheRackOfAReplicaIsNotUsed`.
