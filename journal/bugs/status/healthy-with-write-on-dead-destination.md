# A pool is healthy with a copy on a move's stopped destination

- **Found by:** an independent tester.
- **How it showed:** in a maintenance window, writes had two of three copies for over 40 s in a healthy pool.
- **Cause:** during a move, the destination may hold the third copy. The status counted the leaving replica instead.
- **Fix:** a silent destination, present or former, degrades the pool like a silent standby, until the shard converges.
- **Tests:** `SilentDestination.*`, `tests/reproductions/healthy_with_write_on_dead_destination.py`.
