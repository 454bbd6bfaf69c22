# A stalled disk and a slow link blocked reads

- **Found by:** an independent tester.
- **How it showed:** one replica had a link of 10 Mbit/s under write load, and the disk of another stalled. A read did not
  succeed within 30 s. That also happened before the [overload fix](slow-link-amplifies-writes.md).

| Cause | Fix |
|---|---|
| Standbys completed the writes, so 28 MB were queued for the slow link within a second. Each fence waited about a minute behind them. | A stalled request closes an overloaded link with 1 MiB of such abandoned writes. While the overload lasts, 256 KiB of them block the new link. |
| The stalled member answered pings, so a majority seemed not to need the slow one, and fences kept their timeout of 2 s. | A member that has not answered the fence does not count. |
| Repeated writes have no latency sample, so an overload seemed to end while only they filled the link. | Each reply counts as late while a ping waits in that queue. |

- **Result:** the longest read of the script took 4.1 s (real processes, one run, with the first two fixes).
- **Wrong guess:** that those two were enough. At 2 Mbit/s, simulated reads still failed until the third.
- **Cost:** the slow replica gets the discarded writes from a synchronization. Reads still wait behind the writes that need the
  slow link, and behind repairs: up to 8 s at 10 Mbit/s, 57 s at 2 Mbit/s and 271 s at 0.8 Mbit/s (simulated, 128 writes outstanding).
- **Tests:** `SaturationWithStandby`, `SaturationWithLongQueue`, `tests/reproductions/stalled_disk_and_slow_link_block_reads.py`.
