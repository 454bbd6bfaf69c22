# Copies of a large catalog stalled other pools, and took twice a manager's memory limit

**Found by** model-run testers, with three scripts on real processes.

**Symptom.** One page of a list of 12,000 volumes cost the servers 2 s, and raised another pool's p99 from 5 ms to 1.3 s. A manager with 24 new members took
2 GiB.

**Cause.** Each of these copied and encoded the whole catalog in one step: any listing, each status, each lookup without a manager, the first update
of a member, and a member's answer to a peer that lacks a volume.

**Fix.** No message has more than 64 KiB of a catalog's records.

| Path | Now |
|---|---|
| Listings of volumes, snapshots, exports and credentials | Pages by name. Only the first is confirmed; the others need its revision, from any voter. |
| Status | Scans the volumes in steps, and omits those of a large catalog. The client fetches them if it shows them. |
| Usage | 2,048 volumes per call. |
| Lookup and inspection without a manager | Collect only headers, and then read the selected records where the newest catalog is. |
| First catalog of a member | Pages by identifier, each with the changes since the previous one. The member adopts them together, and gets no config earlier. Behind the version gate. |
| Catalog from a peer | Pages of one revision, from one peer at a time. |

The review proposed one shared encoding per revision for new members. That ends the manager's memory, but each member would still parse 24 MiB in one step.

| Real processes, one run each, on a shared machine | Before (the testers' runs) | After |
|---|---|---|
| Server CPU per page of 10 volumes among 12,000 | 2 s | 2 ms |
| The other pool's p99 beside those pages | 1.3 s | 5 ms |
| The same beside 16 clients, 5,000 volumes | 200 to 500 ms | 4 ms |
| Peak memory of a server, 9,000 volumes, 24 new members | 1,750 to 2,190 MiB | 242 MiB |

**Cost.** A listing is no longer one instant: it has each volume that exists throughout. It takes a round trip per page. A manager sends at most
100 MB/s of pages, so 24 MiB reach 500 new members in 2 min (calculated).

**Tests.** `StepCost.IsBoundedWithTheMaximumOfVolumes` limits the allocations of each step with 20,000 volumes. We first limited its CPU time, but all simulated
processes share a heap: after a client had freed a listing, a server's next step spent 130 ms in `malloc`. A scan that allocates nothing escapes the test.
`LargeCatalog.*` has changes during transfers, pages from a peer, and a crash during a listing.

## Still open

- **Raft snapshots.** A voter encodes and stores one in one step at each compaction, and a new or restarted voter parses it in one. The test expects
  this failure. Encoding in steps is not enough, because the snapshot is one value in one commit of the store, and one message. Parts need a new
  record in the store and a new Raft message, which we have not tried.
- A member parses its stored catalog in one step when it starts.
- The whole catalog still goes in one message to and from processes of 0.5.0, in a recovery, and in a status or listing when no voter answers.
