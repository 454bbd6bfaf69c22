# A rebuild served earlier data if exactly half of an outdated roster was removed

- **Found by:** the developers, by reading, and then in simulation.
- **How it showed:** a replica and its standby were down while three of six voters were drained and the shard was overwritten. All
  later voters and members were removed. The survivors answered the read without `pool accept-loss`.
- **Cause:** the check for lost configs was skipped, because half of the voters have every commit. But the other half had left the
  group, and had no log. If it does have the logs, Raft continues without a rebuild, so the exception was never needed.
- **Fix:** the exception is gone.
- **Test:** `LostConfig.OutdatedRosterWithHalfOfItsVotersRemovedExcludesNoLoss`.
