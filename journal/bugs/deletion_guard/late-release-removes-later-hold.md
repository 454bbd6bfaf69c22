# A late copy of `snapshot release` removed a later hold

- **Found by:** a model-run tester, by reading.
- **How it showed:** the repeated request took effect twice.
- **Cause:** it had no identifier.
- **Fix:** the pool records the identifier of each hold and release.
- **Cost and limits:** a request that changes nothing is committed too.
- **Tests:** `Snapshots.StayHeldAfterALateCopyOfAnEarlierRelease`.
