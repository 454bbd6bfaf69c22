# Writes waited half a second for a stalled disk that answered pings

**Found by** the slow test `test_failover_costs_only_a_hedge_after_a_congestion[stall]`, in 7 of 7 runs. 0.4.1 passed it.

**Symptom.** Real processes, four servers, 70 writes a second, and one disk that stops. Hedges worked for 3.5 s. Each write then took 0.7 s until the replicas moved: 316 writes in 12 s, against 714 with 0.4.1.

**Cause.** By reading: a late request now pings its members early. The reply ended the server's silence, and only replies to requests report a latency, so the member never counted as late. Each write then needed hedge
credit, which ran out.

**Wrong guess.** The test's name suggested the congestion before the stall. It needs none.

**Fix.** A member that has finished no write for 500 ms is late. The same run then completes 1,054 writes, none in over 50 ms.
