# A confirmation covered the old disk of a voter

**Found by** a model-run tester. A voter without grants was detected as old, and rebooted again. `server confirm` then accepted
it, it elected a manager without a commit, and a volume with acknowledged writes disappeared.

**Cause.** The verdict left the host record once all grants were current, which ignored the Raft replicas. A confirmation then
covered every incarnation of the history, also those from before the rollback.

**Fix.** A start that finds its disk old clears the addresses of all earlier incarnations, so that no confirmation ever covers them.
That holds for any state that refers to an incarnation, whenever the verdict ends.

**Failed attempt.** The verdict also waited for the Raft replicas. A second tester showed that the replica of a deleted pool may never
recover. The disk then stayed old at every boot, and blocked reads.

**Cost.** `server confirm` succeeds on such a disk, and yet its old Raft replicas wait for their peers.

**Tests.** `OldDiskVerdict.EndsAlthoughARaftReplicaRecoversButNoConfirmationEndsThatRecovery`,
`NoLaterConfirmationCoversAnIncarnationBeforeTheRollback`.
