# A rebuilt group waited for a disk that the pool had already replaced

**Found by** the simulator: seeds 220006035, and 210000527 and 210000601 of `late_volumes`, at 7da1307. After
`server remove` of the voters' majority, the pool never recovered, and asked to "restart or remove" a running server.

**Cause.** The rebuild asks every server that a roster names. That includes the former identity of a server with a new disk,
until the manager has dropped its released grants. The new disk refused the question, which counted as silence.
The search for a group already accepted its answer.

**Wrong guesses.** A path that drops large packets, and then an exhausted connection budget. One logged error ended both.
Then gossip as the source of the identity: the first test passed without the fix.

**Fix.** A new disk answers for the former identities of its server, unless a collected config names such an identity as a
member. That disk may only be unmounted, so it must still return or be removed.

**Later.** The same holds if the lost servers [may have moved a shard](recovery-misses-stopped-holder.md) to it. The plan then names the former disk.

**Test.** `GroupRebuild.WaitsForADiskThatWasReplacedEarlierOnlyUntilItsRemoval`.
