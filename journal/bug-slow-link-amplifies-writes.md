# Writes fail on a slow link to a replica without a standby (open)

- **Found by:** an independent tester.
- **How it showed:** with 10 Mbit/s to one of three servers, 23% to 58% of the writes got `EIO`.
- **Cause:** probably that a write with only a majority after 500 ms requests a new config. The fences, the
  synchronization and the repeated writes then share the link.
- **Fix:** [the bound on its queue](bug-saturated-link-fails-writes.md) does not cover this; nothing else was attempted.
- **Tests:** `tests/reproductions/slow_link_amplifies_writes.py`.
