# A quiet volume missed its p99 while other volumes overloaded its pool

- **Found by:** `OverloadedPool.QuietVolumeKeepsItsP99` without a manager, which failed with 9 of the seeds 1 to 24 (simulated).
- **How it showed:** single writes of the quiet volume took 108 to 178 ms, at a target of 100 ms.
- **Cause:** a volume below an equal part of the grant could take the grant on credit. That test on arrival was wrong both ways. In the first 100 ms of an
  overload all 12 busy volumes passed it, and their credit kept the granted tier busy. Later, a random burst of the quiet volume failed it, and each of its
  requests then waited for a round of all volumes.
- **Fix:** the credit is gone. The shaper decides at dispatch, when it knows more: the turn of a request, in either tenant tier, goes to a volume of the
  same pool that has recently queued less than half as much. The pool's turns are unchanged, so other pools lose nothing.
- **Tried first,** on those 9 seeds: 200 ms of credit in the fair queue left 4 failures, and the shortest backlog first left 1, or 4 without the grant's credit.
- **Cost:** a pool that queues requests of several volumes scans up to 64 queued requests per dispatch.
- **Tests:** the same test, with its original seed 1 and with 2, 4, 10 and 12. The seeds 1 to 100 pass.
