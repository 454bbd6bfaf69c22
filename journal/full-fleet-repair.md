# Repair in a nearly full fleet

## Problem

At 90% sold, a repair restored every copy but often not the IOPS. The test is `fedpool_storm --racks 24
--servers-per-rack 3 --sold 0.9 --arrivals 0` (simulated). After the loss of one rack, the targets need 98% of the
sellable capacity. The ledgers of a failed seed showed why: the small servers had 5 to 40 MiB to spare and no IOPS, and
the large ones 1,000 to 2,500 IOPS and at most 2 MiB. A replica needs about 8 MiB and 100 IOPS, so it fitted nowhere, and
neither did any grant that could have made way for it.

## Options

Each row adds to the one before. Other changes shift the random sequence, so a seed is not the same fleet in all rows.

| Change | Healthy seeds (simulated) |
|---|---|
| Up to four victims, each of which fits elsewhere | 1 of 8 |
| Chains of up to six victims; bids name each victim's forbidden racks; an undersized replica needs only the difference on its own server | 3 of 10 |
| After five misses, borrow 75% of the 2% capacity reserve | 6 of 8 |
| Choose the chain that strands the least, instead of a random shortest one | 4 of 4, including the 2 that had failed |
| **Final**, with later changes to sampling and prices | 30 of 30, within 20 s of the failure, with 1.0 to 1.4 bytes moved per lost byte |

- **Wrong guess:** that chains alone would do. A chain needs an end, a server with room in both dimensions. Random chains
  used up those ends, and replicas that had accepted fewer IOPS then took the last IOPS of every small server.
- Only an exchange creates room: a grant with many IOPS per byte leaves a small server, and one with few takes its
  place. Neither move fits first, so one of them borrows. The search values a server's spare resources as the smaller of
  its two dimensions, and compares chains of up to three moves by that.
- The cost of borrowing is standby space: a lender keeps 0.5% ungranted instead of 2%. So it evicts until it has the
  reserve back. In this test up to 30 of 69 servers are lenders when the last pool is healthy.
- Rejected on paper: shifting IOPS between a pool's shards (volumes are striped evenly, so the grants would no longer
  cover the traffic), and letting a victim accept fewer IOPS (a bystander pool would be degraded).

| Other scenario | Before | After |
|---|---|---|
| `three_racks_server_kill`, simulated | 6 of 7 seeds | 40 of 40 (at 2% load), within 16 s of the kill |
| `full_fleet_repair.json`, measured | 4 of 5 runs | 13 of 13 runs end healthy on a loaded host; in one, reads timed out while the host was starved |

[Read shares](read-shares.md) later replaced most exchanges, and the search now takes a shortest chain.

## Mistakes

- Rejected awards count as misses. A repair that had been outbid nine times therefore accepted fewer IOPS at its first
  shortfall, without a search. It now does so only after a search has found nothing.
- The search took the first server with room as the end of a chain, and gave up if that server was part of the chain.
- At first only repairs could borrow. On a slow host a drain outlasted the repair, and its last two replicas then fitted
  nowhere (measured).
