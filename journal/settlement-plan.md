# The settlement as a pure function

## Problem

Thirty bugs were in failed writes and takeovers. The rules that decide what a new owner stores again and seals were interleaved with I/O
and timers, so only random seeds could test them, and those found a wrong read about once in 12,000. Two paths also returned a failed write on purpose.

## A standby is no lasting holder

Seed 720044309 has replicas A and B, a voting standby S, and only partitions:

1. A failed write reaches only S.
2. Under the next config, A copies it from S. B has completed its synchronization from A before that.
3. A fence finds the write on the write quorum {A, S}, and leaves it alone. Reads return it.
4. The shard converges, and S discards it. A read from {B, S} returns zeros.

A convergence covers only the versions that had a majority before its config. So a standby no longer counts for a version of an earlier config,
neither when the settlement skips a rewrite nor when it leaves a version unsealed.

**Wrong guess:** that the same rule belongs in the third place that counts holders, the list of versions that a majority may have had. That list
asks about the past. An acknowledged write on {A, S} looks exactly like the one above, and the rule would abort it. If its rewrite is deferred, it is
lost. The exhaustive check shows that history, and keeps the rule as the planted bug `abort_write_of_standby`.

## The exhaustive check

`plan_settlement`, `plan_seals` and `plan_deferred_aborts` take the answers to a fence and return ranges or a commit state. The test enumerates, for one block:

- eight shapes from one to five copies, with two unsettled writes (one from five members on), each on any set of members;
- with or without a new config, whose synchronization copies each write to any replicas;
- every majority for the fence, for the settlement's read and for its rewrite, and a deferral;
- every later read quorum, before and after the next convergence.

Its oracle knows no rule of the settlement: no read is older than a write that its gateway delivered to a majority, all reads agree, and every majority
can answer. That is 13.5 million reads. It finds the history above in the smallest shape with a standby. It does not model
moves, rebooted members, earlier seals or a settlement that is interrupted; those remain with the simulator.

## An aborted write is never returned

If no member could show what a void version had overwritten, a read stored that version again and returned it. That is linearizable, but a block
changed long after its write had failed.

| Option | Result |
|---|---|
| Every such block is lost | Rejected. A void version may be an acknowledged write whose rewrite was deferred, or was lost with a majority. `DeferredWrite.*` has such histories. |
| A replica stores a lost-block marker | Not needed. The void version and its seal already last until the block is written, because a fence drops no seal while a rewrite fails. |
| **The block is lost if the seal lists the version as aborted** | Chosen. Any other void version may have been acknowledged, and is stored again. |

## No reads without a seal

If a majority had no metadata space for the seal, the owner served reads without one, and a failed write on the absent member could appear later. That
mode put a second state into every read and write. Now the fence fails, and is repeated at most once a second.

**Cost:** no grant reserved space for its seals then. While a member was absent and the metadata of a majority was 11/16 full, each further volume was
unreadable, where it was read-only. [A reservation](reserved-space.md#metadata) has ended that.
