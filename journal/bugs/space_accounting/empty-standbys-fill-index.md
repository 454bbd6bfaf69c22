# Empty standbys filled the block index

- **Found by:** an independent tester.
- **How it showed:** after a rolling restart, a healthy pool with 200 small volumes got `ENOSPC` within its capacity.
- **Cause:** a standby discarded its blocks, but each object that it had ever stored kept its space in the resident index.
- **Fix:** it deletes an object that a discard has emptied, unless a write is running. That drops the stored watermark, which
  may always lag.
- **Cost:** one more journal record per discard. An object that an earlier version has emptied stays until it is used again.
- **Tests:** `MetadataSpace.StandbyKeepsNoEmptyObject`, `tests/reproductions/empty_standbys_fill_index.py`.
