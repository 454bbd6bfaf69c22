# An overload by writes is no longer relieved (open)

**Symptom.** In `tests/scenarios/write_cost.json`, simulated, 26 of 30 windows are missed, the longest request takes 10 s, and the pools never become healthy.
At c0949b4, with the protocols of 0.4.1 and the same incompressible data, the [overhead moves](../../write-overhead.md) ended the misses before the last window,
and six seeds missed 5 to 9 windows with requests of at most 2 s.

**Cause.** Not diagnosed or bisected; it fails at 6855d7b. The first suspect is the [undo space](../../reserved-space.md): the scenario's disks have 128 MiB
and are 97% sold, and a refused pipelined write waits for a retry timer of 250 ms.

**Test.** `known_issue_write_overload_is_not_relieved`, which fails once the last window is met again.
