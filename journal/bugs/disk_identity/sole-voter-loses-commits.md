# A group with one voter loses commits with an old disk

- **Found by:** the simulator, in 3 of 177,200 seeds.
- **Outcome:** impossible to fix. No other disk has the commits.

1. The only server creates the volume `v` and confirms it. It reboots with a copy of its disk from before that.
2. It never gets the request, and reboots with its disk intact.

The server has the same state in both. It must deny that `v` exists in the second, so it does in the first.

Without a reboot, the server detects the old disk, and now [does not lead](../group_rebuild/sole-voter-forks-after-search.md). A
cluster with a second server creates no pool before that one votes
(`Founder.CreatesNoPoolWithOneCopyWhileNoOtherServerCanVote`).
