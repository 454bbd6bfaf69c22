# The abort of a rollback never ended while a rack was down

- **Found by:** a model-run tester.
- **How it showed:** the state stayed `aborting`, and the rollback could not continue either.
- **Cause:** the end of an abort needs as many racks as copies, because a recovery could otherwise resume the rollback
  over later writes.
- **Fix:** such an abort is refused and changes nothing. The waiting command suggests it only for lost blocks.
- **Cost and limits:** the volume stays closed until the rack returns or `--copies` is lowered. Its snapshots stay
  readable.
- **Tests:** `RollbackWithoutOneOfThreeRacks.RefusesAnAbortThatCouldNotEnd`.
