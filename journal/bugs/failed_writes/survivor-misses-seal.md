# The survivor of a removed majority returns a failed write

- **Found by:** the developers, after [members began to skip aborted writes](failed-write-hides-block.md).
- **How it showed:** a failed write reached only A. B and C sealed it, returned the previous contents, and were removed. A then
  returned the failed write.
- **Cause:** A has the same disk as after an acknowledged last write.
- **Outcome:** [no protocol avoids it](../../../docs/internals/proofs.md#the-survivor-of-a-removed-majority), given that a majority
  serves reads, and that `server remove` alone recovers from the loss of fewer racks than copies. The history is still linearizable.

| Option | Why it fails |
|---|---|
| A skips its uncommitted writes | Rolls back the last acknowledged write. |
| A fails reads of those blocks | Loses that write, or the previous contents, within the fault model. |
| A second round commits each write before its acknowledgment | Moves the same ambiguity to that round. |
| B and C wait until the seal is in three racks | Fails reads with a majority. |

- **Test:** `tests/reproductions/survivor_misses_seal.py`, expected to fail.

An independent review accepted the proof for this bug: the only other choice lets a value that was read disappear.
