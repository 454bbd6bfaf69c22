# The removal of an unrelated server makes a recovery wait for `pool accept-loss` (open)

- **Found by:** an independent tester, as a regression of [a fix](paused-survivor-serves-overwritten-data.md).
- **How it shows:** D, in the rack of C, has long been down. The racks of A and B are destroyed. The rebuild waits for every server, so
  the operator removes D too. Reads then fail until `pool accept-loss`, although C has every write. 0.4.0 served them.

| History | Events after C has last heard from any server | Right answer |
|---|---|---|
| 1 | A and B are destroyed. | C's data |
| 2 | C is cut off. D starts and accepts grants, and the pool repairs onto it and takes writes. A, B and D are destroyed. | An error |

C has the same state in both, so one of them must get the wrong answer. We keep the error: it costs one command in history 1, and the
alternative silently rolls back acknowledged writes in history 2. Exempting servers that were already down would do just that.
Removing a dead server while the pool has a manager avoids the case.

- **Test:** `tests/reproductions/unrelated_removal_blocks_recovery.py`, expected to fail.
