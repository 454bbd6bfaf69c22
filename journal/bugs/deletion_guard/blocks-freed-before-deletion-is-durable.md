# Snapshot blocks and sources were freed on a confirmation with a warning

- **Found by:** a model-run review.
- **How it showed:** by reading: a recovery from the absent rack could bring back a record whose blocks were gone, or
  lose a hold.
- **Cause:** cleanups, the release of a source and `snapshot hold` accepted fewer racks than copies.
- **Fix:** all three require as many racks as the pool has copies.
- **Cost and limits:** space is freed later during such an outage, and `snapshot hold` reports that it is unconfirmed.
- **Tests:** `DeletedSnapshots.AreFreedOnlyOnceEnoughRacksHaveStoredTheDeletion`.
