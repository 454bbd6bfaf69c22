# A group's rebuild releases capacity under an unmet target

- **Found by:** an independent tester, by reading the code.
- **How it showed:** in simulation, a pool of 64 MiB with raised IOPS held 13 MiB after a rebuild.
- **Cause:** the rebuild recorded each grant at its planned size, so the pool seemed to have nothing to retain. A
  recreated group also lost `previous_target`.
- **Fix:** the rebuild records the sizes that the members report, and their catalogs carry `previous_target`.
- **Wrong guesses:** the lead named only `previous_target`, but the loss showed with a surviving voter, which has it.
  After the fix, 84 KiB were still lost: a repair took the shard's share by the plan, not by what the shards held. It
  now keeps the latter.
- **Cost:** one more target in the catalog while a target is unmet.
- **Test:** `RebuildWithUnmetTarget`. Only its case with a surviving voter fails without the fix.
  `RecoveryCommand.KeepsThePreviousTargetInARecreatedGroup` covers the other.
