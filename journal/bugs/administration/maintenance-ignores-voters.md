# A maintenance is admitted although the pool loses its manager

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `server maintenance` admitted three of a pool's six voters. Writes to an exclusive volume then failed, and so did those that needed snapshot space.
- **Cause:** the check covered only the quorums of the shards.
- **Fix:** the loss of a pool's voter majority counts as an effect.
- **Regression:** the first version also counted the windows that gossip showed, and so refused the next rack after a cancellation. A model-run tester found that.
- **Cost:** such a maintenance needs `--force`, or smaller steps.
- **Test:** `MaintenanceOfVoters.IsRefusedIfThePoolWouldLoseItsManager`.
