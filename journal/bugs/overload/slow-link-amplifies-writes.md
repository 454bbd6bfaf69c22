# An overload failed requests with every server up

- **Found by:** an independent tester, on a slow link. The developers had seen it on starved processors.
- **How it showed:** with 10 Mbit/s to one of three servers, 23% to 68% of the writes got `EIO`. In simulation, 36 of 54 cases
  failed requests: slow links, slow disks and starved processors, at queue depths of 128 and 1,024.
- **Cause:** a write with only a majority after 500 ms requested a new config. That ended the epoch, so each unfinished write was
  stored again by the settlement, sent again, and copied by the synchronization. The 25 s also counted the time in queues that
  advanced.
- **Fix:** the gateway tells late members from silent ones ([rules](../../../docs/internals/gateway.md#overload)).

| Step, each with those above | Simulated, one seed, 60 s of load |
|---|---|
| No new config for a late member; timeouts that an overload extends | No error in the 54 cases. At 10 Mbit/s, 4,386 writes instead of 409 |
| No hedges over congested links | 590 writes instead of 153 behind a gateway's slow link |
| A throttle after interrupted writes | 1,300 instead of 291 with two gateways |
| Handovers wait for late writes | 626 instead of 143 with two gateways and a slow disk |

- **Rejected:** letting a settlement's rewrites wait for the late member. Deep queues got worse, and reads waited for a minority.
- **Wrong guesses:** the first version took a request's age for its latency, so retries made a full disk look overloaded. It also
  withheld hedges from busy disks, which failed `write_overload_is_relieved`. And a disk that completes a few writes every 20 s
  answers late, but is stalled: `reads_wait_behind_stalled_writes` failed now and then, through three corrections that missed this.
- **Bugs of the fix,** found by an independent tester and corrected: late pings hid a stalled disk
  (`stalled_disk_hangs_writes_past_timeout`), hedges stayed off after a congestion (`past_congestion_delays_failover`), and two
  long pauses passed for an overload (`two_server_pauses_delay_takeover`).
- **Leads from a later reading:**
  - *A cancelled write sends no `kQuorumMissed`.* [Confirmed and fixed](../failed_writes/cancelled-write-requests-no-sync.md).
  - *The timeout of a fence has no bound.* True, although requests still failed after their 10 minutes. It is now at most 2 minutes; no test shows that.
  - *A pause of the throttle outlasts the 10 s after `NBD_CMD_DISC`, so a write lands late.* No: `write_blocks()` checks the connection after
    the pause and the fence. The write is cancelled without an acknowledgment, like any other that takes so long.
  - *`ENOSPC` can take 10 minutes.* By the code, only while a member is overloaded and the full one keeps completing other writes. Not changed:
    an overload also delays the reclamation for which the write waits, so an earlier error could be wrong.
- **Cost:** a request can take 10 minutes to fail, and a takeover 15 s longer, while members are overloaded. If a gateway dies
  with a write on only a majority, its last copy may wait for the next owner.
- **Left open:** requests still failed in simulation in two cases. One is a queue of a minute or more together with a restart or a
  second gateway. The other is two gateways on servers that run for 1 ms every 3 s. On real processes, `measure_overload.py`
  had no error at 1 ms per second, and 1,135 at 1 ms per 3 s (one run each, on a loaded host). A gateway on a slow link could also
  [lose its connection](slow-gateway-link-closes-connection.md) beside a reader on a second gateway.
- **Tests:** `Saturation`, `SaturationWithoutQuorum`, `RequestQueue.WritesOfOneBlockDoNotTimeOutWhileEarlierOnesComplete`,
  `tests/reproductions/slow_link_amplifies_writes.py`.
