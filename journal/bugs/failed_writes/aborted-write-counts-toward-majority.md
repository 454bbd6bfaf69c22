# An aborted write counted toward the majority of a lower version

- **Found by:** an independent tester.
- **How it showed:** with two full replicas and two gateway crashes, sequential reads returned a failed write, and then
  the previous value.
- **Cause:** a fence took a member's higher version as a copy of a lower one. Since [members skip aborted
  writes](failed-write-hides-block.md), that member can fall below it again.
- **Fix:** a higher version that is aborted counts as no copy.
- **Tests:** `tests/reproductions/aborted_write_counts_toward_majority.py`.
- **Follow-up:** one of those reads [then failed](full-replicas-hide-deferred-block.md).
- **Open:** the set-up of both scripts sometimes fails with "A and B are not full". The cause is unknown: 12 further runs passed.
