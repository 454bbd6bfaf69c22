# A manager of version 0.3.0 deletes an attached volume

- **Found by:** an independent tester.
- **How it showed:** during a rolling upgrade, `volume delete` and `pool delete` destroyed an attached volume without
  `--force`.
- **Cause:** only the manager checks, and version 0.3.0 ignores the flag.
- **Fix:** each attempt of an unforced deletion first asks the same server for attachments, and is refused if that
  server lacks the method.
- **Cost and limits:** one more round trip. Deletions need `--force` while the manager runs 0.3.0.
- **Tried and rejected:** one check before all attempts misses a change to an older manager.
- **Tests:** `UnguardedManager.GetsOnlyForcedDeletions`, `tests/reproductions/old_manager_deletes_attached_volume.py`.
