# A slow disk's backlog failed the requests of an idle pool

- **Found by:** an independent tester.
- **How it showed:** standbys completed 5 s of writes that a slow disk needed a minute for. Another server was killed, and single
  writes got `EIO` after 25 s, although the slow disk kept completing writes.
- **Cause:** a gateway noticed a completed write only if it still waited for it. So that disk counted as stalled, and no timeout was extended.
- **Wrong guess:** that replies over 10 s late marked the disk as stalled. The log showed a gradual rise.
- **Fix:** a flag in the request identifier lets each reply count. The script's write then succeeds after 63 s.
- **Cost:** none. Servers only echo the identifier.
- **Tests:** `DiskBacklog.WriteDoesNotTimeOutWhileAcknowledgedOnesComplete`, `tests/reproductions/slow_disk_backlog_fails_requests.py`.
- **Later:** a takeover still timed out on a slower disk, also with the reverted attempt 0a63472c, until [timeouts followed progress](../../progress-timeouts.md).
