# A bad sector with slow errors blocked a drain

**Found by** an independent tester, who tried to break [the retries of reads](intermittent-reads-lose-drained-data.md).
With 1 s per error, as on a hard disk, the drain of a pool with one copy never ended.

**Cause.** Seven failed reads took longer than the 5 s timeout of a fetch, and each further fetch began anew. The
destination never learned that the block was unreadable.

**Fix.** A read waits for the retries that are in progress on its blocks. If retries take over 1 s, their result holds for
ten times as long, or until the blocks are freed. Fast errors are still judged anew by each read. Fewer retries for slow
errors were rejected: one error alone can exceed the timeout.

**Cost.** A sector that recovers after slow errors counts as corrupt for that time.

**Tests.** `StoreReadErrorTest.SlowErrorsAreRetriedOnceForAllRequests`, `StoreSlowErrorTest`.
