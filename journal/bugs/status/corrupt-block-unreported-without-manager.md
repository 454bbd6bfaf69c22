# Without a manager, the status omitted unreadable corrupt blocks

**Found by** default seed 810206898 at 6253bb2a.

**Symptom.** A pool with two copies had lost half of its voters and one replica. A block was corrupt on the other, and failed reads.
The status said `degraded`.

**Cause.** The inspection that replaces the manager's status read the members' reports of hidden blocks, but not those of corrupt ones.

**Fix.** It applies the manager's condition to those reports, and names the blocks.

**Test.** `LostBlock.StatusWithoutAManagerNamesTheBlock`.
