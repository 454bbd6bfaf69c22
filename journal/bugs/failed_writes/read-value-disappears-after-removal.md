# A value that was read disappears after the removal of its holders

- **Found by:** an independent tester, in a recorded history.
- **How it showed:** A is cut off. An unacknowledged write of `v2` reaches B and C, and a read returns it. B and C are
  destroyed and removed, and a read returns `v1`.
- **Cause:** reads need only a majority, and a pool survives the loss of all but one copy.
- **Outcome:** fixed for a read in the epoch of the pending write, and open after a crash of its gateway. No acknowledged write is affected.

## An argument that is no proof

Let the writer's gateway crash, and another one read from B and C.

1. A had stored `v2` before it was cut off, and the write was acknowledged. The read must return `v2`.
2. A has `v1`. B and C are as in 1, so the read returns `v2`. Then they are destroyed and removed.
3. There was no such write. B and C are destroyed and removed, and A must return `v1`.

A has the same state in 2 and 3. Only a refusal in 3 would help, and then the loss of two of three racks would always
need `pool accept-loss`.

We first took this for a proof. An independent review showed that it fails at history 3: A is a minority, so no promise
requires that read. Losing `v2` is unavoidable, but returning `v1` without `pool accept-loss` is a choice of availability
over guarantee 2.

The tester's script read through the gateway of the pending write, which knows that 1 is false. It could return `v1` if
members kept overwritten versions. That removes one path and leaves the one above.

## The refusal was built and withdrawn

A [wait for `pool accept-loss`](../group_rebuild/rebuild-trusts-outdated-replica.md#a-fix-that-was-built-and-withdrawn) made the script pass. The brief
does not require the read in history 3, but the fault model of 0.4.0 does: it tolerates the loss of fewer racks than copies after
`server remove`. With that promise as the premise, the three histories are a proof.

A second review accepted the [proof](../../../docs/internals/proofs.md#the-survivor-of-a-removed-majority) for a gateway that has crashed.

An independent review then refuted it for this bug: it shows only that either a read value disappears or a failed write takes effect late.
With a second round that marks each write as committed, only values on a write quorum are read. That was not built. It also refutes the
proof for a holder that reboots with an old disk, which is now a known issue (`read_value_disappears_with_old_disk.py`).

## The live gateway

- **Fix:** a read that meets a pending write without a write quorum asks the members for what it has replaced. If they cannot
  show that, it returns the write, and so do all later reads.
- **Exception:** it also returns the write if the client may have disconnected. The write could otherwise take effect after a
  read of that client's next connection, which needs fewer faults than this bug.
- **Left:** a later epoch stores the write again on a majority, also in the same gateway. After the write has failed, no outcome is
  safe, because A may or may not have it. While it is pending, the gateway would have to prove that no other owner has read it.
- **Cost:** a second round trip for such a read, and one header bit, which older servers ignore.
- **Tests:** `AbortedWrite.PendingWrite*`, `read_value_disappears_after_removal.py`, and the expected failure
  `read_value_of_crashed_gateway_disappears.py`.
- **Changed tests:** an independent review accepted them. The script, `DataPath.WriteWithoutWriteQuorum*`, `Sync.WriteThatIsReadWithout*` and
  `DeferredWrite` required a pending write to be read, which nothing promises. Each former check remains, that of the script in the expected failure.

## A failed attempt for later epochs

Commit 332196b4 let a settlement without a write quorum abort the gateway's own unread pending writes, which it then sent again. A read
after a config change returned `v1`, and 1,200 seeds passed. It assumed that any other reader has stored the block again.

But an owner that fences every member, and finds `v2` on a write quorum, returns it without a write. Its only trace is a watermark
in memory. After a restart of B and C, the first gateway aborted that value, and its read failed with a majority reachable
(`AbortedWrite.PendingWriteStaysVisibleOnceAnotherGatewayHasReadIt`). The commit is reverted. A fix needs a durable record of each such
takeover, which gateways of 0.3.0 and 0.4.0 do not write.

That read breaks no guarantee: the write is still in progress, so it is linearizable, and the value stays while a majority survives
(`AbortedWrite.PendingWriteStaysVisibleOnceALaterEpochHasStoredItAgain`). Only a confirmed recovery from the loss of both holders takes it back,
which is [A3](../../../docs/guarantees.md#a3-a-confirmed-recovery).

## A restored host

The same happens if one holder's host is restored whole, and the other is absent. No fix has one round per write. With A cut off, B and C
cannot tell an acknowledged write from one that A lacks, so the read must return `v2`. A and the restored C then have the state that
follows an ordinary reboot without that write, in which they must serve `v1`. A commit mark before each acknowledgment would separate
the first two; its cost was measured for [a damaged last commit](../corruption/damaged-last-commit-rolls-back.md). It was not built again.
