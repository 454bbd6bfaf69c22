# A confirmation covered the old disk of a voter

**Found by** a model-run tester. A voter without grants was detected as old, and rebooted again. `server confirm` then accepted
it, it elected a manager without a commit, and a volume with acknowledged writes disappeared.

**Cause.** The verdict left the host record once all grants were current, which ignored the Raft replicas. A confirmation then
covered every incarnation of the history, also those from before the rollback.

**Fix.** A start that finds its disk old clears the addresses of all earlier incarnations, so that no confirmation ever covers them.
That holds for any state that refers to an incarnation, whenever the verdict ends.

The verdict also lasts until the disk's replica of the directory has recovered.

**Failed attempts.** First the verdict waited for every Raft replica. A second tester showed that the replica of a deleted pool may
never recover. The disk then stayed old at every boot, and blocked reads. Then it waited for none. A third tester restored a founder's
disk from before the other servers, which a confirmation on its second boot let fork the directory: only the verdict makes a search
wait for a server that the disk does not know.

**Cost.** `server confirm` may succeed on such a disk while its old replicas of pools still wait for their peers.

**Tests.** `OldDiskVerdict.OutlastsARebootWhileTheDirectoryRecovers`, `NoLaterConfirmationCoversAnIncarnationBeforeTheRollback`.
