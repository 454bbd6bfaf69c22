# A pool is healthy while a replica is in a crash loop

- **Found by:** an independent tester.
- **How it showed:** no write succeeded for 45 s, and over half of the status samples were `healthy`.
- **Cause:** each start answered a heartbeat, and the state had no memory of restarts.
- **Fix:** a member that has restarted three times, each within 20 s of the last, makes the pool degraded until it has
  run for 20 s. A new manager counts from zero.
- **Tests:** `ServerRestart.CrashLoopDegradesThePoolUntilItEnds`, `tests/reproductions/healthy_during_crash_loop.py`.
