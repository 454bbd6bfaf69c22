# Damage to the last commit passes for a torn write

- **Found by:** the developers, who listed it as a limit.
- **How it showed:** the only server of a pool lost power right after a write, and that block was corrupted. A read returned
  the previous contents instead of an error. With more copies, the server recovers the write from its peers.
- **Cause:** with one device write per acknowledgment, a write that was torn before it and one that was damaged after it leave
  the same bytes. The commit is confirmed up to 250 ms later.
- **Outcome:** open, and not attempted. Acknowledging only after a second write would separate the cases, at twice the write
  latency and IOPS.
- **Test:** `tests/reproductions/damaged_last_commit_rolls_back.py`, an expected failure.
