# A write that waited for a rate limit was cancelled after NBD_CMD_DISC

- **Found by:** a model-run tester.
- **Symptom:** with `--max-bandwidth 1MiB/s`, a write of 16 MiB before `nbd_shutdown()` failed after 10 s, and was stored in part.
- **Cause:** only a completed request extended the grace period.
- **Fix:** so does a write that waits for its volume's limit.
- **Cost:** none.
- **Test:** `test_write_waits_for_its_rate_limit_beyond_the_grace_period`.
