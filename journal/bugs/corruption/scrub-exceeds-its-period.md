# A scrub pass took 11 days

**Found by** a model-run tester, on an idle disk with 1.5 TB of data and a latency of 10 ms.

**Cause.** The scrub had one read in flight, and paced each read by itself, so it never made up for a delay.

**Fix.** It keeps up to 32 reads in flight if its pace needs them, and reads four times as fast while it is behind its plan.

**Cost.** More reads at the lowest priority after a downtime.

**Test.** `ScrubPass.EndsWithinItsPeriodAtAHighLatencyAndAfterADowntime`.
