# A pool without voters is deleted while attached

- **Found by:** an independent tester.
- **How it showed:** after the removal of all its voters, `pool delete` deleted a pool whose client was still reading.
- **Cause:** the fallback for such pools ran without `--force`, and no server knows their attachments.
- **Fix:** the command line and the server both require `--force` for it, and the request names the pool's identifier.
- **Cost and limits:** a command line before 0.4.1 cannot delete such a pool through an upgraded server.
- **Tests:** `LostMajority.PoolThatLostEveryServerCanBeDeleted`, which expected the unforced deletion to succeed and now
  expects the refusal first; `tests/reproductions/voterless_delete_skips_guard.py`.
