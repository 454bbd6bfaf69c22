# Two wrong answers about headroom

**An unmet target.** `pool set --capacity 40TB` on a small fleet turned the whole fleet's headroom into "short of 109 TiB", although nothing more was
granted. The estimate summed the targets, because the grants on dead servers are missing from the rack sums. A pool's own status still counts those
grants, so the estimate now takes the lesser of a pool's target and its grants, in capacity, IOPS and copies (`RackLoss.CountsAnUnmetTargetWithItsGrants`).

**The dry run.** "Pools with this target that fit: about 4", but the second one took the headroom. The dry run now prints both counts, the second from
the same estimate as the status, and `--require-headroom` refuses such a pool (`test_dry_run_counts_the_pools_that_leave_headroom`). The check runs in
the client, so concurrent creations do not see each other.
