# A stalled disk and a slow link block reads (open)

- **Found by:** an independent tester.
- **How it showed:** one replica had a link of 10 Mbit/s under write load, and the disk of another stalled. A read did not
  succeed within 30 s. That also happened before the [overload fix](bug-slow-link-amplifies-writes.md).
- **Cause and fix:** not diagnosed, and not attempted.
- **Test:** `tests/reproductions/stalled_disk_and_slow_link_block_reads.py`, expected to fail.
