# A fence waited for a congested link that no majority needed

- **Found by:** an independent tester, as a regression of [a fix](stalled-disk-and-slow-link-block-reads.md).
- **How it showed:** with one congested link and pauses of 0.2 s of another server, reads through two gateways took up to 38 s.
- **Cause:** the fence decided only at its first timeout whether it needed the overloaded member.
- **Fix:** it decides again after each answer.
- **Test:** `tests/reproductions/fence_waits_for_unneeded_slow_link.py`, which failed in 3 of 4 runs without the fix. There is no deterministic test.
