# A gateway behind an overloaded link failed its requests

**Found by** `congestion_after_slow_host`, after unrelated changes had shifted its timing. It had passed by chance: requests failed in 4 of 8 seeds, and in 2 of 8 without those changes.

**Symptom.** Simulated: one host carries half its packet rate for 40 s, and its queues reach 5 to 11 s. Up to 189 requests of its gateway failed after 25 to 44 s, although every server ran.

**Cause.** Some links had closed after a silence. A new link needs several round trips, which then take over 25 s together. Only a member that replies could extend a deadline, so these members counted as absent,
while the other links showed the same backlog.

**Fix.** No request times out within 25 s after a ping that took 1 s or more while the gateway's median round trip was at least 250 ms. No single slow server raises that median.

**Cost.** If a quorum is really lost during such a backlog, its requests fail only 25 s after the backlog, or after 10 minutes.

**Tests.** `congestion_after_slow_host`, now with three seeds. No request fails in seeds 1 to 12. Links still close behind such a queue, and the other hosts are still delayed.
